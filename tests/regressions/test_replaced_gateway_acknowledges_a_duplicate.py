"""A gateway that was replaced acknowledges no duplicate from its old state."""

import contextlib
import http.client
import json
from urllib.parse import urlsplit

from harness import wait_until

JOB_COUNT = 8


def test_write_that_a_restore_discarded_is_not_acknowledged(start_cluster):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE events (job INTEGER)")
    snapshot_id, old_name = cluster.seal(), cluster.get_active_gateway()
    address = urlsplit(cluster.endpoints.http_uris[cluster.get_active_gateway_index()]).netloc

    def send_writes():
        for job, connection in enumerate(connections):
            headers = {"authorization": f"Bearer {cluster.endpoints.token}"}
            headers["idempotency-key"] = f"job-{job}"
            connection.request("POST", "/v1/sql", f"INSERT INTO events VALUES ({job})", headers)

    def list_acknowledged_jobs():
        replies = [json.load(connection.getresponse()) for connection in connections]
        return {(job,) for job, reply in enumerate(replies) if "error" not in reply}

    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(contextlib.closing(http.client.HTTPConnection(address, timeout=60)))
            for _ in range(JOB_COUNT)
        ]
        send_writes()
        assert len(list_acknowledged_jobs()) == JOB_COUNT
        cluster.pause_process(old_name)
        wait_until(lambda: cluster.get_active_gateway() != old_name, "the standby takes over")
        cluster.run_cli("restore", snapshot_id)
        send_writes()
        cluster.resume_process(old_name)
        assert list_acknowledged_jobs() <= set(cluster.execute("FROM events"))
