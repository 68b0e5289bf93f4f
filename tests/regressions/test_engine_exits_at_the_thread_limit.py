"""A request for which the engine cannot start a thread fails alone, and the term continues."""

import resource

from harness.query import SESSION_HEADER
from tests.regressions.availability_support import (
    MEBIBYTE,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)

# RLIMIT_NPROC does not apply to root. This is too little for a connection's stack of 256 MiB.
SPARE_ADDRESS_SPACE_BYTES = 192 * MEBIBYTE


def test_session_survives_a_failed_thread_start(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    session_headers = client.open_session()
    for engine in cluster.get_process_tree(cluster.get_active_gateway())[1:]:
        limit_bytes = engine.memory_info().vms + SPARE_ADDRESS_SPACE_BYTES
        engine.rlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    # Each session with state takes an engine connection, which has a thread. Refusals are correct.
    for _ in range(20):
        if client.send_sql("SET VARIABLE marker = 2", {SESSION_HEADER: "new"}).error:
            break
    reply = client.send_sql("SELECT getvariable('marker')", session_headers)
    check_condition(
        reply.rows == [(1,)], (reply, list_log_lines(cluster, "gateway", "the term has ended"))
    )
