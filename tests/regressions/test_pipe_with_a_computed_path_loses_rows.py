"""`connect` refuses, without reading it, a pipe whose path an attached view or macro computes."""

from pathlib import Path

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.python_package_support import open_pipe

CSV = b"id\n1\n2\n3\n"
DEFINITIONS = """
    CREATE MACRO add_suffix(stem, suffix := '.csv') AS stem || suffix;
    CREATE VIEW source AS FROM read_csv('@stem' || '.csv');
    CREATE VIEW by_variable AS FROM read_csv([getvariable('stem') || '.csv']);
    CREATE VIEW by_macro AS FROM read_csv(add_suffix('@stem'));
    CREATE VIEW by_query AS FROM query('FROM read_csv(''@stem' || '.csv'')');
    CREATE MACRO by_stem(stem) AS TABLE FROM read_csv(stem || '.csv');
    CREATE MACRO by_nested_call(stem) AS TABLE FROM read_csv(jobs.add_suffix(trim(stem)));
    CREATE MACRO by_default(minimum, stem := '@stem') AS TABLE FROM jobs.by_stem(stem := stem);
    CREATE MACRO by_table(name) AS TABLE FROM query_table(name || '.csv');
    CREATE MACRO maximum(stem) AS (SELECT max(id) FROM read_csv(format('{}.csv', stem)));
    CREATE VIEW one_row AS SELECT 1;
"""
SOURCES = [
    *("FROM jobs.source", "FROM jobs.by_variable", "FROM jobs.by_macro", "FROM jobs.by_query"),
    *("FROM jobs.by_stem('@stem')", "FROM jobs.by_stem($stem)", "FROM jobs.by_default(0)"),
    *("FROM jobs.by_nested_call('@stem')", "FROM jobs.by_table('@stem')"),
    "SELECT jobs.maximum('@stem') FROM jobs.one_row",
]


@pytest.fixture
def connection(shared_cluster, tmp_path, table_name):
    (tmp_path / "rows.csv").write_bytes(CSV)
    set_variable = f"SET VARIABLE stem = '{tmp_path}/rows'"
    with duckdb.connect(tmp_path / "jobs.duckdb", config=LOCAL_CONFIG) as database:
        database.execute(f"{set_variable}; {DEFINITIONS.replace('@stem', f'{tmp_path}/rows')}")
    with connect(shared_cluster) as connection:
        connection.execute(f"ATTACH '{tmp_path}/jobs.duckdb'; {set_variable}")
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        yield connection


def check_pipe_is_refused(link, run_statement):
    with open_pipe(CSV) as path:
        link.unlink()
        link.symlink_to(path)
        with pytest.raises(duckdb.NotImplementedException, match="is a pipe"):
            run_statement()
        assert Path(path).read_bytes() == CSV
    link.unlink()
    link.write_bytes(CSV)


@pytest.mark.parametrize("source", SOURCES)
def test_pipe_is_refused_and_file_is_read(connection, tmp_path, table_name, source):
    sql = f"INSERT INTO {table_name} {source.replace('@stem', f'{tmp_path}/rows')}"
    parameters = {"stem": f"{tmp_path}/rows"} if "$stem" in sql else None
    check_pipe_is_refused(tmp_path / "rows.csv", lambda: connection.execute(sql, parameters))
    connection.execute(sql, parameters)
    assert connection.execute(f"SELECT max(id) FROM {table_name}").fetchall() == [(3,)]


def test_uncommitted_macros_are_followed(connection, tmp_path):
    connection.execute(f"""
        BEGIN;
        CREATE MACRO jobs.new_path(stem, suffix := '.csv') AS stem || suffix, () AS 'other';
        CREATE MACRO jobs.new_rows(stem := '{tmp_path}/rows') AS TABLE
            SELECT id, (id) AS copy FROM read_csv(jobs.new_path(stem))
    """)
    sql = "FROM jobs.new_rows()"
    check_pipe_is_refused(tmp_path / "rows.csv", lambda: connection.sql(sql).fetchall())


def test_macro_with_the_name_of_the_function_that_it_calls(connection, tmp_path, table_name):
    connection.execute("""
        CREATE MACRO jobs.rtrim(text) AS system.main.rtrim(text || text[0:0]);
        CREATE MACRO jobs.trimmed(path) AS TABLE FROM read_csv(jobs.rtrim(path))
    """)
    sql = f"INSERT INTO {table_name} FROM jobs.trimmed('{tmp_path}/rows.csv ')"
    check_pipe_is_refused(tmp_path / "rows.csv", lambda: connection.execute(sql))
    assert connection.execute(sql).fetchall() == [(3,)]
