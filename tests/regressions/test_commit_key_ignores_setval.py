"""The key of a commit covers the queries of its transaction that change a sequence."""

import pytest

from tests.regressions.search_path_support import retry_write, write_with_key

INSERT = "INSERT INTO {0}_log SELECT 1"
SET_LOW, SET_HIGH = "SELECT setval('{0}', 500)", "SELECT setval('{0}', 900)"


@pytest.mark.parametrize(
    ("first_sql", "second_sql"),
    [
        (SET_LOW, SET_HIGH),
        (f"{SET_LOW}; {INSERT}", f"{SET_HIGH}; {INSERT}"),
        ("SELECT nextval('{0}')", INSERT),
    ],
)
def test_only_a_retry_is_a_duplicate(shared_cluster, table_name, first_sql, second_sql):
    shared_cluster.execute(f"CREATE SEQUENCE {table_name}; CREATE TABLE {table_name}_log (id INT)")
    write_with_key(shared_cluster, table_name, None, first_sql.format(table_name), True)
    assert retry_write(shared_cluster, table_name, None, first_sql.format(table_name), True)
    assert not retry_write(shared_cluster, table_name, None, second_sql.format(table_name), True)
