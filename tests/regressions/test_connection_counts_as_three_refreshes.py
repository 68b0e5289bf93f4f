"""One stock DuckDB connection is one sample of `pagelayer_mount_refresh_seconds`."""

import duckdb

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
    create_arguments,
)

CONNECTION_COUNT = 5


def test_each_connection_is_one_refresh(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    path = cluster.endpoints.get_database_path(cluster.seal())
    for _ in range(CONNECTION_COUNT):
        with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
            assert connection.execute("FROM events").fetchall() == [(1,)]
    wait_until(
        lambda: cluster.sum_metric("pagelayer_mount_open_files", "mount-0") == 0,
        "the mount has released every file",
    )
    refresh_count = cluster.sum_metric("pagelayer_mount_refresh_seconds_count", "mount-0")
    check_condition(refresh_count == CONNECTION_COUNT, f"{refresh_count=}, {CONNECTION_COUNT=}")
