"""After a failover, the replayed rows of an indexed table keep their STRUCT and UNION values."""

from tests.regressions.replay_support import create_arguments, fail_over

QUERY = """SELECT count(*) FILTER (label::VARCHAR = {{'x': id}}::VARCHAR),
    count(*) FILTER (choice::VARCHAR = id::VARCHAR) FROM {}"""


def test_replayed_inserts_keep_their_values(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE shipments"
        " (id BIGINT, label STRUCT(x BIGINT), choice UNION(n BIGINT, s TEXT))",
        "CREATE INDEX shipment_ids ON shipments (id)",
        "INSERT INTO shipments (id) FROM range(3000)",
    )
    cluster.seal()
    cluster.execute("INSERT INTO shipments SELECT id, {'x': id}, id FROM range(3000, 8000) t(id)")
    fail_over(cluster)
    cluster.execute("CREATE TABLE claims AS FROM shipments")
    assert cluster.execute(QUERY.format("shipments")) == [(5000, 5000)]
    cluster.seal()
    for table in ["shipments", "claims"]:
        assert cluster.query(QUERY.format(table)) == [(5000, 5000)]
