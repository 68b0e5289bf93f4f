"""Definitions replay exactly, or take a checkpoint. No transaction here has ADD COLUMN or DROP
COLUMN, whose checkpoint would hide the replay."""

import pytest

from tests.regressions.replay_support import (
    assert_rows_survive_replays,
    create_arguments,
    fail_over,
)
from tests.test_exact_recovery import count_checkpointed_commits


def test_fork_merges_no_update_across_a_change_of_column_indexes(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE crates AS SELECT 0 AS extra, 0 AS mass, 0 AS zone, id FROM range(5000) t(id)"
    )
    cluster.seal()
    statements = [
        "UPDATE crates SET extra = 1, mass = 2, zone = 3",
        "CREATE OR REPLACE TABLE crates AS SELECT * EXCLUDE (extra) FROM crates",
        "UPDATE crates SET zone = 4 WHERE id % 2 = 0",
    ]
    assert count_checkpointed_commits(cluster, *statements) == 0
    query = "SELECT mass, zone, sum(id) FROM crates GROUP BY ALL ORDER BY ALL"
    assert_rows_survive_replays(cluster, query, [(2, 3, 6_250_000), (2, 4, 6_247_500)])


def test_table_macros_and_comments_on_new_views_survive_a_failover(start_cluster):
    cluster = start_cluster(*create_arguments())
    create = "CREATE TABLE t# (id INT); CREATE VIEW a# AS FROM t#"
    replace, rename = "CREATE OR REPLACE TABLE t# (id INT, kind INT)", "ALTER VIEW a# RENAME TO b#"
    scripts = [
        f"{create}; {replace}; FROM a#; {rename}",
        f"{create}; {rename}; {replace}; FROM b#",
        f"{create}; COMMENT ON COLUMN a#.id IS 'key'; {replace}; FROM a#; {rename}",
        "CREATE VIEW b# AS SELECT 1 AS kind; DROP VIEW b#;"
        "CREATE OR REPLACE TABLE events (id INT, kind INT);"
        "FROM all_events; ALTER VIEW all_events RENAME TO b#",
    ]
    cluster.execute("CREATE TABLE events (id INT); CREATE VIEW all_events AS FROM events")
    macro = "CREATE OR REPLACE MACRO m(x INT, y := getvariable('v')) AS TABLE SELECT x + y"
    comments = "SELECT count(*) FROM duckdb_columns() WHERE comment = 'new'"
    checkpoint_counts = []
    for index, script in enumerate(scripts):
        script += f"; COMMENT ON COLUMN b#.kind IS 'new'; SET VARIABLE v = #; {macro}"
        script = script.replace("#", str(index))
        checkpoint_counts.append(count_checkpointed_commits(cluster, script))
        fail_over(cluster)
        assert cluster.execute(f"FROM m(1), ({comments})") == [(index + 1, index + 1)]
    # Only the first view has the commented column before its first ALTER or COMMENT.
    assert checkpoint_counts == [0, 1, 1, 1]


@pytest.mark.parametrize(
    "column",
    [
        "other AS (getvariable('numbers')[1] + id)",
        "other INT CHECK (increment(other) > 0)",
        "other INT DEFAULT increment(1)",
    ],
)
def test_listed_alter_of_a_table_whose_expressions_use_session_state(start_cluster, column):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TEMP MACRO increment(x) AS x + 1",
        "SET VARIABLE numbers = [1]",
        f"CREATE TABLE crates (id INT, unused INT, {column})",
        "ALTER TABLE crates RENAME unused TO mass",
        "ALTER TABLE crates ALTER mass SET NOT NULL",
        "INSERT INTO crates (id, mass) VALUES (1, 2)",
    )
    fail_over(cluster)
    assert cluster.execute("SELECT id, mass FROM crates") == [(1, 2)]
