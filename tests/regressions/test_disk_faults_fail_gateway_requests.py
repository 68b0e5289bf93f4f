"""Queries on the gateway continue on full storage disks, and a disk error is not `invalid`."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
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
from tests.regressions.recover_support import call_gateway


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


def test_load_that_cannot_read_its_upload_may_be_retried(start_cluster):
    cluster = start_cluster(*create_arguments())
    gateway, path = cluster.get_active_gateway(), "/v1/load?table=events&format=csv"
    earlier_processes = cluster.get_process_tree(gateway)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    assert call_gateway(cluster, path, "id\n1\n")[0] == 200
    [reader] = set(cluster.get_process_tree(gateway)) - set(earlier_processes)
    uploads = Path(cluster.get_process(gateway)["data_dir"]) / "uploads"
    wait_until(lambda: not any(uploads.glob("*/upload")), "the first upload is deleted")
    with ThreadPoolExecutor() as pool:
        reader.suspend()
        try:
            load = pool.submit(call_gateway, cluster, path, "id\n2\n")
            [upload] = wait_until(lambda: list(uploads.glob("*/upload")), "the upload is stored")
            upload.unlink()
            # No memory is mapped at offset 0, so a read fails with EIO.
            upload.symlink_to("/proc/self/mem")
        finally:
            reader.resume()
        _, _, reply = load.result()
    assert reply["reason"] == "resource_exhausted", reply
