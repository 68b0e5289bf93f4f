"""A repeated `load` skips a file that the command of release 0.3.0 loaded with the same key."""

import urllib.request

from tests.regressions.load_support import Loader

# The checksum of `./a.csv` in the keys of release 0.3.0.
PATH_CHECKSUM = "2ca42256eb3832b2d5955ca6d8755b74"


def test_a_key_of_the_previous_release_skips_its_file(shared_cluster, tmp_path, monkeypatch):
    loader = Loader(shared_cluster, tmp_path)
    contents, key = loader.write_file("a.csv", "id\n1\n").read_bytes(), loader.table_name
    uri = shared_cluster.endpoints.http_uris[shared_cluster.get_active_gateway_index()]
    headers = {
        "Authorization": f"Bearer {shared_cluster.endpoints.token}",
        "Content-Type": "text/csv",
        "idempotency-key": f"{key}:{PATH_CHECKSUM}:1",
    }
    request = urllib.request.Request(f"{uri}/v1/load?table={loader.table_name}", contents, headers)
    urllib.request.urlopen(request, timeout=120).close()
    monkeypatch.chdir(tmp_path)
    loader.load("./a.csv", "--idempotency-key", key).check_returncode()
    assert loader.get_rows() == [("1",)]
