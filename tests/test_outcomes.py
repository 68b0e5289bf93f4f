"""A write's outcome travels as a code, and no retry repeats a write or hides its rows (I21)."""

import contextlib
import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import duckdb
import pagelayer
import pyarrow as pa
import pytest
from adbc_driver_manager import AdbcStatusCode, Error
from pagelayer import OutcomeUnknownError, ResultLostError, SessionLostError, Writer, watchdog
from pagelayer.failures import parse_failure
from pagelayer.writer import close_cursor, set_header

from harness import wait_until
from harness.proxy import MultiplexingProxy
from tests.clients.support import connect, fail_over

ENDLESS_QUERY = "SELECT count(*) FROM range(1000000000000) t(i) WHERE hash(i) % 7 = 0"
ROWS = pa.table({"id": [1]})


def create_writer(cluster):
    return Writer(cluster.endpoints.flight_uris, cluster.endpoints.token)


def post_sql(cluster, sql, **headers):
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    headers.setdefault("authorization", f"Bearer {cluster.endpoints.token}")
    address = urlsplit(cluster.endpoints.http_uris[0]).netloc
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("POST", "/v1/sql", sql, headers)
        response = connection.getresponse()
        return {**json.load(response), "key_state": response.getheader("idempotency-key-state")}


@pytest.fixture
def lose_next_reply(monkeypatch):
    """Makes the next attempt fail as a broken connection does, after it has run `before_retry`."""

    def arm_fault(before_retry=lambda: None):
        call_with_cursor = Writer._call_with_cursor

        def call_and_fail(*arguments):
            monkeypatch.setattr(Writer, "_call_with_cursor", call_with_cursor)
            with monkeypatch.context() as patch:
                patch.setattr("adbc_driver_manager.dbapi.Cursor.fetch_arrow_table", lambda _: None)
                call_with_cursor(*arguments)
            before_retry()
            raise Error("connection reset (Unavailable; ", status_code=AdbcStatusCode.IO)

        monkeypatch.setattr(Writer, "_call_with_cursor", call_and_fail)

    return arm_fault


def test_each_protocol_sends_the_reason_and_the_outcome(shared_cluster, table_name):
    cluster, insert = shared_cluster, f"INSERT INTO {table_name} VALUES (1)"
    post_sql(cluster, f"CREATE TABLE {table_name} (id BIGINT)", idempotency_key=table_name)
    for sql, headers, expected in [
        ("FROM absent", {}, ("invalid", "not_applied")),
        ("ATTACH 'other'", {}, ("denied", "not_applied")),
        (insert, {"idempotency-key": table_name}, ("key_reused", "not_applied")),
        (f"BEGIN; {insert}; COMMIT; FROM absent", {}, ("invalid", "unknown")),
        (
            insert,
            {"idempotency-key": "old", "idempotency-key-age": "3601"},
            ("key_expired", "unknown"),
        ),
        (
            insert,
            {"idempotency-key": "old", "idempotency-key-age": "-1"},
            ("invalid", "not_applied"),
        ),
    ]:
        reply = post_sql(cluster, sql, **headers)
        assert (reply["reason"], reply["outcome"]) == expected
        options = {
            f"adbc.flight.sql.rpc.call_header.{name}": text for name, text in headers.items()
        }
        for gateway_index, method in [(0, "execute"), (1, "execute"), (0, "executescript")]:
            with cluster.endpoints.connect_writer(gateway_index) as connection:
                cursor = connection.cursor(adbc_stmt_kwargs=options)
                with pytest.raises(Error) as error:
                    getattr(cursor, method)(sql)
                close_cursor(cursor)
            failure = parse_failure(error.value)
            assert (failure.reason, failure.outcome) == expected
    assert post_sql(cluster, insert, authorization="Bearer absent")["reason"] == "unauthenticated"
    with create_writer(cluster) as writer, pytest.raises(Error) as error:
        writer.ingest(table_name, ROWS, idempotency_key=table_name)
    assert parse_failure(error.value).reason == "key_reused"


