"""Fences and sessions stay refused after a restore, if the replaced snapshot has lost a page."""

import pyarrow as pa
import pytest

from tests.regressions.lost_page_support import corrupt_pages
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import check_one_of
from tests.regressions.python_package_support import create_writer
from tests.regressions.recover_support import call_gateway
from tests.regressions.test_restore_forgets_sessions_and_fences import HEADERS, INSERT_PAYMENT
from tests.test_sessions import RawClient, StaleDriver, count_twin_rows, create_twin_tables


def restart_gateways(cluster):
    for function in [cluster.kill_process, cluster.restart_process]:
        for name in cluster.get_process_names("gateway"):
            function(name)


def damage_and_restore(cluster, snapshot_id, output_directory):
    cluster.execute("CREATE TABLE name_in_the_damaged_catalog (id INTEGER)")
    cluster.seal()
    corrupt_pages(cluster, 3, b"name_in_the_damaged_catalog")
    # The restart empties the gateways' caches.
    restart_gateways(cluster)
    cluster.run_cli("restore", snapshot_id, "--output-dir", output_directory)
    cluster.run_cli("sql", "CREATE TABLE payments (id INTEGER)")


def test_older_attempts_and_sessions_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(**SERVERS_ONLY)
    create_twin_tables(cluster, "events")
    snapshot_id = cluster.seal()
    retry_headers = {**HEADERS, "idempotency-key-age": "1"}
    _, headers, _ = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, retry_headers)
    assert headers["idempotency-key-state"] == "unused"
    uri, token = cluster.endpoints.flight_uris[0], cluster.endpoints.token
    RawClient(uri, token, ";transaction=none;session=0").execute("USE events")
    damage_and_restore(cluster, snapshot_id, tmp_path)

    def check_requests():
        _, headers, reply = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, HEADERS)
        check_one_of(reply.get("reason"), "conflict")
        uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index()]
        with pytest.raises(pa.ArrowException, match="session has lost"):
            StaleDriver(uri, token, 0).append_rows("events")
        assert count_twin_rows(cluster, "events") == (0, 0)
        new_headers = {
            "idempotency-key": "payment-2",
            "idempotency-fence": headers["idempotency-fence-prefix"] + "1",
        }
        assert call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, new_headers)[0] == 200
        with create_writer(cluster) as writer:
            writer.execute("USE main")
            writer.execute(INSERT_PAYMENT)
        assert cluster.execute("SELECT count(*) FROM payments") == [(2,)]

    check_requests()
    cluster.seal()
    restart_gateways(cluster)
    cluster.run_cli("restore", snapshot_id)
    cluster.run_cli("sql", "CREATE TABLE payments (id INTEGER)")
    check_requests()
