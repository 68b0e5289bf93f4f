"""I13 for commits whose replay could depend on state that only the old engine had."""


def fail_over(cluster):
    name = cluster.get_active_gateway()
    cluster.terminate_process(name)
    cluster.run_cli("sql", "SELECT 1")
    cluster.restart_process(name)


def test_comment_on_a_column_that_a_view_has_gained(cluster):
    cluster.execute("CREATE TABLE events (id INT)", "CREATE VIEW all_events AS FROM events")
    cluster.seal()
    cluster.execute(
        "ALTER TABLE events ADD COLUMN kind INT",
        "FROM all_events",
        "COMMENT ON COLUMN all_events.kind IS 'new'",
    )
    fail_over(cluster)
    comments = "SELECT column_name, comment FROM duckdb_columns() WHERE comment NOT NULL"
    assert cluster.execute("FROM all_events", comments) == [("kind", "new")]


def test_alter_of_a_table_whose_expressions_use_session_state(cluster):
    for index, column in enumerate(
        [
            "other AS (getvariable('numbers')[1] + id)",
            "other INT CHECK (increment(other) > 0)",
            "other INT DEFAULT increment(1)",
        ]
    ):
        cluster.execute(
            "CREATE TEMP MACRO increment(x) AS x + 1",
            "SET VARIABLE numbers = [1]",
            f"CREATE TABLE t{index} (id INT, unused INT, {column})",
            f"ALTER TABLE t{index} DROP COLUMN unused",
            f"ALTER TABLE t{index} ADD COLUMN added INT",
            f"INSERT INTO t{index} (id, added) VALUES (1, 2)",
        )
        fail_over(cluster)
        assert cluster.execute(f"SELECT id, added FROM t{index}") == [(1, 2)]


def test_replaced_sequence_repeats_no_value_of_a_rolled_back_transaction(cluster):
    for _ in range(2):
        cluster.execute("CREATE OR REPLACE SEQUENCE numbers")
        with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT nextval('numbers')")
            assert cursor.fetchall() == [(1,)]
            connection.rollback()
    fail_over(cluster)
    assert cluster.execute("SELECT nextval('numbers') > 1") == [(True,)]
