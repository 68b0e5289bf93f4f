"""`database list` and `database drop`, and commands on a database without a gateway."""

import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_flightsql.dbapi as flight_sql
import pytest

from harness import wait_until
from tests.test_branches import (
    CREATE_ITEMS,
    SUM_ITEMS,
    count_stored_pages,
    query_latest,
    spawn_clone_gateway,
    start_clone_gateway,
)

CLUSTER_OPTIONS = {"lease_duration": "5s"}


def list_database_names(cluster):
    return [database["name"] for database in cluster.run_cli_json("database", "list")]


def get_database_path(cluster, name, directory="latest"):
    return cluster.endpoints.mounts[0] / name / directory / f"{name}.duckdb"


def list_log_files(cluster):
    return set(cluster.data_directory.glob("storage-*/log-*"))


def wait_for_stable_page_count(cluster):
    """Storage nodes report their page counts every 0.5 s, so `status` can omit the last seal."""

    def get_stable_count():
        page_count = count_stored_pages(cluster)
        time.sleep(2)
        return page_count if count_stored_pages(cluster) == page_count else None

    return wait_until(get_stable_count, "the page count is stable")


def test_drop_frees_the_space_and_keeps_the_parent_and_the_child(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.execute(CREATE_ITEMS.format(0))
    cluster.seal()
    parent_bytes = get_database_path(cluster, "freight").read_bytes()
    parent_log_files = list_log_files(cluster)
    cluster.run_cli("clone", "latest", "middle")
    middle, gateway = spawn_clone_gateway(cluster, "middle")

    def run_in_middle(*arguments):
        return cluster.run_cli_json("--database", "middle", *arguments)

    run_in_middle("sql", CREATE_ITEMS.format(1))
    run_in_middle("seal")
    cluster.run_cli("--database", "middle", "clone", "latest", "child")
    child_bytes = get_database_path(cluster, "middle").read_bytes()
    child_rows = query_latest(middle, SUM_ITEMS)
    shared_page_count = wait_for_stable_page_count(cluster)
    run_in_middle("sql", "CREATE TABLE extra AS SELECT hash(range) AS value FROM range(4000000)")
    run_in_middle("seal")
    wait_until(lambda: count_stored_pages(cluster) > shared_page_count + 300, "pages are counted")
    middle_log_files = list_log_files(cluster) - parent_log_files
    assert middle_log_files

    listing = {entry["name"]: entry for entry in cluster.run_cli_json("database", "list")}
    assert [entry["active_gateway"] for entry in listing.values()] == [
        None,
        cluster.get_active_gateway(),
        "middle-0",
    ]
    assert listing["child"]["size_bytes"] == len(child_bytes)
    for arguments, expected_message in [
        (["middle"], "repeat the command with --yes"),
        (["absent", "--yes"], 'database "absent" does not exist'),
        (["freight", "--yes"], "is the cluster's default database"),
    ]:
        result = cluster.run_cli("database", "drop", *arguments, check=False)
        assert result.returncode == 1 and expected_message in result.stderr

    cluster.run_cli("database", "drop", "middle", "--yes")
    assert list_database_names(cluster) == ["child", "freight"]
    assert sorted(os.listdir(cluster.endpoints.mounts[0])) == ["child", "freight"]
    assert not (cluster.endpoints.mounts[0] / "middle").exists()
    assert gateway.wait(60) == 1
    assert 'the dropped database "middle" does not exist' in cluster.read_log("middle-0")
    wait_until(lambda: count_stored_pages(cluster) < shared_page_count + 30, "pages are freed")
    wait_until(lambda: not middle_log_files & list_log_files(cluster), "the log is deleted")

    # The drop survives a replay of the Raft log.
    for name in cluster.get_process_names("metadata"):
        cluster.kill_process(name)
    for name in cluster.get_process_names("metadata"):
        cluster.restart_process(name)
    assert list_database_names(cluster) == ["child", "freight"]
    cluster.run_cli("verify")
    assert get_database_path(cluster, "freight").read_bytes() == parent_bytes
    assert get_database_path(cluster, "child").read_bytes() == child_bytes
    assert query_latest(start_clone_gateway(cluster, "child"), SUM_ITEMS) == child_rows


def test_name_is_reused_without_changing_old_paths_handles_or_writers(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.execute(CREATE_ITEMS.format(0))
    first_id = cluster.seal()
    cluster.execute(CREATE_ITEMS.format(1))
    second_id = cluster.seal()
    second_bytes = get_database_path(cluster, "freight").read_bytes()
    cluster.run_cli("clone", first_id, "staging")
    old_endpoints, gateway = spawn_clone_gateway(cluster, "staging")
    cluster.run_cli("--database", "staging", "sql", CREATE_ITEMS.format(2))
    last_id = cluster.run_cli_json("--database", "staging", "seal")["snapshot_id"]
    assert last_id >= second_id
    old_path = get_database_path(cluster, "staging", f"snapshots/{last_id}")
    old_bytes = old_path.read_bytes()

    with old_path.open("rb") as old_file, old_endpoints.connect_writer() as old_writer:
        gateway.send_signal(signal.SIGSTOP)
        cluster.run_cli("database", "drop", "staging", "--yes")
        report = cluster.run_cli_json("clone", second_id, "staging")
        assert (report["source_snapshot_id"], report["snapshot_id"]) == (second_id, last_id + 1)
        assert get_database_path(cluster, "staging").read_bytes() == second_bytes
        for snapshot_id in range(first_id, last_id + 1):
            assert not get_database_path(cluster, "staging", f"snapshots/{snapshot_id}").exists()

        gateway.send_signal(signal.SIGCONT)
        with pytest.raises(flight_sql.Error), old_writer.cursor() as cursor:
            cursor.execute("INSERT INTO items VALUES (1)")

        def is_handle_stale():
            try:
                assert os.pread(old_file.fileno(), len(old_bytes), 0) == old_bytes
            except OSError as error:
                assert error.errno == errno.ESTALE
                return True

        wait_until(is_handle_stale, "the lease of the dropped database ends")

    assert gateway.wait(60) == 1
    new_endpoints = start_clone_gateway(cluster, "staging")
    for value in range(5):
        cluster.run_cli("--database", "staging", "sql", f"INSERT INTO items VALUES ({value})")
        assert cluster.run_cli_json("--database", "staging", "seal")["snapshot_id"] > last_id + 1
    [(row_count, total)] = cluster.query(SUM_ITEMS)
    assert query_latest(new_endpoints, SUM_ITEMS) == [(row_count + 5, total + 10)]
    first_path = get_database_path(cluster, "staging", f"snapshots/{last_id + 1}")
    assert first_path.read_bytes() == second_bytes
    cluster.run_cli("verify")


def test_missing_gateway_is_reported_and_a_failover_is_waited_out(cluster):
    cluster.execute("CREATE TABLE items (id INTEGER)")
    cluster.seal()
    cluster.run_cli("clone", "latest", "idle")
    cluster.run_cli("clone", "latest", "stopped")
    _, gateway = spawn_clone_gateway(cluster, "stopped")
    gateway.terminate()
    gateway.wait(60)

    def assert_gateway_is_missing(name, arguments):
        result = cluster.run_cli("--database", name, *arguments, check=False)
        assert result.returncode == 1
        assert f"database {name} has no gateway: start one" in result.stderr

    commands = [["sql", "SELECT 1"], ["seal"], ["table", "list"], ["restore", "latest"]]
    with ThreadPoolExecutor(8) as executor:
        names = ["idle", "stopped"]
        checks = [executor.submit(assert_gateway_is_missing, n, c) for n in names for c in commands]
        cluster.signal_process(cluster.get_active_gateway(), signal.SIGKILL)
        cluster.run_cli("sql", "INSERT INTO items VALUES (1)")
        cluster.seal()
        for check in checks:
            check.result()
    assert cluster.query("FROM items") == [(1,)]
