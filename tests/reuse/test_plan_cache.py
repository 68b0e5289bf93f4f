"""A cached plan answers other values of its holes, and nothing else (I28)."""

import datetime
import time

import pytest

from tests.query.support import create_client, get_error, get_metric
from tests.reuse.checker import open_checker
from tests.reuse.clients import SESSION_CLASSES

# An hour before the clocks of New York go back.
START = datetime.datetime(2026, 11, 1, 5)
CLOCKS = ["current_timestamp", "transaction_timestamp()", "localtimestamp"]
CREATE_READINGS = f"""CREATE OR REPLACE TABLE readings AS SELECT range::INTEGER AS id,
    (range % 100)::TINYINT AS level, 'site' || range % 3 AS site,
    TIMESTAMP '{START}' + to_seconds(range * 7 - 20000) AS time, time AT TIME ZONE 'UTC' AS instant,
    now() - to_seconds(range * 60 + 30) AS recent FROM range(6000)"""


@pytest.fixture
def checker(reuse_cluster):
    with open_checker(reuse_cluster) as checker:
        checker.apply_statements(CREATE_READINGS)
        yield checker


def count_bindings(checker, *requests):
    """Checks each text, or text with parameters. Returns how many the plan cache lacked."""
    start_count = get_metric(checker.cluster, "plan_cache_misses_total")
    for request in requests:
        checker.check_query(*([request] if isinstance(request, str) else request))
    return get_metric(checker.cluster, "plan_cache_misses_total") - start_count


def list_times(count, step_seconds):
    return [START + datetime.timedelta(seconds=index * step_seconds) for index in range(count)]


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize(
    "condition",
    [
        "instant >= '{:%FT%T.%f}Z'",
        "instant BETWEEN '{0:%F %T}-04:00' AND '{0:%F %T.%f}-05'",
        "time < '{:%FT%T.%f}Z'",
        "instant >= TIMESTAMP '{}' - INTERVAL 5 HOUR",
        "time >= TIMESTAMPTZ '{}Z' - INTERVAL 90 SECOND",
        "instant >= date_trunc('hour', '{}Z'::TIMESTAMPTZ + INTERVAL '-30 seconds')",
        "time >= date_trunc('second', TIMESTAMP '{}')",
        "time >= time_bucket(INTERVAL 45 SECOND, TIMESTAMP '{}')",
        "time >= strptime('{:%F %T}', '%Y-%m-%d %H:%M:%S')",
        "instant >= to_timestamp({:%s})",
    ],
)
def test_sliding_window_is_bound_once(checker, zone, condition):
    checker.session.change_setting("TimeZone", zone)
    sql = f"SELECT site, count(*), min(id), avg(level) FROM readings WHERE {condition} GROUP BY 1"
    assert count_bindings(checker, *map(sql.format, list_times(12, 659.250001))) == 1


def test_bounds_of_one_hour_need_one_statement(checker):
    sql = "SELECT max(id), count(*) FROM readings WHERE time >= '{:%FT%T.%f}Z'::TIMESTAMP"
    first, *others = map(sql.format, list_times(40, 61.5))
    checker.check_query(first)
    statement_count = get_metric(checker.cluster, "constant_statements_total")
    assert count_bindings(checker, *others) == 0
    assert get_metric(checker.cluster, "constant_statements_total") == statement_count


@pytest.mark.parametrize("session_class", SESSION_CLASSES)
def test_parameters_are_holes(reuse_cluster, session_class):
    with open_checker(reuse_cluster, session_class) as checker:
        checker.apply_statements(CREATE_READINGS)
        sql = f"""SELECT sum(id) AS {session_class.__name__} FROM readings
            WHERE time >= $1 AND site = $2 AND level <> $3 AND id > 200"""
        requests = [
            (sql, checker.session.adapt_parameters([start, f"site{index % 3}", index]))
            for index, start in enumerate(list_times(6, 500.5))
        ]
        assert count_bindings(checker, *requests) == 1


