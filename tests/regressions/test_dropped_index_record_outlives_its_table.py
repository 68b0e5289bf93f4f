"""The record of a dropped UNIQUE index does not refuse a new table with its table's name."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import import_database
from tests.regressions.guard_support import fail_over
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.test_failed_index_rebuild_admits_duplicates import REFUSAL, SETUP

# Each leaves a table `reports` with one row.
REPLACEMENTS = {
    "drop": ["DROP TABLE reports", "CREATE TABLE reports AS SELECT 1 AS id"],
    "replace": ["CREATE OR REPLACE TABLE reports (id BIGINT); INSERT INTO reports VALUES (1)"],
    "replace_as": ["CREATE OR REPLACE TABLE reports AS SELECT DISTINCT id FROM reports"],
    "ingest": [],
}


@pytest.mark.parametrize("method", REPLACEMENTS)
def test_new_table_accepts_writes(start_cluster, method):
    cluster = start_cluster(**SERVERS_ONLY)
    import_database(cluster, SETUP, "STORAGE_VERSION 'latest'")
    cluster.execute("BEGIN; DROP TABLE reports; ROLLBACK")
    cluster.execute("CREATE TABLE IF NOT EXISTS reports (id BIGINT)")
    with pytest.raises(Error, match=REFUSAL):
        cluster.execute("INSERT INTO reports FROM reports")

    if method == "ingest":
        cluster.ingest("reports", pa.table({"id": [1]}), "replace")
    for sql in REPLACEMENTS[method]:
        cluster.execute(sql)
    cluster.execute("INSERT INTO reports VALUES (2)")
    fail_over(cluster)
    assert cluster.execute("FROM reports ORDER BY id") == [(1,), (2,)]
    assert cluster.execute("FROM duckdb_views() WHERE view_name LIKE 'pagelayer_dropped%'") == []
