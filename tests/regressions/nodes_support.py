"""Restarts of single nodes, and their readiness."""

from harness import wait_until
from tests.health_scenarios import request_monitoring

SERVERS_ONLY = {"mounts": 0, "query_services": 0}


def is_ready(cluster, name):
    return request_monitoring(cluster, name, "/ready")[0] == 200


def wait_until_ready(cluster, name):
    wait_until(lambda: is_ready(cluster, name), f"{name} is ready", interval_seconds=0.005)


def create_events(cluster, row_count):
    """Seals a table of 8 bytes for each row, which do not compress."""
    cluster.execute(f"CREATE TABLE events AS SELECT hash(range) AS id FROM range({row_count})")
    cluster.seal()


def get_listen_index(cluster, name):
    return cluster.get_process(name)["command"].index("--listen") + 1


def exchange_addresses(cluster, first_name, second_name):
    """Takes effect at the next restart of each process."""
    first, second = (cluster.get_process(name)["command"] for name in (first_name, second_name))
    first_index = get_listen_index(cluster, first_name)
    second_index = get_listen_index(cluster, second_name)
    first[first_index], second[second_index] = second[second_index], first[first_index]
