"""Queries on the gateway continue while two storage disks are full."""

import pytest

from harness.storage import (
    fill_disk,
    move_to_small_disk,
)
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    create_random_insert,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="a reply waits until the whole log is durable"
)
def test_query_of_another_table_after_a_failed_write(start_cluster):
    cluster = start_cluster(*create_arguments())
    disks = [move_to_small_disk(cluster, name) for name in ["storage-0", "storage-1"]]
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events (value BIGINT); CREATE TABLE depots AS SELECT 1 AS id")
    cluster.seal()
    for disk in disks:
        fill_disk(disk)
    assert client.send_sql(create_random_insert(4)).error
    reply = client.send_sql("FROM depots", timeout_seconds=30)
    check_condition(reply.rows == [(1,)], reply)
