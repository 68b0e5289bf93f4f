"""Runs a scenario with packet rules in a network namespace of its own."""

import json
import os
import subprocess
import sys

from harness import REPOSITORY_ROOT
from tests.regressions.nodes_support import get_listen_index


def get_internal_port(cluster, name):
    return cluster.get_process(name)["command"][get_listen_index(cluster, name)].rpartition(":")[2]


def run_in_network_namespace(script_path, *arguments):
    """Runs a Python file, and returns the JSON value of its last line."""
    script = 'ip link set lo up && exec "$@"'
    import_paths = [REPOSITORY_ROOT, REPOSITORY_ROOT / "clients/python/src"]
    output = subprocess.check_output(
        ["unshare", "--net", "sh", "-c", script, "sh", sys.executable, script_path, *arguments],
        env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, import_paths))},
        timeout=400,
    )
    return json.loads(output.splitlines()[-1])
