"""An ADD COLUMN or DROP COLUMN that changes nothing succeeds beside another open transaction."""

from concurrent.futures import ThreadPoolExecutor, wait

import adbc_driver_manager
import pytest

from tests.regressions.availability_support import check_condition
from tests.regressions.replay_support import create_arguments, fail_over
from tests.test_exact_recovery import count_checkpointed_commits, run


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE events ADD COLUMN IF NOT EXISTS kind INT",
        "ALTER TABLE events DROP COLUMN IF EXISTS missing",
        "ALTER TABLE IF EXISTS missing ADD COLUMN kind INT",
    ],
)
def test_alter_succeeds_beside_a_transaction(start_cluster, statement):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events (id INT, kind INT); CREATE TABLE jobs AS SELECT 1 AS id")
    with cluster.connect_writer(autocommit=False) as connection:
        run(connection, "UPDATE jobs SET id = 2")
        try:
            cluster.execute(statement)
        except adbc_driver_manager.Error as error:
            check_condition("needs a checkpoint" not in str(error), error)
            raise


def test_only_an_alter_with_an_effect_is_checkpointed(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        'CREATE TABLE events (id INT, "é" INT); INSERT INTO events VALUES (1, 2);'
        "CREATE SCHEMA sales; CREATE TABLE sales.events (id INT)"
    )
    add = "ALTER TABLE IF EXISTS EVENTS ADD COLUMN IF NOT EXISTS Kind INT"
    drop = "ALTER TABLE events DROP COLUMN IF EXISTS KIND"
    add_to_jobs = "ALTER TABLE IF EXISTS main.jobs ADD COLUMN kind INT"
    for statements, expected in [
        ([drop], 0),
        ([add], 1),
        ([add], 0),
        ([drop, drop, add, add, drop], 3),
        ([f"ALTER TABLE events RENAME id TO kind; {add}; ALTER TABLE events RENAME kind TO id"], 0),
        ([add], 1),
        ([f"{add}; ALTER TABLE events RENAME kind TO mass; {add}"], 1),
        ([f"BEGIN; {add}; ALTER TABLE events RENAME kind TO zone; {add}; COMMIT"], 1),
        ([f"{add}; USE sales; {add}; USE main"], 1),
        (['ALTER TABLE events ADD COLUMN IF NOT EXISTS "É" INT'], 1),
        ([add_to_jobs], 0),
        ([f"{add_to_jobs}; CREATE TABLE jobs (id INT); {add_to_jobs}"], 1),
        ([drop], 1),
        ([f"{drop}; ALTER TABLE events RENAME zone TO kind; {drop}"], 1),
    ]:
        assert count_checkpointed_commits(cluster, *statements) == expected, statements
    fail_over(cluster)
    assert cluster.execute("FROM events") == [(1, 2, None, None)]


def test_alter_that_waits_for_a_concurrent_rename_is_checkpointed(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id, 2 AS kind")
    add = "ALTER TABLE events ADD COLUMN IF NOT EXISTS kind INT"
    with ThreadPoolExecutor() as executor, cluster.connect_writer(autocommit=False) as connection:
        run(connection, "ALTER TABLE events RENAME kind TO mass")
        future = executor.submit(count_checkpointed_commits, cluster, add)
        # The ALTER has its first plan, and waits for the table's lock.
        assert not wait([future], timeout=2).done
        connection.commit()
        assert future.result() == 1
    assert cluster.execute("FROM events") == [(1, 2, None)]


def test_partitioned_table_survives_an_alter_without_effect(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE events AS SELECT 1 AS id",
        "ALTER TABLE events SET (partition_max_rows = 1000000)",
        "COMMENT ON COLUMN events.id IS 'key'",
    )
    add = "ALTER TABLE events ADD COLUMN IF NOT EXISTS kind INT"
    assert count_checkpointed_commits(cluster, add) == 1
    assert count_checkpointed_commits(cluster, add, "ALTER TABLE events DROP IF EXISTS mass") == 0
    fail_over(cluster)
    comment = "SELECT max(comment) FROM duckdb_columns() WHERE table_name = 'events'"
    assert cluster.execute(f"FROM events, ({comment})") == [(1, None, "key")]
