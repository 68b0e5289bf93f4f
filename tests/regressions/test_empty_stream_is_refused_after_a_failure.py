"""A new stream without rows replaces a table, if an ingest has succeeded since the last failure."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.outcome_support import WrongOutcomeError, check_outcome
from tests.regressions.test_exhausted_generator_empties_a_table import ROWS, ingest_batches


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="it may be the exhausted stream")
def test_empty_stream_replaces_the_rows(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    with pytest.raises(Error):
        ingest_batches(shared_cluster, table_name, iter(ROWS.to_batches()), "create")
    ingest_batches(shared_cluster, table_name, ROWS.to_batches(), "append")
    try:
        ingest_batches(shared_cluster, table_name, [], "replace")
    except ValueError as error:
        check_outcome(False, error)
    assert shared_cluster.execute(f"FROM {table_name}") == []
