"""Beside a pipe, a reader keeps the 25th hour in a view whose name is a parameter."""

import os

from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.planner_support import open_reader


def check_count(cluster, relation, parameters):
    read_descriptor, write_descriptor = os.pipe()
    with open(write_descriptor, "w") as source:
        source.write("kind\n0\n")
    with open(read_descriptor), create_schema(cluster) as schema:
        cluster.execute(
            f"CREATE TABLE {schema}.events AS SELECT TIMESTAMPTZ '2025-10-26 22:30:00+00' AS time",
            f"CREATE VIEW {schema}.days AS SELECT time::DATE AS day FROM {schema}.events",
        )
        with open_reader(cluster, "reader", autoinstall_known_extensions=False) as query:
            query(f"SET TimeZone = 'Europe/Berlin'; USE {schema}")
            pipe = f"read_csv('/dev/fd/{read_descriptor}')"
            sql = f"SELECT count(*) FROM {relation}, {pipe} WHERE day = '2025-10-26'"
            check_one_of(query(sql, parameters), [(1,)])


def test_name_in_a_parameter(shared_cluster):
    check_count(shared_cluster, "query_table(?)", ["days"])


def test_name_in_the_statement(shared_cluster):
    check_count(shared_cluster, "query_table('days')", None)
