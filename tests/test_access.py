"""Tokens are checked on the Flight port, and a writer's SQL cannot reach the gateway's host."""

import stat
import tomllib
from pathlib import Path

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness.commands import run_cli
from harness.endpoints import connect_flight
from harness.tools import wait_until


def read_token(cluster, role):
    path = Path(cluster.description["config"]).with_name(f"{role}.toml")
    return tomllib.loads(path.read_text())["token"]


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize("credential", ["none", "unknown", "reader"])
def test_flight_refuses_lesser_credentials(shared_cluster, table_name, credential, gateway_index):
    shared_cluster.ingest(table_name, pa.table({"id": [1]}))
    token = {"none": None, "unknown": "0" * 64, "reader": read_token(shared_cluster, "reader")}
    uri = shared_cluster.endpoints.flight_uris[gateway_index]
    for call in [
        lambda connection: connection.cursor().execute(f"FROM {table_name}"),
        lambda connection: connection.cursor().execute(f"DELETE FROM {table_name}"),
        lambda connection: connection.cursor().adbc_ingest(
            table_name, pa.table({"id": [2]}), "append"
        ),
        lambda connection: connection.adbc_get_objects().read_all(),
    ]:
        expected_status = "UNAUTHORIZED" if credential == "reader" else "UNAUTHENTICATED"
        with (
            pytest.raises(Error, match=expected_status),
            connect_flight(uri, token[credential]) as connection,
        ):
            call(connection)
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize("role", ["writer", "administrator"])
def test_flight_accepts_writers_on_each_gateway(shared_cluster, table_name, role, gateway_index):
    uri = shared_cluster.endpoints.flight_uris[gateway_index]
    with connect_flight(uri, read_token(shared_cluster, role)) as connection:
        connection.cursor().adbc_ingest(table_name, pa.table({"id": [1]}))
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]


@pytest.mark.parametrize(
    "statement",
    [
        "FROM read_text('{directory}/private.csv')",
        "FROM '{directory}/private.csv'",
        "FROM glob('{directory}/*')",
        "FROM read_blob('{config}')",
        "COPY (SELECT 1) TO '{directory}/output.csv'",
        "EXPORT DATABASE '{directory}/output'",
        "ATTACH '{directory}/output.duckdb'",
        "ATTACH ':memory:' AS scratch",
        "INSTALL '{directory}/private.duckdb_extension'",
        "SET threads = 1",
        "SET memory_limit = '1MB'",
        "PRAGMA memory_limit = '1MB'",
        "RESET memory_limit",
        "SET fsync_mode = 'none'",
        "SET enable_external_access = true",
        "PRAGMA disable_checkpoint_on_shutdown",
        "CHECKPOINT",
        "CALL force_checkpoint()",
        "SELECT 1; CHECKPOINT",
        "FROM query('FROM checkpoint()')",
        "DROP SCHEMA __pagelayer CASCADE",
        "CREATE TABLE __PAGELAYER.added (id INT)",
    ],
)
def test_writer_cannot_reach_files_or_settings(shared_cluster, tmp_path, statement):
    (tmp_path / "private.csv").write_text("id\n1\n")
    statement = statement.format(directory=tmp_path, config=shared_cluster.description["config"])
    with pytest.raises(Error, match="UNAUTHORIZED"):
        shared_cluster.execute(statement)
    assert [path.name for path in tmp_path.iterdir()] == ["private.csv"]


def test_writer_cannot_read_the_engine_files(shared_cluster):
    [(path,)] = shared_cluster.execute("SELECT path FROM duckdb_databases() WHERE path IS NOT NULL")
    for statement in [f"SELECT size FROM read_blob('{path}')", f"COPY (SELECT 1) TO '{path}.wal'"]:
        with pytest.raises(Error, match="UNAUTHORIZED"):
            shared_cluster.execute(statement)


def test_writer_cannot_change_protected_tables(shared_cluster, table_name):
    shared_cluster.ingest(table_name, pa.table({"id": [1]}))
    names = shared_cluster.execute(
        "SELECT table_name FROM duckdb_tables() WHERE schema_name = '__pagelayer'"
    )
    assert names
    for (name,) in names:
        table = f"__pagelayer.{name}"
        for statement in [
            f"DELETE FROM {table}",
            f"INSERT INTO {table} FROM {table}",
            f"ALTER TABLE {table} RENAME TO renamed",
            f"EXPLAIN ANALYZE DELETE FROM {table}",
            f"DROP TABLE {table}",
        ]:
            with pytest.raises(Error, match="UNAUTHORIZED"):
                shared_cluster.execute(statement)
        with (
            shared_cluster.connect_writer() as connection,
            pytest.raises(Error, match="UNAUTHORIZED"),
        ):
            connection.cursor().adbc_ingest(
                name, pa.table({"id": [1]}), "replace", db_schema_name="__pagelayer"
            )


def test_credentials_are_private_and_never_logged(shared_cluster):
    config_directory = Path(shared_cluster.description["config"]).parent
    for path in [shared_cluster.data_directory / "cluster.json", *config_directory.glob("*.toml")]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600, path
    logs = shared_cluster.format_logs(line_count=10**6)
    for role in ["reader", "writer", "administrator", "server"]:
        assert read_token(shared_cluster, role) not in logs


def test_revocation_stops_an_open_connection(shared_cluster, table_name):
    token = shared_cluster.run_cli_json("token", "create", "loader", "--role", "writer")["token"]

    def is_accepted(connection):
        try:
            connection.cursor().adbc_ingest(table_name, pa.table({"id": [1]}), "create_append")
        except Error as error:
            assert "UNAUTHENTICATED" in str(error)
            return False
        return True

    with connect_flight(shared_cluster.endpoints.flight_uris[0], token) as connection:
        wait_until(lambda: is_accepted(connection), "the gateways know the token")
        shared_cluster.run_cli("token", "revoke", "loader")
        wait_until(lambda: not is_accepted(connection), "the gateways know the revocation")
    expected_entry = {"name": "loader", "role": "writer", "is_revoked": True}
    assert expected_entry in shared_cluster.run_cli_json("token", "list")
    assert token not in shared_cluster.format_logs(line_count=10**6)
    for name in shared_cluster.get_process_names("metadata"):
        for path in Path(shared_cluster.get_process(name)["data_dir"]).iterdir():
            assert token.encode() not in path.read_bytes()


def test_token_file_has_only_its_role(shared_cluster, tmp_path):
    path = tmp_path / "analyst.toml"
    shared_cluster.run_cli("token", "create", "analyst", "--role", "reader", "--output", path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    run_cli(path, "snapshot", "list")
    for arguments in [
        ["sql", "CREATE TABLE refused (id INT)"],
        ["token", "create", "escalated", "--role", "administrator"],
        ["token", "revoke", "writer"],
        ["node", "drain", "storage-0"],
        ["node", "remove", "metadata-0"],
    ]:
        result = run_cli(path, *arguments, check=False)
        assert result.returncode == 1
        assert "has the role reader" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["create", "writer", "--role", "writer"], "already exists"),
        (["create", "a/b", "--role", "writer"], "invalid token name"),
        (["revoke", "absent"], '"absent"'),
        (["revoke", "server"], "restart every server"),
    ],
)
def test_token_command_refuses_bad_arguments(shared_cluster, arguments, expected_message):
    result = shared_cluster.run_cli("token", *arguments, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr
