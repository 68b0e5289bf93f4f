"""`to_timestamp(...) AT TIME ZONE` has PostgreSQL's meaning after a comparison operator."""

import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
    create_schema,
)
from tests.regressions.postgres_support import check_rows


def test_bound_is_shifted_as_in_postgres(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.events (id INTEGER, sent_at TIMESTAMP)",
            f"INSERT INTO {schema}.events VALUES (1, '2026-01-01 10:00'), (2, '2026-01-01 20:00')",
        )
        shared_cluster.seal()
        sql = f"""SELECT id FROM {schema}.events WHERE sent_at >=
            to_timestamp('2026-01-01 06:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')
            AT TIME ZONE 'Asia/Tokyo' ORDER BY id"""
        with QueryClient(shared_cluster).connect_postgres() as connection:
            connection.execute("SET TIME ZONE 'UTC'")
            check_one_of(connection.execute(sql).fetchall(), [(2,)])


@pytest.mark.parametrize(
    "condition",
    ["'2026-01-01 15:00:00+09' = {}::text", "TIMESTAMPTZ '2026-01-01 06:00:00Z' = {} AND true"],
)
def test_operand_has_the_type_of_postgres(connections, condition):
    call = "to_timestamp('2026-01-01 15:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')"
    for connection in connections:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
    check_rows(connections, f"SELECT {condition.format(call)}")
