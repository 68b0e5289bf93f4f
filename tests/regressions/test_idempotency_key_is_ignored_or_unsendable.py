"""Any key that a `Writer` accepts makes its write take effect once."""

import pyarrow as pa
import pytest

from tests.regressions.python_package_support import create_writer

ROWS = pa.table({"id": [1]})
KEYS = [0, "Z\u00fcrich.csv", "Z\u00e4rich.csv", "a\tb", "a\nb", "\udcfc.csv", "long" * 10_000]


def test_write_with_each_key_is_stored_once(cluster):
    with create_writer(cluster, retry_timeout_seconds=5) as writer:
        writer.execute("CREATE TABLE scans (id BIGINT)")
        for row_count, key in enumerate(KEYS, 1):
            for _ in range(2):
                writer.ingest("scans", ROWS, idempotency_key=key)
            assert writer.query("FROM scans").num_rows == row_count


def test_empty_key_is_refused(shared_cluster):
    with create_writer(shared_cluster) as writer, pytest.raises(ValueError, match="is empty"):
        writer.execute("SELECT 1", idempotency_key="")
