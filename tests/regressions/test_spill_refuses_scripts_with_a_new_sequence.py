"""A spill that evicts no undo entry refuses no script, and a late sequence fails no commit."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import CheckError
from tests.regressions.guard_support import execute
from tests.regressions.nodes_support import SERVERS_ONLY

SCHEMA_SCRIPT = """CREATE TABLE users (id INT PRIMARY KEY);
    CREATE TABLE posts (user_id INT REFERENCES users (id));
    CREATE SEQUENCE tag_ids;
    CREATE TABLE tags (id INT DEFAULT nextval('tag_ids'), name TEXT);
    INSERT INTO tags (name) VALUES ('a')"""
HASHES = "SELECT md5(range::VARCHAR) AS text FROM range({})"
REFUSAL = "DuckDB could store wrong values"


@pytest.fixture
def small_cluster(start_cluster):
    limits = ["--gateway-arg=--engine-memory-limit=128MiB", "--gateway-arg=--engine-threads=2"]
    return start_cluster(*limits, **SERVERS_ONLY)


@contextlib.contextmanager
def forbid_error(text):
    try:
        yield
    except Error as error:
        if text in str(error):
            raise CheckError(str(error)) from error
        raise


@pytest.mark.xfail(strict=True, raises=CheckError, reason="any spilled data refuses the script")
def test_script_succeeds_beside_an_idle_temporary_table(small_cluster):
    with small_cluster.connect_writer() as connection:
        execute(connection, f"CREATE TEMPORARY TABLE stage AS {HASHES.format(4_000_000)}")
        with forbid_error(REFUSAL):
            small_cluster.execute(SCHEMA_SCRIPT)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="CASCADE counts as large undo data")
def test_rebuild_with_a_large_sort_succeeds(small_cluster):
    with forbid_error(REFUSAL):
        small_cluster.execute(
            f"""DROP TABLE IF EXISTS texts CASCADE; CREATE OR REPLACE SEQUENCE ids;
            CREATE TABLE texts AS SELECT nextval('ids') AS id, text
                FROM ({HASHES.format(4_000_000)} ORDER BY text)"""
        )


# The commit must begin while the other statement runs, which no client can force.
@pytest.mark.xfail(strict=False, raises=CheckError, reason="the whole engine cannot spill")
def test_commit_succeeds_beside_a_late_sequence(small_cluster):
    small_cluster.execute("CREATE TABLE jobs (id INT); CREATE TABLE texts (text TEXT)")
    with (
        small_cluster.connect_writer(autocommit=False) as writer,
        small_cluster.connect_writer(autocommit=False) as other,
        ThreadPoolExecutor() as pool,
    ):
        rows = HASHES.format(100_000)
        execute(writer, f"INSERT INTO texts SELECT repeat(text, 26) FROM ({rows})")
        execute(other, "DELETE FROM jobs")
        execute(other, "CREATE SEQUENCE ids")
        pool.submit(execute, other, "SELECT max(nextval('ids')) FROM range(60000000)")
        time.sleep(0.4)
        with forbid_error("failed to offload data block"):
            writer.commit()
