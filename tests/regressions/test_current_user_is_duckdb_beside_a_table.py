"""`current_user` is the token's name, also in a query that reads a table."""

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
    create_schema,
)


def test_filter_on_current_user_matches_the_name_of_the_token(shared_cluster):
    with (
        create_schema(shared_cluster) as schema,
        QueryClient(shared_cluster).connect_postgres() as connection,
    ):
        (name,) = connection.execute("SELECT current_user").fetchone()
        assert name != "duckdb"
        shared_cluster.execute(f"CREATE TABLE {schema}.reports AS SELECT '{name}' AS owner")
        shared_cluster.seal()
        sql = f"SELECT current_user, count(*) FROM {schema}.reports WHERE owner = current_user"
        check_one_of(connection.execute(sql).fetchone(), (name, 1))
        sql = f"""FROM (FROM {schema}.reports SELECT session_user,
            current_user() || '' AS current_user, current_user::TEXT = owner AS is_owner)"""
        cursor = connection.execute(sql)
        assert cursor.fetchall() == [(name, name, True)]
        assert cursor.description[0].name == "session_user"
