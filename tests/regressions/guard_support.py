"""Limited tokens and imported files, for the tests of the statement guard."""

import dataclasses
import json

from adbc_driver_manager import Error

from harness import run_python, wait_until
from tests.test_query_access import create_token

DENIAL = "is limited to"
EMBEDDED_CONFIG = {"async_threads": 0, "autoinstall_known_extensions": False}
CREATE_OLD_FILE = """
import duckdb, json, sys
connection = duckdb.connect(sys.argv[1])
connection.execute(sys.argv[2])
for name, query in json.loads(sys.argv[3]).items():
    connection.sql(query).create_view(name)
connection.execute(sys.argv[4])
connection.close()
"""


def execute(connection, sql, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        return cursor.fetchall()


def create_limited_token(cluster, name, pattern):
    """Returns a writer's token that the query service accepts."""
    return create_token(cluster, name, "--role", "writer", "--allow", pattern)


def connect_gateway(cluster, token, autocommit=True):
    endpoints = dataclasses.replace(cluster.endpoints, token=token)
    index = cluster.get_active_gateway_index()

    def is_accepted():
        try:
            with endpoints.connect_writer(index) as connection:
                return execute(connection, "SELECT 1")
        except Error:
            return False

    wait_until(is_accepted, "the gateway knows the token")
    return endpoints.connect_writer(index, autocommit)


def import_relation_views(cluster, directory, setup_sql, queries, final_sql="SELECT 1"):
    """Imports a file in which DuckDB 1.5 has made a view without SQL text of each of `queries`."""
    path = directory / "source.duckdb"
    arguments = [path, setup_sql, json.dumps(queries), final_sql]
    run_python(CREATE_OLD_FILE, *arguments, duckdb_version="1.5.6")
    cluster.run_cli("import", path)
    cluster.seal()


def fail_over(cluster):
    """Kills the active gateway, and waits until another one answers."""
    cluster.kill_process(cluster.get_active_gateway())

    def is_answering():
        try:
            return cluster.execute("SELECT 1")
        except Error:
            return False

    wait_until(is_answering, "a gateway answers")
