"""A filter on the date of a TIMESTAMPTZ column leaves a join in WHERE a hash join."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_outcome, create_schema

XFAIL = pytest.mark.xfail(
    strict=True,
    raises=WrongOutcomeError,
    reason="the workaround for 25-hour days disables the optimizer",
)


@pytest.mark.parametrize(
    "day",
    [
        "DATE '2026-06-15' - INTERVAL 1 DAY",
        pytest.param("DATE '2026-10-25'", marks=XFAIL),
        "DATE '2026-06-14'",
    ],
)
def test_plan_has_no_cross_product(shared_cluster, day):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.events AS SELECT range AS id,
                TIMESTAMPTZ '2026-01-01 00:00:00Z' + to_days(range::INTEGER) AS time
                FROM range(365)""",
            f"CREATE TABLE {schema}.orders AS SELECT range AS id FROM range(365)",
        )
        with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
            cursor.execute("SET TimeZone = 'Europe/Berlin'")
            cursor.execute(f"""EXPLAIN (FORMAT JSON) SELECT count(*)
                FROM {schema}.events, {schema}.orders
                WHERE events.id = orders.id AND time::DATE <= {day}""")
            plan = str(cursor.fetchall())
    check_outcome("HASH_JOIN" in plan and "CROSS_PRODUCT" not in plan, plan)
