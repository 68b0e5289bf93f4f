"""SQL over HTTP, failover detection, memory figures and faults for the availability tests."""

import contextlib
import http.client
import json
import re
import subprocess
import urllib.parse
import uuid
from dataclasses import dataclass
from pathlib import Path

import duckdb

from harness import wait_until
from harness.query import SESSION_HEADER

MEBIBYTE = 1 << 20
EMBEDDED_CONFIG = {"threads": 2, "async_threads": 0, "autoinstall_known_extensions": False}
TRANSIENT_REASONS = {"interrupted", "gateway_lost", "unavailable", "no_reply"}
QUARANTINE_MESSAGE = "has crashed the engine"


class CheckError(Exception):
    """The final check of a test has failed. No setup step raises this."""


def check_condition(condition, details):
    if not condition:
        raise CheckError(str(details)[:2000])


def poll_until(predicate, timeout_seconds):
    """Returns whether `predicate` became true within `timeout_seconds`."""
    try:
        return bool(wait_until(predicate, "the predicate holds", timeout_seconds, 0.2))
    except TimeoutError:
        return False


def create_arguments(*gateway_arguments, engine_memory="2GiB", service_memory=None, mounts=0):
    """Returns arguments of `pagelayer up`. `service_memory` adds a query service and its mount."""
    gateway_arguments += (f"--engine-memory-limit={engine_memory}", "--engine-threads=2")
    arguments = [f"--gateway-arg={argument}" for argument in gateway_arguments]
    arguments.append("--mount-arg=--disk-cache-size=0")
    if service_memory is None:
        return [*arguments, f"--mounts={mounts}", "--query-services=0"]
    service_arguments = [f"--memory-limit={service_memory}", "--engine-threads=2"]
    return arguments + [f"--query-arg={argument}" for argument in service_arguments]


@dataclass
class Reply:
    """`reason` is "no_reply" after a timeout or a broken connection."""

    rows: list | None = None
    error: str | None = None
    reason: str | None = None
    session: str | None = None


def read_reply(connection, timeout_seconds=120):
    with contextlib.closing(connection):
        try:
            connection.sock.settimeout(timeout_seconds)
            response = connection.getresponse()
            body = json.load(response)
        except (OSError, http.client.HTTPException) as error:
            return Reply(error=repr(error), reason="no_reply")
    rows = [tuple(row.values()) for row in body.get("rows") or []]
    return Reply(rows, body.get("error"), body.get("reason"), response.getheader(SESSION_HEADER))


class SqlClient:
    def __init__(self, uri, token):
        self.address, self.token = urllib.parse.urlsplit(uri).netloc, token

    def start_request(self, sql, headers=None):
        """Sends the request, and returns the connection for `read_reply`."""
        connection = http.client.HTTPConnection(self.address, timeout=120)
        headers = {"authorization": f"Bearer {self.token}", **(headers or {})}
        connection.request("POST", "/v1/sql", sql.encode(), headers)
        return connection

    def send_sql(self, sql, headers=None, timeout_seconds=120):
        try:
            return read_reply(self.start_request(sql, headers), timeout_seconds)
        except OSError as error:
            return Reply(error=repr(error), reason="no_reply")

    def execute(self, sql, headers=None):
        reply = self.send_sql(sql, headers)
        if reply.error:
            raise RuntimeError(f"{sql[:200]}: {reply}")
        return reply

    def wait_until_serving(self):
        # A probe can run on an engine that is crashing, and a repeated text would be quarantined.
        def send_probe():
            return self.send_sql(f"SELECT 1 AS probe_{uuid.uuid4().hex}")

        wait_until(lambda: not send_probe().error, f"{self.address} answers", 90)
        return self

    def open_session(self):
        """Returns the headers of a session with state, which a failover ends."""
        reply = self.execute("SET VARIABLE marker = 1", {SESSION_HEADER: "new"})
        return {SESSION_HEADER: reply.session}

    def is_session_alive(self, session_headers):
        self.wait_until_serving()
        return self.send_sql("SELECT getvariable('marker')", session_headers).rows == [(1,)]


def create_gateway_client(cluster, token=None):
    uri = cluster.endpoints.http_uris[cluster.get_active_gateway_index()]
    return SqlClient(uri, token or cluster.endpoints.token).wait_until_serving()


