"""Measures storage nodes with a database of generated pages.

`scale`: memory, restart time and the work for each seal, as the page count grows.
`throughput`: writing, serving and repairing 256 KiB pages.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import threading
import time
from typing import Any

import psutil

from bench.measure import summarize_latencies
from harness import Cluster, wait_until
from harness.storage import wait_for_replication
from harness.tools import get_binary_path

SMALL_PAGE_BYTES = 16
LARGE_PAGE_BYTES = 256 * 1024
APPEND_PAGE_COUNT = 1_000_000
SEAL_PAGE_COUNT = 400
SEAL_COUNT = 40
LONG_TIMEOUT_SECONDS = 1800

Report = dict[str, Any]


class SyntheticDatabase:
    """Drives `pagelayer-synthetic`, which ends with the cluster's directory or its input."""

    def __init__(self, cluster: Cluster, page_bytes: int) -> None:
        command = [
            str(get_binary_path().with_name("pagelayer-synthetic")),
            f"--config={cluster.description['config']}",
            "--database=synthetic",
            f"--page-bytes={page_bytes}",
        ]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def run_command(self, *words: object) -> Report:
        assert self.process.stdin and self.process.stdout
        print(*words, file=self.process.stdin, flush=True)
        return dict(json.loads(self.process.stdout.readline()))


def get_cpu_seconds(cluster: Cluster, *names: str) -> float:
    processes = (psutil.Process(cluster.get_process(name)["pid"]) for name in names)
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def get_memory_mb(cluster: Cluster, name: str) -> int:
    return round(psutil.Process(cluster.get_process(name)["pid"]).memory_info().rss / 1e6)


def wait_until_idle(cluster: Cluster) -> None:
    """Waits for reconciliation and compaction, which run on the storage nodes."""
    names = cluster.get_process_names("storage")

    def is_idle() -> bool:
        cpu_seconds = get_cpu_seconds(cluster, *names)
        time.sleep(3)
        return get_cpu_seconds(cluster, *names) - cpu_seconds < 0.5

    wait_until(is_idle, "the storage nodes are idle", LONG_TIMEOUT_SECONDS)
    wait_for_replication(cluster, LONG_TIMEOUT_SECONDS)


