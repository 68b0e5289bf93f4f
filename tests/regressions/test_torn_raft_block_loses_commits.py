"""A power loss that tears the block of an unsynced Raft entry destroys no earlier entry."""

from tests.regressions.nodes_support import SERVERS_ONLY, wait_until_ready

BLOCK_BYTES = 4096
MARKER = b"entry-in-flight"


def test_commits_survive_a_torn_block_on_every_metadata_node(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    for index in range(10):
        cluster.execute(f"INSERT INTO events VALUES ({index})")
        snapshot_id = cluster.seal()
    # Nothing depends on this entry, so it stands for one that no node has synced.
    cluster.run_cli("snapshot", "tag", snapshot_id, MARKER.decode())
    cluster.kill_all()
    for name in cluster.get_process_names("metadata"):
        path = cluster.data_directory / name / "raft.log"
        contents = path.read_bytes()
        if MARKER in contents:
            offset = contents.index(MARKER) // BLOCK_BYTES * BLOCK_BYTES
            path.write_bytes(contents[:offset].ljust(len(contents), b"\0"))
    for name in cluster.get_process_names():
        cluster.restart_process(name)
    wait_until_ready(cluster, "metadata-0")
    assert cluster.get_status()["latest_snapshot_id"] >= snapshot_id
    assert cluster.execute("SELECT count(*) FROM events") == [(10,)]
