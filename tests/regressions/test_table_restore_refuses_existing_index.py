"""An index that a database already has does not get a restore or an idempotent script refused."""

import duckdb
import pytest
from adbc_driver_manager import Error

from harness.commands import CommandError
from tests.regressions.guard_support import EMBEDDED_CONFIG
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


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the guard refuses the copy's index")
def test_table_is_restored_with_its_constraint(indexed_cluster):
    snapshot_id = indexed_cluster.seal()
    indexed_cluster.execute("DELETE FROM events")
    indexed_cluster.run_cli("table", "restore", "events", "--from", snapshot_id)
    assert indexed_cluster.execute("SELECT payload.id::BIGINT FROM events") == [(1,)]
    with pytest.raises(Error, match="Duplicate key"):
        indexed_cluster.execute("INSERT INTO events FROM events")


@pytest.mark.xfail(strict=True, raises=Error, reason="the guard refuses a statement without effect")
def test_existing_index_satisfies_if_not_exists(indexed_cluster):
    indexed_cluster.execute(CREATE_INDEX)