@pytest.mark.parametrize(
    ("reason", "epoch_increment", "is_failover"),
    [("interrupted", 1, True), ("interrupted", 0, False), ("gateway_lost", 0, True)],
)
def test_writer_limits_only_failovers(shared_cluster, reason, epoch_increment, is_failover):
    def fail_eight_times(_cursor):
        if writer.attempt_count <= 8:
            details = {
                "pagelayer-reason": reason,
                "pagelayer-outcome": "unknown",
                "pagelayer-epoch": str(epoch + writer.attempt_count * epoch_increment),
            }
            raise Error("failed", status_code=AdbcStatusCode.IO, details=list(details.items()))

    with create_writer(shared_cluster) as writer:
        with pytest.raises(Error) as error:
            writer.execute("FROM absent")
        epoch = int(parse_failure(error.value).epoch)
        with pytest.raises(OutcomeUnknownError) if is_failover else contextlib.nullcontext():
            writer.call_with_retries(fail_eight_times)
        assert writer.attempt_count == (8 if is_failover else 9)


def test_cancelled_statement_is_not_retried(shared_cluster, table_name):
    def find_statement_id():
        statements = shared_cluster.run_cli_json("statement", "list")
        return next((one["id"] for one in statements if one["sql"].startswith("DELETE")), None)

    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id")
    with connect(shared_cluster) as connection, ThreadPoolExecutor(1) as executor:
        sql = f"DELETE FROM {table_name} WHERE id < ({ENDLESS_QUERY})"
        future = executor.submit(connection.execute, sql)
        try:
            shared_cluster.run_cli("statement", "cancel", wait_until(find_statement_id, "it runs"))
            with pytest.raises(duckdb.InterruptException, match="administrator"):
                future.result(60)
        finally:
            connection.interrupt()


def test_lost_rows_are_an_error(shared_cluster, table_name, lose_next_reply):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT); CREATE SEQUENCE {table_name}")
    insert = f"INSERT INTO {table_name} VALUES (1)"
    with create_writer(shared_cluster) as writer, connect(shared_cluster) as connection:
        for run, sql in [
            (writer.query, f"{insert} RETURNING id"),
            (writer.query, f"{insert}; SELECT 1"),
            (connection.execute, f"{insert} RETURNING id"),
            (connection.execute, f"SELECT nextval('{table_name}')"),
        ]:
            lose_next_reply()
            with pytest.raises(ResultLostError):
                run(sql)
        for run, sql in [(writer.execute, f"{insert} RETURNING id"), (writer.query, insert)]:
            lose_next_reply()
            run(sql)
            assert writer.attempt_count == 2
    for expected in [[{"id": 1}], None]:
        reply = post_sql(shared_cluster, f"{insert} RETURNING id", idempotency_key=table_name)
        assert reply["rows"] == expected
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(6,)]


def test_retry_changes_a_temporary_table_once(shared_cluster, lose_next_reply):
    with create_writer(shared_cluster) as writer:
        writer.execute("SET VARIABLE has_state = 1")
        lose_next_reply()
        writer.execute("CREATE TEMP TABLE stage (id BIGINT)")
        lose_next_reply()
        with pytest.raises(ResultLostError):
            writer.query("INSERT INTO stage VALUES (1) RETURNING id")
        assert writer.query("FROM stage") == ROWS
    with connect(shared_cluster) as connection:
        connection.execute("CREATE TEMP TABLE stage (id BIGINT)")
        upload = pagelayer.dbapi.session.Upload("upload", ROWS.to_reader, lambda: ROWS.nbytes)
        lose_next_reply()
        connection._session.run_statement("INSERT INTO stage FROM upload", uploads=[upload])
        assert connection.execute("FROM stage").fetchall() == [(1,)]