def create_service_client(cluster, token=None):
    uri = cluster.description["query_services"][0]["http_uri"]
    return SqlClient(uri, token or cluster.description["reader_token"]).wait_until_serving()


def issue_token(cluster, name, role, *options):
    output = cluster.run_cli("token", "create", name, "--role", role, *options).stdout
    return re.search(r"plt_\w+", output).group()


def count_failovers(client, function, attempt_count, max_count):
    """Calls `function(index)`, and counts the calls that end a session, up to `max_count` + 1."""
    failover_count = 0
    for index in range(attempt_count):
        session_headers = client.wait_until_serving().open_session()
        function(index)
        failover_count += not client.is_session_alive(session_headers)
        if failover_count > max_count:
            break
    return failover_count


def wait_for_listed_statement(cluster, text):
    """Returns the id of the statement that contains `text`."""

    def find_statement_id():
        lines = cluster.run_cli("statement", "list").stdout.splitlines()
        return next((line.split()[0] for line in lines if text in line), None)

    return wait_until(find_statement_id, f"a statement with {text!r} is listed")


def is_command_successful(cluster, *arguments, timeout_seconds):
    try:
        result = cluster.run_cli(*arguments, check=False, timeout_seconds=timeout_seconds)
    except subprocess.TimeoutExpired:
        return False
    return result.returncode == 0


def list_problem_codes(cluster):
    return [problem["code"] for problem in cluster.get_status()["problems"]]


def list_log_lines(cluster, role, text):
    logs = map(cluster.read_log, cluster.get_process_names(role))
    return [line for log in logs for line in log.splitlines() if text in line]


def get_peak_memory(process_id):
    """Returns the peak resident size in bytes, or None if the process has ended."""
    with contextlib.suppress(OSError):
        if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text()):
            return int(match.group(1)) * 1024
    return None


def create_struct_list_query(length):
    """Returns a query that allocates 24 buffers of 8 * `length` bytes before it touches one."""
    element = "{" + ", ".join(f"f{index}: i" for index in range(24)) + "}"
    return f"SELECT len(list_resize([{element}], {length}, {element})) FROM range(1) t(i)"


def create_random_insert(mebibytes, seed=0):
    """Returns an INSERT into `events` of rows that do not compress."""
    row_count = mebibytes * MEBIBYTE // 8
    return f"INSERT INTO events SELECT (hash(i, {seed}) >> 1)::BIGINT FROM range({row_count}) t(i)"


def create_indexed_insert(start, row_count):
    return (
        "INSERT INTO parcels SELECT hash(i) >> 1, hash(i) >> 2, hash(i) >> 3, hash(i) >> 4"
        f" FROM range({start}, {start + row_count}) t(i)"
    )


CREATE_INDEXED_TABLE = (
    "CREATE TABLE parcels (a BIGINT PRIMARY KEY, b BIGINT UNIQUE, c BIGINT UNIQUE, d BIGINT UNIQUE)"
)


def import_database(cluster, sql, attach_options):
    """Imports a file that embedded DuckDB has made with `sql`, and returns the snapshot's id."""
    path = cluster.directory / "source.duckdb"
    with duckdb.connect(config=EMBEDDED_CONFIG) as connection:
        connection.execute(f"ATTACH '{path}' AS source ({attach_options}); USE source; {sql}")
    return cluster.run_cli_json("import", path, "--state-dir", cluster.directory)["snapshot_id"]


@contextlib.contextmanager
def open_transaction(cluster, *statements):
    """Yields the connection of a transaction that has run `statements`, and may be cancelled."""
    connection = cluster.connect_writer(autocommit=False)
    try:
        with connection.cursor() as cursor:
            for statement in statements:
                cursor.execute(statement).fetchall()
        yield connection
    finally:
        with contextlib.suppress(connection.Error):
            connection.close()


@contextlib.contextmanager
def pause_metadata_quorum(cluster):
    names = cluster.get_process_names("metadata")[:2]
    try:
        for name in names:
            cluster.pause_process(name)
        yield
    finally:
        for name in names:
            cluster.resume_process(name)


@contextlib.contextmanager
def mount_tmpfs(cluster, options):
    directory = cluster.directory / "disk"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def set_argument(cluster, name, option, value):
    """Replaces the value of an option. Takes effect at the next restart of the process."""
    command = cluster.get_process(name)["command"]
    command[command.index(option) + 1] = str(value)
