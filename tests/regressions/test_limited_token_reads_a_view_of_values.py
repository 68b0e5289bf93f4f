"""A limited token cannot read a view outside its patterns, also if the view scans no table."""

import psycopg
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)
from tests.test_query_access import create_token


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="only scanned tables are checked")
def test_view_of_values_is_refused(cluster):
    cluster.execute("CREATE SCHEMA hr", "CREATE VIEW hr.bonus_rates AS FROM (VALUES ('ann', 0.3))")
    cluster.seal()
    token = create_token(cluster, "dashboard", "--role=reader", "--allow=main.events")
    with QueryClient(cluster, token=token).connect_postgres() as connection:
        try:
            rows = connection.execute("FROM hr.bonus_rates").fetchall()
        except psycopg.errors.InsufficientPrivilege:
            rows = []
    check_one_of(rows, [])
