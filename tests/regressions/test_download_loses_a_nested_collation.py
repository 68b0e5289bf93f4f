"""A local query keeps the collation of a stored STRUCT's field, or is refused."""

import contextlib

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="only top-level collations are checked"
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
