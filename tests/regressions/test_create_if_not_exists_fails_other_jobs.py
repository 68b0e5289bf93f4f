"""A `CREATE TABLE IF NOT EXISTS` without effect does not fail other jobs' work on the table."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    open_transaction,
)

CREATE_TABLE = "CREATE TABLE IF NOT EXISTS events (id INTEGER)"


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the statement marks the table as redefined"
)
def test_open_transaction_commits(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute(f"{CREATE_TABLE}; INSERT INTO events VALUES (1)")
    error = None
    with open_transaction(cluster, "INSERT INTO events VALUES (2)") as connection:
        client.execute(CREATE_TABLE)
        try:
            connection.commit()
        except Error as commit_error:
            error = commit_error
    check_condition(error is None, error)
