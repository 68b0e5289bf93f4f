"""Stock DuckDB reads snapshots through the gateways' HTTP range requests."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_python, wait_until
from harness.tools import get_binary_path, send_get_request
from tests.wal_snapshot import import_file_with_wal

CREATE_ITEMS = (
    "CREATE OR REPLACE TABLE items AS SELECT {} AS version, hash(range) FROM range(300000)"
)
PRELUDE = """
import duckdb, json, pathlib, subprocess, sys
url, token, *command = sys.argv[1:]
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
[extension] = pathlib.Path(duckdb.__file__).parent.parent.rglob("httpfs.duckdb_extension")
connection.execute(f"LOAD '{extension}'")
connection.execute(f"CREATE SECRET (TYPE http, BEARER_TOKEN '{token}', SCOPE '{url}')")
def query(statement):
    try:
        print(json.dumps(connection.execute(statement).fetchall()))
    except duckdb.Error as error:
        print(json.dumps(str(error)))
def run_cli(*arguments):
    subprocess.run([*command, *arguments], check=True, stdout=subprocess.DEVNULL)
"""


def create_reader_token(cluster, name="laptop"):
    return cluster.run_cli_json("token", "create", name, "--role", "reader")["token"]


def get_base_url(cluster, gateway_index=0):
    return f"{cluster.endpoints.http_uris[gateway_index]}/v1/files/freight"


def run_reader(cluster, source, version="2.0.0", gateway_index=0):
    """Returns the rows or the error message of each `query` call in `source`."""
    command = [get_binary_path(), "--config", cluster.description["config"]]
    arguments = [get_base_url(cluster, gateway_index), cluster.endpoints.token, *command]
    output = run_python(PRELUDE + source, *arguments, duckdb_version=f"{version}-httpfs")
    return [json.loads(line) for line in output.splitlines()]


@pytest.mark.parametrize("is_active", [True, False])
def test_attached_latest_keeps_its_snapshot_across_seals(start_cluster, is_active):
    cluster = start_cluster(retention="0s")
    cluster.execute(CREATE_ITEMS.format(1))
    cluster.seal()
    source = f"""
connection.execute(f"ATTACH '{{url}}/latest/freight.duckdb' AS freight")
for version in range(2, 7):
    run_cli("sql", {CREATE_ITEMS!r}.format(version))
    run_cli("seal")
query("SELECT max(version), count(DISTINCT #2) FROM freight.items")
connection.execute(f"DETACH freight; ATTACH '{{url}}/latest/freight.duckdb' AS freight")
query("SELECT max(version), count(DISTINCT #2) FROM freight.items")
"""
    gateway_index = cluster.get_active_gateway_index() ^ (not is_active)
    results = run_reader(cluster, source, gateway_index=gateway_index)
    assert results == [[[1, 300_000]], [[6, 300_000]]]


@pytest.mark.parametrize("version", ["1.5.5", "2.0.0"])
def test_snapshot_with_a_wal_is_read_by_id_and_refused_as_latest(start_cluster, version, tmp_path):
    cluster = start_cluster("--gateway-arg=--stall-timeout=5m")
    sql = "CREATE TABLE a AS SELECT 1 AS id"
    snapshot_id = import_file_with_wal(cluster, tmp_path, sql, "v1.5.0")
    cluster.seal()
    # The next term would seal the WAL at once.
    for gateway in cluster.get_process_names("gateway"):
        directory = cluster.create_crash_point_directory(gateway)
        (directory / "failover.after_acquire.delay_seconds").write_text("300")
    cluster.run_cli("restore", snapshot_id)
    source = """
