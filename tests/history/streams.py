"""Readers of results that stream while their query runs, and their checker."""

import contextlib
import http.client
import random
import time
import types
import urllib.parse
from typing import NamedTuple

import psycopg
import pyarrow as pa
import pyarrow.compute as pc

from harness.endpoints import connect_flight
from harness.query import QueryClient
from tests.history import query_clients
from tests.history.records import Fault
from tests.history.sessions import OPTIONS, open_cursor

# A gateway replies once it has 16 MiB, a quarter of this result.
GATEWAY_ROW_COUNT = 4_000_000
# Within the size of a result that a query service caches.
SERVICE_ROW_COUNT = 200_000
PAUSE_COUNT = 10
PAUSE_MILLISECONDS = 100
# Half of the queries get a statement timeout in this range, which ends them while they stream.
SHORT_TIMEOUT_MILLISECONDS = (600, 1200)
LONG_TIMEOUT_MILLISECONDS = 60_000
# After a fault, the gateways may refuse queries for this long.
FAILOVER_SECONDS = 20
ERRORS = (*query_clients.ERRORS, pa.ArrowException)


class StreamedResult(NamedTuple):
    server: str
    protocol: str
    expected_row_count: int
    # The rest describes what arrived before the end of the result, or before `error`.
    row_count: int
    is_in_order: bool
    # More than one means that the rows come from different executions.
    move_counts: set[int]
    error: str | None
    timeout_ms: int
    started_at: float
    finished_at: float
    # Whether `read_complete_gateway_streams` sent it.
    is_repeated: bool = False


def format_query(row_count, is_slow):
    """A query service caches the result unless `is_slow`."""
    is_paused = f"range % {row_count // PAUSE_COUNT} = 0"
    pause = f"CASE WHEN {is_paused} THEN sleep_ms({PAUSE_MILLISECONDS}) END IS NULL"
    return (
        "SELECT range AS row_index, (SELECT count(*) FROM moves) AS move_count "
        f"FROM range({row_count}) WHERE {pause if is_slow else 'true'}"
    )


def fetch_over_http(uri, token, sql, timeout_ms):
    headers = {
        "authorization": f"Bearer {token}",
        "accept": "application/vnd.apache.arrow.stream",
        "statement-timeout": f"{timeout_ms}ms",
    }
    address = urllib.parse.urlsplit(uri).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("POST", "/v1/sql", sql, headers)
        response = connection.getresponse()
        if response.status != 200:
            raise OSError(f"status {response.status}: {response.read()}")
        yield from pa.ipc.open_stream(response)


def fetch_over_flight(uri, token, sql, timeout_ms):
    options = {**OPTIONS, "adbc.flight.sql.rpc.call_header.statement-timeout": f"{timeout_ms}ms"}
    with connect_flight(uri, token, True, options) as connection, open_cursor(connection) as cursor:
        cursor.execute(sql)
        yield from cursor.fetch_record_batch()


def fetch_over_postgres(uri, token, sql, timeout_ms):
    with psycopg.connect(uri, password=token, autocommit=True) as connection:
        connection.execute(f"SET statement_timeout = {timeout_ms}")
        rows = connection.execute(sql).fetchall()
    yield pa.record_batch([[row[index] for row in rows] for index in (0, 1)], ["0", "1"])


FETCH_FUNCTIONS = {
    "http": fetch_over_http,
    "flight": fetch_over_flight,
    "postgres": fetch_over_postgres,
}
SOURCES = {
    ("gateway", "http"),
    ("gateway", "flight"),
    *(("query", name) for name in FETCH_FUNCTIONS),
}


def draw_timeout_ms(generator):
    short_timeout_ms = generator.randint(*SHORT_TIMEOUT_MILLISECONDS)
    return generator.choice([short_timeout_ms, LONG_TIMEOUT_MILLISECONDS])


