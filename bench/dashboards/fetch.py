"""Times a large result over Flight SQL and a cached answer over HTTP, from a query service.

Without --flight-uri, it starts a cluster. Otherwise the token is in PAGELAYER_TOKEN.
"""

import argparse
import contextlib
import json
import os
import time
from pathlib import Path

import psutil
import pyarrow.compute as pc

from bench.freight import clients
from bench.freight.service import Query, connect_http
from bench.freight.systems import GatewaySink
from bench.freight.workload import Workload, get_shipment
from bench.measure import summarize_latencies, time_call
from harness import Cluster
from harness.endpoints import connect_flight

REPEAT_COUNT = 3
CACHED_SQL = "SELECT * FROM shipments WHERE shipment_id = 1"


def measure_service(arguments: argparse.Namespace, token: str) -> None:
    options, row_count = {}, arguments.rows
    if arguments.ca_file:
        options["adbc.flight.sql.client_option.tls_root_certs"] = arguments.ca_file.read_text()
    with (
        connect_flight(arguments.flight_uri, token, options=options) as connection,
        connection.cursor() as cursor,
    ):
        # The first repetition fills the mount's cache.
        for index in range(1 + REPEAT_COUNT):
            started_at, initial_bytes = time.perf_counter(), psutil.net_io_counters(True)
            cursor.execute(f"FROM events_000 WHERE event_id < {row_count}")
            table = cursor.fetch_arrow_table()
            seconds = time.perf_counter() - started_at
            received_bytes = max(
                counters.bytes_recv - initial_bytes[name].bytes_recv
                for name, counters in psutil.net_io_counters(True).items()
                if name in initial_bytes
            )
            assert pc.sum(table["event_id"]).as_py() == row_count * (row_count - 1) // 2
            run_query = connect_http(arguments.http_uri, token, arguments.ca_file)

            def check_cached_answer(run_query: Query = run_query) -> None:
                assert run_query(CACHED_SQL)[0] == [get_shipment(1)]

            report = {
                "fetch_seconds": round(seconds, 2),
                "arrow_mb_per_second": round(table.nbytes / seconds / 1e6),
                "link_mb_per_second": round(received_bytes / seconds / 1e6),
                "cached_answer": summarize_latencies(
                    time_call(check_cached_answer) for _ in range(arguments.requests)
                ),
            }
            if index > 0:
                print(json.dumps(report), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--requests", type=int, default=1000, help="for the cached answer")
    parser.add_argument("--flight-uri")
    parser.add_argument("--http-uri")
    parser.add_argument("--ca-file", type=Path)
    arguments = parser.parse_args()
    token = os.environ.get("PAGELAYER_TOKEN", "")
    with contextlib.ExitStack() as stack:
        if not arguments.flight_uri:
            cluster = stack.enter_context(Cluster(database="freight"))
            workload = Workload(job_count=1, rows_per_second=arguments.rows, history_seconds=1)
            clients.create_tables(GatewaySink(cluster.endpoints), workload)
            cluster.seal()
            service, token = cluster.description["query_services"][0], cluster.endpoints.token
            arguments.flight_uri, arguments.http_uri = service["flight_uri"], service["http_uri"]
        measure_service(arguments, token)
