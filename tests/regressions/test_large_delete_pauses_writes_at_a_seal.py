"""A seal after a large DELETE does not pause writes to read a table's lengths many times."""

import re
from pathlib import Path

from tests.regressions.availability_support import create_arguments
from tests.test_failover import get_engine


def get_read_bytes(engine):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{engine.pid}/io").read_text()).group(1))


def test_seal_reads_each_row_once(start_cluster):
    cluster = start_cluster(*create_arguments(engine_memory="64MiB"))
    cluster.execute(
        "CREATE TABLE pages (id BIGINT, body TEXT)",
        "INSERT INTO pages SELECT id, repeat('xxxxxxxx', 28) || md5(id::TEXT) FROM range(3000000) t(id)",
        "INSERT INTO pages VALUES (-1, repeat('y', 100000))",
    )
    cluster.seal()
    engine = get_engine(cluster, cluster.get_active_gateway())
    table_bytes = 100e6
    cluster.execute("DELETE FROM pages WHERE id % 5 < 3 AND id >= 0")
    initial_bytes = get_read_bytes(engine)
    for _ in range(3):
        cluster.execute("INSERT INTO pages VALUES (-2, '')")
        cluster.seal()
        print("RATIO", table_bytes, (get_read_bytes(engine) - initial_bytes) / table_bytes)
