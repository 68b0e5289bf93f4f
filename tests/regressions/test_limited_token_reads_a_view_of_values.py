"""A limited token cannot read a view outside its patterns, also if the view scans no table."""

import psycopg

from harness.query import QueryClient
from tests.regressions.guard_support import DENIAL, connect_gateway, create_limited_token
from tests.regressions.outcome_support import (
    check_one_of,
    try_sql,
)
from tests.test_query_access import create_token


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


SETUP = """
    CREATE SCHEMA own; CREATE TABLE own.events AS SELECT 1 AS id, 2 AS rates;
    CREATE VIEW rates AS FROM (VALUES (1, 3)) t(id, rate); CREATE VIEW pin AS SELECT 42 AS id;
    CREATE VIEW own.report AS FROM main.rates; CREATE MACRO list_rates() AS TABLE FROM rates;
    CREATE VIEW own.nested AS FROM report;
    CREATE VIEW mixed AS FROM own.events JOIN (VALUES (1, 3)) t(id, rate) USING (id);
    CREATE VIEW totals AS SELECT count(*) FROM own.events; CREATE VIEW own.pin AS SELECT 1 AS id"""
REFUSED_STATEMENTS = [
    "FROM rates",
    "FROM 'rates'",
    "TABLE main.pin",
    "FROM own.events, rates",
    "FROM own.report",
    "FROM mixed",
    "FROM list_rates()",
    "FROM query('FROM pin')",
    "FROM query_table('pin')",
    "WITH rates AS (FROM rates) FROM rates",
    "PIVOT rates ON rate",
    "SUMMARIZE rates",
    "SET VARIABLE copy = (FROM pin)",
    "INSERT INTO own.events FROM rates",
    "UPDATE own.events SET id = (FROM pin)",
    "UPDATE own.events SET id = (SELECT max(id) FROM list_rates())",
    "CREATE TEMPORARY VIEW copy AS FROM rates; FROM copy",
    "FROM own.nested",
    "DELETE FROM own.events USING own.pin AS other, main.pin",
    "CREATE TABLE own.copy AS FROM rates",
    "CREATE VIEW own.copy AS FROM main.rates",
]
ALLOWED_STATEMENTS = [
    "CREATE VIEW own.labels AS WITH pin AS (SELECT 1 AS rates) FROM pin, own.events",
    "FROM own.labels",
    "UPDATE own.events SET id = (SELECT count(*) FROM own.labels)",
    "CREATE VIEW own.pins AS SELECT 1 AS pin",
    "FROM own.pin",
    "FROM totals, range(1)",
    "SELECT rates, 'pin' FROM own.events, range(1)",
    "WITH rates AS (SELECT 1) FROM rates",
    "CREATE TABLE own.ones AS WITH rates AS (SELECT 1) FROM rates",
    "INSERT INTO own.events (id, rates) VALUES (1, 2)",
]


def test_every_read_of_a_constant_view_is_refused_but_no_other_use_of_its_name(cluster):
    cluster.execute(SETUP)
    token = create_limited_token(cluster, "job", "own.*")
    connect_gateway(cluster, token).close()
    for sql in REFUSED_STATEMENTS:
        assert DENIAL in try_sql(cluster, sql, token).get("error", ""), sql
    for sql in ALLOWED_STATEMENTS:
        assert try_sql(cluster, sql, token).get("error") is None, sql
