"""A column's name is not taken for another token's view or table of that name."""

import pytest
from adbc_driver_manager import ProgrammingError

from tests.regressions.guard_support import DENIAL, connect_gateway, create_limited_token, execute


@pytest.mark.parametrize(
    ("definition", "sql"),
    [
        ("CREATE VIEW main.id AS SELECT nextval('main.ids')", "UPDATE own.orders SET id = 2"),
        ("CREATE TABLE main.id (value INTEGER)", "PIVOT own.orders ON id"),
        ("CREATE TABLE main.id (value INTEGER)", "PIVOT (SELECT 1, id FROM own.orders) ON id"),
    ],
)
def test_object_in_main_does_not_get_a_limited_token_refused(cluster, definition, sql):
    cluster.execute(
        "CREATE SCHEMA own; CREATE TABLE own.orders AS SELECT 1 AS id; CREATE SEQUENCE main.ids",
        definition,
    )
    with connect_gateway(cluster, create_limited_token(cluster, "job", "own.*")) as connection:
        execute(connection, sql)


def test_table_is_found_in_every_position_of_a_statement_without_a_plan(cluster):
    cluster.execute(
        "CREATE SCHEMA own; CREATE TABLE own.orders AS SELECT 1 AS id",
        "CREATE TABLE id AS SELECT 2 AS value",
    )
    queries = [
        "TABLE id",
        "FROM own.orders, id",
        "FROM own.orders, main . id AS other(value)",
        "FROM own.orders, 'id'",
        "FROM own.orders, other: id",
        "FROM own.orders, id USING SAMPLE 1",
        "FROM (id CROSS JOIN own.orders)",
        "FROM own.orders JOIN BY (TYPE inner) id ON true",
        "FROM own.orders, query_table('id')",
        "UNPIVOT id ON value",
    ]
    with connect_gateway(cluster, create_limited_token(cluster, "job", "own.*")) as connection:
        for query in queries:
            with pytest.raises(ProgrammingError, match=DENIAL):
                execute(connection, f"PIVOT ({query}) ON value USING count(*)")