def test_clock_is_a_hole(checker):
    for condition in (
        "recent >= now() - INTERVAL 1 HOUR",
        "recent >= date_trunc('day', now())",
        "recent >= current_date - 1",
        "epoch_ms(recent) >= epoch_ms(now()) - 3600000",
    ):
        sql = f"SELECT epoch_us(now()), count(*) FROM readings WHERE {condition}"
        checker.session.run_query(sql)
        miss_count = get_metric(checker.cluster, "plan_cache_misses_total")
        start_microseconds = time.time_ns() // 1000
        ((now, row_count),) = checker.session.run_query(sql).rows
        assert start_microseconds <= now <= time.time_ns() // 1000
        assert get_metric(checker.cluster, "plan_cache_misses_total") == miss_count
        instant = f"make_timestamptz({now})"
        sql = sql.replace("now()", instant).replace("current_date", f"{instant}::DATE")
        assert checker.reference.run_query(sql, (), {}).rows == [(now, row_count)]


@pytest.mark.parametrize(
    ("definition", "expression", "binding_count"),
    [
        ("MACRO read_clock() AS epoch_us(now()) + 0", "read_clock()", 1),
        *(
            (f"VIEW clock AS SELECT epoch_us({clock}) + {index}", "(FROM clock)", 1)
            for index, clock in enumerate(CLOCKS)
        ),
        ("MACRO read_clock() AS epoch_us(system.main.now()) + 0", "read_clock()", 3),
        ("MACRO today() AS epoch_us(now()) + 0", "today()", 3),
    ],
)
def test_clock_in_a_definition_advances(checker, definition, expression, binding_count):
    checker.apply_statements(f"CREATE {definition}")
    miss_count = get_metric(checker.cluster, "plan_cache_misses_total")
    for index in range(3):
        start_microseconds = time.time_ns() // 1000
        sql = f"SELECT {expression}, min(id) FROM readings WHERE recent < now() AND id > {index}"
        ((now, first_id),) = checker.session.run_query(sql).rows
        assert (now >= start_microseconds, first_id) == (True, index + 1)
    assert get_metric(checker.cluster, "plan_cache_misses_total") == miss_count + binding_count
    checker.apply_statements("DROP " + " ".join(definition.split()[:2]).removesuffix("()"))


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        # The literal's type depends on its value.
        ("SELECT count(*) FROM readings WHERE level < {}", [5, 50, 200, 40000, 2**31, 2**63, 7]),
        ("SELECT count(*) FROM readings WHERE level > -{}", [0, 128, 129, 5]),
        ("SELECT count(*) FROM readings WHERE level + {} > 9", [1, 100, 200]),
        ("SELECT count(*) FROM readings WHERE level = '{}'", [1, 300, "x", "1.4", 2]),
        # It names a column.
        ("SELECT count(*) FILTER (time > '{}') FROM readings", ["2026-11-01", "2026-11-02"]),
        ("SELECT (SELECT count(*) FROM readings WHERE id > {})", [1, 2]),
        ("SELECT count(*) AS '{}' FROM readings WHERE id > 5", ["a", "b"]),
        ("FROM readings SELECT max(id) + 1 /* {} */", ["a", "b"]),
        # It is an ordinal, a limit, or must equal another.
        ("SELECT site, max(id) % 5, -max(id) FROM readings GROUP BY 1 ORDER BY {} LIMIT 1", [1, 3]),
        ("SELECT id FROM readings WHERE id > {0} ORDER BY 1 LIMIT {0}", [2, 3]),
        ("FROM readings ORDER BY id LIMIT day(DATE '{}')", ["2026-11-01", "2026-11-02"]),
        ("SELECT id > 5, count(*) FROM readings GROUP BY id > {}", [5, 6]),
        # A macro folds it.
        ("SELECT count(*) FROM readings WHERE id < get_step('{}')", ["2026-01-01", "2027-02-01"]),
        (
            "SELECT count(*) FROM readings WHERE 9 < get_part('{}', time)",
            ["2026-01-01", "2027-02-01"],
        ),
        (
            "SELECT count(*) FROM readings WHERE 5 < round(id * 0.013, day(DATE '{}')::INTEGER)",
            ["2026-01-01", "2026-01-02"],
        ),
        ("SELECT count(*) FROM get_first('{}')", ["2026-01-01", "2026-01-02"]),
        # DuckDB reads the text otherwise than a simple lexer.
        ("SELECT count(*) FROM readings WHERE site = 'site'\n'{}'", [1, 7]),
        ("SELECT count(*) FROM readings WHERE site = '{}'\n'1'", ["site", "other"]),
        ("SELECT count(*) FROM readings WHERE site || '''' = $$site{}'$$", [1, 7]),
        ("SELECT count(*) FROM readings WHERE site = E'site\\x3{}'", [1, 7]),
        ("SELECT count(*) FROM readings /* /* ' */ */ WHERE id < {} -- '\r AND id > 1", [5, 7]),
        ("SELECT count(*) FROM readings WHERE id < {0}e2 AND id > 1_{0}", [5, 7]),
        # The checks of its value.
        ("SELECT max(1 / (id * 0.0::DOUBLE)) FROM readings WHERE id::DOUBLE > '{}'", [1, "-0.0"]),
        (
            "SELECT count(*) FROM readings WHERE time > '{}'",
            ["2026-11-01", "2026-13-01", "infinity"],
        ),
    ],
)
def test_other_value_gets_its_own_result(checker, sql, values):
    checker.apply_statements(
        "CREATE OR REPLACE MACRO get_step(day) AS abs(year(day::TIMESTAMPTZ) - 2020)",
        """CREATE OR REPLACE MACRO get_part(day, time) AS
            date_part(CASE WHEN year(day::DATE) < 2027 THEN 'day' ELSE 'epoch' END, time) // 2""",
        "CREATE OR REPLACE MACRO get_first(day) AS TABLE FROM readings LIMIT day(day::DATE)",
    )
    for value in values + values:
        checker.check_query(sql.format(value))