def read_result(server, protocol, uri, token, timeout_ms, is_slow=True):
    expected_row_count = GATEWAY_ROW_COUNT if server == "gateway" else SERVICE_ROW_COUNT
    row_count, is_in_order, move_counts, error = 0, True, set(), None
    started_at = time.time()
    try:
        sql = format_query(expected_row_count, is_slow)
        for batch in FETCH_FUNCTIONS[protocol](uri, token, sql, timeout_ms):
            expected_indexes = pa.arange(row_count, row_count + len(batch))
            is_in_order &= not len(batch) or batch.column(0).equals(expected_indexes)
            move_counts.update(pc.unique(batch.column(1)).to_pylist())
            row_count += len(batch)
    except ERRORS as cause:
        error = repr(cause)[:300]
    outcome = (row_count, is_in_order, move_counts, error)
    return StreamedResult(
        server, protocol, expected_row_count, *outcome, timeout_ms, started_at, time.time()
    )


def list_gateway_uris(endpoints):
    return [("http", endpoints.http_uris), ("flight", endpoints.flight_uris)]


def read_gateway_streams(emit, period, endpoints, seed):
    """Half of the requests go to the standby, which forwards the stream."""
    generator = random.Random(f"{seed}-gateway-streams")
    while time.time() < period.end_time:
        for protocol, uris in list_gateway_uris(endpoints):
            uri = generator.choice(uris)
            emit(read_result("gateway", protocol, uri, endpoints.token, draw_timeout_ms(generator)))
            time.sleep(generator.uniform(0, 3))


def read_complete_gateway_streams(emit, period, endpoints):
    """Repeats a query without a short timeout until each protocol has a complete result.

    In a short round, `read_gateway_streams` may draw only one such query, which a fault can end.
    """
    completed_protocols = set()
    for index, _ in enumerate(period.iterate_schedule(interval_seconds=1)):
        for protocol, uris in list_gateway_uris(endpoints):
            if protocol not in completed_protocols:
                uri, token = uris[index % len(uris)], endpoints.token
                result = read_result("gateway", protocol, uri, token, LONG_TIMEOUT_MILLISECONDS)
                emit(result._replace(is_repeated=True))
                if not result.error:
                    completed_protocols.add(protocol)


def read_service_streams(emit, period, description, seed, index):
    generator = random.Random(f"{seed}-service-streams-{index}")
    client = QueryClient(types.SimpleNamespace(description=description), index)
    while time.time() < period.end_time:
        for protocol in FETCH_FUNCTIONS:
            uri = client.service[f"{protocol}_uri"]
            is_slow, timeout_ms = generator.random() < 0.7, draw_timeout_ms(generator)
            emit(read_result("query", protocol, uri, client.token, timeout_ms, is_slow))
            time.sleep(0.2)


def check_streams(history):
    """A result is a prefix of one execution's rows, and it has them all or ends with an error."""
    results = history.select(StreamedResult)
    for result in results:
        if not result.is_in_order or len(result.move_counts) > 1:
            yield f"{result} is not a prefix of one execution's rows"
        elif not result.error and result.row_count != result.expected_row_count:
            yield f"{result} is incomplete, but has no error"
    completed_sources = {(result.server, result.protocol) for result in results if not result.error}
    for server, protocol in sorted(SOURCES - completed_sources):
        yield f"no result of a {server} over {protocol} was complete"
    # A repeated query may stand in for the drawn ones only if faults or timeouts have ended those.
    drawn_results = [result for result in results if not result.is_repeated]
    completed_sources = {result[:2] for result in drawn_results if not result.error}
    for result in drawn_results:
        if (
            result[:2] not in completed_sources
            and result.timeout_ms == LONG_TIMEOUT_MILLISECONDS
            and not any(can_interrupt_gateway(fault, result) for fault in history.select(Fault))
        ):
            yield f"{result} failed without a fault"


def can_interrupt_gateway(fault, result):
    return (
        not all(name.startswith(("mount", "query")) for name in fault.targets)
        and fault.started_at < result.finished_at
        and result.started_at < fault.ended_at + FAILOVER_SECONDS
    )
