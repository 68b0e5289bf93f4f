"""A session keeps its state after a statement timeout during a slow binding."""

from tests.regressions.availability_support import create_arguments, create_gateway_client
from tests.regressions.outcome_support import check_outcome

# The binder evaluates the argument, which takes 3.6 * 10^9 steps.
SQL = "INSERT INTO events FROM range(levenshtein(repeat('a', 60000), repeat('b', 60000)))"


def test_session_survives_the_timeout(start_cluster):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute("CREATE TABLE events (id BIGINT)")
    session_headers = client.open_session()
    reply = client.send_sql(SQL, session_headers | {"statement-timeout": "1s"})
    assert "statement timeout" in reply.error
    check_outcome(client.is_session_alive(session_headers), "the session has lost its state")
