"""Clients move to the new gateway when only they can still reach the old one."""

from concurrent.futures import ThreadPoolExecutor, wait

import pagelayer

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
)
from tests.regressions.packet_filter_support import drop_packets, report_scenario, run_in_namespace

STALL_TIMEOUT_SECONDS = 5


def list_waiting_calls(cluster):
    first, second = cluster.description["gateways"]
    writer = pagelayer.Writer(list(cluster.endpoints.flight_uris), cluster.endpoints.token)
    connection = pagelayer.connect(cluster.description["config"], config=EMBEDDED_CONFIG)
    calls = {
        "Writer": lambda value: writer.execute("INSERT INTO events VALUES (?)", [value]),
        "connect": lambda _: connection.execute("SELECT max(id) FROM events").fetchall(),
    }
    for call in calls.values():
        call(1)
    cluster.seal()
    ports = ", ".join(first[key].rpartition(":")[2] for key in ("flight_uri", "http_uri"))
    drop_packets(cluster, f"tcp sport != {{ {ports} }}")
    wait_until(lambda: cluster.get_active_gateway() == second["name"], "the standby is active")
    executor = ThreadPoolExecutor()
    futures = {name: executor.submit(call, 2) for name, call in calls.items()}
    wait(futures.values(), 4 * STALL_TIMEOUT_SECONDS)
    return [name for name, future in futures.items() if not future.done() or future.exception()]


def test_calls_move_to_the_new_gateway():
    waiting_calls = run_in_namespace(__file__)
    check_condition(not waiting_calls, f"{waiting_calls=}")


if __name__ == "__main__":
    report_scenario(list_waiting_calls, STALL_TIMEOUT_SECONDS)
