"""Each value of an INSERT's own VALUES list is cast to its column's type, as in DuckDB, also if the
list is in parentheses and the gateway rewrites the INSERT.
"""

import pytest

from tests.regressions.availability_support import create_gateway_client

VALUES = "VALUES (1.50), (2), ((SELECT max(length(code)) FROM {table}))"


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize(
    ("query", "expected_code"),
    [
        (f"({VALUES})", "2"),
        (f"(({VALUES}) LIMIT 3)", "2"),
        (f"({VALUES}) UNION ALL SELECT NULL", "2.00"),
    ],
)
def test_insert_that_reads_its_table(
    shared_cluster, table_name, is_partitioned, query, expected_code
):
    client = create_gateway_client(shared_cluster)
    client.execute(f"CREATE TABLE {table_name} (code TEXT)")
    if is_partitioned:
        client.execute(f"ALTER TABLE {table_name} SET (partition_max_rows = 10)")
    client.execute(f"INSERT INTO {table_name} (code) {query.format(table=table_name)}")
    rows = client.execute(f"FROM {table_name} WHERE code NOT NULL ORDER BY code").rows
    assert rows == [("1.50",), (expected_code,)]
