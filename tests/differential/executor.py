"""Runs each step on the gateway and on embedded DuckDB, and raises at the first difference."""

import collections
import contextlib
import re
import signal
import subprocess
import tempfile
import threading
import time
import uuid

import adbc_driver_manager
import duckdb
import psutil
import pyarrow as pa
from adbc_driver_manager import AdbcStatusCode

from harness import CommandError, wait_until
from tests.differential import state
from tests.differential.steps import DifferenceError
from tests.differential.values import DUCKDB_CONFIG, create_batch

KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"
INGEST_MODES = ("append", "create", "create_append", "replace")
# Documented refusals of what DuckDB accepts. They must have no effect.
REFUSALS = re.compile(r"partitioned|partition of|cannot be partitioned|cannot partition")


def get_grpc_code(error):
    match = re.search(r"\((\w+); \w+", str(error))
    return match[1] if match else None


def run_sql(connection, sql, has_rows=True, key=None):
    with connection.cursor() as cursor:
        statement = cursor.adbc_statement
        if key:
            statement.set_options(**{KEY_OPTION: key})
        statement.set_sql_query(sql)
        if not has_rows:
            statement.execute_update()
            return []
        stream, _ = statement.execute_query()
        table = pa.RecordBatchReader.from_stream(stream).read_all()
        return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


