"""Compares a new snapshot with embedded DuckDB, and with what the gateway has shown."""

import collections
import subprocess

import adbc_driver_manager
import duckdb

from harness import CommandError
from tests.differential import state
from tests.differential.sessions import run_sql
from tests.differential.steps import DifferenceError
from tests.differential.values import DUCKDB_CONFIG

FORKED_SEALS = "pagelayer_gateway_forked_seals_total"


class SnapshotChecker:
    def __init__(self, sessions):
        self.sessions = sessions
        # The gateway's rows of the tables with volatile columns, by query, until the next write.
        self.observed_rows = {}

    def observe_volatile_columns(self):
        queries = [
            f"SELECT {state.format_row(columns)} FROM {name}"
            for name, columns in state.list_columns(self.sessions.database).items()
            if columns != state.select_stable(columns)
        ]
        if queries and not self.observed_rows:
            try:
                with self.sessions.connect_gateway() as connection:
                    self.observed_rows = {query: run_sql(connection, query) for query in queries}
            except (adbc_driver_manager.Error, OSError) as error:
                raise DifferenceError("unexpected error", error) from None

    def count_forked_seals(self):
        cluster = self.sessions.cluster
        return cluster.sum_metric(FORKED_SEALS, cluster.get_active_gateway())

    def check_snapshot(self):
        fork_count = self.count_forked_seals() if self.sessions.holder else None
        try:
            seal = self.sessions.cluster.run_cli_json(
                "seal", timeout_seconds=self.sessions.timeout_seconds
            )
        except (CommandError, subprocess.TimeoutExpired) as error:
            raise DifferenceError("outage", error) from None
        if fork_count is not None and self.count_forked_seals() > fork_count:
            self.sessions.counts["forked_seals"] += 1
        path = self.sessions.cluster.endpoints.get_database_path(seal["snapshot_id"])
        if wal_paths := list(path.parent.glob("*.wal*")):
            raise DifferenceError("wal", f"the snapshot has {wal_paths}")
        try:
            with duckdb.connect(str(path), read_only=True, config=DUCKDB_CONFIG) as snapshot:
                snapshot.execute("SET TimeZone = 'UTC'")
                state.compare_databases(self.sessions.database, snapshot)
                for query, rows in self.observed_rows.items():
                    state.compare_rows("volatile", query, rows, snapshot.execute(query).fetchall())
                self.check_serial_columns(snapshot)
        except duckdb.Error as error:
            raise DifferenceError("unreadable snapshot", error) from None

    def check_serial_columns(self, snapshot):
        values = collections.defaultdict(list)
        for table, columns in state.list_columns(self.sessions.database).items():
            for name in (name for name, _ in columns if name.startswith("serial_")):
                rows = snapshot.execute(f"SELECT {name} FROM {table} WHERE {name} > 0").fetchall()
                values[name.split("_")[1]] += [value for (value,) in rows]
        for name, stored in values.items():
            state.compare_rows("sequence", f"the values of {name}", list(set(stored)), stored)
            self.sessions.sequence_values[name] = max(
                [self.sessions.sequence_values.get(name, 0), *stored]
            )
