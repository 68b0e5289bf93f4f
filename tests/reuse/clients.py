"""One session of a query service for each protocol, with a common interface."""

import datetime
import http.client
import json
import re
import urllib.parse

import adbc_driver_manager
import psycopg
import pyarrow as pa
from psycopg.types.numeric import Int8

from harness.query import SESSION_HEADER, QueryClient
from tests.reuse.results import Result, convert_table, find_difference

BOUND = r"(?:TIMESTAMP )?'[-\d]+ [:.\d]+'|\$\d+"
COARSE_COMPARISON = re.compile(
    rf"\btime_m?s (?:[<>=]+|BETWEEN (?:{BOUND}) AND) (?:{BOUND})|(?:{BOUND}) [<>=]+ time_m?s\b"
)


class Session:
    def __init__(self, cluster, settings=None, token=None, service_index=0):
        self.connect(QueryClient(cluster, service_index, token, has_session=True))
        self.settings, self.snapshot = {}, "latest"
        for name, value in (settings or {}).items():
            self.change_setting(name, value)

    def change_setting(self, name, value):
        self.execute(f"SET {name} = '{value}'")
        self.settings[name] = value

    def select_snapshot(self, snapshot):
        if snapshot != self.snapshot:
            self.execute(f"SET snapshot = '{snapshot}'")
            self.snapshot = snapshot

    def translate_sql(self, sql):
        """Returns the SQL that has the same meaning in embedded DuckDB."""
        return sql

    def adapt_parameters(self, parameters):
        """Returns the values that the protocol can send."""
        return parameters

    def compare_results(self, reference, expected, actual, is_ordered):
        return find_difference(expected, actual, is_ordered)

    def close(self):
        self.connection.close()


class HttpSession(Session):
    def connect(self, client):
        address = urllib.parse.urlsplit(client.service["http_uri"]).netloc
        self.connection = http.client.HTTPConnection(address, timeout=120)
        self.headers = client.headers | {
            "content-type": "application/json",
            "accept": "application/vnd.apache.arrow.stream",
            "connection": "close",
        }

    def adapt_parameters(self, parameters):
        return [str(item) if isinstance(item, datetime.date) else item for item in parameters]

    def send_request(self, sql, parameters=()):
        body = json.dumps({"sql": sql, "parameters": parameters}).encode()
        self.connection.request("POST", "/v1/sql", body, self.headers)
        response = self.connection.getresponse()
        if session := response.getheader(SESSION_HEADER):
            self.headers[SESSION_HEADER] = session
        return response, response.read()

    def execute(self, sql):
        response, body = self.send_request(sql)
        assert response.status == 200, body

    def run_query(self, sql, parameters=()):
        response, body = self.send_request(sql, parameters)
        if response.status != 200:
            return Result(error=json.loads(body)["error"])
        table = pa.ipc.open_stream(body).read_all()
        return convert_table(table, execution=response.getheader("pagelayer-execution"))


class FlightSession(Session):
    def connect(self, client):
        self.connection = client.connect_flight()
        # The driver collects its garbage whenever a cursor is closed.
        self.cursor = self.connection.cursor()

    def execute(self, sql, parameters=()):
        self.cursor.execute(sql, parameters or None)
        return self.cursor.fetch_arrow_table()

    def close(self):
        self.cursor.close()
        super().close()

    def run_query(self, sql, parameters=()):
        try:
            table = self.execute(sql, parameters)
        except adbc_driver_manager.Error as error:
            # The cursor would not prepare the same text again.
            self.cursor.close()
            self.cursor = self.connection.cursor()
            return Result(error=str(error))
        execution = self.execute("SHOW pagelayer.last_query")[0][0].as_py()
        return convert_table(table, execution=execution)


class PostgresSession(Session):
    """Its results have text values, and PostgreSQL's types."""

    def connect(self, client):
        uri = client.get_postgres_uri()
        self.connection = psycopg.connect(uri, autocommit=True, cursor_factory=psycopg.RawCursor)
        self.postgres_types = {}

    def execute(self, sql):
        return self.connection.execute(sql)

    def run_query(self, sql, parameters=()):
        values = [Int8(item) if type(item) is int else item for item in parameters]
        try:
            # A prepared statement fails after a change of its result's types.
            cursor = self.connection.execute(sql, values, prepare=False)
        except psycopg.DatabaseError as error:
            return Result(error=str(error))
        reply, columns = cursor.pgresult, cursor.description
        rows = [
            tuple(reply.get_value(row_index, index) for index in range(reply.nfields))
            for row_index in range(reply.ntuples)
        ]
        names, types = [item.name for item in columns], [item.type_display for item in columns]
        (execution,) = self.execute("SHOW pagelayer.last_query").fetchone()
        return Result(names, types, rows, execution=execution)

    def translate_sql(self, sql):
        """Unlike DuckDB, the port does not round a string to its column's precision."""
        return COARSE_COMPARISON.sub(
            lambda match: re.sub(BOUND, r"(\g<0>)::TIMESTAMP", match[0]), sql
        )

    def get_postgres_type(self, duckdb_type):
        if duckdb_type not in self.postgres_types:
            # A query with random() is never rewritten.
            cursor = self.execute(f"SELECT NULL::{duckdb_type}, random()")
            self.postgres_types[duckdb_type] = cursor.description[0].type_display
        return self.postgres_types[duckdb_type]

    def compare_results(self, reference, expected, actual, is_ordered):
        if actual.types == list(map(self.get_postgres_type, expected.duckdb_types)):
            rows = reference.parse_rows(actual.rows, expected.duckdb_types)
            actual = Result(actual.names, expected.types, rows, actual.error)
        return find_difference(expected, actual, is_ordered)


SESSION_CLASSES = [HttpSession, FlightSession, PostgresSession]
