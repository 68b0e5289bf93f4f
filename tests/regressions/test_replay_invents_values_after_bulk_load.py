"""A replay has the values of an update that follows a transaction which loads rows and sets them to
NULL. Transactions that cannot cause a difference take no checkpoint."""

import pytest

from tests.regressions.replay_support import assert_rows_survive_replays, create_arguments
from tests.test_exact_recovery import count_checkpointed_commits

PLAIN = "CREATE TABLE shipments (id BIGINT, zone INTEGER)"
KEYED = "CREATE TABLE shipments (id BIGINT PRIMARY KEY, zone INTEGER)"
ROWS = "SELECT range AS id, (range % 7 + 1)::INTEGER AS zone FROM range(700000)"
LOAD = f"INSERT INTO shipments {ROWS}"
UPSERT = f"INSERT OR REPLACE INTO shipments {ROWS}"
RESET = "UPDATE shipments SET zone = NULL"
CASES = {
    "insert": [PLAIN, f"{LOAD}; {RESET}"],
    "upsert": [KEYED, f"{UPSERT}; {RESET}"],
    "merge": [
        PLAIN,
        f"{LOAD}; MERGE INTO shipments USING ({ROWS}) USING (id)"
        " WHEN MATCHED THEN UPDATE SET zone = NULL",
    ],
    "renamed": [
        f"CREATE TABLE model AS {ROWS}; UPDATE model SET zone = NULL;"
        "ALTER TABLE model RENAME TO shipments"
    ],
    "rowid_column": [
        "CREATE TABLE shipments (id BIGINT, zone INTEGER, rowid INTEGER)",
        f"INSERT INTO shipments BY NAME {ROWS}; {RESET}",
    ],
    "trigger": [
        PLAIN,
        "CREATE TABLE requests (id INTEGER)",
        f"CREATE TRIGGER load AFTER INSERT ON requests FOR EACH STATEMENT {LOAD}",
        f"INSERT INTO requests VALUES (1); {RESET}",
    ],
    "partitioned": [PLAIN, ("table", "partition", "shipments"), f"{LOAD}; {RESET}"],
}


@pytest.mark.parametrize("case", CASES)
def test_recomputed_values_survive_replays(start_cluster, case):
    cluster = start_cluster(*create_arguments())
    for step in CASES[case]:
        cluster.execute(step) if isinstance(step, str) else cluster.run_cli(*step)
    cluster.execute("UPDATE shipments SET zone = id % 7 + 1")
    query = "SELECT count(*), count(*) FILTER (zone = id % 7 + 1) FROM shipments"
    assert_rows_survive_replays(cluster, query, [(700000, 700000)])


def test_strings_of_one_upserted_row_group_survive_replays(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE shipments (id BIGINT PRIMARY KEY, zone VARCHAR, label VARCHAR)",
        "INSERT OR REPLACE INTO shipments"
        " SELECT range, 'zone ' || hash(range) % 50, md5(range::VARCHAR) FROM range(124000);"
        f"{RESET}",
        "UPDATE shipments SET zone = 'zone ' || hash(id + 1) % 50",
    )
    query = "SELECT count(*) FROM shipments WHERE md5(zone) = md5('zone ' || hash(id + 1) % 50)"
    assert_rows_survive_replays(cluster, query, [(124000,)])


def test_other_loads_and_updates_take_no_checkpoint(start_cluster):
    cluster = start_cluster(*create_arguments())
    statements = [
        KEYED,
        UPSERT,
        f"{RESET}; {RESET}",
        f"INSERT INTO shipments VALUES (-1, 1); {RESET}",
        f"CREATE TABLE copied AS {ROWS}; DELETE FROM copied WHERE id = 1; {RESET}",
        f"UPDATE copied SET zone = NULL; INSERT INTO copied {ROWS}",
    ]
    assert count_checkpointed_commits(cluster, *statements) == 0
