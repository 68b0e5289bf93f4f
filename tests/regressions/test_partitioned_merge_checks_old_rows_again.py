"""A MERGE deletes a row of a partitioned table, also if that row no longer passes a CHECK."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)

# The variable stands for a bound that moves, such as `now() - INTERVAL 1 DAY`.
SETUP = """CREATE TABLE events (id INTEGER CHECK (id >= coalesce(getvariable('cutoff'), 0)));
    INSERT INTO events VALUES (1), (2)"""
MERGE = """SET VARIABLE cutoff = 5;
    MERGE INTO events USING (SELECT 1 AS id) USING (id) WHEN MATCHED THEN DELETE"""


@pytest.mark.parametrize(
    "is_partitioned",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="the staging table checks the copied rows"
            ),
        ),
    ],
)
def test_merge_deletes_an_old_row(start_cluster, is_partitioned):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(SETUP)
    if is_partitioned:
        client.execute("ALTER TABLE events SET (partition_max_rows = 1)")
    reply = client.send_sql(MERGE)
    check_condition(client.execute("FROM events").rows == [(2,)], reply)
