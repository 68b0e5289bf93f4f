"""`at/TIME` for a time in the past always names the same snapshot."""

import contextlib
import datetime
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.endpoints import parse_snapshot_id
from tests.regressions.outcome_support import (
    check_one_of,
)


def test_time_during_a_seal_keeps_its_snapshot(start_cluster):
    def resolve_time(instant):
        return parse_snapshot_id(os.readlink(directory / "at" / instant.isoformat()))

    cluster = start_cluster(publication_delay="3s", query_services=0)
    directory = cluster.endpoints.mounts[0] / cluster.endpoints.database
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    first_ids = {}
    with ThreadPoolExecutor() as pool:
        seal = pool.submit(cluster.seal)
        while not seal.done():
            instant = datetime.datetime.now(datetime.UTC)
            with contextlib.suppress(OSError):
                first_ids[instant] = resolve_time(instant)
            time.sleep(0.05)
    assert cluster.query("FROM events", seal.result()) == [(1,)]
    cluster.execute("INSERT INTO events VALUES (2)")
    cluster.seal()
    changed_count = sum(resolve_time(instant) != value for instant, value in first_ids.items())
    check_one_of(changed_count, 0)
