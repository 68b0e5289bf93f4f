"""A key that is used again for another schema's table is refused, or its write is stored."""

import contextlib

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
)
from tests.regressions.python_package_support import create_writer


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the fingerprint ignores the session's schema"
)
def test_ingest_after_use_is_stored_or_refused(shared_cluster):
    with (
        create_schema(shared_cluster) as first,
        create_schema(shared_cluster) as second,
        create_writer(shared_cluster) as writer,
    ):
        writer.execute(f"CREATE TABLE {first}.scans (id BIGINT); USE {first}")
        writer.ingest("scans", pa.table({"id": [1]}), idempotency_key=first)
        writer.execute(f"CREATE TABLE {second}.scans (id BIGINT); USE {second}")
        expected = []
        with contextlib.suppress(Error):
            writer.ingest("scans", pa.table({"id": [1]}), idempotency_key=first)
            expected = [(1,)]
        check_one_of(shared_cluster.execute(f"FROM {second}.scans"), expected)
