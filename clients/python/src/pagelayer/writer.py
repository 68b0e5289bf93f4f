"""Writes that take effect exactly once, also across a gateway failover."""

import contextlib
import functools
import hashlib
import json
import os
import signal
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, NoReturn, Self, TypeVar

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow as pa
from adbc_driver_manager import AdbcStatusCode

from pagelayer.batches import Replayable, ingest_replayable
from pagelayer.cancellation import (
    CallCancelledError,
    Cancellation,
    get_cancellation,
    run_exclusively,
    run_with_cancellation,
    run_with_preemption,
    run_without_signals,
)
from pagelayer.discovery import DATABASE_HEADER
from pagelayer.failures import OutcomeUnknownError, ResultLostError, SessionLostError, parse_failure
from pagelayer.forks import is_forked, record_driver_load
from pagelayer.frames import check_parameters
from pagelayer.keepalive import Keepalive
from pagelayer.names import parse_table_name
from pagelayer.retry import RETRYABLE_REASONS, Action, Failure, Outcome, Reason, RetryState
from pagelayer.watchdog import watch_call

AUTHORIZATION_OPTION = "adbc.flight.sql.authorization_header"
IDEMPOTENCY_KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"
# A gateway of another database, which may have taken an address, refuses each request.
DATABASE_OPTION = f"adbc.flight.sql.rpc.call_header.{DATABASE_HEADER}"
KEY_AGE_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key-age"
FENCE_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-fence"
TIMEOUT_OPTION_PREFIX = "adbc.flight.sql.rpc.timeout_seconds."
ROOT_CERTIFICATES_OPTION = "adbc.flight.sql.client_option.tls_root_certs"
SESSION_OPTIONS_OPTION = "adbc.flight.sql.session.options"
MAXIMUM_MESSAGE_BYTES = 256 << 20
# An ingest's timeout grows with its size, and doubles each time that it expires.
INGEST_TIMEOUT_SECONDS = 3
SLOW_INGEST_BYTES_PER_SECOND = 2 << 20
# gRPC's default is 20 s.
CONNECT_TIMEOUT_SECONDS = 3
# Closing a connection calls its gateway.
CLOSE_TIMEOUT_SECONDS = 0.25
# Gateways remember a key for an hour, so a later retry could repeat its write.
MAXIMUM_RETRY_TIMEOUT_SECONDS = 1800
# The gateway's limit.
MAXIMUM_KEY_BYTES = 1024
# Limits the wait of a cancelled call for the gateway to end its attempts.
FENCE_TIMEOUT_SECONDS = 5
# A call that keeps failing asks for the current gateways this often.
DISCOVERY_INTERVAL_SECONDS = 2

Value = TypeVar("Value")

# ADBC imports Polars, whose handler has SA_RESTART. Ctrl-C would then end no wait of the program.
if "polars" in sys.modules and hasattr(signal, "siginterrupt"):
    signal.siginterrupt(signal.SIGINT, True)