def test_column_may_have_the_name_of_a_clock_function(checker):
    checker.apply_statements("ALTER TABLE readings RENAME time TO transaction_timestamp")
    sql = "SELECT count(*) FROM readings WHERE transaction_timestamp > '{}'"
    assert count_bindings(checker, *map(sql.format, list_times(3, 60))) == 1


def test_integer_that_needs_a_wider_type_gets_its_own_plan(checker):
    sql = "SELECT sum(id) FROM readings WHERE level <= {}"
    assert count_bindings(checker, *map(sql.format, (5, 127, 128, 255))) == 2


@pytest.mark.parametrize("cast", ["", "::TIMESTAMP"])
def test_literal_at_the_position_of_a_constant_of_a_view_keeps_its_type(checker, cast):
    """As a DATE, the first value would give the same bound, and the second another."""
    conditions = " AND ".join(f"time::DATE <> '202{digit}-11-01 00:00:00'" for digit in range(5))
    checker.apply_statements(f"CREATE OR REPLACE VIEW dated AS FROM readings WHERE {conditions}")
    for length in range(45):
        sql = f"SELECT count(*) FROM dated WHERE{' ' * length} time >= '2026-11-01 {{}}'{cast}"
        assert count_bindings(checker, sql.format("00:00:00"), sql.format("05:00:00")) == 1


def test_texts_that_differ_in_fixed_literals_coexist(checker):
    sql = "SELECT level // {}, count(*) FROM readings WHERE time > '{}' GROUP BY 1"
    texts = [sql.format(step, start) for start in list_times(3, 60) for step in range(1, 7)]
    assert count_bindings(checker, *texts) == 6


def test_outer_comments_and_refusals_need_no_binding(checker):
    for source in ("readings", "readings, range(2)"):
        sql = f"-- user {{0}}\nSELECT max(level) FROM {source} WHERE id < {{0}} /* trace {{0}} */"
        assert count_bindings(checker, *map(sql.format, range(5))) == 1


