"""Paths of the built programs, and helpers that need no cluster."""

import contextlib
import http.client
import os
import socket
import subprocess
import sys
import time
import urllib.parse
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent

Value = TypeVar("Value")


def get_binary_path() -> Path:
    """Returns `PAGELAYER_BINARY`, or the release build."""
    path = Path(os.environ.get("PAGELAYER_BINARY", REPOSITORY_ROOT / "target/release/pagelayer"))
    if not path.exists():
        raise FileNotFoundError(f"{path} does not exist: run `make build`")
    return path


def wait_until(
    predicate: Callable[[], Value | None],
    description: str,
    timeout_seconds: float = 60,
    interval_seconds: float = 0.05,
) -> Value:
    """Polls `predicate` and returns its first truthy result, or raises `TimeoutError`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(interval_seconds)
    return value


def find_free_port() -> int:
    """Returns a free loopback port. TIME_WAIT keeps the kernel from assigning it again."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()):
            listener.accept()[0].close()
        return int(listener.getsockname()[1])


def is_listening(host: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def send_get_request(
    url: str, token: str | None = None, headers: Mapping[str, str] | None = None
) -> tuple[int, http.client.HTTPMessage, bytes]:
    """Returns the status, the headers and the body. Uses no proxy."""
    parts = urllib.parse.urlsplit(url)
    authorization = {"authorization": f"Bearer {token}"} if token else {}
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=60)) as connection:
        target = url.removeprefix(f"http://{parts.netloc}")
        connection.request("GET", target, headers={**authorization, **(headers or {})})
        response = connection.getresponse()
        return response.status, response.headers, response.read()


def get_python_environment(duckdb_version: str | None = None) -> dict[str, str]:
    """Returns environment variables under which Python imports the given DuckDB version."""
    import_paths = [REPOSITORY_ROOT]
    if duckdb_version is not None:
        directory = REPOSITORY_ROOT / ".tools" / f"duckdb-{duckdb_version}"
        if not directory.exists():
            raise FileNotFoundError(f"{directory} does not exist: run `make tools`")
        import_paths.insert(0, directory)
    return {**os.environ, "PYTHONPATH": os.pathsep.join(map(str, import_paths))}


def get_client_environment(name: str, package_directory: Path | None = None) -> dict[str, str]:
    """Returns the variables under which Python imports the tool in .tools/client-NAME.

    `package_directory` holds the package pagelayer; by default it comes from the checkout.
    """
    directory = REPOSITORY_ROOT / ".tools" / f"client-{name}"
    if not directory.exists():
        raise FileNotFoundError(f"{directory} does not exist: run `make tools`")
    import_paths = [package_directory or REPOSITORY_ROOT / "clients/python/src", directory]
    return {
        "PYTHONPATH": os.pathsep.join(map(str, import_paths)),
        # The tools would otherwise send usage statistics.
        "DBT_SEND_ANONYMOUS_USAGE_STATS": "false",
        "DO_NOT_TRACK": "1",
        "RUNTIME__DLTHUB_TELEMETRY": "false",
        "SQLMESH__DISABLE_ANONYMIZED_ANALYTICS": "true",
        "STREAMLIT_BROWSER_GATHER_USAGE_STATS": "false",
    }


def run_python(
    source: str, *arguments: object, duckdb_version: str | None = None, timeout_seconds: float = 180
) -> str:
    """Runs `source` in a new interpreter and returns its standard output.

    `duckdb_version` is a suffix of a .tools/duckdb-* directory, or None for the current version.
    """
    # Without `__file__`, DuckDB assumes a terminal session and prints a slow query's progress.
    source = f"__file__ = 'script'\n{source}"
    result = subprocess.run(
        [sys.executable, "-c", source, *map(str, arguments)],
        env=get_python_environment(duckdb_version),
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    if result.returncode != 0:
        raise RuntimeError(f"Python exited with status {result.returncode}:\n{result.stderr}")
    return result.stdout
