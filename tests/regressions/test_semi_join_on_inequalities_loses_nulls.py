"""A semi or anti join on inequalities returns the rows of EXISTS, with their NULLs."""

import pytest

from tests.clients.support import connect
from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import READERS, SERVERS, connect_server, open_reader

CONDITION = "weight < max_weight AND distance > min_distance AND (id + tariff) % 2 = 0"
COUNTS = "SELECT count(*), count(note) FROM shipments"


@pytest.fixture
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.shipments AS SELECT range AS id, nullif(id % 4, 0) AS note,
                id % 5 AS weight, id % 7 AS distance FROM range(1200)""",
            f"""CREATE TABLE {schema}.tariffs AS SELECT range AS tariff, range % 6 AS max_weight,
                range % 4 AS min_distance FROM range(1100)""",
        )
        shared_cluster.seal()
        yield schema


@pytest.mark.parametrize("server", SERVERS)
def test_join_equals_exists(shared_cluster, schema, server):
    with connect_server(shared_cluster, server) as connection:
        execute(connection, f"USE {schema}")
        for kind, negation in [("SEMI", ""), ("ANTI", "NOT")]:
            for condition in [CONDITION, f"{CONDITION} AND id <> tariff"]:
                sql = f"{COUNTS} WHERE {negation} EXISTS (FROM tariffs WHERE {condition})"
                actual = execute(connection, f"{COUNTS} {kind} JOIN tariffs ON {condition}")
                assert actual == execute(connection, sql)
        sql = "SELECT current_setting('nested_loop_join_threshold')"
        assert execute(connection, sql) == [(5,)]


@pytest.mark.parametrize("kind", READERS)
def test_reader_keeps_nulls(shared_cluster, schema, kind):
    with open_reader(shared_cluster, kind) as query:
        assert query(f"USE {schema}; {COUNTS} SEMI JOIN tariffs ON {CONDITION}") == [(839, 634)]
        for join, negation in [("SEMI", ""), ("ANTI", "NOT")]:
            condition = f"{CONDITION} AND id <> tariff + ? * ?"
            sql = f"{COUNTS} WHERE {negation} EXISTS (FROM tariffs WHERE {condition})"
            actual = query(f"{COUNTS} {join} JOIN tariffs ON {condition}", [0, 1])
            assert actual == query(sql, [0, 1])
        assert query("SELECT current_setting('nested_loop_join_threshold')") == [(5,)]


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no statement is checked there")
def test_stock_connection_is_right(shared_cluster, schema):
    sql = f"USE {schema}; {COUNTS} SEMI JOIN tariffs ON {CONDITION}"
    with open_reader(shared_cluster, "stock") as query:
        check_one_of(query(sql), [(839, 634)])


def test_stock_connection_with_the_setting_is_right(shared_cluster, schema):
    with open_reader(shared_cluster, "stock") as query:
        query(f"USE {schema}; SET nested_loop_join_threshold = 1000000000000")
        assert query(f"{COUNTS} SEMI JOIN tariffs ON {CONDITION}") == [(839, 634)]


def test_local_statement_keeps_nulls(shared_cluster, schema):
    with connect(shared_cluster) as connection:
        connection.execute("ATTACH ':memory:' AS scratch")
        for name in ["shipments", "tariffs"]:
            connection.execute(f"CREATE TABLE scratch.{name} AS FROM {schema}.{name}")
        sql = f"""SELECT count(*), count(note) FROM scratch.shipments
            SEMI JOIN scratch.tariffs ON {CONDITION}"""
        assert connection.execute(sql).fetchall() == [(839, 634)]
        assert connection.sql(sql).fetchall() == [(839, 634)]
        sql = "SELECT current_setting('nested_loop_join_threshold') FROM scratch.tariffs LIMIT 1"
        assert connection.execute(sql).fetchall() == [(5,)]
