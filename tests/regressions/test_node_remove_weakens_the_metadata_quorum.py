"""`node remove` does not reduce the metadata nodes by accident or without a warning."""

import pytest

from harness import wait_until
from harness.membership import get_server_config_path, reserve_address
from harness.tools import get_binary_path
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    check_outcome,
)


def list_node_names(cluster, role):
    return [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == role]


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="an ambiguous name selects the metadata node"
)
def test_name_of_two_nodes_does_not_remove_the_metadata_node(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    expected = list_node_names(cluster, "metadata")
    name = expected[-1]
    command = [get_binary_path(), "--config", get_server_config_path(cluster), "storage"]
    command += ["--name", name, "--data-dir", cluster.directory / "extra"]
    command += ["--listen", reserve_address(), "--metrics-listen", reserve_address()]
    process = cluster.spawn_process("extra", command)
    wait_until(
        lambda: name in list_node_names(cluster, "storage") or process.poll() is not None,
        "the storage node joins or is refused",
    )
    if process.poll() is not None:
        assert name in cluster.read_log("extra")
        return
    cluster.run_cli("node", "remove", name, check=False)
    check_one_of(list_node_names(cluster, "metadata"), expected)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="one voter remains without a warning"
)
def test_removal_that_leaves_one_voter_is_refused_or_warns(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    for name in list_node_names(cluster, "metadata")[1:]:
        result = cluster.run_cli("node", "remove", name, check=False)
    names = list_node_names(cluster, "metadata")
    problems = [item for item in cluster.get_status()["problems"] if "metadata" in item["code"]]
    has_warning = "warning" in (result.stdout + result.stderr).lower() or problems
    check_outcome(len(names) > 1 or has_warning, (names, result.stdout, result.stderr))
