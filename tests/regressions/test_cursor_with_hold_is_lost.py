"""A cursor WITH HOLD outlasts its transaction, or is refused as unsupported."""

import contextlib

import psycopg
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="WITH HOLD is ignored")
def test_cursor_can_be_fetched_with_autocommit(shared_cluster):
    with QueryClient(shared_cluster).connect_postgres() as connection:
        cursor = connection.cursor("numbers", withhold=True)
        try:
            actual = cursor.execute("SELECT 1").fetchall()
        except psycopg.Error as error:
            actual = error
        with contextlib.suppress(psycopg.Error):
            cursor.close()
    check_outcome(
        actual == [(1,)] or isinstance(actual, psycopg.errors.FeatureNotSupported), actual
    )