query(f"ATTACH '{url}/latest/freight.duckdb' AS refused")
[(id,)] = connection.sql(f"SELECT content FROM read_text('{url}/latest/snapshot_id')").fetchall()
connection.execute(f"ATTACH '{url}/snapshots/{id}/freight.duckdb' AS freight")
query("FROM freight.a, freight.b")
"""
    error, rows = run_reader(cluster, source, version)
    assert {"1.5.5": "does not exist", "2.0.0": "409"}[version] in error
    assert rows == [[1, 3]]


def test_ranges_equal_the_mounted_file(shared_cluster, table_name):
    cluster = shared_cluster
    cluster.execute(f"CREATE TABLE {table_name} AS SELECT hash(range) FROM range(100000)")
    snapshot_id = cluster.seal()
    cluster.run_cli("snapshot", "tag", snapshot_id, "ranges")
    expected = cluster.endpoints.get_database_path(snapshot_id).read_bytes()

    def read_file(directory, **headers):
        url = f"{get_base_url(cluster)}/{directory}/freight.duckdb"
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        status, _, body = send_get_request(url, cluster.endpoints.token, headers)
        return body if status < 300 else status

    directory, size = f"snapshots/{snapshot_id}", len(expected)
    assert read_file(directory) == read_file("tags/ranges") == expected
    assert read_file("at/2100-01-01T00:00:00Z") == read_file("latest") == expected
    generator = random.Random(1)
    for _ in range(30):
        first, last = sorted(generator.randrange(size) for _ in range(2))
        assert read_file(directory, range=f"bytes={first}-{last}") == expected[first : last + 1]
    assert read_file(directory, range="bytes=-5") == expected[-5:]
    assert read_file(directory, range="bytes=4095-") == expected[4095:]
    assert read_file(directory, range=f"bytes=0-{2**64 - 1}") == expected
    assert read_file(directory, range="bytes=0-1", if_range='"other"') == expected
    for text in [f"bytes={size}-", "bytes=5-4", "bytes=-0", "bytes=0-1,3-4", "rows=0-1", "é"]:
        assert read_file(directory, range=text) == 416
    assert read_file(directory, if_match=f'"{snapshot_id}-0"') == 412
    assert read_file("latest", range="bytes=0-1") == 428
    for absent in ["snapshots/99999", "snapshots/x", "tags/absent", "at/noon", "..", "latest/x"]:
        assert read_file(absent) == 404


def test_pin_lasts_while_the_snapshot_is_read_and_then_expires(start_cluster):
    arguments = ["--gateway-arg=--http-pin-timeout=5s", "--mounts=0"]
    cluster = start_cluster(*arguments, retention="0s", lease_duration="4s")
    token = create_reader_token(cluster)
    cluster.execute(CREATE_ITEMS.format(1))
    snapshot_id = cluster.seal()
    url = f"{get_base_url(cluster)}/snapshots/{snapshot_id}/freight.duckdb"
    assert send_get_request(url)[0] == send_get_request(url, "wrong")[0] == 401
    wait_until(lambda: send_get_request(url, token)[0] == 200, "the token is accepted")
    expected = send_get_request(url, token)[2]
    [lease] = cluster.run_cli_json("lease", "list")
    assert lease["holder"] == "token laptop (HTTP, gateway-0)"
    assert [pin["snapshot_id"] for pin in lease["pins"]] == [snapshot_id]

    def read_and_list_snapshot_ids():
        assert send_get_request(url, token)[2] == expected
        return [snapshot["snapshot_id"] for snapshot in cluster.list_snapshots()]

    def seal_two_versions():
        for version in range(2, 4):
            cluster.execute(f"UPDATE items SET version = {version}")
            sealed_id = cluster.seal()
        return sealed_id

    # The reads go on meanwhile, because one UPDATE can take longer than the pin's timeout.
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(seal_two_versions)
        wait_until(lambda: read_and_list_snapshot_ids() and future.done(), "two seals", 180)
    latest_id = future.result()
    wait_until(lambda: read_and_list_snapshot_ids() == [snapshot_id, latest_id], "collection")

    # The other gateway takes the pin over before the killed one's lease expires.
    cluster.kill_process("gateway-0")
    url = url.replace(get_base_url(cluster), get_base_url(cluster, 1))

    def has_one_lease():
        return read_and_list_snapshot_ids() and len(cluster.run_cli_json("lease", "list")) == 1

    wait_until(has_one_lease, "the killed gateway's lease has expired")
    wait_until(lambda: cluster.list_snapshots()[0]["snapshot_id"] > snapshot_id, "the pin expires")
    status, _, body = send_get_request(url, token)
    assert (status, b"no longer retained" in body) == (410, True)
    cluster.run_cli("token", "revoke", "laptop")
    wait_until(lambda: send_get_request(url, token)[0] == 401, "the token is refused")
