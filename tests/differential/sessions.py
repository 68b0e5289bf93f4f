"""Keeps the connections and transactions of the gateway and of embedded DuckDB in step."""

import collections
import contextlib
import re
import tempfile
import threading
import time

import adbc_driver_manager
import duckdb
import pyarrow as pa

from tests.differential.steps import DifferenceError
from tests.differential.values import DUCKDB_CONFIG

KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"
TIMEOUT_OPTION = "adbc.flight.sql.rpc.call_header.statement-timeout"
# The held transaction uses no table of the other statements, so no other conflict is expected.
HOLDER_CONFLICTS = re.compile(r"this change needs a checkpoint")


def get_grpc_code(error):
    match = re.search(r"\((\w+); \w+", str(error))
    return match[1] if match else None


def run_sql(connection, sql, has_rows=True, key=None, timeout_ms=0):
    with connection.cursor() as cursor:
        statement = cursor.adbc_statement
        if key:
            statement.set_options(**{KEY_OPTION: key})
        if timeout_ms:
            statement.set_options(**{TIMEOUT_OPTION: f"{timeout_ms}ms"})
            sql += "; SELECT sleep_ms(3600000)"
        statement.set_sql_query(sql)
        if not has_rows:
            statement.execute_update()
            return []
        stream, _ = statement.execute_query()
        table = pa.RecordBatchReader.from_stream(stream).read_all()
        return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


class Sessions:
    """`gateway` and `reference` run the statements. `holder` is a second pair of connections."""

    def __init__(self, cluster, timeout_seconds):
        self.cluster, self.timeout_seconds = cluster, timeout_seconds
        self.counts = collections.Counter()
        self.directory = tempfile.mkdtemp(dir=cluster.directory)
        self.database = self.reference = self.gateway = self.holder = None
        self.is_in_transaction, self.hold_seconds = False, 0
        # The highest value of each sequence that an acknowledged statement has used or returned.
        self.sequence_values = {}
        self.reconnect()

    def close(self):
        for connection in (self.gateway, *(self.holder or ()), self.reference, self.database):
            with contextlib.suppress(adbc_driver_manager.Error, duckdb.Error):
                if connection is not None:
                    connection.close()
        self.gateway = self.holder = self.reference = self.database = None
        self.is_in_transaction = False

    def reconnect(self):
        """Ends all sessions. Embedded DuckDB restarts from a checkpoint, without a WAL."""
        self.close()
        path = f"{self.directory}/{self.cluster.endpoints.database}.duckdb"
        config = DUCKDB_CONFIG | {"disable_database_invalidation": True}
        self.database = duckdb.connect(path, config=config)
        self.database.execute("SET GLOBAL TimeZone = 'UTC'; SET checkpoint_threshold = '1TB'")
        self.reference = self.database.cursor()
        self.gateway = self.connect_gateway()

    def connect_gateway(self):
        timeout = str(self.timeout_seconds)
        options = {
            f"adbc.flight.sql.rpc.timeout_seconds.{call}": timeout for call in ("query", "update")
        }
        deadline = time.monotonic() + self.timeout_seconds
        while True:
            try:
                with contextlib.ExitStack() as stack:
                    connection = stack.enter_context(self.cluster.connect_writer(options=options))
                    run_sql(connection, "SELECT 1")
                    stack.pop_all()
                    return connection
            except (adbc_driver_manager.Error, TimeoutError) as error:
                if time.monotonic() > deadline:
                    raise DifferenceError("outage", f"no gateway answers: {error}") from error
                time.sleep(0.02)

    def begin_transaction(self):
        if not self.is_in_transaction:
            self.gateway.adbc_connection.set_autocommit(False)
            self.reference.begin()
            self.is_in_transaction = True

    def end_gateway_transaction(self, verb, should_resume_autocommit=True):
        """Returns the error, after which the driver cannot use its connection."""
        self.is_in_transaction = False
        try:
            with self.limit_hold():
                getattr(self.gateway.adbc_connection, verb)()
        except adbc_driver_manager.Error as error:
            return error
        if should_resume_autocommit:
            self.gateway.adbc_connection.set_autocommit(True)
        return None

    def reopen_session(self):
        with contextlib.suppress(adbc_driver_manager.Error):
            self.gateway.close()
        self.reference.close()
        self.reference, self.gateway = self.database.cursor(), self.connect_gateway()

    def abort_transaction(self, verb):
        """Ends a failed transaction, and returns whether the gateway has accepted `verb`."""
        if not self.is_in_transaction:
            return False
        with contextlib.suppress(duckdb.TransactionException):
            self.reference.rollback()
        error = self.end_gateway_transaction(verb)
        if error:
            self.reopen_session()
        return error is None

    def end_transaction(self, verb):
        if self.is_in_transaction:
            error = self.end_gateway_transaction(verb)
            self.finish_reference(self.reference, verb, error)
            if error:
                self.reopen_session()

    def is_blocked_by_holder(self, error):
        is_conflict = self.holder and get_grpc_code(error) == "Aborted"
        return bool(is_conflict and HOLDER_CONFLICTS.search(str(error)))

    def finish_reference(self, reference, verb, error):
        if error and self.is_blocked_by_holder(error):
            self.counts["refusals"] += 1
            verb, error = "rollback", None
        try:
            getattr(reference, verb)()
        except duckdb.TransactionException as expected_error:
            if not error:
                raise DifferenceError("missing error", expected_error) from None
            return
        if error:
            raise DifferenceError("unexpected error", error)

    def hold_transaction(self, sql, hold_seconds):
        """Opens a second transaction, which uses no table of the other statements."""
        if self.holder or self.is_in_transaction:
            return
        self.hold_seconds = hold_seconds
        gateway, reference = self.holder = (self.connect_gateway(), self.database.cursor())
        try:
            gateway.adbc_connection.set_autocommit(False)
            reference.begin()
            reference.execute(sql).fetchall()
            run_sql(gateway, sql)
        except duckdb.Error:
            self.release_transaction(False)
        except adbc_driver_manager.Error as error:
            raise DifferenceError("unexpected error", error) from None

    @contextlib.contextmanager
    def limit_hold(self):
        if not self.holder:
            yield
            return
        is_expired = threading.Event()

        def roll_back():
            is_expired.set()
            self.holder[0].adbc_connection.rollback()

        timer = threading.Timer(self.hold_seconds, roll_back)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()
            if is_expired.is_set():
                self.holder[1].rollback()
                self.holder[1].begin()

    def release_transaction(self, should_commit):
        # Each of two open transactions could wait for the other.
        if self.holder and not self.is_in_transaction:
            gateway, reference = self.holder
            verb, error = "commit" if should_commit else "rollback", None
            try:
                getattr(gateway.adbc_connection, verb)()
            except adbc_driver_manager.Error as commit_error:
                error = commit_error
            self.finish_reference(reference, verb, error)
            self.holder = None
            reference.close()
            with contextlib.suppress(adbc_driver_manager.Error):
                gateway.close()
