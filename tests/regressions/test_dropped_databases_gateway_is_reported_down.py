"""A gateway that `database drop` has ended is no problem of a later clone with that name."""

import time

from tests.regressions.nodes_support import SERVERS_ONLY
from tests.test_branches import spawn_clone_gateway


def test_new_clone_has_no_problem(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.run_cli("clone", "latest", "staging")
    _, gateway = spawn_clone_gateway(cluster, "staging")
    time.sleep(3)  # The gateway reports every 2 s.
    cluster.run_cli("database", "drop", "staging", "--yes")
    gateway.wait(60)
    cluster.run_cli("clone", "latest", "staging")
    time.sleep(6)  # A gateway counts as down after 4.5 s.
    problems = cluster.get_status()["problems"]
    assert [problem for problem in problems if "staging" in problem["message"]] == []
