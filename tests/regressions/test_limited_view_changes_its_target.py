"""A limited token's view never comes to read a table outside the token's patterns."""

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
    execute,
)
from tests.regressions.outcome_support import (
    check_outcome,
    try_sql,
)


def test_view_does_not_resolve_to_a_forbidden_table_after_a_drop(cluster):
    cluster.execute("CREATE SCHEMA staging; CREATE TABLE salaries AS SELECT 'secret' AS value")
    token = create_limited_token(cluster, "loader", "staging.*")
    with connect_gateway(cluster, token) as connection:
        execute(connection, "CREATE TABLE staging.salaries AS SELECT 'own' AS value")
    try_sql(cluster, "CREATE VIEW staging.report AS FROM salaries", token)
    try_sql(cluster, "DROP TABLE staging.salaries", token)
    try_sql(cluster, "CREATE TABLE staging.report_copy AS FROM staging.report")
    replies = [
        try_sql(cluster, f"FROM staging.{name}", token) for name in ["report", "report_copy"]
    ]
    check_outcome("secret" not in str(replies), replies)


def test_view_needs_a_schema_only_for_a_name_that_can_resolve_outside_the_patterns(cluster):
    cluster.execute(
        """CREATE SCHEMA staging; CREATE TABLE staging.salaries (id INT);
        CREATE TABLE events (id INT);
        CREATE TABLE salaries (id INT); CREATE MACRO list_salaries() AS TABLE FROM salaries"""
    )
    token = create_limited_token(cluster, "loader", "staging.*")
    main_token = create_limited_token(cluster, "job", "main.*")
    connect_gateway(cluster, main_token).close()

    def create_view(query, name="staging.report", token=token):
        return try_sql(cluster, f"CREATE OR REPLACE VIEW {name} AS {query}", token).get("error")

    for query in [
        "FROM salaries",
        f"FROM {cluster.endpoints.database}.salaries",
        "WITH salaries AS (FROM salaries) FROM salaries",
        "FROM (WITH salaries AS (SELECT 1) FROM salaries), salaries",
        "WITH RECURSIVE salaries AS (FROM salaries UNION FROM salaries) FROM salaries",
        "FROM query('FROM salaries')",
        "FROM query_table('salaries')",
        "FROM list_salaries()",
    ]:
        assert "without its schema" in (create_view(query) or ""), query
    for query in [
        "SELECT id AS events FROM staging.salaries",
        "WITH a AS (FROM staging.salaries), events AS (FROM a) FROM events WHERE id IN (FROM a)",
        "WITH RECURSIVE events AS (SELECT 1 UNION FROM events) FROM events",
    ]:
        assert create_view(query) is None, query
    assert create_view("FROM events", "report", main_token) is None
    assert "without its schema" in create_view("FROM salaries", "report", main_token)
