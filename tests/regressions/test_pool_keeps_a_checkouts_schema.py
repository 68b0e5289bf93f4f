"""One checkout's `USE` does not reach the later checkouts of a pooled SQLAlchemy connection."""

import pytest
import sqlalchemy
from pagelayer.sqlalchemy import create_engine

SETUP = """
    CREATE SCHEMA sales; CREATE TABLE sales.orders AS SELECT 'sales';
    CREATE SCHEMA trial; CREATE TABLE trial.orders AS SELECT 'trial';
    CREATE TABLE main.orders AS SELECT 'main'
"""


@pytest.mark.parametrize("schema", ["main", "sales"])
def test_each_checkout_starts_in_the_initial_schema(cluster, schema):
    cluster.execute(SETUP)
    cluster.seal()
    directory = cluster.endpoints.get_database_path().parents[1]
    engine = create_engine(directory.parent, directory.name, config={"threads": 1}, pool_size=1)
    if schema != "main":
        sqlalchemy.event.listen(engine, "connect", lambda dbapi, _: dbapi.execute(f"USE {schema}"))
    try:
        for change in [None, "CREATE TABLE other (id INT)", "DROP SCHEMA trial CASCADE"]:
            with engine.begin() as connection:
                connection.exec_driver_sql("USE trial")
            if change:
                cluster.execute(change)
                cluster.seal()
            with engine.connect() as connection:
                assert connection.exec_driver_sql("FROM orders").fetchall() == [(schema,)]
    finally:
        engine.dispose()
