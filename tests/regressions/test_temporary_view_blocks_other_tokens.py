"""One session's temporary view does not make the gateway refuse other tokens' statements."""

from harness.query import SESSION_HEADER
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    issue_token,
)


def test_limited_token_runs_statements_that_contain_the_views_name(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE SCHEMA billing",
        "CREATE SEQUENCE billing.ids",
        "CREATE SCHEMA staging",
        "CREATE TABLE staging.orders (id INTEGER)",
    )
    billing = create_gateway_client(
        cluster, issue_token(cluster, "billing", "writer", "--allow", "billing.*")
    )
    loader = create_gateway_client(
        cluster, issue_token(cluster, "loader", "writer", "--allow", "staging.*")
    )
    loader.execute("FROM staging.orders")
    for name in ["orders", "select"]:
        sql = f"""CREATE TEMPORARY VIEW "{name}" AS SELECT nextval('billing.ids') AS id"""
        billing.send_sql(sql, {SESSION_HEADER: "new"})
    cluster.seal()
    statements = ["FROM staging.orders", "SELECT 1", "INSERT INTO staging.orders SELECT 1"]
    errors = [loader.send_sql(sql).error for sql in statements]
    check_condition(not any(errors), errors)
