"""With autocommit off, no lost connection makes the ADBC driver's writes commit by themselves."""

import contextlib
import socket
import socketserver
import struct
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor, wait

import adbc_driver_manager
import pyarrow as pa
import pytest
from pyarrow import flight

from harness import wait_until
from harness.endpoints import connect_flight

ROWS = pa.table({"id": [1]})
HTTP2_PREFACE_BYTES = 24
HEADERS_FRAME, GOAWAY_FRAME = 1, 7


class RefusingProxy(socketserver.ThreadingTCPServer):
    """A TCP proxy that answers a call with GOAWAY when `should_refuse()` is true."""

    daemon_threads = True

    def __init__(self, uri):
        super().__init__(("127.0.0.1", 0), None)
        self.gateway_address = ("127.0.0.1", urllib.parse.urlsplit(uri).port)
        self.uri = f"grpc://127.0.0.1:{self.server_address[1]}"
        self.should_refuse = lambda: False
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        with socket.create_connection(self.gateway_address) as gateway:
            for connection in [client, gateway]:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=copy_bytes, args=(gateway, client))
            replies.start()
            with contextlib.suppress(OSError), client.makefile("rb") as reader:
                gateway.sendall(reader.read(HTTP2_PREFACE_BYTES))
                while header := reader.read(9):
                    payload = reader.read(int.from_bytes(header[:3]))
                    if header[3] == HEADERS_FRAME and self.should_refuse():
                        last_stream_id = max(int.from_bytes(header[5:]) - 2, 0)
                        client.sendall(
                            struct.pack(">xHBxIII", 8, GOAWAY_FRAME, 0, last_stream_id, 0)
                        )
                        reader.read()
                        break
                    gateway.sendall(header + payload)
            with contextlib.suppress(OSError):
                gateway.shutdown(socket.SHUT_RDWR)
            replies.join()


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)


def assert_writes_are_refused(connection, table_name):
    # Its own GetSqlInfo call does not enable transactions in the driver.
    assert connection.adbc_get_info()["vendor_name"] == "pagelayer"
    with connection.cursor() as cursor:
        with pytest.raises(adbc_driver_manager.Error, match="open a new connection"):
            cursor.adbc_ingest(table_name, ROWS, mode="append")
        with pytest.raises(adbc_driver_manager.Error, match="open a new connection"):
            cursor.execute(f"INSERT INTO {table_name} VALUES (2)")


def can_reach_gateway(connection):
    try:
        return bool(connection.adbc_get_table_types())
    except adbc_driver_manager.Error:
        return False


