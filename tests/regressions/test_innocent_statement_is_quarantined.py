"""A query that only ran while another token's queries ended the engine is not refused."""

import contextlib
import signal
import time

import psutil
import pytest

from tests.regressions.availability_support import (
    QUARANTINE_MESSAGE,
    CheckError,
    check_condition,
    create_arguments,
    create_service_client,
    issue_token,
    read_reply,
)

DASHBOARD_QUERY = (
    "SELECT count(*) AS dashboard FROM range(1000000000000) t(i) WHERE hash(i) % 7 = 0"
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the quarantine counts every running statement"
)
def test_slow_query_is_accepted_after_another_tokens_crashes(start_cluster):
    cluster = start_cluster(
        *create_arguments(service_memory="1GB"), "--query-arg=--result-cache-size=0"
    )
    dashboard = create_service_client(cluster)
    notebook = create_service_client(cluster, issue_token(cluster, "notebook", "reader"))
    for index in range(15):
        # Both queries start on one engine, once that is ready.
        dashboard.wait_until_serving()
        request = dashboard.start_request(DASHBOARD_QUERY)
        other_request = notebook.start_request(DASHBOARD_QUERY.replace("7", str(8 + index)))
        time.sleep(0.5)
        # The signal stands for a fault in the notebook's query, for which DuckDB blames no call.
        for process in cluster.get_process_tree("query-0"):
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.name() == "pagelayer-engine":
                    process.send_signal(signal.SIGABRT)
        read_reply(other_request, 1)
        if QUARANTINE_MESSAGE in str(read_reply(request, 1).error):
            break
    dashboard.wait_until_serving()
    # The query never ends, so a query that is accepted has no reply.
    reply = dashboard.send_sql(DASHBOARD_QUERY, timeout_seconds=10)
    check_condition(reply.reason == "no_reply", reply)
