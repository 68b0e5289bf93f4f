"""The PostgreSQL port's check for rounded decimals permits every explicit cast."""

from decimal import Decimal

import psycopg
import pytest

from harness.query import QueryClient
from tests.conftest import create_cluster_factory


@pytest.fixture(scope="module")
def connection():
    with create_cluster_factory() as start:
        cluster = start()
        cluster.execute(
            "CREATE TABLE orders AS SELECT 0.087226::DECIMAL(12, 6) AS rate",
            "CREATE MACRO to_money(amount) AS amount::DECIMAL(12, 2)",
            "CREATE MACRO keep_money(amount DECIMAL(12, 2)) AS amount",
        )
        cluster.seal()
        with QueryClient(cluster).connect_postgres() as connection:
            yield connection


@pytest.mark.parametrize(
    "select_list",
    [
        "to_money(sum(rate))",
        "sum(rate)::DECIMAL(12, 2) AS total, total * 2",
        "list_transform([rate], lambda item: item::DECIMAL(12, 2))[1]",
        "keep_money(rate)",
        "cast_to_type(rate, NULL::DECIMAL(12, 2))",
        "abs(to_money(rate)), greatest(to_money(rate), to_money(rate * 2))",
        "lag(to_money(rate), 0) OVER (), to_money(rate) + to_money(rate)",
        "sum(rate)::DECIMAL(38, 2) AS total, total * 2, total > 0, total",
        "max(cast_to_type(rate, NULL::DECIMAL(38, 2)))",
        "sum(rate)::DECIMAL(38, 2) AS total, coalesce(total, 0)",
        pytest.param(
            "sum(rate)::DECIMAL(38, 2) AS total, coalesce(total, count(*))",
            marks=pytest.mark.xfail(
                strict=True,
                raises=psycopg.errors.NumericValueOutOfRange,
                reason="below COALESCE, an expanded cast to 38 digits counts as implicit",
            ),
        ),
    ],
)
def test_explicit_cast_rounds(connection, select_list):
    sql = f"SELECT {select_list} FROM orders WHERE rate > %s"
    assert connection.execute(sql, [Decimal("0.01")]).fetchone()[0] == Decimal("0.09")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT lead(to_money(rate), 1, rate) OVER () FROM orders WHERE rate > %s",
        "SELECT lead({'a': to_money(rate)}, 1, {'a': rate}) OVER () FROM orders WHERE rate > %s",
        "SELECT list_resize([to_money(rate)], 2, rate) FROM orders WHERE rate > %s",
        "WITH RECURSIVE r(n) AS (SELECT 1.5 UNION SELECT rate FROM r, orders WHERE n > %s) FROM r",
    ],
)
def test_implicit_cast_is_refused(connection, sql):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match="would round"):
        connection.execute(sql, [Decimal("0.01")])


def test_value_beside_an_explicit_cast_is_not_rounded(connection):
    sql = """SELECT coalesce(sum(to_money(rate)) FILTER (false), max(rate)),
        sum(to_money(rate)) > max(rate) FROM orders WHERE rate > %s"""
    assert connection.execute(sql, [Decimal("0.01")]).fetchone() == (Decimal("0.087226"), True)


def test_long_default_does_not_round(connection):
    sql = f"SELECT coalesce(rate, {'9' * 36}.0) FROM orders WHERE rate > %s"
    assert connection.execute(sql, [Decimal("0.01")]).fetchone() == (Decimal("0.087226"),)
