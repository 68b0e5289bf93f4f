"""`connect` stores all rows of a pipe whose path an attached view computes, or refuses it."""

import contextlib

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.python_package_support import open_pipe

CSV = b"id\n1\n2\n3\n"


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="only whole strings are tested")
def test_all_rows_are_stored(shared_cluster, tmp_path, table_name):
    (link := tmp_path / "rows.csv").write_bytes(CSV)
    with duckdb.connect(tmp_path / "jobs.duckdb", config=LOCAL_CONFIG) as database:
        database.execute(f"CREATE VIEW source AS FROM read_csv('{tmp_path}/rows' || '.csv')")
    with connect(shared_cluster) as connection, open_pipe(CSV) as path:
        connection.execute(f"ATTACH '{tmp_path}/jobs.duckdb'; CREATE TABLE {table_name} (id INT)")
        link.unlink()
        link.symlink_to(path)
        with contextlib.suppress(duckdb.NotImplementedException):
            connection.execute(f"INSERT INTO {table_name} FROM jobs.source")
            check_one_of(connection.execute(f"FROM {table_name}").fetchall(), [(1,), (2,), (3,)])
