"""An engine refuses a query's allocations at its ceiling, also if they are not touched yet."""

import pytest

from harness.query import SESSION_HEADER
from tests.regressions.availability_support import (
    MEBIBYTE,
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    create_service_client,
    create_struct_list_query,
    get_peak_memory,
    issue_token,
)

# The documented ceiling for --engine-memory-limit=256MB.
GATEWAY_CEILING_BYTES = 2536 * MEBIBYTE


def test_gateway_engine_stays_near_its_ceiling(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="256MB"))
    client = create_gateway_client(cluster)
    session_headers = client.open_session()
    engines = cluster.get_process_tree(cluster.get_active_gateway())[1:]
    client.send_sql(create_struct_list_query(16_000_000))
    peak_bytes = max(get_peak_memory(engine.pid) or 0 for engine in engines)
    is_alive = client.is_session_alive(session_headers)
    check_condition(
        is_alive and peak_bytes < GATEWAY_CEILING_BYTES * 1.1, f"{is_alive=}, {peak_bytes=}"
    )


WIDE_STRUCT = "{" + ", ".join(f"f{index}: range::HUGEINT" for index in range(1500)) + "}"


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(create_struct_list_query(10_000_000), id="large buffers"),
        pytest.param(
            f"SELECT len(repeat([{WIDE_STRUCT}], 131000)) FROM range(1)",
            id="small buffers",
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="buffers below 4 MiB count once touched"
            ),
        ),
    ],
)
def test_service_engine_stays_within_the_memory_limit(start_cluster, query):
    cluster = start_cluster(*create_arguments(service_memory="1GB"))
    notebook = create_service_client(cluster, issue_token(cluster, "notebook", "reader"))
    # A temporary table ends with its engine, like a running query.
    bystander = create_service_client(cluster)
    reply = bystander.execute(
        "BEGIN; CREATE TEMPORARY TABLE draft AS SELECT 1 AS id", {SESSION_HEADER: "new"}
    )
    engines = cluster.get_process_tree("query-0")[1:]
    notebook.send_sql(query)
    peak_bytes = max(get_peak_memory(engine.pid) or 0 for engine in engines)
    reply = bystander.send_sql("FROM draft", {SESSION_HEADER: reply.session})
    check_condition(reply.rows == [(1,)] and peak_bytes < 10**9, f"{reply}, {peak_bytes=}")
