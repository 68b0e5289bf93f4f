"""Every endpoint refuses a caller with no, an unknown, a revoked or a lesser credential.

The internal methods and the HTTP routes are read from the source, so a new one is tested too, and
must be listed here unless only administrators may call it.
"""

import http.client
import re
import socket
import struct
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
import pytest
from pyarrow import flight

from harness.tools import REPOSITORY_ROOT, wait_until
from tests.conftest import create_cluster_factory

# None of these writes a page, a snapshot or the log, deletes anything, or takes part in Raft.
READER_METHODS = {
    "gateway.get_halt",
    "gateway.get_health",
    "gateway.list_dropped_indexes",
    "gateway.list_statements",
    "metadata.cancel_service_statement",
    "metadata.create_lease",
    "metadata.get_active_gateway",
    "metadata.get_format_levels",
    "metadata.get_gateway_silence",
    "metadata.get_health_reports",
    "metadata.get_latest",
    "metadata.get_lease_duration",
    "metadata.get_reports",
    "metadata.get_snapshot",
    "metadata.get_status",
    "metadata.list_gateways",
    "metadata.list_leases",
    "metadata.list_logs",
    "metadata.list_peers",
    "metadata.list_service_statements",
    "metadata.list_snapshots",
    "metadata.list_top_templates",
    "metadata.record_mount_report",
    "metadata.record_process_health",
    "metadata.record_query_service_report",
    "metadata.record_statement_report",
    "metadata.relay_cancellation",
    "metadata.release_lease",
    "metadata.renew_lease",
    "metadata.report_readiness",
    "metadata.set_peer_address",
    "metadata.update_lease",
    "metadata.watch_cancellations",
    "metadata.watch_cluster",
    "metadata.watch_database",
    "mount.get_cached_page",
    "mount.get_page",
    "mount.get_page_delta",
    "mount.ping",
    "storage.count_lost_pages",
    "storage.get_page_delta",
    "storage.get_pages",
    "storage.get_report",
    "storage.get_unpopular_page",
    "storage.inspect_log",
}
WRITER_METHODS = {"gateway.list_tables", "gateway.seal"}
QUERY_SERVICE_METHODS = {
    "metadata.announce_query_service",
    "query.cancel",
    "query.check_health",
    "query.get_partials",
    "query.poll",
    "query.register_holder",
    "query.run",
}
PERMITTED_METHODS = {
    "reader": READER_METHODS,
    "writer": READER_METHODS | WRITER_METHODS,
    "query": READER_METHODS | QUERY_SERVICE_METHODS,
}

# The least role of each route. The public ones hold no data of the cluster.
GATEWAY_ROUTES = {
    "/v1/sql": "writer",
    "/v1/load": "writer",
    "/v1/session": "writer",
    "/v1/snapshot": "writer",
    "/v1/files/{*path}": "reader",
}
MONITORING_ROUTES = {"/metrics": "reader", "/metrics/problems": "reader", "/status.json": "reader"}
PUBLIC_ROUTES = {
    "/",
    "/health",
    "/ready",
    "/status.css",
    "/status.js",
    "/charts.js",
    "/elements.js",
}

DESCRIPTOR = flight.FlightDescriptor.for_command(b"")
FLIGHT_CALLS = {
    "DoAction": lambda client, options: list(client.do_action("BeginTransaction", options)),
    "DoExchange": lambda client, options: client.do_exchange(DESCRIPTOR, options)[1].read_all(),
    "DoGet": lambda client, options: client.do_get(flight.Ticket(b""), options).read_all(),
    "DoPut": lambda client, options: client.do_put(DESCRIPTOR, pa.schema([]), options)[0].close(),
    "GetFlightInfo": lambda client, options: client.get_flight_info(DESCRIPTOR, options),
    "GetSchema": lambda client, options: client.get_schema(DESCRIPTOR, options),
    "Handshake": lambda client, options: client.authenticate_basic_token("", "", options),
    "ListActions": lambda client, options: client.list_actions(options),
    "ListFlights": lambda client, options: list(client.list_flights(options=options)),
}


def search_sources(pattern):
    paths = REPOSITORY_ROOT.glob("crates/*/src/**/*.rs")
    text = "".join(path.read_text() for path in paths if "crates/simulation" not in str(path))
    return set(re.findall(pattern, re.sub(r"^\s*//.*", "", text, flags=re.MULTILINE)))


def list_internal_methods():
    metadata_names = search_sources(r'define_metadata_request!\([^"]*"(\w+)"')
    other_methods = search_sources(r'(?:define_request!\([^"$]*|const METHOD: [^"$]*)"(\w+\.\w+)"')
    return other_methods | {f"metadata.{name}" for name in metadata_names}


def encode_string(text):
    assert len(text) < 128
    return bytes([len(text)]) + text.encode()


class InternalConnection:
    """A client of the internal protocol that sends empty requests."""

    def __init__(self, address, cluster_id, token):
        host, _, port = address.rpartition(":")
        self.file = socket.create_connection((host, int(port)), timeout=60).makefile("rwb")
        reply = self.exchange_frames(b"\x01", encode_string(cluster_id) + encode_string(token))
        self.refusal = None if reply == b"\x00" else reply

    def exchange_frames(self, header, body):
        self.file.write(struct.pack("<II", len(header), len(body)) + header + body)
        self.file.flush()
        header_length, body_length = struct.unpack("<II", self.file.read(8))
        return self.file.read(header_length + body_length)[:header_length]

    def call_method(self, method):
        """Returns the reply's header, which holds the text of an error."""
        return self.exchange_frames(b"\x00" + encode_string(method), b"")


