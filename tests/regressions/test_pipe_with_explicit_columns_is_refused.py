"""`connect` loads a pipe through a scan whose bind reads no sample of it."""

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import open_pipe

SCANS = {
    "csv": (b"1\n2\n", "read_csv('{}', auto_detect = false, header = false, {})"),
    "json": (b'{"id":1}\n{"id":2}\n', "read_json('{}', format = 'nd', records = true, {})"),
}


@pytest.mark.xfail(
    strict=True, raises=duckdb.NotImplementedException, reason="every pipe is refused"
)
@pytest.mark.parametrize("form", SCANS)
def test_all_rows_are_stored(shared_cluster, table_name, form):
    data, scan = SCANS[form]
    with connect(shared_cluster) as connection, open_pipe(data) as path:
        connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        source = scan.format(path, "columns = {'id': 'BIGINT'}")
        connection.execute(f"INSERT INTO {table_name} FROM {source}")
    assert shared_cluster.execute(f"FROM {table_name} ORDER BY id") == [(1,), (2,)]
