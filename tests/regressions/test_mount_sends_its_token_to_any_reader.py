"""A mount does not send its token to the peer address of another reader's lease."""

import contextlib
import re
import select
import socket
from pathlib import Path

from harness import wait_until
from harness.membership import reserve_address
from harness.tools import get_binary_path
from tests.regressions.outcome_support import (
    check_outcome,
)


def listen_on_killed_mount(cluster, config_path, name):
    """Returns a listener on the peer address of a mount whose lease still lasts."""
    address, mount_point = reserve_address(), cluster.directory / f"{name}-mount"
    command = [get_binary_path(), "--config", config_path, "mount", "--name", name]
    command += ["--disk-cache-size=0", "--data-dir", cluster.directory / name]
    process = cluster.spawn_process(name, [*command, f"--listen={address}", mount_point])
    path = mount_point / "freight/latest/freight.duckdb"
    wait_until(path.exists, f"{name} serves the database")
    path.read_bytes()
    process.kill()
    process.wait()
    return socket.create_server(("127.0.0.1", int(address.split(":")[1])))


def receive_greetings(listeners):
    received = b""
    for listener in select.select(listeners, [], [], 1)[0]:
        with contextlib.suppress(OSError), listener.accept()[0] as connection:
            connection.settimeout(0.5)
            for _ in range(3):
                received += connection.recv(4096)
    return received


def test_listener_on_a_peer_address_receives_no_token(start_cluster):
    cluster = start_cluster("--mount-arg=--disk-cache-size=0", mounts=3, query_services=0)
    command = cluster.get_process("mount-0")["command"]
    token = re.search(r"plt_\w+", Path(command[command.index("--config") + 1]).read_text())[0]
    config_path = cluster.directory / "guest.toml"
    cluster.run_cli("token", "create", "guest", "--role=reader", "--output", config_path)
    with contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(listen_on_killed_mount(cluster, config_path, f"guest-{index}"))
            for index in range(3)
        ]
        for index in range(6):
            cluster.execute(
                f"CREATE TABLE t{index} AS SELECT hash(range, {index}) FROM range(500000)"
            )
            cluster.seal()
            for mount_index in range(3):
                cluster.endpoints.get_database_path("latest", mount_index).read_bytes()
            is_leaked = token.encode() in receive_greetings(listeners)
            check_outcome(not is_leaked, "a listener received the token of mount-0")
