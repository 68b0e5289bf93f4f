"""Pages count as under-replicated again once the read errors of their other copies have ended."""

import os
import time
from functools import partial
from pathlib import Path

from harness import wait_until
from harness.storage import restart_storage_node, wait_for_replication
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
)
from tests.regressions.nodes_support import create_events


def inject_read_errors(cluster, name):
    """Returns a process that fails each `pread64` of the node with EIO until it is terminated."""
    injection = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    process_id = str(cluster.get_process(name)["pid"])
    command = ["strace", "-f", "-qq", "-o", os.devnull, *injection, "-p", process_id]
    return cluster.spawn_process(f"strace-{name}", command)


def is_traced(cluster, name):
    paths = Path(f"/proc/{cluster.get_process(name)['pid']}/task").glob("*/status")
    try:
        return all("TracerPid:\t0\n" not in path.read_text() for path in paths)
    except OSError:  # A thread has ended.
        return False


def is_loss_reported(cluster):
    return any(problem["code"] == "pages_lost" for problem in cluster.get_status()["problems"])


def test_missing_pages_are_counted(start_cluster):
    cluster = start_cluster(*create_arguments(), "--storage-arg=--repair-rate=2MiB")
    create_events(cluster, 12_000_000)
    wait_for_replication(cluster)
    cluster.wipe_process("storage-2")
    restart_storage_node(cluster, "storage-2")
    wait_until(lambda: cluster.get_status()["under_replicated_page_count"], "the repair runs")
    tracers = [inject_read_errors(cluster, f"storage-{index}") for index in range(2)]
    time.sleep(5)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    time.sleep(5)

    samples = []
    for _ in range(8):
        status = cluster.get_status()
        copied_bytes = cluster.sum_metric("pagelayer_storage_repaired_bytes_total", "storage-2")
        codes = [problem["code"] for problem in status["problems"]]
        states = [node["state"] for node in status["nodes"] if node["role"] == "storage"]
        samples.append((status["under_replicated_page_count"], copied_bytes, codes, states))
        time.sleep(1)
    assert samples[-1][1] > samples[0][1] and samples[-1][1] < 90e6, samples
    check_condition(
        all(count != 0 and "pages_lost" not in codes for count, _, codes, _ in samples), samples
    )


def test_marks_are_cleared_during_a_long_pass(start_cluster):
    """At this rate, the first repair pass after the read errors takes over 30 s."""
    cluster = start_cluster(*create_arguments(), "--storage-arg=--repair-rate=64KiB")
    create_events(cluster, 2_000_000)
    wait_for_replication(cluster)
    tracers = [inject_read_errors(cluster, f"storage-{index}") for index in range(2)]
    for index in range(2):
        wait_until(partial(is_traced, cluster, f"storage-{index}"), "strace has attached")
    cluster.wipe_process("storage-2")
    restart_storage_node(cluster, "storage-2")
    wait_until(lambda: is_loss_reported(cluster), "pages_lost is reported", 60)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    wait_until(lambda: not is_loss_reported(cluster), "pages_lost is withdrawn", 20)
    assert cluster.get_status()["under_replicated_page_count"] > 0
