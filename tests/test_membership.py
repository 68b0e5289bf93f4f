"""`pagelayer node`, failure domains and re-replication."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa

from harness.membership import remove_node, start_metadata_node, start_storage_node
from harness.tools import wait_until

DIGEST_QUERY = "SELECT count(*), bit_xor(hash(id, payload)) FROM archive"


def load_archive(cluster):
    """Seals about 100 pages, and returns their digest."""
    cluster.execute(
        "CREATE TABLE archive AS SELECT range AS id, hash(range) AS payload FROM range(3000000)"
    )
    cluster.seal()
    return cluster.execute(DIGEST_QUERY)


def read_archive_from_storage(cluster, output_path):
    """`export` has no cache, so it reads every page from the storage nodes."""
    cluster.run_cli("export", "latest", output_path)
    with duckdb.connect(output_path, read_only=True) as connection:
        return connection.execute(DIGEST_QUERY).fetchall()


def get_nodes(cluster, role):
    return {node["name"]: node for node in cluster.get_status()["nodes"] if node["role"] == role}


@contextlib.contextmanager
def run_load(cluster):
    """Appends and reads in the background. No call may fail, and no row may be lost."""
    cluster.execute("CREATE TABLE events (id BIGINT)")
    cluster.seal()
    is_stopping = threading.Event()

    def append_rows():
        with cluster.connect_writer() as connection, connection.cursor() as cursor:
            for row_count in itertools.count():
                if is_stopping.wait(0.02):
                    return row_count
                cursor.adbc_ingest("events", pa.table({"id": [row_count]}), "append")

    def read_rows():
        while not is_stopping.wait(0.2):
            [(row_count, max_id)] = cluster.query("SELECT count(*), max(id) FROM events")
            assert row_count == 0 or row_count == max_id + 1

    with ThreadPoolExecutor() as executor:
        writer, reader = executor.submit(append_rows), executor.submit(read_rows)
        try:
            yield
        finally:
            is_stopping.set()
    reader.result()
    cluster.seal()
    expected_rows = [(index,) for index in range(writer.result())]
    assert cluster.query("FROM events ORDER BY id") == expected_rows


def test_every_storage_node_is_replaced_under_load(start_cluster, tmp_path):
    cluster = start_cluster(seal_interval="1s")
    expected_digest = load_archive(cluster)
    with run_load(cluster):
        for index in [3, 4, 5]:
            start_storage_node(cluster, f"storage-{index}")
        for index in [3, 4, 5]:
            cluster.run_cli("node", "add", f"storage-{index}")
        assert all(node["page_count"] > 0 for node in get_nodes(cluster, "storage").values())
        cluster.run_cli("node", "drain", "storage-0")
        drained_node = get_nodes(cluster, "storage")["storage-0"]
        assert (drained_node["state"], drained_node["page_count"]) == ("draining", 0)
        for index in [0, 1, 2]:
            remove_node(cluster, f"storage-{index}")
    assert sorted(get_nodes(cluster, "storage")) == ["storage-3", "storage-4", "storage-5"]
    assert read_archive_from_storage(cluster, tmp_path / "copy.duckdb") == expected_digest


def test_every_metadata_node_is_replaced_under_load(start_cluster):
    cluster = start_cluster(seal_interval="1s")
    with run_load(cluster):
        for index in range(3):
            name = f"metadata-{index + 3}"
            if index == 0:
                cluster.kill_process("metadata-0")
            address = start_metadata_node(cluster, name)
            cluster.run_cli("node", "add", name, "--metadata-address", address)
            remove_node(cluster, f"metadata-{index}")
    assert sorted(get_nodes(cluster, "metadata")) == ["metadata-3", "metadata-4", "metadata-5"]
    row_count = cluster.query("SELECT count(*) FROM events")
    for name in cluster.get_process_names("metadata"):
        cluster.restart_process(name)
    assert cluster.execute("SELECT count(*) FROM events") == row_count


def test_pages_of_a_lost_node_are_replicated_without_an_operator(start_cluster, tmp_path):
    cluster = start_cluster(storage_nodes=4, rereplication_delay="1s", seal_interval="1s")
    expected_digest = load_archive(cluster)
    cluster.wipe_process("storage-0")
    wait_until(
        lambda: get_nodes(cluster, "storage")["storage-0"]["state"] == "down", "the node is down"
    )
    wait_until(
        lambda: cluster.get_status()["under_replicated_page_count"] == 0, "repair is complete"
    )
    remove_node(cluster, "storage-0")
    cluster.kill_process("storage-1")
    cluster.kill_process("storage-2")
    assert read_archive_from_storage(cluster, tmp_path / "copy.duckdb") == expected_digest


def test_a_failure_domain_holds_at_most_one_copy(cluster, tmp_path):
    expected_digest = load_archive(cluster)
    for index in [3, 4]:
        start_storage_node(cluster, f"storage-{index}", "--failure-domain", "storage-0")
        cluster.run_cli("node", "add", f"storage-{index}")
    nodes = get_nodes(cluster, "storage")
    assert all(node["page_count"] > 0 for node in nodes.values())
    refusal = cluster.run_cli("node", "drain", "storage-1", check=False)
    assert refusal.returncode == 1
    assert "failure domain" in refusal.stderr
    for index in [0, 3, 4]:
        cluster.kill_process(f"storage-{index}")
    cluster.execute("CREATE TABLE written_during_outage AS SELECT 1")
    cluster.seal()
    cluster.kill_process("storage-1")
    assert read_archive_from_storage(cluster, tmp_path / "copy.duckdb") == expected_digest


def test_unsafe_and_unknown_nodes_are_refused(shared_cluster):
    storage_address = get_nodes(shared_cluster, "storage")["storage-0"]["address"]
    member_address = get_nodes(shared_cluster, "metadata")["metadata-0"]["address"]
    for arguments, expected_message in [
        (["remove", "storage-0"], "failure domain"),
        (["remove", "absent"], '"absent"'),
        (["drain", "absent"], '"absent"'),
        (["add", "other", "--metadata-address", member_address], "its own id and name"),
        (["add", "other", "--metadata-address", storage_address], "does not answer"),
    ]:
        result = shared_cluster.run_cli("node", *arguments, check=False)
        assert result.returncode == 1
        assert expected_message in result.stderr
