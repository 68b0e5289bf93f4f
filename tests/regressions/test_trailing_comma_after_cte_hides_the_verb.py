"""A write is recognized after a list of common table expressions that ends with a comma."""

import pyarrow as pa

from tests.clients.support import connect


def test_insert_returns_its_row_count(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} (id INTEGER)")
        sql = f"WITH source AS (SELECT 1), INSERT INTO {table_name} SELECT * FROM source"
        assert connection.execute(sql).fetchall() == [(1,)]


def test_delete_reads_a_local_table(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT range AS id FROM range(2)")
        local_ids = pa.table({"id": [0]})  # noqa: F841
        connection.execute(
            f"WITH source AS (FROM local_ids), DELETE FROM {table_name} WHERE id IN (FROM source)"
        )
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]
