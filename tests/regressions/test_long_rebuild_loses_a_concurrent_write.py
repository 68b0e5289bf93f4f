"""A long replacement or upsert keeps its exclusive lock while its query runs in a second engine."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.test_long_queries import DELAY, pause_in_second_engine, wait_until_blocked

QUERY = f"SELECT item, sum(quantity + zero)::INT AS quantity FROM movements, {DELAY} GROUP BY item"
PREFIXES = ["CREATE OR REPLACE TABLE stock AS", "INSERT OR REPLACE INTO stock"]


@pytest.mark.parametrize("prefix", PREFIXES)
def test_write_survives_a_rebuild(start_cluster, prefix):
    cluster = start_cluster("--query-services=0", mounts=0, seal_interval="500ms")
    cluster.execute(
        "CREATE TABLE movements AS SELECT 1 AS item, 10 AS quantity",
        "CREATE TABLE stock (item INTEGER PRIMARY KEY, quantity INTEGER)",
        "INSERT INTO stock VALUES (1, 10); CREATE TABLE ticks (id BIGINT)",
    )
    sql = "UPDATE stock SET quantity = quantity + 5; INSERT INTO movements VALUES (1, 5)"
    with (
        ThreadPoolExecutor() as executor,
        pause_in_second_engine(cluster, f"{prefix} {QUERY}") as (rebuild, _),
    ):
        write = executor.submit(cluster.execute, sql)
        wait_until_blocked(cluster, write)
    rebuild.result()
    write.result()
    # Both serial orders give 15.
    assert cluster.execute("SELECT quantity FROM stock") == [(15,)]
