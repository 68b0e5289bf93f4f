"""Combines statements, transactions, seals and faults into a program."""

import contextlib
import dataclasses
from random import Random

import duckdb

from tests.crash_points import find_crash_points
from tests.differential import definitions, values, writes
from tests.differential.chooser import Chooser
from tests.differential.steps import LONG_CONDITION, Step

SETUP = (
    "CREATE SCHEMA ops; CREATE SEQUENCE s0; CREATE TABLE held AS SELECT 0::BIGINT AS id; "
    "CREATE TYPE level AS ENUM('low', 'high'); CREATE TYPE ops.level AS ENUM('high', 'low'); "
    "CREATE TYPE code AS INTEGER; CREATE TYPE ops.code AS VARCHAR; "
    "CREATE MACRO scale(x) AS x * 10; CREATE MACRO ops.scale(x) AS x * 20; "
    "CREATE MACRO shift(x) AS x + 1; CREATE TABLE log_0 (id BIGINT, c0 TIMESTAMPTZ); "
    "CREATE VIEW view_a AS FROM log_0"
)
MAX_TABLE_COUNT = 7
CRASH_POINTS = find_crash_points("append", "apply", "statement", "commit")
STAGING_CRASH_POINTS = find_crash_points("staging")


class Generator:
    """Reads the catalog of `executor`, which must run each step before it takes the next."""

    def __init__(self, seed, executor, excluded_names=(), stages_loads=False):
        self.random, self.executor, self.stages_loads = Random(seed), executor, stages_loads
        self.chooser = Chooser(self.random, executor)
        # Each program favors other statements. With little DDL, the WAL grows long.
        definition_share = self.random.choice([0.1, 0.5, 1.0])
        self.weights = {
            function: weight * share * self.random.choice([0.2, 1, 1, 3])
            for module, share in [(definitions, definition_share), (writes, 1)]
            for function, weight in module.WEIGHTS.items()
        }
        self.scenario_weights = {
            self.generate_statement: 100,
            self.generate_session_change: 7,
            self.generate_script: 5,
            self.generate_transaction: 6,
            self.generate_repeated_key: 2,
            self.generate_crash: 0.8,
            self.generate_timeout: 1.5,
            self.generate_failover: 3,
            self.generate_seal: 1.5,
            self.generate_held_transaction: 1.5,
            self.generate_large_ingest: 0.12,
            self.generate_typed_ingests: 1.5,
            self.generate_triggered_ingest: 0.7,
            self.generate_uncommitted_nextval: 0.5,
            self.generate_zero_updates: 0.4,
            self.generate_long_query: 1.5,
            self.generate_staged_load: 8 * stages_loads,
            self.generate_partitioning: self.random.choice([0, 1, 5]),
        }
        for weights in (self.weights, self.scenario_weights):
            weights |= {function: 0 for function in weights if function.__name__ in excluded_names}

    def generate_program(self, statement_count):
        if self.stages_loads:
            yield Step("stage_loads")
        yield Step("sql", SETUP)
        for _ in range(3):
            yield self.create_step({definitions.create_table: 1})
        while self.executor.counts["statements"] < statement_count:
            # IndexError means that the catalog has no object of the required kind.
            with contextlib.suppress(IndexError):
                yield from self.choose_weighted(self.scenario_weights)()
        yield from self.generate_failover()
        yield Step("seal", observe=True)

    def choose_weighted(self, weights):
        return self.random.choices(list(weights), list(weights.values()))[0]

    def create_step(self, weights=None, kinds=("sql", "query", "nextval", "ingest")):
        for _ in range(100):
            function = self.choose_weighted(weights or self.weights)
            table_count = len(self.chooser.list_tables())
            if table_count == 0:
                function = definitions.create_table
            elif function is definitions.create_table and table_count >= MAX_TABLE_COUNT:
                function = definitions.drop_table
            with contextlib.suppress(IndexError):
                step = function(self.chooser)
                step = Step("sql", step) if isinstance(step, str) else step
                if step.kind in kinds and is_valid(step):
                    return step
        raise IndexError(f"no statement of the kinds {kinds} fits the catalog")

    def create_script(self):
        statements = [self.create_step(kinds=["sql"]).sql for _ in range(self.random.randint(2, 4))]
        if self.random.random() < 0.2:
            statements.append(self.chooser.choose("DELETE FROM missing", "SELECT error('failed')"))
        return Step("sql", "; ".join(statements))

    def generate_statement(self):
        yield self.create_step()

    def generate_session_change(self):
        yield writes.change_session(self.chooser)

    def generate_partitioning(self):
        table = self.chooser.choose_table()
        yield writes.partition_table(self.chooser, table)
        if self.random.random() < 0.4:
            # The seal starts a new partition.
            yield Step("seal")
            yield writes.insert_own_rows(self.chooser, table)

    def generate_script(self):
        yield self.create_script()

    def generate_transaction(self):
        yield Step("begin")
        for _ in range(self.random.randint(1, 6)):
            draw = self.random.random()
            with contextlib.suppress(IndexError):
                is_script = draw < self.scenario_weights[self.generate_script] / 50
                yield self.create_script() if is_script else self.create_step()
            if draw > 0.96:
                yield Step(self.chooser.choose("seal", "seal", "seal", "kill_engine"))
            if not self.executor.is_in_transaction:
                return
        yield Step(self.chooser.choose("commit", "commit", "commit", "rollback"))

    def generate_held_transaction(self):
        _, sequence = self.chooser.choose_sequence()
        sql = self.chooser.choose(
            "SELECT count(*) FROM main.held",
            "UPDATE main.held SET id = id + 1",
            f"INSERT INTO main.held SELECT sign(nextval('{sequence}'))",
        )
        yield Step("hold", sql, hold_seconds=self.chooser.choose(*[0.5] * 9, 7))
        # DDL may wait several seconds for the held transaction.
        for _ in range(self.random.randint(1, 5)):
            with contextlib.suppress(IndexError):
                yield self.create_step(None if self.random.random() < 0.2 else writes.WEIGHTS)
        if self.random.random() < 0.1:
            yield Step("sql", f"DROP SEQUENCE {sequence}")
        yield Step("seal", observe=self.random.random() < 0.5)
        # A second blocked seal continues from the first one's state.
        if self.random.random() < 0.5:
            for _ in range(3):
                with contextlib.suppress(IndexError):
                    yield self.create_step(writes.WEIGHTS)
            yield Step("seal", observe=self.random.random() < 0.5)
        yield Step(self.chooser.choose("release", "abandon", "kill_engine", "kill_gateway"))
        if self.random.random() < 0.5:
            yield Step("seal")

    def generate_repeated_key(self):
        step = self.create_step({writes.ingest_rows: 3, writes.insert_values: 1}, ["ingest", "sql"])
        step = dataclasses.replace(step, key=self.chooser.create_name("key"))
        yield step
        if self.random.random() < 0.1:
            yield from self.generate_failover()
        yield dataclasses.replace(step, batch_count=self.chooser.choose(1, 2))
        yield dataclasses.replace(step, sql=step.sql.replace("range + ", "1 + range + ", 1))

    def generate_crash(self):
        step = self.create_step(kinds=["sql", "ingest"])
        yield dataclasses.replace(step, crash_point=self.random.choice(CRASH_POINTS))

    def generate_timeout(self):
        """A short timeout interrupts the statement itself. Neither kind may leave an effect."""
        step = self.create_step(kinds=["sql"])
        yield dataclasses.replace(step, timeout_ms=self.chooser.choose(1, 3, 10, 100))
        if self.random.random() < 0.3:
            yield from self.generate_failover()

    def generate_long_query(self):
        table = self.chooser.choose_table()
        path = f"{table.schema}.{table.name}"
        source = self.chooser.select_rows(table, table.writable_columns)
        query = f"FROM ({source}) WHERE {LONG_CONDITION} ORDER BY id"
        sql = self.chooser.choose(
            *[f"INSERT INTO {path} BY NAME {query}"] * 2,
            # The row order of a log table is compared, and DuckDB defines none for an upsert.
            *[f"INSERT OR REPLACE INTO {path} BY NAME {query}"] * ("log_" not in table.name),
            f"CREATE OR REPLACE TABLE {path} AS {query}",
            f"CREATE TABLE {table.schema}.{definitions.create_table_name(self.chooser)} AS {query}",
        )
        yield Step("sql", sql, is_long=True)
        if self.random.random() < 0.3:
            yield from self.generate_failover()

    def generate_staged_load(self):
        """A plain table is staged only if the load has at least as many rows."""
        table = self.chooser.choose_table()
        step = writes.ingest_rows(self.chooser, table, 40)
        if not is_valid(step):
            return
        # The staging table replaces the table, so it needs its comments.
        if self.random.random() < 0.3:
            target = self.chooser.choose(f"TABLE {table.path}", f"COLUMN {table.path}.id")
            yield Step("sql", f"COMMENT ON {target} IS 'staged'")
        if self.random.random() < 0.2:
            step = dataclasses.replace(step, crash_point=self.random.choice(STAGING_CRASH_POINTS))
        yield step
        if self.random.random() < 0.2:
            yield from self.generate_failover()

    def generate_failover(self):
        is_checked = self.random.random() < 0.5
        kind = self.chooser.choose("kill_engine", "kill_engine", "kill_gateway")
        yield Step(kind, observe=is_checked and self.random.random() < 0.8)
        if is_checked:
            yield Step("seal")
        with contextlib.suppress(IndexError):
            name, path = self.chooser.choose_sequence()
            if self.random.random() < 0.5:
                yield Step("nextval", f"SELECT nextval('{path}')", name)

    def generate_seal(self):
        yield Step("seal", observe=self.random.random() < 0.5)

    def generate_uncommitted_nextval(self):
        """No commit logs the value that the client has seen."""
        name, path = self.chooser.choose_sequence()
        step = Step("nextval", f"SELECT nextval('{path}')", name)
        yield from [Step("begin"), step]
        if self.random.random() < 0.5:
            yield Step("rollback")
        yield from [Step("kill_engine"), step]

    def generate_zero_updates(self):
        """DuckDB's own result is undefined, so the column is compared as a volatile one."""
        path = f"main.{self.chooser.create_name('table_')}"
        value = "['0.0', '-0.0', '1', NULL][1 + floor(random() * 4)::INT]::DOUBLE"
        query = f"SELECT range AS id, {value} AS volatile_0 FROM range(40)"
        yield Step("sql", f"CREATE TABLE {path} AS {query}")
        yield Step("sql", "; ".join([f"UPDATE {path} SET volatile_0 = {value}"] * 2))
        yield from [Step("kill_engine", observe=True), Step("seal")]
        yield Step("sql", f"DROP TABLE {path}")

    def generate_typed_ingests(self):
        """One column, so that its type alone selects the path."""
        name, type_name = self.chooser.create_name("log_"), self.chooser.choose_rare_type()
        yield Step("sql", f"CREATE TABLE main.{name} (id BIGINT, c0 {type_name})")
        table = self.chooser.find_table(name)
        for _ in range(4):
            step = writes.ingest_rows(self.chooser, table, 2)
            if is_valid(step):
                yield step
        yield writes.query_table(table)
        yield Step("sql", f"DROP TABLE {table.path}")

    def generate_triggered_ingest(self):
        """The trigger reads and writes a table that has unapplied appends."""
        table, other = self.chooser.choose_table(), self.chooser.choose_table()
        yield Step("sql", definitions.create_trigger(self.chooser, table, other, "AFTER INSERT"))
        for target in (other, table):
            step = writes.ingest_rows(self.chooser, target, 2)
            if is_valid(step):
                yield step
        yield writes.query_table(other)

    def generate_large_ingest(self):
        """Fills a row group, or exceeds the size limit of the append path."""
        table = self.chooser.choose_table()
        step = writes.ingest_rows(self.chooser, table, self.chooser.choose(3000, 125_000, 300_000))
        if is_valid(step):
            yield step
            yield self.create_step({writes.insert_values: 1, writes.ingest_rows: 1})
            if self.random.random() < 0.5:
                yield Step(self.chooser.choose("seal", "kill_engine"))
            first_id = self.chooser.next_id
            sql = f"DELETE FROM {table.schema}.{table.name} WHERE id > {first_id} AND id % 9973 > 0"
            yield Step("sql", sql)


def is_valid(step):
    """Returns whether the batch of an ingest can be built."""
    try:
        return step.kind != "ingest" or values.create_batch(step) is not None
    except duckdb.Error:
        return False
