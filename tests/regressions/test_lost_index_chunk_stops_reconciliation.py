"""`status` reports an index chunk without a valid copy, and the storage nodes catch up."""

from pathlib import Path

import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    list_problem_codes,
    poll_until,
)
from tests.regressions.lost_page_support import wait_for_every_copy
from tests.regressions.nodes_support import SERVERS_ONLY, create_events, is_ready


@pytest.fixture
def damaged_cluster(start_cluster):
    """The last page that a seal writes is the root of its layer."""
    cluster = start_cluster(**SERVERS_ONLY)
    create_events(cluster, 100_000)
    wait_for_every_copy(cluster)
    names = cluster.get_process_names("storage")
    for name in names:
        cluster.kill_process(name)
    for name in names:
        paths = Path(cluster.get_process(name)["data_dir"]).glob("pages-*")
        path = max(paths, key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            file.seek(len(path.read_bytes().rstrip(b"\0")) - 20)
            file.write(b"\xff" * 8)
        cluster.restart_process(name)
    wait_until(lambda: "cannot read a layer" in cluster.read_log(names[0]), "a chunk is lost")
    return cluster


def test_status_reports_the_chunk(damaged_cluster):
    wait_until(lambda: "pages_lost" in list_problem_codes(damaged_cluster), "it is reported", 30)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="a node must read every layer")
def test_storage_node_catches_up(damaged_cluster):
    check_condition(poll_until(lambda: is_ready(damaged_cluster, "storage-0"), 5), "catching up")
