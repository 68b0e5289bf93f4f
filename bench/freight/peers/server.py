"""One DuckDB behind Arrow Flight, with group commit. It is also DuckLake's batching writer."""

import argparse
import contextlib
import json
import queue
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from pyarrow import flight

from bench.freight.dashboards import Execute
from bench.freight.peers import ducklake
from harness.endpoints import Rows

# About one checkpoint every 12 s at 150,000 rows/s. The default would run one every second.
CHECKPOINT_THRESHOLD = "256MB"


class GroupCommitServer(flight.FlightServerBase):  # type: ignore[misc]
    """Commits all waiting batches in one transaction, at most once in `window_seconds`."""

    def __init__(
        self, uri: str, database: duckdb.DuckDBPyConnection, window_seconds: float
    ) -> None:
        self.database = database
        self.window_seconds = window_seconds
        # Bounded by the number of jobs, since each waits for its acknowledgment.
        self.pending: queue.SimpleQueue[tuple[str, pa.Table, Future[None]]] = queue.SimpleQueue()
        self.sessions: dict[str, duckdb.DuckDBPyConnection] = {}
        # Concurrent CREATE TABLE statements conflict in DuckLake.
        self.load_lock = threading.Lock()
        super().__init__(uri)

    def create_cursor(self) -> duckdb.DuckDBPyConnection:
        return self.database.cursor().execute("USE freight")

    def commit_batches(self) -> None:
        cursor = self.create_cursor()
        while True:
            writes = [self.pending.get()]
            started_at = time.monotonic()
            while not self.pending.empty():
                writes.append(self.pending.get())
            tables = defaultdict(list)
            for table_name, table, _ in writes:
                tables[table_name].append(table)
            cursor.begin()
            for table_name, parts in tables.items():
                cursor.from_arrow(pa.concat_tables(parts)).insert_into(table_name)
            cursor.commit()
            for _, _, future in writes:
                future.set_result(None)
            time.sleep(max(0, started_at + self.window_seconds - time.monotonic()))

    def do_put(self, _context: Any, descriptor: Any, reader: Any, _writer: Any) -> None:
        mode, table_name = (part.decode() for part in descriptor.path)
        table = reader.read_all()
        if mode == "append":
            future: Future[None] = Future()
            self.pending.put((table_name, table, future))
            future.result()
            return
        with self.load_lock, self.create_cursor() as cursor:
            cursor.register("incoming", table)
            cursor.execute(f"CREATE TABLE IF NOT EXISTS {table_name} AS FROM incoming LIMIT 0")
            cursor.execute(f"INSERT INTO {table_name} FROM incoming")

    def do_action(self, _context: Any, action: Any) -> list[bytes]:
        """The action's type names a session, and its body is an SQL statement."""
        if action.type not in self.sessions:
            self.sessions[action.type] = self.create_cursor()
        rows = self.sessions[action.type].execute(action.body.to_pybytes().decode()).fetchall()
        return [json.dumps(rows).encode()]


@dataclass
class ServerClient:
    """A sink and a source."""

    uri: str
    is_long_lived: bool = True
    client: Any = None
    session_id: str = ""

    def connect(self) -> Any:
        if self.client is None:
            self.client = flight.connect(self.uri)
            self.session_id = self.session_id or uuid.uuid4().hex
        return self.client

    def execute(self, statement: str) -> Rows:
        client = self.connect()
        [result] = client.do_action((self.session_id, statement.encode()))
        return list(map(tuple, json.loads(result.body.to_pybytes())))

    def send_table(self, mode: str, table_name: str, table: pa.Table) -> None:
        descriptor = flight.FlightDescriptor.for_path(mode, table_name)
        writer, _ = self.connect().do_put(descriptor, table.schema)
        with writer:
            writer.write_table(table)

    def count_rows(self, table_name: str) -> int:
        return int(self.execute(f"SELECT count(*) FROM {table_name}")[0][0])

    def load(self, table_name: str, data: pa.RecordBatchReader) -> None:
        self.send_table("load", table_name, data.read_all())

    def append(self, table_name: str, batch: pa.RecordBatch, idempotency_key: str) -> int:
        self.send_table("append", table_name, pa.table(batch))
        return 1

    @contextlib.contextmanager
    def open(self) -> Iterator[tuple[Execute, int | None]]:
        self.execute("BEGIN")
        yield self.execute, None
        self.execute("COMMIT")
        if not self.is_long_lived:
            self.close()

    def close(self) -> None:
        client, self.client = self.client, None
        if client is not None:
            client.close()


def get_server_uri(directory: Path) -> str:
    """A socket in a private directory, because the server has no authentication."""
    return f"grpc+unix://{directory}/server.socket"


def run_server(directory: Path, location: ducklake.Location | None, uri: str | None) -> None:
    if location:
        database = ducklake.connect(location, thread_count=None, is_read_only=False)
        threading.Thread(target=ducklake.compact_files, args=(database,), daemon=True).start()
    else:
        database = duckdb.connect(directory / "freight.duckdb")
        database.execute(f"SET checkpoint_threshold = '{CHECKPOINT_THRESHOLD}'")
    window_seconds = ducklake.BATCH_WINDOW_SECONDS if location else 0
    GroupCommitServer(uri or get_server_uri(directory), database, window_seconds).commit_batches()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--ducklake",
        nargs="*",
        metavar="TEXT",
        help="CATALOG DATA_PATH S3_ENDPOINT, or nothing for a DuckLake in the directory",
    )
    parser.add_argument(
        "--uri", help="grpc://HOST:PORT, for an isolated network: no authentication"
    )
    arguments = parser.parse_args()
    lake_location = None
    if arguments.ducklake:
        lake_location = ducklake.Location(*arguments.ducklake)
    elif arguments.ducklake is not None:
        lake_location = ducklake.get_local_location(arguments.directory)
    run_server(arguments.directory, lake_location, arguments.uri)
