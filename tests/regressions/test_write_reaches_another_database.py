"""A connection writes only to its own database, also if another takes over a gateway's address."""

from concurrent.futures import ThreadPoolExecutor, wait

import pagelayer
from pagelayer.discovery import list_gateways, load_config

from harness import wait_until
from harness.membership import start_node
from harness.tools import is_listening
from tests.clients.support import connect


def test_acknowledged_write_is_in_its_database_after_a_failover(start_cluster):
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
        cluster.get_process(reused_name)["command"] += ["--database", "staging"]
        cluster.restart_process(reused_name)
        wait_until(
            lambda: cluster.run_cli("--database", "staging", "seal", check=False).returncode == 0,
            "the clone's gateway is active",
        )
        cluster.kill_process(active_name)
        cluster.seal()
        connection.execute("INSERT INTO events VALUES (2)")
    rows = cluster.run_cli("sql", "SELECT 'ids=' || string_agg(id, ',' ORDER BY id) FROM events")
    assert "ids=1,2" in rows.stdout


def test_write_skips_the_gateway_of_a_clone(cluster):
    cluster.execute("CREATE TABLE scans (id INTEGER)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    active = cluster.get_active_gateway()
    (standby,) = set(cluster.get_process_names("gateway")) - {active}
    standby_command = cluster.get_process(standby)["command"]
    address = standby_command[standby_command.index("--flight-listen") + 1]
    with connect(cluster) as connection:
        connection.execute("INSERT INTO scans VALUES (1)")
        cluster.terminate_process(standby)
        command = [*standby_command[:3], "gateway", "--database", "staging", "--name", "staging-0"]
        command += ["--data-dir", cluster.data_directory / "staging-0", "--flight-listen"]
        cluster.spawn_process("staging-0", [*command, address])
        wait_until(
            lambda: cluster.run_cli_json("--database", "staging", "status")["active_gateway"],
            "the clone's gateway is active",
        )
        cluster.kill_process(active)
        # The restart follows the first attempt, which therefore finds the active gateway down.
        with ThreadPoolExecutor(1) as executor:
            insert = executor.submit(connection.execute, "INSERT INTO scans VALUES (2)")
            wait([insert], timeout=5)
            cluster.restart_process(active)
            insert.result()
    cluster.seal()
    assert cluster.query("FROM scans ORDER BY id") == [(1,), (2,)]


def test_command_skips_another_databases_gateway_at_the_address_of_the_lease(start_cluster):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    start_node(cluster, "gateway", "staging-0", "--database", "staging")
    cluster.run_cli("--database", "staging", "seal")
    active_name = cluster.get_active_gateway()
    uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index()]
    cluster.get_process(active_name)["command"] += ["--database", "staging"]
    cluster.restart_process(active_name)
    wait_until(lambda: is_listening("127.0.0.1", int(uri.rpartition(":")[2])), "it listens")
    cluster.run_cli("sql", "INSERT INTO events VALUES (1)")
    sql = "SELECT 'row_count=' || count(*) FROM events"
    assert "row_count=0" in cluster.run_cli("--database", "staging", "sql", sql).stdout
    assert "row_count=1" in cluster.run_cli("sql", sql).stdout
