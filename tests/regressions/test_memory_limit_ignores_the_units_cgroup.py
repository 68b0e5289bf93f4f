"""The engine's default memory limit follows the limit of the gateway's own control group.

The control group is a mock in a private mount namespace, so no real limit changes.
"""

from tests.regressions.availability_support import (
    check_condition,
    create_gateway_client,
)

UNIT_CGROUP = "/system.slice/pagelayer-gateway.service"
# The root has a limit of 8 GiB, and the unit has the 2 GiB of `MemoryMax=2G`.
MOCK_SCRIPT = f"""
set -e
mount -t tmpfs cgroup /sys/fs/cgroup
mkdir -p /sys/fs/cgroup{UNIT_CGROUP}
echo {8 << 30} > /sys/fs/cgroup/memory.max
echo {2 << 30} > /sys/fs/cgroup{UNIT_CGROUP}/memory.max
echo 0::{UNIT_CGROUP} > /sys/fs/cgroup/membership
mount --bind /sys/fs/cgroup/membership /proc/$$/cgroup
exec "$@"
"""


def test_default_limit_is_a_quarter_of_memory_max(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-threads=2", mounts=0, query_services=0)
    names = cluster.get_process_names("gateway")
    for name in names:
        cluster.kill_process(name)
    command = cluster.get_process(names[0])["command"]
    command[:0] = ["unshare", "--mount", "--propagation=private", "sh", "-c", MOCK_SCRIPT, "sh"]
    cluster.restart_process(names[0])
    client = create_gateway_client(cluster)
    [(memory_limit,)] = client.execute("SELECT current_setting('memory_limit')").rows
    assert memory_limit in ("2.0 GiB", "512.0 MiB"), "the gateway has not read the mock"
    check_condition(memory_limit == "512.0 MiB", f"{memory_limit=}")
