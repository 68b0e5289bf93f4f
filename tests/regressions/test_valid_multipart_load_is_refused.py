"""A valid form of files is loaded."""

import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tests.regressions.load_support import Loader, encode_form


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


CONTENT_TYPE = "multipart/form-data; boundary=B"


@pytest.mark.parametrize("default", ["now()::VARCHAR", "uuid()", "1 + 1"])
def test_a_column_that_no_file_has_takes_its_default(loader, default):
    loader.create_table(f"id INTEGER, v VARCHAR DEFAULT {default}")
    body = encode_form([("text/csv", "id\n1\n"), ("text/csv", "id\n2\n")])
    assert loader.post(body, CONTENT_TYPE)[0] == 200
    assert loader.get_rows("id, v IS NULL") == [("1", "false"), ("2", "false")]


def test_a_form_with_a_long_preamble_is_never_incomplete(loader):
    loader.create_table("id INTEGER")
    body = b"preamble\r\n" * 100_000 + encode_form([("text/csv", "id\n1\n")])
    endpoints = loader.cluster.endpoints
    standby_uri = endpoints.http_uris[1 - loader.cluster.get_active_gateway_index()]
    headers = {"Authorization": f"Bearer {endpoints.token}", "Content-Type": CONTENT_TYPE}

    def send_loads(load_count):
        errors = set()
        address = standby_uri.removeprefix("http://")
        with closing(http.client.HTTPConnection(address, timeout=120)) as connection:
            for _ in range(load_count):
                connection.request("POST", f"/v1/load?table={loader.table_name}", body, headers)
                errors.add(json.load(connection.getresponse()).get("error"))
        return errors

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(send_loads, [400, 400])) == [{None}, {None}]
