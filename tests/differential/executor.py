"""Runs each step on the gateway and on embedded DuckDB, and raises at the first difference."""

import contextlib
import re
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager
import duckdb
import psutil
import pyarrow as pa
from adbc_driver_manager import AdbcStatusCode

from harness import wait_until
from tests.differential import state
from tests.differential.sessions import KEY_OPTION, Sessions, get_grpc_code, run_sql
from tests.differential.snapshots import SnapshotChecker
from tests.differential.steps import LONG_CONDITION, DifferenceError, Step
from tests.differential.values import connect_scratch, create_batch

INGEST_MODES = ("append", "create", "create_append", "replace")
# Refusals of what DuckDB accepts on a plain table. They must have no effect.
PARTITION_REFUSALS = re.compile(
    r"is partitioned, so (it cannot have (a key|an index or a trigger)|it has no rowid"
    r"|a volatile function or a sample cannot choose its rows|CASCADE cannot drop it"
    r"|a trigger cannot (read|write to) it)"
    r"|is partitioned, and its new definition has a collation inside"
    r"|cannot be partitioned: it (has (a key|an index|a collation inside)|is temporary)"
)
OTHER_REFUSALS = re.compile(
    r"an index or a generated column cannot call scale\(\)|does not store OWNED BY"
)
PATH_COUNTERS = ("long_queries", "staged_loads")


