"""On the PostgreSQL port, an untyped timestamp is not rounded to the precision of its column."""

import pytest

from tests.regressions.postgres_support import check_rows, open_connections

SETUP = [
    "CREATE TABLE scans (id INTEGER, seconds TIMESTAMP(0), milliseconds TIMESTAMP(3))",
    """INSERT INTO scans VALUES (1, '2026-01-01 12:00:00', '2026-01-01 12:00:00'),
        (2, '2026-01-02 00:00:00', '2026-01-02 00:00:00')""",
]
END_OF_DAY = "2026-01-01 23:59:59.999999"


@pytest.fixture(scope="module")
def connections():
    with open_connections(*SETUP) as connections:
        yield connections


@pytest.mark.parametrize("column", ["seconds", "milliseconds"])
@pytest.mark.parametrize(
    "bound", ["$2", f"'{END_OF_DAY}'", "$2::timestamp"], ids=["parameter", "literal", "control"]
)
def test_day_excludes_the_next_midnight(connections, column, bound):
    parameters = ["2026-01-01", END_OF_DAY][: 1 + ("$2" in bound)]
    check_rows(
        connections, f"SELECT id FROM scans WHERE {column} BETWEEN $1 AND {bound}", parameters
    )


@pytest.mark.parametrize(
    "condition", ["seconds = $1", "seconds < $1", "seconds::text < $1", "seconds::date <= $1"]
)
def test_time_with_a_zone_is_not_rounded(connections, condition):
    check_rows(connections, f"SELECT id FROM scans WHERE {condition}", ["2026-01-01T12:00:00.400Z"])
