"""A relation keeps the values that its parameters had when it was created, as in DuckDB."""

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect


def move_rows(connection, table_name, is_list_reused):
    connection.execute(f"CREATE TABLE {table_name} AS SELECT range AS id FROM range(4)")
    connection.execute(f"CREATE TABLE {table_name}_copy (id BIGINT)")
    relations, ids = [], []
    for row_id in range(4):
        ids.append(row_id)
        if len(ids) == 2:
            relations.append(connection.sql(f"FROM {table_name} WHERE id IN ?", params=[ids]))
            if is_list_reused:
                ids.clear()
            else:
                ids = []
    for relation in relations:
        relation.insert_into(f"{table_name}_copy")
    return connection.execute(f"FROM {table_name}_copy ORDER BY id").fetchall()


@pytest.mark.parametrize("is_list_reused", [True, False], ids=["reused", "control"])
def test_relation_keeps_its_list_parameter(shared_cluster, table_name, is_list_reused):
    with duckdb.connect(config=LOCAL_CONFIG) as reference, connect(shared_cluster) as connection:
        expected = move_rows(reference, table_name, is_list_reused)
        assert move_rows(connection, table_name, is_list_reused) == expected


@pytest.mark.parametrize("suffix", ["; DELETE FROM {} WHERE false", ""], ids=["script", "control"])
def test_script_returns_the_rows_of_its_pivot(shared_cluster, table_name, suffix):
    script = f"PIVOT {table_name} ON name USING sum(id)" + suffix.format(table_name)
    with duckdb.connect(config=LOCAL_CONFIG) as reference, connect(shared_cluster) as connection:
        for target in reference, connection:
            target.execute(f"CREATE TABLE {table_name} AS SELECT 7 AS id, 'a' AS name")
        assert connection.execute(script).fetchall() == reference.execute(script).fetchall()
