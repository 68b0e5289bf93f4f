"""Known ways in which a cache of partial results goes wrong."""

import time

import numpy as np
import pyarrow as pa
import pytest

from harness import wait_until
from tests.reuse.checker import open_checker
from tests.reuse.clients import HttpSession


@pytest.fixture
def checker(reuse_cluster):
    with open_checker(reuse_cluster) as checker:
        yield checker


def create_items(checker, columns, rows):
    checker.apply_statements(
        f"CREATE OR REPLACE TABLE items ({columns})", f"INSERT INTO items {rows}"
    )


def check_history(checker, sql, *changes):
    """Expects an incremental refresh at first, and after each change."""
    assert checker.check_recurring_query(sql) == "incremental"
    for statement in changes:
        checker.apply_statements(statement)
        assert checker.check_recurring_query(sql) == "incremental"


@pytest.mark.parametrize("checkpoint_count", [1, 2])
def test_exchanged_values_keep_block_ids_statistics_and_xor_checksum(checker, checkpoint_count):
    columns = "id BIGINT, value BIGINT USING COMPRESSION uncompressed"
    create_items(checker, columns, "SELECT range, range FROM range(30000)")
    for start in range(10, 50, 10):
        check_history(checker, "SELECT sum(id * value) FROM items")
        for first in range(start, start + 2 * checkpoint_count, 2):
            checker.apply_statements(
                f"UPDATE items SET value = xor(value, 1) WHERE id IN ({first}, {first + 1})"
            )


def test_long_strings_change_only_in_their_overflow_blocks(checker):
    text = "repeat('x', 5000) || {}"
    columns = "id INTEGER, text VARCHAR USING COMPRESSION uncompressed"
    create_items(checker, columns, f"SELECT range, {text.format(0)} FROM range(10)")
    changes = (f"UPDATE items SET text = {text.format(digit)}" for digit in range(1, 10))
    check_history(checker, "SELECT max(text[-1]) FROM items", *changes)


def test_enum_values_change_without_their_codes(checker):
    create_items(checker, "unit ENUM('kg', 'lb')", "SELECT 'kg' FROM range(99)")
    change = "ALTER TABLE items ALTER unit TYPE ENUM('lb', 'kg') USING 'lb'"
    check_history(checker, "SELECT unit, count(*) FROM items GROUP BY 1", change)


def test_only_a_query_without_a_window_counts_null_times(checker):
    create_items(checker, "day DATE", "VALUES ('2026-01-01'), (NULL)")
    for condition in ("WHERE day > '2000-01-01'", ""):
        check_history(checker, f"SELECT count(*), min(day) FROM items {condition}")


def test_clock_advances_between_refreshes(checker):
    for _ in range(3):
        start_microseconds = time.time_ns() // 1000
        result = checker.session.run_query("SELECT now(), epoch_us(now()), max(id) FROM numbers")
        ((now, folded_now, _),) = result.rows
        assert start_microseconds <= now == folded_now <= time.time_ns() // 1000
    assert result.execution == "incremental"


def test_deletions_and_column_changes_move_no_block(checker):
    create_items(checker, "a INTEGER, b INTEGER", "SELECT range, range % 7 FROM range(3000)")
    check_history(
        checker,
        "SELECT sum(a), sum(b), count(*) FROM items",
        "DELETE FROM items WHERE a = 5",
        "DELETE FROM items WHERE a = 6",
        "ALTER TABLE items RENAME a TO c; ALTER TABLE items RENAME b TO a; "
        "ALTER TABLE items RENAME c TO b",
        "ALTER TABLE items DROP a; ALTER TABLE items ADD a INTEGER",
        "UPDATE items SET a = 1 WHERE b = 1",
        # The sum becomes NULL, not 0.
        "DELETE FROM items WHERE a = 1",
    )


