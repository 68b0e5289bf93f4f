"""A connection finds a gateway that was down when it opened."""

import pytest
from pagelayer import discovery

from harness import wait_until
from tests.clients.support import connect


@pytest.mark.timeout(110)
def test_calls_reach_a_gateway_that_has_started_later(start_cluster):
    cluster = start_cluster(seal_interval="1s")
    config, active = (
        discovery.load_config(cluster.get_writer_config()),
        cluster.get_active_gateway(),
    )
    (standby,) = set(cluster.get_process_names("gateway")) - {active}
    cluster.kill_process(standby)
    wait_until(lambda: len(discovery.list_gateways(config)) == 1, "the standby is not listed")
    with connect(cluster) as writing, connect(cluster) as committing, connect(cluster) as waiting:
        writing.execute("CREATE TABLE totals AS SELECT 0 AS total")
        cluster.restart_process(standby)
        wait_until(lambda: len(discovery.list_gateways(config)) == 2, "the standby is listed")
        committing.execute("BEGIN; UPDATE totals SET total = total + 1")
        cluster.arm_crash_point(active, "commit.before_acknowledgment", "kill")
        committing.commit()
        writing.cursor().execute("UPDATE totals SET total = total + 1")
        assert cluster.query("FROM totals", waiting.wait_for_readers()) == [(2,)]
