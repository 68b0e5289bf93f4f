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
        )
        cluster.seal()
        with QueryClient(cluster).connect_postgres() as connection:
            yield connection


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.NumericValueOutOfRange,
    reason="an explicit cast in a macro, a lambda or a reused alias counts as implicit",
)
@pytest.mark.parametrize(
    "select_list",
    [
        "to_money(sum(rate))",
        "sum(rate)::DECIMAL(12, 2) AS total, total * 2",
        "list_transform([rate], lambda item: item::DECIMAL(12, 2))[1]",
    ],
)
def test_explicit_cast_rounds(connection, select_list):
    sql = f"SELECT {select_list} FROM orders WHERE rate > %s"
    assert connection.execute(sql, [Decimal("0.01")]).fetchone()[0] == Decimal("0.09")
