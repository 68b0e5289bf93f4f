"""A transaction begins without the appends of busy tables, and still reads a prefix (I15)."""

import contextlib
import random

import duckdb
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

SKIPPED = "pagelayer_gateway_skipped_applies_total"
APPLIED = "pagelayer_gateway_applied_rows_total"
COPIED = "pagelayer_gateway_copied_rows_total"
BUSY_TABLES = ["events", "positions", "parts"]
SETUP = """
CREATE TABLE events (id BIGINT, note VARCHAR);
CREATE TABLE positions (id BIGINT, note VARCHAR);
CREATE TABLE parts (id BIGINT, note VARCHAR);
CREATE TABLE totals (row_count BIGINT, id_sum HUGEINT);
CREATE TABLE requests (id BIGINT);
CREATE VIEW event_view AS FROM events;
CREATE MACRO count_positions() AS (SELECT count(*) FROM positions);
CREATE TRIGGER add_total AFTER INSERT ON requests FOR EACH STATEMENT
    INSERT INTO totals SELECT count(*), sum(id) FROM events
"""
READS = [
    *(f"SELECT count(*), sum(hash(id, note)) FROM {table}" for table in BUSY_TABLES),
    "SELECT count(*), max(id) FROM event_view",
    "SELECT count_positions()",
    "SELECT count(*) FROM query_table('posi' || 'tions')",
    "PIVOT (SELECT id % 2 AS parity FROM events) ON parity USING count(*)",
    "FROM totals ORDER BY ALL",
]
WRITES = [
    "INSERT INTO totals SELECT count(*), sum(id) FROM positions",
    "INSERT INTO requests VALUES (1)",
    "INSERT INTO events SELECT -id, 'copy' FROM events WHERE id > 0 ORDER BY id DESC LIMIT 2",
    "INSERT INTO positions SELECT -1, 'own' FROM range(3)",
    "INSERT INTO parts SELECT -2, 'own' FROM range(130000)",
    "CREATE OR REPLACE TEMP TABLE copied AS FROM parts",
]


class Workload:
    """Writes to the cluster and to embedded DuckDB."""

    def __init__(self, start_cluster, limit="0"):
        self.cluster = start_cluster(f"--gateway-arg=--transaction-apply-limit={limit}")
        config = {"async_threads": 0, "autoinstall_known_extensions": False, "threads": 2}
        self.reference, self.next_id = duckdb.connect(config=config), 1
        self.execute(SETUP)
        self.cluster.run_cli("sql", "ALTER TABLE parts SET (partition_max_rows = 200000)")
        self.start_busy_interval()

    def execute(self, sql):
        self.cluster.run_cli("sql", sql)
        self.reference.execute(sql)

    def append_rows(self, table, row_count=5):
        ids = range(self.next_id, self.next_id + row_count)
        rows = pa.table({"id": ids, "note": [f"row {number}" for number in ids]})
        self.next_id += row_count
        with self.cluster.connect_writer() as connection, connection.cursor() as cursor:
            cursor.adbc_ingest(table, rows, "append")
        self.reference.from_arrow(rows).insert_into(table)

    def append_to_all(self):
        for table in BUSY_TABLES:
            self.append_rows(table)

    def start_busy_interval(self):
        self.append_to_all()
        self.cluster.seal()
        self.append_to_all()

    def get_metric(self, name):
        return self.cluster.sum_metric(name, self.cluster.get_active_gateway())

    @contextlib.contextmanager
    def begin(self):
        """Yields functions that run SQL and commit, on the gateway and on the reference."""
        connection = self.cluster.connect_writer(autocommit=False)
        reference = self.reference.cursor()
        reference.execute("BEGIN; FROM totals")

        def run(sql):
            with connection.cursor() as cursor:
                cursor.execute(sql)
                actual = cursor.fetchall() if sql.startswith(("SELECT", "FROM", "PIVOT")) else None
            expected = reference.execute(sql).fetchall()
            assert actual is None or actual == expected, sql

        def commit():
            connection.commit()
            reference.execute("COMMIT")

        try:
            run("SELECT 1")
            yield run, commit
        finally:
            reference.close()
            with contextlib.suppress(Error):
                connection.close()

    def check_snapshot(self):
        snapshot_id = self.cluster.seal()
        for table in [*BUSY_TABLES, "totals"]:
            sql = f"SELECT count(*), sum(hash(t)) FROM {table} t"
            assert self.cluster.query(sql, snapshot_id) == self.reference.execute(sql).fetchall()

    def fail_over(self):
        gateway = self.cluster.get_active_gateway()
        self.cluster.kill_process(gateway)
        self.cluster.restart_process(gateway)
        self.cluster.run_cli("sql", "SELECT 1")


