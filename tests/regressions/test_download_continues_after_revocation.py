"""A revocation ends the token's downloads and HTTP pins, also while a download is paused."""

import http.client
import time
import urllib.parse

import pytest

from harness import wait_until
from harness.tools import send_get_request
from tests.regressions.nodes_support import SERVERS_ONLY, create_events
from tests.test_http_reads import create_reader_token, get_base_url


@pytest.mark.parametrize("pin_timeout", ["1h", "100ms"])
def test_revocation_ends_a_download(start_cluster, pin_timeout):
    cluster = start_cluster(f"--gateway-arg=--http-pin-timeout={pin_timeout}", **SERVERS_ONLY)
    create_events(cluster, 8_000_000)
    token, url = create_reader_token(cluster), f"{get_base_url(cluster)}/latest/freight.duckdb"
    wait_until(lambda: send_get_request(url + ".wal", token)[0] != 401, "the token is known")
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=60)
    connection.request("GET", parts.path, headers={"authorization": f"Bearer {token}"})
    response = connection.getresponse()
    assert response.status == 200
    # The download outlasts the shorter pin timeout.
    time.sleep(1)
    assert len(cluster.run_cli_json("lease", "list")) == 1

    cluster.run_cli("token", "revoke", "laptop")
    wait_until(lambda: not cluster.run_cli_json("lease", "list"), "the pin has ended", 20)
    with pytest.raises(http.client.IncompleteRead) as error:
        response.read()
    assert len(error.value.partial) < 32 << 20
