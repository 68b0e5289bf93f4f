"""A local query keeps the collation of a stored STRUCT's field, or is refused."""

import contextlib

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    check_one_of,
)


def test_filter_beside_a_python_function_ignores_case(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"""CREATE TABLE {table_name} AS
            SELECT id::BIGINT AS id, {{city: city COLLATE nocase}} AS address
            FROM (VALUES (1, 'Oslo'), (2, 'OSLO')) t(id, city)""")
        connection.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")
        sql = f"SELECT {{}} FROM {table_name} WHERE address.city = 'oslo' ORDER BY id"
        assert connection.execute(sql.format("id")).fetchall() == [(1,), (2,)]
        with contextlib.suppress(duckdb.NotImplementedException):
            check_one_of(connection.execute(sql.format("identity(id)")).fetchall(), [(1,), (2,)])


@pytest.mark.parametrize(
    "template",
    ["[{}]", "array_value({})", "MAP {{{}: 1}}", "MAP {{1: [{}]}}", "union_value(a := {})"],
)
def test_only_a_nested_collation_is_refused(shared_cluster, table_name, template):
    with connect(shared_cluster) as connection:
        connection.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")

        def download_table(text):
            value = template.format(text)
            connection.execute(f"CREATE OR REPLACE TABLE {table_name} AS SELECT {value} AS value")
            return connection.execute(f"SELECT identity(1) FROM {table_name}").fetchall()

        assert download_table("'Oslo'") == [(1,)]
        with pytest.raises(duckdb.NotImplementedException, match="collation"):
            download_table("'Oslo' COLLATE nocase")
