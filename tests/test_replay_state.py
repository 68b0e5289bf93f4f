"""I13 for commits whose replay could depend on state that only the old engine had."""

import pytest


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


def test_table_macros_and_comments_on_new_views_survive_a_failover(cluster):
    """Each script is one transaction. A later checkpoint would hide its replay."""
    create = "CREATE TABLE t# (id INT); CREATE VIEW a# AS FROM t#"
    add_column, rename = "ALTER TABLE t# ADD COLUMN kind INT", "ALTER VIEW a# RENAME TO b#"
    scripts = [
        f"{create}; {add_column}; FROM a#; {rename}",
        f"{create}; {rename}; {add_column}; FROM b#",
        f"{create}; COMMENT ON COLUMN a#.id IS 'key'; {add_column}; FROM a#; {rename}",
        "CREATE VIEW b# AS SELECT 1 AS kind; DROP VIEW b#; ALTER TABLE events ADD COLUMN kind INT;"
        "FROM all_events; ALTER VIEW all_events RENAME TO b#",
    ]
    cluster.execute("CREATE TABLE events (id INT); CREATE VIEW all_events AS FROM events")
    macro = "CREATE OR REPLACE MACRO m(x INT, y := getvariable('v')) AS TABLE SELECT x + y"
    for index, script in enumerate(scripts):
        script += f"; COMMENT ON COLUMN b#.kind IS 'new'; SET VARIABLE v = #; {macro}"
        comments = "SELECT count(*) FROM duckdb_columns() WHERE comment = 'new'"
        cluster.execute(script.replace("#", str(index)))
        fail_over(cluster)
        assert cluster.execute(f"FROM m(1), ({comments})") == [(index + 1, index + 1)]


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


def test_sequence_repeats_no_value_after_a_setval_backwards(cluster):
    cluster.execute("CREATE SEQUENCE numbers")
    for _ in range(2):
        cluster.execute("SELECT setval('numbers', 1, false)")
        with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT nextval('numbers')")
            assert cursor.fetchall() == [(1,)]
            connection.rollback()
    fail_over(cluster)
    assert cluster.execute("SELECT nextval('numbers')") == [(2,)]


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_dropped_column_of_a_view_stays_dropped(cluster, is_snapshot):
    cluster.execute(
        "CREATE TABLE events (id INT, kind INT); CREATE VIEW all_events AS FROM events",
        "CREATE TABLE absent (id INT); CREATE VIEW invalid AS FROM absent; DROP TABLE absent",
        "COMMENT ON COLUMN all_events.kind IS 'old'",
    )
    cluster.seal()
    query = "SELECT column_name, comment FROM duckdb_columns() WHERE table_name = 'all_events'"
    expected = cluster.execute("ALTER TABLE events DROP COLUMN kind", "FROM all_events", query)
    assert expected == [("id", None)]
    fail_over(cluster)
    if is_snapshot:
        cluster.seal()
    assert (cluster.query if is_snapshot else cluster.execute)(query) == expected


def test_view_that_loses_a_commented_column_does_not_halt_an_old_format(start_cluster):
    cluster = start_cluster("--gateway-arg=--storage-version=v1.2.0")
    cluster.execute(
        "CREATE TABLE events (id INT, kind INT); CREATE VIEW all_events AS FROM events;"
        "COMMENT ON COLUMN all_events.kind IS 'old'",
        "ALTER TABLE events DROP COLUMN kind",
        "FROM all_events",
        "INSERT INTO events VALUES (1)",
    )
    assert cluster.query("FROM all_events", cluster.seal()) == [(1,)]


def test_view_that_loses_a_commented_column_causes_no_second_failover(start_cluster):
    cluster = start_cluster("--gateway-arg=--storage-version=v1.2.0")
    cluster.execute(
        "CREATE SCHEMA sales; USE sales; CREATE TABLE events (id INT, kind INT);"
        "CREATE VIEW all_events AS FROM events; COMMENT ON VIEW all_events IS 'view';"
        "COMMENT ON COLUMN all_events.id IS 'kept'; COMMENT ON COLUMN all_events.kind IS 'old'",
        "ALTER TABLE events DROP COLUMN kind",
    )
    fail_over(cluster)
    # A session's variable ends with the gateway's term.
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.execute("SET VARIABLE marker = 1")
        for row_count in (1, 2):
            cluster.execute("INSERT INTO sales.events VALUES (1)", "FROM sales.all_events")
            snapshot_id = cluster.seal()
            assert cluster.query("FROM sales.all_events", snapshot_id) == [(1,)] * row_count
        cursor.execute("SELECT getvariable('marker')")
        assert cursor.fetchall() == [(1,)]
    comments = """SELECT comment FROM duckdb_columns() WHERE comment NOT NULL
        UNION ALL SELECT comment FROM duckdb_views() WHERE comment NOT NULL ORDER BY ALL"""
    assert cluster.query(comments, snapshot_id) == [("kept",), ("view",)]


def test_view_that_binds_without_end_does_not_stop_seals(cluster):
    cluster.execute(
        "CREATE MACRO row_count() AS 1; CREATE VIEW slow AS FROM range(row_count())",
        "CREATE OR REPLACE MACRO row_count() AS coalesce(sleep_ms(3600000)::INT, 1)",
    )
    fail_over(cluster)
    cluster.seal()
    assert cluster.execute("SELECT view_name FROM duckdb_views() WHERE NOT internal") == [("slow",)]


@pytest.mark.parametrize("storage_version", ["v2.0.0", "v1.5.0", "v1.2.0"])
def test_updates_keep_the_sign_of_a_zero(start_cluster, storage_version):
    cluster = start_cluster(f"--gateway-arg=--storage-version={storage_version}")
    cluster.execute(
        "CREATE TYPE mass AS DOUBLE",
        "CREATE MACRO choose_value(id, seed) AS"
        " ['0.0', '-0.0', '1', NULL][(hash(id * 1000 + seed) % 4 + 1)::INT]::FLOAT",
        "CREATE TABLE numbers (id INT PRIMARY KEY, a DOUBLE, b STRUCT(x FLOAT), c mass)",
        "INSERT INTO numbers SELECT range, choose_value(range, 0) AS x, {'x': x}, x"
        " FROM range(5000)",
    )
    cluster.seal()
    query = "SELECT numbers::VARCHAR FROM numbers ORDER BY id"
    for seed in (1, 2):
        value = f"choose_value(id, {seed})"
        expected = cluster.execute(
            "UPDATE numbers SET a = 5, b = {'x': 5}, c = 5 WHERE id % 3 > 0;"
            f"UPDATE numbers SET a = {value}, b = {{'x': {value}}}, c = {value} WHERE id % 7 > 0",
            query,
        )
        fail_over(cluster)
        assert len(set(cluster.execute(query)) ^ set(expected)) == 0
