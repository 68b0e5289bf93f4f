"""The memory that one session takes does not fail another token's write."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    issue_token,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="session variables fill the engine up to its ceiling"
)
def test_write_succeeds_beside_large_variables(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="256MB"))
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE documents (body TEXT)")
    job = create_gateway_client(cluster, issue_token(cluster, "job", "writer"))
    session_headers = client.open_session()
    for size in [100_000_000, 20_000_000, 5_000_000]:
        for index in range(40):
            sql = f"SET VARIABLE v_{size}_{index} = repeat('x', {size})"
            if client.send_sql(sql, session_headers).error:
                break
    reply = job.send_sql(f"INSERT INTO documents VALUES ('{'y' * 20_000_000}')")
    check_condition(not reply.error, reply)
