"""Each protocol can turn reuse off, and can ask how a query ran."""

import contextlib

import pytest

from harness.query import QueryClient
from tests.query.support import create_client, get_error
from tests.reuse.clients import SESSION_CLASSES, PostgresSession


@pytest.mark.parametrize("session_class", SESSION_CLASSES)
def test_session_switches_and_explains_reuse(reuse_cluster, session_class):
    sql = f"SELECT sum(id) FROM numbers WHERE id > {SESSION_CLASSES.index(session_class)}"

    def get_execution(session):
        execution = session.run_query(sql).execution
        result = session.run_query("/* comment */ show PAGELAYER.last_query;")
        assert result.names == ["pagelayer.last_query"]
        assert result.rows in ([(execution,)], [(execution.encode(),)])
        return execution

    with (
        contextlib.closing(session_class(reuse_cluster)) as session,
        contextlib.closing(session_class(reuse_cluster)) as other_session,
    ):
        assert get_execution(session) == "incremental"
        statements = ["RESET pagelayer.reuse", "SET SESSION pagelayer.reuse TO 'on';"]
        for statement in statements + ["DISCARD ALL"] * (session_class is PostgresSession):
            session.execute("SET pagelayer.reuse = off")
            assert get_execution(session) == "full: pagelayer.reuse is off"
            assert get_execution(other_session) == "cached"
            session.execute(statement)
            assert get_execution(session) == "cached"
        assert "expected on or off" in session.run_query("SET pagelayer.reuse = maybe").error


def test_request_without_a_session_is_referred_to_the_headers(reuse_cluster):
    client = QueryClient(reuse_cluster)
    for sql in ("SET pagelayer.reuse = off", "SHOW pagelayer.last_query"):
        assert "headers pagelayer-reuse and pagelayer-execution" in get_error(client, sql)
    with contextlib.closing(client.start_request("SELECT 1", {"pagelayer-reuse": "off"})) as call:
        assert call.getresponse().getheader("pagelayer-execution") == "full: pagelayer.reuse is off"


def test_explanation_quotes_no_query_of_another_token(cluster):
    cluster.execute(
        "CREATE TABLE secrets AS SELECT 'secret7' AS text, now()::TIMESTAMP AS ts, range AS id "
        "FROM range(3000000)",
        "CREATE TABLE allowed AS SELECT '1' AS text, now()::TIMESTAMP AS ts, 0 AS id",
    )
    cluster.seal()
    client, limited_client = (
        QueryClient(cluster),
        create_client(cluster, "a", "--allow=main.allowed"),
    )
    sql = """SELECT sum(replace(text, '{}', '')::INT) + {} FROM query_table('{}')
        WHERE ts > now() - INTERVAL 1 DAY AND md5(md5(md5(md5(id::VARCHAR)))) <> text"""
    client.send(sql.format("secret", 0, "secrets"))
    for index in range(5):
        assert "secret7" in get_error(client, sql.format("x", index, "secrets"))
    execution = limited_client.send(sql.format("x", 0, "allowed"))["execution"]
    assert execution.startswith("full: ") and "secret" not in execution
