"""An engine whose disk was full at its first spill can spill once the space is back."""

import pytest

from harness.storage import (
    fill_disk,
)
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    create_service_client,
    mount_tmpfs,
    poll_until,
    set_argument,
)

SPILLING_QUERY = "SELECT count(*) FROM (SELECT DISTINCT md5(i::VARCHAR) FROM range(5000000) t(i))"


@pytest.mark.parametrize("role", ["gateway", "query"])
def test_query_spills_after_space_returns(start_cluster, role):
    cluster = start_cluster(*create_arguments(engine_memory="256MiB", service_memory="1GiB"))
    with mount_tmpfs(cluster, "size=500m") as disk:
        for name in cluster.get_process_names(role):
            cluster.kill_process(name)
        for name in cluster.get_process_names(role):
            set_argument(cluster, name, "--data-dir", disk / name)
            cluster.restart_process(name)
        client = (
            create_gateway_client(cluster) if role == "gateway" else create_service_client(cluster)
        )
        fill_disk(disk)
        assert client.send_sql(SPILLING_QUERY).error
        (disk / "ballast").unlink()
        poll_until(lambda: not client.send_sql(SPILLING_QUERY).error, 5)
        reply = client.send_sql(SPILLING_QUERY)
        check_condition(reply.rows == [(5_000_000,)], reply)
