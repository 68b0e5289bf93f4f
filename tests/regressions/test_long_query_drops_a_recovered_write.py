"""A long query reads a write that a failover has recovered without its commit record."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from tests.regressions.recover_support import call_gateway
from tests.test_long_queries import DELAY


def test_rebuild_keeps_a_row_that_queries_have_seen(start_cluster):
    cluster = start_cluster("--query-services=0", mounts=0, seal_interval="1h")
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    active_name = cluster.get_active_gateway()
    directory = cluster.create_crash_point_directory(active_name)
    (directory / "statement.before_commit_record.delay_seconds").write_text("600")

    def is_update_delayed():
        return any(entry["age_seconds"] > 1 for entry in cluster.run_cli_json("statement", "list"))

    with ThreadPoolExecutor() as executor:
        executor.submit(call_gateway, cluster, "/v1/sql", "UPDATE events SET id = 2")
        try:
            wait_until(is_update_delayed, "the update waits for its commit record")
            # Its reply waits until the engine's files are durable.
            cluster.execute("SELECT 1")
        finally:
            cluster.kill_process(active_name)
    cluster.run_cli("sql", "SELECT 1")
    # On a slow machine, the update may not have committed.
    expected_rows = cluster.execute("FROM events")
    with ThreadPoolExecutor() as executor:
        sql = f"CREATE OR REPLACE TABLE events AS SELECT id FROM events, {DELAY} WHERE zero = 0"
        rebuild = executor.submit(cluster.execute, sql)
        wait_until(
            lambda: rebuild.done() or cluster.run_cli_json("statement", "list"), "the query runs"
        )
        # Its checkpoint moves the query to a second engine.
        cluster.execute("CREATE SEQUENCE ids")
        rebuild.result()
    assert cluster.execute("FROM events") == expected_rows
