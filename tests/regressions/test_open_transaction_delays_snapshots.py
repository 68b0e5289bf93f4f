"""Beside an open transaction, a seal's work depends on the writes since the last seal."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import (
    CREATE_INDEXED_TABLE,
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    create_indexed_insert,
    open_transaction,
)
from tests.regressions.guard_support import execute


@pytest.mark.xfail(strict=True, raises=CheckError, reason="each fork replays the whole WAL")
def test_transaction_survives_seals_of_small_increments(start_cluster):
    # Once a fork takes longer than --fork-timeout, a seal cancels the transaction.
    arguments = create_arguments("--transaction-idle-timeout=10m", "--fork-timeout=2s")
    cluster = start_cluster(*arguments)
    client = create_gateway_client(cluster)
    client.execute(f"{CREATE_INDEXED_TABLE}; CREATE TABLE model AS SELECT 1 AS id")
    error = None
    with open_transaction(cluster, "UPDATE model SET id = 2") as connection:
        for start in range(0, 3_000_000, 100_000):
            client.execute(create_indexed_insert(start, 100_000))
            cluster.seal()
            try:
                execute(connection, "SELECT 1")
            except Error as cancellation:
                error = cancellation
                break
    check_condition(error is None, f"after {start} rows: {error}")
