"""Runs a query on each engine that pagelayer opens, for the tests of DuckDB's planner faults."""

from pagelayer import Reader

from harness.query import QueryClient

SERVERS = ["gateway", "query_service"]


def connect_server(cluster, server):
    if server == "gateway":
        return cluster.connect_writer()
    return QueryClient(cluster).connect_flight()


def query_reader(cluster, sql):
    endpoints = cluster.endpoints
    with Reader(endpoints.mounts[0], endpoints.database, cluster.seal()) as reader:
        return reader.execute(sql).fetchall()
