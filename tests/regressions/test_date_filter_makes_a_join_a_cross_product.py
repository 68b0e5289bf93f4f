"""A filter on the date of a TIMESTAMPTZ column leaves a join in WHERE a hash join."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_outcome, create_schema
from tests.regressions.planner_support import READERS, SERVERS, connect_server, open_reader

SET_ZONE = "SET TimeZone = 'Europe/Berlin'"
EXPLAIN = "EXPLAIN (FORMAT JSON) SELECT count(*) FROM {}, orders WHERE events.id = orders.id"


@pytest.fixture
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.events AS SELECT range AS id,
                TIMESTAMPTZ '2026-01-01 00:00:00Z' + to_days(range::INTEGER) AS time
                FROM range(365)""",
            f"CREATE TABLE {schema}.orders AS SELECT range AS id FROM range(365)",
            f"CREATE VIEW {schema}.days AS SELECT id, time::DATE AS day FROM {schema}.events",
            f"CREATE VIEW {schema}.early AS FROM {schema}.events WHERE time::DATE <= '2026-10-25'",
            f"CREATE MACRO {schema}.is_early(time) AS time::DATE <= '2026-10-25'",
        )
        shared_cluster.seal()
        yield schema


def check_has_hash_join(rows):
    check_outcome("HASH_JOIN" in str(rows) and "CROSS_PRODUCT" not in str(rows), str(rows))


@pytest.mark.parametrize("server", SERVERS)
def test_plan_has_no_cross_product(shared_cluster, schema, server):
    cases = [
        ("events", "time::DATE <= DATE '2026-06-15' - INTERVAL 1 DAY", None),
        ("events", "time::DATE <= DATE '2026-10-25'", None),
        ("events", "time::DATE <= DATE '2026-06-14'", None),
        ("events", "time::DATE <= split_part('é_2026-06-14', '_', 2)::DATE", None),
        ("events", "(time)::DATE BETWEEN '2026-01-01' AND '2026-10-25'", None),
        ("events", "date(time) NOT BETWEEN '2026-10-01' AND '2026-10-25'", None),
        ("events", "CAST(time AS DATE) IN ('2026-10-25', '2026-10-26')", None),
        (
            "events",
            "'é' <> ? AND ? >= time::DATE AND NOT time::DATE > ?",
            ["x", *["2026-10-25"] * 2],
        ),
        ("events", "is_early(time)", None),
        ("days events", "day = '2026-10-25'", None),
    ]
    with connect_server(shared_cluster, server) as connection:
        execute(connection, SET_ZONE)
        execute(connection, f"USE {schema}")
        for source, condition, parameters in cases:
            sql = f"{EXPLAIN.format(source)} AND {condition}"
            check_has_hash_join(execute(connection, sql, parameters))


@pytest.mark.parametrize("server", SERVERS)
def test_column_names_stay(shared_cluster, schema, server):
    sql = f"SELECT time::DATE = '2026-10-25', count(*) FROM {schema}.events GROUP BY 1 ORDER BY 1"
    with connect_server(shared_cluster, server) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        expected = cursor.fetch_arrow_table()
        cursor.execute(SET_ZONE)
        cursor.execute(sql)
        assert cursor.fetch_arrow_table() == expected


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="a comparison in a view disables the optimizer"
)
def test_filter_in_a_view_leaves_a_hash_join(shared_cluster, schema):
    with shared_cluster.connect_writer() as connection:
        execute(connection, SET_ZONE)
        execute(connection, f"USE {schema}")
        check_has_hash_join(execute(connection, EXPLAIN.format("early events")))


@pytest.mark.parametrize("kind", READERS)
def test_reader_needs_no_cross_product(shared_cluster, schema, kind):
    with open_reader(shared_cluster, kind) as query:
        sql = """SELECT count(*) FROM early, orders WHERE early.id = orders.id"""
        assert query(
            f"{SET_ZONE}; USE {schema}; SET debug_force_no_cross_product = true; {sql}"
        ) == [(298,)]
