"""The expression of a relation's method can name a stored table, macro or type, as in DuckDB."""

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import create_schema

DEFINITIONS = """
    CREATE TABLE {0}.shipments AS SELECT 1 AS id, 'open' AS status;
    CREATE TABLE {0}.claims AS SELECT 1 AS id;
    CREATE MACRO {0}.is_open(status) AS status = 'open'
"""
CONDITIONS = ["id IN (SELECT id FROM {0}.claims)", "{0}.is_open(status)"]


def check_filter(connection, schema, condition):
    connection.execute(DEFINITIONS.format(schema))
    relation = connection.table(f"{schema}.shipments").filter(condition.format(schema))
    assert relation.fetchall() == [(1, "open")]


@pytest.mark.xfail(
    strict=True,
    raises=(duckdb.BinderException, duckdb.CatalogException),
    reason="the local instance binds the expression",
)
@pytest.mark.parametrize("condition", CONDITIONS)
def test_filter_on_the_cluster(shared_cluster, condition):
    with create_schema(shared_cluster) as schema, connect(shared_cluster) as connection:
        check_filter(connection, schema, condition)


@pytest.mark.parametrize("condition", CONDITIONS)
def test_filter_in_duckdb(condition):
    with duckdb.connect(config=LOCAL_CONFIG) as connection:
        check_filter(connection.execute("CREATE SCHEMA freight"), "freight", condition)
