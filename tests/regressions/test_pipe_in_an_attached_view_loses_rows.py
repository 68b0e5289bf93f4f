"""`connect` refuses, without reading it, a pipe that an attached view or macro names."""

import os
from pathlib import Path

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.python_package_support import open_pipe

CSV = b"id\n1\n2\n3\n"
DEFINITIONS = """
    CREATE VIEW direct AS FROM read_csv('@path');
    CREATE VIEW named AS FROM '@path';
    CREATE VIEW nested AS FROM direct;
    CREATE VIEW by_variable AS FROM read_csv(getvariable('path'));
    CREATE MACRO constant() AS TABLE FROM read_csv('@path');
    CREATE MACRO second(minimum, path) AS TABLE FROM read_csv(path) WHERE id > minimum;
    CREATE MACRO maximum() AS (SELECT max(id) FROM read_csv('@path'));
    CREATE VIEW unrelated AS SELECT 7 AS id;
    CREATE VIEW typed AS FROM read_csv(
        '@path', columns = {'id': 'BIGINT'}, header = true, auto_detect = false);
"""
SOURCES = [
    *("FROM jobs.direct", "FROM jobs.named", "FROM jobs.nested", "FROM jobs.by_variable"),
    *("FROM jobs.constant()", "FROM jobs.second(0, '@path')", "FROM jobs.second(0, $path)"),
    "SELECT jobs.maximum() FROM jobs.unrelated",
]


@pytest.fixture
def connection(shared_cluster, tmp_path):
    (path := tmp_path / "rows.csv").write_bytes(CSV)
    with duckdb.connect(tmp_path / "jobs.duckdb", config=LOCAL_CONFIG) as database:
        database.execute(f"SET VARIABLE path = '{path}'; {DEFINITIONS.replace('@path', str(path))}")
    with connect(shared_cluster) as connection:
        connection.execute(f"ATTACH '{tmp_path}/jobs.duckdb'; SET VARIABLE path = '{path}'")
        yield connection


@pytest.mark.parametrize("source", SOURCES)
def test_pipe_is_refused(connection, tmp_path, source):
    table, link = f"piped_{os.urandom(8).hex()}", tmp_path / "rows.csv"
    connection.execute(f"CREATE TABLE {table} (id BIGINT)")
    sql = f"INSERT INTO {table} {source.replace('@path', str(link))}"
    parameters = {"path": str(link)} if "$path" in sql else None
    with open_pipe(CSV) as path:
        link.unlink()
        link.symlink_to(path)
        with pytest.raises(duckdb.NotImplementedException, match="is a pipe"):
            connection.execute(sql, parameters)
        connection.execute(f"INSERT INTO {table} SELECT id FROM jobs.unrelated")
        assert Path(path).read_bytes() == CSV
    link.unlink()
    link.write_bytes(CSV)
    connection.execute(sql, parameters)
    assert connection.execute(f"SELECT max(id) FROM {table} WHERE id <> 7").fetchall() == [(3,)]


def test_pipe_that_is_bound_once_or_not_sampled_is_read(connection, tmp_path, table_name):
    connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    for sql in [
        f"INSERT INTO {table_name} FROM jobs.typed",
        "SELECT count(*) FROM jobs.constant()",
    ]:
        with open_pipe(CSV) as path:
            (link := tmp_path / "rows.csv").unlink()
            link.symlink_to(path)
            assert connection.execute(sql).fetchall() == [(3,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT '/dev/zero' AS v",
        "SELECT v FROM (SELECT '/dev/zero' AS v) WHERE v = '/dev/zero'",
        "SELECT DISTINCT '/dev/zero' FROM read_csv(getvariable('path'))",
        "SELECT v FROM (VALUES ('/dev/zero', '/dev/zero')) t(v, w)",
    ],
)
def test_device_name_as_data_is_stored(connection, table_name, query):
    connection.execute(f"CREATE VIEW jobs.devices AS {query}")
    connection.execute(f"CREATE TABLE {table_name} AS FROM jobs.devices")
    assert connection.execute(f"FROM {table_name}").fetchall() == [("/dev/zero",)]


def test_device_name_in_a_list_is_data(connection, table_name):
    query = "FROM (SELECT 'a' AS v) WHERE v IN ('a', '/dev/zero')"
    connection.execute(f"CREATE VIEW jobs.devices AS {query}")
    connection.execute(f"CREATE TABLE {table_name} AS FROM jobs.devices")
    assert connection.execute(f"FROM {table_name}").fetchall() == [("a",)]
