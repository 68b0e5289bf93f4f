"""On the PostgreSQL port, a rollback undoes SET as in PostgreSQL."""

import contextlib

import psycopg
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import create_schema
from tests.regressions.postgres_support import check_rows

TOKYO, PARIS = "SET TIME ZONE 'Asia/Tokyo'", "SET TIME ZONE 'Europe/Paris'"
LOCAL_PARIS = "SET LOCAL TIME ZONE 'Europe/Paris'"
FAILURE = "SELECT 'a'::integer"


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN", TOKYO, "ROLLBACK"],
        ["BEGIN", TOKYO, "COMMIT"],
        ["BEGIN", TOKYO, FAILURE, "COMMIT"],
        ["BEGIN", TOKYO, LOCAL_PARIS, "COMMIT"],
        ["BEGIN", LOCAL_PARIS, TOKYO, "ROLLBACK"],
        ["BEGIN", "SELECT set_config('TimeZone', 'Asia/Tokyo', false)", "ROLLBACK"],
        [TOKYO, "BEGIN", "RESET ALL", "ROLLBACK"],
        [f"{TOKYO}; {FAILURE}"],
        [f"{TOKYO}; SELECT 1"],
        ["BEGIN", TOKYO, "SAVEPOINT a", PARIS, FAILURE, "ROLLBACK TO a", "COMMIT"],
        ["BEGIN", "SAVEPOINT a", TOKYO, "SAVEPOINT b", PARIS, "ROLLBACK TO SAVEPOINT a", "COMMIT"],
        ["BEGIN", "SAVEPOINT a", TOKYO, "SAVEPOINT a", "RELEASE a", "ROLLBACK TO a", "COMMIT"],
        ["BEGIN", LOCAL_PARIS, "SAVEPOINT a", TOKYO, "ROLLBACK TO a", "COMMIT"],
    ],
    ids=lambda statements: "; ".join(statements),
)
def test_time_zone_matches_postgres(connections, statements):
    for connection in connections:
        for sql in ["SET TIME ZONE 'UTC'", *statements]:
            with contextlib.suppress(psycopg.errors.InvalidTextRepresentation):
                connection.execute(sql)
    sql = "SELECT (TIMESTAMPTZ '2027-01-01 20:00:00+00')::text FROM orders"
    check_rows(connections, sql)
    check_rows(connections, "SHOW TimeZone")


def test_rollback_restores_the_schema_and_the_snapshot(shared_cluster):
    old_snapshot_id = shared_cluster.seal()
    with (
        create_schema(shared_cluster) as schema,
        QueryClient(shared_cluster).connect_postgres() as connection,
    ):
        shared_cluster.seal()
        connection.execute(f"BEGIN; USE {schema}; ROLLBACK")
        assert connection.execute("SELECT current_schema()").fetchall() == [("main",)]
        connection.execute(f"USE {schema}")
        connection.execute(f"BEGIN; USE main; SET snapshot = {old_snapshot_id}; ROLLBACK")
        assert connection.execute("SELECT current_schema()").fetchall() == [(schema,)]