def test_plan_outlives_its_snapshot_but_not_its_definitions(checker):
    checker.apply_statements(
        "CREATE OR REPLACE MACRO scale(value) AS value * 2",
        "CREATE OR REPLACE VIEW selected AS FROM readings WHERE level < 50",
        "CREATE OR REPLACE TYPE amount AS INTEGER",
    )
    sql = "SELECT sum(scale(level::amount)), count(COLUMNS(*)) FROM selected WHERE id > {}"
    assert count_bindings(checker, sql.format(1)) == 1
    checker.apply_statements("DELETE FROM readings WHERE id = 20")
    assert count_bindings(checker, sql.format(2)) == 0
    first_snapshot_id = checker.cluster.seal()
    for statement in (
        "CREATE OR REPLACE MACRO scale(value) AS value * 3",
        "CREATE OR REPLACE VIEW selected AS FROM readings WHERE level < 60",
        "CREATE OR REPLACE TYPE amount AS DECIMAL(9, 1)",
        "ALTER TABLE readings ADD extra INTEGER DEFAULT 1",
        "ALTER TABLE readings DROP level; ALTER TABLE readings ADD level TINYINT DEFAULT 4",
        "DROP VIEW selected",
    ):
        checker.apply_statements(statement)
        checker.check_query(sql.format(3))
    checker.cluster.run_cli("restore", first_snapshot_id)
    checker.apply_statements("DELETE FROM readings WHERE id = 21")
    assert checker.check_recurring_query(sql.format(4)) == "incremental"


def test_settings_and_variables_select_the_plan(checker):
    checker.apply_statements(
        "CREATE SCHEMA IF NOT EXISTS old",
        "CREATE OR REPLACE TABLE old.readings AS FROM readings LIMIT 9",
    )
    sql = "SELECT sum(id) FROM readings WHERE instant > '{}' AND site <> getvariable('site')"
    for name, value in (
        ("VARIABLE site", "site0"),
        ("VARIABLE site", "site1"),
        ("TimeZone", "Asia/Tokyo"),
        ("search_path", "old"),
    ):
        checker.session.change_setting(name, value)
        assert count_bindings(checker, *map(sql.format, list_times(2, 60))) == 1


def test_temporary_table_hides_the_table_of_a_plan(checker):
    sql = "SELECT count(*) FROM readings WHERE id >= 1"
    checker.check_query(sql)
    checker.session.execute("BEGIN; CREATE TEMP TABLE readings AS SELECT 1 AS id")
    assert checker.session.run_query(sql).rows == [(1,)]
    checker.session.execute("ROLLBACK")
    checker.check_query(sql.replace("1", "2"))


def test_average_follows_the_statistics(checker):
    """The optimizer's formula depends on NULLs, and the first window has no rows."""
    checker.apply_statements(
        """CREATE OR REPLACE TABLE readings AS
            SELECT *, (hash(id) // 3)::BIGINT AS large FROM readings"""
    )
    for counts in ("", ", count(*)"):
        sql = f"SELECT level, avg(large){counts} FROM readings WHERE id > {{}} GROUP BY 1"
        assert count_bindings(checker, *map(sql.format, (9000, 300, 301))) == 1
    checker.apply_statements("INSERT INTO readings (id, level) VALUES (7000, 1)")
    assert count_bindings(checker, *map(sql.format, (302, 303))) == 1


def test_unused_join_returns_with_a_duplicate_key(checker):
    checker.apply_statements("CREATE OR REPLACE TABLE sites (name) AS VALUES ('site1'), ('site2')")
    sql = "SELECT count(*) FROM readings LEFT JOIN sites ON site = name WHERE id > {}"
    checker.check_query(sql.format(1))
    checker.apply_statements("UPDATE sites SET name = 'site1'")
    assert count_bindings(checker, *map(sql.format, (2, 3))) == 0


def test_plan_is_not_used_by_a_narrowed_or_revoked_token(checker):
    cluster, sql = checker.cluster, "SELECT count(*) FROM readings WHERE id > {}"
    checker.check_query(sql.format(1))
    client = create_client(cluster, "planner", "--allow=main.readings")
    assert not any(get_error(client, sql.format(value)) for value in (2, 3))
    cluster.run_cli("token", "revoke", "planner")
    narrowed_client = create_client(cluster, "narrowed", "--allow=main.numbers")
    assert "is limited to" in get_error(narrowed_client, sql.format(4))
    assert "token" in get_error(client, sql.format(5))
