"""A process exits, and a client closes, while a daemon thread runs a statement on that client."""

import subprocess
import sys
from pathlib import Path

import pagelayer
import pytest

from tests.regressions.python_package_support import wait_for_statement

JOB = """
import sys, threading
package_directory, form, config_file, uri, token = sys.argv[1:]
sys.path.insert(0, package_directory)
import pagelayer
if form == "writer":
    client = pagelayer.Writer(uri, token)
else:
    client = pagelayer.connect(config_file, config={"threads": 2, "async_threads": 1})
query = "SELECT count(*) AS endless FROM range(1000000000000) t(i) WHERE hash(i) % 7 = 0"
threading.Thread(target=client.execute, args=[query], daemon=True).start()
sys.stdin.read()
if form != "exit":
    client.close()
"""


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="close waits for the statement's lock"
)
@pytest.mark.parametrize("form", ["exit", "close", "writer"])
def test_process_exits_during_a_statement(cluster, form):
    arguments = [Path(pagelayer.__file__).parents[1], form, cluster.get_writer_config()]
    arguments += [cluster.endpoints.flight_uris[0], cluster.endpoints.token]
    with subprocess.Popen([sys.executable, "-c", JOB, *arguments], stdin=subprocess.PIPE) as job:
        try:
            wait_for_statement(cluster, "endless")
            job.communicate(timeout=20)
        finally:
            job.kill()
    assert job.returncode == 0
