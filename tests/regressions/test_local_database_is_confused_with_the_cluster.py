"""A statement that names a local database or the cluster reaches that one, or fails."""

import contextlib
import json

import duckdb
import pytest

from harness.dbt_project import DBT_PROGRAM, get_cluster_target, write_project
from harness.tools import get_client_environment
from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import (
    check_one_of,
    check_outcome,
    run_package_script,
)

COPY_MACRO = """{% macro copy(source, destination) %}
{% do run_query('COPY FROM DATABASE ' ~ source ~ ' TO ' ~ destination) %}{% endmacro %}"""
LIST_TABLE = "SELECT table_name FROM duckdb_tables() WHERE table_name = '{}'"


@pytest.mark.parametrize("is_export", [True, False])
def test_copy_in_dbt_copies_the_table_or_fails(start_cluster, tmp_path, is_export):
    cluster, path = start_cluster(), tmp_path / "archive.duckdb"
    cluster.execute("CREATE TABLE shipments AS FROM range(5)")
    with duckdb.connect(path, config=LOCAL_CONFIG) as archive:
        archive.execute("CREATE TABLE old_shipments AS FROM range(5)")
    target = get_cluster_target("freight", cluster.get_writer_config())
    target["attach"].append({"path": str(path)})
    write_project(tmp_path, target, {"macros/copy.sql": COPY_MACRO})
    source, destination = ("freight", "archive") if is_export else ("archive", "freight")
    arguments = [
        "run-operation",
        "copy",
        "--args",
        json.dumps({"source": source, "destination": destination}),
    ]
    environment = get_client_environment("dbt")
    result = run_package_script(
        DBT_PROGRAM, *arguments, environment=environment, directory=tmp_path
    )
    if is_export:
        with duckdb.connect(path, config=LOCAL_CONFIG) as archive:
            tables = archive.execute(LIST_TABLE.format("shipments")).fetchall()
    else:
        tables = cluster.execute(LIST_TABLE.format("old_shipments"))
    check_outcome((result.returncode == 0) == bool(tables), (result.returncode, tables))


def test_write_to_an_attached_copy_does_not_change_the_cluster(
    shared_cluster, table_name, tmp_path
):
    path, create_table = (
        tmp_path / "freight.duckdb",
        f"CREATE TABLE {table_name} AS FROM range(100)",
    )
    with duckdb.connect(path, config=LOCAL_CONFIG) as connection:
        connection.execute(create_table)
    shared_cluster.execute(create_table)
    with connect(shared_cluster) as connection, contextlib.suppress(duckdb.Error):
        connection.execute(f"ATTACH '{path}'")
        connection.execute(f"DELETE FROM freight.{table_name} WHERE range >= 10")
    check_one_of(shared_cluster.execute(f"SELECT count(*) FROM {table_name}"), [(100,)])


@pytest.mark.parametrize(
    "sql",
    [
        "ATTACH '{}/Freight.db' (BLOCK_SIZE 16384)",
        "ATTACH DATABASE concat('{}', '/freight.duckdb')",
        "ATTACH '{}/other.duckdb' AS \"FREIGHT\"",
        "ATTACH OR REPLACE 'duckdb:{}/freight.duckdb'",
        "ATTACH '{}/freight.2027-01-08T10:30.duckdb'",
        "DETACH freight",
    ],
)
def test_name_of_the_cluster_is_in_use(shared_cluster, tmp_path, sql):
    with connect(shared_cluster) as connection:
        connection.execute(f"ATTACH IF NOT EXISTS '{tmp_path}/freight.duckdb'")
        with pytest.raises(duckdb.BinderException, match=r"(?i)freight"):
            connection.execute(sql.format(tmp_path))
        assert not list(tmp_path.iterdir())
        connection.execute(f"ATTACH '{tmp_path}/freight.duckdb' AS copy; DETACH copy")
