"""An anti join on an equality does not change the algorithm of the statement's other joins."""

import pytest

from tests.regressions.outcome_support import check_outcome, create_schema


@pytest.mark.parametrize("condition", ["AND shipments.id + holds.id > 100", ""])
def test_range_join_is_no_nested_loop(shared_cluster, condition):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.shipments AS SELECT range AS id FROM range(100_000)",
            f"CREATE TABLE {schema}.holds AS SELECT range AS id FROM range(1000)",
            f"""CREATE TABLE {schema}.tariffs AS
                SELECT range * 10 AS low, low + 10 AS high FROM range(10_000)""",
        )
        rows = shared_cluster.execute(f"""EXPLAIN (FORMAT JSON) SELECT count(*)
            FROM {schema}.shipments
            ANTI JOIN {schema}.holds ON shipments.id = holds.id {condition}
            JOIN {schema}.tariffs ON shipments.id >= low AND shipments.id < high""")
    plan = str(rows)
    check_outcome("IE_JOIN" in plan and "NESTED_LOOP_JOIN" not in plan, plan)
