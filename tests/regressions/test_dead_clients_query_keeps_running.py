"""A query ends, and frees its spool, when its Flight SQL client dies before the first fetch."""

from harness import run_python
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    poll_until,
)

# Unlike `execute`, `adbc_execute_partitions` starts no fetch in the background.
START_QUERY = """
import os, sys
from harness.endpoints import connect_flight
cursor = connect_flight(sys.argv[1], sys.argv[2]).cursor()
cursor.adbc_execute_partitions("SELECT i, md5(i::VARCHAR) FROM range(3000000) t(i)")
os._exit(0)
"""


def test_query_ends_after_its_connection_closes(start_cluster):
    cluster = start_cluster(
        *create_arguments(service_memory="2GiB"), "--query-arg=--spool-limit=2GiB"
    )
    uri = cluster.description["query_services"][0]["flight_uri"]
    run_python(START_QUERY, uri, cluster.description["reader_token"])

    def get_remains():
        is_listed = "md5" in cluster.run_cli("statement", "list").stdout
        return is_listed, cluster.sum_metric("pagelayer_query_spool_bytes", "query-0")

    poll_until(lambda: any(get_remains()), 5)
    check_condition(
        poll_until(lambda: not any(get_remains()), 20), f"listed, spooled bytes: {get_remains()}"
    )
