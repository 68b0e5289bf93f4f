"""A statement that has crashed the engine is refused by a gateway that was down at that time."""

import pytest

from harness.crashing_statement import CRASHING_STATEMENT, import_crashing_value
from tests.regressions.availability_support import (
    QUARANTINE_MESSAGE,
    CheckError,
    SqlClient,
    check_condition,
    create_arguments,
)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="only a standby copies crash records")
def test_statement_is_refused_after_the_takeover(start_cluster):
    cluster = start_cluster(*create_arguments())
    import_crashing_value(cluster)
    names, endpoints = cluster.get_process_names("gateway"), cluster.endpoints
    first_client, second_client = (SqlClient(uri, endpoints.token) for uri in endpoints.http_uris)
    cluster.kill_process(names[1])
    first_client.wait_until_serving().send_sql(CRASHING_STATEMENT)
    reply = first_client.wait_until_serving().send_sql(CRASHING_STATEMENT)
    assert QUARANTINE_MESSAGE in str(reply.error)

    cluster.kill_process(names[0])
    cluster.restart_process(names[1])
    session_headers = second_client.wait_until_serving().open_session()
    reply = second_client.send_sql(CRASHING_STATEMENT)
    check_condition(second_client.is_session_alive(session_headers), reply)
