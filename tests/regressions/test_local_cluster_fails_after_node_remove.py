"""`pagelayer up` starts again on a directory whose cluster has removed a storage node."""

from harness.commands import CommandError
from tests.regressions.nodes_support import SERVERS_ONLY, create_events


def test_cluster_restarts_after_node_remove(start_cluster):
    cluster = start_cluster(storage_nodes=4, **SERVERS_ONLY)
    create_events(cluster, 1000)
    cluster.run_cli("node", "remove", "storage-3")
    cluster.wait_for_process_state("storage-3", "exited")
    cluster.stop()

    try:
        cluster.start()
    except CommandError as error:
        raise AssertionError("`pagelayer up` did not start") from error
    assert cluster.execute("SELECT count(*) FROM events") == [(1000,)]
