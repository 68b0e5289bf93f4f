"""A filter on the year of a TIMESTAMP_NS column selects that year's rows."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB's optimizer drops all rows")
def test_year_matches(shared_cluster, table_name):
    shared_cluster.execute(
        f"""CREATE TABLE {table_name} AS
        SELECT (TIMESTAMP '2020-01-01' + to_days(range::INTEGER))::TIMESTAMP_NS AS time
        FROM range(500)"""
    )
    sql = f"SELECT count(*) FROM {table_name} WHERE extract(year FROM time) = 2020"
    assert shared_cluster.execute(sql) == [(366,)]
