"""No sealed snapshot has a WAL, also while a transaction blocks the checkpoint (I18)."""

import contextlib
import random
import re
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.crash_points import find_crash_points

FORKED_SEALS = "pagelayer_gateway_forked_seals_total"
SETUP = """
CREATE TABLE blocker AS SELECT 0 AS value;
CREATE TABLE events (id BIGINT, note VARCHAR);
CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT);
CREATE INDEX totals_by_total ON totals (total);
INSERT INTO totals SELECT range, 0 FROM range(300000)
"""
STATE = """
SELECT count(*), sum(hash(id, note, position)) FROM (SELECT *, row_number() OVER () AS position FROM events)
UNION ALL SELECT count(*), sum(hash(id, total)) FROM totals
UNION ALL SELECT count(*), sum(id) FROM totals WHERE total = 2
"""  # noqa: E501


class Writer:
    """Writes to the cluster and to embedded DuckDB."""

    def __init__(self, cluster):
        self.cluster, self.reference, self.row_count = cluster, duckdb.connect(), 0
        self.execute(SETUP)
        cluster.seal()

    def execute(self, sql):
        self.cluster.run_cli("sql", sql)
        self.reference.execute(sql)

    def append_rows(self, row_count, table_name="events"):
        ids = pa.array(np.arange(row_count) + self.row_count)
        rows = pa.table({"id": ids, "note": ids.cast(pa.string())})
        self.row_count += row_count
        with (
            self.cluster.connect_writer() as connection,
            connection.cursor() as cursor,
        ):
            cursor.adbc_ingest(table_name, rows, "append")
        self.reference.from_arrow(rows).insert_into(table_name)

    def write_round(self, number):
        """Changes rows by their ids, and writes both blocks and WAL entries."""
        self.append_rows(70_000)
        self.append_rows(70_000)
        self.execute(f"DELETE FROM events WHERE id % 7 = {number} OR id < {number * 130_000}")
        self.execute(f"INSERT OR REPLACE INTO totals SELECT range * 41, {number} FROM range(9000)")
        self.append_rows(100)

    def check_snapshot(self, query=STATE):
        snapshot_id = self.cluster.seal()
        path = self.cluster.endpoints.get_database_path(snapshot_id)
        assert not path.with_name(f"{path.name}.wal").exists()
        assert self.cluster.query(query, snapshot_id) == self.reference.execute(query).fetchall()
        return snapshot_id


@contextlib.contextmanager
def block_checkpoints(cluster):
    connection = cluster.connect_writer(autocommit=False)
    with connection.cursor() as cursor:
        cursor.execute("UPDATE blocker SET value = value + 1")
    try:
        yield connection
    finally:
        with contextlib.suppress(Error):
            connection.close()


def test_snapshots_beside_an_open_transaction_equal_embedded_duckdb(start_cluster):
    cluster = start_cluster(retention="2s")
    writer = Writer(cluster)
    with block_checkpoints(cluster) as connection:
        for number in range(3):
            writer.write_round(number)
            snapshot_id = writer.check_snapshot()
        assert cluster.query("FROM blocker") == [(0,)]
        assert cluster.seal() == snapshot_id
        assert cluster.sum_metric(FORKED_SEALS, cluster.get_active_gateway()) == 3
        connection.commit()
    writer.write_round(3)
    writer.check_snapshot()
    assert cluster.query("FROM blocker") == [(1,)]
    cluster.run_cli("verify")


