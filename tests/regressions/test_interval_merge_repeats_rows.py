"""A MERGE that sets an INTERVAL has DuckDB's result if two source rows match one stored row."""

import duckdb
import pytest

from tests.regressions.availability_support import EMBEDDED_CONFIG
from tests.regressions.outcome_support import check_one_of


@pytest.mark.parametrize("second_action", ["DELETE", "UPDATE SET delay = '2 days'"])
def test_result_matches_embedded_duckdb(shared_cluster, table_name, second_action):
    sql = f"""CREATE TABLE {table_name} (id BIGINT, delay INTERVAL, stop_count INTEGER);
        INSERT INTO {table_name} VALUES (1, '1 day', 0);
        MERGE INTO {table_name} USING (VALUES (1, 'delay'), (1, 'other')) AS feed(id, kind)
            USING (id)
            WHEN MATCHED AND kind = 'delay' THEN UPDATE SET delay = '2 days'
            WHEN MATCHED THEN {second_action}"""
    query = f"SELECT id, delay::VARCHAR, stop_count FROM {table_name}"
    with duckdb.connect(config=EMBEDDED_CONFIG) as embedded:
        expected = embedded.execute(sql).execute(query).fetchall()
    check_one_of(shared_cluster.execute(sql, query), expected)
