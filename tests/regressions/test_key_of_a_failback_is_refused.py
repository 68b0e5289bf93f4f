"""The retry of a write that 0.3.0 has committed after a newer gateway's seal is a duplicate.

To write the archive again, run this module with the `pagelayer` of release 0.3.0 as its argument.
"""

import contextlib
import sys

import pytest
from adbc_driver_manager import Error

from harness import REPOSITORY_ROOT, Cluster, wait_until
from tests.format_fixture import archive_killed_cluster, extract_archive
from tests.regressions.availability_support import CheckError, check_condition
from tests.regressions.search_path_support import retry_write, write_with_key

ARCHIVE_PATH = REPOSITORY_ROOT / "tests/data/failback-key-0.3.0.tar.gz"
WRITE = ("first", "USE sales", "INSERT INTO orders VALUES (1)", False)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="a key does not name its release")
def test_retry_after_a_second_upgrade_is_a_duplicate():
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        extract_archive(ARCHIVE_PATH, cluster.data_directory)
        cluster.start()
        is_accepted = retry_write(cluster, *WRITE)
        assert cluster.execute("FROM sales.orders") == [(1,)]
    check_condition(is_accepted, "the retry is refused with key_reused")


def create_archive(old_binary):
    with Cluster(seal_interval="1h", mounts=0) as cluster:
        cluster.execute("CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT)")
        cluster.seal()
        names = cluster.get_process_names("gateway")
        for name in names:
            cluster.kill_process(name)
        for name in names:
            cluster.get_process(name)["command"][0] = old_binary
            cluster.restart_process(name)

        def is_answering():
            with contextlib.suppress(Error):
                return cluster.execute("SELECT 1")

        wait_until(is_answering, "a gateway of 0.3.0 answers")
        write_with_key(cluster, *WRITE)
        cluster.seal()
        archive_killed_cluster(cluster, ARCHIVE_PATH)


if __name__ == "__main__":
    create_archive(sys.argv[1])
