"""A semi or anti join on inequalities returns the rows of EXISTS, with their NULLs."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import SERVERS, connect_server, query_reader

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


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="a Reader has no check of plans")
def test_reader_keeps_nulls(shared_cluster, schema):
    sql = f"USE {schema}; {COUNTS} SEMI JOIN tariffs ON {CONDITION}"
    check_one_of(query_reader(shared_cluster, sql), [(839, 634)])
