"""A replaced storage node stays out of the cluster, also while its successor is not running."""

from tests.regressions.moved_nodes_support import count_rows_after_restart_of_moved_nodes
from tests.regressions.nodes_support import SERVERS_ONLY


def test_rows_survive_a_restart_of_the_successors(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    assert count_rows_after_restart_of_moved_nodes(cluster, is_directory_copied=False) == 100
