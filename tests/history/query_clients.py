"""One client for each protocol of a query service. `query` returns a snapshot id and one row."""

import contextlib
import http.client
import re

import adbc_driver_manager
import psycopg

from harness.query import QueryClient, QueryError

ERRORS = (QueryError, OSError, http.client.HTTPException, adbc_driver_manager.Error, psycopg.Error)


class HttpClient:
    def __init__(self, cluster, index):
        self.client = QueryClient(cluster, index, has_session=True)

    def begin_transaction(self):
        self.client.send("BEGIN")

    def query(self, sql):
        reply = self.client.send(sql)
        return reply["snapshot_id"], tuple(reply["rows"][0].values())

    def close(self):
        self.client.send("ROLLBACK")


class FlightClient:
    def __init__(self, cluster, index):
        self.connection = QueryClient(cluster, index).connect_flight()

    def begin_transaction(self):
        self.connection.adbc_connection.set_autocommit(False)

    def query(self, sql):
        with self.connection.cursor() as cursor:
            # A partition is the encoded FlightInfo, whose metadata has the id.
            [partition], _ = cursor.adbc_execute_partitions(sql)
            cursor.adbc_read_partition(partition)
            return int(re.search(rb'"snapshot_id":(\d+)', partition)[1]), cursor.fetchall()[0]

    def close(self):
        self.connection.close()


class PostgresClient:
    def __init__(self, cluster, index):
        client = QueryClient(cluster, index)
        uri = client.service["postgres_uri"]
        self.connection = psycopg.connect(uri, password=client.token, autocommit=True)

    def begin_transaction(self):
        self.connection.execute("BEGIN")

    def query(self, sql):
        row = self.connection.execute(sql).fetchone()
        return int(self.connection.info.parameter_status("pagelayer.snapshot_id")), row

    def close(self):
        self.connection.close()


CLIENT_TYPES = {"http": HttpClient, "flight": FlightClient, "postgres": PostgresClient}


@contextlib.contextmanager
def connect_client(protocol, cluster, index):
    client = CLIENT_TYPES[protocol](cluster, index)
    try:
        yield client
    finally:
        with contextlib.suppress(*ERRORS):
            client.close()
