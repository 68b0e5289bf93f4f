"""Measures the metadata leader under the calls of many mounts, with TLS.

python -m bench.metadata_leader --host ADDRESS_OF_THIS_MACHINE
"""

import argparse
import json
import resource
import socket
import subprocess
import time
from pathlib import Path

import psutil

from harness.commands import run_cli, run_cli_json
from harness.processes import ProcessGroup
from harness.tools import get_binary_path, wait_until

DATABASE_NAME = "freight"


def find_free_ports(host: str, count: int) -> list[int]:
    listeners = [socket.create_server((host, 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


def start_servers(group: ProcessGroup, arguments: argparse.Namespace) -> dict[str, int]:
    """Returns the process id of each metadata node."""
    host, directory = arguments.host, group.directory
    addresses = ",".join(f"{host}:{port}" for port in find_free_ports(host, 3))
    config_path = directory / "config/server.toml"
    options = ["--metadata", addresses, "--server-hosts", host, "--retention", "2m"]
    run_cli(config_path, "init", "--output-dir", config_path.parent, *options)
    process_ids = {}
    for role, count in [("metadata", 3), ("storage", arguments.storage_nodes)]:
        for name in [f"{role}-{index}" for index in range(count)]:
            command = [get_binary_path(), "--config", config_path, role, "--name", name]
            command += ["--data-dir", directory / name]
            command += ["--listen", f"{host}:0"] if role == "storage" else []
            process_ids[name] = group.spawn_process(name, command).pid
    wait_until(lambda: "has registered" in group.read_log(name), "the last node has registered")
    return process_ids


def start_tool(name: str, config_path: Path, *options: object) -> subprocess.Popen[str]:
    command = [get_binary_path().with_name(name), "--config", config_path]
    command += ["--database", DATABASE_NAME]
    return subprocess.Popen(
        list(map(str, [*command, *options])),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def seal_pages(writer: subprocess.Popen[str]) -> None:
    assert writer.stdin and writer.stdout
    print("append 8", file=writer.stdin, flush=True)
    json.loads(writer.stdout.readline())


def measure_leader(group: ProcessGroup, arguments: argparse.Namespace) -> dict[str, object]:
    process_ids = start_servers(group, arguments)
    server_config = group.directory / "config/server.toml"
    reader_config = server_config.with_name("reader.toml")
    with start_tool("pagelayer-synthetic", server_config, "--page-bytes", 1024) as writer:
        seal_pages(writer)
        time.sleep(1)
        with start_tool(
            "pagelayer-mount-load", reader_config, "--client-count", arguments.mounts
        ) as clients:
            assert clients.stdout and clients.stdout.readline() == "ready\n"
            leader_name = run_cli_json(server_config, "status")["metadata_leader"]
            processes = {name: psutil.Process(process_ids[name]) for name in process_ids}
            for process in processes.values():
                process.cpu_percent()
            for _ in range(arguments.seals):
                seal_pages(writer)
                time.sleep(arguments.seal_interval)
            cores = {name: process.cpu_percent() / 100 for name, process in processes.items()}
            delays = sorted(json.loads(clients.communicate()[0])["delays_seconds"])
        assert run_cli_json(server_config, "status")["metadata_leader"] == leader_name
    assert len(delays) == arguments.mounts * arguments.seals, "a client missed a snapshot"
    raft_files = (group.directory / leader_name).iterdir()
    return {
        "leader_cores": round(cores.pop(leader_name), 3),
        "follower_cores": round(max(cores[name] for name in cores if "metadata" in name), 3),
        "leader_memory_mb": processes[leader_name].memory_info().rss // 10**6,
        "leader_disk_kb": sum(path.stat().st_size for path in raft_files) // 1000,
        "seal_to_latest_ms": {
            "median": round(delays[len(delays) // 2] * 1000),
            "max": round(delays[-1] * 1000),
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="not loopback, which would turn TLS off")
    parser.add_argument("--mounts", type=int, default=1000)
    parser.add_argument("--storage-nodes", type=int, default=36)
    parser.add_argument("--seals", type=int, default=6)
    parser.add_argument("--seal-interval", type=float, default=10, help="seconds")
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    group = ProcessGroup()
    try:
        print(json.dumps(measure_leader(group, arguments)))
    finally:
        group.close()


if __name__ == "__main__":
    main()