def read_clock() -> float:
    """Keys also expire while this host is suspended, which `time.monotonic` does not count."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) if sys.platform == "linux" else time.time()


def set_header(cursor: flight_sql.Cursor, option: str, value: object) -> None:
    # The driver adds a value to a header's earlier ones. An empty one removes them.
    for text in [""] if value is None else ["", str(value)]:
        cursor.adbc_statement.set_options(**{option: text})


def create_key(idempotency_key: object) -> str:
    if idempotency_key == "":
        raise ValueError("idempotency_key is empty: pass None for a random key")
    return f"random-{uuid.uuid4()}" if idempotency_key is None else str(idempotency_key)


def encode_key(key: str) -> str:
    """Returns `key` if a header can hold it, and otherwise its hash."""
    if key.isascii() and key.isprintable() and len(key) <= MAXIMUM_KEY_BYTES:
        return key
    return "sha256:" + hashlib.sha256(key.encode(errors="surrogatepass")).hexdigest()


@contextlib.contextmanager
def make_cancellable(cursor: flight_sql.Cursor) -> Iterator[None]:
    def cancel_statement() -> None:
        with contextlib.suppress(flight_sql.Error):
            cursor.adbc_cancel()

    with get_cancellation().register(cancel_statement):
        yield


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
        if parse_failure(error).reason == Reason.SESSION_LOST:
            return True
        raise
    return bool(json.loads(options).get("has_state"))


class Writer:
    """A connection that retries on the next gateway. The calls of several threads run in turn.

    A call that returns is durable. A call that raises an ADBC error had no effect.
    """

    def __init__(
        self,
        gateway_uris: str | Sequence[str],
        token: str,
        *,
        database: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        retry_timeout_seconds: float = 120,
        call_timeout_seconds: float = 3600,
    ) -> None:
        """Connects on the first call.

        `retry_timeout_seconds` counts from the first failure. `call_timeout_seconds` limits one
        attempt. `database` is needed for any but the cluster's default database, such as a clone.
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
        self._retry_state = RetryState(retry_timeout_seconds)
        self._lock = threading.RLock()
        self._running_call: Cancellation | None = None
        self._is_cancelled_by_close = False
        # The `uncertain_since` and the fence id of each key whose write may have committed.
        self._uncertain_writes: dict[str, tuple[float, str]] = {}
        # The row counts of the ingests among them. A repeat must not send a consumed stream.
        self._uncertain_row_counts: dict[str, int] = {}
        # Returns the current gateways, or none if they are unknown.
        self._discover_uris: Callable[[], list[str]] = list
        self._writer_factory: Callable[..., Writer] = functools.partial(Writer, token=token)
        self._options = {
            AUTHORIZATION_OPTION: f"Bearer {token}",
            "adbc.flight.sql.client_option.with_max_msg_size": str(MAXIMUM_MESSAGE_BYTES),
            f"{TIMEOUT_OPTION_PREFIX}connect": str(CONNECT_TIMEOUT_SECONDS),
        }
        for name in ["query", "fetch", "update"]:
            self._options[TIMEOUT_OPTION_PREFIX + name] = str(call_timeout_seconds)
        if database is not None:
            self._options[DATABASE_OPTION] = database
        if ca_file is not None:
            self._options[ROOT_CERTIFICATES_OPTION] = Path(ca_file).read_text()
        self._connection: flight_sql.Connection | None = None
        self._is_database_selected = False
        self._shared_cursor: flight_sql.Cursor | None = None
        self._has_state = False
        self._session_loss_cause: str | None = None

    @property
    def attempt_count(self) -> int:
        """The number of attempts that the last call made."""
        return self._retry_state.attempt_count

    def __getstate__(self) -> dict[str, Any]:
        """A writer that has not connected can be sent to another process, without its lock."""
        return {**vars(self), "_lock": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _lock=threading.RLock())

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

        key = create_key(idempotency_key)
        # Only a qualified name can be that of a new temporary table.
        may_create_state = schema is not None and mode != "append"

        def ingest_rows(rows: Replayable, row_count: int) -> None:
            def send_stream(cursor: flight_sql.Cursor) -> None:
                self._set_ingest_timeout(cursor, rows.get_size_bytes())
                cursor.adbc_ingest(
                    table, rows.open_stream(), mode, catalog_name=catalog, db_schema_name=schema
                )

            if (expected := self._uncertain_row_counts.get(key, row_count)) != row_count:
                raise OutcomeUnknownError(
                    f"data has {row_count} rows, but the ingest with this idempotency_key, which "
                    f"may have taken effect, had {expected}: repeat it with the same rows",
                    key,
                    Reason.INVALID,
                )
            try:
                self._uncertain_row_counts[key] = row_count
                # A cursor would keep the schema for later ingests.
                self._write(send_stream, key, may_create_state, is_cursor_shared=schema is None)
            finally:
                if key not in self._uncertain_writes:
                    self._uncertain_row_counts.pop(key, None)

        # Only the gateway knows which schema an unqualified name is in.
        target = self._options[AUTHORIZATION_OPTION], table.lower()
        checks_row_count = key in self._uncertain_row_counts
        ingest_replayable(data, target, ingest_rows, checks_row_count, mode == "replace")

    def execute(
        self,
        statement: str,
        parameters: Sequence[Any] | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> None:
        """Runs one statement, or several separated by semicolons as one transaction."""
        check_parameters(parameters)
        self._write(lambda cursor: cursor.execute(statement, parameters), idempotency_key)

    def query(self, statement: str, parameters: Sequence[Any] | None = None) -> pa.Table:
        """Reads on the gateway, which sees every acknowledged write, sealed or not."""
        check_parameters(parameters)
        rows: pa.Table | None = None

        def fetch_rows(cursor: flight_sql.Cursor) -> pa.Table:
            nonlocal rows
            cursor.execute(statement, parameters)
            try:
                rows = cursor.fetch_arrow_table()
            except flight_sql.Error as error:
                # An earlier attempt may have failed only after it had received them.
                if rows is None or parse_failure(error).reason != Reason.RESULT_LOST:
                    raise
            return rows

        return self._write(fetch_rows, None)

    @run_exclusively
    def call_with_retries(
        self,
        call: Callable[[flight_sql.Cursor], Value],
        is_cursor_shared: bool = False,
        may_create_state: bool = True,
        *,
        idempotency_key: str | None = None,
        can_replace_session: bool = False,
    ) -> Value:
        """Repeats `call` with a cursor until a gateway answers.

        `call` must be idempotent, or make one write on its cursor, which has `idempotency_key`.
        A session with state is never replaced: its retries use its own connection.
        """
        if self._session_loss_cause is not None:
            is_unknown = idempotency_key in self._uncertain_writes
            raise SessionLostError(self._session_loss_cause, is_unknown, idempotency_key)
        state = RetryState(self._retry_timeout_seconds, self._has_state, can_replace_session)
        self._retry_state, state.fence_prefix = state, uuid.uuid4().hex
        if idempotency_key in self._uncertain_writes:
            state.uncertain_since, state.fence_prefix = self._uncertain_writes[idempotency_key]

        def call_with_key(cursor: flight_sql.Cursor) -> Value:
            if idempotency_key is not None:
                set_header(cursor, IDEMPOTENCY_KEY_OPTION, encode_key(idempotency_key))
                set_header(cursor, KEY_AGE_OPTION, state.get_key_age_seconds(read_clock()))
                set_header(cursor, FENCE_OPTION, state.get_fence_id())
            return call(cursor)

        cancellation, discovery_time = get_cancellation(), None
        while not cancellation.is_requested:
            state.start_attempt(read_clock())
            has_returned = False
            try:
                connection = self._open_connection()
                value = self._call_with_cursor(connection, call_with_key, is_cursor_shared)
                has_returned = True
                if may_create_state and not self._has_state:
                    with watch_call(self._keepalive):
                        self._has_state = fetch_has_state(connection)
                self._uncertain_writes.pop(idempotency_key or "", None)
                return value
            except CallCancelledError:
                break
            except flight_sql.Error as error:
                failure = parse_failure(error)
                if has_returned:
                    failure = Failure(failure.reason, Outcome.UNKNOWN, failure.epoch)
                action = state.record_failure(failure, read_clock())
                self._record_outcome(idempotency_key)
                # The driver cannot use a connection after a failed commit.
                is_unusable = self._is_in_transaction()
                if self._has_state:
                    action = Action.FAIL_SESSION if is_unusable else action
                # A failed call must not leave state to the next one.
                elif is_unusable or may_create_state or failure.reason in RETRYABLE_REASONS:
                    self.close()
                if action is Action.FAIL_SESSION:
                    self._disconnect(str(error))
                if cancellation.is_requested:
                    break
                if action in (Action.FAIL, Action.FAIL_SESSION):
                    self._raise_error(error, action, idempotency_key)
            if action is Action.RETRY_ON_NEXT_GATEWAY:
                self._uris = self._uris[1:] + self._uris[:1]
                discovery_time = discovery_time or read_clock() + DISCOVERY_INTERVAL_SECONDS
                if read_clock() >= discovery_time:
                    self._uris, discovery_time = self._discover_uris() or self._uris, None
            time.sleep(state.get_delay_seconds())
        if idempotency_key in self._uncertain_writes:
            run_with_cancellation(lambda: self._fence_attempts(idempotency_key), Cancellation())
        raise CallCancelledError

    def close(self) -> None:
        """Ends the session. A later call opens a new one, without settings or temporary objects.

        It cancels the running call of another thread.
        """
        self._preempt_running_call(lambda: self._disconnect(None))

    def _preempt_running_call(self, function: Callable[[], None]) -> None:
        def cancel_call() -> None:
            if (cancellation := self._running_call) is not None:
                self._is_cancelled_by_close = True
                cancellation.request()

        # The session belongs to the parent process.
        if not is_forked():
            run_without_signals(lambda: run_with_preemption(self._lock, cancel_call, function))

    def _record_outcome(self, key: str | None) -> None:
        state = self._retry_state
        if key is None:
            return
        if state.outcome == Outcome.NOT_APPLIED or state.uncertain_since is None:
            self._uncertain_writes.pop(key, None)
        else:
            self._uncertain_writes[key] = state.uncertain_since, state.get_fence_id()

    def _create_writer(self, **timeouts: float) -> "Writer":
        """Returns a writer with a session of its own, which can check this one's keys."""
        writer = self._writer_factory(self._uris, **timeouts)
        writer._uncertain_writes = self._uncertain_writes
        writer._discover_uris = self._discover_uris
        for name in self._options.keys() & {DATABASE_OPTION, ROOT_CERTIFICATES_OPTION}:
            writer._options[name] = self._options[name]
        return writer

    def _fence_attempts(self, key: str) -> None:
        """Keeps a cancelled write from committing later. A retry that fails has that effect."""
        timeouts = {"retry_timeout_seconds": 0, "call_timeout_seconds": FENCE_TIMEOUT_SECONDS}
        with (
            self._create_writer(**timeouts) as writer,
            contextlib.suppress(flight_sql.Error, OutcomeUnknownError, SessionLostError),
        ):
            writer._write(lambda cursor: cursor.executescript("pagelayer key check"), key, False)

    def _disconnect(self, loss_cause: str | None) -> None:
        self._session_loss_cause, self._has_state = loss_cause, False
        connection, self._connection = self._connection, None
        cursor, self._shared_cursor = self._shared_cursor, None
        if cursor is not None:
            with watch_call(self._keepalive):
                close_cursor(cursor)
        if connection is not None:
            with contextlib.suppress(flight_sql.Error):
                timeout_option = {f"{TIMEOUT_OPTION_PREFIX}update": str(CLOSE_TIMEOUT_SECONDS)}
                connection.adbc_connection.set_options(**timeout_option)
                connection.close()

    def _open_connection(self) -> flight_sql.Connection:
        if self._connection is None:
            record_driver_load()
            self._is_database_selected = DATABASE_OPTION in self._options
            self._keepalive = Keepalive(self._uris[0])
            with watch_call(self._keepalive):
                self._connection = flight_sql.connect(
                    self._uris[0], db_kwargs=self._options, autocommit=True
                )
        self._keepalive.configure_sockets()
        if not self._is_database_selected:
            self._select_database(self._connection)
        return self._connection

    def _select_database(self, connection: flight_sql.Connection) -> None:
        """Names the database of the first gateway that answers in all later requests."""
        with watch_call(self._keepalive):
            options = json.loads(connection.adbc_connection.get_option(SESSION_OPTIONS_OPTION))
        # The option is absent if the server names no database.
        if name := options.get("database"):
            connection.adbc_connection.set_options(**{DATABASE_OPTION: name})
            self._options[DATABASE_OPTION] = name
        self._is_database_selected = True

    def _raise_error(self, error: flight_sql.Error, action: Action, key: str | None) -> NoReturn:
        state = self._retry_state
        if action is Action.FAIL_SESSION:
            raise SessionLostError(str(error), state.outcome != Outcome.NOT_APPLIED, key) from error
        if state.outcome == Outcome.APPLIED:
            message = f"the statement has taken effect, but its rows are lost: {error}"
            raise ResultLostError(message) from error
        if state.outcome == Outcome.UNKNOWN:
            message = (
                f"the outcome is unknown after {state.attempt_count} attempts on {self._uris} "
                f"({state.reason}): {error}"
            )
            raise OutcomeUnknownError(message, key, state.reason) from error
        raise error

    def _set_ingest_timeout(self, cursor: flight_sql.Cursor, size_bytes: int) -> None:
        first_timeout = INGEST_TIMEOUT_SECONDS + size_bytes / SLOW_INGEST_BYTES_PER_SECOND
        timeout = min(
            first_timeout * 2**self._retry_state.timeout_count, self._call_timeout_seconds
        )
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
        get_cancellation().check()
        with watch_call(self._keepalive):
            if is_cursor_shared:
                self._shared_cursor = self._shared_cursor or connection.cursor()
                with make_cancellable(self._shared_cursor):
                    return call(self._shared_cursor)
            cursor = connection.cursor()
            try:
                with make_cancellable(cursor):
                    return call(cursor)
            finally:
                close_cursor(cursor)

    @run_exclusively
    def _write(
        self,
        call: Callable[[flight_sql.Cursor], Value],
        idempotency_key: str | None,
        may_create_state: bool = True,
        is_cursor_shared: bool = False,
    ) -> Value:
        key = create_key(idempotency_key)
        self._is_cancelled_by_close = False
        self._running_call = get_cancellation()
        try:
            return self.call_with_retries(
                call, is_cursor_shared, may_create_state, idempotency_key=key
            )
        except CallCancelledError:
            if not self._is_cancelled_by_close:
                raise
            message = "close() has cancelled the call"
            if key in self._uncertain_writes:
                message += ", which may have taken effect"
                raise OutcomeUnknownError(message, key, Reason.CANCELLED) from None
            raise flight_sql.OperationalError(
                message, status_code=AdbcStatusCode.CANCELLED
            ) from None
        finally:
            self._running_call = None
