"""A temporary table accepts rows again after `DROP INDEX` at the limit of temporary indexes."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.outcome_support import WrongOutcomeError
from tests.regressions.test_growing_index_halts_the_database import start_with_tables
from tests.regressions.test_temporary_index_cannot_be_dropped import fill_indexed_table


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="DuckDB keeps the dropped index")
def test_insert_succeeds_after_drop_index(start_cluster):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT")
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        fill_indexed_table(cursor)
        cursor.execute("DROP INDEX ids")
        try:
            cursor.execute("INSERT INTO staged VALUES ('last')")
        except Error as error:
            raise WrongOutcomeError(str(error)) from error
