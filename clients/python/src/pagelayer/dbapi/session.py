"""Statements, uploads and transactions in one gateway session.

Invariants:
- The session is replaced, and the call repeated with its idempotency key, only while the user has
  created no state in it. Uploads and the time zone are created again.
  The exception is state that the user no longer needs (`disposable_state`).
- Nothing is repeated inside a transaction. After any error the transaction can only end.
- A signal handler can raise between two methods, and can replace the result of one. So a failed
  commit keeps its error until the next statement.
- Outside `Phase.OPEN`, each call first ends any transaction that the driver may still have.
"""

import contextlib
import enum
from collections.abc import Callable, Iterator, Sequence, Set
from dataclasses import dataclass
from typing import Literal, TypeVar

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import pyarrow as pa
from adbc_driver_manager import AdbcStatement, AdbcStatusCode
from adbc_driver_manager._reader import AdbcRecordBatchReader

from pagelayer.cancellation import CallCancelledError, get_cancellation, run_exclusively
from pagelayer.dbapi.errors import (
    ConnectionOutcomeUnknownError,
    FailoverError,
    InterruptOutcomeUnknownError,
    convert_error,
    create_transaction_error,
)
from pagelayer.dbapi.heartbeat import Heartbeat
from pagelayer.discovery import ClusterConfig, Gateway, refresh_gateways
from pagelayer.failures import OutcomeUnknownError, ResultLostError, SessionLostError, parse_failure
from pagelayer.retry import OUTAGE_REASONS, Outcome, Reason
from pagelayer.tokens import quote_literal
from pagelayer.watchdog import watch_call
from pagelayer.writer import (
    DATABASE_OPTION,
    IDEMPOTENCY_KEY_OPTION,
    Writer,
    create_key,
    fetch_has_state,
    read_clock,
)

# A write that changes nothing, and that a limited token may send too.
# It gets a commit sequence, and commits its idempotency key.
EMPTY_WRITE = "DROP INDEX IF EXISTS pagelayer_missing_index"
HEARTBEAT_QUERY = "SELECT 'the client is working on a statement of this transaction'"

# The names of session state, besides the lowercase name of a temporary table.
SEARCH_PATH_STATE, OTHER_STATE = ".search_path", ".other"

Value = TypeVar("Value")
IngestMode = Literal["append", "create", "replace"]


class Phase(enum.Enum):
    AUTOCOMMIT = enum.auto()
    # After BEGIN. The gateway learns of it with the first statement.
    PENDING = enum.auto()
    OPEN = enum.auto()
    # As in DuckDB, COMMIT then rolls back without an error.
    FAILED = enum.auto()
    # After an error that DuckDB's transaction would have survived. COMMIT raises an error.
    ABORTED = enum.auto()


@dataclass(frozen=True)
class Upload:
    """Rows for a temporary table that lasts for one statement."""

    table_name: str
    open_stream: Callable[[], pa.RecordBatchReader]
    get_size_bytes: Callable[[], int]


