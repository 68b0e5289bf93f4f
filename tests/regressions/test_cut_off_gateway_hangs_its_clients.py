"""Clients move to the new gateway when only they can still reach the old one."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pagelayer
import pytest

from harness import REPOSITORY_ROOT, Cluster, wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    CheckError,
    check_condition,
    create_arguments,
)
from tests.regressions.nodes_support import wait_until_ready

GROUP_ID = 5000
STALL_TIMEOUT_SECONDS = 5


def set_packet_rule(rule):
    chain = f"chain output {{ type filter hook output priority 0; {rule} }}"
    script = f"table inet faults {{ {chain}; }}\n"
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input=script, text=True, check=True)


def list_waiting_calls(cluster):
    """Must run in a network namespace of its own."""
    cluster.execute("CREATE TABLE events (id BIGINT PRIMARY KEY)")
    first, second = cluster.description["gateways"]
    # The first gateway becomes the active one, under a group id that nftables can match.
    for gateway in (first, second):
        cluster.kill_process(gateway["name"])
    cluster.get_process(first["name"])["command"][:0] = [
        "setpriv",
        f"--regid={GROUP_ID}",
        "--keep-groups",
    ]
    cluster.restart_process(first["name"])
    cluster.seal()
    cluster.restart_process(second["name"])
    wait_until_ready(cluster, second["name"])
    writer = pagelayer.Writer(list(cluster.endpoints.flight_uris), cluster.endpoints.token)
    connection = pagelayer.connect(cluster.description["config"], config=EMBEDDED_CONFIG)
    calls = {
        "Writer": lambda value: writer.execute("INSERT INTO events VALUES (?)", [value]),
        "connect": lambda _: connection.execute("SELECT max(id) FROM events").fetchall(),
    }
    for call in calls.values():
        call(1)
    cluster.seal()
    # A pending log record or page would end the term, and nothing reports that none is left.
    time.sleep(5)
    assert cluster.get_active_gateway() == first["name"]
    ports = ", ".join(first[key].rpartition(":")[2] for key in ("flight_uri", "http_uri"))
    set_packet_rule(f"meta skgid {GROUP_ID} tcp sport != {{ {ports} }} drop;")
    wait_until(lambda: cluster.get_active_gateway() == second["name"], "the standby is active")
    executor = ThreadPoolExecutor()
    futures = {name: executor.submit(call, 2) for name, call in calls.items()}
    wait(futures.values(), 4 * STALL_TIMEOUT_SECONDS)
    return [name for name, future in futures.items() if not future.done() or future.exception()]


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="an unconfirmed epoch does not end the term"
)
def test_calls_move_to_the_new_gateway():
    script = 'ip link set lo up && exec "$0" "$1"'
    import_paths = [REPOSITORY_ROOT, REPOSITORY_ROOT / "clients/python/src"]
    output = subprocess.check_output(
        ["unshare", "--net", "sh", "-c", script, sys.executable, __file__],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, import_paths))},
        timeout=200,
    )
    waiting_calls = json.loads(output.splitlines()[-1])
    check_condition(not waiting_calls, f"{waiting_calls=}")


if __name__ == "__main__":
    arguments = create_arguments(f"--stall-timeout={STALL_TIMEOUT_SECONDS}s")
    with Cluster(*arguments, seal_interval="1h") as isolated_cluster:
        print(json.dumps(list_waiting_calls(isolated_cluster)), flush=True)
    # A normal exit would join the threads of the waiting calls.
    os._exit(0)