def test_skipped_seed_ends_the_session(shared_cluster, table_name, lose_next_reply):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    for query in ["SELECT setseed(0.5)", "FROM (SELECT setseed(0.5))"]:
        lose_next_reply()
        with create_writer(shared_cluster) as writer, pytest.raises(SessionLostError):
            writer.execute(f"{query}; INSERT INTO {table_name} VALUES (1)")
            writer.query("SELECT random()")
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,), (1,)]


def test_error_of_a_retry_has_no_effect_only_if_the_key_is_unused(shared_cluster, table_name):
    endpoints = shared_cluster.endpoints
    with MultiplexingProxy([]) as empty_proxy:
        uris = [empty_proxy.uri, *endpoints.flight_uris]
        with Writer(uris, endpoints.token) as writer, pytest.raises(Error, match="absent"):
            writer.execute("DELETE FROM absent")
        with Writer(uris, endpoints.token) as writer, pytest.raises(Error, match="absent"):
            writer.ingest("absent", ROWS)
        assert writer.attempt_count == 2
    post_sql(shared_cluster, f"CREATE TABLE {table_name} (id BIGINT)", idempotency_key=table_name)
    for key, expected in [(table_name, None), ("new key", "unused")]:
        reply = post_sql(shared_cluster, "no SQL", idempotency_key=key, idempotency_key_age="1")
        assert (reply["reason"], reply["key_state"]) == ("invalid", expected)


def test_attempt_in_transit_cannot_commit_after_not_applied(cluster, monkeypatch):
    def record_header(cursor, option, value):
        if value is not None:
            delayed_headers.setdefault(option, value)
        set_header(cursor, option, value)

    def lose_first_attempt(cursor):
        if writer.attempt_count == 1:
            monkeypatch.undo()
            raise Error("connection reset (Unavailable; ", status_code=AdbcStatusCode.IO)
        cursor.execute(insert)

    cluster.execute("CREATE TABLE events (id BIGINT PRIMARY KEY); INSERT INTO events VALUES (1)")
    insert, delayed_headers = "INSERT INTO events VALUES (1)", {}
    monkeypatch.setattr("pagelayer.writer.set_header", record_header)
    with create_writer(cluster) as writer:
        with pytest.raises(Error, match="Duplicate key"):
            writer.call_with_retries(lose_first_attempt, idempotency_key="job")
        cluster.execute("DELETE FROM events")
        for inject_fault in [lambda _: None, fail_over]:
            inject_fault(cluster)
            with cluster.connect_writer() as connection:
                cursor = connection.cursor(adbc_stmt_kwargs=delayed_headers)
                with pytest.raises(Error, match="reported as not applied"):
                    cursor.executescript(insert)
                close_cursor(cursor)
        assert cluster.execute("FROM events") == []
        writer.execute(insert, idempotency_key="job")
    assert cluster.execute("FROM events") == [(1,)]


def test_key_check_ends_an_attempt_whose_upload_has_stalled(shared_cluster, table_name):
    endpoints, headers = shared_cluster.endpoints, {"idempotency-key": table_name}
    headers |= {"idempotency-fence": "first", "authorization": f"Bearer {endpoints.token}"}
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    body = f"INSERT INTO {table_name} VALUES (1)".encode()

    def generate_chunks():
        yield body[:5]
        reply = post_sql(shared_cluster, "FROM absent", idempotency_key_age="1", **headers)
        assert reply["key_state"] == "unused"
        yield body[5:]

    connection = http.client.HTTPConnection(urlsplit(endpoints.http_uris[0]).netloc)
    with contextlib.closing(connection), contextlib.suppress(ConnectionError):
        connection.request("POST", "/v1/sql", generate_chunks(), headers)
        assert connection.getresponse().status == 409
    assert shared_cluster.execute(f"FROM {table_name}") == []


