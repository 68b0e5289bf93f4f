"""Row lists, lookups and short windows run on slices, and equal plain DuckDB (I24, I29)."""

import errno
import fcntl
import os
import random
import time
from pathlib import Path

import duckdb
import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.mount.support import wait_until_deleted
from tests.query.support import get_error, get_metric
from tests.reuse.checker import open_checker
from tests.reuse.results import CONFIGURATION

ARGUMENTS = ["--query-arg=--reuse-min-rows=0", "--gateway-arg=--vacuum-percent=0"]
ROW_COUNT = 300 * 2048
EVENTS = """SELECT range AS id, TIMESTAMP '2026-01-01' + to_seconds(range) AS time,
    (hash(range) % 1000)::INTEGER AS kind, 'code ' || range AS code FROM range({}, {})"""
NEWEST_ROWS = "FROM {} WHERE {} ORDER BY time DESC, id LIMIT 20"
LOOKUP = "SELECT value FROM orders WHERE code = 'code {}'"


@pytest.fixture(scope="module")
def events_cluster():
    with create_cluster_factory() as start:
        cluster = start(*ARGUMENTS, "--readiness-timeout=10s", "--query-arg=--warm-up-time=10s")
        path = cluster.directory / "source.duckdb"
        with duckdb.connect(config=CONFIGURATION) as connection:
            connection.execute(f"""ATTACH '{path}' (ROW_GROUP_SIZE 2048); USE source;
                CREATE TABLE events (id BIGINT PRIMARY KEY, time TIMESTAMP, kind INT, code TEXT);
                INSERT INTO events {EVENTS.format(0, ROW_COUNT)};
                CREATE TABLE earlier AS {EVENTS.format(-20_000, 0)};
                CREATE VIEW combined AS FROM earlier UNION ALL FROM events;
                CREATE TABLE orders (code TEXT PRIMARY KEY, value BIGINT);
                INSERT INTO orders SELECT code, id FROM earlier""")
        cluster.run_cli("import", path)
        yield cluster


def check_short_scan(checker, sql):
    """Returns how `sql` ran."""
    initial_count = get_metric(checker.cluster, "short_scans_total")
    execution = checker.check_query(sql, is_ordered="ORDER BY" in sql)
    assert get_metric(checker.cluster, "short_scans_total") > initial_count, (sql, execution)
    return execution


def count_slices(cluster):
    return cluster.sum_metric("pagelayer_mount_slices", "mount-0")


def list_slice_paths(cluster):
    processes = cluster.get_process_tree("query-0")[1:]
    paths = (Path(file.path) for process in processes for file in process.open_files())
    return [path for path in paths if path.parent.name == "slices"]


def start_with_orders(start_cluster, *arguments, **options):
    cluster = start_cluster(*ARGUMENTS, *arguments, **options)
    cluster.execute(
        "CREATE TABLE orders (code TEXT PRIMARY KEY, value BIGINT, other BIGINT)",
        "INSERT INTO orders SELECT 'code ' || range, range, -range FROM range(500000)",
    )
    cluster.seal()
    client = QueryClient(cluster, has_session=True)
    assert client.query_value(LOOKUP.format(1)) == 1
    assert count_slices(cluster) == 1
    return cluster, client


@pytest.mark.parametrize(
    "sql",
    [
        NEWEST_ROWS.format("events", "true"),
        NEWEST_ROWS.format("events", "kind = 7"),
        NEWEST_ROWS.format("events", "kind < 0"),
        NEWEST_ROWS.format("events", "time BETWEEN '2026-01-02' AND '2026-01-03 00:00:01'"),
        NEWEST_ROWS.format("events", "time >= '2026-01-02' AND time < '2026-01-02 00:00:07'"),
        NEWEST_ROWS.format("combined", "time < '2025-12-31 23:59:59.5'"),
        NEWEST_ROWS.format("combined", "time <= '2026-01-01 00:00:05'"),
        NEWEST_ROWS.format("combined", "time > '2030-01-01'"),
        "SELECT code FROM combined ORDER BY id LIMIT 3 OFFSET 25000",
        "SELECT code, value FROM combined JOIN orders USING (code) ORDER BY id DESC LIMIT 3",
        "FROM events WHERE id = 400000",
        "FROM events WHERE id IN (5, 70000, 140000, 210000, 280000, 350000, -1)",
        "FROM combined WHERE id = -5",
        "FROM events WHERE id = 4000000",
        LOOKUP.format(-77),
        "SELECT quantile_disc(id, 0.07) FROM events WHERE time < '2026-01-01 00:01:40'",
        "SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY id DESC) FROM events WHERE id < 100",
        "SELECT median(kind) FROM combined WHERE time BETWEEN '2025-12-31 23:00' AND '2026-01-02'",
    ],
)
def test_short_scan_equals_plain_duckdb(events_cluster, sql):
    with open_checker(events_cluster) as checker:
        checker.apply_statements()
        check_short_scan(checker, sql)