class Session(Writer):
    def __init__(self, config: ClusterConfig, gateways: list[Gateway], time_zone: str) -> None:
        """The sessions of a connection and its cursors share `gateways`, and keep it current."""

        def discover_uris() -> list[str]:
            refresh_gateways(config, gateways)
            return [gateway.flight_uri for gateway in gateways]

        uris = [gateway.flight_uri for gateway in gateways]
        super().__init__(uris, config.token, ca_file=config.ca_file)
        self._discover_uris = discover_uris
        self._options[DATABASE_OPTION] = config.database
        self.database_id = config.cluster_id, config.database
        self.phase = Phase.AUTOCOMMIT
        # Whether the transaction since the last `begin` has committed.
        self.is_committed = False
        # Whether the gateway has refused a statement since the last `begin`.
        self.has_refused_statement = False
        self._commit_key = ""
        # Whether `open_transaction` has begun the last transaction, instead of the user.
        self._is_implicit = False
        # A repeated `commit` raises it again, or checks `_commit_key` while that is uncertain.
        self._commit_error: flight_sql.Error | duckdb.Error | None = None
        self._is_driver_transaction_dirty = self._has_used_transaction = False
        # Applied before the next statement, and again in each new session.
        self.time_zone = time_zone
        self._applied_time_zone = "UTC"
        self._initialized_connection: flight_sql.Connection | None = None
        self._upload_names: set[str] = set()
        # What the user's statements may have created in the session.
        self.state_names: set[str] = set()
        # A lost session is replaced silently if it had no other state than this.
        self.disposable_state: set[str] = set()
        self.heartbeat = Heartbeat(
            self._lock, lambda: self.phase is Phase.OPEN, self._send_heartbeat
        )

    @property
    def is_in_user_transaction(self) -> bool:
        return self.phase is not Phase.AUTOCOMMIT and not self._is_implicit

    @property
    def transaction_id(self) -> str | None:
        return None if self.phase is Phase.AUTOCOMMIT else self._commit_key

    @property
    def is_commit_uncertain(self) -> bool:
        return self._commit_key in self._uncertain_writes

    @property
    def has_state(self) -> bool:
        return self._has_state

    @run_exclusively
    def run_statement(
        self,
        sql: str,
        parameters: pa.RecordBatch | None = None,
        uploads: Sequence[Upload] = (),
        state_name: str | None = None,
    ) -> tuple[pa.Table, int]:
        """Returns the rows, and the number of changed rows or -1.

        `state_name` names the session state that the statement may create.
        """

        def execute_statement(cursor: flight_sql.Cursor) -> tuple[tuple[pa.Table, int], bool]:
            if state_name is not None:
                self.state_names.add(state_name)
            result = execute_query(cursor, sql, parameters)
            # The gateway cannot tell the user's state from uploads and the time zone.
            return result, self._has_state or (
                state_name is not None and fetch_has_state(cursor.connection)
            )

        result, self._has_state = self._call(execute_statement, uploads)
        self._remove_uploads()
        return result

    @run_exclusively
    def set_search_path(self, sql: str) -> None:
        """It replaces all that a session has lost, if that had no other state."""
        connection, state_names = self._connection, set(self.state_names)
        loss_cause, has_state = self._session_loss_cause, self._has_state
        self.disposable_state.add(SEARCH_PATH_STATE)
        try:
            self.run_statement(sql, state_name=SEARCH_PATH_STATE)
        except BaseException as error:
            # The earlier path would stay, and a new session lacks it.
            is_replaced = has_state and self._connection is not connection
            if self._session_loss_cause is None and (loss_cause or is_replaced):
                self._disconnect(loss_cause or str(error))
                self.state_names = state_names
            raise
        finally:
            self.disposable_state.remove(SEARCH_PATH_STATE)

    def query_catalog(self, sql: str) -> pa.Table:
        """Leaves a pending transaction pending, so that its snapshot and idle time start later."""
        return self._call(lambda cursor: execute_query(cursor, sql)[0], begins_transaction=False)

    def run_update(self, sql: str, parameters: pa.RecordBatch) -> int:
        """Runs a write without result rows in one round trip. Returns the changed row count."""
        return self._call(lambda cursor: execute_update(cursor, sql, parameters))

    def ingest_rows(self, target: Sequence[str], upload: Upload, mode: IngestMode) -> int:
        catalog, schema, table = [None, None, *target][-3:]
        assert table is not None

        def send_rows(cursor: flight_sql.Cursor) -> int:
            self._set_ingest_timeout(cursor, upload.get_size_bytes())
            stream = upload.open_stream()
            return cursor.adbc_ingest(
                table, stream, mode, catalog_name=catalog, db_schema_name=schema
            )

        return self._call(send_rows, is_cursor_shared=False)

    def describe_query(self, sql: str) -> pa.Schema:
        """Binds `sql`. Unlike running it, this never waits for appends or a checkpoint."""

        def fetch_schema(cursor: flight_sql.Cursor) -> pa.Schema:
            handle = set_unprepared_sql(cursor, sql).execute_schema()
            return pa.Schema._import_from_c(handle.address)

        return self._call(fetch_schema, may_write=False)

    def fetch_table_schemas(self, name: str) -> dict[tuple[str, str], pa.Schema]:
        """Returns the schema of each table `name`, by its lowercase catalog and schema."""

        def fetch_schemas(cursor: flight_sql.Cursor) -> dict[tuple[str, str], pa.Schema]:
            connection, schemas = cursor.connection, {}
            paths = [("temp", "main", name)] if self.has_state else []
            # The driver's filters are case-sensitive, and it lists no temporary table.
            paths += [
                (catalog["catalog_name"], schema["db_schema_name"], table["table_name"])
                for catalog in connection.adbc_get_objects(depth="tables").read_all().to_pylist()
                for schema in catalog["catalog_db_schemas"]
                for table in schema["db_schema_tables"]
                if table["table_name"].lower() == name.lower()
            ]
            for catalog, schema, table in paths:
                try:
                    schemas[catalog.lower(), schema.lower()] = connection.adbc_get_table_schema(
                        table, catalog_filter=catalog, db_schema_filter=schema
                    )
                except flight_sql.Error as error:
                    if error.status_code != AdbcStatusCode.NOT_FOUND:
                        raise
            return schemas

        return self._call(fetch_schemas, may_write=False)

    def interrupt(self) -> None:
        if (cancellation := self._running_call) is not None:
            cancellation.request()

    def terminate(self) -> None:
        """Ends the session permanently, so that no other thread continues its call in a new one."""

        def end_session() -> None:
            self.fail_transaction(would_fail_in_duckdb=False)
            self._reset_driver_transaction()
            self.state_names.add(OTHER_STATE)
            self._disconnect("the connection is closed")

        self._preempt_running_call(end_session)

    def check_usable(self, needs_search_path: bool = True) -> None:
        unneeded_state = set() if needs_search_path else {SEARCH_PATH_STATE}
        if self._session_loss_cause is not None and not self._can_lose_state(unneeded_state):
            raise convert_error(SessionLostError(self._session_loss_cause))
        if self.phase in (Phase.FAILED, Phase.ABORTED):
            raise create_transaction_error("Current transaction is aborted (please ROLLBACK)")

    def _can_lose_state(self, unneeded_state: Set[str] = frozenset()) -> bool:
        return self.phase in (Phase.AUTOCOMMIT, Phase.PENDING) and (
            bool(self.state_names) and self.state_names <= self.disposable_state | unneeded_state
        )

    @run_exclusively
    def fail_transaction(self, would_fail_in_duckdb: bool) -> None:
        if self.phase in (Phase.PENDING, Phase.OPEN):
            self.phase = Phase.FAILED if would_fail_in_duckdb else Phase.ABORTED
            self._reset_driver_transaction()

    def start_call(self) -> None:
        """Discards what the user's previous call has left: a failed commit, or its transaction."""
        if self._commit_error is not None or (
            self._is_implicit and self.phase is not Phase.AUTOCOMMIT
        ):
            self.rollback()

    def begin(self, is_implicit: bool = False) -> None:
        self._commit_key, self._is_implicit = create_key(None), is_implicit
        self.is_committed = self.has_refused_statement = False
        self.phase = Phase.PENDING

    @run_exclusively
    def commit(self) -> None:
        if self.phase is Phase.OPEN:
            self._send_commit()
        elif self.phase is not Phase.AUTOCOMMIT:
            self._reset_driver_transaction()
            self.is_committed = self.phase is Phase.PENDING
            if self.phase is Phase.ABORTED:
                message = "the transaction was rolled back by an earlier error"
                self._commit_error = create_transaction_error(message)
        self.phase = Phase.AUTOCOMMIT
        self.check_last_commit()

    def record_commit_error(self, error: duckdb.Error) -> None:
        """The commit of the attached databases, which follows the gateway's, has failed."""
        self._commit_error, self.is_committed = type(error)(*error.args), False

    @run_exclusively
    def check_last_commit(self) -> None:
        """Raises an error if no statement has followed a commit, and that has not taken effect."""
        if isinstance(self._commit_error, flight_sql.Error):
            self._commit_error = self._resolve_failed_commit(self._commit_error)
        if self._commit_error is not None:
            # A traceback would keep the caller's frames, and so its connection.
            raise type(self._commit_error)(*self._commit_error.args)
        self._remove_uploads()

    @run_exclusively
    def rollback(self) -> None:
        self._uncertain_writes.pop(self._commit_key, None)
        self.phase, self._commit_error = Phase.AUTOCOMMIT, None
        self._reset_driver_transaction()
        self._remove_uploads()

    @contextlib.contextmanager
    def open_transaction(self) -> Iterator[None]:
        """Makes several calls atomic, unless the user's transaction already does."""
        if self.phase is not Phase.AUTOCOMMIT:
            yield
            return
        self.begin(is_implicit=True)
        key = self._commit_key
        try:
            yield
            if key != self._commit_key or self.phase is Phase.AUTOCOMMIT:
                raise ConnectionOutcomeUnknownError(
                    "a nested call on this connection has ended the statement's transaction, so "
                    "the statement may or may not have taken effect: use a cursor() for that call"
                )
            self.commit()
        except GeneratorExit:
            # A signal has skipped the exit, and `start_call` ends the transaction.
            raise
        except BaseException:
            self.rollback()
            raise

    def _send_heartbeat(self) -> None:
        """If it fails, so does the transaction's next statement or its commit."""
        if self._connection is not None:
            with contextlib.suppress(flight_sql.Error):
                self._call_with_cursor(
                    self._connection, lambda cursor: execute_query(cursor, HEARTBEAT_QUERY), False
                )

    def _send_commit(self) -> None:
        assert self._connection is not None
        key, connection = self._commit_key, self._connection.adbc_connection
        self._uncertain_writes[key] = read_clock(), key
        try:
            connection.set_options(**{IDEMPOTENCY_KEY_OPTION: key})
            # The driver commits, and begins no further transaction.
            with watch_call(self._keepalive):
                connection.set_autocommit(True)
        except flight_sql.Error as error:
            self._commit_error = error
        else:
            self.is_committed = True
            del self._uncertain_writes[key]

    def _reset_driver_transaction(self) -> None:
        """Rolls back the driver's transaction, if it has one. It is safe to repeat."""
        if self._is_driver_transaction_dirty and self._connection is not None:
            connection = self._connection.adbc_connection
            try:
                connection.set_options(**{IDEMPOTENCY_KEY_OPTION: ""})
                if self._is_in_transaction():
                    with watch_call(self._keepalive):
                        connection.rollback()
                        connection.set_autocommit(True)
            except flight_sql.Error as error:
                self._abandon_connection(str(error))
        self._is_driver_transaction_dirty = False

    def _confirm_autocommit(self, connection: flight_sql.Connection) -> None:
        """After a reconnection, the gateway refuses the session until it ends a transaction."""
        if self._has_state and self._has_used_transaction:
            self._is_driver_transaction_dirty = True
            connection.adbc_connection.set_autocommit(False)
            connection.adbc_connection.set_autocommit(True)

    def _abandon_connection(self, cause: str) -> None:
        self._disconnect(cause if self._has_state else self._session_loss_cause)

    def _resolve_failed_commit(self, error: flight_sql.Error) -> duckdb.Error | None:
        """Returns None if the transaction has committed. After an exception it can be repeated."""
        # The driver cannot use a connection after a failed commit.
        self._abandon_connection(f"a commit failed: {error}")
        is_lost = is_transaction_lost(error)
        self.is_committed = is_lost and self._is_key_committed(self._commit_key)
        self._uncertain_writes.pop(self._commit_key, None)
        if self.is_committed:
            return None
        return create_failover_error(error) if is_lost else convert_error(error)

    def _is_key_committed(self, key: str) -> bool:
        """If the key is not committed, this takes it, so that a delayed commit cannot."""
        try:
            # This session may be lost, and then refuses every call.
            with self._create_writer() as writer:
                # A commit has no fence id, so a check that finds its key unused is not final.
                writer._uncertain_writes = dict(self._uncertain_writes)
                writer._write(
                    lambda cursor: execute_query(cursor, EMPTY_WRITE), key, may_create_state=False
                )
        except (flight_sql.Error, OutcomeUnknownError) as error:
            if isinstance(error, OutcomeUnknownError) and error.reason == Reason.KEY_REUSED:
                return True
            message = f"the transaction may or may not have committed: {error}"
            raise ConnectionOutcomeUnknownError(message, key) from error
        return False

    @run_exclusively
    def _call(
        self,
        call: Callable[[flight_sql.Cursor], Value],
        uploads: Sequence[Upload] = (),
        is_cursor_shared: bool = True,
        may_write: bool = True,
        begins_transaction: bool = True,
    ) -> Value:
        def prepare_session(cursor: flight_sql.Cursor) -> None:
            if self.phase is not Phase.OPEN and self.attempt_count > 1:
                self._confirm_autocommit(cursor.connection)
            self._initialize_connection(cursor.connection)
            for upload in uploads:
                self._send_upload(cursor.connection, upload)
            cancellation.check()

        def prepare_and_call(cursor: flight_sql.Cursor) -> Value:
            prepare_session(cursor)
            return call(cursor)

        def prepare_and_begin(cursor: flight_sql.Cursor) -> None:
            # An upload inside the transaction would take its snapshot early.
            prepare_session(cursor)
            self._is_driver_transaction_dirty = self._has_used_transaction = True
            try:
                cursor.connection.adbc_connection.set_autocommit(False)
            except flight_sql.NotSupportedError:
                # No gateway answered while the driver connected. This fails with a retryable code.
                execute_query(cursor, "SELECT 1")
                raise

        if self.phase is not Phase.OPEN:
            self._reset_driver_transaction()
        self.check_usable()
        self._running_call = cancellation = get_cancellation()
        key, may_commit = create_key(None), may_write and self.phase is Phase.AUTOCOMMIT
        try:
            if self.phase is Phase.AUTOCOMMIT or (
                self.phase is Phase.PENDING and not begins_transaction
            ):
                try:
                    return self._call_in_any_session(prepare_and_call, is_cursor_shared, key)
                except SessionLostError as error:
                    if not (may_commit and error.is_outcome_unknown):
                        raise
                    return self._fetch_committed_result(call, key, error)
            if self.phase is Phase.PENDING:
                self._call_in_any_session(prepare_and_begin, True, key)
                self.phase, uploads = Phase.OPEN, ()
                self.heartbeat.start()
            assert self._connection is not None
            return self._call_with_cursor(self._connection, prepare_and_call, False)
        except (
            flight_sql.Error,
            CallCancelledError,
            OutcomeUnknownError,
            ResultLostError,
            SessionLostError,
        ) as error:
            is_lost = self.phase is Phase.OPEN and is_transaction_lost(error)
            self.has_refused_statement = not is_lost
            # After a cancellation, the rollback below tells whether a session with state is lost.
            if is_lost and not (cancellation.is_requested and self._has_state):
                self._abandon_connection(str(error))
            if self.phase is Phase.AUTOCOMMIT:
                self._remove_uploads()
            if isinstance(error, CallCancelledError) or (is_lost and cancellation.is_requested):
                self.fail_transaction(would_fail_in_duckdb=False)
                if may_commit and key in self._uncertain_writes:
                    message = "INTERRUPT Error: Interrupted! The statement may have taken effect"
                    raise InterruptOutcomeUnknownError(message, key, Reason.CANCELLED) from None
                raise duckdb.InterruptException("INTERRUPT Error: Interrupted!") from None
            if isinstance(error, SessionLostError) and not (is_lost or may_commit):
                # The call has only read, or tried to begin a transaction.
                raise convert_error(SessionLostError(error.cause)) from None
            raise (create_failover_error(error) if is_lost else convert_error(error)) from None
        finally:
            self._running_call = None
            self._uncertain_writes.pop(key, None)

    def _call_in_any_session(
        self, call: Callable[[flight_sql.Cursor], Value], is_cursor_shared: bool, key: str
    ) -> Value:
        # Decided before the call, which may add to `state_names`.
        can_lose_state = self._can_lose_state()
        while True:
            if can_lose_state and self._session_loss_cause is not None:
                self._disconnect(None)
                self.state_names, can_lose_state = set(), False
            try:
                return self.call_with_retries(
                    call,
                    is_cursor_shared,
                    may_create_state=False,
                    idempotency_key=key,
                    can_replace_session=True,
                )
            except SessionLostError:
                # The key keeps a write that has committed from running again.
                if not can_lose_state or self._session_loss_cause is None:
                    raise

    def _fetch_committed_result(
        self, call: Callable[[flight_sql.Cursor], Value], key: str, loss: SessionLostError
    ) -> Value:
        """Finds the outcome of a `call` that has lost its session. The next call reports that."""
        try:
            is_committed = self._is_key_committed(key)
        except OutcomeUnknownError:
            raise loss from None
        if not is_committed:
            raise SessionLostError(loss.cause)
        try:
            # It is a duplicate, so the gateway answers without running it in this other session.
            with self._create_writer() as writer:
                return writer._write(call, key, may_create_state=False)
        except (flight_sql.Error, OutcomeUnknownError, SessionLostError) as error:
            if isinstance(error, OutcomeUnknownError) and error.reason == Reason.KEY_REUSED:
                raise loss from None
            message = f"the statement has taken effect, but its rows are lost: {error}"
            raise ResultLostError(message) from error

    def _initialize_connection(self, connection: flight_sql.Connection) -> None:
        if connection is not self._initialized_connection:
            self._upload_names.clear()
            self._initialized_connection, self._applied_time_zone = connection, "UTC"
        time_zone = self.time_zone.replace("Etc/UTC", "UTC")
        if time_zone != self._applied_time_zone:
            sql = f"SET TimeZone = {quote_literal(time_zone)}"
            self._call_with_cursor(connection, lambda cursor: execute_query(cursor, sql), False)
            self._applied_time_zone = time_zone

    def _send_upload(self, connection: flight_sql.Connection, upload: Upload) -> None:
        def send_rows(cursor: flight_sql.Cursor) -> None:
            if self.phase is not Phase.OPEN:
                self._set_ingest_timeout(cursor, upload.get_size_bytes())
            cursor.adbc_ingest(upload.table_name, upload.open_stream(), "replace", temporary=True)

        self._upload_names.add(upload.table_name)
        self._call_with_cursor(connection, send_rows, False)

    def _remove_uploads(self) -> None:
        """An open transaction keeps them until it ends; its next upload replaces them."""
        if not self._upload_names or self.phase is not Phase.AUTOCOMMIT:
            return
        if self._has_state and get_cancellation().is_requested:
            return
        names, self._upload_names = self._upload_names, set()
        if self._has_state:
            sql = "".join(f"DROP TABLE IF EXISTS temp.main.{name};" for name in names)
            # The statement has had its effect, and the next call reports a lost session.
            with contextlib.suppress(duckdb.Error):
                self._call(lambda cursor: execute_query(cursor, sql), may_write=False)
        elif self._session_loss_cause is None:
            # A session without state holds nothing on the gateway.
            self.close()