def test_retry_after_a_fence_uses_a_new_fence_id(shared_cluster, table_name):
    def lose_two_replies(cursor):
        if writer.attempt_count > 2:
            return cursor.execute(f"CREATE TABLE {table_name} AS SELECT 1")
        with contextlib.suppress(Error):
            cursor.execute("FROM absent")
        raise Error("connection reset (Unavailable; ", status_code=AdbcStatusCode.IO)

    with create_writer(shared_cluster) as writer:
        writer.call_with_retries(lose_two_replies, idempotency_key=table_name)
        assert writer.attempt_count == 4
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]


def test_write_is_not_retried_after_its_key_has_expired(start_cluster, lose_next_reply):
    def post_marker():
        return post_sql(cluster, "DELETE FROM totals WHERE false", idempotency_key="random-marker")

    def wait_for_expiry():
        # The marker's key is newer than the writer's.
        post_marker()
        wait_until(lambda: cluster.seal() and not post_marker()["is_duplicate"], "the keys expire")

    cluster = start_cluster(
        "--gateway-arg=--idempotency-key-retention=1s",
        "--gateway-arg=--max-expired-idempotency-keys=0",
    )
    cluster.execute("CREATE TABLE totals AS SELECT 0 AS total")
    lose_next_reply(wait_for_expiry)
    with create_writer(cluster) as writer:
        for _ in range(2):
            with pytest.raises(OutcomeUnknownError) as error:
                writer.execute("UPDATE totals SET total = total + 1", idempotency_key="job")
            assert error.value.reason == "key_expired"
    assert cluster.execute("FROM totals") == [(1,)]


@pytest.mark.parametrize("script", ["{}", "BEGIN; {}; COMMIT"])
def test_connection_leaves_a_paused_gateway(cluster, monkeypatch, script):
    monkeypatch.setattr(watchdog, "CHECK_INTERVAL_SECONDS", 0.2)
    monkeypatch.setattr(watchdog, "PROBE_TIMEOUT_SECONDS", 2)
    cluster.execute("CREATE TABLE totals AS SELECT 0 AS total")
    name = cluster.get_active_gateway()
    uri = urlsplit(cluster.endpoints.flight_uris[cluster.get_active_gateway_index()])
    assert not watchdog.is_hung((uri.hostname, uri.port))
    *statements, last = script.format("UPDATE totals SET total = total + 1").split(";")
    with connect(cluster) as connection:
        for statement in statements:
            connection.execute(statement)
        cluster.arm_crash_point(name, "commit.before_acknowledgment", "stop")
        connection.execute(last)
        assert cluster.get_process_state(name) == "paused"
        assert connection.execute("FROM totals").fetchall() == [(1,)]


def test_standby_ends_the_reply_of_a_paused_gateway(cluster):
    name, standby_index = cluster.get_active_gateway(), 1 - cluster.get_active_gateway_index()
    cluster.execute("CREATE TABLE texts (text VARCHAR)")
    with cluster.endpoints.connect_writer(standby_index) as connection:
        cursor = connection.cursor()
        cursor.execute("INSERT INTO texts FROM range(500000) RETURNING repeat(text, 30)")
        reader = cursor.fetch_record_batch()
        reader.read_next_batch()
        cluster.pause_process(name)
        with pytest.raises(Error) as error:
            cursor.fetch_arrow_table()
        close_cursor(cursor)
    assert parse_failure(error.value).outcome == "unknown"


