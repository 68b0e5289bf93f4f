"""An imported expression index works, although this DuckDB computes other keys than the file's."""

import pytest

from harness.tools import run_python
from tests.regressions.nodes_support import SERVERS_ONLY

CREATE_FILE = """
import duckdb, sys
with duckdb.connect(sys.argv[1], config={"threads": 1, "autoinstall_known_extensions": False}) as c:
    c.execute(sys.argv[2])
"""
SETUP = """CREATE TABLE reports AS SELECT range AS id, TIMESTAMP '2020-01-01 06:00:00' AS sent_at,
        1.25::DECIMAL(18, 2) AS net, 0.25::DECIMAL(18, 2) AS tax FROM range(10);
    CREATE UNIQUE INDEX by_key ON reports (id, ({expression}));
    CREATE INDEX by_value ON reports (({expression}))"""
DAY, TOTAL = "date_trunc('day', sent_at)", "net + tax"
CASES = [
    ("1.4.5", DAY),
    ("1.5.6", TOTAL),
    # Controls: these versions compute the keys that the gateway's DuckDB computes.
    ("1.5.6", DAY),
    (None, TOTAL),
    ("1.4.5", "date_trunc('hour', sent_at)"),
]


def import_reports(cluster, duckdb_version, expression, is_upgraded=False):
    path = cluster.directory / "freight.duckdb"
    sql = SETUP.format(expression=expression)
    run_python(CREATE_FILE, path, sql, duckdb_version=duckdb_version)
    if is_upgraded:
        sql = f"ATTACH '{path}' (STORAGE_VERSION 'v2.0.0'); CREATE TABLE freight.marker AS SELECT 1"
        run_python(CREATE_FILE, ":memory:", sql)
    cluster.run_cli("import", path, "--state-dir", cluster.directory)


@pytest.mark.parametrize(("duckdb_version", "expression"), CASES)
def test_imported_unique_index_refuses_a_duplicate(start_cluster, duckdb_version, expression):
    cluster = start_cluster(**SERVERS_ONLY)
    import_reports(cluster, duckdb_version, expression)
    cluster.run_cli("sql", "INSERT INTO reports FROM reports WHERE id = 3", check=False)
    assert cluster.execute("SELECT count(*) FROM reports") == [(10,)]


@pytest.mark.parametrize(("duckdb_version", "expression"), CASES)
def test_imported_row_can_be_deleted(start_cluster, duckdb_version, expression):
    cluster = start_cluster(**SERVERS_ONLY)
    import_reports(cluster, duckdb_version, expression)
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        try:
            cursor.execute("DELETE FROM reports WHERE id = 3").fetchall()
        except connection.Error as error:
            assert "the engine failed" not in str(error)
            raise
    assert cluster.execute("SELECT count(*) FROM reports") == [(9,)]
    sql = "SELECT index_name FROM duckdb_indexes() ORDER BY ALL"
    assert cluster.execute(sql) == [("by_key",), ("by_value",)]


def test_index_of_an_upgraded_file_refuses_a_duplicate(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    import_reports(cluster, "1.5.6", TOTAL, is_upgraded=True)
    result = cluster.run_cli("sql", "INSERT INTO reports FROM reports WHERE id = 3", check=False)
    assert "Duplicate key" in result.stderr