class Credentials:
    """A cluster's tokens, and connections that were opened before their token was revoked."""

    def __init__(self, cluster):
        directory = Path(cluster.description["config"]).parent
        configs = {path.stem: tomllib.loads(path.read_text()) for path in directory.glob("*.toml")}
        self.cluster, self.cluster_id = cluster, configs["server"]["cluster_id"]
        self.addresses = [node["address"] for node in configs["server"]["metadata_nodes"]]
        for process in cluster.description["processes"]:
            if "--listen" in (command := process["command"]):
                self.addresses.append(command[command.index("--listen") + 1])
        created = cluster.run_cli_json("token", "create", "former", "--role", "administrator")
        self.tokens = {role: config["token"] for role, config in configs.items()}
        self.tokens |= {"none": "", "unknown": "0" * 64, "revoked": created["token"]}
        self.wait_for_servers(lambda refusal: refusal is None)
        self.revoked_connections = self.connect_to_servers("revoked")
        cluster.run_cli("token", "revoke", "former")
        self.wait_for_servers(lambda refusal: refusal is not None)

    def connect_to_servers(self, credential):
        token = self.tokens[credential]
        return [InternalConnection(address, self.cluster_id, token) for address in self.addresses]

    def wait_for_servers(self, is_expected):
        wait_until(
            lambda: all(is_expected(each.refusal) for each in self.connect_to_servers("revoked")),
            "every server knows the token's state",
        )


@pytest.fixture(scope="module")
def credentials():
    with create_cluster_factory() as start:
        yield Credentials(start())


def test_internal_ports_refuse_invalid_tokens(credentials):
    assert len(credentials.addresses) == len(credentials.cluster.get_process_names())
    for credential, reason in [
        ("none", b"unknown token"),
        ("unknown", b"unknown token"),
        ("revoked", b"is revoked"),
    ]:
        for connection in credentials.connect_to_servers(credential):
            assert reason in connection.refusal
            assert connection.file.read() == b""


@pytest.mark.parametrize("credential", ["revoked", *PERMITTED_METHODS])
def test_every_internal_method_refuses_revoked_and_lesser_tokens(credentials, credential):
    methods = list_internal_methods()
    assert methods > PERMITTED_METHODS["writer"] | {"raft.vote", "storage.put_pages"}
    if credential == "revoked":
        connections, reason = credentials.revoked_connections, b"is revoked"
    else:
        connections, reason = credentials.connect_to_servers(credential), b"has the role"
    for method in methods - PERMITTED_METHODS.get(credential, set()):
        replies = [connection.call_method(method) for connection in connections]
        replies = [reply for reply in replies if b"has no method" not in reply]
        assert replies, f"no server has {method}"
        assert all(reason in reply for reply in replies), (method, replies)


def request_status(uri, method, route, token):
    connection = http.client.HTTPConnection(urlsplit(uri).netloc, timeout=60)
    path = route.replace("{*path}", "freight/latest/freight.duckdb")
    connection.request(method, path, headers={"authorization": f"Bearer {token}"} if token else {})
    return connection.getresponse().status


def test_every_http_route_refuses_invalid_and_lesser_tokens(credentials):
    listed_routes = {*GATEWAY_ROUTES, *MONITORING_ROUTES, *PUBLIC_ROUTES}
    assert search_sources(r'\.route\(\s*"([^"]+)"') == listed_routes
    description = credentials.cluster.description
    servers = [(gateway["http_uri"], GATEWAY_ROUTES) for gateway in description["gateways"]]
    servers += [(process["metrics_uri"], MONITORING_ROUTES) for process in description["processes"]]
    for uri, routes in servers:
        for route, role in routes.items():
            expected_statuses = {"none": 401, "unknown": 401, "revoked": 401}
            expected_statuses |= {"reader": 403} if role == "writer" else {}
            for method in ["GET", "HEAD"] + ["POST", "PUT"] * (role == "writer"):
                statuses = {
                    name: request_status(uri, method, route, credentials.tokens[name])
                    for name in expected_statuses
                }
                assert statuses == expected_statuses, (uri, method, route)
            assert request_status(uri, "GET", route, credentials.tokens[role]) not in (401, 403)


@pytest.mark.parametrize("credential", ["none", "unknown", "revoked", "reader"])
def test_every_flight_call_refuses_invalid_and_lesser_tokens(credentials, credential):
    token = credentials.tokens[credential]
    headers = [(b"authorization", f"Bearer {token}".encode())] if token else []
    options = flight.FlightCallOptions(headers=headers, timeout=60)
    expected_status = "unauthorized" if credential == "reader" else "unauthenticated"
    for uri in credentials.cluster.endpoints.flight_uris:
        with flight.connect(uri) as client:
            for call in FLIGHT_CALLS.values():
                with pytest.raises((flight.FlightError, OSError), match=expected_status):
                    call(client, options)
