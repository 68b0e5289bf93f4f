"""`import` takes the files of every supported DuckDB version, and refuses damaged ones."""

import os
import subprocess

import duckdb
import pytest

from harness import run_python
from harness.tools import get_binary_path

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


def create_large_file(directory, mebibytes):
    """Creates a table `blobs` that does not compress."""
    path = directory / "large.duckdb"
    with duckdb.connect(path) as connection:
        connection.execute(
            "CREATE TABLE blobs AS SELECT hash(range) AS value FROM range(?)", [mebibytes << 17]
        )
    return path


@pytest.mark.parametrize("crash_point", ["after_part", "before_commit", "after_commit"])
def test_killed_import_resumes(cluster, tmp_path, crash_point):
    path = create_large_file(tmp_path, 48)
    arguments = ["import", path, "--state-dir", tmp_path / "state"]
    snapshots = cluster.list_snapshots()
    cluster.run_cli_until_crash(f"import.{crash_point}", *arguments)
    if crash_point != "after_commit":
        assert cluster.list_snapshots() == snapshots
    assert "resuming after 32" in cluster.run_cli(*arguments).stderr
    assert cluster.endpoints.get_database_path().read_bytes() == path.read_bytes()
    assert not list((tmp_path / "state").iterdir())


def test_import_of_a_changed_file_starts_again(cluster, tmp_path):
    path = create_large_file(tmp_path, 48)
    arguments = ["import", path, "--state-dir", tmp_path / "state"]
    cluster.run_cli_until_crash("import.after_part", *arguments)
    with duckdb.connect(path) as connection:
        connection.execute("UPDATE blobs SET value = 0 WHERE rowid < 10")
    assert "has changed" in cluster.run_cli(*arguments).stderr
    assert cluster.endpoints.get_database_path().read_bytes() == path.read_bytes()


def test_import_shows_progress_on_a_terminal(cluster, tmp_path):
    controller, terminal = os.openpty()
    command = [get_binary_path(), "--config", cluster.description["config"], "import"]
    environment = {**os.environ, "TERM": "xterm"}
    subprocess.run([*command, create_file(tmp_path)], stderr=terminal, env=environment, check=True)
    os.close(terminal)
    assert b"importing" in os.read(controller, 65536)
    os.close(controller)