def execute_query(
    cursor: flight_sql.Cursor, sql: str, parameters: pa.RecordBatch | None = None
) -> tuple[pa.Table, int]:
    """Unlike `cursor.execute`, it saves two round trips for a statement without parameters."""
    if parameters is not None:
        try:
            cursor.execute(sql, parameters)
        except flight_sql.Error:
            # The cursor would take a statement whose preparation failed to be prepared.
            cursor._last_query = None
            raise
        return cursor.fetch_arrow_table(), cursor.rowcount
    stream, row_count = set_unprepared_sql(cursor, sql).execute_query()
    with AdbcRecordBatchReader._import_from_c(stream.address) as reader:
        return reader.read_all(), row_count


def execute_update(cursor: flight_sql.Cursor, sql: str, parameters: pa.RecordBatch) -> int:
    try:
        cursor.executemany(sql, parameters)
    except flight_sql.Error:
        cursor._last_query = None
        raise
    return cursor.rowcount


def set_unprepared_sql(cursor: flight_sql.Cursor, sql: str) -> AdbcStatement:
    # `cursor.execute` would otherwise take its last statement to be still prepared.
    cursor._last_query = None
    cursor.adbc_statement.set_sql_query(sql)
    return cursor.adbc_statement


def is_transaction_lost(error: Exception) -> bool:
    """Whether `error` is anything but a running gateway's refusal of the request."""
    if not isinstance(error, flight_sql.Error):
        return not isinstance(error, CallCancelledError)
    failure = parse_failure(error)
    is_refusal = failure.reason not in {*OUTAGE_REASONS, Reason.SESSION_LOST}
    return failure.outcome == Outcome.UNKNOWN or not is_refusal


def create_failover_error(cause: Exception) -> duckdb.Error:
    return FailoverError(
        "TransactionContext Error: the transaction was rolled back, because its gateway failed: "
        f"run it again ({cause})"
    )
