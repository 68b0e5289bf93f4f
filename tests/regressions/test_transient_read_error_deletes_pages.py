"""A read error at a storage node's start does not destroy pages that are readable afterward."""

import os
from pathlib import Path

from harness.storage import restart_storage_node, wait_for_replication
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_random_insert,
    poll_until,
)
from tests.regressions.moved_nodes_support import restart_until_registered_or_exited

# Longer than the interval at which a node reclaims the space of its page files.
ERROR_DURATION_SECONDS = 15


def test_pages_are_valid_after_read_errors_have_ended(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events (value BIGINT)", create_random_insert(4))
    cluster.seal()
    wait_for_replication(cluster)
    names = cluster.get_process_names("storage")
    for name in cluster.get_process_names("gateway") + names:
        cluster.kill_process(name)

    commands, paths = {}, []
    for name in names:
        process = cluster.get_process(name)
        commands[name] = process["command"]
        paths.append(max(Path(process["data_dir"]).glob("pages-*")))
        injection = ["-P", paths[-1], "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
        process["command"] = ["strace", "-f", "-qq", "-o", os.devnull, *injection, *commands[name]]
        restart_until_registered_or_exited(cluster, name)
    poll_until(lambda: not any(path.exists() for path in paths), ERROR_DURATION_SECONDS)

    for name in names:
        cluster.kill_process(name)
        cluster.get_process(name)["command"] = commands[name]
    for name in names:
        restart_storage_node(cluster, name)
    result = cluster.run_cli("verify", check=False)
    check_condition(result.returncode == 0, result.stdout + result.stderr)
