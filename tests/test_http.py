"""The gateway's HTTP endpoint."""

import http.client
import io
import json
import urllib.parse

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ARROW_TYPE = "application/vnd.apache.arrow.stream"
TABLE = pa.table({"id": [1, 2], "note": ["é", None], "is_late": [True, False]})
ROWS = [(1, "é", True), (2, None, False)]


def connect(cluster, gateway_index):
    address = urllib.parse.urlsplit(cluster.endpoints.http_uris[gateway_index]).netloc
    return http.client.HTTPConnection(address, timeout=120)


def send(cluster, path, body=None, headers=None, gateway_index=0, **parameters):
    """Returns the status, and the body, which is parsed if it is JSON."""
    connection = connect(cluster, gateway_index)
    connection.request(
        "GET" if body is None else "POST",
        f"{path}?{urllib.parse.urlencode(parameters)}",
        body.encode() if isinstance(body, str) else body,
        {"authorization": f"Bearer {cluster.endpoints.token}", **(headers or {})},
    )
    with connection.getresponse() as response:
        is_json = response.getheader("content-type") == "application/json"
        return response.status, json.load(response) if is_json else response.read()


def encode_table(file_format):
    output = io.BytesIO()
    if file_format == "parquet":
        pq.write_table(TABLE, output)
    elif file_format == "csv":
        output.write("id,note,is_late\r\n1,é,TRUE\r\n2,,FALSE\r\n".encode())
    elif file_format == "jsonl":
        output.write("\n".join(map(json.dumps, TABLE.to_pylist())).encode())
    else:
        create_writer = pa.ipc.new_file if file_format == "arrow_file" else pa.ipc.new_stream
        options = pa.ipc.IpcWriteOptions(compression="zstd")
        with create_writer(output, TABLE.schema, options=options) as writer:
            writer.write(TABLE)
    return output.getvalue()


@pytest.mark.parametrize("file_format", ["arrow_stream", "arrow_file", "parquet", "csv", "jsonl"])
def test_each_format_creates_and_appends(shared_cluster, table_name, file_format):
    for gateway_index in range(2):
        body = encode_table(file_format)
        status, reply = send(shared_cluster, "/v1/load", body, {}, gateway_index, table=table_name)
        assert (status, reply.get("row_count")) == (200, 2), reply
    assert shared_cluster.query(f"FROM {table_name}", shared_cluster.seal()) == ROWS * 2


