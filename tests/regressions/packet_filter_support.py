"""Drops the packets of one gateway, in a network namespace of the test's own."""

import json
import os
import subprocess
import sys
import time

from harness import REPOSITORY_ROOT, Cluster
from tests.regressions.availability_support import create_arguments
from tests.regressions.nodes_support import wait_until_ready

GROUP_ID = 5000


def run_in_namespace(path):
    """Runs the script at `path`, and returns what it has passed to `report_scenario`."""
    script = 'ip link set lo up && exec "$0" "$1"'
    import_paths = [REPOSITORY_ROOT, REPOSITORY_ROOT / "clients/python/src"]
    output = subprocess.check_output(
        ["unshare", "--net", "sh", "-c", script, sys.executable, path],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, import_paths))},
        timeout=200,
    )
    return json.loads(output.splitlines()[-1])


def report_scenario(scenario, stall_timeout_seconds):
    """Prints the result of `scenario` on a cluster with the table `events`, and exits."""
    arguments = create_arguments(f"--stall-timeout={stall_timeout_seconds}s")
    with Cluster(*arguments, seal_interval="1h") as cluster:
        cluster.execute("CREATE TABLE events (id BIGINT PRIMARY KEY)")
        first, second = cluster.get_process_names("gateway")
        # The first gateway becomes the active one, under a group id that nftables can match.
        for name in (first, second):
            cluster.kill_process(name)
        cluster.get_process(first)["command"][:0] = [
            "setpriv",
            f"--regid={GROUP_ID}",
            "--keep-groups",
        ]
        cluster.restart_process(first)
        cluster.seal()
        cluster.restart_process(second)
        wait_until_ready(cluster, second)
        print(json.dumps(scenario(cluster)), flush=True)
    # A normal exit would join the threads of waiting calls.
    os._exit(0)


def drop_packets(cluster, condition):
    """Drops the packets of the active, first gateway that match the nftables `condition`."""
    # A pending log record or page would end the term, and nothing reports that none is left.
    time.sleep(5)
    assert cluster.get_active_gateway() == cluster.get_process_names("gateway")[0]
    set_packet_rule(f"meta skgid {GROUP_ID} {condition} drop;")


def set_packet_rule(rule):
    chain = f"chain output {{ type filter hook output priority 0; {rule} }}"
    script = f"table inet faults {{ {chain}; }}\n"
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input=script, text=True, check=True)
