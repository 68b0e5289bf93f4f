"""`connect` loads a pipe through a scan whose bind reads no sample of it."""

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import open_pipe

CSV, JSON = b"1\n2\n", b'{"id":1}\n{"id":2}\n'
COLUMNS = "columns = {'id': 'BIGINT'}"
TWO_COLUMNS = "columns = {'id': 'BIGINT', 'note': 'VARCHAR'}"
QUERIES = {
    "csv": (CSV, f"FROM read_csv(?, auto_detect = false, header = false, {COLUMNS})"),
    "cast_csv": (CSV, "FROM read_csv(?, auto_detect := false, columns := {'id': 'VARCHAR'})"),
    "json": (JSON, f"FROM read_json(?, format = 'nd', records = true, {COLUMNS})"),
    "two_columns": (JSON, f"SELECT id FROM read_json(?, {TWO_COLUMNS})"),
    "clock": (JSON, f"SELECT id FROM read_ndjson(?, {TWO_COLUMNS}) WHERE now() IS NOT NULL"),
    "objects": (JSON, "SELECT (json->>'id')::BIGINT FROM read_ndjson_objects(?)"),
}


@pytest.mark.parametrize("is_literal", [False, True])
@pytest.mark.parametrize("form", QUERIES)
def test_all_rows_are_stored(shared_cluster, table_name, form, is_literal):
    data, query = QUERIES[form]
    with connect(shared_cluster) as connection, open_pipe(data) as path:
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        sql = f"INSERT INTO {table_name} {query}"
        connection.execute(*([sql.replace("?", f"'{path}'")] if is_literal else [sql, [path]]))
    assert shared_cluster.execute(f"FROM {table_name} ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize(
    "options",
    [
        COLUMNS,
        "columns = {'id': 'BIGINT',}",
        f"{TWO_COLUMNS}, auto_detect = true",
        f"{TWO_COLUMNS}, records = 'auto'",
        f"{TWO_COLUMNS}, geojson = true",
    ],
)
def test_scan_that_reads_a_sample_is_refused(shared_cluster, table_name, options):
    with (
        connect(shared_cluster) as connection,
        open_pipe(JSON) as path,
        pytest.raises(duckdb.NotImplementedException, match="is a pipe"),
    ):
        connection.execute(f"CREATE TABLE {table_name} AS FROM read_json('{path}', {options})")


def test_null_device_is_an_empty_file(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS FROM read_csv('/dev/null', {COLUMNS})")
    assert shared_cluster.execute(f"FROM {table_name}") == []
