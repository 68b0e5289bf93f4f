"""Updating an INTERVAL by a delete and an insert changes no other result of the statement."""

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema, try_sql


@pytest.mark.parametrize("duration_type", ["INTERVAL", "VARCHAR"], ids=["interval", "control"])
def test_merge_in_a_trigger_adds_no_row(shared_cluster, duration_type):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.legs AS
                SELECT '1 day'::{duration_type} AS duration, 1 AS weight""",
            f"CREATE TABLE {schema}.totals AS SELECT range AS id, 0 AS amount FROM range(10)",
            f"""CREATE TRIGGER refresh AFTER UPDATE ON {schema}.legs FOR EACH STATEMENT
                MERGE INTO {schema}.totals USING (VALUES (1, 1), (1, 2)) AS source(key, kind)
                ON id = key WHEN MATCHED AND kind = 1 THEN UPDATE SET amount = 1
                WHEN MATCHED THEN UPDATE SET amount = 1""",
            f"UPDATE {schema}.legs SET weight = 2",
        )
        check_one_of(shared_cluster.execute(f"SELECT count(*) FROM {schema}.totals"), [(10,)])


@pytest.mark.parametrize(
    "assignment", ["duration = '2 days'", "weight = 2"], ids=["interval", "control"]
)
def test_update_does_not_check_other_columns_again(shared_cluster, assignment):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.legs (duration INTERVAL, weight INTEGER,
                departure TIMESTAMPTZ CHECK (departure >= now()))""",
            f"INSERT INTO {schema}.legs VALUES ('1 day', 1, now())",
        )
        reply = try_sql(shared_cluster, f"UPDATE {schema}.legs SET {assignment}")
        check_one_of(reply.get("error"), None)


@pytest.mark.parametrize("check", ["departure >= now()", "duration > INTERVAL 0 DAY"])
@pytest.mark.parametrize("value", ["'30 days'", "other", "(SELECT other)", "coalesce(other)"])
def test_equal_interval_is_stored_in_a_table_with_a_check(shared_cluster, table_name, check, value):
    rows = shared_cluster.execute(
        f"""CREATE TABLE {table_name}
            (duration INTERVAL, other INTERVAL, departure TIMESTAMPTZ, CHECK ({check}))""",
        f"INSERT INTO {table_name} VALUES ('1 month', '30 days', now())",
        f"UPDATE {table_name} SET duration = {value}",
        f"SELECT duration::VARCHAR FROM {table_name}",
    )
    assert rows == [("30 days",)]
