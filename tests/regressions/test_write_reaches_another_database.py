"""A connection writes only to its own database, also if another takes over a gateway's address."""

import pagelayer
import pytest
from pagelayer.discovery import list_gateways, load_config

from harness import wait_until
from harness.membership import start_node


@pytest.mark.parametrize(
    "is_address_reused",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a request does not name its database, so a clone's gateway commits it",
            ),
        ),
    ],
)
def test_acknowledged_write_is_in_its_database_after_a_failover(start_cluster, is_address_reused):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    start_node(cluster, "gateway", "gateway-2")
    active_name = cluster.get_active_gateway()
    config = load_config(cluster.get_writer_config())
    wait_until(lambda: len(list_gateways(config)) == 3, "all gateways are listed")
    [reused_name] = {"gateway-0", "gateway-1"} - {active_name}

    with pagelayer.connect(cluster.get_writer_config()) as connection:
        connection.execute("INSERT INTO events VALUES (1)")
        # One standby's host now serves the clone, on the ports of its unit.
        cluster.terminate_process(reused_name)
        if is_address_reused:
            cluster.get_process(reused_name)["command"] += ["--database", "staging"]
            cluster.restart_process(reused_name)
            wait_until(
                lambda: (
                    cluster.run_cli("--database", "staging", "seal", check=False).returncode == 0
                ),
                "the clone's gateway is active",
            )
        cluster.kill_process(active_name)
        cluster.seal()
        connection.execute("INSERT INTO events VALUES (2)")
    rows = cluster.run_cli("sql", "SELECT 'ids=' || string_agg(id, ',' ORDER BY id) FROM events")
    assert "ids=1,2" in rows.stdout
