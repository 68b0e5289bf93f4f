"""The standby takes over from a gateway that reaches the metadata nodes but no storage node."""

import json
import os
import subprocess
import sys
import time

import pytest

from harness import REPOSITORY_ROOT, Cluster
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_problem_codes,
    poll_until,
    read_reply,
)
from tests.regressions.nodes_support import get_listen_index, wait_until_ready
from tests.regressions.test_cut_off_gateway_hangs_its_clients import GROUP_ID, set_packet_rule

STALL_TIMEOUT_SECONDS = 4


def observe_storage_partition(cluster):
    """Must run in a network namespace of its own."""
    cluster.execute("CREATE TABLE events (id BIGINT PRIMARY KEY)")
    first, second = cluster.get_process_names("gateway")
    # The first gateway becomes the active one, under a group id that nftables can match.
    for name in (first, second):
        cluster.kill_process(name)
    cluster.get_process(first)["command"][:0] = ["setpriv", f"--regid={GROUP_ID}", "--keep-groups"]
    cluster.restart_process(first)
    cluster.seal()
    cluster.restart_process(second)
    wait_until_ready(cluster, second)
    client = create_gateway_client(cluster)
    client.execute("SELECT max(id) FROM events")
    # A pending log record or page would end the term, and nothing reports that none is left.
    time.sleep(5)
    assert cluster.get_active_gateway() == first
    ports = ", ".join(
        cluster.get_process(name)["command"][get_listen_index(cluster, name)].rpartition(":")[2]
        for name in cluster.get_process_names("storage")
    )
    set_packet_rule(f"meta skgid {GROUP_ID} tcp dport {{ {ports} }} drop;")
    request = client.start_request("SELECT max(id) FROM events")
    has_failed_over = poll_until(
        lambda: cluster.get_status()["active_gateway"] == second, 4 * STALL_TIMEOUT_SECONDS
    )
    return {
        "has_failed_over": has_failed_over,
        "is_answered": read_reply(request, 1).error is None,
        "problem_codes": list_problem_codes(cluster),
    }


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="an unconfirmed epoch does not end the term"
)
def test_query_is_answered_or_the_standby_takes_over():
    script = 'ip link set lo up && exec "$0" "$1"'
    import_paths = [REPOSITORY_ROOT, REPOSITORY_ROOT / "clients/python/src"]
    output = subprocess.check_output(
        ["unshare", "--net", "sh", "-c", script, sys.executable, __file__],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, import_paths))},
        timeout=200,
    )
    observation = json.loads(output.splitlines()[-1])
    check_condition(observation["has_failed_over"] or observation["is_answered"], observation)


if __name__ == "__main__":
    arguments = create_arguments(f"--stall-timeout={STALL_TIMEOUT_SECONDS}s")
    with Cluster(*arguments, seal_interval="1h") as isolated_cluster:
        print(json.dumps(observe_storage_partition(isolated_cluster)))
