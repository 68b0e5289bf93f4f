"""No statement or parameter on the PostgreSQL port ends the query service."""

import contextlib
import re

import psycopg
import pytest

from harness.query import QueryClient

LONG_NUMBER = "1" * 70_000 + "e0"
SET_NAME = "set_config('application_name', 'a', false)"
# Each is a prefix, a part that makes the parser or its syntax tree deeper, and a suffix.
CHAINS = [
    ("", "1 + ", "1"),
    ("", "INTERVAL ", "1"),
    ("", "NOT ", "true"),
    ("1", "::INT", ""),
    ("1::INT", "[]", ""),
    ("1::", "ARRAY<", "INT"),
    ("1::", "STRUCT(a ", "INT"),
    ("1::", "Nullable(", "INT"),
    ("", "ARRAY[", "1"),
    ("", "CASE WHEN ", "1"),
    ("a", ".a", ""),
    ("1 ", "UNION SELECT 1 ", ""),
    ("1 FROM a ", "JOIN a ", ""),
    ("1 FROM a ", "STRAIGHT_JOIN a ", ""),
    ("1 FROM a ", "PIVOT (f(a) FOR a IN (1)) ", ""),
    ("1 FROM JSON_TABLE(a, 'a' COLUMNS (", "NESTED PATH 'a' COLUMNS (", ""),
    ("1 FROM a MATCH_RECOGNIZE (PATTERN (", "(", "a"),
    ("1 FROM a MATCH_RECOGNIZE (PATTERN (", "a|", "a) DEFINE a AS 1)"),
]


@pytest.fixture
def run_statement(cluster):
    """Runs a statement that may fail, and checks that another connection still answers."""
    cluster.execute("CREATE TABLE orders AS SELECT 12.50 AS price")
    cluster.seal()
    client = QueryClient(cluster)
    with client.connect_postgres() as bystander, client.connect_postgres() as connection:
        connection.execute("SET statement_timeout = '200ms'")

        def run_statement(sql, parameters=None):
            with contextlib.suppress(psycopg.Error):
                connection.execute(sql, parameters)
            assert bystander.execute("SELECT 1").fetchall() == [(1,)]

        yield run_statement


def test_long_number(run_statement):
    run_statement("SELECT count(*) FROM orders WHERE price = %s", [LONG_NUMBER])
    run_statement("SELECT count(*) FROM orders WHERE price = ANY(%s)", [f"{{{LONG_NUMBER}}}"])
    run_statement(f"SELECT '{LONG_NUMBER}'::numeric")


def test_deep_syntax_tree(run_statement):
    """The port parses a catalog query of 50,000 tokens, and one of 4,000 to infer types."""
    for prefix, part, suffix in CHAINS:
        token_count = len(re.findall(r"\w+|::|\S", part))
        long_chain, short_chain = (
            prefix + part * (count // token_count) + suffix for count in (49_900, 3_900)
        )
        print(f"a chain of {part!r}")
        run_statement(f"SELECT (SELECT 1 FROM pg_am), {long_chain}")
        run_statement(f"SELECT %s + 1, {short_chain}", ["1"])


def test_tokens_that_only_the_parser_splits(run_statement):
    chain = "\N{NO-BREAK SPACE}".join(["1", "OR"] * 50_000 + ["1"])
    run_statement(f"SELECT %s + 1, {chain}", ["1"])
    run_statement(f"SELECT %s + 1, `'`, {' OR '.join(['1'] * 50_000)}, `'`", ["1"])


@pytest.mark.parametrize(
    "columns", ["COLUMNS(* EXCLUDE (id, list))", "COLUMNS(*)", "unnest({'a': id, 'b': list})"]
)
def test_call_after_expanded_columns_is_refused(cluster, columns):
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        source = "(SELECT 1 AS id, ['application_name', 'b', 'false'] AS list)"
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"SELECT {columns}, {SET_NAME} FROM {source}")
        assert connection.execute("SHOW application_name").fetchall() == [("",)]
