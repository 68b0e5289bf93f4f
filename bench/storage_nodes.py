"""Measures the speed and CPU time of writing, serving and repairing pages of 256 KiB."""

import argparse
import json
import os
import socket
import threading
import time
from pathlib import Path

from bench.measure import summarize_latencies
from bench.synthetic import (
    BLOCK_BYTES,
    SLOW_SCRUB_ARGUMENT,
    Report,
    SyntheticDatabase,
    get_cpu_seconds,
    restart_node,
    wait_until_idle,
)
from harness import Cluster
from harness.storage import restart_storage_node, wait_for_replication


def enable_tls(cluster: Cluster, host: str) -> None:
    """Moves the storage nodes to `host`. Every connection that leaves loopback uses TLS."""
    directory = cluster.directory / "certificates"
    cluster.run_cli("init", f"--output-dir={directory}", f"--server-hosts={host}")
    files = {"ca_file": "ca.pem", "certificate_file": "server.pem", "key_file": "server.key"}
    section = "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())
    for path in Path(cluster.description["config"]).parent.glob("*.toml"):
        path.write_text(f"{path.read_text()}\n[tls]\n{section}")
    for name in cluster.get_process_names("gateway"):
        cluster.restart_process(name)
    for name in cluster.get_process_names("storage"):
        command = cluster.get_process(name)["command"]
        index = command.index("--listen") + 1
        command[index] = command[index].replace("127.0.0.1", host)
        restart_storage_node(cluster, name)
    wait_for_replication(cluster)


def measure_loopback_cpu_seconds_per_gb(cluster: Cluster) -> float:
    """The roofline of serving: one `pread` from the page cache and one `send` for each page."""
    page_count, buffer = 4000, bytearray(BLOCK_BYTES)
    path = cluster.directory / "roofline"
    path.write_bytes(os.urandom(BLOCK_BYTES) * page_count)
    with socket.create_server(("127.0.0.1", 0)) as server, path.open("rb") as file:
        sender = socket.create_connection(server.getsockname())
        receiver, _ = server.accept()

        def discard_input() -> None:
            discarded = bytearray(BLOCK_BYTES)
            with receiver:
                while receiver.recv_into(discarded):
                    pass

        threading.Thread(target=discard_input).start()
        started_at = time.thread_time()
        with sender:
            for index in range(page_count):
                os.preadv(file.fileno(), [buffer], index * BLOCK_BYTES)
                sender.sendall(buffer)
        cpu_seconds = time.thread_time() - started_at
    path.unlink()
    return round(cpu_seconds / (page_count * BLOCK_BYTES / 1e9), 3)


def measure_throughput(cluster: Cluster, page_count: int, seconds: int) -> Report:
    database = SyntheticDatabase(cluster, BLOCK_BYTES)
    names = cluster.get_process_names("storage")
    size_gb = page_count * BLOCK_BYTES / 1e9
    report: Report = {
        "working_set_gb": round(size_gb, 2),
        "write_gb_per_second": round(
            size_gb / database.run_command("append", page_count)["seconds"], 3
        ),
    }
    wait_until_idle(cluster)
    for client_count, task_count in [(1, 1), (1, 16), (8, 8)]:
        cpu_seconds = get_cpu_seconds(cluster, *names)
        reply = database.run_command("read", client_count, task_count, seconds)
        read_gb = len(reply["latencies_seconds"]) * BLOCK_BYTES / 1e9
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
    parser.add_argument("--page-count", type=int, default=4000)
    parser.add_argument("--seconds", type=int, default=3, help="for each read pattern")
    parser.add_argument("--tls-host", help="a non-loopback address of this machine: use TLS")
    arguments = parser.parse_args()
    with Cluster(SLOW_SCRUB_ARGUMENT, mounts=0) as cluster:
        if arguments.tls_host:
            enable_tls(cluster, arguments.tls_host)
        print(json.dumps(measure_throughput(cluster, arguments.page_count, arguments.seconds)))


if __name__ == "__main__":
    main()
