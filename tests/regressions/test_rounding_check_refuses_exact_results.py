"""The PostgreSQL port answers a query with a cast to numeric if no value of it is rounded."""

import psycopg
import pytest

from tests.regressions.postgres_support import check_rows


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.NumericValueOutOfRange,
    reason="the check for rounded decimals refuses by types, not by values",
)
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT greatest(sum(id)::numeric, 0.01) FROM orders",
        "SELECT greatest(round(weight::numeric, 1), 0.01) FROM orders",
        "SELECT sum(id)::numeric FROM orders UNION ALL SELECT count(*)::numeric(10, 2) FROM orders",
    ],
)
def test_exact_result_is_returned(connections, sql):
    check_rows(connections, sql)
