"""Writes that take effect exactly once, also across a gateway failover."""

import contextlib
import json
import os
import re
import time
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow as pa

from pagelayer.batches import open_replayable
from pagelayer.keepalive import Keepalive
from pagelayer.names import parse_table_name

IDEMPOTENCY_KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"
TIMEOUT_OPTION_PREFIX = "adbc.flight.sql.rpc.timeout_seconds."
SESSION_OPTIONS_OPTION = "adbc.flight.sql.session.options"
MAXIMUM_MESSAGE_BYTES = 256 << 20
# ADBC sends no pings, so only a timeout ends a call whose gateway hangs.
# An ingest's timeout grows with its size, and doubles each time that it expires.
INGEST_TIMEOUT_SECONDS = 3
SLOW_INGEST_BYTES_PER_SECOND = 2 << 20
# gRPC's default is 20 s.
CONNECT_TIMEOUT_SECONDS = 3
# Closing a connection calls its gateway.
CLOSE_TIMEOUT_SECONDS = 0.25
# Gateways remember a key for an hour, so a later retry could repeat its write.
MAXIMUM_RETRY_TIMEOUT_SECONDS = 1800
# The gRPC codes after which the write may have committed.
OUTCOME_UNKNOWN_CODES = {"Canceled", "DeadlineExceeded", "Unavailable"}
# The write had no effect, and may succeed later.
REFUSAL_CODES = {"ResourceExhausted", "Aborted"}
# A standby's reply at a failover. The next gateway in the list is then likely the dead one.
FAILOVER_MESSAGE = "lost the active gateway"
# A gateway that answers with an error gets this many attempts of a call before the others.
MAXIMUM_ANSWERED_ATTEMPT_COUNT = 4
# A gateway's reply when its term ends during a call. A call that keeps getting it may be the cause.
TERM_END_MESSAGE = re.compile("outcome unknown: (?!the request has run|the storage nodes' disks)")
MAXIMUM_TERM_END_COUNT = 8
SESSION_LOST_CODE = "FailedPrecondition"
# A session with state needs its connection. It counts as lost after this long without a gateway.
RECONNECT_TIMEOUT_SECONDS = 5

Value = TypeVar("Value")


class OutcomeUnknownError(Exception):
    """No gateway answered in time. Repeating the call with `idempotency_key` is safe."""

    def __init__(self, message: str, idempotency_key: str | None = None) -> None:
        super().__init__(message)
        self.idempotency_key = idempotency_key


class SessionLostError(Exception):
    """The settings and temporary objects are gone. Every call fails until `Writer.close()`.

    If `is_outcome_unknown`, the call may have taken effect: repeat it with `idempotency_key`, after
    creating the state again. Otherwise it had no effect.
    """

    def __init__(self, cause: str, is_outcome_unknown: bool = False) -> None:
        effect = "may have taken effect" if is_outcome_unknown else "had no effect"
        super().__init__(
            f"the session lost its settings and temporary objects, and the call {effect}: "
            f"call close(), and create them again ({cause})"
        )
        self.cause, self.is_outcome_unknown = cause, is_outcome_unknown
        self.idempotency_key: str | None = None


def parse_grpc_code(error: flight_sql.Error) -> str | None:
    """ADBC omits `vendor_code` if a reply has headers, but its messages name the code."""
    message = str(error)
    codes = re.findall(r" \(([A-Za-z]+); ", message) or re.findall(r"code = (\w+) desc", message)
    return codes[-1] if codes else None


def close_cursor(cursor: flight_sql.Cursor) -> None:
    """Closing is a call to the gateway, whose failure does not change the outcome."""
    try:
        cursor.close()
    except flight_sql.Error:
        # ADBC has released the statement. Its finalizer would try again, and print a traceback.
        cursor._closed = True


def fetch_has_state(connection: flight_sql.Connection) -> bool:
    try:
        options = connection.adbc_connection.get_option(SESSION_OPTIONS_OPTION)
    except flight_sql.Error as error:
        # The call that created the state has succeeded, so the next one reports the loss.
        if parse_grpc_code(error) == SESSION_LOST_CODE:
            return True
        raise
    return bool(json.loads(options).get("has_state"))


