"""Runs generated queries on a query service and on PostgreSQL, and compares the results."""

import contextlib
import datetime as dt
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from random import Random

import psycopg

from harness.query import QueryClient

from .cases import ZONES, Case, Table
from .drivers import DRIVERS, RefusalError, SqlAlchemy

MAX_REFUSED_FRACTION = 0.05


@dataclass
class Report:
    """The counts and the refusals are by driver. They omit the queries that PostgreSQL refuses."""

    query_counts: Counter = field(default_factory=Counter)
    refusals: defaultdict = field(default_factory=lambda: defaultdict(list))
    differences: list = field(default_factory=list)

    def check_limits(self):
        assert not self.differences, "\n".join(self.differences[:5])
        for name in DRIVERS:
            refusals = self.refusals[name]
            assert len(refusals) / self.query_counts[name] <= MAX_REFUSED_FRACTION, refusals[:5]


def is_same_value(expected, actual, column_name):
    if isinstance(expected, list) and isinstance(actual, list):
        return len(expected) == len(actual) and all(
            is_same_value(*pair, column_name) for pair in zip(expected, actual, strict=True)
        )
    if isinstance(expected, dt.datetime):
        # Also compares the UTC offsets.
        return str(expected) == str(actual)
    if column_name == "quotient" and None not in (expected, actual):
        # DuckDB's `/` returns DOUBLE.
        return math.isclose(expected, actual, rel_tol=1e-14)
    return expected == actual


def find_difference(expected_result, actual_result):
    (names, expected_rows), (actual_names, actual_rows) = expected_result, actual_result
    if (names, len(expected_rows)) != (actual_names, len(actual_rows)):
        return (
            f"{len(actual_rows)} rows of {actual_names}, expected {len(expected_rows)} of {names}"
        )
    for rows in zip(expected_rows, actual_rows, strict=True):
        for name, expected, actual in zip(names, *rows, strict=True):
            if not is_same_value(expected, actual, name):
                return f"{name} is {actual!r}, expected {expected!r}"
    return None


def compare_query(report, name, reference, service, query):
    try:
        expected = reference.run_query(query)
    except RefusalError:
        # The statement caches of both connections must have the same content.
        with contextlib.suppress(RefusalError):
            service.run_query(query)
        return
    report.query_counts[name] += 1
    try:
        if difference := find_difference(expected, service.run_query(query)):
            report.differences.append(f"{name}: {query}: {difference}")
    except RefusalError as error:
        report.refusals[name].append(f"{str(error).splitlines()[0][:150]}: {query}")


def compare_drivers(cluster, reference_uri, seed, schema_count, query_count, table_class=Table):
    """Runs `query_count` queries for each driver and schema. Connections outlive the schemas."""
    random, report = Random(seed), Report()
    cluster.seal()
    uris = [reference_uri, QueryClient(cluster).get_postgres_uri()]
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(psycopg.connect(reference_uri, autocommit=True))
        connections = {
            name: [stack.enter_context(contextlib.closing(connect(uri))) for uri in uris]
            for name, connect in DRIVERS.items()
        }
        for _ in range(schema_count):
            table = table_class(random)
            writer.execute(";".join(table.list_statements(is_duckdb=False)))
            cluster.execute(*table.list_statements(is_duckdb=True))
            cluster.seal()
            for name, pair in connections.items():
                if isinstance(pair[0], SqlAlchemy):
                    generate_query = table.generate_sqlalchemy_query
                else:
                    generate_query, zone = table.generate_case, random.choice(ZONES)
                    for connection in pair:
                        connection.run_query(Case(f"SET TIME ZONE {zone}", []))
                for _ in range(query_count):
                    compare_query(report, name, *pair, generate_query())
    return report