class Executor(Sessions):
    """The cluster's database must be empty."""

    def __init__(self, cluster, timeout_seconds):
        super().__init__(cluster, timeout_seconds)
        self.key_prefix, self.keyed_writes = uuid.uuid4().hex, {}
        self.snapshot_checker = SnapshotChecker(self)

    def run_step(self, step):
        self.counts[step.kind] += 1
        if step.observe and not self.is_in_transaction:
            self.snapshot_checker.observe_volatile_columns()
        if step.kind in ("kill_engine", "kill_gateway"):
            self.kill_process(step.kind)
        elif step.kind == "seal":
            self.snapshot_checker.check_snapshot()
        elif step.kind != "stage_loads":
            self.snapshot_checker.observed_rows = {}
            self.counts["statements"] += 1
            if step.kind == "begin":
                self.begin_transaction()
            elif step.kind == "commit" and step.crash_point and self.is_in_transaction:
                self.commit_with_crash(step.crash_point)
            elif step.kind in ("commit", "rollback"):
                self.end_transaction(step.kind)
            elif step.kind == "hold":
                self.hold_transaction(step.sql, step.hold_seconds)
            elif step.kind in ("release", "abandon"):
                self.release_transaction(step.kind == "release")
            else:
                self.run_statement(step)
            # The gateway ends a session whose temporary table a skipped duplicate has not created.
            if step.crash_point and not self.is_in_transaction:
                self.reopen_session()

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
        self.reopen_session()
        name = self.cluster.get_active_gateway()
        trigger = self.cluster.arm_crash_point(name, step.crash_point, "kill")
        key = step.key or uuid.uuid4().hex
        with self.limit_hold():
            result = self.send_statement(step, batch, key)
        try:
            trigger.unlink()
            return result
        except FileNotFoundError:
            self.cluster.restart_process(name)
            self.counts["failovers"] += 1
            self.counts["crashes_beside_holder"] += bool(self.holder)
            self.reconnect()
            return self.send_statement(step, batch, key) if result[1] else result

    def commit_with_crash(self, crash_point):
        """Kills the gateway inside the commit. A marker row then shows the outcome."""
        # Held transactions add 1 to the ids, so the markers are far apart.
        marker = self.counts["statements"] * 10**6
        self.run_statement(Step("sql", f"INSERT INTO main.held VALUES ({marker})"))
        if not self.is_in_transaction:
            return
        name = self.cluster.get_active_gateway()
        trigger = self.cluster.arm_crash_point(name, crash_point, "kill")
        error = self.end_gateway_transaction("commit", should_resume_autocommit=False)
        try:
            trigger.unlink()
        except FileNotFoundError:
            self.cluster.restart_process(name)
            self.counts.update(["failovers", "crashed_commits"])
            with contextlib.closing(self.connect_gateway()) as connection:
                is_stored = run_sql(connection, f"FROM main.held WHERE id = {marker} LIMIT 1")
            if not (is_stored or error):
                raise DifferenceError("lost commit", crash_point) from None
            self.finish_reference(self.reference, "commit" if is_stored else "rollback", None)
            self.reconnect()
        else:
            self.finish_reference(self.reference, "commit", error)

    def send_with_seals(self, step, key):
        """Only a session without state has its queries moved."""
        self.reopen_session()
        # Without a write since the last snapshot, a seal would interrupt nothing.
        run_sql(self.gateway, "DELETE FROM main.held WHERE false", has_rows=False)
        with ThreadPoolExecutor() as executor:
            result = executor.submit(self.send_statement, step, None, key)
            with contextlib.suppress(TimeoutError):
                return result.result(0.3)
            self.cluster.run_cli("seal", check=False, timeout_seconds=self.timeout_seconds)
            return result.result()

    @contextlib.contextmanager
    def count_paths(self, step):
        """Adds the increase of the gateway's `PATH_COUNTERS` to `counts`."""
        if not step.is_long and not (step.kind == "ingest" and self.counts["stage_loads"]):
            yield
            return
        name = self.cluster.get_active_gateway()
        old_values = self.cluster.get_metrics(name)
        yield
        with contextlib.suppress(OSError):
            values = self.cluster.get_metrics(name)
            for counter in PATH_COUNTERS:
                metric = f"pagelayer_gateway_{counter}_total"
                self.counts[counter] += values.get(metric, 0) > old_values.get(metric, 0)

    # Statements

    def send_statement(self, step, batch, key):
        """Returns the rows and the error."""
        key = key and f"{self.key_prefix}-{key}"
        try:
            if batch is None:
                has_rows = step.kind in ("query", "nextval")
                return run_sql(self.gateway, step.sql, has_rows, key, step.timeout_ms), None
            slices = batch.to_batches(-(-len(batch) // step.batch_count) or None)
            # The driver cannot encode a slice of a union.
            batches = [part.take(pa.arange(0, len(part))) for part in slices]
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
                rows = reference.execute(step.sql.replace(LONG_CONDITION, "true")).fetchall()
                if step.timeout_ms:
                    self.counts["timeouts"] += 1
                    reference.execute("SELECT error('timeout')")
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
        # DuckDB's message can quote the bytes of a BLOB.
        except (duckdb.Error, UnicodeDecodeError) as error:
            with contextlib.suppress(duckdb.TransactionException):
                reference.rollback()
            return [], error

    def run_statement(self, step):
        batch = create_batch(step) if step.kind == "ingest" else None
        key = None if self.is_in_transaction else step.key
        if step.crash_point and not self.is_in_transaction:
            rows, error = self.send_with_crash(step, batch)
        elif step.is_long and not (self.is_in_transaction or self.holder):
            with self.count_paths(step):
                rows, error = self.send_with_seals(step, key)
        else:
            with self.count_paths(step), self.limit_hold():
                rows, error = self.send_statement(step, batch, key)
        if error and (
            get_grpc_code(error) in ("Unavailable", "Internal")
            or getattr(error, "status_code", None) == AdbcStatusCode.TIMEOUT
        ):
            raise DifferenceError("outage", error)
        if key in self.keyed_writes:
            return self.check_repeated_key(step, error)
        if error and self.is_refusal(step, error):
            self.counts["refusals"] += 1
            return self.abort_transaction("rollback")
        if step.kind == "partition" and error:
            raise DifferenceError("unexpected error", error)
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
            # A commit must have no effect after a script has started and failed.
            return self.abort_transaction("commit" if is_script(step.sql) else "rollback")
        if key:
            self.keyed_writes[key] = step
        if step.kind == "nextval":
            self.record_sequence_values(step.name, [value for value, *_ in rows if value])
        elif step.kind == "query":
            state.compare_rows("result", "the result", expected_rows, rows)
        return None

    def is_refusal(self, step, error):
        is_documented = PARTITION_REFUSALS.search(str(error)) or OTHER_REFUSALS.search(str(error))
        if step.kind == "partition" and "there are entries that depend on it" in str(error):
            # Another table's trigger uses the table.
            table_name = step.sql.split()[2].split(".")[-1]
            triggers = self.reference.execute("SELECT sql FROM duckdb_triggers()").fetchall()
            is_documented = any(re.search(rf"\b{table_name}\b", sql) for (sql,) in triggers)
        return is_documented or self.is_blocked_by_holder(error)

    def check_repeated_key(self, step, error):
        first_step = self.keyed_writes[step.key]
        if step.sql == first_step.sql and error:
            raise DifferenceError("repeated key", error)
        if step.sql != first_step.sql and not error:
            raise DifferenceError("reused key", "a write with other values was acknowledged")

    def record_sequence_values(self, name, values):
        highest_value = self.sequence_values.get(name, 0)
        if values and (min(values) <= highest_value or len(set(values)) < len(values)):
            raise DifferenceError("sequence", f"{name} returned {values} after {highest_value}")
        self.sequence_values[name] = max([highest_value, *values])


def is_script(sql):
    """Returns whether `sql` parses into several statements."""
    try:
        return len(connect_scratch().extract_statements(sql)) > 1 and "; " in sql
    except duckdb.Error:
        return False


def format_target(step):
    return f"{step.schema}.{step.name}" if step.schema else step.name


def format_insert(step, batch):
    return f"{step.mode} {format_target(step)} ({', '.join(batch.column_names)})"
