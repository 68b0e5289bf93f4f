"""A statement without a plan gets the refusals and the appends of one with a plan."""

import pytest
from adbc_driver_manager import Error

from harness.query import QueryClient, QueryError
from tests import test_limited_tokens
from tests.regressions.guard_support import DENIAL, connect_gateway, create_limited_token, execute

SPELLINGS = ["$$hr.salaries$$", "E'hr.salaries'", "N'hr.salaries'", "$$hr.salary_view$$"]
TOTALS_SETUP = """
    CREATE TABLE sales AS SELECT i // 2 + 2 AS id, ['air', 'sea'][i % 2 + 1] AS kind, 1 AS amount
        FROM range(10000) t(i);
    CREATE TABLE totals AS SELECT 1 AS id, 0 AS air, 0 AS sea;
    CREATE TABLE audited AS FROM totals; CREATE TABLE audit (note VARCHAR);
    CREATE TRIGGER note AFTER INSERT ON audited REFERENCING NEW TABLE AS added FOR EACH STATEMENT
        INSERT INTO audit SELECT id FROM added
"""
PIVOT = "FROM (PIVOT sales ON kind USING sum(amount) GROUP BY id)"


def test_summarize_of_a_string_needs_the_table_and_sees_its_appends(cluster):
    cluster.execute(
        "CREATE SCHEMA hr; CREATE TABLE hr.salaries (amount INTEGER)",
        "CREATE VIEW hr.salary_view AS FROM hr.salaries",
    )
    for index, name in enumerate(SPELLINGS):
        cluster.execute("INSERT INTO hr.salaries VALUES (4242)")
        sql = f"PIVOT (SUMMARIZE {name}) ON column_name USING first(count) GROUP BY column_type"
        assert cluster.execute(sql) == [("INTEGER", index + 1)]
    cluster.seal()
    token = create_limited_token(cluster, "job", "main.*")
    with connect_gateway(cluster, token) as connection:
        for name in SPELLINGS:
            for verb in ["SUMMARIZE", "DESCRIBE"]:
                sql = f"PIVOT ({verb} {name}) ON column_name"
                with pytest.raises(QueryError, match=DENIAL):
                    QueryClient(cluster, token=token).send(sql)
                with pytest.raises(Error, match=DENIAL):
                    execute(connection, sql)
                with pytest.raises(Error, match=DENIAL):
                    execute(connection, f"SELECT ?, * FROM ({verb} {name})", ["label"])


def test_insert_that_would_read_its_own_rows_is_refused(cluster):
    cluster.execute(TOTALS_SETUP)
    with cluster.connect_writer() as connection:
        for sql, parameters in [
            (f"INSERT INTO totals {PIVOT} UNION ALL FROM totals RETURNING id", None),
            (f"INSERT INTO audited {PIVOT} UNION ALL FROM audited", None),
            (
                "INSERT INTO totals SELECT id, length([?]), 1 FROM sales"
                " UNION ALL FROM totals RETURNING id",
                [1],
            ),
            (
                f"WITH added AS (INSERT INTO totals {PIVOT} UNION ALL FROM totals RETURNING id)"
                " SELECT count(*) FROM added",
                None,
            ),
        ]:
            with pytest.raises(Error, match="can insert rows twice"):
                execute(connection, sql, parameters)
        execute(connection, f"INSERT INTO totals {PIVOT} UNION ALL FROM totals")
        execute(connection, f"INSERT INTO totals {PIVOT} UNION ALL FROM audited RETURNING id")
        assert execute(connection, "SELECT count(*) FROM totals") == [(10_003,)]


def test_each_refusal_of_a_limited_token_holds_without_a_plan(cluster):
    cluster.execute(test_limited_tokens.SETUP)
    token = create_limited_token(cluster, "job", "own.*")
    verbs = ("FROM", "SELECT", "INSERT", "UPDATE", "DELETE", "MERGE")
    statements = [sql for sql in test_limited_tokens.REFUSED_STATEMENTS if sql.startswith(verbs)]
    assert len(statements) > 30
    with connect_gateway(cluster, token) as connection:
        for sql in statements:
            with pytest.raises(Error, match=DENIAL):
                execute(connection, f"WITH unplanned AS (PIVOT (SELECT 1 AS a) ON a) {sql}")
            if sql.startswith(verbs[:2]):
                with pytest.raises(Error, match=DENIAL):
                    execute(connection, f"SELECT ?, * FROM ({sql})", ["label"])