def test_rowids_move_in_the_tail_rewrite_and_in_a_vacuum(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0", "--query-arg=--engine-threads=2")
    sql, row_ids = "SELECT sum(id) FROM items WHERE id BETWEEN 1000130000 AND 1000250000", set()
    offset_sql = "SELECT DISTINCT rowid - id FROM items LIMIT 2"
    with open_checker(cluster) as checker:
        for start in range(10**9, 10**9 + 400_000, 50_000):
            cluster.ingest("items", pa.table({"id": np.arange(start, start + 50_000)}))
            checker.apply_statements()
            checker.check_recurring_query(sql)
            row_ids.update(checker.reference.run_query(offset_sql).rows)
        check_history(checker, sql, *(f"DELETE FROM items WHERE id % 4 = {n}" for n in range(3)))
        row_ids.update(checker.reference.run_query(offset_sql).rows)
    assert len(row_ids) > 1


def test_column_named_rowid_and_generated_columns(checker):
    columns = "doubled AS (b * 2), a INTEGER, b INTEGER"
    create_items(checker, columns, "SELECT 1000 - range, range FROM range(100)")
    sql = "SELECT sum(doubled), max(b) FROM items"
    check_history(checker, sql, "UPDATE items SET b = 500 WHERE b = 1")
    checker.apply_statements('ALTER TABLE items RENAME a TO "RowId"', "UPDATE items SET b = b + 1")
    assert "named rowid" in checker.check_recurring_query(sql)
    create_items(checker, "rowid AS (b + 1000), b INTEGER", "FROM range(100)")
    assert "named rowid" in checker.check_recurring_query("SELECT sum(b) FROM items")


def test_collations_and_enum_order_are_kept(checker):
    columns = "name VARCHAR COLLATE nocase, size ENUM('small', 'large')"
    create_items(checker, columns, "VALUES ('a', 'small'), ('A', 'large'), ('B', 'small')")
    assert "collation" in checker.check_recurring_query("SELECT count(*) FROM items GROUP BY name")
    check_history(checker, "SELECT min(size), max(size) FROM items")
    check_history(checker, "SELECT size, rank() OVER (ORDER BY size) FROM items GROUP BY 1")


def test_cast_fails_only_outside_the_window(checker):
    rows = "VALUES ('2026-01-01', 'secret'), ('2026-01-03', '1')"
    create_items(checker, "time TIMESTAMP, text VARCHAR", rows)
    for _ in range(2):
        sql = "SELECT sum(text::INTEGER) FROM items WHERE time > '2026-01-02'"
        execution = checker.check_recurring_query(sql)
        assert execution.startswith("full")
        assert "secret" not in execution


@pytest.mark.parametrize("suffix", ["", "TZ", "_S", "_MS", "_NS", None])
def test_early_infinite_and_null_times(checker, suffix):
    create_items(
        checker,
        "time DATE" if suffix is None else f"time TIMESTAMP{suffix}",
        "SELECT make_timestamp(range * 3600_000_000) FROM range(-99, 99) "
        "UNION ALL SELECT unnest(['infinity', '-infinity', NULL])::TIMESTAMP",
    )
    for condition in ("> '1969-12-30'", "< '1970-01-02'", ">= '1970-01-02'", "<= '1969-12-30'"):
        check_history(checker, f"SELECT count(*), max(time) FROM items WHERE time {condition}")
    sql = "SELECT count(*), sum(1) FROM items WHERE time BETWEEN '1980-01-01' AND '1981-01-01'"
    check_history(checker, sql)


def test_bound_in_a_daylight_saving_change_depends_on_the_zone(checker):
    rows = "SELECT TIMESTAMP '2026-03-29' + to_minutes(range * 5) FROM range(72)"
    create_items(checker, "time TIMESTAMP", rows)
    for zone in ("Europe/Berlin", "Europe/London"):
        checker.session.change_setting("TimeZone", zone)
        check_history(
            checker,
            "SELECT count(*), max(time::TIMESTAMPTZ) FROM items "
            "WHERE time >= TIMESTAMPTZ '2026-03-29 01:20:00Z'",
        )


def test_bounds_for_which_duckdb_drops_rows_run_as_written(checker):
    rows = "SELECT TIMESTAMP '2011-12-30' + to_hours(range) FROM range(12)"
    create_items(checker, "time TIMESTAMP", rows)
    checker.session.change_setting("TimeZone", "Pacific/Apia")
    sql = "SELECT count(*) FROM items WHERE time > TIMESTAMPTZ '2011-12-30 10:30:00Z'"
    assert "irregular offset" in checker.check_recurring_query(sql)
    # Without the earlier row, the embedded reference skips the row group.
    rows = "VALUES ('2025-11-02 12:00:00Z'), ('2025-11-03 04:30:00Z')"
    create_items(checker, "time TIMESTAMPTZ", rows)
    checker.session.change_setting("TimeZone", "America/New_York")
    sql = "SELECT count(*) FROM items WHERE time::DATE {} '2025-11-02'"
    assert "exceeds 24 hours" in checker.check_recurring_query(sql.format("="))
    check_history(checker, sql.format(">="))


def test_decimal_averages_limits_and_join_columns(checker):
    columns = "a INTEGER, b INTEGER, price DECIMAL(9, 2)"
    create_items(checker, columns, "SELECT range % 5, range % 3, 1.25 + range FROM range(50)")
    for order in ("ASC LIMIT 1", "DESC LIMIT 3"):
        sql = f"FROM (SELECT a, avg(price) FROM items GROUP BY 1 ORDER BY 1 {order})"
        check_history(checker, sql)
    for column in "ab":
        sql = f"SELECT id, count(*) FROM items LEFT JOIN numbers ON id = {column} GROUP BY 1"
        check_history(checker, sql)


LOOKUP_QUERIES = [
    *(
        f"SELECT count(*), sum(a) FROM items LEFT JOIN lookup ON {condition}"
        for condition in [
            "a = key",
            "key = a::BIGINT",
            "a = key::TINYINT",
            "a = key // 2",
            "a::DOUBLE = key",
            "a IS NOT DISTINCT FROM key",
            "a >= key",
            "a = key OR b = key",
            "a = b",
            "key = key",
            "a = halved",
            "a = lookup.rowid // 2",
            "a = price::INTEGER",
            "text = name",
            "text = folded_name",
            "text COLLATE nocase = name",
            "a = TRY_CAST(name AS INTEGER)",
            "a = key WHERE key IS NULL",
            "a = key JOIN numbers ON id = key",
            "a = key WHERE key IN (FROM numbers)",
            "a = key WHERE EXISTS (FROM numbers WHERE id = key)",
            "a = key LEFT JOIN lookup AS other ON other.key = lookup.key",
            "a = key LEFT JOIN lookup AS other ON other.key = b",
        ]
    ),
    "SELECT count(key), count(*) FILTER (key > 1) FROM items LEFT JOIN lookup ON a = key",
    "SELECT count(*) FROM items LEFT JOIN lookup ON a = key GROUP BY key",
    "SELECT count(*) OVER (PARTITION BY key) FROM items LEFT JOIN lookup ON a = key",
    "FROM (SELECT a FROM items LEFT JOIN lookup ON a = key ORDER BY key, a LIMIT 20)",
    "SELECT count(*) FROM (SELECT DISTINCT key FROM items LEFT JOIN lookup ON a = key)",
    "SELECT count(one) FROM items LEFT JOIN (SELECT key, 1 AS one FROM lookup) ON a = key",
    "SELECT count(*) FROM items LEFT JOIN (FROM lookup UNION ALL FROM lookup) ON a = key",
    "SELECT count(*) FROM items FULL JOIN lookup ON a = key",
    "SELECT count(*) FROM items RIGHT JOIN lookup ON a = key",
    "SELECT count(*) FROM lookup RIGHT JOIN items ON a = key",
    "SELECT count(*) FROM lookup LEFT JOIN lookup AS other USING (key)",
    "SELECT count(*) FROM items LEFT JOIN items AS other USING (a)",
    "SELECT count(*) FROM numbers WHERE id IN (SELECT key FROM items LEFT JOIN lookup ON a = key)",
    # The cast fails.
    "SELECT count(*) FROM (SELECT max(text::INTEGER) AS a FROM items) LEFT JOIN lookup ON a = key",
    "SELECT count(*) FROM (SELECT text::INTEGER AS a FROM items UNION ALL SELECT a FROM items) "
    "LEFT JOIN lookup ON a = key",
    "WITH joined AS (FROM items LEFT JOIN lookup ON a = key) "
    "SELECT count(*) FROM joined UNION ALL SELECT count(key) FROM joined",
]


def test_left_join_is_kept_if_it_can_change_the_result(checker):
    rows = "SELECT nullif(range % 9, 8), range % 4, ['a', 'A', '1'][range % 4] FROM range(90)"
    create_items(checker, "a INTEGER, b SMALLINT, text VARCHAR", rows)
    for statement in [
        """CREATE TABLE lookup (halved AS (key // 2), key INTEGER, price DECIMAL(4, 1),
            name VARCHAR, folded_name VARCHAR COLLATE nocase);
        INSERT INTO lookup VALUES (2, 1.1, 'a', 'a'), (3, 1.2, 'A', 'A'), (20, 2, '1', NULL),
            (NULL, 3, '01', NULL), (NULL, NULL, NULL, NULL)""",
        "UPDATE lookup SET key = 2, name = 'a' WHERE key = 3",
        "DELETE FROM lookup WHERE price = 1.2",
        "INSERT INTO lookup VALUES (2, 1.2, 'a', 'a')",
    ]:
        checker.apply_statements(statement)
        executions = list(map(checker.check_recurring_query, LOOKUP_QUERIES))
        assert executions[0] == "incremental"


def select_old_snapshot(session, snapshot_id):
    """The first query makes the service learn of the latest snapshot."""
    session.run_query("SELECT 1")
    session.select_snapshot(snapshot_id)


def test_copy_of_only_the_late_cells_does_not_answer_for_later_times(start_cluster):
    """The partial results exceed the size of one copy."""
    arguments = ["sharing=fetch", "reuse-min-rows=0", "engine-threads=2", "warm-up-time=0s"]
    cluster = start_cluster("--query-services=2", *(f"--query-arg=--{item}" for item in arguments))
    row_count, sums = 1_200_000, ", ".join(f"sum(hash(id, {index}))" for index in range(6))
    sql = f"""SELECT count(*), max(COLUMNS(*)) FROM (SELECT count(*), {sums} FROM items
        WHERE time >= TIMESTAMP '2026-01-01' + to_seconds({{}}) GROUP BY id % 12000)"""
    time_sql = "TIMESTAMP '2026-01-01' + to_seconds(range - if(range % 5000 = 0, 9000000, 0))"
    with open_checker(cluster) as checker:
        rows = f"SELECT range, {time_sql} FROM range({row_count})"
        create_items(checker, "id BIGINT, time TIMESTAMP", rows)
        # An old snapshot is read by the service that receives the query.
        snapshot_id = cluster.seal()
        checker.apply_statements("CREATE TABLE other (id INTEGER)")
        select_old_snapshot(checker.session, snapshot_id)
        wait_until(
            lambda: cluster.sum_metric("pagelayer_query_peers", "query-0", "query-1") == 2,
            "the services are peers",
        )
        wait_until(
            lambda: checker.check_recurring_query(sql.format(-9)) == "incremental",
            "query-0 has partial results",
        )
        checker.session.close()
        checker.session = HttpSession(cluster, service_index=1)
        select_old_snapshot(checker.session, snapshot_id)
        for start in range(0, row_count, 120_000):
            checker.check_query(sql.format(start))
        metric_name = "pagelayer_query_copied_partial_bytes_total"
        wait_until(lambda: cluster.sum_metric(metric_name, "query-1") > 0, "query-1 has a copy")


def test_average_that_duckdb_computes_below_a_join_keeps_its_rounding(checker):
    create_items(
        checker,
        "key INTEGER, huge HUGEINT, large BIGINT, price DECIMAL(18, 2)",
        "SELECT range % 29, hash(range)::HUGEINT * 1000003, hash(range) >> 2, "
        "hash(range) % 99999999999999 / 100 FROM range(200000)",
    )
    checker.apply_statements(
        "CREATE TABLE labels AS SELECT (range % 29)::INTEGER AS id, 'l' || range AS label, "
        "range % 5 AS fee FROM range(100)"
    )
    for column in ["huge", "large", "price"]:
        sql = f"SELECT label, fee, avg({column}) FROM items JOIN labels ON key = id GROUP BY ALL"
        assert "EXPORT_STATE" in str(checker.reference.run_query(f"EXPLAIN {sql}").rows)
        check_history(checker, sql)
