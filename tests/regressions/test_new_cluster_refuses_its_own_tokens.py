"""No process of a new cluster refuses a valid token before the leader has stored the tokens."""

import contextlib

from harness import Cluster
from tests.regressions.nodes_support import SERVERS_ONLY


def test_first_request_is_accepted():
    with contextlib.closing(Cluster(**SERVERS_ONLY)) as cluster:
        for index in range(3):
            directory = cluster.create_crash_point_directory(f"metadata-{index}")
            (directory / "metadata.before_bootstrap_tokens.delay_seconds").write_text("4")
        cluster.start()
        assert "unknown token" not in cluster.format_logs()
        assert cluster.execute("SELECT 1") == [(1,)]
