"""A DELETE from a partitioned table removes the rows that a query with its filter returns."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)


@pytest.mark.parametrize(
    ("definition", "value", "field"),
    [
        pytest.param("'' COLLATE nocase", "'Oslo'", "address", id="column"),
        pytest.param(
            "{city: '' COLLATE nocase}",
            "{city: 'Oslo'}",
            "address.city",
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="a new partition lacks the collation"
            ),
            id="struct",
        ),
    ],
)
def test_delete_uses_the_collation(start_cluster, definition, value, field):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(f"CREATE TABLE stops AS SELECT {definition} AS address LIMIT 0")
    for _ in range(2):
        client.execute(f"INSERT INTO stops SELECT {value}")
        # A refusal is correct too.
        client.send_sql("ALTER TABLE stops SET (partition_max_rows = 1)")
    assert client.execute(f"SELECT count(*) FROM stops WHERE {field} = 'OSLO'").rows == [(2,)]
    client.execute(f"DELETE FROM stops WHERE {field} = 'OSLO'")
    rows = client.execute("SELECT count(*) FROM stops").rows
    check_condition(rows == [(0,)], rows)
