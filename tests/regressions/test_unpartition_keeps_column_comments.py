"""A failover keeps the column comments of a table that was partitioned since the last seal."""

from tests.regressions.availability_support import create_arguments, create_gateway_client

COMMENT_QUERY = (
    "SELECT comment FROM duckdb_columns() WHERE table_name = 'events' AND column_name = 'id'"
)


def test_comment_survives_unpartition_and_a_kill(start_cluster):
    cluster = start_cluster(*create_arguments(), seal_interval="1h")
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events AS SELECT range AS id FROM range(10)")
    client.execute("ALTER TABLE events SET (partition_max_rows = 5)")
    client.execute("INSERT INTO events FROM range(10)")
    cluster.seal()
    client.execute("COMMENT ON COLUMN events.id IS 'the key'")
    client.execute("ALTER TABLE events RESET (partition_max_rows)")
    cluster.kill_process(cluster.get_active_gateway())
    assert cluster.execute(COMMENT_QUERY) == [("the key",)]
