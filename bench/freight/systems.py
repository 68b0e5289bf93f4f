"""How the clients write to and read from a system under test."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import pyarrow as pa

from bench.freight.dashboards import Execute
from harness.endpoints import CALL_HEADER_PREFIX, Endpoints, parse_snapshot_id

RETRY_TIMEOUT_SECONDS = 120
# CANCELLED, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, ABORTED and UNAVAILABLE.
RETRYABLE_GRPC_CODES = {1, 4, 8, 10, 14}
IDEMPOTENCY_KEY_OPTION = f"{CALL_HEADER_PREFIX}idempotency-key"


class Sink(Protocol):
    """One job's connection. Sinks and sources are pickled before they connect."""

    def execute(self, statement: str) -> object: ...

    def load(self, table_name: str, data: pa.RecordBatchReader) -> None:
        """Appends a stream to the table, and creates the table if it does not exist."""

    def append(self, table_name: str, batch: pa.RecordBatch, idempotency_key: str) -> int:
        """Returns the number of attempts, once the write is acknowledged."""

    def close(self) -> None: ...


class Source(Protocol):
    def open(self) -> contextlib.AbstractContextManager[tuple[Execute, int | None]]:
        """Yields a function that queries one state of the newest data, and its snapshot id."""


@dataclass
class GatewaySink:
    """The stock ADBC driver. Retries on the next gateway when the outcome is unknown."""

    endpoints: Endpoints
    gateway_index: int = 0
    call_timeout_seconds: float = RETRY_TIMEOUT_SECONDS
    connection: flight_sql.Connection | None = None

    def create_cursor(self) -> flight_sql.Cursor:
        if self.connection is None:
            options = {
                f"adbc.flight.sql.rpc.timeout_seconds.{name}": str(self.call_timeout_seconds)
                for name in ["query", "fetch", "update"]
            }
            self.connection = self.endpoints.connect_writer(self.gateway_index, options=options)
        return self.connection.cursor()

    def execute(self, statement: str) -> None:
        """`statement` must be idempotent."""
        self.call_with_retries(lambda cursor: cursor.execute(statement))

    def load(self, table_name: str, data: pa.RecordBatchReader) -> None:
        with self.create_cursor() as cursor:
            cursor.adbc_ingest(table_name, data, mode="create_append")

    def append(self, table_name: str, batch: pa.RecordBatch, idempotency_key: str) -> int:
        def ingest(cursor: flight_sql.Cursor) -> None:
            cursor.adbc_statement.set_options(**{IDEMPOTENCY_KEY_OPTION: idempotency_key})
            cursor.adbc_ingest(table_name, batch, mode="append")

        return self.call_with_retries(ingest)

    def call_with_retries(self, call: Callable[[flight_sql.Cursor], object]) -> int:
        """Returns the number of attempts."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        attempt_count = 1
        while True:
            try:
                with self.create_cursor() as cursor:
                    call(cursor)
                return attempt_count
            except flight_sql.Error as error:
                if error.vendor_code not in RETRYABLE_GRPC_CODES or time.monotonic() > deadline:
                    raise
            self.close()
            self.gateway_index = (self.gateway_index + 1) % len(self.endpoints.flight_uris)
            time.sleep(min(0.02 * attempt_count, 0.2))
            attempt_count += 1

    def close(self) -> None:
        connection, self.connection = self.connection, None
        if connection is not None:
            with contextlib.suppress(flight_sql.Error):
                connection.close()


@dataclass
class FileSource:
    """A stock DuckDB on `directory`/latest/`database`.duckdb: a mount, or the floor's copy.

    A long-lived source keeps one DuckDB instance, and attaches a snapshot when `latest` changes.
    """

    directory: Path
    database: str
    thread_count: int
    is_long_lived: bool = False
    connection: duckdb.DuckDBPyConnection | None = None
    attached_snapshot_id: int | None = None

    def read_latest_snapshot_id(self) -> int:
        return parse_snapshot_id(os.readlink(self.directory / "latest"))

    @contextlib.contextmanager
    def open(self) -> Iterator[tuple[Execute, int | None]]:
        if self.is_long_lived:
            connection = self.attach_latest()
            yield create_execute(connection), self.attached_snapshot_id
            return
        path = self.directory / "latest" / f"{self.database}.duckdb"
        with duckdb.connect(path, True, {"threads": self.thread_count}) as connection:
            execute = create_execute(connection)
            resolved_path = execute("SELECT path FROM duckdb_databases() WHERE NOT internal")[0][0]
            yield execute, parse_snapshot_id(resolved_path)

    def attach_latest(self) -> duckdb.DuckDBPyConnection:
        if self.connection is None:
            self.connection = duckdb.connect(config={"threads": self.thread_count})
        snapshot_id = self.read_latest_snapshot_id()
        if snapshot_id != self.attached_snapshot_id:
            path = f"{self.directory}/snapshots/{snapshot_id}/{self.database}.duckdb"
            self.connection.execute(
                "USE memory; DETACH DATABASE IF EXISTS snapshot; "
                f"ATTACH {quote_literal(path)} AS snapshot (READ_ONLY); USE snapshot"
            )
            self.attached_snapshot_id = snapshot_id
        return self.connection


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def create_execute(connection: duckdb.DuckDBPyConnection) -> Execute:
    return lambda statement: connection.execute(statement).fetchall()
