"""A `CREATE TABLE IF NOT EXISTS` without effect does not fail other jobs' work on the table."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    open_transaction,
)

CREATE_TABLE = "CREATE TABLE IF NOT EXISTS events (id INTEGER)"


@pytest.mark.parametrize(
    "sql",
    [
        CREATE_TABLE,
        "CREATE TABLE IF NOT EXISTS Events AS SELECT 1 AS id",
        "ALTER TABLE events ADD COLUMN IF NOT EXISTS id INTEGER",
    ],
)
@pytest.mark.parametrize("is_partitioned", [False, True])
def test_open_transaction_commits(start_cluster, sql, is_partitioned):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute(f"{CREATE_TABLE}; INSERT INTO events VALUES (1)")
    if is_partitioned:
        client.execute("ALTER TABLE events SET (partition_max_rows = 1000)")
    error = None
    with open_transaction(cluster, "INSERT INTO events VALUES (2)") as connection:
        client.execute(sql)
        try:
            connection.commit()
        except Error as commit_error:
            error = commit_error
    check_condition(error is None, error)


def test_statement_with_an_effect_still_conflicts(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(CREATE_TABLE)
    with open_transaction(cluster, "INSERT INTO events VALUES (2)") as connection:
        cluster.execute(f"DROP TABLE events; {CREATE_TABLE}")
        with pytest.raises(Error, match="altered, replaced or dropped"):
            connection.commit()
    assert cluster.execute("FROM events") == []
