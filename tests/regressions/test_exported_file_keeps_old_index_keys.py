"""An index of DuckDB 1.5 is rebuilt at an import, also in a file that a gateway has written."""

import pytest

from harness.tools import run_python
from tests.regressions.availability_support import CheckError, check_condition, create_arguments
from tests.regressions.test_imported_index_has_keys_of_an_older_duckdb import CREATE_FILE

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the file has the schema __pagelayer"
)


@pytest.mark.parametrize("duckdb_version", [None, pytest.param("1.5.6", marks=OPEN_BUG)])
def test_unique_index_refuses_a_duplicate(start_cluster, tmp_path, duckdb_version):
    path = tmp_path / "freight.duckdb"
    source = start_cluster(*create_arguments("--storage-version=v1.5.0"))
    source.execute("CREATE TABLE reports AS SELECT 3 AS id, 1.25::DECIMAL(18, 2) AS net")
    source.run_cli("export", source.seal(), path)
    source.kill_all()
    sql = "CREATE UNIQUE INDEX by_key ON reports (id, (net + 1))"
    run_python(CREATE_FILE, path, sql, duckdb_version=duckdb_version)
    cluster = start_cluster(*create_arguments())
    cluster.run_cli("import", path, "--state-dir", tmp_path)
    cluster.run_cli("sql", "INSERT INTO reports FROM reports", check=False)
    rows = cluster.execute("SELECT count(*) FROM reports")
    check_condition(rows == [(1,)], rows)
