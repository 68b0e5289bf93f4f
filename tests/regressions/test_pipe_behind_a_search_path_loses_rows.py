"""`connect` stores all rows of a pipe or refuses it, however DuckDB resolves its path."""

import os

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import open_pipe


@pytest.mark.parametrize("form", ["search_path", "uri", "home_directory"])
def test_pipe_is_stored_whole_or_refused(shared_cluster, table_name, form):
    with connect(shared_cluster) as connection, open_pipe(b"1\n2\n") as path:
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        connection.execute(f"SET file_search_path = '{os.path.dirname(path)}'")
        if form == "home_directory":
            connection.execute(f"SET home_directory = '{os.path.dirname(path)}'")
        name = {
            "search_path": os.path.basename(path),
            "uri": f"file://localhost{path}",
            "home_directory": f"~/{os.path.basename(path)}",
        }[form]
        expected = [(1,), (2,)]
        try:
            connection.execute(f"INSERT INTO {table_name} FROM read_csv('{name}', header = false)")
        except duckdb.NotImplementedException:
            expected = []
    assert shared_cluster.execute(f"FROM {table_name} ORDER BY id") == expected
