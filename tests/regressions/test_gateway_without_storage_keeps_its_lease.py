"""The standby takes over from a gateway that reaches the metadata nodes but no storage node."""

from tests.regressions.availability_support import (
    check_condition,
    create_gateway_client,
    list_problem_codes,
    poll_until,
    read_reply,
)
from tests.regressions.nodes_support import get_listen_index
from tests.regressions.packet_filter_support import drop_packets, report_scenario, run_in_namespace

STALL_TIMEOUT_SECONDS = 4


def observe_storage_partition(cluster):
    second = cluster.get_process_names("gateway")[1]
    client = create_gateway_client(cluster)
    client.execute("SELECT max(id) FROM events")
    ports = ", ".join(
        cluster.get_process(name)["command"][get_listen_index(cluster, name)].rpartition(":")[2]
        for name in cluster.get_process_names("storage")
    )
    drop_packets(cluster, f"tcp dport {{ {ports} }}")
    request = client.start_request("SELECT max(id) FROM events")
    has_failed_over = poll_until(
        lambda: cluster.get_status()["active_gateway"] == second, 4 * STALL_TIMEOUT_SECONDS
    )
    return {
        "has_failed_over": has_failed_over,
        "is_answered": read_reply(request, 1).error is None,
        "problem_codes": list_problem_codes(cluster),
    }


def test_query_is_answered_or_the_standby_takes_over():
    observation = run_in_namespace(__file__)
    check_condition(observation["has_failed_over"] or observation["is_answered"], observation)


if __name__ == "__main__":
    report_scenario(observe_storage_partition, STALL_TIMEOUT_SECONDS)