def test_newest_rows_are_prepared_once_for_all_windows_of_a_snapshot(events_cluster):
    def list_executions(checker, first_second):
        window = "time BETWEEN '2026-01-02 00:00:{0:02}' AND '2027-01-01 00:00:{0:02}' AND kind > 9"
        seconds = range(first_second, first_second + 3)
        queries = [NEWEST_ROWS.format("events", window.format(second)) for second in seconds]
        return [check_short_scan(checker, sql).partition(":")[0] for sql in queries]

    with open_checker(events_cluster) as checker:
        checker.apply_statements()
        assert list_executions(checker, 0) == ["full", "cached", "cached"]
        for index, statement in enumerate(
            [
                f"INSERT INTO events {EVENTS.format(ROW_COUNT, ROW_COUNT + 10)}",
                f"DELETE FROM events WHERE id > {ROW_COUNT - 5000}",
                f"UPDATE events SET code = 'changed' WHERE id = {ROW_COUNT - 5003}",
            ]
        ):
            checker.apply_statements(statement)
            assert list_executions(checker, 3 * index + 3) == ["cached"] * 3


def test_mount_reveals_no_slice_and_takes_none_without_a_token(start_cluster):
    cluster, _ = start_with_orders(start_cluster)
    (path,) = list_slice_paths(cluster)
    assert "slices" not in os.listdir(path.parent.parent)
    assert os.listdir(path.parent) == []
    assert not (path.parent / ("0" * 32)).exists()
    (snapshot_path,) = (path.parent.parent / "latest").glob("*.duckdb")
    # The nonce, the offset, the total size and one byte.
    chunk = bytes([1, 0, 1, 0])
    with snapshot_path.open("rb") as file, pytest.raises(PermissionError):
        fcntl.ioctl(file, 1 << 30 | len(chunk) << 16 | ord("p") << 8 | 1, chunk)


def test_slice_reads_fail_once_the_lease_has_ended(start_cluster):
    cluster, client = start_with_orders(start_cluster, lease_duration="4s")
    client.send("BEGIN; SELECT 1")
    with list_slice_paths(cluster)[0].open("rb", buffering=0) as file:

        def get_read_error(offset):
            try:
                os.pread(file.fileno(), 4096, offset)
            except OSError as error:
                return error.errno
            return None

        assert get_read_error(12288) is None
        (lease,) = cluster.run_cli_json("lease", "list")
        cluster.run_cli("lease", "revoke", lease["lease_id"])
        assert wait_until(lambda: get_read_error(12288), "a read fails") == errno.ESTALE
        assert get_read_error(0) == errno.ESTALE
    assert "its lease expired" in get_error(client, LOOKUP.format(400_000))
    assert QueryClient(cluster).query_value(LOOKUP.format(400_000)) == 400_000


def test_lookups_survive_the_loss_of_their_slice(start_cluster):
    cluster, client = start_with_orders(start_cluster)
    cluster.kill_process("mount-0", descendants=False)
    cluster.restart_process("mount-0")
    assert client.query_value(LOOKUP.format(200_000)) == 200_000
    assert client.query_value(LOOKUP.format(300_000)) == 300_000
    assert count_slices(cluster) == 1
    assert get_metric(cluster, "engine_failures_total") == 0
    for process in cluster.get_process_tree("query-0")[1:]:
        process.kill()
    wait_until(
        lambda: not get_error(client, "SELECT 1 FROM orders LIMIT 1"), "an engine has started"
    )
    initial_count = get_metric(cluster, "short_scans_total")
    assert client.query_value(LOOKUP.format(400_000)) == 400_000
    assert get_metric(cluster, "short_scans_total") == initial_count + 1


def test_open_slice_is_readable_after_its_detachment(start_cluster):
    cluster, client = start_with_orders(start_cluster)
    (path,) = list_slice_paths(cluster)
    with path.open("rb", buffering=0) as file:
        expected = file.read()
        cluster.execute("UPDATE orders SET value = 0")
        cluster.seal()
        assert client.query_value(LOOKUP.format(1)) == 0
        wait_until(lambda: not path.exists(), "the old slice has lost its name")
        assert os.pread(file.fileno(), len(expected), 0) == expected


def test_cancelled_cold_scans_end_no_worker(start_cluster):
    cluster, generator = start_cluster(*ARGUMENTS), random.Random(1)
    cluster.execute(
        "CREATE TABLE t AS SELECT range AS id, hash(range) AS value FROM range(4000000)"
    )
    cluster.seal()
    client = QueryClient(cluster)
    client.send("SELECT count(*) FROM t")
    for index in range(30):
        sql = f"SELECT {['max', 'median'][index % 2]}(value % {index + 2}) FROM t"
        request = client.start_request(sql)
        time.sleep(generator.uniform(0.005, 0.1))
        request.close()
        if index % 10 == 0:
            cluster.execute(f"UPDATE t SET value = hash(id, {index}) WHERE id % 1000 = 0")
            cluster.seal()
    assert client.query_value("SELECT max(id + value % 1) FROM t") == 3_999_999
    assert get_metric(cluster, "engine_failures_total") == 0
    assert "Stale file handle" not in cluster.read_log("query-0")


def test_slice_does_not_keep_an_old_snapshot(start_cluster):
    cluster, client = start_with_orders(start_cluster, retention="0s")
    old_id = client.send("SELECT 1")["snapshot_id"]
    cluster.execute("UPDATE orders SET value = 0 WHERE code = 'code 1'")
    cluster.seal()
    assert client.query_value(LOOKUP.format(1)) == 0
    wait_until_deleted(cluster, old_id)
    assert len(list_slice_paths(cluster)) == count_slices(cluster) == 1
