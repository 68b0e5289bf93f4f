"""Of two transactions that insert a row and delete the row that it references, only one commits."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import execute

# The referencing table, its change, and the change of the referenced table.
CASES = [
    ("child", "INSERT INTO {child} VALUES (5, 1)", "DELETE FROM {parent} WHERE id = 1"),
    ("child", "INSERT INTO {child} VALUES (5, 1)", "UPDATE {parent} SET id = 3 WHERE id = 1"),
    ("child", "UPDATE {child} SET parent_id = 1", "DELETE FROM {parent} WHERE id = 1"),
    ("parent", "INSERT INTO {parent} VALUES (5, 1)", "DELETE FROM {parent} WHERE id = 1"),
]


@pytest.fixture
def tables(shared_cluster, table_name):
    parent, child = f"{table_name}_parent", f"{table_name}_child"
    shared_cluster.execute(
        f"CREATE TABLE {parent} (id INT PRIMARY KEY, parent_id INT REFERENCES {parent} (id))",
        f"CREATE TABLE {child} (id INT, parent_id INT REFERENCES {parent} (id))",
        f"INSERT INTO {parent} (id) VALUES (1), (2); INSERT INTO {child} VALUES (4, 2)",
    )
    return {"parent": parent, "child": child}


@pytest.mark.parametrize("is_deletion_first", [True, False])
@pytest.mark.parametrize(("table", "change", "deletion"), CASES)
def test_no_row_loses_its_referenced_row(
    shared_cluster, tables, table, change, deletion, is_deletion_first
):
    first_sql, second_sql = (deletion, change) if is_deletion_first else (change, deletion)
    with (
        shared_cluster.connect_writer(autocommit=False) as first,
        shared_cluster.connect_writer(autocommit=False) as second,
        ThreadPoolExecutor() as pool,
    ):
        execute(first, first_sql.format(**tables))
        execute(second, "SELECT 1")
        # Each call may wait for a lock of the other transaction.
        statement = pool.submit(execute, second, second_sql.format(**tables))
        wait([statement], timeout=0.3)
        commits = [
            pool.submit(first.commit),
            pool.submit(lambda: (statement.result(), second.commit())),
        ]
        [error] = filter(None, [commit.exception() for commit in commits])
    assert "after this transaction began" in str(error)
    sql = f"FROM {tables[table]} WHERE parent_id NOT IN (SELECT id FROM {tables['parent']})"
    assert shared_cluster.execute(sql) == []


def test_insert_that_precedes_a_committed_deletion_conflicts(shared_cluster, tables):
    with shared_cluster.connect_writer(autocommit=False) as connection:
        execute(connection, f"INSERT INTO {tables['child']} VALUES (5, 1)")
        shared_cluster.execute(f"DELETE FROM {tables['parent']} WHERE id = 1")
        with pytest.raises(Error, match="rows may have been deleted"):
            connection.commit()


def test_other_writes_to_the_referenced_table_cause_no_conflict(shared_cluster, tables):
    with shared_cluster.connect_writer(autocommit=False) as connection:
        execute(connection, f"INSERT INTO {tables['child']} VALUES (5, 1)")
        shared_cluster.execute(
            f"INSERT INTO {tables['parent']} (id) VALUES (3)",
            f"DELETE FROM {tables['child']} WHERE id = 4",
        )
        connection.commit()
    assert shared_cluster.execute(f"FROM {tables['child']}") == [(5, 1)]
