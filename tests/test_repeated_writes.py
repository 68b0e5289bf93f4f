"""By default, a write is neither repeated nor misdirected, and a failed one keeps no settings."""

import pagelayer
import pyarrow as pa
import pytest
from adbc_driver_flightsql.dbapi import Error

from harness import wait_until
from harness.endpoints import connect_flight
from tests.test_branches import start_clone_gateway
from tests.test_http import connect, send
from tests.test_sessions import fail_over

RETENTION_OPTION = "--gateway-arg=--idempotency-key-retention=1s"


def send_write(cluster, key, sql="INSERT INTO events VALUES (1)"):
    index = cluster.get_active_gateway_index()
    return send(cluster, "/v1/sql", sql, {"idempotency-key": key}, index)[1]


def wait_for_expiry(cluster):
    """A random key is newer than all others, and runs again once it has expired."""

    def send_marker():
        return send_write(cluster, "random-marker", "DELETE FROM events WHERE false")

    for _ in range(2):
        wait_until(lambda: not send_marker()["is_duplicate"], "the marker's key expires")


def test_expired_key_is_refused_also_after_a_seal_and_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(RETENTION_OPTION)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    (path := tmp_path / "events.csv").write_text("id\n1\n")
    load_command = ["load", "events", path, "--idempotency-key", "load"]
    cluster.run_cli(*load_command)
    send_write(cluster, "append")
    send_write(cluster, "statement", "INSERT INTO events SELECT 1")
    send_write(cluster, "random-1")
    # Two rounds separate the clock values of the keys above from the newest one.
    wait_for_expiry(cluster)
    wait_for_expiry(cluster)
    for _ in range(2):
        # The first seals of a term delete the rows of expired keys.
        name = cluster.get_active_gateway()
        fail_over(cluster)
        cluster.restart_process(name)
        send_write(cluster, "random-2", "DELETE FROM events WHERE false")
        cluster.seal()
        for key in ["append", "statement"]:
            assert send_write(cluster, key).get("reason") == "key_expired"
        assert "use a new key" in cluster.run_cli(*load_command, check=False).stderr
    assert send_write(cluster, "random-1")["is_duplicate"] is False
    assert cluster.execute("SELECT count(*) FROM events") == [(5,)]


def test_only_the_newest_expired_keys_are_kept(start_cluster):
    cluster = start_cluster(RETENTION_OPTION, "--gateway-arg=--max-expired-idempotency-keys=1")
    cluster.execute("CREATE TABLE events (id INTEGER)")
    for key in ["old", "new"]:
        send_write(cluster, key)
        wait_for_expiry(cluster)
    assert send_write(cluster, "new").get("reason") == "key_expired"
    assert send_write(cluster, "old")["is_duplicate"] is False


@pytest.mark.parametrize("header", ["via", "forwarded", "x-forwarded-for", "x-real-ip"])
def test_write_through_a_proxy_needs_a_key(shared_cluster, table_name, header):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    insert = f"INSERT INTO {table_name} VALUES (1)"
    requests = [
        ("/v1/sql", insert, {}),
        ("/v1/sql", f"SELECT 1; {insert}", {}),
        ("/v1/load", "id\n1\n", {"table": table_name}),
    ]
    for index, (path, body, parameters) in enumerate(requests):
        status, reply = send(shared_cluster, path, body, {header: "proxy"}, **parameters)
        assert (status, reply.get("outcome")) == (400, "not_applied")
        assert "idempotency-key" in reply["error"]
        headers = {header: "proxy", "idempotency-key": f"{table_name}-{index}"}
        assert send(shared_cluster, path, body, headers, **parameters)[0] == 200
    _, reply = send(shared_cluster, "/v1/sql", f"FROM {table_name}", {header: "proxy"})
    assert reply["rows"] == [{"id": 1}] * len(requests)


def test_clone_takes_only_requests_that_name_it(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "staging")
    clone = start_clone_gateway(cluster, "staging")
    with (
        pytest.raises(Error, match="pagelayer-database"),
        connect_flight(clone.flight_uris[0], clone.token) as connection,
    ):
        connection.execute("INSERT INTO events VALUES (1)").close()
    with pagelayer.Writer(clone.flight_uris, clone.token, database="staging") as writer:
        writer.ingest("events", pa.table({"id": [2]}))
        assert writer.query("FROM events").to_pylist() == [{"id": 2}]


@pytest.mark.parametrize(
    ("setup", "expected"),
    [("SELECT 1", None), ("SET VARIABLE amount = 1; SET TimeZone = 'UTC'", 1)],
)
def test_failed_dry_run_keeps_no_setting(shared_cluster, setup, expected):
    connection = connect(shared_cluster, 0)
    headers = {"authorization": f"Bearer {shared_cluster.endpoints.token}"}
    connection.request("POST", "/v1/sql", setup, {**headers, "pagelayer-session": "new"})
    session = {"pagelayer-session": connection.getresponse().getheader("pagelayer-session")}
    connection.close()
    query = """SELECT getvariable('amount') AS amount, current_setting('TimeZone') AS zone,
        (SELECT count(*) FROM duckdb_variables()) AS variable_count"""
    rows = send(shared_cluster, "/v1/sql", query, session)[1]["rows"]
    script = "BEGIN; SET VARIABLE amount = 2; SET TimeZone = 'Asia/Tokyo'; SELECT {}; ROLLBACK"
    _, reply = send(shared_cluster, "/v1/sql", script.format("error('invalid')"), session)
    assert (reply["outcome"], rows[0]["amount"]) == ("not_applied", expected)
    assert send(shared_cluster, "/v1/sql", query, session)[1]["rows"] == rows
    # As in DuckDB, the rollback of a script that succeeds keeps its settings.
    send(shared_cluster, "/v1/sql", script.format(1), session)
    rows = send(shared_cluster, "/v1/sql", query, session)[1]["rows"]
    assert rows == [{"amount": 2, "zone": "Asia/Tokyo", "variable_count": 1}]
