"""A snapshot lasts for `--http-pin-timeout` after its last read, and `--retention` after its
successor's publication.
"""

import contextlib
import http.client
import time
import urllib.parse

from harness import wait_until
from harness.tools import send_get_request
from tests.regressions.availability_support import (
    MEBIBYTE,
    check_condition,
    create_arguments,
    create_random_insert,
    poll_until,
)


def get_snapshot_url(cluster, gateway_index, snapshot_id):
    database = cluster.endpoints.database
    uri = cluster.endpoints.http_uris[gateway_index]
    return f"{uri}/v1/files/{database}/snapshots/{snapshot_id}/{database}.duckdb"


def get_range_status(cluster, gateway_index, snapshot_id):
    url = get_snapshot_url(cluster, gateway_index, snapshot_id)
    return send_get_request(url, cluster.endpoints.token, {"range": "bytes=0-4095"})[0]


def is_snapshot_listed(cluster, snapshot_id):
    return any(entry["snapshot_id"] == snapshot_id for entry in cluster.list_snapshots())


def wait_for_deletion(cluster, snapshot_id):
    wait_until(lambda: not is_snapshot_listed(cluster, snapshot_id), f"{snapshot_id} is deleted")


def replace_snapshot(cluster):
    cluster.execute("INSERT INTO events VALUES (1)")
    return cluster.seal()


def test_pin_survives_sigterm_of_its_gateway(start_cluster):
    cluster = start_cluster(*create_arguments(), retention="1s")
    cluster.execute("CREATE TABLE events (value BIGINT)")
    snapshot_id = cluster.seal()
    assert get_range_status(cluster, 0, snapshot_id) == 206
    unpinned_id = replace_snapshot(cluster)
    replace_snapshot(cluster)
    wait_for_deletion(cluster, unpinned_id)
    assert get_range_status(cluster, 0, snapshot_id) == 206
    cluster.terminate_process("gateway-0")
    poll_until(lambda: not is_snapshot_listed(cluster, snapshot_id), 15)
    status = get_range_status(cluster, 1, snapshot_id)
    check_condition(status == 206, f"{status=}")


def test_pin_outlasts_a_long_download(start_cluster):
    cluster = start_cluster(*create_arguments("--http-pin-timeout=10s"), retention="1s")
    cluster.execute("CREATE TABLE events (value BIGINT)", create_random_insert(120))
    snapshot_id = cluster.seal()
    url = urllib.parse.urlsplit(get_snapshot_url(cluster, 0, snapshot_id))
    headers = {"authorization": f"Bearer {cluster.endpoints.token}", "range": "bytes=0-"}
    with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=60)) as connection:
        connection.request("GET", url.path, headers=headers)
        with connection.getresponse() as response:
            replace_snapshot(cluster)
            for _ in range(14):
                assert response.read(4 * MEBIBYTE)
                time.sleep(1)
    time.sleep(3)
    status = get_range_status(cluster, 0, snapshot_id)
    check_condition(status == 206, f"{status=}")


def test_retention_counts_from_the_successors_publication(start_cluster):
    delay_seconds, retention_seconds = 5, 6
    cluster = start_cluster(
        *create_arguments(),
        publication_delay=f"{delay_seconds}s",
        retention=f"{retention_seconds}s",
    )
    cluster.execute("CREATE TABLE events (value BIGINT)")
    snapshot_id = cluster.seal()
    # A slow poll can hide one early deletion.
    for _ in range(4):
        cluster.execute("INSERT INTO events VALUES (1)")
        # The successor's publication is at least `delay_seconds` after this moment.
        earliest_deletion = time.monotonic() + delay_seconds + retention_seconds
        successor_id = cluster.seal()
        wait_for_deletion(cluster, snapshot_id)
        snapshot_id, shortfall_seconds = successor_id, earliest_deletion - time.monotonic()
        if shortfall_seconds >= 1:
            break
    check_condition(shortfall_seconds < 1, f"{shortfall_seconds=}")