@pytest.mark.parametrize("storage_version", ["v2.0.0", "v1.2.0"])
def test_fork_merges_the_updates_of_every_type(start_cluster, storage_version):
    cluster = start_cluster(f"--gateway-arg=--storage-version={storage_version}")
    # Each is a function of `n`, which is 0 to 3 or NULL.
    expressions = [
        *(f"n::{name}" for name in ["BOOLEAN", "TINYINT", "UBIGINT", "HUGEINT", "DECIMAL(4, 1)"]),
        *(f"['0.0', '-0.0', 'nan', '1'][n + 1]::{name}" for name in ["FLOAT", "DOUBLE"]),
        "to_timestamp(n)",
        "md5(n::VARCHAR)::UUID",
        "['a', 'b', 'c', 'd'][n + 1]::ENUM('a', 'b', 'c', 'd')",
        "repeat('é', n * n * 9)",
        "repeat('a', n)::BLOB",
        "if(n = 3, NULL, {'a': nullif(n, 1), 'b': {'c': n::VARCHAR}})",
    ]

    def get_expression(index, seed):
        number = f"nullif(hash(id * 10000 + {seed * 20 + index}) % 5, 4)::INT"
        return re.sub(r"\bn\b", number, expressions[index])

    def select_rows(first_id, row_count):
        values = (f"{get_expression(index, 0)} AS c{index}" for index in range(len(expressions)))
        return (
            f"SELECT id, {', '.join(values)} FROM range({first_id}, {first_id + row_count}) t(id)"
        )

    cluster.execute(
        "CREATE TABLE blocker AS SELECT 0 AS value",
        f"CREATE TABLE a AS SELECT 0 AS extra, * FROM ({select_rows(0, 5000)})",
        f"CREATE TABLE b AS {select_rows(0, 130_000)}",
    )
    cluster.seal()
    definitions = {
        20: "ALTER TABLE a RENAME COLUMN extra TO spare",
        40: "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b",
    }
    query = " UNION ALL ".join(f"SELECT count(*), sum(hash({t}::VARCHAR)) FROM {t}" for t in "ab")
    generator = random.Random(1)
    with block_checkpoints(cluster) as connection:
        for seed in range(1, 61):
            table = generator.choice("ab")
            indexes = generator.sample(range(len(expressions)), 6)
            changes = ", ".join(f"c{index} = {get_expression(index, seed)}" for index in indexes)
            update = f"UPDATE {table} SET {changes} WHERE hash(id + {seed}) % 200 < {seed % 4}**3"
            other_statements = [
                f"INSERT INTO {table} BY NAME {select_rows(seed * 1_000_000, 700)}",
                f"DELETE FROM {table} WHERE id % 97 = {seed}",
            ]
            cluster.execute(f"{generator.choice(other_statements)}; {update}")
            if seed in definitions:
                cluster.execute(definitions[seed])
            if seed % 15 == 0:
                assert cluster.query(query, cluster.seal()) == cluster.execute(query)
            with connection.cursor() as cursor:
                cursor.execute("FROM blocker")
    assert cluster.sum_metric(FORKED_SEALS, cluster.get_active_gateway()) == 4


def test_many_pending_appends_enter_the_fork_and_not_the_wal(start_cluster):
    cluster = start_cluster("--gateway-arg=--wal-limit=1MiB")
    writer, table_names = Writer(cluster), [f"events_{index}" for index in range(6)]
    for name in table_names:
        writer.execute(f"CREATE TABLE {name} AS SELECT range id, '' note FROM range(100000)")
    cluster.seal()
    query = " UNION ALL ".join(STATE.replace("events", name) for name in table_names)
    with block_checkpoints(cluster) as connection:
        cluster.seal()
        for index, name in enumerate(table_names):
            writer.append_rows(110_000 if index else 10, name)
        writer.check_snapshot(query)
        connection.commit()
    writer.check_snapshot(query)


@pytest.mark.parametrize(
    "crash_point", [*find_crash_points("fork"), "seal.before_commit", "seal.after_commit"]
)
def test_failover_recovers_the_files_of_the_main_engine(cluster, crash_point):
    writer, gateway = Writer(cluster), cluster.get_active_gateway()
    with block_checkpoints(cluster), ThreadPoolExecutor() as executor:
        for number in range(2):
            writer.write_round(number)
            writer.check_snapshot()
        writer.write_round(2)
        cluster.arm_crash_point(gateway, crash_point, "kill")
        executor.submit(cluster.run_cli, "seal", check=False)
        cluster.wait_for_process_state(gateway, "exited")
    writer.check_snapshot()
    writer.write_round(3)
    writer.check_snapshot()


def test_transaction_is_cancelled_once_a_fork_exceeds_its_timeout(start_cluster):
    cluster = start_cluster("--gateway-arg=--fork-timeout=1ms")
    writer = Writer(cluster)
    with block_checkpoints(cluster) as connection:
        writer.write_round(0)
        writer.check_snapshot()
        with pytest.raises(Error, match=r"--fork-timeout.*autocommit"):
            connection.commit()
    assert cluster.query("FROM blocker", cluster.seal()) == [(0,)]
