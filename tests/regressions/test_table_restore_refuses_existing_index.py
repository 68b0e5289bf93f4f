"""An index that a database already has does not get a restore or an idempotent script refused."""

import duckdb
import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import EMBEDDED_CONFIG, fail_over
from tests.regressions.nodes_support import SERVERS_ONLY

CREATE_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS by_id ON events ((payload.id::BIGINT))"


@pytest.fixture
def indexed_cluster(start_cluster, tmp_path):
    cluster, path = start_cluster(**SERVERS_ONLY), tmp_path / "freight.duckdb"
    with duckdb.connect(config=EMBEDDED_CONFIG) as connection:
        connection.execute(
            f"""ATTACH '{path}' (STORAGE_VERSION 'latest'); USE freight;
            CREATE TABLE events AS SELECT {{'id': 1}}::VARIANT AS payload; {CREATE_INDEX}"""
        )
    cluster.run_cli("import", path, "--state-dir", tmp_path)
    return cluster


def test_table_is_restored_with_its_constraint(indexed_cluster):
    snapshot_id = indexed_cluster.seal()
    indexed_cluster.execute("DELETE FROM events")
    indexed_cluster.run_cli("table", "restore", "events", "--from", snapshot_id)
    assert indexed_cluster.execute("SELECT payload.id::BIGINT FROM events") == [(1,)]
    with pytest.raises(Error, match="Duplicate key"):
        indexed_cluster.execute("INSERT INTO events FROM events")


def test_existing_index_satisfies_if_not_exists(indexed_cluster):
    indexed_cluster.execute(CREATE_INDEX)
    with pytest.raises(Error, match="an index cannot use"):
        indexed_cluster.execute(CREATE_INDEX.replace("by_id", "other"))


def test_copy_keeps_its_constraint_in_every_session(indexed_cluster):
    cluster = indexed_cluster
    cluster.run_cli("table", "restore", "events", "--from", cluster.seal(), "--as", "copied")
    for key in range(2, 12):
        if key == 10:
            fail_over(cluster)
        setting = "SET TimeZone = 'Asia/Tokyo'"
        cluster.execute(setting, f"INSERT INTO copied SELECT {{'id': {key}}}::VARIANT")
        with pytest.raises(Error, match="Duplicate key"):
            cluster.execute("INSERT INTO copied FROM events")
    assert cluster.execute("SELECT count(*) FROM copied") == [(11,)]


def test_client_cannot_pose_as_a_restore(indexed_cluster):
    for source in ["table_restore_0.main.result", "freight.main.events"]:
        with pytest.raises(Error, match="an index cannot use"):
            indexed_cluster.execute(
                f"SET VARIABLE pagelayer_restore_source = '{source}'",
                CREATE_INDEX.replace("by_id", "other"),
            )
