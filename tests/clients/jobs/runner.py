"""Runs a generated job on both connections, and compares its results and tables at each step."""

import contextlib
import dataclasses
import itertools
import re
import sys
import tempfile
import traceback
import uuid
from collections import Counter
from pathlib import Path
from unittest import mock

import duckdb
import pagelayer
import pandas as pd
import polars as pl
import pyarrow as pa
from pagelayer import discovery

from harness import Cluster
from tests.clients.jobs.faults import WORKER, ReplyDroppingProxy, raise_sigint_at
from tests.clients.jobs.generator import COMPARED_TABLES, FRAMES, JobGenerator, generate_rows
from tests.clients.support import LOCAL_CONFIG, connect

STEPS_PER_JOB = 100
MAXIMUM_FAILURES_PER_WORKER = 8
# Each is part of an error message, and of the table of refusals in docs/guide/python.md.
REFUSAL_REASONS = [
    *("may parse this CSV file", "virtual column", "has a collation", "hides a stored table"),
    *(
        "cannot be sent to the gateway",
        "common table expression",
        "cannot call the Python function",
    ),
]
# The gateway's refusal of an INSERT that may read its own rows, in docs/guide/writing.md.
LATE_SCAN_REFUSAL = "can insert rows twice"
TABLES_QUERY = " UNION ALL ".join(
    f"SELECT {index}, typeof(stored_row), stored_row::VARCHAR FROM {table} stored_row"
    for index, table in enumerate(COMPARED_TABLES)
    if table != "archive.items"
)
# A fault leaves these either applied or not, which the tables then show.
FAULT_VERBS = {
    *("SELECT", "FROM", "WITH", "INSERT", "UPDATE", "DELETE", "MERGE", "COPY", "TRUNCATE"),
    *("BEGIN", "COMMIT", "ROLLBACK"),
}


def create_frame(name, rows):
    ids, codes, amounts = map(list, zip(*rows, strict=True))
    constructor = dict(zip(FRAMES, [pd.DataFrame, pa.table, pl.DataFrame], strict=True))[name]
    return constructor({"id": ids, "code": codes, "amount": list(map(float, amounts))})


def write_input_files(directory, generator):
    for index in range(2):
        rows = generate_rows(generator)
        lines = ["id,code,amount", *(",".join(map(str, row)) for row in rows)]
        (directory / f"{index}.csv").write_text("\n".join(lines) + "\n")
        frame = create_frame("pandas_frame", rows)
        frame.to_parquet(directory / f"{index}.parquet")
        frame.to_json(directory / f"{index}.json", orient="records")


class Side:
    """One connection with its own Python variables."""

    def __init__(self, connection, prefix, directory, rows):
        self.connection, self._prefix, self._directory = connection, prefix, directory
        self.observer = connection.cursor()
        connection.create_function("negate_id", lambda value: -value, ["BIGINT"], "BIGINT")
        self._variables = {name: create_frame(name, rows) for name in FRAMES}
        self._variables |= {"con": connection, "create_frame": create_frame}

    def run_step(self, step):
        """Returns the result or the exception."""
        text = step.replace("@", self._prefix).replace("DIR", str(self._directory))
        code = f"repr(con.execute({text!r}).description), sorted(map(repr, con.fetchall()))"
        try:
            return eval(text[2:] if text.startswith("> ") else code, self._variables)
        except (duckdb.Error, KeyboardInterrupt) as error:
            return error

    def read_tables(self, is_in_transaction, has_scratch_table):
        """Outside a transaction another session reads them, and so sees only committed rows."""
        reader = self.connection if is_in_transaction else self.observer
        rows = reader.execute(TABLES_QUERY.replace("@", self._prefix)).fetchall()
        rows += reader.execute("SELECT 'archive', * FROM archive.items").fetchall()
        if has_scratch_table:
            rows += self.connection.execute("SELECT 'scratch', * FROM scratch").fetchall()
        return Counter(rows)


