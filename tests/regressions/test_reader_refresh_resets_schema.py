"""A `Reader` keeps its search path at a refresh, and never reads another schema's table instead."""

import duckdb
import pagelayer
import pytest

SETUP = """
    CREATE SCHEMA sales; CREATE SCHEMA memory; CREATE TABLE sales.orders AS SELECT 'sales';
    CREATE TABLE main.orders AS SELECT 'main'
"""


@pytest.fixture
def reader(cluster):
    cluster.execute(SETUP)
    cluster.seal()
    directory = cluster.endpoints.get_database_path().parents[1]
    with pagelayer.Reader(directory.parent, directory.name, config={"threads": 1}) as reader:
        yield reader


def publish_change(cluster, statement="INSERT INTO main.orders VALUES ('new')"):
    cluster.execute(statement)
    return cluster.seal()


def test_refresh_keeps_the_schema(cluster, reader):
    for statement in ["USE sales", "SET search_path = 'sales,main'"]:
        reader.execute(statement)
        assert publish_change(cluster) == reader.refresh()
        assert reader.execute("FROM orders").fetchall() == [("sales",)]


def test_refresh_fails_while_the_schema_is_missing(cluster, reader):
    reader.execute("USE sales")
    snapshot_id = reader.snapshot_id
    publish_change(cluster, "DROP SCHEMA sales CASCADE")
    for _ in range(2):
        with pytest.raises(duckdb.CatalogException, match="sales"):
            reader.refresh()
        with pytest.raises(duckdb.CatalogException):
            reader.execute("FROM orders")
    reader.refresh(snapshot_id)
    assert reader.execute("FROM orders").fetchall() == [("sales",)]


def test_refresh_in_a_transaction_is_refused(cluster, reader):
    reader.execute("BEGIN")
    publish_change(cluster)
    with pytest.raises(duckdb.TransactionException):
        reader.refresh()
    assert reader.execute("ROLLBACK; FROM orders").fetchall() == [("main",)]
    reader.refresh()
    assert reader.execute("SELECT count(*) FROM orders").fetchall() == [(2,)]