class Executor:
    """The cluster's database must be empty."""

    def __init__(self, cluster, timeout_seconds):
        self.cluster, self.timeout_seconds = cluster, timeout_seconds
        self.counts = collections.Counter()
        self.directory = tempfile.TemporaryDirectory(dir=cluster.directory)
        self.database = self.reference = self.gateway = self.holder = None
        self.is_in_transaction, self.hold_seconds = False, 0
        self.key_prefix, self.keyed_writes = uuid.uuid4().hex, {}
        # The highest value of each sequence that a committed statement has used or returned.
        self.sequence_values, self.uncommitted_sequence_values = {}, {}
        # The gateway's rows of the tables with volatile columns, by query, until the next write.
        self.observed_rows = {}
        self.reconnect()

    def close(self):
        for connection in (self.gateway, *(self.holder or ()), self.reference, self.database):
            with contextlib.suppress(adbc_driver_manager.Error, duckdb.Error):
                if connection is not None:
                    connection.close()
        self.gateway = self.holder = self.reference = self.database = None
        self.is_in_transaction, self.uncommitted_sequence_values = False, {}

    def reconnect(self):
        """Ends all sessions. Embedded DuckDB restarts from a checkpoint, without a WAL."""
        self.close()
        path = f"{self.directory.name}/{self.cluster.endpoints.database}.duckdb"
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

    def run_step(self, step):
        self.counts[step.kind] += 1
        if step.observe and not self.is_in_transaction:
            self.observe_volatile_columns()
        if step.kind in ("kill_engine", "kill_gateway"):
            self.kill_process(step.kind)
        elif step.kind == "seal":
            self.check_snapshot()
        else:
            self.observed_rows = {}
            self.counts["statements"] += 1
            if step.kind == "begin":
                self.begin_transaction()
            elif step.kind in ("commit", "rollback"):
                self.end_transaction(step.kind)
            elif step.kind == "hold":
                self.hold_seconds = step.hold_seconds
                self.hold_transaction(step.sql)
            elif step.kind in ("release", "abandon"):
                self.release_transaction(step.kind == "release")
            else:
                self.run_statement(step)

    # Faults

    def kill_process(self, kind):
        name = self.cluster.get_active_gateway()
        if kind == "kill_gateway":
            self.cluster.restart_process(name)
        else:
            engines = self.cluster.get_process_tree(name)[1:]
            for engine in engines:
                with contextlib.suppress(psutil.NoSuchProcess):
                    engine.send_signal(signal.SIGKILL)
            wait_until(lambda: not any(map(psutil.Process.is_running, engines)), "exit", 60, 0.005)
        self.counts["failovers"] += 1
        self.reconnect()

    def send_with_crash(self, step, batch):
        """Kills the gateway inside the write, and repeats the write with the same key."""
        self.reconnect()
        name = self.cluster.get_active_gateway()
        trigger = self.cluster.arm_crash_point(name, step.crash_point, "kill")
        key = step.key or uuid.uuid4().hex
        result = self.send_statement(step, batch, key)
        try:
            trigger.unlink()
            return result
        except FileNotFoundError:
            self.cluster.restart_process(name)
            self.counts["failovers"] += 1
            self.reconnect()
            return self.send_statement(step, batch, key) if result[1] else result

    # Statements

    def send_statement(self, step, batch, key):
        """Returns the rows and the error."""
        key = key and f"{self.key_prefix}-{key}"
        try:
            if batch is None:
                return run_sql(self.gateway, step.sql, step.kind in ("query", "nextval"), key), None
            batches = batch.to_batches(-(-len(batch) // step.batch_count) or None)
            stream = pa.RecordBatchReader.from_batches(batch.schema, batches)
            with self.gateway.cursor() as cursor:
                if key:
                    cursor.adbc_statement.set_options(**{KEY_OPTION: key})
                if step.mode in INGEST_MODES:
                    cursor.adbc_ingest(step.name, stream, step.mode, db_schema_name=step.schema)
                else:
                    markers = ", ".join("?" * batch.num_columns)
                    cursor.executemany(f"{format_insert(step, batch)} VALUES ({markers})", stream)
            return [], None
        except (adbc_driver_manager.Error, OSError, pa.ArrowException) as error:
            return [], error

    def run_reference(self, step, batch):
        """Returns the rows and the error. A script or an ingest is one transaction."""
        reference, rows = self.reference, []
        try:
            if not self.is_in_transaction:
                reference.begin()
            if batch is None:
                rows = reference.execute(step.sql).fetchall()
            elif step.mode in INGEST_MODES:
                target = format_target(step)
                if step.mode != "append":
                    verb = {"replace": "OR REPLACE TABLE", "create_append": "TABLE IF NOT EXISTS"}
                    create = verb.get(step.mode, "TABLE")
                    reference.execute(f"CREATE {create} {target} AS FROM batch LIMIT 0")
                reference.execute(f"INSERT INTO {target} BY NAME FROM batch")
            else:
                for index in range(len(batch)):
                    source = f"FROM batch LIMIT 1 OFFSET {index}"
                    reference.execute(f"{format_insert(step, batch)} {source}")
            if not self.is_in_transaction:
                reference.commit()
            return rows, None
        except duckdb.Error as error:
            with contextlib.suppress(duckdb.TransactionException):
                reference.rollback()
            return [], error

    def run_statement(self, step):
        batch = create_batch(step) if step.kind == "ingest" else None
        key = None if self.is_in_transaction else step.key
        if step.crash_point and not self.is_in_transaction and not self.holder:
            rows, error = self.send_with_crash(step, batch)
        else:
            with self.limit_hold():
                rows, error = self.send_statement(step, batch, key)
        if error and (
            get_grpc_code(error) in ("Unavailable", "Internal")
            or getattr(error, "status_code", None) == AdbcStatusCode.TIMEOUT
        ):
            # A bug of DuckDB that also occurs in the embedded one may end the engine.
            if not isinstance(self.run_reference(step, batch)[1], duckdb.InternalException):
                raise DifferenceError("outage", error)
            self.counts["internal_errors"] += 1
            return self.reconnect()
        if key in self.keyed_writes:
            return self.check_repeated_key(step, batch, error)
        if error and self.is_refusal(step, error):
            self.counts["refusals"] += 1
            return self.abort_transaction("rollback")
        if step.kind == "partition":
            return None
        expected_rows, expected_error = self.run_reference(step, batch)
        if error and not expected_error:
            raise DifferenceError("unexpected error", error)
        if expected_error:
            self.counts["errors"] += 1
            # An ingest in a transaction may fail as late as the commit.
            is_deferred = batch is not None and self.is_in_transaction
            if not error and (not is_deferred or self.abort_transaction("commit")):
                raise DifferenceError("missing error", expected_error)
            # A commit after a failed script must have no effect.
            return self.abort_transaction("commit" if "; " in step.sql else "rollback")
        if key:
            self.keyed_writes[key] = (step, batch)
        if step.kind == "nextval":
            self.record_sequence_values(step.name, [value for value, *_ in rows])
        elif step.kind == "query":
            state.compare_rows("result", "the result", expected_rows, rows)
        return None

    def is_refusal(self, step, error):
        is_blocked = self.holder and get_grpc_code(error) == "Aborted"
        return is_blocked or step.kind == "partition" or REFUSALS.search(str(error))

    def check_repeated_key(self, step, batch, error):
        first_step, first_batch = self.keyed_writes[step.key]
        if step.sql == first_step.sql and error:
            raise DifferenceError("repeated key", error)
        is_equal = batch is not None and str(batch.to_string(preview_cols=99)) == str(
            first_batch.to_string(preview_cols=99)
        )
        if step.sql != first_step.sql and not is_equal and not error:
            raise DifferenceError("reused key", "a write with other values was acknowledged")

    def record_sequence_values(self, name, values):
        used_values = (self.sequence_values, self.uncommitted_sequence_values)
        highest_value = max(entries.get(name, 0) for entries in used_values)
        if values and (min(values) <= highest_value or len(set(values)) < len(values)):
            raise DifferenceError("sequence", f"{name} returned {values} after {highest_value}")
        used_values[self.is_in_transaction][name] = max([highest_value, *values])

    # Transactions

    def begin_transaction(self):
        if not self.is_in_transaction:
            self.gateway.adbc_connection.set_autocommit(False)
            self.reference.begin()
            self.is_in_transaction = True

    def end_gateway_transaction(self, verb):
        """Returns the error, after which the driver cannot use its connection."""
        self.is_in_transaction, self.uncommitted_sequence_values = False, {}
        try:
            with self.limit_hold():
                getattr(self.gateway.adbc_connection, verb)()
        except adbc_driver_manager.Error as error:
            return error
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
            sequence_values = self.uncommitted_sequence_values
            error = self.end_gateway_transaction(verb)
            if self.finish_reference(self.reference, verb, error):
                self.sequence_values |= sequence_values
            if error:
                self.reopen_session()

    def finish_reference(self, reference, verb, error):
        """Returns whether both transactions have committed."""
        if error and self.holder and get_grpc_code(error) == "Aborted":
            self.counts["refusals"] += 1
            verb, error = "rollback", None
        try:
            getattr(reference, verb)()
        except duckdb.TransactionException as expected_error:
            if not error:
                raise DifferenceError("missing error", expected_error) from None
            return False
        if error:
            raise DifferenceError("unexpected error", error)
        return verb == "commit"

    def hold_transaction(self, sql):
        """Opens a second transaction, which uses no table of the other statements."""
        if self.holder or self.is_in_transaction:
            return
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

    # Comparisons

    def observe_volatile_columns(self):
        queries = [
            f"SELECT {state.format_row(columns)} FROM {name}"
            for name, columns in state.list_columns(self.database).items()
            if columns != state.select_stable(columns)
        ]
        if queries and not self.observed_rows:
            try:
                with self.connect_gateway() as connection:
                    self.observed_rows = {query: run_sql(connection, query) for query in queries}
            except (adbc_driver_manager.Error, OSError) as error:
                raise DifferenceError("unexpected error", error) from None

    def check_snapshot(self):
        try:
            seal = self.cluster.run_cli_json("seal", timeout_seconds=self.timeout_seconds)
        except (CommandError, subprocess.TimeoutExpired) as error:
            raise DifferenceError("outage", error) from None
        path = self.cluster.endpoints.get_database_path(seal["snapshot_id"])
        try:
            with duckdb.connect(str(path), read_only=True, config=DUCKDB_CONFIG) as snapshot:
                snapshot.execute("SET TimeZone = 'UTC'")
                state.compare_databases(self.database, snapshot)
                for query, rows in self.observed_rows.items():
                    state.compare_rows("volatile", query, rows, snapshot.execute(query).fetchall())
                self.check_serial_columns(snapshot)
        except duckdb.Error as error:
            raise DifferenceError("unreadable snapshot", error) from None

    def check_serial_columns(self, snapshot):
        values = collections.defaultdict(list)
        for table, columns in state.list_columns(self.database).items():
            for name in (name for name, _ in columns if name.startswith("serial_")):
                rows = snapshot.execute(f"SELECT {name} FROM {table} WHERE {name} > 0").fetchall()
                values[name.split("_")[1]] += [value for (value,) in rows]
        for name, stored in values.items():
            state.compare_rows("sequence", f"the values of {name}", list(set(stored)), stored)
            self.sequence_values[name] = max([self.sequence_values.get(name, 0), *stored])


def format_target(step):
    return f"{step.schema}.{step.name}" if step.schema else step.name


def format_insert(step, batch):
    return f"{step.mode} {format_target(step)} ({', '.join(batch.column_names)})"
