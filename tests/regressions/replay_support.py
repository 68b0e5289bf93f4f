"""Makes a cluster replay DuckDB's WAL: by a failover, or by a seal beside a transaction."""

from tests.test_exact_recovery import run

FORK_METRIC = "pagelayer_gateway_forked_seals_total"
STORAGE_VERSIONS = ["v1.2.0", "v1.5.0", "v2.0.0"]


def create_arguments(storage_version="v2.0.0"):
    """The arguments of `Cluster`."""
    return ["--query-services=0", f"--gateway-arg=--storage-version={storage_version}"]


def fail_over(cluster):
    """Replaces the active gateway, which hands over without a checkpoint. It does not seal."""
    name = cluster.get_active_gateway()
    cluster.terminate_process(name)
    cluster.run_cli("sql", "SELECT 1")
    cluster.restart_process(name)


def seal_beside_transaction(cluster):
    """DuckDB refuses the checkpoint, so a second engine replays the WAL for the snapshot."""
    name = cluster.get_active_gateway()
    fork_count = cluster.sum_metric(FORK_METRIC, name)
    cluster.execute("CREATE OR REPLACE TABLE other_job AS SELECT 1 AS id")
    with cluster.connect_writer(autocommit=False) as connection:
        run(connection, "UPDATE other_job SET id = id + 1")
        cluster.seal()
        connection.commit()
    assert cluster.sum_metric(FORK_METRIC, name) > fork_count


def assert_rows_survive_replays(cluster, query, expected):
    assert cluster.execute(query) == expected
    seal_beside_transaction(cluster)
    assert cluster.query(query) == expected
    fail_over(cluster)
    assert cluster.execute(query) == expected
    cluster.seal()
    assert cluster.query(query) == expected
