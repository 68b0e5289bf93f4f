"""A relation of one database, used on a connection to another, is refused as in DuckDB."""

import duckdb
import pytest

from tests.clients.support import connect


def copy_by_name(target, relation):
    target.execute("INSERT INTO orders FROM relation")


def replace_by_name(target, relation):
    target.execute("CREATE OR REPLACE TABLE orders AS FROM relation")


def copy_derived(target, relation):
    target.sql("FROM relation").insert_into("orders")


def copy_registered(target, relation):
    target.register("source_rows", relation)
    target.execute("INSERT INTO orders FROM source_rows")


def test_copy_between_databases_is_refused(shared_cluster, cluster):
    with connect(shared_cluster) as source, connect(cluster) as target:
        source.execute("CREATE TEMP TABLE orders AS SELECT 'source' AS origin")
        target.execute("CREATE TABLE orders AS SELECT 'target' AS origin")
        for copy in [copy_by_name, replace_by_name, copy_registered, copy_derived]:
            with pytest.raises(duckdb.InvalidInputException, match="another database"):
                copy(target, source.table("orders"))
        with connect(cluster) as other:
            copy_by_name(target, other.table("orders"))
        assert target.execute("FROM orders").fetchall() == [("target",)] * 2
