"""A write after `recover` has a higher commit sequence than every acknowledged write before it."""

from tests.regressions.availability_support import check_condition
from tests.regressions.lost_page_support import wait_for_every_copy
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.recover_support import trim_log
from tests.test_recovery import stop_gateways, wait_for_problem


def insert_row(cluster):
    return cluster.run_cli_json("sql", "INSERT INTO events VALUES (1)")["commit_sequence"]


def test_commit_sequence_increases(start_cluster, tmp_path):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    trim_log(cluster)
    # Without a standby, no takeover writes pages that only the wiped nodes hold.
    cluster.kill_process(f"gateway-{1 - cluster.get_active_gateway_index()}")
    wait_for_every_copy(cluster)
    cluster.kill_process("storage-2")
    last_sequence = max(insert_row(cluster) for _ in range(20))
    stop_gateways(cluster)
    for name in ["storage-0", "storage-1"]:
        cluster.wipe_process(name)
    for name in cluster.get_process_names("storage"):
        cluster.restart_process(name)
    wait_for_problem(cluster, "log_lost")
    cluster.restart_process("gateway-0")
    cluster.run_cli("recover", "--output-dir", tmp_path, "--yes")
    sequence = insert_row(cluster)
    check_condition(sequence > last_sequence, f"commit sequence {sequence} follows {last_sequence}")
