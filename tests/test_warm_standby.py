"""A standby holds the pages and the log records that its takeover needs."""

import random

import pagelayer
import pyarrow as pa
import pytest

from harness import Cluster, wait_until

BATCH_COUNT = 12
BATCH_BYTES = 1 << 20
FETCHED_PAGES = "pagelayer_gateway_standby_fetched_pages_total"
RECOVERED_RECORDS = "pagelayer_log_recovered_records_total"


def connect_writer(cluster):
    return pagelayer.Writer(cluster.endpoints.flight_uris, cluster.endpoints.token)


def append_batches(cluster):
    """Each batch has an idempotency key and does not compress."""
    with connect_writer(cluster) as writer:
        for index in range(BATCH_COUNT):
            payload = random.Random(index).randbytes(BATCH_BYTES)
            batch = pa.table({"batch": [index], "payload": [payload]})
            writer.ingest("events", batch, idempotency_key=f"batch-{index}")


def find_standby(cluster):
    active = cluster.get_active_gateway()
    return next(name for name in cluster.get_process_names("gateway") if name != active)


def wait_for_metric(cluster, name, metric_name, minimum):
    wait_until(
        lambda: cluster.sum_metric(metric_name, name) >= minimum,
        f"{metric_name} of {name} reaches {minimum}",
    )


def fail_over(cluster, standby):
    cluster.kill_process(cluster.get_active_gateway())
    wait_for_metric(cluster, standby, "pagelayer_gateway_active", 1)


def check_batches(cluster):
    """Sends every batch again, which the recovered keys must make a no-op."""
    append_batches(cluster)
    rows = cluster.query("SELECT batch, payload FROM events ORDER BY batch", cluster.seal())
    assert [row[0] for row in rows] == list(range(BATCH_COUNT))
    assert all(payload == random.Random(index).randbytes(BATCH_BYTES) for index, payload in rows)


def start_cluster(*gateway_arguments):
    return Cluster(*(f"--gateway-arg={value}" for value in gateway_arguments), seal_interval="1h")


def test_takeover_reads_no_page_from_the_storage_nodes():
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE events (batch BIGINT, payload BLOB)")
        append_batches(cluster)
        standby, snapshot_id = find_standby(cluster), cluster.seal()
        wait_for_metric(cluster, standby, "pagelayer_gateway_standby_snapshot_id", snapshot_id)
        page_count = cluster.sum_metric(FETCHED_PAGES, standby)
        # The payloads alone have 48 pages.
        assert 0 < page_count < 24

        fail_over(cluster, standby)
        assert cluster.sum_metric("pagelayer_gateway_fetched_pages_total", standby) == 0
        check_batches(cluster)


@pytest.mark.parametrize("limit_bytes", [1 << 30, 2 * BATCH_BYTES, 0])
def test_takeover_reads_only_the_records_above_the_standby_log_size(limit_bytes):
    with start_cluster(f"--standby-log-size={limit_bytes}") as cluster:
        cluster.execute("CREATE TABLE events (batch BIGINT, payload BLOB)")
        append_batches(cluster)
        standby = find_standby(cluster)
        expected_bytes = min(limit_bytes, BATCH_COUNT * BATCH_BYTES)
        wait_for_metric(cluster, standby, "pagelayer_gateway_standby_log_bytes", expected_bytes)

        fail_over(cluster, standby)
        metrics = cluster.get_metrics(standby)
        standby_count = metrics[f'{RECOVERED_RECORDS}{{source="standby"}}']
        storage_count = metrics[f'{RECOVERED_RECORDS}{{source="storage"}}']
        assert standby_count >= expected_bytes // BATCH_BYTES
        if limit_bytes == 0:
            assert standby_count == 0
        elif limit_bytes < BATCH_COUNT * BATCH_BYTES:
            # The standby may exceed the limit by one reply of 4 MiB.
            assert storage_count >= BATCH_COUNT - 6
        else:
            assert storage_count == 0
        check_batches(cluster)


def test_standby_fetches_the_wal_pages_that_the_log_names():
    with start_cluster() as cluster:
        cluster.execute("CREATE TABLE events (batch BIGINT PRIMARY KEY, payload BLOB)")
        standby, snapshot_id = find_standby(cluster), cluster.seal()
        wait_for_metric(cluster, standby, "pagelayer_gateway_standby_snapshot_id", snapshot_id)
        page_count = cluster.sum_metric(FETCHED_PAGES, standby)
        # With a primary key they take the statement path, so the WAL holds them.
        with connect_writer(cluster) as writer:
            payloads = [random.Random(index).randbytes(BATCH_BYTES) for index in range(BATCH_COUNT)]
            writer.ingest("events", pa.table({"batch": range(BATCH_COUNT), "payload": payloads}))
        wait_for_metric(cluster, standby, FETCHED_PAGES, page_count + 40)

        fail_over(cluster, standby)
        assert cluster.execute("FROM events ORDER BY batch") == list(enumerate(payloads))
