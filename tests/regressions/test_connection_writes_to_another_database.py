"""A write that a connection acknowledges is in the database that its configuration names."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.membership import reserve_address
from harness.tools import wait_until
from tests.clients.support import connect

XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no request names its database"
)


@pytest.mark.parametrize("is_address_reused", [pytest.param(True, marks=XFAIL), False])
def test_write_skips_the_gateway_of_a_clone(cluster, is_address_reused):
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
        cluster.spawn_process(
            "staging-0", [*command, address if is_address_reused else reserve_address()]
        )
        wait_until(
            lambda: cluster.run_cli_json("--database", "staging", "status")["active_gateway"],
            "the clone's gateway is active",
        )
        cluster.kill_process(active)
        # The restart follows the first attempt, which therefore finds the active gateway down.
        with ThreadPoolExecutor(1) as executor:
            insert = executor.submit(connection.execute, "INSERT INTO scans VALUES (2)")
            wait([insert], timeout=10 if is_address_reused else 1)
            cluster.restart_process(active)
            insert.result()
    cluster.seal()
    assert cluster.query("FROM scans ORDER BY id") == [(1,), (2,)]
