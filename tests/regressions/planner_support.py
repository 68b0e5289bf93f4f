"""Runs a query on each engine that pagelayer opens, for the tests of DuckDB's planner faults."""

import contextlib
import functools

from pagelayer import Reader, SharedReader
from pagelayer.sqlalchemy import create_engine

from harness.query import QueryClient
from tests.regressions.guard_support import execute

SERVERS = ["gateway", "query_service"]
READERS = ["reader", "shared_reader", "sqlalchemy"]
# The value of `disabled_optimizers` that the manual names for a stock connection.
PUSHDOWN_OPTIMIZERS = (
    "filter_pushdown,cte_filter_pusher,statistics_propagation,partitioned_execution"
)


def connect_server(cluster, server):
    if server == "gateway":
        return cluster.connect_writer()
    return QueryClient(cluster).connect_flight()


@contextlib.contextmanager
def open_reader(cluster, kind, **config):
    """Yields a function that returns the rows of a statement."""
    arguments = cluster.endpoints.mounts[0], cluster.endpoints.database
    config = {"threads": 2, **config}
    with contextlib.ExitStack() as stack:
        if kind == "sqlalchemy":
            engine = create_engine(*arguments, cluster.seal(), config)
            stack.callback(engine.dispose)
            connection = stack.enter_context(engine.connect())
            yield lambda sql, parameters=(): [
                tuple(row) for row in connection.exec_driver_sql(sql, tuple(parameters or ()))
            ]
            return
        if kind in ("reader", "stock"):
            reader = stack.enter_context(Reader(*arguments, cluster.seal(), config))
        else:
            shared = stack.enter_context(SharedReader(*arguments, config))
            reader = stack.enter_context(shared.connect(cluster.seal()))
        target = reader.connection if kind == "stock" else reader
        yield lambda sql, parameters=None: target.execute(sql, parameters).fetchall()


@contextlib.contextmanager
def open_engine(cluster, kind, **config):
    """As `open_reader`, and also for a server."""
    if kind in SERVERS:
        with connect_server(cluster, kind) as connection:
            yield functools.partial(execute, connection)
    else:
        with open_reader(cluster, kind, **config) as query:
            yield query
