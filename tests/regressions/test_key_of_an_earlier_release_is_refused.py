"""The retry of a write that release 0.3.0 has committed is a duplicate, whatever its search path.

To write the archive again, run this module with `PAGELAYER_BINARY` set to release 0.3.0.
"""

import contextlib

import pytest

from harness import REPOSITORY_ROOT, Cluster
from tests.format_fixture import archive_killed_cluster, extract_archive
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.search_path_support import retry_write, write_with_key

ARCHIVE_PATH = REPOSITORY_ROOT / "tests/data/search-path-keys-0.3.0.tar.gz"
# By key: the session's statement, the write, and whether it runs in a transaction.
WRITES = {
    "statement": ("USE sales", "INSERT INTO orders VALUES (1)", False),
    "transaction": ("USE sales", "INSERT INTO orders VALUES (2)", True),
    "qualified": ("SET TimeZone = 'UTC'", "INSERT INTO sales.orders VALUES (3)", True),
}


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the retry's fingerprint has another form"
)
def test_retry_after_an_upgrade_is_a_duplicate():
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        extract_archive(ARCHIVE_PATH, cluster.data_directory)
        cluster.start()
        refused_keys = [
            key for key, write in WRITES.items() if not retry_write(cluster, key, *write)
        ]
        assert cluster.execute("FROM sales.orders ORDER BY id") == [(1,), (2,), (3,)]
        check_one_of(refused_keys, [])


def create_archive():
    with Cluster(seal_interval="1h", mounts=0) as cluster:
        cluster.execute("CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT)")
        for key, write in WRITES.items():
            write_with_key(cluster, key, *write)
        cluster.seal()
        archive_killed_cluster(cluster, ARCHIVE_PATH)


if __name__ == "__main__":
    create_archive()