def test_transaction_applies_no_table_that_it_does_not_use(start_cluster):
    workload = Workload(start_cluster)
    applied_count = workload.get_metric(APPLIED)
    with workload.begin() as (run, commit):
        run("CREATE TABLE model AS SELECT 1 AS id")
        run("SELECT count(*) FROM information_schema.columns WHERE table_name = 'model'")
        run("ALTER TABLE model RENAME TO final_model")
        commit()
    assert workload.get_metric(SKIPPED) == len(BUSY_TABLES)
    assert (workload.get_metric(APPLIED), workload.get_metric(COPIED)) == (applied_count, 0)
    workload.fail_over()
    workload.check_snapshot()


def test_small_backlog_and_new_appends_are_applied(start_cluster):
    workload = Workload(start_cluster, limit="64KiB")
    workload.execute("CREATE TABLE batch (id BIGINT, note VARCHAR)")
    workload.append_rows("batch", 50_000)
    with workload.begin() as (run, commit):
        run("DELETE FROM batch WHERE id % 2 = 0")
        run("DELETE FROM events WHERE id % 2 = 0")
        commit()
    assert workload.get_metric(SKIPPED) == 0
    workload.check_snapshot()


@pytest.mark.parametrize("seed", range(3))
def test_reads_and_inserts_equal_embedded_duckdb(start_cluster, seed):
    """Appends, applies and seals fall between the statements, and failovers follow commits."""
    workload, generator = Workload(start_cluster), random.Random(seed)
    events = [
        workload.append_to_all,
        lambda: workload.append_rows(generator.choice(BUSY_TABLES), 125_000),
        lambda: workload.cluster.run_cli("sql", "SELECT count(*) FROM events, range(1)"),
        workload.check_snapshot,
    ]
    for round_number in range(6):
        with workload.begin() as (run, commit):
            statements = generator.choices(READS + WRITES * (round_number % 3 > 0), k=7)
            for sql in statements:
                if generator.random() < 0.4:
                    generator.choice(events)()
                run(sql)
            if generator.random() < 0.8:
                commit()
        if round_number in (1, 4):
            assert workload.get_metric(COPIED) > 0
            workload.fail_over()
        workload.check_snapshot()
        workload.start_busy_interval()
    workload.cluster.run_cli("verify")


def test_commit_of_a_temporary_table_stores_no_copy(start_cluster):
    workload = Workload(start_cluster)
    with workload.begin() as (run, commit):
        run("CREATE TEMP TABLE copied AS FROM events")
        commit()
        run("SELECT count(*) FROM copied")
    assert workload.get_metric(COPIED) == 5
    workload.check_snapshot()


@pytest.mark.parametrize("table", ["events", "parts"])
def test_inserted_rows_follow_the_earlier_appends(start_cluster, table):
    workload, sql = Workload(start_cluster), f"SELECT list(id) FROM {table}"
    with workload.begin() as (run, commit):
        run(f"INSERT INTO {table} SELECT 1000, 'last'")
        run(sql)
        commit()
    actual = workload.cluster.query(sql, workload.cluster.seal())
    assert actual == workload.reference.execute(sql).fetchall()


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize(
    "sql", ["DELETE FROM events WHERE id % 2 = 0", "ALTER TABLE events RENAME note TO remark"]
)
def test_later_change_conflicts_once(start_cluster, sql, is_read_first):
    workload = Workload(start_cluster)
    workload.execute("DROP TABLE requests")
    workload.append_to_all()
    with workload.begin() as (run, _), pytest.raises(Error, match="was being appended to"):
        if is_read_first:
            run(READS[0])
        run(sql)
    with workload.begin() as (run, commit):
        run(sql)
        commit()
    workload.check_snapshot()


