"""An update of a referenced table conflicts with a child insert only if it assigns the key."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import execute, fail_over

KEEPING_UPDATES = [
    "UPDATE {0} SET balance = 1 WHERE id = 2 RETURNING balance",
    "UPDATE {0} SET tags = ['a']",
    "INSERT INTO {0} (id, tags) VALUES (1, ['b']) ON CONFLICT DO UPDATE SET tags = excluded.tags",
]
CHANGING_UPDATES = [
    "UPDATE {0} SET tags = [], balance = 1, id = balance WHERE id = 1",
    "UPDATE {0} SET id = (SELECT balance) WHERE id = 1 RETURNING id",
    "UPDATE {0} SET id = other.id + 5 FROM {0} other WHERE {0}.id = other.id",
    """MERGE INTO {0} USING (SELECT 9 AS id, 7 AS balance, ['a'] AS tags) source
        ON {0}.balance = source.balance WHEN MATCHED THEN UPDATE SET *""",
    """MERGE INTO {0} USING (SELECT 1 AS id) source USING (id)
        WHEN MATCHED AND balance = 0 THEN UPDATE SET tags = [] WHEN MATCHED THEN DELETE""",
]


def commit_insert_after_update(cluster, table, update):
    cluster.execute(
        f"CREATE TABLE {table} (id INT PRIMARY KEY, balance INT, tags TEXT[])",
        f"CREATE TABLE {table}_orders (customer_id INT REFERENCES {table} (id))",
        f"INSERT INTO {table} (id, balance) VALUES (1, 7), (2, 8)",
    )
    with cluster.connect_writer(autocommit=False) as connection:
        execute(connection, f"INSERT INTO {table}_orders VALUES (1)")
        cluster.execute(update.format(table))
        connection.commit()


def test_insert_commits_after_an_update_that_keeps_the_key(start_cluster):
    cluster = start_cluster(mounts=0, seal_interval="1h")
    tables = {f"customers_{index}": update for index, update in enumerate(KEEPING_UPDATES)}
    for table, update in tables.items():
        commit_insert_after_update(cluster, table, update)
    fail_over(cluster)
    for table in tables:
        sql = f"SELECT id FROM {table} JOIN {table}_orders ON id = customer_id"
        assert cluster.execute(sql) == [(1,)]
        with pytest.raises(Error, match="still referenced"):
            cluster.execute(f"DELETE FROM {table}")


@pytest.mark.parametrize("update", CHANGING_UPDATES, ids=range(len(CHANGING_UPDATES)))
def test_insert_conflicts_with_a_change_of_the_key(shared_cluster, table_name, update):
    with pytest.raises(Error, match="rows may have been deleted"):
        commit_insert_after_update(shared_cluster, table_name, update)
