"""Checks that statements which can hit a fatal error of DuckDB end no other session."""

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)


def send_without_failover(start_cluster, setup_sql, statements):
    """Returns the reply to each of `statements`, which may be refused."""
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute(setup_sql)
    session_headers = client.open_session()
    replies = [client.send_sql(sql) for sql in statements]
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )
    return replies
