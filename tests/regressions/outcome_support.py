"""The final check of a test that can be marked as an expected failure, and its setup helpers."""

import contextlib
import os
import socket
import socketserver
import subprocess
import sys
import threading
import uuid

from harness import REPOSITORY_ROOT
from tests.regressions.recover_support import call_gateway
from tests.test_flight_reconnects import copy_bytes


class WrongOutcomeError(AssertionError):
    """Only the checks below raise it, so a failed setup is never an expected failure."""


def check_outcome(is_correct, actual):
    if not is_correct:
        raise WrongOutcomeError(f"wrong outcome: {actual!r}")


def check_one_of(actual, *accepted_values):
    if actual not in accepted_values:
        raise WrongOutcomeError(f"expected one of {accepted_values!r}, got {actual!r}")


def try_sql(cluster, sql, token=None, key=None):
    """Returns the active gateway's HTTP reply, which has either `rows` or `error`."""
    headers = {"authorization": f"Bearer {token or cluster.endpoints.token}"}
    if key is not None:
        headers["idempotency-key"] = key
    return call_gateway(cluster, "/v1/sql", sql, headers)[2]


@contextlib.contextmanager
def create_schema(cluster):
    """Yields the name of a new schema, and then drops it with its contents."""
    name = f"schema_{uuid.uuid4().hex}"
    cluster.execute(f"CREATE SCHEMA {name}")
    try:
        yield name
    finally:
        cluster.execute(f"DROP SCHEMA {name} CASCADE")


def run_package_script(source, *arguments, environment=None, directory=None):
    """Runs `source` in a new interpreter, by default with the checkout's Python package."""
    package_path = {"PYTHONPATH": str(REPOSITORY_ROOT / "clients/python/src")}
    return subprocess.run(
        [sys.executable, "-c", source, *map(str, arguments)],
        env={**os.environ, **package_path, **(environment or {})},
        cwd=directory,
        capture_output=True,
        text=True,
        timeout=200,
    )


class PausableLink(socketserver.ThreadingTCPServer):
    """A TCP link to a loopback port. It holds the replies while `is_open` is cleared."""

    daemon_threads = True

    def __init__(self, target_port):
        super().__init__(("127.0.0.1", 0), None)
        self.target_address = ("127.0.0.1", target_port)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.is_open = threading.Event()
        self.is_open.set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.is_open.set()
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        with contextlib.suppress(OSError), socket.create_connection(self.target_address) as server:
            threading.Thread(target=copy_bytes, args=(client, server), daemon=True).start()
            while data := server.recv(1 << 16):
                self.is_open.wait()
                client.sendall(data)
