"""A commit that fits on the storage disks succeeds beside another session's temporary table."""

from adbc_driver_manager import Error

from harness.storage import move_to_small_disk
from tests.regressions.availability_support import check_condition
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.test_exact_recovery import run


def test_insert_commits_beside_a_temporary_table(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-threads=2", **SERVERS_ONLY)
    for name in cluster.get_process_names("storage"):
        move_to_small_disk(cluster, name)
    cluster.execute("CREATE TABLE events (id UBIGINT)")
    with cluster.connect_writer() as connection:
        run(connection, "CREATE TEMP TABLE staging AS SELECT hash(range) FROM range(25000000)")
        try:
            cluster.execute("INSERT INTO events SELECT hash(range) FROM range(3000000)")
        except Error as error:
            check_condition("disks are nearly full" not in str(error), error)
            raise
    assert cluster.execute("SELECT count(*) FROM events") == [(3_000_000,)]
