"""A MERGE changes a row of a partitioned table, also if that row no longer passes a CHECK."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)

# The variable stands for a bound that moves, such as `now() - INTERVAL 1 DAY`.
SETUP = """CREATE TABLE events (id INTEGER CHECK (id >= coalesce(getvariable('cutoff'), 0)),
    amount INTEGER CHECK (amount > 0)); INSERT INTO events VALUES (1, 1), (2, 1)"""
MERGE = """SET VARIABLE cutoff = {cutoff};
    MERGE INTO events USING (SELECT 1 AS id) USING (id) WHEN MATCHED THEN {action}"""
MOVED_ROW_FAILURE = pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the newest partition checks each row that moves to it"
)


@pytest.mark.parametrize(
    ("is_partitioned", "cutoff", "action", "expected_rows"),
    [
        (False, 5, "DELETE", [(2, 1)]),
        (True, 5, "DELETE", [(2, 1)]),
        (True, 0, "UPDATE SET amount = 0", [(1, 1), (2, 1)]),
        (False, 5, "UPDATE SET amount = 3", [(1, 3), (2, 1)]),
        pytest.param(True, 5, "UPDATE SET amount = 3", [(1, 3), (2, 1)], marks=MOVED_ROW_FAILURE),
    ],
)
def test_merge_changes_an_old_row(start_cluster, is_partitioned, cutoff, action, expected_rows):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(SETUP)
    if is_partitioned:
        client.execute("ALTER TABLE events SET (partition_max_rows = 1)")
    reply = client.send_sql(MERGE.format(cutoff=cutoff, action=action))
    check_condition(client.execute("FROM events ORDER BY id").rows == expected_rows, reply)
