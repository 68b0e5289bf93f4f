"""The database works after the import, or the refusal, of a file whose WAL DuckDB rejects."""

from harness import run_python
from tests.regressions.availability_support import (
    TRANSIENT_REASONS,
    check_condition,
    create_arguments,
    create_gateway_client,
    poll_until,
)

CREATE_FILE = """
import duckdb, os, sys
connection = duckdb.connect(sys.argv[1], config={"async_threads": 0})
connection.execute("CREATE TABLE events AS SELECT 1 AS id; CHECKPOINT")
connection.execute("INSERT INTO events VALUES (2)")
os._exit(0)
"""


def test_import_beside_the_wal_of_another_database(start_cluster, tmp_path):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    for name in ["source", "other"]:
        run_python(CREATE_FILE, tmp_path / f"{name}.duckdb")
    (tmp_path / "other.duckdb.wal").replace(tmp_path / "source.duckdb.wal")
    cluster.run_cli("import", tmp_path / "source.duckdb", "--state-dir", tmp_path, check=False)
    poll_until(lambda: client.send_sql("SELECT 1").reason not in TRANSIENT_REASONS, 15)
    result = cluster.run_cli("sql", "SELECT 1", check=False)
    check_condition(result.returncode == 0, result.stderr)
