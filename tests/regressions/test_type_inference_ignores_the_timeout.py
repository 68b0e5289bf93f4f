"""The statement timeout limits a whole type inference, and not only each of its descriptions."""

import psycopg
from psycopg.pq import DiagnosticField

from harness.query import QueryClient

# Its inference requests the maximum of 256 descriptions, each of which binds all columns.
SQL = "SELECT " + ", ".join(["$1 + $1"] * 1500)


def test_description_ends_at_the_timeout(cluster):
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        connection.execute("SET statement_timeout = '500ms'")
        connection.pgconn.prepare(b"", SQL.encode(), [0])
        sqlstate = connection.pgconn.describe_prepared(b"").error_field(DiagnosticField.SQLSTATE)
        assert sqlstate == psycopg.errors.QueryCanceled.sqlstate.encode()
        connection.execute("RESET statement_timeout")
        assert connection.execute("SELECT %s + 1", ["1"]).fetchall() == [(2,)]
