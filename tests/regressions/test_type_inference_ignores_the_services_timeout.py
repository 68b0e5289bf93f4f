"""The service's `--statement-timeout` limits a whole type inference."""

import psycopg
from psycopg.pq import DiagnosticField

from harness.query import QueryClient
from tests.regressions.outcome_support import check_one_of

# Its inference requests the maximum of 256 descriptions, each of which binds all columns.
SQL = "SELECT " + ", ".join(["$1 + $1"] * 300)


def test_description_ends_at_the_timeout(start_cluster):
    cluster = start_cluster("--query-arg=--statement-timeout=500ms")
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        connection.pgconn.prepare(b"", SQL.encode(), [0])
        sqlstate = connection.pgconn.describe_prepared(b"").error_field(DiagnosticField.SQLSTATE)
    check_one_of(sqlstate, psycopg.errors.QueryCanceled.sqlstate.encode())
