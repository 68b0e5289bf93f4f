"""The relation of a RETURNING clause can be queried after its table has been dropped."""

from tests.clients.support import connect


def test_rows_are_filtered_after_a_drop(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, 'a' AS code")
        relation = connection.sql(f"DELETE FROM {table_name} RETURNING *")
        connection.execute(f"DROP TABLE {table_name}")
        assert relation.filter("id = 1").fetchall() == [(1, "a")]
