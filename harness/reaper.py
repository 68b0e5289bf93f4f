"""Kills a cluster's processes and detaches its mounts.

Every process of a cluster inherits `OWNER_VARIABLE`, which identifies it even after its parent has
exited. Run as a script, this module cleans up when its standard input closes, so a test runner that
is killed leaves nothing behind.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

OWNER_VARIABLE = "PAGELAYER_HARNESS_OWNER"


def find_process_ids(owner: str) -> list[int]:
    """Returns the live processes whose `OWNER_VARIABLE` equals `owner`."""
    marker = f"{OWNER_VARIABLE}={owner}".encode()
    process_ids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if marker in Path("/proc", name, "environ").read_bytes().split(b"\0"):
                process_ids.append(int(name))
    return process_ids


def send_signal(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def kill_processes(owner: str) -> None:
    """Stops all processes first, so that none can react to another's exit."""
    deadline = time.monotonic() + 30
    while process_ids := find_process_ids(owner):
        if time.monotonic() > deadline:
            raise TimeoutError(f"processes {process_ids} survived SIGKILL for 30 s")
        send_signal(process_ids, signal.SIGSTOP)
        send_signal(process_ids, signal.SIGKILL)
        time.sleep(0.05)


def find_mount_points(directory: Path) -> list[str]:
    """Returns the mount points under `directory`, innermost first."""
    mount_points = [
        re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), line.split(" ")[4])
        for line in Path("/proc/self/mountinfo").read_text().splitlines()
    ]
    return sorted((path for path in mount_points if path.startswith(f"{directory}/")), reverse=True)


def detach_mounts(directory: Path) -> None:
    command = (
        ["umount", "--lazy", "--no-canonicalize"] if os.geteuid() == 0 else ["fusermount3", "-uz"]
    )
    for mount_point in find_mount_points(directory):
        subprocess.run([*command, mount_point], capture_output=True, check=False)


if __name__ == "__main__":
    sys.stdin.read()
    try:
        kill_processes(sys.argv[1])
    finally:
        detach_mounts(Path(sys.argv[2]))
