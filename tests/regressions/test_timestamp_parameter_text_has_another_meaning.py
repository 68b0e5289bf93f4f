"""A date, a time or an interval in text has PostgreSQL's meaning, or is refused."""

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows

SUFFIXES = """Z UTC UCT GMT WET BST CET MET CEST EET EEST JST KST AEST EDT AST EST CDT CST MDT MST
    PDT PST HST pst PM am GMT+2 UTC-03:30 Asia/Tokyo America/New_York Etc/GMT+2 EST5EDT
    zulu EAT Japan Cuba PM+02 am-03:30"""


@pytest.mark.parametrize("type_name", ["timestamp", "timestamptz", "date"])
def test_suffix_has_the_meaning_of_postgres(connections, type_name):
    connections[1].execute("SET TIME ZONE 'UTC'")
    times = [f"10:00:00 {suffix}" for suffix in SUFFIXES.split()]
    for time in [*times, "12:30 AM", "12:30:00.5PM", "1:30 pm PST", "1:30 PM +02", "10:00:00 AD"]:
        check_rows(connections, f"SELECT $1::{type_name}", [f"2026-07-01 {time}"])


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("SELECT $1::time, $2::timetz", ["10:00:00 PM", "10:00:00 PM +02"]),
        ("SELECT $1::timestamptz, $2::timestamptz", ["2026-07-01T10:00:00Z", "2026-07-01 PST"]),
        ("SELECT TIMESTAMP '2026-07-01 12:00' < $1", ["2026-07-01 10:00:00 PM"]),
        ("SELECT TIMESTAMP '2026-07-01 12:00' < '2026-07-01 10:00:00 PM'", []),
        ("SELECT '2026-07-01 10:00:00 PM'::timestamp", []),
        ("SELECT $1::interval", ["1 day 02:00:00"]),
        ("SELECT $1, name < $2 FROM orders", ["at 10:00 PM", "10:00 sharp"]),
    ],
)
def test_values_match_postgres(connections, sql, parameters):
    check_rows(connections, sql, parameters)


@pytest.mark.parametrize(
    ("type_name", "text"),
    [
        ("timestamptz", "2026-07-01 10:00:00 IST"),
        ("timestamp", "2026-07-01 13:00:00 PM"),
        ("interval", "10:00:00 ago"),
        ("interval", "02:00:00 1 day"),
        ("date", "01 02 03"),
        ("timestamp", "2026-07-01 noon"),
    ],
)
def test_other_text_is_refused(connections, type_name, text):
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="not a supported text value"):
        connections[0].execute(f"SELECT $1::{type_name}", [text])