def test_connection_opened_without_a_gateway_cannot_write(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    standby_index = 1 - cluster.get_active_gateway_index()
    cluster.kill_process(f"gateway-{standby_index}")
    with pytest.warns(Warning, match="Cannot disable autocommit"):
        connection = cluster.endpoints.connect_writer(standby_index, autocommit=False)
    with connection:
        cluster.restart_process(f"gateway-{standby_index}")
        wait_until(lambda: can_reach_gateway(connection), "the driver has reconnected")
        assert_writes_are_refused(connection, "events")
    assert cluster.execute("FROM events") == []


def test_connection_that_lost_the_capabilities_reply_cannot_write(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    endpoints = shared_cluster.endpoints
    with RefusingProxy(endpoints.flight_uris[0]) as proxy:
        # GetFlightInfo passes, and no DoGet does.
        decisions = iter([False])
        proxy.should_refuse = lambda: next(decisions, True)
        with pytest.warns(Warning, match="Cannot disable autocommit"):
            connection = connect_flight(proxy.uri, endpoints.token, autocommit=False)
        with connection:
            proxy.should_refuse = lambda: False
            wait_until(lambda: can_reach_gateway(connection), "the driver has reconnected")
            assert_writes_are_refused(connection, table_name)
    assert shared_cluster.execute(f"FROM {table_name}") == []


def encode_field(number, value):
    """A length-delimited protobuf field of less than 16 KiB."""
    return bytes([number << 3 | 2, len(value) & 127 | 128, len(value) >> 7]) + value


def encode_command(name, body=b""):
    type_url = f"type.googleapis.com/arrow.flight.protocol.sql.{name}"
    return encode_field(1, type_url.encode()) + encode_field(2, body)


class StaleDriver:
    """The ADBC driver when it loses its header updates, as it does about 1 in 100."""

    def __init__(self, uri, token, session_id=7, client=None):
        self.client = client or flight.connect(uri)
        header = f"Bearer {token};transaction=none;session={session_id}"
        self.options = flight.FlightCallOptions(headers=[(b"authorization", header.encode())])

    def begin_transaction(self):
        [result] = self.client.do_action("BeginTransaction", self.options)
        return result.body.to_pybytes()[-8:]

    def run_query(self, transaction_id=b""):
        body = encode_field(1, b"SELECT 1") + encode_field(2, transaction_id)
        command = encode_command("CommandStatementQuery", body)
        self.client.get_flight_info(flight.FlightDescriptor.for_command(command), self.options)

    def append_rows(self, table_name):
        append_mode = bytes([1 << 3, 2, 2 << 3, 2])
        body = encode_field(1, append_mode) + encode_field(2, table_name.encode())
        command = encode_command("CommandStatementIngest", body)
        descriptor = flight.FlightDescriptor.for_command(command)
        with self.client.do_put(descriptor, ROWS.schema, self.options)[0] as writer:
            writer.write(ROWS)


def test_only_autocommit_clients_ingest_across_a_failover(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    endpoints, standby_index = cluster.endpoints, 1 - cluster.get_active_gateway_index()
    driver = StaleDriver(endpoints.flight_uris[standby_index], endpoints.token)
    driver.append_rows("events")
    driver.begin_transaction()
    with endpoints.connect_writer(standby_index) as connection, connection.cursor() as cursor:
        cluster.kill_process(cluster.get_active_gateway())
        assert cluster.execute("FROM events") == [(1,)]
        with pytest.raises(pa.ArrowException, match="roll back and start again"):
            driver.append_rows("events")
        cursor.adbc_ingest("events", pa.table({"id": [2]}), mode="append")
    assert cluster.execute("FROM events") == [(1,), (2,)]


def test_client_that_missed_a_reply_does_not_ingest_in_the_wrong_mode(shared_cluster, table_name):
    """Behind a proxy, the gateway's connection outlives the one that lost the reply."""
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    uri, token = shared_cluster.endpoints.flight_uris[0], shared_cluster.endpoints.token
    missed_begin = StaleDriver(uri, token, 8)
    missed_commit = StaleDriver(uri, token, 9, missed_begin.client)
    missed_begin.begin_transaction()
    transaction_id = missed_commit.begin_transaction()
    number = int.from_bytes(transaction_id, "little")
    header = f"Bearer {token};transaction={number};session=9"
    options = flight.FlightCallOptions(headers=[(b"authorization", header.encode())])
    body = encode_field(1, transaction_id) + bytes([2 << 3, 1])
    action = ("EndTransaction", encode_command("ActionEndTransactionRequest", body))
    list(missed_commit.client.do_action(action, options))
    missed_commit.options = options
    for driver in [missed_begin, missed_commit]:
        with pytest.raises(pa.ArrowException, match="transaction"):
            driver.append_rows(table_name)
        list(driver.client.do_action("CloseSession", driver.options))
    assert shared_cluster.execute(f"FROM {table_name}") == []


def test_outdated_header_does_not_abort_a_healthy_client(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    uri, token = shared_cluster.endpoints.flight_uris[0], shared_cluster.endpoints.token
    direct, neighbor = StaleDriver(uri, token, 10), StaleDriver(uri, token, 11)
    proxied = StaleDriver(uri, token, 12, neighbor.client)
    neighbor.run_query()
    direct.begin_transaction()
    transaction_id = proxied.begin_transaction()
    time.sleep(1.5)  # The age of a reply must not matter.
    proxied.run_query(transaction_id)
    for driver in [direct, proxied]:
        driver.append_rows(table_name)
        list(driver.client.do_action("CloseSession", driver.options))
    assert shared_cluster.execute(f"FROM {table_name}") == []


def test_statement_without_the_open_transaction_shows_a_missed_begin(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    endpoints = shared_cluster.endpoints
    driver = StaleDriver(endpoints.flight_uris[0], endpoints.token, 13)
    driver.begin_transaction()
    with pytest.raises(pa.ArrowException, match="had no effect"):
        driver.run_query()
    with pytest.raises(pa.ArrowException, match="had no effect"):
        driver.append_rows(table_name)
    list(driver.client.do_action("CloseSession", driver.options))


def test_gateway_that_is_active_again_does_not_assume_autocommit(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    first_name = cluster.get_active_gateway()
    second_name = f"gateway-{1 - cluster.get_active_gateway_index()}"
    with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
        connection.adbc_connection.set_autocommit(True)
        cluster.pause_process(first_name)
        wait_until(lambda: cluster.get_status()["active_gateway"] == second_name, "a failover")
        cluster.resume_process(first_name)
        # Until it notices the fence, it answers some calls itself.
        standby_line = f'standing by active_gateway="{second_name}"'
        wait_until(lambda: standby_line in cluster.read_log(first_name), "the first is a standby")
        wait_until(lambda: can_reach_gateway(connection), "the first gateway forwards requests")
        connection.adbc_connection.set_autocommit(False)
        cluster.kill_process(second_name)
        wait_until(lambda: cluster.get_status()["active_gateway"] == first_name, "a failback")
        wait_until(lambda: cluster.execute("FROM events") == [], "the first gateway serves")
        with pytest.raises(adbc_driver_manager.Error, match="transaction"):
            cursor.adbc_ingest("events", ROWS, mode="append")
        connection.rollback()
        cursor.adbc_ingest("events", pa.table({"id": [2]}), mode="append")
        connection.commit()
    assert cluster.execute("FROM events") == [(2,)]


def test_woken_gateway_answers_nothing_from_its_old_state(cluster):
    """The calls wait in its sockets, so it receives them before it has noticed the fence."""
    cluster.execute("CREATE TABLE events (id BIGINT)")
    first_name = cluster.get_active_gateway()

    def read_events(connection):
        with connection.cursor() as cursor:
            cursor.execute("FROM events")
            return cursor.fetchall() == [(2,)]

    def list_tables(connection):
        return "added" in str(connection.adbc_get_objects(depth="tables").read_all().to_pylist())

    def describe_table(connection):
        return connection.adbc_get_table_schema("renamed").names == ["new_name"]

    def roll_back_ingest(connection):
        connection.adbc_connection.set_autocommit(False)
        with connection.cursor() as cursor:
            cursor.adbc_ingest("events", ROWS, mode="append")
        connection.rollback()
        return True

    cluster.execute("CREATE TABLE renamed (old_name BIGINT)")
    calls = [read_events, list_tables, describe_table, roll_back_ingest] * 2
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(calls)) as executor:
        connections = [cluster.connect_writer() for _ in calls]
        for connection in connections:
            stack.enter_context(contextlib.suppress(adbc_driver_manager.Error))
            stack.enter_context(connection)
            assert can_reach_gateway(connection)
        cluster.pause_process(first_name)
        try:
            wait_until(lambda: cluster.get_active_gateway() != first_name, "a failover")
            script = "INSERT INTO events VALUES (2); CREATE TABLE added (id BIGINT)"
            cluster.execute(script, "ALTER TABLE renamed RENAME old_name TO new_name")
            futures = [executor.submit(*pair) for pair in zip(calls, connections, strict=True)]
            wait(futures, timeout=1)
        finally:
            cluster.resume_process(first_name)
        for call, future in zip(calls, futures, strict=True):
            with contextlib.suppress(adbc_driver_manager.Error, OSError):
                assert future.result(), call.__name__
    assert cluster.execute("FROM events") == [(2,)]


def create_call_options(endpoints, timeout_seconds=None):
    header = (b"authorization", f"Bearer {endpoints.token}".encode())
    return flight.FlightCallOptions(headers=[header], timeout=timeout_seconds)


def describe_query(statement):
    command = encode_command("CommandStatementQuery", encode_field(1, statement.encode()))
    return flight.FlightDescriptor.for_command(command)


class HeaderRecorder(flight.ClientMiddlewareFactory):
    """Keeps the latest value of each header and trailer in a client's replies."""

    def __init__(self):
        self.headers = {}

    def start_call(self, _info):
        middleware = HeaderMiddleware()
        middleware.headers = self.headers
        return middleware


class HeaderMiddleware(flight.ClientMiddleware):
    def received_headers(self, headers):
        self.headers.update(headers)


def test_pyarrow_client_writes_without_negotiation(shared_cluster, table_name):
    options = create_call_options(shared_cluster.endpoints)
    with flight.connect(shared_cluster.endpoints.flight_uris[0]) as client:
        for statement in [f"CREATE TABLE {table_name} AS SELECT 7 AS id", f"FROM {table_name}"]:
            info = client.get_flight_info(describe_query(statement), options)
        ticket = info.endpoints[0].ticket
        assert client.do_get(ticket, options).read_all().to_pylist() == [{"id": 7}]
        with pytest.raises(KeyError, match="can be fetched once"):
            client.do_get(ticket, options)


@pytest.mark.parametrize("gateway_index", [0, 1])
def test_driver_is_served_only_once_it_echoes_the_trailers_of_the_answer(
    shared_cluster, gateway_index
):
    endpoints = shared_cluster.endpoints
    options = create_call_options(endpoints)
    transaction_support = encode_command("CommandGetSqlInfo", encode_field(1, bytes([8])))
    user_agent = [("grpc.primary_user_agent", "ADBC Flight SQL Driver")]
    recorder = HeaderRecorder()
    with flight.connect(
        endpoints.flight_uris[gateway_index], generic_options=user_agent, middleware=[recorder]
    ) as client:
        descriptor = flight.FlightDescriptor.for_command(transaction_support)
        started_at = time.monotonic()
        for endpoint in client.get_flight_info(descriptor, options).endpoints:
            client.do_get(endpoint.ticket, options).read_all()
        # The driver has had this long to apply the first header.
        assert time.monotonic() - started_at > 1
        # A proxy may have received the answers and lost its client.
        with pytest.raises(pa.ArrowException, match="open a new connection"):
            client.get_flight_info(describe_query("SELECT 7 AS id"), options)
        header = recorder.headers["authorization"][-1]
        options = flight.FlightCallOptions(headers=[(b"authorization", header.encode())])
        info = client.get_flight_info(describe_query("SELECT 7 AS id"), options)
        assert client.do_get(info.endpoints[0].ticket, options).read_all()["id"][0].as_py() == 7


def test_failover_before_the_fetch_repeats_a_catalog_call_and_reports_a_query(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    options = create_call_options(cluster.endpoints)
    standby_uri = cluster.endpoints.flight_uris[1 - cluster.get_active_gateway_index()]
    get_tables = flight.FlightDescriptor.for_command(encode_command("CommandGetTables"))
    with flight.connect(standby_uri) as client:
        catalog_ticket, query_ticket = (
            client.get_flight_info(descriptor, options).endpoints[0].ticket
            for descriptor in [get_tables, describe_query("FROM events")]
        )
        cluster.kill_process(cluster.get_active_gateway())
        assert cluster.execute("FROM events") == []
        tables = client.do_get(catalog_ticket, options).read_all()
        assert tables["table_name"].to_pylist() == ["events"]
        with pytest.raises(flight.FlightUnavailableError, match="failed over"):
            client.do_get(query_ticket, options)
