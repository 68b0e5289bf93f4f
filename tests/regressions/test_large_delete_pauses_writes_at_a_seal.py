"""A seal after a large DELETE does not pause writes to read a table's lengths many times."""

from tests.regressions.availability_support import create_arguments
from tests.test_failover import get_engine

BODY = "repeat('x', 224) || md5(id::TEXT)"
# One pass over the table reads 140 MB of the file. A pass for each merge reads 1,170 MB.
MAX_READ_BYTES = 600_000_000


def test_seal_reads_each_row_once(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="64MiB"))
    cluster.execute(
        f"CREATE TABLE pages AS SELECT id, {BODY} AS body FROM range(3000000) t(id)",
        "INSERT INTO pages VALUES (-1, repeat('y', 100000))",
    )
    cluster.seal()
    cluster.execute(
        "DELETE FROM pages WHERE id % 5 < 3 AND id >= 0", "INSERT INTO pages VALUES (-2, '')"
    )
    engine = get_engine(cluster, cluster.get_active_gateway())
    initial_bytes = engine.io_counters().read_chars
    cluster.seal()
    assert engine.io_counters().read_chars - initial_bytes < MAX_READ_BYTES
