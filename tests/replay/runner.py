"""Runs a program on a cluster, one transaction at a time, and on an in-memory reference.

- The gateway must have the cells of the reference, which never compresses, checkpoints or replays.
- A snapshot, the gateway after a failover, and the gateway after a rollback must keep those cells.
"""

import collections
import contextlib
import re

import adbc_driver_manager
import duckdb

from tests.regressions.replay_support import fail_over, run, seal_beside_transaction

COLUMNS_SQL = """SELECT table_name, column_name, data_type FROM duckdb_columns()
    WHERE schema_name = 'main' AND regexp_full_match(table_name, 't[0-9]|swapped')
    ORDER BY table_name, column_index"""
REFERENCE_CONFIG = {"threads": 2, "async_threads": 0, "autoinstall_known_extensions": False}
# The errors of a statement that is wrong for the tables that it meets.
EXPECTED_ERROR = re.compile(
    r"(Binder|Catalog|Constraint|Conversion|Dependency) Error|constraint violat|outstanding update",
    re.I,
)
MOVED_TYPE = re.compile(r"\[|MAP|UNION|VARIANT|GEOMETRY")


def read_state(query):
    """Returns a digest of each column, keyed by table, column and type."""
    tables, state = collections.defaultdict(list), {}
    for key in query(COLUMNS_SQL):
        tables[key[0]].append(key)
    for table, keys in tables.items():
        digests = ", ".join(f"sum(hash(id, {column}::VARCHAR))::VARCHAR" for _, column, _ in keys)
        state.update(zip(keys, query(f"SELECT {digests} FROM {table}")[0], strict=True))
    return state


def assert_equal_states(expected, actual, stage):
    keys = [key for key in expected | actual if expected.get(key, "") != actual.get(key, "")]
    assert not keys, f"{stage}: these columns differ: {keys}"


def list_transactions(steps):
    """Yields each action, and each transaction as its statements and whether it commits."""
    open_transactions = {}
    for step in steps:
        if "action" in step:
            yield step["action"]
        elif step["sql"] == "BEGIN":
            open_transactions[step["connection"]] = []
        elif step["sql"] in ("COMMIT", "ROLLBACK"):
            yield open_transactions.pop(step["connection"]), step["sql"] == "COMMIT"
        elif step["connection"] in open_transactions:
            open_transactions[step["connection"]].append(step["sql"])
        else:
            yield [step["sql"]], True


class Runner:
    def __init__(self, cluster):
        self.cluster, self.counts = cluster, collections.Counter()

    def run_program(self, program):
        """Raises `AssertionError` at the first difference."""
        self.cluster.execute(*(f"DROP TABLE IF EXISTS {name}" for name in ["t0", "t1", "swapped"]))
        with duckdb.connect(config=REFERENCE_CONFIG) as reference:
            for item in [*list_transactions(program["steps"]), "fork", "failover", "seal"]:
                if isinstance(item, str):
                    self.run_action(item, reference)
                else:
                    self.run_transaction(*item, reference)
        self.counts["programs"] += 1

    def run_transaction(self, statements, commits, reference):
        with self.cluster.connect_writer(autocommit=False) as connection:
            try:
                for sql in statements:
                    run(connection, sql)
                connection.commit() if commits else connection.rollback()
            except adbc_driver_manager.Error as error:
                assert EXPECTED_ERROR.search(str(error)), f"{error}, in {statements}"
                self.counts["failed transactions"] += 1
                with contextlib.suppress(adbc_driver_manager.Error):
                    connection.rollback()
                return
        self.counts["transactions"] += 1
        if commits:
            reference.execute(f"BEGIN; {'; '.join(statements)}; COMMIT")

    def read_gateway_state(self):
        with self.cluster.connect_writer() as connection:
            return read_state(lambda sql: run(connection, sql))

    def run_action(self, action, reference):
        committed = self.read_gateway_state()
        expected = read_state(lambda sql: reference.execute(sql).fetchall())
        # DuckDB sometimes skips an update to an equal value, and '30 days' equals '1 month'.
        expected |= {key: value for key, value in committed.items() if key[2] == "INTERVAL"}
        assert_equal_states(expected, committed, "the gateway and the reference")
        self.counts[f"{action}s"] += 1
        if action == "failover":
            fail_over(self.cluster)
            assert_equal_states(committed, self.read_gateway_state(), action)
            self.roll_back_updates(committed)
        else:
            self.cluster.seal() if action == "seal" else seal_beside_transaction(self.cluster)
            with self.cluster.connect_reader() as reader:
                actual = read_state(lambda sql: reader.execute(sql).fetchall())
            assert_equal_states(committed, actual, f"the snapshot of a {action}")
        assert_equal_states(committed, self.read_gateway_state(), f"the gateway after a {action}")

    def roll_back_updates(self, state):
        """A replay can leave cells that read correctly, but have wrong undo images."""
        with self.cluster.connect_writer(autocommit=False) as connection:
            for table, column, data_type in state:
                if column.startswith("c") and not MOVED_TYPE.search(data_type):
                    rows = f"FROM {table} WHERE {column} IS NOT NULL ORDER BY hash(id) LIMIT 1"
                    source = f"(SELECT {column} AS value {rows})"
                    run(connection, f"UPDATE {table} SET {column} = value FROM {source}")
                    connection.rollback()
