"""`up`, `init`, `sql` and `status`."""

import json
import stat
import subprocess

import pytest

from harness.tools import get_binary_path


def run_pagelayer(*arguments):
    command = [get_binary_path(), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def test_cluster_file_has_the_documented_shape(shared_cluster):
    path = shared_cluster.data_directory / "cluster.json"
    description = json.loads(path.read_text())
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert list(description) == [
        "config",
        "database",
        "token",
        "reader_token",
        "mounts",
        "gateways",
        "query_services",
        "processes",
    ]
    assert list(description["gateways"][0]) == ["name", "flight_uri", "http_uri"]
    processes = description["processes"]
    assert list(processes[0]) == ["name", "role", "pid", "data_dir", "command", "metrics_uri"]
    expected_roles = ["metadata"] * 3 + ["storage"] * 3 + ["gateway"] * 2 + ["mount", "query"]
    assert [process["role"] for process in processes] == expected_roles


def test_second_up_on_the_same_directory_is_refused(shared_cluster):
    result = run_pagelayer("up", "--data-dir", shared_cluster.data_directory)
    assert result.returncode == 1
    assert "in use by another process" in result.stderr
    assert shared_cluster.query("SELECT 1") == [(1,)]


def test_sql_reports_rows_commits_and_errors(shared_cluster, table_name):
    shared_cluster.run_cli("sql", f"CREATE TABLE {table_name} (id BIGINT, note VARCHAR)")
    insert = f"INSERT INTO {table_name} VALUES (1, NULL), (2, 'b')"
    first = shared_cluster.run_cli_json("sql", insert, "--idempotency-key", table_name[-60:])
    shared_cluster.run_cli("sql", insert, "--idempotency-key", table_name[-60:])
    assert first["row_count"] == 2
    assert shared_cluster.run_cli_json("seal")["commit_sequence"] >= first["commit_sequence"]
    query = f"SELECT * FROM {table_name} ORDER BY id"
    expected_rows = [{"id": 1, "note": None}, {"id": 2, "note": "b"}]
    assert shared_cluster.run_cli_json("sql", query)["rows"] == expected_rows
    assert "| 1  | NULL |" in shared_cluster.run_cli("sql", "-", standard_input=query).stdout
    failure = shared_cluster.run_cli("sql", "SELECT * FROM missing_table", check=False)
    assert failure.returncode == 1
    assert "missing_table" in failure.stderr


def test_status_lists_every_server(shared_cluster):
    snapshot_id = shared_cluster.seal()
    status = shared_cluster.get_status()
    assert status["latest_snapshot_id"] == snapshot_id
    assert 1 <= status["layer_count"] <= 16
    expected_names = set(shared_cluster.get_process_names())
    assert {node["name"] for node in status["nodes"]} >= expected_names - {"mount-0", "query-0"}
    assert status["active_gateway"] in shared_cluster.run_cli("status").stdout


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--metadata", "a:1,b:2"], "expected 3 or 5"),
        (["--metadata", "a:1,b,c:3"], "has no port"),
        (["--database", "my.db"], "invalid database name"),
        (["--server-hosts", "host:7410"], "invalid host"),
        (["--seal-interval", "0s"], "seal_interval"),
    ],
)
def test_init_refuses_bad_arguments(tmp_path, arguments, expected_message):
    result = run_pagelayer("init", "--output-dir", tmp_path / "config", *arguments)
    assert expected_message in result.stderr
    assert not (tmp_path / "config").exists()


def test_init_never_overwrites_credentials(tmp_path):
    assert run_pagelayer("init", "--output-dir", tmp_path).returncode == 0
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert {stat.S_IMODE(path.stat().st_mode) for path in contents} == {0o600}
    assert "not empty" in run_pagelayer("init", "--output-dir", tmp_path).stderr
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents
