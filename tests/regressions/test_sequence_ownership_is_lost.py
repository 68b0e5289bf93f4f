"""`ALTER SEQUENCE ... OWNED BY` is refused, or is durable and crashes nothing."""

import pagelayer
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from tests.regressions.availability_support import (
    create_arguments,
    create_gateway_client,
    import_database,
)
from tests.regressions.guard_support import (
    fail_over,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_one_of,
    try_sql,
)
from tests.regressions.python_package_support import create_writer


@pytest.mark.parametrize("trigger", ["reopen", "failover"])
def test_dropping_the_owner_drops_the_sequence(start_cluster, trigger):
    arguments = ["--gateway-arg=--engine-reopen-rows=1"] if trigger == "reopen" else []
    cluster = start_cluster(*arguments, **SERVERS_ONLY)
    cluster.execute("CREATE SEQUENCE ids; CREATE TABLE orders (id INTEGER)")
    cluster.execute("CREATE TABLE events (id INTEGER)")
    if "error" in try_sql(cluster, "ALTER SEQUENCE ids OWNED BY orders"):
        return
    if trigger == "failover":
        cluster.execute("INSERT INTO events FROM range(10)")
        cluster.seal()
        fail_over(cluster)
    else:
        gateway_name = cluster.get_active_gateway()

        def count_reopens():
            return cluster.sum_metric("pagelayer_gateway_engine_reopens_total", gateway_name)

        earlier_count = count_reopens()
        cluster.execute("INSERT INTO events FROM range(10)")
        cluster.seal()
        wait_until(lambda: count_reopens() > earlier_count, "the engine reopens the database")
    cluster.execute("DROP TABLE orders")
    sql = "SELECT sequence_name FROM duckdb_sequences() WHERE sequence_name = 'ids'"
    check_one_of(cluster.execute(sql), [])


def test_sequence_that_owns_itself_ends_no_other_session(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE SEQUENCE orders", "CREATE TABLE events (id INTEGER)")
    cluster.seal()
    with create_writer(cluster) as writer:
        writer.execute("CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id")
        try_sql(cluster, "ALTER SEQUENCE orders OWNED BY orders")
        try_sql(cluster, "INSERT INTO events VALUES (1)")
        cluster.run_cli("seal", check=False)
        try:
            actual = writer.query("FROM scratch").num_rows
        except (Error, pagelayer.SessionLostError) as error:
            actual = error
    check_one_of(actual, 1)


def test_ownership_is_refused_and_an_imported_one_is_gone(start_cluster):
    cluster = start_cluster(*create_arguments())
    sql = "ALTER SEQUENCE ids OWNED BY orders"
    setup_sql = "CREATE SEQUENCE ids; CREATE TABLE orders (id BIGINT DEFAULT nextval('ids'))"
    import_database(cluster, f"{setup_sql}; {sql}", "STORAGE_VERSION 'v2.0.0'")
    client = create_gateway_client(cluster)
    assert "does not store OWNED BY" in client.send_sql(sql).error
    cluster.run_cli("table", "restore", "orders", "--from", cluster.seal())
    client.execute("ALTER TABLE orders SET (partition_max_rows = 1)")
    for _ in range(2):
        client.execute("INSERT INTO orders DEFAULT VALUES")
        cluster.seal()
    client.execute("DROP TABLE orders")
    assert client.execute("SELECT nextval('ids')").rows == [(3,)]
