"""A keyed write stores the fingerprint with which a gateway of 0.3.0 recognizes its retry."""

import pytest

from tests.regressions.availability_support import create_arguments
from tests.regressions.guard_support import fail_over
from tests.regressions.recover_support import call_gateway
from tests.regressions.search_path_support import retry_write, write_with_key

# What release 0.3.0 stores for this load. It compares all 64 bits.
EXPECTED_FINGERPRINT = 18427098374772848823
KEY_TABLE = "__pagelayer.idempotency_keys_v1"


def send_load(cluster):
    headers = {"idempotency-key": "file-1"}
    return call_gateway(cluster, "/v1/load?table=events&format=csv", "id\n1\n", headers)[2]


def test_fingerprint_equals_that_of_the_previous_release(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    cluster.execute("CREATE TABLE events (id BIGINT)")
    assert send_load(cluster)["is_duplicate"] is False
    rows = cluster.query(f"SELECT fingerprint FROM {KEY_TABLE}", cluster.seal())
    assert (EXPECTED_FINGERPRINT,) in rows


@pytest.mark.parametrize("is_sealed", [False, True])
def test_extensions_survive_a_failover(start_cluster, is_sealed):
    cluster = start_cluster(mounts=0, seal_interval="1h")
    cluster.execute(
        "CREATE TABLE events (id BIGINT); CREATE TABLE orders (id BIGINT)",
        "CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT)",
    )
    writes = [
        (f"INSERT INTO orders {rows}", is_transaction)
        for rows in ["VALUES (1)", "FROM range(1)"]
        for is_transaction in [False, True]
    ]
    for write in writes:
        write_with_key(cluster, str(write), "USE sales", *write)
    assert send_load(cluster)["is_duplicate"] is False
    if is_sealed:
        cluster.seal()
    fail_over(cluster)
    for write in writes:
        assert retry_write(cluster, str(write), "USE sales", *write)
        assert not retry_write(cluster, str(write), None, *write)
    assert cluster.execute("SELECT count(*) FROM sales.orders") == [(len(writes),)]
    # Only the file's hash identifies this retry.
    cluster.execute("ALTER TABLE events ALTER id TYPE VARCHAR")
    assert send_load(cluster)["is_duplicate"] is True


@pytest.mark.parametrize("is_transaction", [False, True])
def test_fingerprint_ignores_the_search_path(start_cluster, is_transaction):
    cluster = start_cluster(*create_arguments(mounts=1))
    cluster.execute(
        "CREATE TABLE orders (id BIGINT)",
        "CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT)",
    )
    sql = "INSERT INTO orders FROM range(7)"
    write_with_key(cluster, "main", None, sql, is_transaction)
    write_with_key(cluster, "sales", "USE sales", sql, is_transaction)
    key_counts = f"""SELECT count(DISTINCT hash_low) FROM {KEY_TABLE}
        WHERE row_count = 7 GROUP BY fingerprint"""
    assert (2,) in cluster.query(key_counts, cluster.seal())
