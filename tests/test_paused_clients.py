"""A client that stops reading or sending for a while keeps its connection."""

import contextlib
import http.client
import os
import signal
import subprocess
import sys
import time
import urllib.parse

# Above the 15 s after which a silent peer inside the cluster counts as dead.
PAUSE_SECONDS = 20
ROW_COUNT = 3_000_000
FLIGHT_CLIENT = """
import os, signal, sys
import pyarrow as pa
from adbc_driver_flightsql import dbapi

uri, token, direction = sys.argv[1:]
options = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}

def generate_batches():
    yield pa.record_batch({"id": [1]})
    os.kill(os.getpid(), signal.SIGSTOP)
    yield pa.record_batch({"id": [2]})

with dbapi.connect(uri, options, autocommit=True) as connection, connection.cursor() as cursor:
    if direction == "upload":
        schema = pa.schema({"id": pa.int64()})
        batches = pa.RecordBatchReader.from_batches(schema, generate_batches())
        print(cursor.adbc_ingest("uploaded", batches))
    else:
        cursor.execute("FROM hashes")
        reader = cursor.fetch_record_batch()
        row_count = reader.read_next_batch().num_rows
        os.kill(os.getpid(), signal.SIGSTOP)
        print(row_count + reader.read_all().num_rows)
"""


def test_downloads_results_and_uploads_survive_a_pause(cluster):
    cluster.execute(f"CREATE TABLE hashes AS SELECT md5(i::VARCHAR) FROM range({ROW_COUNT}) t(i)")
    snapshot_id = cluster.seal()
    endpoints = cluster.endpoints
    with contextlib.ExitStack() as stack:
        clients = []
        for direction in ["download", "upload"]:
            arguments = [FLIGHT_CLIENT, endpoints.flight_uris[0], endpoints.token, direction]
            client = subprocess.Popen([sys.executable, "-c", *arguments], stdout=subprocess.PIPE)
            stack.enter_context(client)
            stack.callback(client.kill)
            assert os.WIFSTOPPED(os.waitpid(client.pid, os.WUNTRACED)[1])
            clients.append(client)
        connection = http.client.HTTPConnection(
            urllib.parse.urlsplit(endpoints.http_uris[0]).netloc
        )
        stack.callback(connection.close)
        path = f"/v1/files/freight/snapshots/{snapshot_id}/freight.duckdb"
        connection.request("GET", path, headers={"Authorization": f"Bearer {endpoints.token}"})
        response = connection.getresponse()
        time.sleep(PAUSE_SECONDS)

        assert response.read() == endpoints.get_database_path(snapshot_id).read_bytes()
        for client, expected_row_count in zip(clients, [ROW_COUNT, 2], strict=True):
            client.send_signal(signal.SIGCONT)
            assert int(client.stdout.read()) == expected_row_count
