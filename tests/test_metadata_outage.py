"""Appends need the log's quorum only, not the metadata nodes'."""

import os

import pyarrow as pa

BATCH_ROW_COUNT = 1024
ROW_BYTES = 4096
# Batches of 4 MiB. A log segment normally ends at 128 MiB.
BATCH_COUNT = int(os.environ.get("PAGELAYER_TEST_OUTAGE_BATCH_COUNT", "48"))


def test_appends_continue_without_a_metadata_quorum_and_survive_a_failover(cluster):
    cluster.execute("CREATE TABLE items (payload BLOB)")
    active_name = cluster.get_active_gateway()
    metadata_names = cluster.get_process_names("metadata")[:2]
    options = {"adbc.flight.sql.rpc.timeout_seconds.update": "60"}
    with cluster.connect_writer(options=options) as connection, connection.cursor() as cursor:
        for name in metadata_names:
            cluster.kill_process(name)
        for index in range(BATCH_COUNT):
            if index == BATCH_COUNT - 4:
                cluster.kill_process("storage-0")
            batch = pa.table({"payload": [os.urandom(ROW_BYTES) for _ in range(BATCH_ROW_COUNT)]})
            assert cursor.adbc_ingest("items", batch, "append") == BATCH_ROW_COUNT
    cluster.kill_process(active_name)
    for name in ["storage-0", *metadata_names]:
        cluster.restart_process(name)
    cluster.seal()
    expected_count = BATCH_COUNT * BATCH_ROW_COUNT
    rows = cluster.query("SELECT count(*), count(DISTINCT md5(payload)) FROM items")
    assert rows == [(expected_count, expected_count)]
