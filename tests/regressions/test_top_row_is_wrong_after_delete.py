"""ORDER BY with LIMIT returns the right rows although a row group's statistics are outdated."""

import pytest
from pagelayer import Reader, SharedReader

from harness.query import QueryClient
from tests.clients.support import connect

CREATE = "CREATE TABLE events AS SELECT if(range = 5, 999999, range) AS id FROM range(200000)"
TOP_ROW = "SELECT id FROM events ORDER BY id DESC LIMIT 1"
EXPECTED = [(199999,)]


@pytest.mark.parametrize(
    "change", ["DELETE FROM events WHERE id = 999999", "UPDATE events SET id = 5 WHERE id = 999999"]
)
def test_servers_and_readers(cluster, change):
    cluster.execute(CREATE, change, f"CREATE TABLE stored AS {TOP_ROW}")
    cluster.seal()
    mount, database = cluster.endpoints.mounts[0], cluster.endpoints.database
    config = {"threads": 2, "disabled_optimizers": "join_order"}
    with (
        Reader(mount, database, config=config) as reader,
        SharedReader(mount, database, config={"threads": 2}) as shared_reader,
        shared_reader.connect() as shared_connection,
    ):
        results = {
            "gateway": cluster.execute(TOP_ROW),
            "write": cluster.execute("FROM stored"),
            "service": [(QueryClient(cluster).query_value(TOP_ROW),)],
            "reader": reader.execute(TOP_ROW).fetchall(),
            "shared reader": shared_connection.execute(TOP_ROW).fetchall(),
        }
        [(setting,)] = reader.execute("SELECT current_setting('disabled_optimizers')").fetchall()
    assert results == dict.fromkeys(results, EXPECTED)
    assert "join_order" in setting


def test_local_database_of_a_connection(cluster, tmp_path):
    with connect(cluster) as connection:
        connection.execute(f"ATTACH '{tmp_path}/local.duckdb' AS files")
        for sql in (CREATE, "DELETE FROM events WHERE id = 999999"):
            connection.execute(sql.replace("events", "files.events"))
        assert connection.execute(TOP_ROW.replace("events", "files.events")).fetchall() == EXPECTED