def restart_node(cluster: Cluster, name: str, wipes_disk: bool) -> Report:
    """Restarts a node with a cold page cache, and times its registration and its catching up."""

    def get_state() -> str:
        return str(next(n["state"] for n in cluster.get_status()["nodes"] if n["name"] == name))

    if wipes_disk:
        cluster.wipe_process(name)
    cluster.kill_process(name)
    for entry in os.scandir(cluster.get_process(name)["data_dir"]):
        with open(entry.path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    wait_until(lambda: get_state() == "down", f"{name} is down")
    started_at = time.monotonic()
    cluster.restart_process(name)
    wait_until(lambda: get_state() != "down", f"{name} serves", LONG_TIMEOUT_SECONDS)
    serving_seconds = time.monotonic() - started_at
    wait_for_replication(cluster, LONG_TIMEOUT_SECONDS)
    return {
        "serving_seconds": round(serving_seconds, 2),
        "caught_up_seconds": round(time.monotonic() - started_at, 2),
        "memory_mb": get_memory_mb(cluster, name),
    }


def measure_seals(cluster: Cluster, database: SyntheticDatabase) -> Report:
    names = cluster.get_process_names("storage")
    cpu_seconds = get_cpu_seconds(cluster, *names)
    entry_count = cluster.sum_metric("pagelayer_storage_reconciled_entries_total", *names)
    seal_seconds = []
    for _ in range(SEAL_COUNT):
        seal_seconds.append(database.run_command("overwrite", SEAL_PAGE_COUNT)["seconds"])
        time.sleep(0.5)
    cpu_seconds = get_cpu_seconds(cluster, *names) - cpu_seconds
    entry_count = (
        cluster.sum_metric("pagelayer_storage_reconciled_entries_total", *names) - entry_count
    )
    return {
        "seal_p50_ms": round(statistics.median(seal_seconds) * 1000, 1),
        "node_cpu_ms_per_seal": round(cpu_seconds / len(names) / SEAL_COUNT * 1000, 1),
        "node_entries_per_seal": round(entry_count / len(names) / SEAL_COUNT),
    }


def measure_scale(cluster: Cluster, page_counts: list[int]) -> Report:
    database = SyntheticDatabase(cluster, SMALL_PAGE_BYTES)
    names = cluster.get_process_names("storage")
    reports, current_count = {}, 0
    for page_count in page_counts:
        while current_count < page_count:
            added_count = min(
                max(APPEND_PAGE_COUNT, current_count // 2), page_count - current_count
            )
            database.run_command("append", added_count)
            current_count += added_count
        wait_until_idle(cluster)
        reports[str(page_count)] = {
            **measure_seals(cluster, database),
            "memory_mb": [get_memory_mb(cluster, name) for name in names],
            "restarts": [restart_node(cluster, name, wipes_disk=False) for name in names],
            "load_average": round(os.getloadavg()[0], 1),
        }
        database.run_command("verify", 10_000)
        print(page_count, reports[str(page_count)], flush=True)
    return reports


def measure_loopback_cpu_seconds_per_gb(cluster: Cluster) -> float:
    """The roofline of serving: one `pread` from the page cache and one `send` for each page."""
    page_count, buffer = 4000, bytearray(LARGE_PAGE_BYTES)
    path = cluster.directory / "roofline"
    path.write_bytes(os.urandom(LARGE_PAGE_BYTES) * page_count)
    with socket.create_server(("127.0.0.1", 0)) as server, path.open("rb") as file:
        sender = socket.create_connection(server.getsockname())
        receiver, _ = server.accept()

        def discard_input() -> None:
            discarded = bytearray(LARGE_PAGE_BYTES)
            with receiver:
                while receiver.recv_into(discarded):
                    pass

        threading.Thread(target=discard_input).start()
        started_at = time.thread_time()
        with sender:
            for index in range(page_count):
                os.preadv(file.fileno(), [buffer], index * LARGE_PAGE_BYTES)
                sender.sendall(buffer)
        cpu_seconds = time.thread_time() - started_at
    path.unlink()
    return round(cpu_seconds / (page_count * LARGE_PAGE_BYTES / 1e9), 3)


def measure_throughput(cluster: Cluster, page_count: int) -> Report:
    database = SyntheticDatabase(cluster, LARGE_PAGE_BYTES)
    names = cluster.get_process_names("storage")
    size_gb = page_count * LARGE_PAGE_BYTES / 1e9
    report: Report = {
        "working_set_gb": round(size_gb, 2),
        "write_gb_per_second": round(
            size_gb / database.run_command("append", page_count)["seconds"], 3
        ),
    }
    wait_until_idle(cluster)
    for client_count, task_count in [(1, 1), (1, 16), (8, 8)]:
        cpu_seconds = get_cpu_seconds(cluster, *names)
        reply = database.run_command("read", client_count, task_count, 3)
        read_gb = len(reply["latencies_seconds"]) * LARGE_PAGE_BYTES / 1e9
        cpu_seconds = get_cpu_seconds(cluster, *names) - cpu_seconds
        report[f"read_{client_count}x{task_count}"] = {
            "gb_per_second": round(read_gb / reply["seconds"], 2),
            "node_cpu_seconds_per_gb": round(cpu_seconds / read_gb, 3),
            **summarize_latencies(reply["latencies_seconds"]),
        }
    report["roofline_cpu_seconds_per_gb"] = measure_loopback_cpu_seconds_per_gb(cluster)
    report["wiped_node"] = restart_node(cluster, names[0], wipes_disk=True)
    database.run_command("verify", page_count)
    return {**report, "load_average": round(os.getloadavg()[0], 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("scale").add_argument(
        "--page-counts", type=int, nargs="+", default=[84_000, 8_400_000]
    )
    commands.add_parser("throughput").add_argument("--page-count", type=int, default=4000)
    arguments = parser.parse_args()
    # The scrubber's CPU time depends on its rate alone, and would hide the figures.
    with Cluster("--storage-arg=--scrub-rate=64KiB", mounts=0) as cluster:
        if arguments.command == "scale":
            report = measure_scale(cluster, arguments.page_counts)
        else:
            report = measure_throughput(cluster, arguments.page_count)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
