"""A stock client's write does not reach a clone that has taken over its gateway's address."""

from harness import wait_until
from tests.regressions.availability_support import SqlClient
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import check_outcome


def test_write_skips_a_clone_at_the_same_address(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    client = SqlClient(cluster.endpoints.http_uris[0], cluster.endpoints.token)
    client.wait_until_serving().execute("INSERT INTO events VALUES (1)")
    cluster.terminate_process("gateway-0")
    cluster.get_process("gateway-0")["command"] += ["--database", "staging"]
    cluster.restart_process("gateway-0")
    wait_until(
        lambda: cluster.run_cli("--database", "staging", "seal", check=False).returncode == 0,
        "the clone's gateway is active",
    )
    client.send_sql("INSERT INTO events VALUES (2)")
    sql = "SELECT 'row_count=' || count(*) FROM events"
    output = cluster.run_cli("--database", "staging", "sql", sql).stdout
    check_outcome("row_count=0" in output, output)
