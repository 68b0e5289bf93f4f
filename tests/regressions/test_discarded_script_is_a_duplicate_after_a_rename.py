"""A script whose rows `table restore` discarded is not acknowledged, also after a rename."""

from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import check_outcome, try_sql

SCRIPT = "CREATE TABLE orders_new (id INTEGER); INSERT INTO orders_new VALUES (7)"


def test_retry_is_refused_after_the_restore_of_the_renamed_table(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE orders AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    assert "error" not in try_sql(cluster, SCRIPT, key="rebuild-1")
    cluster.execute("DROP TABLE orders", "ALTER TABLE orders_new RENAME TO orders")
    cluster.run_cli("table", "restore", "orders", "--from", snapshot_id)
    assert cluster.execute("FROM orders") == [(1,)]
    reply = try_sql(cluster, SCRIPT, key="rebuild-1")
    check_outcome("table restore" in reply.get("error", ""), reply)
