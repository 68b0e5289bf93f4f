"""A `Writer` stays with the database that it reached first."""

import pagelayer
import pyarrow as pa
import pytest

from harness import wait_until
from tests.regressions.nodes_support import SERVERS_ONLY


def write_id(writer, method, value):
    if method == "ingest":
        writer.ingest("events", pa.table({"id": [value]}))
    else:
        writer.execute(f"INSERT INTO events VALUES ({value})")


@pytest.mark.parametrize("method", ["ingest", "execute"])
def test_write_skips_a_clone_at_the_address_of_its_connection(start_cluster, method):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    with pagelayer.Writer(cluster.endpoints.flight_uris, cluster.endpoints.token) as writer:
        write_id(writer, method, 1)
        cluster.terminate_process("gateway-0")
        cluster.get_process("gateway-0")["command"] += ["--database", "staging"]
        cluster.restart_process("gateway-0")
        wait_until(
            lambda: cluster.run_cli("--database", "staging", "seal", check=False).returncode == 0,
            "the clone's gateway is active",
        )
        write_id(writer, method, 2)
    sql = "SELECT 'ids=[' || coalesce(string_agg(id, ',' ORDER BY id), '') || ']' FROM events"
    assert "ids=[]" in cluster.run_cli("--database", "staging", "sql", sql).stdout
    assert "ids=[1,2]" in cluster.run_cli("sql", sql).stdout
