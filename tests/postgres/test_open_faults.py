"""Queries whose results in DuckDB 2.0.1 are not PostgreSQL's, each beside a form that is right."""

from typing import NamedTuple

import psycopg
import pytest


class Case(NamedTuple):
    # `sql` has `{}` where `faulty` or `right` stands.
    sql: str
    faulty: str
    right: str
    expected: list[tuple]
    setup: str = ""
    time_zone: str = "UTC"


TRIP = """(SELECT TIMESTAMPTZ '{}' AS sent_at, sent_at + INTERVAL 72 HOUR AS delivered_at)"""
CASES = {
    "columns_of_a_full_join": Case(
        "SELECT COLUMNS(lambda name: name IN ('depot', 'actual')) FROM {} ORDER BY ALL",
        "plans FULL JOIN results USING (depot)",
        "(FROM plans FULL JOIN results USING (depot))",
        [(1, None), (2, 4)],
        """CREATE TEMP TABLE plans AS SELECT 1 AS depot, 5 AS planned;
        CREATE TEMP TABLE results AS SELECT 2 AS depot, 4 AS actual""",
    ),
    "name_of_a_count": Case(
        "SELECT totals.count FROM (SELECT count(*) {} FROM range(3)) totals", "", "AS count", [(3,)]
    ),
    "null_in_descending_order": Case(
        "FROM (VALUES (1), (NULL)) ORDER BY 1 DESC {} LIMIT 1", "", "NULLS FIRST", [(None,)]
    ),
    "day_without_midnight": Case(
        "SELECT date_diff('day', {}) FROM " + TRIP.format("2026-09-06 15:00:00Z"),
        "sent_at, delivered_at",
        "sent_at::DATE, delivered_at::DATE",
        [(3,)],
        time_zone="America/Santiago",
    ),
    "elapsed_time": Case(
        "SELECT ({}) / 3600 FROM " + TRIP.format("2026-10-30 12:00:00Z"),
        "epoch(delivered_at - sent_at)",
        "epoch(delivered_at) - epoch(sent_at)",
        [(72,)],
        time_zone="America/Chicago",
    ),
    "repeated_hour": Case(
        """SELECT count(DISTINCT {}) FROM (FROM range(240)
            SELECT TIMESTAMPTZ '2026-11-01 05:00:00Z' + to_minutes(range) AS time)""",
        "date_trunc('hour', time)",
        "time_bucket(INTERVAL 1 HOUR, time)",
        [(4,)],
        time_zone="America/Chicago",
    ),
    "zone_abbreviation": Case(
        "SELECT hour(TIMESTAMPTZ '2026-07-01 12:00:00Z' AT TIME ZONE '{}')",
        "BST",
        "Europe/London",
        [(13,)],
    ),
    "group_named_twice": Case(
        "SELECT range // 10 AS class, count(*) FROM range(30) GROUP BY {} HAVING class = 2",
        "1, class",
        "class",
        [(2, 10)],
    ),
    "hour_of_a_date": Case(
        "SELECT count(*) FROM days WHERE date_trunc('hour', {}) = TIMESTAMP '2027-01-04 00:00:00'",
        "day",
        "day + INTERVAL 0 HOUR",
        [(1,)],
        "CREATE TEMP TABLE days AS SELECT DATE '2027-01-01' + range::INTEGER AS day FROM range(9)",
    ),
    "months_at_a_month_end": Case(
        "SELECT id FROM contracts WHERE date_sub('month', {}, TIMESTAMP '2027-02-28 12:00') >= 2",
        "time",
        "time::VARCHAR::TIMESTAMP",
        [(2,)],
        """CREATE TEMP TABLE contracts AS SELECT id, time::TIMESTAMP AS time FROM (VALUES
            (1, '2026-12-30 20:00'), (2, '2026-12-31 07:00'), (3, '2027-01-05')) AS t(id, time)""",
    ),
    "left_join_without_matches": Case(
        """SELECT count(*), sum(fee) FROM trips LEFT JOIN {}
            JOIN watched ON watched.lane = trips.lane""",
        "fees ON day < 0 AND kind = 'fuel'",
        "(FROM fees WHERE kind = 'fuel' LIMIT 1000000000) ON day < 0",
        [(18, None)],
        """CREATE TEMP TABLE trips AS
            SELECT (range % 5)::INTEGER AS lane, range AS day FROM range(90);
        CREATE TEMP TABLE fees AS
            SELECT range AS fee, ['fuel', 'toll'][1 + range % 2] AS kind FROM range(20);
        CREATE TEMP TABLE watched AS SELECT 1 AS lane""",
    ),
    "folded_interval_variable": Case(
        "SELECT day(TIMESTAMPTZ '2026-03-01 00:00:00Z' + {})",
        "getvariable('length')",
        "INTERVAL '1 month -1 second'",
        [(31,)],
        "SET VARIABLE length = INTERVAL '1 month -1 second'",
    ),
}


def check_case(connection, case, form):
    connection.execute(f"BEGIN; SET TIME ZONE '{case.time_zone}'; {case.setup}")
    assert connection.execute(case.sql.format(form)).fetchall() == case.expected


@pytest.mark.xfail(strict=True, raises=(AssertionError, psycopg.Error), reason="DuckDB's result")
@pytest.mark.parametrize("name", CASES)
def test_faulty_form(connection, name):
    check_case(connection, CASES[name], CASES[name].faulty)


@pytest.mark.parametrize("name", CASES)
def test_other_form(connection, name):
    check_case(connection, CASES[name], CASES[name].right)
