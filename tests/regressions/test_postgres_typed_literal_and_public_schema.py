"""On the PostgreSQL port, `type 'text'` is a cast, and a stored `public` schema is searched."""

import psycopg
import pytest

from harness.query import QueryClient
from tests.regressions import postgres_support
from tests.regressions.postgres_support import check_rows

connections = postgres_support.connections

LITERALS = [("numeric", "0.087226"), ("timestamptz", "2026-07-01 10:00:00 BST")]


@pytest.mark.parametrize(("type_name", "text"), LITERALS)
def test_typed_literal_matches_postgres(connections, type_name, text):
    check_rows(connections, f"SELECT {type_name} '{text}'")


@pytest.mark.parametrize(
    "expression",
    [
        "timestamp with time zone '2026-07-01 10:00:00 BST'::timestamp::text",
        "numeric '0.087226'::float * 2",
        "-numeric(4, 1) '0.25'",
        "varchar(2) 'abc' || text 'd'",
        "float '0.1'",
        r"bytea '\xa1b2'",
        "date '2026-01-01' + interval '1' day",
        "timestamp '2026-01-01 10:00' AT TIME ZONE 'Asia/Tokyo'",
    ],
)
def test_expression_with_a_typed_literal_matches_postgres(connections, expression):
    check_rows(connections, f"SELECT {expression}")


def test_typed_literal_selects_its_row(connections):
    """Trino, Calcite and jOOQ write DECIMAL '...'."""
    check_rows(connections, "SELECT id FROM orders WHERE rate = DECIMAL '0.087226'")


@pytest.mark.parametrize(("type_name", "text"), LITERALS)
def test_control_cast_matches_postgres(connections, type_name, text):
    check_rows(connections, f"SELECT '{text}'::{type_name}")


@pytest.mark.parametrize(
    "search_path", ['"$user", public', "public"], ids=["default_path", "control"]
)
def test_stored_public_schema_is_searched(cluster, search_path):
    cluster.execute(
        "CREATE SCHEMA public",
        "CREATE TABLE public.orders AS SELECT 'public' AS source",
        "CREATE TABLE main.orders AS SELECT 'main' AS source",
    )
    cluster.seal()
    with psycopg.connect(QueryClient(cluster).get_postgres_uri(), autocommit=True) as connection:
        connection.execute(f"SET search_path TO {search_path}")
        assert connection.execute("SELECT source FROM orders").fetchall() == [("public",)]
