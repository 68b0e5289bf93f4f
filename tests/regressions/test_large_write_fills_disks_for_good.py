"""A write that exceeds the storage nodes' free space fails alone, and its space returns."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from harness.storage import move_to_small_disk
from tests.regressions.nodes_support import SERVERS_ONLY

ROWS = "SELECT hash(range) AS value FROM range({row_count})"
LARGE_ROWS = ROWS.format(row_count=60_000_000)


def create_table(cluster):
    cluster.execute(f"CREATE TABLE mistake AS {LARGE_ROWS}")


def insert_in_transaction(cluster):
    with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
        for _ in range(60):
            cursor.execute(f"INSERT INTO events {ROWS.format(row_count=1_000_000)}")
            cursor.fetchall()
        connection.commit()


def ingest_rows(cluster):
    [values] = zip(*cluster.execute(ROWS.format(row_count=500_000)), strict=True)
    batch = pa.record_batch({"value": pa.array(values, pa.uint64())})
    cluster.ingest("mistake", pa.RecordBatchReader.from_batches(batch.schema, [batch] * 80))


def get_used_bytes(cluster):
    return max(node.get("used_bytes", 0) for node in cluster.get_status()["nodes"])


@pytest.mark.parametrize("write", [create_table, insert_in_transaction, ingest_rows])
def test_write_beyond_the_free_space_is_refused(start_cluster, write):
    cluster = start_cluster("--gateway-arg=--engine-threads=2", retention="1s", **SERVERS_ONLY)
    for name in cluster.get_process_names("storage"):
        move_to_small_disk(cluster, name)
    cluster.execute("CREATE TABLE events (value UBIGINT)")
    cluster.seal()
    cluster.execute(*[f"INSERT INTO events {ROWS.format(row_count=60_000)}"] * 8)

    with pytest.raises(Error, match="disks are nearly full"):
        write(cluster)
    assert cluster.execute("SHOW TABLES") == [("events",)]
    assert cluster.execute("SELECT count(*) FROM events") == [(480_000,)]

    def is_space_freed():
        cluster.execute("INSERT INTO events VALUES (1)")
        cluster.seal()
        return get_used_bytes(cluster) < 48 << 20

    wait_until(is_space_freed, "the space has returned", interval_seconds=1)
    cluster.run_cli("verify")
