"""Whatever created a session's state, the Python package reports its loss."""

import contextlib

import duckdb
import pagelayer
import pyarrow as pa
import pytest

from .support import connect, fail_over

ORDER_ROWS = pa.table({"id": [1]})
STATEMENTS = [
    "USE staging",
    "PRAGMA search_path='staging'",
    "/* comment */ pragma schema = staging",
    "SET VARIABLE day = 1",
    "SELECT SetSeed(0.5)",
    "CREATE TEMPORARY TABLE orders (id INT)",
    "CREATE OR REPLACE TEMP TABLE temp.main.orders AS SELECT 1 AS id",
]
TEMPORARY_NAMES = ["temp.orders", "TEMP.orders", "Temp.main.orders"]


def test_delete_after_a_failover_never_reaches_the_stored_table(cluster):
    cluster.execute("CREATE TABLE orders AS FROM range(100); CREATE SCHEMA staging")
    clients = {}
    with contextlib.ExitStack() as stack:

        def open_writer(label):
            writer = pagelayer.Writer(cluster.endpoints.flight_uris, cluster.endpoints.token)
            return clients.setdefault(f"Writer: {label}", stack.enter_context(writer))

        def open_connection(label):
            return clients.setdefault(f"connect: {label}", stack.enter_context(connect(cluster)))

        for statement in STATEMENTS:
            open_writer(statement).execute(statement)
            open_connection(statement).execute(statement)
        for name in TEMPORARY_NAMES:
            for mode in ["create", "replace", "create_append"]:
                open_writer(f"{mode} {name}").ingest(name, ORDER_ROWS, mode)
            connection = open_connection(name)
            with pytest.raises(duckdb.ParserException, match="Only TEMPORARY"):
                connection.execute(f"CREATE TABLE {name} AS FROM ORDER_ROWS")
            connection.execute(f"CREATE TEMP TABLE {name} AS FROM ORDER_ROWS")
        assert cluster.execute("SELECT count(*) FROM orders") == [(100,)]
        stateless = stack.enter_context(connect(cluster, TimeZone="Asia/Tokyo"))
        stateless.execute("PRAGMA table_info('orders'); PRAGMA show_tables; DESC orders; ANALYZE")

        fail_over(cluster)
        for label, client in clients.items():
            with contextlib.suppress(pagelayer.SessionLostError):
                client.execute("DELETE FROM orders")
                pytest.fail(f"{label} continued in a new session")
        assert stateless.execute("SELECT count(*) FROM orders").fetchall() == [(100,)]
