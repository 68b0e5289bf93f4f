"""A write whose commit and checkpoint exceed the free space leaves the database writable."""

import pytest
from adbc_driver_manager import Error

from harness.storage import move_to_small_disk
from tests.regressions.nodes_support import SERVERS_ONLY, create_events

ROW_COUNT = 11_000_000
CHECKSUM_QUERY = "SELECT count(*), bit_xor(id) FROM events"
LARGE_WRITES = {
    "update": "UPDATE events SET id = hash(id)",
    "scattered_update": "UPDATE events SET id = hash(id) WHERE id % 10000 = 0",
    "keyed_insert": "INSERT INTO keyed SELECT hash(range) FROM range(3000000)",
    "upsert": "INSERT OR IGNORE INTO keyed SELECT hash(range) FROM range(3000000)",
    "index": "CREATE INDEX events_id ON events (id)",
}


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-threads=2", retention="1s", **SERVERS_ONLY)
    for name in cluster.get_process_names("storage"):
        move_to_small_disk(cluster, name)
    cluster.execute("CREATE TABLE keyed (id UBIGINT PRIMARY KEY)")
    create_events(cluster, ROW_COUNT)
    return cluster


@pytest.mark.parametrize("write", LARGE_WRITES)
def test_large_commit_is_refused_without_effect(small_cluster, write):
    checksum = small_cluster.execute(CHECKSUM_QUERY)
    with pytest.raises(Error, match="disks are nearly full"):
        small_cluster.execute(LARGE_WRITES[write])

    small_cluster.seal()
    assert small_cluster.execute(CHECKSUM_QUERY) == checksum
    assert small_cluster.execute("FROM keyed") == []
    assert small_cluster.execute("SELECT index_name FROM duckdb_indexes()") == []
    small_cluster.execute("DROP TABLE events")
    small_cluster.seal()


def test_statements_of_a_transaction_add_up(small_cluster):
    checksum = small_cluster.execute(CHECKSUM_QUERY)
    with small_cluster.connect_writer(autocommit=False) as connection:
        with connection.cursor() as cursor:
            for start in range(0, ROW_COUNT, 500_000):
                condition = f"rowid >= {start} AND rowid < {start + 500_000}"
                cursor.execute(f"UPDATE events SET id = hash(id) WHERE {condition}")
                cursor.fetchall()
        with pytest.raises(Error, match="disks are nearly full"):
            connection.commit()
    small_cluster.seal()
    assert small_cluster.execute(CHECKSUM_QUERY) == checksum


def test_small_writes_and_deletes_commit_inside_the_reserve(small_cluster):
    small_cluster.execute("INSERT INTO keyed SELECT hash(range) FROM range(400000)")
    small_cluster.seal()
    with pytest.raises(Error, match="disks are nearly full"):
        for index in range(20):
            small_cluster.execute(
                f"CREATE TABLE filler_{index} AS SELECT hash(range) FROM range(2500000)"
            )
    small_cluster.seal()

    small_cluster.execute("INSERT INTO keyed VALUES (1)")
    small_cluster.execute("UPDATE events SET id = 1 WHERE rowid < 1000")
    small_cluster.execute("DELETE FROM keyed WHERE id <> 1")
    small_cluster.seal()
    assert small_cluster.execute("FROM keyed") == [(1,)]
    assert small_cluster.execute("SELECT count(*) FROM events WHERE id = 1") == [(1000,)]
    small_cluster.execute("DROP TABLE events")
    small_cluster.seal()


def test_update_of_many_rows_in_a_small_table_commits_near_the_reserve(small_cluster):
    table = '"It\'s a.Table"'
    small_cluster.execute(f"CREATE TABLE {table} AS SELECT range AS id FROM range(5000)")
    small_cluster.seal()
    small_cluster.execute(f"UPDATE {table} SET id = 1")
    assert small_cluster.execute(f"SELECT sum(id) FROM {table}") == [(5000,)]


def test_large_commits_succeed_with_ample_space(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE keyed (id UBIGINT PRIMARY KEY)")
    create_events(cluster, 3_000_000)
    for write in ["update", "scattered_update", "keyed_insert", "index"]:
        cluster.execute(LARGE_WRITES[write])
    assert cluster.execute("SELECT count(*) FROM keyed") == [(3_000_000,)]
