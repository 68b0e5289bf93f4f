"""A timestamp parameter in text has PostgreSQL's meaning, or is refused."""

import datetime

import psycopg
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


# The expected values are those of PostgreSQL 15.
@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="DuckDB interprets the suffix")
@pytest.mark.parametrize(
    ("type_name", "suffix", "expected"),
    [
        ("timestamp", "PM", "2026-07-01 22:00:00"),
        ("timestamptz", "BST", "2026-07-01 09:00:00+00:00"),
        ("timestamptz", "PST", "2026-07-01 18:00:00+00:00"),
        ("timestamptz", "GMT+2", "2026-07-01 12:00:00+00:00"),
    ],
)
def test_suffix_has_the_meaning_of_postgres(shared_cluster, type_name, suffix, expected):
    with QueryClient(shared_cluster).connect_postgres() as connection:
        try:
            cursor = connection.execute(
                f"SELECT %s::{type_name}", [f"2026-07-01 10:00:00 {suffix}"]
            )
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError):
            return
        check_one_of(cursor.fetchone()[0], datetime.datetime.fromisoformat(expected))
