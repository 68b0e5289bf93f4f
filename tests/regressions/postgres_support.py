"""Compares the PostgreSQL port with a real PostgreSQL server."""

import contextlib

import psycopg
import pytest

from harness.postgres import run_postgres_server
from harness.query import QueryClient
from tests.conftest import create_cluster_factory

ORDERS = [
    """CREATE TABLE orders (id INTEGER, quantity BIGINT, price DECIMAL(10, 2), rate DECIMAL(12, 6),
        weight DOUBLE PRECISION, day DATE, name VARCHAR)""",
    """INSERT INTO orders VALUES (1, 9000000000, 12.50, 0.087226, 12.5, '2026-01-01', '007'),
        (2, NULL, NULL, 0.123456, 1200.25, '2026-01-02', 'b')""",
]


@contextlib.contextmanager
def open_connections(*view_statements):
    """Yields a connection to the port and one to PostgreSQL, both with the table `orders`."""
    options = {"autocommit": True, "cursor_factory": psycopg.RawCursor}
    with create_cluster_factory() as start, run_postgres_server() as reference_uri:
        cluster = start()
        cluster.execute(*ORDERS, *view_statements)
        cluster.seal()
        with (
            psycopg.connect(QueryClient(cluster).get_postgres_uri(), **options) as connection,
            psycopg.connect(reference_uri, **options) as reference,
        ):
            for sql in (*ORDERS, *view_statements):
                reference.execute(sql)
            yield connection, reference


@pytest.fixture(scope="module")
def connections():
    """Both connections, for all tests of a module."""
    with open_connections() as connections:
        yield connections


def check_rows(connections, sql, parameters=()):
    actual, expected = (
        sorted(connection.execute(sql, parameters).fetchall(), key=format_sort_key)
        for connection in connections
    )
    assert actual == expected


def format_sort_key(row):
    return [str(value.normalize() if hasattr(value, "normalize") else value) for value in row]
