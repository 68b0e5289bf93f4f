"""Restarts a mount with other settings."""

import os
import shlex
from collections.abc import Sequence

from harness import Cluster, wait_until


def restart_empty_mount(
    cluster: Cluster, mount_index: int, arguments: str = "", cores: Sequence[int] = ()
) -> None:
    """Starts the mount with empty caches, the extra `arguments`, and only `cores` if given."""
    name = cluster.get_process_names("mount")[mount_index]
    process = cluster.get_process(name)
    original_command = process.setdefault("original_command", process["command"])
    prefix = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
    process["command"] = [*prefix, *original_command, *shlex.split(arguments)]
    cluster.terminate_process(name)
    cluster.wipe_process(name)
    cluster.restart_process(name)
    mount_point = cluster.endpoints.mounts[mount_index]
    wait_until(lambda: os.path.ismount(mount_point), f"{name} is mounted")
