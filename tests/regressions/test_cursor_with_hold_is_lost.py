"""A cursor WITH HOLD outlasts the commit of its transaction."""

import psycopg
import pytest

from harness.query import QueryClient

ROW_COUNT = 1_000_000


@pytest.mark.parametrize("autocommit", [True, False])
def test_cursor_is_fetched_across_transactions(shared_cluster, autocommit):
    with (
        QueryClient(shared_cluster).connect_postgres(autocommit) as connection,
        connection.cursor("numbers", withhold=True) as cursor,
    ):
        cursor.execute(f"FROM range({ROW_COUNT})")
        connection.commit()
        assert cursor.fetchone() == (0,)
        connection.execute("SELECT 1")
        connection.rollback()
        assert len(cursor.fetchall()) == ROW_COUNT - 1


@pytest.mark.parametrize(
    "script",
    [
        "BEGIN; DECLARE numbers CURSOR WITH HOLD FOR SELECT 1; ROLLBACK",
        "BEGIN; DECLARE numbers CURSOR WITHOUT HOLD FOR SELECT 1; COMMIT",
        "DECLARE numbers CURSOR WITH HOLD FOR SELECT 1; COMMIT; DISCARD ALL",
    ],
)
def test_cursor_is_closed(shared_cluster, script):
    with QueryClient(shared_cluster).connect_postgres() as connection:
        connection.execute(script)
        with pytest.raises(psycopg.errors.InvalidCursorName):
            connection.execute("FETCH numbers")
