"""An undeclared parameter can be in both the select list and GROUP BY, as in PostgreSQL."""

import asyncio

import asyncpg
import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
    create_schema,
)


async def fetch_counts(uri, sql, parameter):
    connection = await asyncpg.connect(uri)
    try:
        return [row[1] for row in await connection.fetch(sql, parameter)]
    except asyncpg.PostgresError as error:
        return error
    finally:
        await connection.close()


@pytest.mark.parametrize(
    ("expression", "parameter"),
    [
        ("date_trunc($1, sent_at)", "day"),
        ("price * $1", 2),
        ("id // $1", 10),
        ("sent_at AT TIME ZONE $1", "Asia/Tokyo"),
    ],
)
def test_grouped_expression_with_a_parameter_is_prepared(shared_cluster, expression, parameter):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(f"""CREATE TABLE {schema}.events AS
            SELECT 1 AS id, TIMESTAMP '2026-01-01 10:00:00' AS sent_at, 1.5 AS price""")
        shared_cluster.seal()
        sql = f"SELECT {expression}, count(*) FROM {schema}.events GROUP BY {expression}"
        uri = QueryClient(shared_cluster).get_postgres_uri()
        check_one_of(asyncio.run(fetch_counts(uri, sql, parameter)), [1])


def test_types_are_those_of_postgres(connections):
    keys = "id + $1, weight * $2"
    sql = f"SELECT {keys}, count(*) FROM orders WHERE id > $1 GROUP BY {keys} ORDER BY id + $1"
    types = []
    for connection in connections:
        connection.pgconn.prepare(b"", sql.encode())
        description = connection.pgconn.describe_prepared(b"")
        types.append([description.param_type(index) for index in range(description.nparams)])
    assert types[0] == types[1] != []
