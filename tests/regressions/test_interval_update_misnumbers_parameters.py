"""An UPDATE of an INTERVAL in a referenced table accepts `?` parameters in SET and WHERE."""

from datetime import timedelta

import pytest

from tests.regressions.guard_support import execute


@pytest.fixture
def plans(shared_cluster, table_name):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} (id INT PRIMARY KEY, period INTERVAL)",
        f"INSERT INTO {table_name} SELECT id, INTERVAL 1 MONTH FROM range(5000) t(id)",
        f"CREATE TABLE {table_name}_child (plan_id INT REFERENCES {table_name} (id))",
    )
    return table_name


@pytest.mark.parametrize("markers", [("?", "?"), ("$1", "$2")], ids=["anonymous", "control"])
@pytest.mark.parametrize(
    ("expression", "value", "expected"),
    [("{}", timedelta(hours=5), "05:00:00"), ("to_days({}::INT)", 30, "30 days")],
    ids=["other", "equal"],
)
def test_update_is_stored(shared_cluster, plans, markers, expression, value, expected):
    sql = f"UPDATE {plans} SET period = {expression.format(markers[0])} WHERE id = {markers[1]}"
    with shared_cluster.connect_writer() as connection:
        execute(connection, sql, (value, 4000))
    sql = f"SELECT period::VARCHAR FROM {plans} WHERE id = 4000"
    assert shared_cluster.execute(sql) == [(expected,)]
