"""The PostgreSQL catalog shows the same constraints before and after `table partition`."""

import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)

SQL = """SELECT is_nullable, column_default,
    (SELECT count(*) FROM pg_constraint WHERE conrelid = 'events'::regclass)
FROM information_schema.columns WHERE table_name = 'events'"""


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the catalog reads the view's columns"
)
def test_partitioned_table_keeps_not_null_default_and_check(cluster):
    cluster.execute("CREATE TABLE events (weight INTEGER NOT NULL DEFAULT 1 CHECK (weight > 0))")
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        expected = connection.execute(SQL).fetchall()
        assert expected == [("NO", "1", 1)]
        cluster.run_cli("table", "partition", "events")
        cluster.seal()
        check_one_of(connection.execute(SQL).fetchall(), expected)