def test_replay_of_a_write_that_a_table_restore_discarded_is_refused(cluster):
    def commit_transaction(table, key):
        options = {pagelayer.writer.IDEMPOTENCY_KEY_OPTION: key}
        with contextlib.closing(cluster.connect_writer(False, options)) as connection:
            connection.execute(f"INSERT INTO {table} VALUES (1)").close()
            connection.commit()

    def ingest_rows(table, key):
        with create_writer(cluster) as writer:
            writer.ingest(table, ROWS, idempotency_key=key)

    def insert_row(table, key):
        with create_writer(cluster) as writer:
            writer.execute(f"INSERT INTO {table} VALUES (1)", idempotency_key=key)

    writes = [commit_transaction, ingest_rows, insert_row]
    cluster.execute(
        "CREATE SCHEMA s; CREATE TABLE s.events (id BIGINT); CREATE TABLE other (id BIGINT)"
    )
    cluster.run_cli("table", "partition", "s.events")
    for write in writes:
        write("s.events", f"before {write.__name__}")
    snapshot_id = cluster.seal()
    for write in writes:
        write("s.EVENTS", f"discarded {write.__name__}")
        write("other", f"other {write.__name__}")
    cluster.run_cli("table", "restore", "s.events", "--from", snapshot_id)
    for is_after_failover in [False, True]:
        if is_after_failover:
            fail_over(cluster)
        for write in writes:
            for table, key in [("s.events", "before"), ("other", "other"), ("s.events", "after")]:
                write(table, f"{key} {write.__name__}")
            is_known = write is ingest_rows and not is_after_failover
            error_type = Error if write is commit_transaction or is_known else OutcomeUnknownError
            with pytest.raises(error_type, match="table restore") as error:
                write("s.EVENTS", f"discarded {write.__name__}")
            failure = parse_failure(error.value if error_type is Error else error.value.__cause__)
            assert failure.reason == "key_reused"
            assert failure.outcome == ("not_applied" if is_known else "unknown")
    counts = "SELECT (SELECT count(*) FROM s.events), (SELECT count(*) FROM other)"
    assert cluster.execute(counts) == [(6, 3)]


def test_stored_write_that_is_refused_after_a_table_restore_has_an_unknown_outcome(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT); CREATE TABLE other (id BIGINT)")
    snapshot_id = cluster.seal()
    scripts = {
        "unbound": "BEGIN; CREATE TABLE staging AS SELECT 1 AS id; "
        "INSERT INTO events FROM staging; INSERT INTO other FROM staging; "
        "DROP TABLE staging; COMMIT",
        "two tables": "BEGIN; INSERT INTO events VALUES (2); INSERT INTO other VALUES (2); COMMIT",
    }
    with create_writer(cluster) as writer:
        for key, sql in scripts.items():
            writer.execute(sql, idempotency_key=key)
    cluster.run_cli("table", "restore", "other", "--from", snapshot_id)
    for key, sql in scripts.items():
        for headers in [{}, {"idempotency_key_age": "1"}]:
            reply = post_sql(cluster, sql, idempotency_key=key, **headers)
            codes = reply["reason"], reply["outcome"], reply["key_state"]
            assert codes == ("key_reused", "unknown", None)
        with create_writer(cluster) as writer, pytest.raises(OutcomeUnknownError) as error:
            writer.execute(sql, idempotency_key=key)
        assert error.value.reason == "key_reused"
    assert cluster.execute("FROM events ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("history", ["namesake", "two restores", "rename"])
def test_ingest_that_has_survived_a_table_restore_is_not_reported_as_discarded(cluster, history):
    cluster.execute("CREATE SCHEMA s; CREATE TABLE s.t (id BIGINT); CREATE TABLE t (id BIGINT)")
    first_id, rows = cluster.seal(), pa.table({"id": [1]})
    with create_writer(cluster) as writer:
        writer.ingest("t", rows, idempotency_key="stored")
        second_id = cluster.seal()
        if history == "rename":
            cluster.execute("ALTER TABLE t RENAME TO kept")
        table = "s.t" if history == "namesake" else "t"
        cluster.run_cli("table", "restore", table, "--from", first_id)
        if history == "rename":
            cluster.execute("DROP TABLE t", "ALTER TABLE kept RENAME TO t")
        elif history == "two restores":
            cluster.run_cli("table", "restore", table, "--from", second_id)
        with pytest.raises(OutcomeUnknownError):
            writer.ingest("t", rows, idempotency_key="stored")
    assert cluster.execute("FROM t") == [(1,)]
