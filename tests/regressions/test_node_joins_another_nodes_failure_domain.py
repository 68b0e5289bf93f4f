"""A storage node that is replaced in another node's failure domain is refused or reported."""

from harness import wait_until
from harness.membership import start_storage_node
from tests.regressions.availability_support import list_problem_codes
from tests.regressions.nodes_support import SERVERS_ONLY, create_events, wait_until_ready


def restart_in_domain(cluster, name, failure_domain):
    command = cluster.get_process(name)["command"]
    if "--failure-domain" not in command:
        command += ["--failure-domain", name]
    command[command.index("--failure-domain") + 1] = failure_domain
    cluster.restart_process(name)


def is_reported(cluster):
    return "failure_domain_shared" in list_problem_codes(cluster)


def test_replacement_must_leave_three_domains(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    create_events(cluster, 100_000)
    cluster.wipe_process("storage-0")
    restart_in_domain(cluster, "storage-0", "storage-1")
    cluster.wait_for_process_state("storage-0", "exited")
    assert "cover 2 failure domains" in cluster.read_log("storage-0")

    restart_in_domain(cluster, "storage-0", "new-host")
    wait_until_ready(cluster, "storage-0")
    assert not is_reported(cluster)


def test_copies_in_one_domain_are_reported_until_they_have_moved(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    create_events(cluster, 100_000)
    start_storage_node(cluster, "storage-3")
    cluster.run_cli("node", "add", "storage-3")
    cluster.kill_process("storage-3")
    wait_until(lambda: "storage_node_down" in list_problem_codes(cluster), "storage-3 is down")
    restart_in_domain(cluster, "storage-0", "storage-1")
    wait_until(lambda: is_reported(cluster), "it is reported")

    cluster.restart_process("storage-3")
    wait_until(lambda: not is_reported(cluster), "the copies have moved", 120)
