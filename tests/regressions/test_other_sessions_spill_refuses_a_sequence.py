"""A transaction of three rows can use a sequence while another session spills."""

from tests.regressions.availability_support import create_arguments
from tests.regressions.guard_support import execute


def test_small_transaction_commits(start_cluster):
    cluster = start_cluster(
        *create_arguments("--transaction-idle-timeout=10m", engine_memory="64MiB")
    )
    cluster.execute(
        """CREATE SEQUENCE ids; CREATE TABLE audit (id BIGINT DEFAULT nextval('ids'), note TEXT);
        CREATE TABLE jobs AS SELECT 0 AS run_count;
        CREATE TABLE rates AS SELECT range AS price FROM range(4000000)"""
    )
    cluster.seal()
    with cluster.connect_writer(autocommit=False) as connection:
        execute(connection, "UPDATE jobs SET run_count = 1")
        execute(connection, "INSERT INTO audit (note) VALUES ('start')")
        cluster.execute("UPDATE rates SET price = price + 1")
        execute(connection, "INSERT INTO audit (note) VALUES ('end')")
        connection.commit()
    assert cluster.execute("SELECT count(DISTINCT id) FROM audit") == [(2,)]