class JobRun:
    def __init__(self, generator, expected, actual, proxy):
        self.counts, self.steps = Counter(), []
        self._generator, self._random, self._proxy = generator, generator.random, proxy
        self._expected, self._actual = expected, actual
        self._is_in_transaction = self._is_session_lost = False

    def run_steps(self, step_count):
        for step in self._generator.generate_setup():
            for side in (self._expected, self._actual):
                if isinstance(result := side.run_step(step), BaseException):
                    raise result
        while len(self.steps) < step_count and not self._is_session_lost:
            step = self._generator.generate_step()
            if self._random.random() < (0.2 if self._is_in_transaction else 0.1):
                ends = ["COMMIT", "COMMIT", "ROLLBACK"]
                step = self._random.choice(ends) if self._is_in_transaction else "BEGIN"
            self._compare_step(step)
            expected, actual = self._read_tables(self._expected), self._read_tables(self._actual)
            assert actual == expected, f"missing {expected - actual}, extra {actual - expected}"
        self.counts.update(statements=len(self.steps), lost_replies=self._proxy.dropped_count)

    def _choose_fault(self, step):
        is_control = step in ("BEGIN", "COMMIT", "ROLLBACK")
        if step.split()[0] not in FAULT_VERBS or self._random.random() > 0.15 + 0.2 * is_control:
            return None, contextlib.nullcontext()
        if self._random.random() < 0.5:
            index = self._random.randrange(2 if is_control else 4)
            return f"lost reply {index}", self._proxy.drop_reply_at(index)
        limits = [("dbapi/session.py", 30), ("dbapi/executor.py", 16)]
        limits += [("pagelayer/cancellation.py", 30), (WORKER, 60)]
        limits += [] if is_control else [("dbapi/router.py", 150)]
        path_part, limit = self._random.choice(limits)
        index = self._random.randrange(12 if is_control else limit)
        return f"signal {index} in {path_part}", raise_sigint_at(index, path_part)

    def _compare_step(self, step):
        fault_name, fault = self._choose_fault(step)
        self.steps.append(f"{step} -- {fault_name}" if fault_name else step)
        dropped_count = self._proxy.dropped_count
        with fault:
            actual = self._actual.run_step(step)
        if isinstance(actual, KeyboardInterrupt) and fault_name is None:
            raise actual
        is_reply_lost = self._proxy.dropped_count > dropped_count
        reasons = [reason for reason in REFUSAL_REASONS if reason in str(actual)]
        if isinstance(actual, duckdb.NotImplementedException) and reasons:
            self.counts.update(["refusals", f"refusal: {reasons[0]}"])
            self._roll_back()
        elif LATE_SCAN_REFUSAL in str(actual) and re.search("UNION ALL.*RETURNING", step):
            self.counts.update(["refusals", f"refusal: {LATE_SCAN_REFUSAL}"])
            self._roll_back()
        elif isinstance(actual, KeyboardInterrupt):
            self.counts["signals"] += 1
            self._adopt_outcome(step)
        elif is_reply_lost and isinstance(actual, duckdb.ConnectionException):
            self._adopt_outcome(step)
        elif is_reply_lost and isinstance(actual, duckdb.TransactionException):
            self._roll_back()
        else:
            self._compare_result(step, actual)
        if is_reply_lost and not self._is_in_transaction:
            self._detect_session_loss()

    def _compare_result(self, step, actual):
        expected = self._expected.run_step(step)
        message = f"expected {expected!r}, got {actual!r}"
        if not isinstance(expected, duckdb.Error):
            assert actual == expected, message
            if step in ("BEGIN", "COMMIT", "ROLLBACK"):
                self._is_in_transaction = step == "BEGIN"
            return
        self.counts["errors_on_both_sides"] += 1
        assert type(actual) is type(expected), message
        self._roll_back()

    def _adopt_outcome(self, step):
        """Gives DuckDB the outcome of a step that may or may not have taken effect."""
        may_have_committed = not (self._is_in_transaction or step == "BEGIN")
        # A repeated commit() raises an error unless the transaction has committed.
        is_applied = step == "COMMIT" and self._actual.run_step("> con.commit() and None") is None
        self._actual.run_step("ROLLBACK")
        self._is_in_transaction = False
        self._detect_session_loss()
        if may_have_committed:
            is_applied = self._read_tables(self._actual) != self._read_tables(self._expected)
        if is_applied:
            self._expected.run_step(step)
        self._expected.run_step("ROLLBACK")

    def _detect_session_loss(self):
        """A connection with a temporary table or view ends at a failed COMMIT, as documented."""
        error = self._actual.run_step("SELECT 1")
        if isinstance(error, pagelayer.SessionLostError) and not self._is_session_lost:
            assert "lost reply" in self.steps[-1], error
            self._is_session_lost = True
            self.counts["lost_sessions"] += 1

    def _roll_back(self):
        if self._is_in_transaction:
            for side in (self._expected, self._actual):
                side.run_step("ROLLBACK")
        self._is_in_transaction = False

    def _read_tables(self, side):
        has_scratch_table = "scratch" in self._generator.tables and not self._is_session_lost
        return side.read_tables(self._is_in_transaction, has_scratch_table)


def run_job(cluster, seed, step_count):
    """Returns counts of the outcomes. A difference raises an exception that lists the steps."""
    generator, prefix = JobGenerator(seed), f"j{uuid.uuid4().hex[:8]}_"
    gateway = discovery.list_gateways(discovery.load_config(cluster.get_writer_config()))[0]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_input_files(directory, generator.random)
        proxy = stack.enter_context(ReplyDroppingProxy(gateway.flight_uri))
        gateways = [dataclasses.replace(gateway, flight_uri=proxy.uri)]
        with mock.patch("pagelayer.dbapi.connection.list_gateways", return_value=gateways):
            connections = [duckdb.connect(config=LOCAL_CONFIG), connect(cluster)]
        rows = generate_rows(generator.random)
        sides = [Side(stack.enter_context(item), prefix, directory, rows) for item in connections]
        run = JobRun(generator, *sides, proxy)
        try:
            run.run_steps(step_count)
        except Exception as error:
            error.add_note("\n".join([f"The steps of seed {seed}:", *run.steps]))
            raise
        return run.counts


def run_jobs(first_seed, seed_stride, statement_count):
    counts, seeds = Counter(), itertools.count(first_seed, seed_stride)
    with Cluster("--gateway-arg=--engine-threads=2", mounts=0, query_services=0) as cluster:
        while (
            counts["statements"] < statement_count
            and counts["failed_jobs"] < MAXIMUM_FAILURES_PER_WORKER
        ):
            try:
                counts += run_job(cluster, seed := next(seeds), STEPS_PER_JOB)
                print(f"seed {seed} has passed", file=sys.stderr, flush=True)
            except Exception:
                print(traceback.format_exc(), file=sys.stderr, flush=True)
                counts["failed_jobs"] += 1
    return counts
