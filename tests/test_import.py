"""`import` takes the files of every supported DuckDB version, and refuses damaged ones."""

import os

import duckdb
import pytest

from harness import run_python

ROW_COUNT = 300_000
SUMMARY_QUERY = "SELECT count(*), sum(id), count(DISTINCT name) FROM items"

# With "wal", the process exits without a checkpoint, so the last 10 rows exist only in the WAL.
CREATE_FILE = f"""
import duckdb, os, sys
connection = duckdb.connect(sys.argv[1])
connection.execute("CREATE TABLE items (id BIGINT, name VARCHAR)")
insert = "INSERT INTO items SELECT range, md5(range::VARCHAR) FROM range(?, ?)"
connection.execute(insert, [0, {ROW_COUNT - 10}])
connection.execute("CHECKPOINT")
connection.execute(insert, [{ROW_COUNT - 10}, {ROW_COUNT}])
if sys.argv[2] == "wal":
    os._exit(0)
connection.close()
"""
READ_FILE = f"""
import duckdb, sys
print(duckdb.connect(sys.argv[1], read_only=True).execute("{SUMMARY_QUERY}").fetchall())
"""


def get_expected_summary(row_count):
    return [(row_count, row_count * (row_count - 1) // 2, row_count)]


def create_file(directory, state="checkpointed", duckdb_version=None):
    path = directory / "source.duckdb"
    run_python(CREATE_FILE, path, state, duckdb_version=duckdb_version)
    assert path.with_suffix(".duckdb.wal").exists() == (state == "wal")
    return path


@pytest.mark.parametrize("state", ["checkpointed", "wal"])
@pytest.mark.parametrize("duckdb_version", ["1.4.5", "1.5.6", None])
def test_imported_file_is_readable_and_writable(cluster, tmp_path, duckdb_version, state):
    path = create_file(tmp_path, state, duckdb_version)
    source_files = {file: file.read_bytes() for file in tmp_path.iterdir()}
    cluster.run_cli("import", path)
    assert {file: file.read_bytes() for file in tmp_path.iterdir()} == source_files

    latest_path = cluster.endpoints.get_database_path()
    output = run_python(READ_FILE, latest_path, duckdb_version=duckdb_version)
    assert output.strip() == str(get_expected_summary(ROW_COUNT))
    if state == "checkpointed":
        assert latest_path.read_bytes() == source_files[path]

    cluster.execute(f"INSERT INTO items VALUES ({ROW_COUNT}, 'new')")
    cluster.seal()
    output = run_python(READ_FILE, latest_path, duckdb_version=duckdb_version)
    assert output.strip() == str(get_expected_summary(ROW_COUNT + 1))

    cluster.run_cli("export", "latest", tmp_path / "exported.duckdb")
    assert (tmp_path / "exported.duckdb").read_bytes() == latest_path.read_bytes()


def test_refused_files_leave_the_database_unchanged(cluster, tmp_path):
    path = create_file(tmp_path)
    contents = path.read_bytes()
    snapshots = cluster.list_snapshots()

    def assert_refused(refused_path, *expected_phrases):
        result = cluster.run_cli("import", refused_path, check=False)
        assert result.returncode != 0
        assert any(phrase in result.stderr.lower() for phrase in expected_phrases), result.stderr
        assert cluster.list_snapshots() == snapshots

    def write_file(data):
        (tmp_path / "damaged.duckdb").write_bytes(data)
        return tmp_path / "damaged.duckdb"

    assert_refused(tmp_path / "absent.duckdb", "absent.duckdb")
    assert_refused(write_file(b""), "not a duckdb", "truncated")
    assert_refused(write_file(b"id,name\n" * 100_000), "not a duckdb")
    assert_refused(write_file(os.urandom(1 << 20)), "not a duckdb")
    assert_refused(write_file(contents[:8192]), "truncated")
    assert_refused(write_file(contents[:-1]), "truncated")
    assert_refused(write_file(contents[:-262_144]), "truncated")
    with duckdb.connect(path):
        assert_refused(path, "open for writing")

    with duckdb.connect(path, read_only=True):
        cluster.run_cli("import", path)
    assert cluster.query(SUMMARY_QUERY) == get_expected_summary(ROW_COUNT)


def test_database_with_unsealed_writes_is_not_overwritten(cluster, tmp_path):
    cluster.execute("CREATE TABLE existing AS SELECT 1 AS id")
    result = cluster.run_cli("import", create_file(tmp_path), check=False)
    assert result.returncode != 0
    assert "empty" in result.stderr
    cluster.execute("INSERT INTO existing VALUES (2)")
    cluster.seal()
    assert cluster.query("FROM existing ORDER BY id") == [(1,), (2,)]
