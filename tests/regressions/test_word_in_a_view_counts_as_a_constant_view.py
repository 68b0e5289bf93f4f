"""A limited token can use its own views and macros if a word in them equals another view's name."""

from tests.regressions.guard_support import connect_gateway, create_limited_token
from tests.regressions.outcome_support import check_one_of, try_sql

SETUP = """
    CREATE VIEW calendar AS FROM range(3);
    CREATE SCHEMA own; CREATE TABLE own.events AS SELECT 1 AS id, 2 AS calendar;
    CREATE VIEW own.with_column AS SELECT id, calendar FROM own.events;
    CREATE VIEW own.with_cte AS WITH calendar AS (FROM range(3)) FROM calendar, own.events;
    CREATE MACRO own.add_one(calendar) AS calendar + 1"""
STATEMENTS = [
    "FROM own.with_column, range(1)",
    "FROM own.with_cte",
    "SELECT own.add_one(1)",
    "CREATE VIEW own.with_alias AS SELECT 1 AS calendar",
]


def test_statements_that_do_not_read_the_view_are_accepted(cluster):
    cluster.execute(SETUP)
    token = create_limited_token(cluster, "job", "own.*")
    connect_gateway(cluster, token).close()
    check_one_of([sql for sql in STATEMENTS if "error" in try_sql(cluster, sql, token)], [])
