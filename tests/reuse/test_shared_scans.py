"""The templates of a table share each scan, and none can fail another (I27)."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness import wait_until
from tests.query.support import get_metric, measure_cpu_percent
from tests.reuse.checker import open_checker
from tests.reuse.clients import HttpSession

ROWS_SQL = """SELECT TIMESTAMP '2026-01-01' + to_seconds(range // 50), range % 20000,
    CASE WHEN range % 3 = 0 THEN 'text' ELSE 'number' END,
    CASE WHEN range % 3 = 0 THEN 'secret' ELSE (range % 9)::VARCHAR END FROM range({}, {})"""
STEP_ROW_COUNT = 30_000
HARMLESS_QUERIES = [
    "SELECT date_trunc('minute', time), count(*), sum(site) FROM events GROUP BY 1",
    "SELECT kind, max(value), count(*) FILTER (site < 9) FROM events GROUP BY 1",
    "SELECT min(time) FROM events WHERE kind = 'text'",
]


@pytest.fixture
def checker(start_cluster):
    with open_checker(start_cluster("--query-arg=--reuse-min-rows=0")) as checker:
        checker.apply_statements(
            "CREATE TABLE events (time TIMESTAMP, site INTEGER, kind VARCHAR, value VARCHAR)",
            "INSERT INTO events " + ROWS_SQL.format(0, STEP_ROW_COUNT),
        )
        yield checker


def count_scanned_rows(checker, method):
    metrics = checker.cluster.get_metrics("query-0")
    return metrics.get(f'pagelayer_query_scanned_rows_total{{method="{method}"}}', 0)


def check_queries(checker, queries):
    assert {checker.check_recurring_query(sql) for sql in queries} == {"incremental"}


def append_and_check(checker, step, queries):
    rows_sql = ROWS_SQL.format(step * STEP_ROW_COUNT, (step + 1) * STEP_ROW_COUNT)
    checker.apply_statements(f"INSERT INTO events {rows_sql}")
    check_queries(checker, queries)


def test_error_in_an_omitted_row_fails_one_search_and_no_template(checker):
    queries = [*HARMLESS_QUERIES, "SELECT sum(value::INTEGER) FROM events WHERE kind = 'number'"]
    check_queries(checker, queries)
    append_and_check(checker, 1, queries)
    failure_count = get_metric(checker.cluster, "shared_scan_failures_total")
    assert failure_count > 0 and count_scanned_rows(checker, "own_sql") > 0
    append_and_check(checker, 2, queries)
    assert get_metric(checker.cluster, "shared_scan_failures_total") == failure_count


def test_failing_template_fails_no_other_and_quotes_no_row(checker):
    sql = """SELECT sum(CASE WHEN kind = 'number' THEN value::INTEGER END) FROM events
        WHERE time >= '2026-01-01'"""
    check_queries(checker, [*HARMLESS_QUERIES, sql])
    checker.apply_statements("INSERT INTO events VALUES ('2026-01-01', 1, 'number', 'secret')")
    check_queries(checker, HARMLESS_QUERIES)
    assert "secret" in checker.session.run_query(sql).error
    assert "secret" not in checker.check_recurring_query(sql.replace("01-01", "01-01 00:01:00"))


@pytest.mark.parametrize("repeats_key", [False, True])
def test_large_joined_table_is_read_from_the_slice(checker, repeats_key):
    checker.apply_statements(
        f"""CREATE TABLE sites AS SELECT range % 15000 AS id, 'r' || range % 7 AS region
        FROM range({15000 + repeats_key})"""
    )
    sql = "SELECT region, count(*) FROM events JOIN sites ON id = site GROUP BY 1"
    for step in (1, 2):
        append_and_check(checker, step, [*HARMLESS_QUERIES, sql])
    assert (count_scanned_rows(checker, "own_sql") > 0) == repeats_key
    assert get_metric(checker.cluster, "slice_refusals_total") == 0


def test_concurrent_fills_get_their_own_rows(checker):
    checker.apply_statements("INSERT INTO events " + ROWS_SQL.format(STEP_ROW_COUNT, 3_000_000))
    queries = [
        f"SELECT site % {index + 2}, count(*), sum({argument}) FROM events "
        f"WHERE kind = 'number' AND time >= '2026-01-01 0{index}:00:00' GROUP BY 1"
        for index, argument in enumerate(["site", "length(value)"] * 3 + ["value::INTEGER"])
    ]

    def run_query(sql):
        with contextlib.closing(HttpSession(checker.cluster)) as session:
            return session.run_query(sql)

    with ThreadPoolExecutor(len(queries)) as pool:
        results = list(pool.map(run_query, queries))
    for sql, actual in zip(queries, results, strict=True):
        expected = checker.reference.run_query(sql, (), checker.session.settings)
        assert actual.execution == "incremental"
        assert not checker.session.compare_results(checker.reference, expected, actual, False)


def test_crash_during_a_shared_scan_fails_none_of_its_templates(checker):
    texts = ", ".join(f"upper(kind || site || {index})" for index in range(40))
    queries = [*HARMLESS_QUERIES, f"SELECT max(length(concat({texts}))) FROM events"]
    check_queries(checker, queries)
    cluster = checker.cluster
    cluster.execute("INSERT INTO events " + ROWS_SQL.format(STEP_ROW_COUNT, 1_000_000))

    def abort_busy_engine():
        for engine in cluster.get_process_tree("query-0")[1:]:
            with contextlib.suppress(psutil.NoSuchProcess):
                if measure_cpu_percent(engine, 0.2) > 20:
                    engine.send_signal(signal.SIGABRT)
                    return True
        return False

    with ThreadPoolExecutor(1) as pool:
        seal = pool.submit(checker.apply_statements, "SELECT 1")
        wait_until(abort_busy_engine, "the scan worker is busy")
        seal.result()
    wait_until(lambda: get_metric(cluster, "engine_failures_total"), "the crash is noticed")
    check_queries(checker, queries)
    assert count_scanned_rows(checker, "own_sql") == 0
