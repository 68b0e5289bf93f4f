"""The retry of a write that release 0.3.0 has committed is a duplicate, whatever its search path.

To write the archive again, run this module with `PAGELAYER_BINARY` set to release 0.3.0.
"""

import contextlib

from harness import REPOSITORY_ROOT, Cluster
from tests.format_fixture import archive_killed_cluster, extract_archive
from tests.regressions.guard_support import fail_over
from tests.regressions.search_path_support import retry_write, write_with_key

ARCHIVE_PATH = REPOSITORY_ROOT / "tests/data/search-path-keys-0.3.0.tar.gz"
# By key: the session's statement, the write, and whether it runs in a transaction.
WRITES = {
    "statement": ("USE sales", "INSERT INTO orders VALUES (1)", False),
    "transaction": ("USE sales", "INSERT INTO orders VALUES (2)", True),
    "qualified": ("SET TimeZone = 'UTC'", "INSERT INTO sales.orders VALUES (3)", True),
}


def test_retry_after_an_upgrade_is_a_duplicate():
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        extract_archive(ARCHIVE_PATH, cluster.data_directory)
        cluster.start()
        cluster.execute("CREATE TABLE main.orders (id BIGINT)")
        new_write = "INSERT INTO orders VALUES (4)"
        write_with_key(cluster, "new", None, new_write, False)

        def check_retries():
            assert all(retry_write(cluster, key, *write) for key, write in WRITES.items())
            assert not retry_write(cluster, "new", "USE sales", new_write, False)
            assert cluster.execute("FROM sales.orders ORDER BY id") == [(1,), (2,), (3,)]

        check_retries()
        snapshot_id = cluster.seal()
        fail_over(cluster)
        check_retries()
        cluster.run_cli("restore", snapshot_id)
        check_retries()


def test_key_of_a_new_database_covers_the_search_path_before_any_seal(start_cluster):
    cluster = start_cluster(mounts=0, seal_interval="1h")
    cluster.execute("CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT)")
    sql = "CREATE OR REPLACE TABLE orders AS SELECT 1 AS id"
    write_with_key(cluster, "first", None, sql, False)
    fail_over(cluster)
    assert not retry_write(cluster, "first", "USE sales", sql, False)


def create_archive():
    with Cluster(seal_interval="1h", mounts=0) as cluster:
        cluster.execute("CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT)")
        for key, write in WRITES.items():
            write_with_key(cluster, key, *write)
        cluster.seal()
        archive_killed_cluster(cluster, ARCHIVE_PATH)


if __name__ == "__main__":
    create_archive()
