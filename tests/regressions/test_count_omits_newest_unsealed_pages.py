"""`under_replicated_page_count` covers unsealed pages that were written just before a restart."""

import contextlib
import urllib.request

from harness.tools import wait_until
from tests.regressions.outcome_support import check_one_of, try_sql

ATTEMPT_COUNT = 5
ROW_COUNT = 250_000


def wait_until_safe(cluster, names):
    """Waits as the runbook says, and also for `/ready` of the restarted nodes."""

    def is_safe():
        with contextlib.suppress(OSError):
            for name in names:
                uri = cluster.get_process(name)["metrics_uri"].replace("/metrics", "/ready")
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(uri).close()
            status = cluster.get_status()
            return status["under_replicated_page_count"] == 0 and not any(
                "storage" in problem["code"] or "replicated" in problem["code"]
                for problem in status["problems"]
            )

    wait_until(is_safe, "no page is under-replicated", 60, 0.05)


def test_disk_roll_keeps_acknowledged_rows(start_cluster):
    cluster = start_cluster("--storage-nodes=5", "--query-services=0", mounts=0)
    names = cluster.get_process_names("storage")
    cluster.execute("CREATE TABLE events (note VARCHAR)")
    wait_until_safe(cluster, names)
    for attempt in range(ATTEMPT_COUNT):
        cluster.execute("TRUNCATE events")
        cluster.seal()
        for name in names[:2]:
            cluster.kill_process(name)
        # The first write waits until both nodes count as down. The second uses substitutes at once.
        for number in (2 * attempt, 2 * attempt + 1):
            source = f"SELECT md5(range || '-{number}') FROM range({ROW_COUNT})"
            assert "error" not in try_sql(cluster, f"INSERT INTO events {source}")
        for name in names[:2]:
            cluster.restart_process(name)
        wait_until_safe(cluster, names[:2])
        for name in names[2:]:
            cluster.wipe_process(name)
            cluster.restart_process(name)
            wait_until_safe(cluster, [name])
        name = cluster.get_active_gateway()
        cluster.terminate_process(name)
        cluster.run_cli("sql", "SELECT 1")
        cluster.restart_process(name)
        result = cluster.run_cli("sql", "SELECT count(DISTINCT note) FROM events", check=False)
        check_one_of(str(2 * ROW_COUNT) in result.stdout or result.stderr, True)