def test_deferred_ingest_follows_the_earlier_appends(start_cluster):
    workload = Workload(start_cluster)
    connection = workload.cluster.connect_writer(autocommit=False)
    with connection, connection.cursor() as cursor:
        cursor.adbc_ingest("events", pa.table({"id": [1000]}), "append")
        cursor.execute("SELECT 1")
        cursor.execute("SELECT count(*), arg_max(id, rowid) FROM events")
        assert cursor.fetchall() == [(11, 1000)]
    assert workload.get_metric(COPIED) == 0


def test_retry_may_change_every_busy_table(start_cluster):
    workload = Workload(start_cluster)
    with workload.begin() as (run, _), pytest.raises(Error, match="was being appended to"):
        run("DELETE FROM events WHERE id % 2 = 0")
    with workload.begin() as (run, commit):
        for table in BUSY_TABLES:
            run(f"DELETE FROM {table} WHERE id % 2 = 0")
        commit()
    workload.check_snapshot()


def test_uncommitted_unique_index_makes_a_read_conflict(start_cluster):
    workload = Workload(start_cluster)
    other = workload.cluster.connect_writer(autocommit=False)
    with workload.begin() as (run, _), other, other.cursor() as cursor:
        cursor.execute("CREATE UNIQUE INDEX by_id ON positions (id)")
        with pytest.raises(Error, match="run it again"):
            run(READS[1])
    workload.check_snapshot()


def test_script_changes_a_busy_table_without_an_error(start_cluster):
    workload = Workload(start_cluster)
    workload.execute(
        """CREATE VIEW odd AS FROM events WHERE id % 2 = 1;
        INSERT INTO totals SELECT count(*), sum(id) FROM odd;
        DELETE FROM positions WHERE id % 2 = 1; DROP TABLE parts; CREATE TABLE parts AS FROM odd"""
    )
    assert workload.get_metric(SKIPPED) > 0
    workload.check_snapshot()


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize(
    "sql",
    [
        "DELETE FROM events WHERE id % 2 = 0",
        "ALTER TABLE events RENAME note TO remark",
        "CREATE OR REPLACE TABLE events AS FROM positions",
        "ALTER TABLE events RENAME TO old_events; CREATE TABLE events AS FROM positions",
    ],
)
def test_concurrent_change_gives_the_snapshot_or_a_conflict(start_cluster, sql, is_read_first):
    workload = Workload(start_cluster)
    workload.execute("DROP TABLE requests")
    workload.append_to_all()
    with workload.begin() as (run, commit):
        if is_read_first:
            run(READS[0])
        workload.execute(sql)
        try:
            run(READS[0])
            run("INSERT INTO totals SELECT count(*), sum(id) FROM events")
            commit()
        except Error as error:
            assert "Aborted" in str(error) and not sql.startswith("DELETE"), error
    workload.fail_over()
    workload.check_snapshot()


def test_rowid_column_conflicts_once_and_loses_no_row(start_cluster):
    workload = Workload(start_cluster)
    workload.execute("ALTER TABLE events ADD COLUMN rowid BIGINT DEFAULT 36028797018960000")
    insert = "INSERT INTO events (id) VALUES (7)"
    workload.execute(insert)
    workload.cluster.seal()
    workload.execute(insert)
    with workload.begin() as (run, _), pytest.raises(Error, match="is named rowid"):
        run(READS[0])
    with workload.begin() as (run, commit):
        run(READS[0])
        commit()
    workload.check_snapshot()
