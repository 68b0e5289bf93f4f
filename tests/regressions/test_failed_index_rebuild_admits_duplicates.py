"""A UNIQUE index that an engine cannot rebuild at its start never admits a duplicate."""

import duckdb
import pyarrow
import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import EMBEDDED_CONFIG, fail_over
from tests.regressions.nodes_support import SERVERS_ONLY

# The two timestamps have different dates in Asia/Tokyo, and the same date in UTC.
SETUP = """CREATE TABLE reports AS
        SELECT 1 AS id, {'sent_at': sent_at::TIMESTAMPTZ}::VARIANT AS payload
        FROM (VALUES ('2027-01-05 10:00:00Z'), ('2027-01-05 20:00:00Z')) t(sent_at);
    SET TimeZone = 'Asia/Tokyo'; CREATE UNIQUE INDEX by_day ON reports ((payload.sent_at::DATE))"""
REFUSAL = "accepts only deletes.*DROP VIEW .*pagelayer_dropped_index_by_day"


@pytest.fixture
def imported_cluster(start_cluster, tmp_path):
    cluster, path = start_cluster(**SERVERS_ONLY), tmp_path / "freight.duckdb"
    with duckdb.connect(config=EMBEDDED_CONFIG) as connection:
        connection.execute(f"ATTACH '{path}' (STORAGE_VERSION 'latest'); USE freight; {SETUP}")
    cluster.run_cli("import", path, "--state-dir", tmp_path)
    return cluster


def test_duplicate_is_refused_after_a_failed_rebuild(imported_cluster):
    cluster = imported_cluster
    cluster.execute("CREATE TABLE other AS SELECT 1 AS id")
    for is_restarted in [False, True]:
        if is_restarted:
            fail_over(cluster)
        for sql in [
            "INSERT INTO reports FROM reports",
            "INSERT INTO reports (id) VALUES (2)",
            "UPDATE reports SET payload = 1",
            "MERGE INTO reports USING other ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (2)",
            "WITH added AS (INSERT INTO reports FROM reports RETURNING id) FROM added",
            "ALTER TABLE reports RENAME TO renamed",
        ]:
            with pytest.raises(Error, match=REFUSAL):
                cluster.execute(sql)
        with pytest.raises(Error, match=REFUSAL):
            cluster.ingest("reports", pyarrow.table({"id": [2]}))
        cluster.execute("INSERT INTO other FROM other")
    assert cluster.execute("SELECT count(*) FROM reports") == [(2,)]

    cluster.execute("DROP VIEW pagelayer_dropped_index_by_day", "INSERT INTO reports FROM reports")
    cluster.ingest("reports", pyarrow.table({"id": [2]}))
    assert cluster.execute("SELECT count(*) FROM reports") == [(5,)]


def test_next_start_rebuilds_the_index(imported_cluster):
    cluster = imported_cluster
    cluster.execute("DELETE FROM reports WHERE hour(payload.sent_at::TIMESTAMPTZ) = 20")
    cluster.seal()
    fail_over(cluster)
    with pytest.raises(Error, match="Duplicate key"):
        cluster.execute("INSERT INTO reports FROM reports")
    cluster.execute("INSERT INTO reports SELECT 2, {'sent_at': DATE '2027-02-01'}::VARIANT")
    assert cluster.execute("FROM duckdb_views() WHERE view_name LIKE 'pagelayer_dropped%'") == []


def test_client_cannot_define_a_record(imported_cluster):
    imported_cluster.execute("CREATE VIEW forged AS SELECT 'reports' AS table_name")
    for sql in [
        "CREATE OR REPLACE VIEW pagelayer_dropped_index_by_day AS FROM forged",
        "ALTER VIEW forged RENAME TO pagelayer_dropped_index_other",
    ]:
        with pytest.raises(Error, match="are reserved"):
            imported_cluster.execute(sql)
