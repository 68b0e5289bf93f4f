"""An object that one writer stores does not make other tokens' unrelated queries fail."""

import pytest
from adbc_driver_manager import Error

from harness.query import QueryClient, QueryError
from tests.regressions.guard_support import DENIAL, connect_gateway, create_limited_token, execute

VIEW_NAMES = [
    "billing.orders",
    'billing."select"',
    "billing.id",
    'main."from"',
    'main.","',
    "main.id",
]
QUERIES = [
    "SELECT id FROM main.orders, range(1)",
    "SELECT id FROM orders",
    "SELECT id FROM order_view",
    "SELECT max(id) FROM (SELECT 2, id FROM order_view)",
]


def test_view_on_a_sequence_affects_only_the_queries_that_may_use_it(cluster):
    cluster.execute(
        "CREATE SCHEMA billing; CREATE SEQUENCE billing.ids",
        "CREATE TABLE orders AS SELECT 1 AS id; CREATE VIEW order_view AS SELECT id FROM orders",
        "CREATE TABLE billing.order_view (id INTEGER)",
        *(f"CREATE VIEW {name} AS FROM range(nextval('billing.ids'))" for name in VIEW_NAMES),
        "CREATE VIEW billing.outer_view AS FROM id",
    )
    cluster.seal()
    token = create_limited_token(cluster, "job", "main.*")
    with connect_gateway(cluster, token) as connection:
        for sql in QUERIES:
            assert QueryClient(cluster).query_value(sql) == 1
            assert QueryClient(cluster, token=token).query_value(sql) == 1
            assert execute(connection, sql) == [(1,)]
        for sql in [
            "FROM billing.orders",
            "FROM billing.select",
            "FROM billing.outer_view",
            'FROM "from"',
            "FROM main.from",
            "SELECT 1 FROM orders, id",
            "SELECT (SELECT count(*) FROM id)",
            "WITH rows AS (FROM id) FROM rows",
            "FROM (SUMMARIZE id)",
            "FROM query_table('billing.orders')",
            "USE billing; FROM orders",
        ]:
            with pytest.raises(QueryError, match="read-only"):
                QueryClient(cluster).send(sql)
            with pytest.raises(Error, match=DENIAL):
                execute(connection, sql)


def test_wide_table_leaves_the_postgres_catalog_usable(cluster):
    columns = ", ".join(f"c{index} INTEGER" for index in range(33_000))
    cluster.execute(f"CREATE TABLE wide ({columns}); CREATE TABLE events (id INTEGER)")
    cluster.seal()
    sql = "SELECT relname, relnatts FROM pg_class WHERE relname IN ('events', 'wide') ORDER BY 1"
    with QueryClient(cluster).connect_postgres() as connection:
        assert connection.execute(sql).fetchall() == [("events", 1), ("wide", 32_767)]


def test_type_that_is_too_deep_to_load_is_refused(cluster):
    cluster.execute(
        f"CREATE TYPE deep AS INTEGER{'[]' * 100}",
        "CREATE TABLE items AS SELECT 1 AS id, NULL::deep AS value",
    )
    for sql in [
        "CREATE TYPE deeper AS deep[]",
        "CREATE TYPE deeper AS MAP(INTEGER, deep)",
        "CREATE TABLE deeper (value STRUCT(field deep))",
        "CREATE TABLE deeper AS SELECT [value] AS value FROM items",
        "CREATE VIEW deeper AS SELECT [value] AS value FROM items",
        "ALTER TABLE items ADD COLUMN deeper deep[]",
        "ALTER TABLE items ALTER value TYPE deep[] USING NULL",
        "ALTER TABLE items ALTER value SET DATA TYPE USING [value]",
        "ALTER TABLE items ADD COLUMN deeper deep[] DEFAULT if(random() < 2, NULL, [])",
        "CREATE TABLE deeper AS PIVOT items ON id USING list(value)",
    ]:
        with pytest.raises(Error, match="at most 100 nested levels"):
            cluster.execute(sql)
    cluster.seal()
    sql = "SELECT count(*) FROM duckdb_columns() WHERE table_name IN ('items', 'deeper')"
    assert QueryClient(cluster).query_value(sql) == 2
