"""A storage node that was moved by a copy of its directory does not return with the original."""

from tests.regressions.moved_nodes_support import (
    count_rows_after_restart_of_moved_nodes,
    move_node,
)
from tests.regressions.nodes_support import SERVERS_ONLY

NOT_MEMBER_EXIT_STATUS = 3


def test_rows_survive_a_restart_of_the_moved_nodes(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    assert count_rows_after_restart_of_moved_nodes(cluster, is_directory_copied=True) == 100


def test_original_is_refused_although_it_never_met_its_copy(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    command = cluster.get_process("storage-0")["command"]
    successor = move_node(cluster, "storage-0", is_directory_copied=True)
    successor.kill()
    successor.wait()
    assert cluster.spawn_process("original", command).wait(60) == NOT_MEMBER_EXIT_STATUS
