"""`connect` stores every row of a source that can be read once, or refuses it without reading."""

import os
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import open_pipe

CSV = b"id\n1\n2\n3\n"
COLUMNS = "columns = {'id': 'BIGINT'}"


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO @table FROM read_csv('@path')",
        f"INSERT INTO @table FROM read_csv(['@path'], {COLUMNS})",
        "INSERT INTO @table FROM read_csv($path)",
        "INSERT INTO @table FROM read_csv('' || '@path')",
        "INSERT INTO @table FROM '@link'",
        'INSERT INTO @table FROM read_csv("@link")',
        "INSERT INTO @table FROM read_json('@path')",
        "SET VARIABLE path = '@path'; INSERT INTO @table FROM read_csv(getvariable('path'))",
        "CREATE OR REPLACE TABLE @table AS FROM read_csv('@path')",
        "CREATE TEMP VIEW piped AS FROM read_csv('@path')",
        "DELETE FROM @table WHERE id NOT IN (FROM read_csv('@path'))",
    ],
)
def test_statement_refuses_a_pipe(shared_cluster, tmp_path, statement):
    table = f"piped_{os.urandom(8).hex()}"
    with connect(shared_cluster) as connection, open_pipe(CSV) as path:
        (link := tmp_path / "rows.csv").symlink_to(path)
        connection.execute(f"CREATE TABLE {table} AS SELECT 1::BIGINT AS id")
        sql = statement.replace("@table", table).replace("@path", path).replace("@link", str(link))
        with pytest.raises(duckdb.NotImplementedException, match="is a pipe"):
            connection.execute(sql, {"path": path} if "$path" in sql else None)
        assert connection.execute(f"FROM {table}").fetchall() == [(1,)]
        assert Path(path).read_bytes() == CSV


def test_relation_refuses_a_pipe(shared_cluster):
    with connect(shared_cluster) as connection, open_pipe(CSV) as path:
        for create_relation in [
            connection.read_csv,
            connection.read_json,
            lambda path: connection.sql(f"FROM read_csv('{path}')"),
        ]:
            with pytest.raises(duckdb.NotImplementedException, match="is a pipe"):
                create_relation(path)
        assert Path(path).read_bytes() == CSV


def test_copy_and_local_query_read_a_pipe(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        with open_pipe(CSV) as path:
            assert connection.execute(f"COPY {table_name} FROM '{path}'").fetchall() == [(3,)]
        with open_pipe(CSV) as path:
            assert connection.execute(f"SELECT sum(id) FROM read_csv('{path}')").fetchall() == [
                (6,)
            ]


@pytest.mark.parametrize(
    "run_statement",
    [
        lambda connection, table: connection.execute(f"INSERT INTO {table} FROM stream"),
        lambda connection, table: connection.execute(
            f"INSERT INTO {table} FROM stream ANTI JOIN {table} USING (id)"
        ),
        lambda connection, table: connection.sql("FROM stream").insert_into(table),
        lambda connection, table: connection.sql(
            f"FROM stream ANTI JOIN {table} USING (id)"
        ).insert_into(table),
    ],
    ids=["insert", "join", "relation", "joined_relation"],
)
def test_arrow_stream_is_read_once(shared_cluster, table_name, run_statement):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        connection.register("stream", pa.table({"id": range(1000)}).to_reader(10))
        run_statement(connection, table_name)
        assert connection.execute(f"SELECT count(*) FROM {table_name}").fetchall() == [(1000,)]
