"""A new gateway does not abandon a replay that makes progress, and begin it again from nothing."""

import contextlib
import re
import time

import psutil
import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    CREATE_INDEXED_TABLE,
    MEBIBYTE,
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    create_indexed_insert,
    list_log_lines,
    open_transaction,
)
from tests.regressions.nodes_support import wait_until_ready

STALL_TIMEOUT_SECONDS = 4


def fail_over_with_wal(start_cluster, row_count):
    """Returns the cluster and the name of the gateway that replays, once the active one is dead."""
    cluster = start_cluster(*create_arguments("--transaction-idle-timeout=10m"))
    client = create_gateway_client(cluster)
    client.execute(f"{CREATE_INDEXED_TABLE}; CREATE TABLE model AS SELECT 1 AS id")
    active = cluster.get_active_gateway()
    (standby,) = set(cluster.get_process_names("gateway")) - {active}
    cluster.get_process(standby)["command"].append(f"--stall-timeout={STALL_TIMEOUT_SECONDS}s")
    cluster.restart_process(standby)
    wait_until_ready(cluster, standby)
    with open_transaction(cluster, "UPDATE model SET id = 2"):
        for start in range(0, row_count, 50_000):
            client.execute(create_indexed_insert(start, 50_000))
        cluster.seal()
        cluster.kill_process(active)
    return cluster, standby


def wait_for_engine(cluster, gateway):
    wait_until(lambda: cluster.get_process_tree(gateway)[1:], "the engine starts")
    return cluster.get_process_tree(gateway)[1]


def throttle_process(process, duration_seconds):
    """Pauses `process` for 1 s after each 0.2 s of CPU time."""
    deadline = time.monotonic() + duration_seconds
    with contextlib.suppress(psutil.NoSuchProcess):
        while time.monotonic() < deadline:
            cpu_seconds = sum(process.cpu_times()[:2])
            while sum(process.cpu_times()[:2]) < cpu_seconds + 0.2 and time.monotonic() < deadline:
                time.sleep(0.01)
            process.suspend()
            time.sleep(1)
            process.resume()


def wait_for_recovery(cluster):
    """Returns the log line of the newest term's start."""
    wait_until(lambda: cluster.run_cli("seal", check=False).returncode == 0, "the replay ends", 180)
    return max(list_log_lines(cluster, "gateway", " recovered "))


def test_slow_replay_is_not_abandoned(start_cluster):
    cluster, gateway = fail_over_with_wal(start_cluster, 1_000_000)
    throttle_process(wait_for_engine(cluster, gateway), 2 * STALL_TIMEOUT_SECONDS + 1)
    wait_for_recovery(cluster)
    assert not list_log_lines(cluster, "gateway", "recovery did not complete")


def test_paused_replay_is_abandoned(start_cluster):
    cluster, gateway = fail_over_with_wal(start_cluster, 500_000)
    wait_for_engine(cluster, gateway).suspend()
    wait_until(lambda: list_log_lines(cluster, "gateway", "the term has ended"), "the start ends")
    wait_for_recovery(cluster)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="a start replays what a fork has sealed")
def test_sealed_rows_are_not_replayed(start_cluster):
    cluster, _ = fail_over_with_wal(start_cluster, 200_000)
    line = wait_for_recovery(cluster)
    check_condition(int(re.search(r"wal_bytes=(\d+)", line)[1]) < MEBIBYTE, line)
