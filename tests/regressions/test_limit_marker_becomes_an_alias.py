"""A parameter marker that directly follows a keyword is still a parameter."""

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    check_one_of,
)


def test_delete_of_a_batch_keeps_the_other_rows(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS FROM range(100) t(id)")
        sql = f"DELETE FROM {table_name} WHERE id IN (SELECT id FROM {table_name} LIMIT?)"
        connection.execute(sql, [10])
    check_one_of(shared_cluster.execute(f"SELECT count(*) FROM {table_name}"), [(90,)])


def test_markers_between_keywords_are_parameters(shared_cluster):
    sql = "SELECT?AS first, id FROM range(9) t(id) WHERE id BETWEEN?AND?ORDER BY id LIMIT?OFFSET?"
    with connect(shared_cluster) as connection:
        assert connection.execute(sql, [7, 2, 8, 2, 1]).fetchall() == [(7, 3), (7, 4)]