def test_batches_with_their_own_dictionaries_load_in_order(shared_cluster, table_name):
    schema = pa.schema({"id": pa.int64(), "note": pa.dictionary(pa.int32(), pa.string())})
    output, row_count = io.BytesIO(), 0
    with pa.ipc.new_stream(output, schema) as writer:
        # The reader needs several replies for these, and one reply holds only empty batches.
        for length in [1000] * 400 + [0] * 3000 + [1000] * 400:
            notes = pa.array([str(row_count // 1000)] * length, pa.string()).dictionary_encode()
            ids = pa.array(range(row_count, row_count + length), pa.int64())
            writer.write(pa.record_batch([ids, notes], schema))
            row_count += length
    status, reply = send(shared_cluster, "/v1/load", output.getvalue(), table=table_name)
    assert (status, reply["row_count"]) == (200, row_count)
    assert shared_cluster.execute(
        f"SELECT count(*) FROM (SELECT *, row_number() OVER () - 1 AS row_index FROM {table_name})"
        " WHERE id = row_index AND note = (id // 1000)::VARCHAR"
    ) == [(row_count,)]


def test_sql_with_parameters_and_both_result_formats(shared_cluster, table_name):
    send(shared_cluster, "/v1/sql", f"CREATE TABLE {table_name} (a DECIMAL(30, 10), b VARCHAR)")
    statement = f"INSERT INTO {table_name} VALUES (?, ?)"
    body = f'{{"sql": "{statement}", "parameters": [12345678901234567.0123456789, "\'); --"]}}'
    status, reply = send(shared_cluster, "/v1/sql", body, {"content-type": "application/json"})
    assert (status, reply["row_count"]) == (200, 1)
    assert reply["commit_sequence"] > 0

    query = f"SELECT a::VARCHAR AS a, b FROM {table_name}, range(20000)"
    expected = [{"a": "12345678901234567.0123456789", "b": "'); --"}] * 20_000
    assert send(shared_cluster, "/v1/sql", query)[1]["rows"] == expected
    _, stream = send(shared_cluster, "/v1/sql", query, {"accept": ARROW_TYPE})
    assert pa.ipc.open_stream(stream).read_all().to_pylist() == expected
    assert send(shared_cluster, "/v1/sql", query + " LIMIT 0")[1]["rows"] == []


def test_an_idempotency_key_applies_a_load_once(shared_cluster, table_name):
    headers = {"idempotency-key": table_name}
    replies = [
        send(shared_cluster, "/v1/load", "id\n1\n", headers, index, table=table_name)[1]
        for index in range(2)
    ]
    assert [reply["is_duplicate"] for reply in replies] == [False, True]
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]


def test_a_client_waits_for_the_snapshot_that_holds_its_write(start_cluster):
    cluster = start_cluster(seal_interval="1s")
    sequence = send(cluster, "/v1/load", "id\n1\n", table="t")[1]["commit_sequence"]
    status, snapshot = send(cluster, "/v1/snapshot", commit_sequence=sequence)
    assert (status, snapshot["commit_sequence"] >= sequence) == (200, True)
    assert cluster.query("FROM t") == cluster.query("FROM t", snapshot["snapshot_id"]) == [(1,)]
    status, _ = send(cluster, "/v1/snapshot", commit_sequence=sequence + 10**9, timeout="50ms")
    assert status in (400, 504)


@pytest.mark.parametrize(
    ("path", "body", "parameters", "expected_status", "expected_text"),
    [
        ("/v1/sql", "SELEC", {}, 400, "syntax error"),
        ("/v1/sql", b"\xff", {}, 400, "UTF-8"),
        ("/v1/sql", "FROM read_blob('/etc/hostname')", {}, 403, "read_blob"),
        ("/v1/load", "id\n1\n", {}, 400, "table"),
        ("/v1/load", "id\n1\n", {"table": "t", "delim": ";"}, 400, "delimiter"),
        ("/v1/load", "id\n1\n", {"table": "missing", "mode": "append"}, 400, "missing"),
        ("/v1/load", "id\n1\n", {"table": "t", "schema": "__pagelayer"}, 403, "protected"),
        ("/v1/load", encode_table("parquet")[:-9], {"table": "t"}, 400, "magic bytes"),
        ("/v1/load", encode_table("arrow_stream")[:-30], {"table": "t"}, 400, "error"),
        ("/v2/sql", "", {}, 404, "/v1/sql"),
    ],
    ids=range(10),
)
def test_errors_name_their_cause(
    shared_cluster, path, body, parameters, expected_status, expected_text
):
    status, reply = send(shared_cluster, path, body, **parameters)
    assert (status, expected_text in reply["error"]) == (expected_status, True), reply


def test_a_request_needs_a_token(shared_cluster):
    assert send(shared_cluster, "/v1/sql", "SELECT 1", {"authorization": "Bearer x"})[0] == 401


@pytest.mark.parametrize("gateway_index", [0, 1])
def test_an_unfinished_upload_loads_nothing(shared_cluster, table_name, gateway_index):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    connection = connect(shared_cluster, gateway_index)
    headers = {"authorization": f"Bearer {shared_cluster.endpoints.token}", "content-length": "99"}
    connection.request("POST", f"/v1/load?table={table_name}", b"id\n1\n", headers)
    # The stalled upload blocks neither writes nor seals.
    assert send(shared_cluster, "/v1/load", "id\n2\n", table=table_name)[0] == 200
    connection.close()
    assert shared_cluster.query(f"FROM {table_name}", shared_cluster.seal()) == [(2,)]


def test_a_corrupt_file_harms_only_its_own_load(shared_cluster, table_name):
    active_gateway = shared_cluster.get_active_gateway()
    output = io.BytesIO()
    with pa.ipc.new_stream(output, TABLE.schema) as writer:
        writer.write(TABLE)
    statuses = set()
    for offset in range(8, len(output.getvalue()), 24):
        body = bytearray(output.getvalue())
        body[offset : offset + 4] = b"\xff\xff\xff\x7f"
        status, _ = send(shared_cluster, "/v1/load", body, table=table_name, mode="replace")
        statuses.add(status)
    assert statuses - {200} == {400}
    assert shared_cluster.get_active_gateway() == active_gateway


def test_reader_that_cannot_start_a_thread_is_replaced(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    gateway = cluster.get_active_gateway()
    other_processes = set(cluster.get_process_tree(gateway))

    def load_file():
        return send(cluster, "/v1/load", "id\n1\n", table="events", mode="append")

    assert load_file()[0] == 200
    [reader] = set(cluster.get_process_tree(gateway)) - other_processes
    # The stack of its next thread cannot be mapped.
    reader.rlimit(psutil.RLIMIT_AS, (1 << 20, 1 << 20))
    status, reply = load_file()
    assert status == 200, reply
    assert cluster.execute("FROM events") == [(1,), (1,)]
