"""A fenced attempt does not commit after a restore, if the replaced snapshot has lost a page."""

import pytest

from tests.regressions.lost_page_support import corrupt_pages
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.recover_support import call_gateway
from tests.regressions.test_restore_forgets_sessions_and_fences import HEADERS, INSERT_PAYMENT


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="that snapshot is skipped")
def test_fenced_attempt_does_not_commit(start_cluster, tmp_path):
    cluster = start_cluster(**SERVERS_ONLY)
    snapshot_id = cluster.seal()
    retry_headers = {**HEADERS, "idempotency-key-age": "1"}
    _, headers, _ = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, retry_headers)
    assert headers["idempotency-key-state"] == "unused"
    cluster.execute("CREATE TABLE name_in_the_damaged_catalog (id INTEGER)")
    cluster.seal()
    corrupt_pages(cluster, 3, b"name_in_the_damaged_catalog")
    # The restart empties the gateways' caches.
    for function in [cluster.kill_process, cluster.restart_process]:
        for name in cluster.get_process_names("gateway"):
            function(name)
    cluster.run_cli("restore", snapshot_id, "--output-dir", tmp_path)
    cluster.run_cli("sql", "CREATE TABLE payments (id INTEGER)")
    _, _, reply = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, HEADERS)
    check_one_of(reply.get("reason"), "conflict")
