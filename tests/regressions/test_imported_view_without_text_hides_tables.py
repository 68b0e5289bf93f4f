"""An imported view without SQL text is judged as one that CREATE VIEW has made."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness.query import QueryClient, QueryError
from tests.regressions.guard_support import (
    DENIAL,
    connect_gateway,
    create_limited_token,
    execute,
    fail_over,
    import_relation_views,
)


def test_statement_sees_the_appends_behind_the_view(cluster, tmp_path):
    setup = "CREATE TABLE shipment_rows (id BIGINT); CREATE TABLE invoices (id BIGINT)"
    import_relation_views(cluster, tmp_path, setup, {"old_name": "FROM shipment_rows"})
    cluster.execute("ALTER VIEW old_name RENAME TO shipments")
    for table in ["shipment_rows", "invoices"]:
        cluster.ingest(table, pa.table({"id": range(100)}), mode="append")
    with cluster.connect_writer() as connection:
        sql = "DELETE FROM invoices WHERE id NOT IN (FROM shipments WHERE id * ? >= 0)"
        execute(connection, sql, [2])
    assert cluster.execute("SELECT count(*) FROM invoices") == [(100,)]


def test_sequence_behind_the_view_repeats_no_value_after_a_failover(cluster, tmp_path):
    views = {"next_ticket": "SELECT nextval('tickets') AS ticket"}
    import_relation_views(cluster, tmp_path, "CREATE SEQUENCE tickets", views)

    def take_ticket():
        with cluster.connect_writer() as connection:
            return execute(connection, "SELECT ?, ticket FROM next_ticket", ["job"])[0][1]

    first_ticket = take_ticket()
    fail_over(cluster)
    assert take_ticket() > first_ticket


def test_limit_and_result_cache_see_through_the_view(cluster, tmp_path):
    setup = "CREATE SCHEMA hr; CREATE TABLE hr.salaries AS SELECT 'ann' AS name;"
    setup += "CREATE TABLE teams AS SELECT 'red' AS name"
    views = {
        "payroll": "FROM hr.salaries",
        "team_view": "SELECT name || '' AS name, 'nan'::DOUBLE AS score FROM teams",
        "clock": "SELECT now()::VARCHAR AS value",
        "dice": "SELECT random() AS value",
    }
    import_relation_views(cluster, tmp_path, setup, views)
    token = create_limited_token(cluster, "job", "main.*")
    client = QueryClient(cluster, token=token)
    with pytest.raises(QueryError, match=DENIAL):
        client.send("PIVOT payroll ON name")
    with connect_gateway(cluster, token) as connection, pytest.raises(Error, match=DENIAL):
        execute(connection, "PIVOT payroll ON name")
    assert client.query_value("SELECT red FROM (PIVOT team_view ON name)") == 1
    for view in ["clock", "dice"]:
        assert len({QueryClient(cluster).query_value(f"FROM {view}") for _ in range(3)}) == 3


def test_view_that_has_lost_a_commented_column_does_not_end_the_term(cluster, tmp_path):
    import_relation_views(
        cluster,
        tmp_path,
        "CREATE TABLE orders AS SELECT 1 AS id, 'a' AS note",
        {"report": "FROM orders"},
        "COMMENT ON COLUMN report.note IS 'lost'; COMMENT ON COLUMN report.id IS 'kept'",
    )
    with cluster.connect_writer() as connection:
        # A failover would end the session that has this variable.
        execute(connection, "SET VARIABLE marker = 1")
        execute(connection, "ALTER TABLE orders DROP COLUMN note")
        assert execute(connection, "FROM report") == [(1,)]
        execute(connection, "INSERT INTO orders VALUES (2)")
        cluster.seal()
        assert execute(connection, "SELECT getvariable('marker')") == [(1,)]
    sql = "SELECT comment FROM duckdb_columns() WHERE table_name = 'report'"
    assert cluster.query(sql) == [("kept",)]


def test_each_refusal_holds_through_the_view(cluster, tmp_path):
    (tmp_path / "rows.csv").write_text("id\n1\n")
    setup = """CREATE SCHEMA hr; CREATE TABLE hr.secret AS SELECT 1 AS id; CREATE SEQUENCE hr.ids;
        CREATE VIEW hr.secret_view AS FROM hr.secret; CREATE MACRO next_id() AS nextval('hr.ids');
        CREATE MACRO get_secret() AS (FROM hr.secret);
        CREATE MACRO list_secrets() AS TABLE FROM hr.secret"""
    limited_queries = [
        "FROM hr.secret_view",
        "SELECT get_secret()",
        "FROM list_secrets()",
        "FROM query('FROM hr.secret')",
        "FROM query_table('hr.sec' || 'ret')",
        "FROM (SUMMARIZE hr.secret)",
        "FROM (DESCRIBE hr.secret)",
        "FROM pragma_storage_info('hr.secret')",
        "SELECT estimated_size FROM duckdb_tables()",
        "SELECT nextval('hr.ids')",
        "SELECT next_id()",
    ]
    denied_queries = [f"FROM read_csv('{tmp_path}/rows.csv')", "FROM duckdb_secrets()"]
    views = {f"view_{index}": sql for index, sql in enumerate(limited_queries + denied_queries)}
    import_relation_views(cluster, tmp_path, setup, views)
    counter_sql = "SELECT sql FROM duckdb_sequences()"
    counter = cluster.execute(counter_sql)
    token = create_limited_token(cluster, "job", "main.*")
    with connect_gateway(cluster, token) as limited, cluster.connect_writer() as unlimited:
        for view, query in views.items():
            connection = limited if query in limited_queries else unlimited
            for sql, parameters in [
                (f"FROM {view}", None),
                (f"SELECT ?, * FROM {view}", ["label"]),
                (f"WITH unplanned AS (PIVOT (SELECT 1 AS a) ON a) FROM {view}", None),
            ]:
                with pytest.raises(Error, match="UNAUTHORIZED"):
                    execute(connection, sql, parameters)
    assert cluster.execute(counter_sql) == counter
