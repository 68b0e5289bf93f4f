"""A timestamp or an interval in text has PostgreSQL's value, or is refused."""

import psycopg
import pytest

from tests.regressions.outcome_support import check_one_of


@pytest.mark.parametrize(
    "expression",
    [
        "'2026-01-05t10:00:00z'::timestamp",
        "'2026-01-05 10:00:00 PM+02'::timestamp",
        "interval '1 day 02:00:00 ago'",
        "'2026-01-05T10:00:00Z'::timestamp",
    ],
)
def test_value_is_that_of_postgres(connections, expression):
    connection, reference = connections
    expected = reference.execute(f"SELECT {expression}").fetchall()
    try:
        actual = connection.execute(f"SELECT {expression}").fetchall()
    except (psycopg.DataError, psycopg.NotSupportedError):
        return
    check_one_of(actual, expected)
