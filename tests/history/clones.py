"""Clones that are written, cloned again and dropped under one name, and their checker."""

import contextlib
import functools
import hashlib
import http.client
import itertools
import json
import os
import random
import subprocess
import tempfile
import time
from typing import NamedTuple

from harness import wait_until
from harness.commands import CommandError, run_cli, run_cli_json
from harness.membership import reserve_address
from harness.tools import get_binary_path
from tests.history.readers import read_range

NAME = "scratch"
KEPT_CHILD_COUNT = 2
SAMPLE_BYTES = 4 << 20
RETRY_TIMEOUT_SECONDS = 120


class CloneRead(NamedTuple):
    """A digest of a snapshot's first and last bytes, by its path or through an open handle."""

    database: str
    snapshot_id: int
    # Counts the databases that have had the name.
    generation: int
    digest: str


class CloneOrigin(NamedTuple):
    database: str
    snapshot_id: int
    source_database: str
    source_snapshot_id: int


class CloneDrop(NamedTuple):
    """What was observed after `database drop` had returned."""

    generation: int
    is_listed: bool
    is_write_acknowledged: bool


def retry_operation(operation):
    """Returns the result of `operation`, which may fail during a fault."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            return operation()
        except (CommandError, OSError, subprocess.TimeoutExpired):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def compute_digest(file):
    size = os.fstat(file.fileno()).st_size
    offsets = [0, max(0, size - SAMPLE_BYTES)]
    samples = [read_range(file.fileno(), offset, SAMPLE_BYTES) for offset in offsets]
    return hashlib.sha256(b"".join(samples)).hexdigest()


class CloneCycle:
    def __init__(self, emit, endpoints, config_path, generation, mount):
        self.emit, self.endpoints, self.config_path = emit, endpoints, config_path
        self.generation, self.mount = generation, mount

    def run_command(self, database, *arguments):
        return run_cli_json(self.config_path, "--database", database, *arguments)

    def list_databases(self):
        entries = retry_operation(lambda: run_cli_json(self.config_path, "database", "list"))
        return {entry["name"]: entry for entry in entries}

    def drop_database(self, name):
        """Returns whether the command has succeeded, which includes the fence."""
        result = run_cli(self.config_path, "database", "drop", name, "--yes", check=False)
        if result.returncode != 0 and name in self.list_databases():
            raise CommandError(result.stderr)
        return result.returncode == 0 and "warning" not in result.stderr

    def clone_database(self, source, name):
        def attempt_clone():
            if name in self.list_databases():
                self.drop_database(name)
            return self.run_command(source, "clone", "latest", name)

        report = retry_operation(attempt_clone)
        self.emit(CloneOrigin(name, report["snapshot_id"], source, report["source_snapshot_id"]))
        return report["snapshot_id"]

    def open_snapshot(self, database, snapshot_id):
        return open(self.mount / database / f"snapshots/{snapshot_id}/{database}.duckdb", "rb")

    def read_snapshot(self, database, snapshot_id):
        with self.open_snapshot(database, snapshot_id) as file:
            self.emit(CloneRead(database, snapshot_id, self.generation, compute_digest(file)))

    @contextlib.contextmanager
    def run_gateway(self, http_address):
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            command = [get_binary_path(), "--config", self.config_path, "gateway"]
            command += ["--database", NAME, "--name", f"{NAME}-0", "--data-dir", directory]
            process = subprocess.Popen(
                [*command, "--http-listen", http_address], stderr=subprocess.DEVNULL
            )
            try:
                yield process
            finally:
                process.terminate()
                process.wait(RETRY_TIMEOUT_SECONDS)

    def is_write_acknowledged(self, http_address):
        connection = http.client.HTTPConnection(http_address, timeout=3)
        headers = {
            "authorization": f"Bearer {self.endpoints.token}",
            "content-type": "application/json",
            "pagelayer-database": NAME,
        }
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            body = json.dumps({"sql": "INSERT INTO marker VALUES (0)"})
            connection.request("POST", "/v1/sql", body, headers)
            return connection.getresponse().status == 200
        return False

    def run_until_dropped(self):
        """Returns the name and the snapshot id of the clone's child."""
        first_id = self.clone_database(self.endpoints.database, NAME)
        retry_operation(lambda: self.read_snapshot(NAME, first_id))
        http_address, child_name = reserve_address(), f"child_{self.generation}"
        with self.run_gateway(http_address) as gateway:
            statement = f"CREATE OR REPLACE TABLE marker AS SELECT {self.generation} AS id"
            retry_operation(lambda: self.run_command(NAME, "sql", statement))
            wait_until(lambda: self.is_write_acknowledged(http_address), "the clone is writable")
            # The ids of a clone overtake those of its source, so that the next clone meets them.
            for _ in range(3):
                retry_operation(lambda: self.run_command(NAME, "sql", statement))
                last_id = retry_operation(lambda: self.run_command(NAME, "seal"))["snapshot_id"]
            child_id = self.clone_database(NAME, child_name)
            with contextlib.ExitStack() as stack:
                handles = {}
                for snapshot_id in {last_id, child_id}:
                    with contextlib.suppress(OSError):
                        handles[snapshot_id] = stack.enter_context(
                            self.open_snapshot(NAME, snapshot_id)
                        )
                        self.read_snapshot(NAME, snapshot_id)
                is_fenced = retry_operation(lambda: self.drop_database(NAME))
                is_acknowledged = is_fenced and self.is_write_acknowledged(http_address)
                self.emit(
                    CloneDrop(self.generation, NAME in self.list_databases(), is_acknowledged)
                )
                for snapshot_id, file in handles.items():
                    with contextlib.suppress(OSError):
                        digest = compute_digest(file)
                        self.emit(CloneRead(NAME, snapshot_id, self.generation, digest))
            gateway.wait(RETRY_TIMEOUT_SECONDS)
        return child_name, child_id


def run_clone_cycles(emit, period, endpoints, config_path, seed):
    """The last children outlive the round, so that the final `verify` checks all their pages."""
    generator, children = random.Random(seed), []
    for generation in itertools.count():
        if time.time() > period.end_time:
            return
        cycle = CloneCycle(
            emit, endpoints, config_path, generation, generator.choice(endpoints.mounts)
        )
        children.append(cycle.run_until_dropped())
        for child in children:
            retry_operation(functools.partial(cycle.read_snapshot, *child))
        if len(children) > KEPT_CHILD_COUNT:
            retry_operation(functools.partial(cycle.drop_database, children.pop(0)[0]))
        time.sleep(generator.uniform(0, 3))


def check_clones(history):
    """I20: a path never names two snapshots, and a drop changes no other database."""
    digests, generations = {}, {}
    for read in history.select(CloneRead):
        key = (read.database, read.snapshot_id)
        if digests.setdefault(key, read.digest) != read.digest:
            yield f"{read} differs from an earlier read"
        if (
            read.database == NAME
            and generations.setdefault(key, read.generation) != read.generation
        ):
            yield f"{read} has the id of a snapshot of generation {generations[key]}"
    for origin in history.select(CloneOrigin):
        source_digest = digests.get((origin.source_database, origin.source_snapshot_id))
        if source_digest not in (None, digests.get(origin[:2], source_digest)):
            yield f"{origin} differs from its source"
    for drop in history.select(CloneDrop):
        if drop.is_listed or drop.is_write_acknowledged:
            yield str(drop)
