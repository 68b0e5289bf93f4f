"""Under a live lease and without a metadata leader, an open connection reads pages that it has not
read yet.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb

from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
    create_arguments,
    pause_metadata_quorum,
)

CHECKSUM_QUERY = "SELECT bit_xor(value) FROM events"


def test_read_after_a_compaction(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="10m")
    # A leaf of the file's index covers 128 MiB.
    cluster.execute("CREATE TABLE events AS SELECT hash(i) AS value FROM range(40000000) t(i)")
    cluster.seal()
    expected = cluster.execute(CHECKSUM_QUERY)
    path = cluster.endpoints.get_database_path()
    with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
        for seed in range(8):
            cluster.execute(
                f"CREATE OR REPLACE TABLE other AS SELECT hash(i, {seed}) FROM range(1000000) t(i)"
            )
            cluster.seal()
        # The storage nodes free the replaced chunks.
        time.sleep(20)
        with ThreadPoolExecutor() as executor, pause_metadata_quorum(cluster):
            future = executor.submit(lambda: connection.execute(CHECKSUM_QUERY).fetchall())
            is_answered = bool(wait([future], 15).done)
    check_condition(is_answered and future.result() == expected, f"{is_answered=}")
