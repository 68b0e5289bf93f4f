"""`restore` publishes an earlier state as a new snapshot, and `clone` branches without copying."""

import dataclasses
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import wait_until
from harness.endpoints import parse_snapshot_id
from harness.membership import reserve_address

CREATE_ITEMS = (
    "CREATE OR REPLACE TABLE items AS SELECT hash(range + {}) AS value FROM range(1000000)"
)
SUM_ITEMS = "SELECT count(*), sum(value) FROM items"


def count_stored_pages(cluster):
    nodes = cluster.get_status()["nodes"]
    return sum(node["page_count"] for node in nodes if node["role"] == "storage")


def start_clone_gateway(cluster, name):
    """Returns the endpoints of the database `name`."""
    return spawn_clone_gateway(cluster, name)[0]


def spawn_clone_gateway(cluster, name):
    """Returns the endpoints of the database `name`, and the gateway's process."""
    address = reserve_address()
    executable, _, config_path = cluster.get_process("gateway-0")["command"][:3]
    command = [executable, "--config", config_path, "gateway", "--database", name]
    command += ["--name", f"{name}-0", "--data-dir", cluster.data_directory / f"{name}-0"]
    process = cluster.spawn_process(f"{name}-0", [*command, "--flight-listen", address])
    wait_until(
        lambda: cluster.run_cli_json("--database", name, "status")["active_gateway"],
        "the clone's gateway is active",
    )
    uris = (f"grpc://{address}",)
    return dataclasses.replace(cluster.endpoints, database=name, flight_uris=uris), process


def query_latest(endpoints, statement):
    with endpoints.connect_reader() as connection:
        return connection.execute(statement).fetchall()


def test_restore_publishes_a_higher_snapshot_and_writes_continue(cluster):
    cluster.execute("CREATE TABLE events AS SELECT 1::BIGINT AS id")
    first_id = cluster.seal()
    cluster.ingest("events", pa.table({"id": [2]}))
    cluster.execute("CREATE TABLE added (id BIGINT)")
    second = cluster.run_cli_json("seal")
    cluster.ingest("events", pa.table({"id": [3]}))
    seen_ids, stop = [], threading.Event()

    def watch_latest():
        while not stop.wait(0.002):
            seen_ids.append(parse_snapshot_id(cluster.endpoints.get_database_path().resolve()))

    with cluster.connect_reader() as held_connection, ThreadPoolExecutor() as executor:
        watcher = executor.submit(watch_latest)
        try:
            restored = cluster.run_cli_json("restore", first_id)
            wait_until(lambda: restored["snapshot_id"] in seen_ids, "the restore is the latest")
        finally:
            stop.set()
        watcher.result()
        assert held_connection.execute("FROM events ORDER BY id").fetchall() == [(1,), (2,)]
    assert seen_ids == sorted(seen_ids)
    assert restored["snapshot_id"] > second["snapshot_id"]
    assert restored["commit_sequence"] > second["commit_sequence"]
    get_path = cluster.endpoints.get_database_path
    assert get_path().read_bytes() == get_path(first_id).read_bytes()

    # The snapshot before the restore holds every acknowledged write, so a restore can be undone.
    undo_id = restored["snapshot_id"] - 1
    assert cluster.query("FROM events ORDER BY id", undo_id) == [(1,), (2,), (3,)]
    cluster.ingest("events", pa.table({"id": [4]}))
    cluster.kill_process(cluster.get_active_gateway())
    cluster.seal()
    assert cluster.query("FROM events ORDER BY id") == [(1,), (4,)]
    cluster.run_cli("restore", undo_id)
    assert cluster.execute("FROM events ORDER BY id") == [(1,), (2,), (3,)]
    assert "snapshot 999" in cluster.run_cli("restore", 999, check=False).stderr


def test_restore_forgets_only_the_idempotency_keys_of_undone_writes(cluster):
    def insert_once(value):
        cluster.run_cli("sql", f"INSERT INTO events VALUES ({value})", "--idempotency-key", value)

    cluster.execute("CREATE TABLE events (id INTEGER)")
    insert_once(1)
    snapshot_id = cluster.seal()
    insert_once(2)
    cluster.run_cli("restore", snapshot_id)
    insert_once(1)
    insert_once(2)
    assert cluster.execute("FROM events ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("crash_point", ["before_commit", "after_commit"])
def test_restore_completes_when_the_gateway_is_killed(cluster, crash_point):
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    first_id = cluster.seal()
    cluster.execute("INSERT INTO events VALUES (2)")
    gateway = cluster.get_active_gateway()
    trigger = cluster.arm_crash_point(gateway, f"replacement.{crash_point}", "kill")
    restored_id = cluster.run_cli_json("restore", first_id)["snapshot_id"]
    assert not trigger.exists()
    assert cluster.query("FROM events") == cluster.execute("FROM events") == [(1,)]
    # A second commit would have put the restored rows there.
    assert cluster.query("FROM events", restored_id - 1) == [(1,), (2,)]


def test_clone_is_independent_of_its_parent(start_cluster):
    cluster = start_cluster(retention="0s", lease_duration="2s")
    cluster.execute(CREATE_ITEMS.format(0))
    source_id = cluster.seal()
    cluster.run_cli("snapshot", "tag", source_id, "source")
    expected = cluster.execute(SUM_ITEMS)
    # Compaction merges the source's entries with later ones before the clone inherits the layer.
    for index in range(8):
        cluster.execute(f"CREATE TABLE later_{index} AS SELECT 1 AS id")
        cluster.seal()
    wait_until(lambda: cluster.get_status()["layer_count"] < 8, "layers are merged")
    cluster.run_cli("clone", "source", "branch")
    assert "exists" in cluster.run_cli("clone", "latest", "branch", check=False).stderr
    cluster.run_cli("snapshot", "untag", "source")

    for seed in range(1, 9):
        cluster.execute(CREATE_ITEMS.format(seed))
        cluster.seal()
    parent_rows = cluster.execute(SUM_ITEMS)
    wait_until(lambda: cluster.list_snapshots()[0]["snapshot_id"] > source_id + 12, "collection")
    # Nine versions of 31 pages on three nodes are 837 pages.
    wait_until(lambda: count_stored_pages(cluster) < 600, "the parent's pages are freed", 120)
    cluster.run_cli("--database", "branch", "verify")
    branch = dataclasses.replace(cluster.endpoints, database="branch")
    assert query_latest(branch, SUM_ITEMS) == expected
    assert query_latest(branch, "SHOW TABLES") == [("items",)]

    branch = start_clone_gateway(cluster, "branch")
    with branch.connect_writer() as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("items", pa.table({"value": [5]}), mode="append")
    cluster.run_cli("--database", "branch", "seal")
    assert query_latest(branch, SUM_ITEMS) == [(expected[0][0] + 1, expected[0][1] + 5)]
    cluster.seal()
    assert cluster.query(SUM_ITEMS) == parent_rows