class Writer:
    """A connection that retries on the next gateway. Use one `Writer` for each thread.

    A call that returns is durable. A call that raises an ADBC error had no effect.
    """

    def __init__(
        self,
        gateway_uris: str | Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        retry_timeout_seconds: float = 120,
        call_timeout_seconds: float = 3600,
    ) -> None:
        """Connects on the first call.

        `retry_timeout_seconds` counts from the first failure. `call_timeout_seconds` limits one
        attempt: set it just above the longest write, so that a hung gateway is abandoned early.
        """
        self._uris = [gateway_uris] if isinstance(gateway_uris, str) else list(gateway_uris)
        if not self._uris:
            raise ValueError("gateway_uris is empty")
        if not 0 <= retry_timeout_seconds <= MAXIMUM_RETRY_TIMEOUT_SECONDS:
            raise ValueError(
                f"retry_timeout_seconds is {retry_timeout_seconds}: "
                f"expected 0 to {MAXIMUM_RETRY_TIMEOUT_SECONDS}"
            )
        self._retry_timeout_seconds = retry_timeout_seconds
        self._call_timeout_seconds = call_timeout_seconds
        self._timeout_count = 0
        self._options = {
            "adbc.flight.sql.authorization_header": f"Bearer {token}",
            "adbc.flight.sql.client_option.with_max_msg_size": str(MAXIMUM_MESSAGE_BYTES),
            f"{TIMEOUT_OPTION_PREFIX}connect": str(CONNECT_TIMEOUT_SECONDS),
        }
        for name in ["query", "fetch", "update"]:
            self._options[TIMEOUT_OPTION_PREFIX + name] = str(call_timeout_seconds)
        if ca_file is not None:
            self._options["adbc.flight.sql.client_option.tls_root_certs"] = Path(
                ca_file
            ).read_text()
        self._connection: flight_sql.Connection | None = None
        self._shared_cursor: flight_sql.Cursor | None = None
        self._has_state = False
        self._session_loss_cause: str | None = None
        # The number of attempts that the last call made.
        self.attempt_count = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def ingest(
        self,
        table_name: str,
        data: Any,
        mode: Literal["create", "append", "replace", "create_append"] = "append",
        *,
        schema_name: str | None = None,
        idempotency_key: str | None = None,
    ) -> None:
        """Writes pandas, Polars or Arrow data of any size in one transaction.

        `table_name` is read as in SQL: `sales.orders` names a schema, and `"v1.2"` only a table.
        """
        catalog, schema, table = parse_table_name(table_name)
        if schema is not None and schema_name is not None:
            raise ValueError(
                f"table_name {table_name!r} names a schema, and so does schema_name: "
                "put double quotes around a table name that contains a dot"
            )
        schema = schema or schema_name

        def send_stream(cursor: flight_sql.Cursor) -> None:
            self._set_ingest_timeout(cursor, get_size_bytes())
            cursor.adbc_ingest(
                table, open_stream(), mode, catalog_name=catalog, db_schema_name=schema
            )

        # Only a qualified name can be that of a new temporary table.
        may_create_state = schema is not None and mode != "append"
        with open_replayable(data) as (open_stream, get_size_bytes):
            # A cursor would keep the schema for later ingests.
            self._write(
                send_stream, idempotency_key, may_create_state, is_cursor_shared=schema is None
            )

    def execute(
        self,
        statement: str,
        parameters: Sequence[Any] | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> None:
        """Runs one statement, or several separated by semicolons as one transaction."""
        self._write(lambda cursor: cursor.execute(statement, parameters), idempotency_key)

    def query(self, statement: str, parameters: Sequence[Any] | None = None) -> pa.Table:
        """Reads on the gateway, which sees every acknowledged write, sealed or not."""
        rows = pa.table({})

        def fetch_rows(cursor: flight_sql.Cursor) -> pa.Table:
            nonlocal rows
            cursor.execute(statement, parameters)
            # The reply to a duplicate has no columns.
            if (table := cursor.fetch_arrow_table()).num_columns:
                rows = table
            return rows

        return self._write(fetch_rows, None)

    def call_with_retries(
        self,
        call: Callable[[flight_sql.Cursor], Value],
        is_cursor_shared: bool = False,
        may_create_state: bool = True,
    ) -> Value:
        """Repeats `call` with a cursor until a gateway answers. `call` must be idempotent.

        A session with state is never replaced: its retries use its own connection.
        """
        if self._session_loss_cause is not None:
            raise SessionLostError(self._session_loss_cause)
        failed_at, is_outcome_unknown, self.attempt_count = None, False, 0
        self._timeout_count = term_end_count = 0
        while True:
            self.attempt_count += 1
            try:
                if self._connection is None:
                    self._connection = flight_sql.connect(
                        self._uris[0], db_kwargs=self._options, autocommit=True
                    )
                    self._keepalive = Keepalive(self._uris[0])
                self._keepalive.configure_sockets()
                value = self._call_with_cursor(self._connection, call, is_cursor_shared)
                if may_create_state and not self._has_state:
                    # An error from here on does not mean that the call had no effect.
                    is_outcome_unknown = True
                    self._has_state = fetch_has_state(self._connection)
                return value
            except flight_sql.Error as error:
                code = parse_grpc_code(error)
                is_retryable = code in OUTCOME_UNKNOWN_CODES | REFUSAL_CODES
                has_answered = code in REFUSAL_CODES or FAILOVER_MESSAGE in str(error)
                is_outcome_unknown |= code in OUTCOME_UNKNOWN_CODES
                self._timeout_count += code == "DeadlineExceeded"
                failed_at = failed_at or time.monotonic()
                timeout = self._retry_timeout_seconds
                if self._has_state and code == "Unavailable":
                    timeout = min(timeout, RECONNECT_TIMEOUT_SECONDS)
                has_timed_out = time.monotonic() - failed_at >= timeout
                term_end_count += bool(TERM_END_MESSAGE.search(str(error)))
                has_timed_out |= term_end_count >= MAXIMUM_TERM_END_COUNT
                # The driver cannot use a connection after a failed commit.
                is_unusable = self._is_in_transaction() or (
                    has_timed_out and code in OUTCOME_UNKNOWN_CODES
                )
                if code == SESSION_LOST_CODE or (self._has_state and is_unusable):
                    self.close()
                    self._session_loss_cause = str(error)
                    raise SessionLostError(str(error), is_outcome_unknown) from error
                # A failed call must not leave state to the next one.
                if not self._has_state and (is_retryable or is_unusable or may_create_state):
                    self.close()
                # After a revocation, no retry can tell whether the earlier attempt committed.
                if is_outcome_unknown and (
                    code == "Unauthenticated" or (is_retryable and has_timed_out)
                ):
                    message = (
                        f"no answer from {self._uris} in {self.attempt_count} attempts: {error}"
                    )
                    raise OutcomeUnknownError(message) from error
                if has_timed_out or not is_retryable:
                    raise
            if not has_answered or self.attempt_count >= MAXIMUM_ANSWERED_ATTEMPT_COUNT:
                self._uris = self._uris[1:] + self._uris[:1]
            time.sleep(min(0.02 * self.attempt_count, 0.5))

    def close(self) -> None:
        """Ends the session. A later call opens a new one, without settings or temporary objects."""
        self._has_state, self._session_loss_cause = False, None
        connection, self._connection = self._connection, None
        cursor, self._shared_cursor = self._shared_cursor, None
        if cursor is not None:
            close_cursor(cursor)
        if connection is not None:
            with contextlib.suppress(flight_sql.Error):
                timeout_option = {f"{TIMEOUT_OPTION_PREFIX}update": str(CLOSE_TIMEOUT_SECONDS)}
                connection.adbc_connection.set_options(**timeout_option)
                connection.close()

    def _set_ingest_timeout(self, cursor: flight_sql.Cursor, size_bytes: int) -> None:
        first_timeout = INGEST_TIMEOUT_SECONDS + size_bytes / SLOW_INGEST_BYTES_PER_SECOND
        timeout = min(first_timeout * 2**self._timeout_count, self._call_timeout_seconds)
        cursor.adbc_statement.set_options(**{f"{TIMEOUT_OPTION_PREFIX}update": str(timeout)})

    def _is_in_transaction(self) -> bool:
        return (
            self._connection is not None
            and self._connection.adbc_connection.get_option("adbc.connection.autocommit") != "true"
        )

    def _call_with_cursor(
        self,
        connection: flight_sql.Connection,
        call: Callable[[flight_sql.Cursor], Value],
        is_cursor_shared: bool,
    ) -> Value:
        """Ingests share a cursor, because the driver collects all its garbage when one closes."""
        if is_cursor_shared:
            self._shared_cursor = self._shared_cursor or connection.cursor()
            return call(self._shared_cursor)
        cursor = connection.cursor()
        try:
            return call(cursor)
        finally:
            close_cursor(cursor)

    def _write(
        self,
        call: Callable[[flight_sql.Cursor], Value],
        idempotency_key: str | None,
        may_create_state: bool = True,
        is_cursor_shared: bool = False,
    ) -> Value:
        key = idempotency_key or str(uuid.uuid4())

        def call_with_key(cursor: flight_sql.Cursor) -> Value:
            # The driver adds a value to a header's earlier ones, unless it is empty.
            for value in ["", key]:
                cursor.adbc_statement.set_options(**{IDEMPOTENCY_KEY_OPTION: value})
            return call(cursor)

        try:
            return self.call_with_retries(call_with_key, is_cursor_shared, may_create_state)
        except (OutcomeUnknownError, SessionLostError) as error:
            error.idempotency_key = key
            raise
