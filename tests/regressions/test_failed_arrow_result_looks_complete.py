"""The bytes of an Arrow result that has failed are never a valid stream."""

import socket
import urllib.parse

import pyarrow as pa
import pytest

ROW_COUNT = 8_000_000


def fetch_body(uri, token, sql):
    """Uses HTTP/1.0, in which a failed body ends exactly as a complete one does."""
    address = urllib.parse.urlsplit(uri)
    head = f"POST /v1/sql HTTP/1.0\r\nauthorization: Bearer {token}\r\n"
    head += f"accept: application/vnd.apache.arrow.stream\r\ncontent-length: {len(sql)}\r\n\r\n"
    with socket.create_connection((address.hostname, address.port), 120) as connection:
        connection.sendall((head + sql).encode())
        head, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
    assert head.split()[1] == b"200"
    return body


@pytest.mark.parametrize(
    ("role", "index"), [("gateways", 0), ("gateways", 1), ("query_services", 0)]
)
def test_late_failure_leaves_an_invalid_stream(shared_cluster, role, index):
    uri, token = shared_cluster.description[role][index]["http_uri"], shared_cluster.endpoints.token
    sql = f"SELECT if(i < {{}}, i::VARCHAR, 'n/a')::BIGINT FROM range({ROW_COUNT}) t(i)"
    body = fetch_body(uri, token, sql.format(ROW_COUNT))
    assert pa.ipc.open_stream(body).read_all().num_rows == ROW_COUNT
    body = fetch_body(uri, token, sql.format(ROW_COUNT - 1))
    with pytest.raises((pa.ArrowException, OSError)):
        pa.ipc.open_stream(body).read_all()
