"""Each value of a VALUES list in parentheses is cast to its column's type, as in DuckDB, also if
the gateway rewrites the INSERT.
"""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)

INSERT = "INSERT INTO codes (code) (VALUES (1.50), (2), ((SELECT max(length(code)) FROM codes)))"


@pytest.mark.parametrize(
    "is_partitioned",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="the list becomes a query with one type"
            ),
        ),
    ],
)
def test_insert_that_reads_its_table(start_cluster, is_partitioned):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute("CREATE TABLE codes (code TEXT)")
    if is_partitioned:
        client.execute("ALTER TABLE codes SET (partition_max_rows = 10)")
    client.execute(INSERT)
    rows = client.execute("FROM codes WHERE code NOT NULL ORDER BY code").rows
    check_condition(rows == [("1.50",), ("2",)], rows)
