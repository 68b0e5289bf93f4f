"""Writes tests/data/halted: killed clusters whose logs hold a write that the engine rejects.

Only release 0.1.0 acknowledges such writes, so set `PAGELAYER_BINARY` to its `pagelayer` and run
`python -m tests.halted_fixture`. The archives include tokens that are valid nowhere else.
"""

import pyarrow as pa

from harness import REPOSITORY_ROOT, Cluster
from tests.format_fixture import archive_killed_cluster

HALTED_DIRECTORY = REPOSITORY_ROOT / "tests/data/halted"
# More tables than apply transactions, so that some share one with the rejected append.
HEALTHY_TABLES = [f"healthy_{index}" for index in range(20)]


def write_rejected_statement(cluster):
    """The replay draws other keys, so it cannot find the deleted one in the index."""
    cluster.execute(
        "ALTER TABLE orders ADD COLUMN IF NOT EXISTS key UUID DEFAULT uuid()",
        "ALTER TABLE orders ADD PRIMARY KEY (key)",
        "DELETE FROM orders WHERE id = 1",
    )


def write_rejected_append(cluster):
    """Both field names become the key 1."""
    cluster.execute("DELETE FROM orders WHERE id = 1")
    for table_name in HEALTHY_TABLES:
        cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
        cluster.ingest(table_name, pa.table({"id": [1]}))
    cluster.ingest("counts", pa.table({"by_hour": [{"1": 5}, {"01": 6}]}))


if __name__ == "__main__":
    HALTED_DIRECTORY.mkdir(exist_ok=True)
    for name, write in [("replay", write_rejected_statement), ("apply", write_rejected_append)]:
        with Cluster(seal_interval="1h", publication_delay="50ms", mounts=0) as cluster:
            cluster.execute(
                "CREATE TABLE orders AS SELECT range AS id FROM range(3)",
                "CREATE TABLE events AS SELECT 1::BIGINT AS id",
                "CREATE TABLE counts (by_hour MAP(INT, INT))",
            )
            cluster.run_cli("snapshot", "tag", cluster.seal(), "sealed")
            cluster.ingest("events", pa.table({"id": [2, 3]}))
            write(cluster)
            cluster.ingest("events", pa.table({"id": [4]}))
            archive_killed_cluster(cluster, HALTED_DIRECTORY / f"{name}.tar.gz")
