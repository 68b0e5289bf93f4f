"""A token that `init` created stays revoked on a server that restarts without a metadata leader."""

import pytest

from harness import wait_until
from harness.tools import send_get_request


def get_status_code(uri, token):
    try:
        return send_get_request(uri, token)[0]
    except OSError:
        return None


@pytest.mark.parametrize("name", ["storage-0", "gateway-0", "metadata-2"])
def test_revoked_token_stays_refused(start_cluster, name):
    cluster = start_cluster(mounts=0)
    token, uri = cluster.description["reader_token"], cluster.get_process(name)["metrics_uri"]
    # The quorum of the revocation then includes metadata-2, whose log could otherwise lack it.
    cluster.kill_process("metadata-0")
    cluster.run_cli("token", "revoke", "reader")
    wait_until(lambda: get_status_code(uri, token) == 401, "the token is refused")
    cluster.kill_process("metadata-1")
    cluster.restart_process(name)
    assert wait_until(lambda: get_status_code(uri, token), f"{name} answers") != 200
