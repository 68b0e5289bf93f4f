"""A slow link between the storage nodes and their readers, on one machine, with TLS.

A relay in front of each storage node delays requests, and `tc` limits the rate of the replies.
"""

import contextlib
import multiprocessing
import os
import queue
import socket
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from bench.measure import sleep_until
from harness import Cluster, wait_until

NAMESPACE_VARIABLE = "PAGELAYER_BENCH_NETWORK_NAMESPACE"
NODE_HOST, RELAY_HOST = "10.0.0.1", "10.0.0.2"
CHUNK_BYTES = 1 << 20


def enter_network_namespace() -> None:
    """Runs this program again in a new network namespace, where `tc` affects nothing else."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", *sys.orig_argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for host in (NODE_HOST, RELAY_HOST):
        subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)


def add_relays(cluster: Cluster, delay_seconds: float) -> list["Relay"]:
    """Restarts the cluster with a certificate, and puts a relay in front of each storage node."""
    directory = cluster.directory / "tls"
    cluster.run_cli("init", "--output-dir", directory, "--server-hosts", RELAY_HOST)
    files = tomllib.loads((directory / "server.toml").read_text())["tls"]
    section = "".join(f'{key} = "{directory / path}"\n' for key, path in files.items())
    cluster.stop()
    for path in Path(cluster.description["config"]).parent.glob("*.toml"):
        path.write_text(f"{path.read_text()}\n[tls]\n{section}")
    cluster.start()
    return [Relay(cluster, name, delay_seconds) for name in cluster.get_process_names("storage")]


def forward_requests(source: socket.socket, target: socket.socket, delay_seconds: Any) -> None:
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def send_when_due() -> None:
        with contextlib.suppress(OSError):
            while (item := chunks.get())[1]:
                sleep_until(item[0])
                target.sendall(item[1])
            target.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send_when_due, daemon=True).start()
    with contextlib.suppress(OSError):
        while chunk := source.recv(CHUNK_BYTES):
            chunks.put((time.time() + delay_seconds.value, chunk))
    chunks.put((0, b""))


def forward_replies(source: socket.socket, target: socket.socket) -> None:
    buffer = memoryview(bytearray(CHUNK_BYTES))
    with contextlib.suppress(OSError):
        while byte_count := source.recv_into(buffer):
            target.sendall(buffer[:byte_count])
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_relay(listener: socket.socket, node_port: int, delay_seconds: Any) -> None:
    while True:
        client, _ = listener.accept()
        try:
            node = socket.create_connection((NODE_HOST, node_port))
        except OSError:
            client.close()
            continue
        for connection in (client, node):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=forward_requests, args=(client, node, delay_seconds)).start()
        threading.Thread(target=forward_replies, args=(node, client)).start()


class Relay:
    """Restarts a storage node so that its clients reach it through a delay."""

    def __init__(self, cluster: Cluster, name: str, delay_seconds: float) -> None:
        context = multiprocessing.get_context("spawn")
        self.delay_seconds = context.Value("d", delay_seconds, lock=False)
        command = cluster.get_process(name)["command"]
        address_index = command.index("--listen") + 1
        self.port = node_port = int(command[address_index].partition(":")[2])
        command[address_index] = f"{NODE_HOST}:{node_port}"
        with socket.create_server((RELAY_HOST, node_port), backlog=1024) as listener:
            arguments = (listener, node_port, self.delay_seconds)
            context.Process(target=run_relay, args=arguments, daemon=True).start()
        address = f"{RELAY_HOST}:{node_port}"
        command.append(f"--advertise-host={RELAY_HOST}")
        cluster.restart_process(name)
        wait_until(
            lambda: any(node["address"] == address for node in cluster.get_status()["nodes"]),
            f"{name} advertises {address}",
        )


def limit_links(links: Sequence[Sequence[str]], megabytes_per_second: float) -> None:
    """A link is a list of listening addresses. Everything that they send shares the rate."""
    assert NAMESPACE_VARIABLE in os.environ
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)
    rate = f"rate {megabytes_per_second}mbps burst 256k cburst 256k quantum 65536"
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, addresses in enumerate(links, 1):
        commands.append(f"class add dev lo parent 1: classid 1:{number} htb {rate}")
        commands += [
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {host} "
            f"match ip sport {port} 0xffff flowid 1:{number}"
            for host, port in (address.split(":") for address in addresses)
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def limit_processes(cluster: Cluster, names: Sequence[str], megabytes_per_second: float) -> None:
    """Gives the replies of each process a link of their own."""
    commands = [cluster.get_process(name)["command"] for name in names]
    links = [[command[command.index("--listen") + 1]] for command in commands]
    limit_links(links, megabytes_per_second)


def limit_rate(relays: Sequence[Relay], megabytes_per_second: float) -> None:
    """Makes everything that the relays send share one link."""
    limit_links([[f"{RELAY_HOST}:{relay.port}" for relay in relays]], megabytes_per_second)
