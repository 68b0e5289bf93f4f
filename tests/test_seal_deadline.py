"""A snapshot is visible within 15 s of `sealed_at`, however long its checkpoint takes (P3)."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pyarrow as pa
import pytest

# With the publication delay, one such checkpoint takes a seal past 15 s.
CHECKPOINT_DELAY_SECONDS = 11
REPEATED_CUTS = "pagelayer_gateway_repeated_cuts_total"


def write_rows(cluster, is_stopped):
    """Appends row 0, 1 and so on, and returns when each was sent and acknowledged."""
    times = []
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        while not is_stopped.wait(0.05):
            sent_at = time.time()
            cursor.adbc_ingest("events", pa.table({"id": [len(times)]}), mode="append")
            times.append((sent_at, time.time()))
    return times


@pytest.mark.parametrize("repeated_cut_count", [1, 2], ids=["one_is_slow", "all_are_slow"])
def test_slow_checkpoints_do_not_age_the_snapshot(start_cluster, repeated_cut_count):
    cluster = start_cluster(publication_delay="5s")
    cluster.execute("CREATE TABLE events (id BIGINT)")
    gateway = cluster.get_active_gateway()
    directory = cluster.create_crash_point_directory(gateway)
    delay_path = directory / "seal.before_checkpoint.delay_seconds"
    delay_path.write_text(str(CHECKPOINT_DELAY_SECONDS))
    is_stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(write_rows, cluster, is_stopped)
        try:
            seal = executor.submit(cluster.run_cli_json, "seal")
            if repeated_cut_count == 1:
                time.sleep(CHECKPOINT_DELAY_SECONDS / 2)
                delay_path.unlink()
            snapshot = seal.result()
            published_at = time.time()
        finally:
            is_stopped.set()

    sealed_at = datetime.fromisoformat(snapshot["sealed_at"]).timestamp()
    assert published_at - sealed_at <= 15
    assert cluster.sum_metric(REPEATED_CUTS, gateway) == repeated_cut_count
    times = writes.result()
    rows = cluster.query("SELECT id FROM events ORDER BY id", snapshot["snapshot_id"])
    assert rows == [(index,) for index in range(len(rows))]
    acknowledged_count = sum(acknowledged_at < sealed_at for _, acknowledged_at in times)
    sent_count = sum(sent_at < sealed_at for sent_at, _ in times)
    assert 0 < acknowledged_count <= len(rows) <= sent_count < len(times)
