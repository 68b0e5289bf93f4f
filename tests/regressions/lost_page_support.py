"""Corrupts the copies of one page."""

import re
from pathlib import Path

from harness import wait_until


def wait_for_every_copy(cluster):
    wait_until(lambda: cluster.run_cli("verify", check=False).returncode == 0, "every copy exists")


def corrupt_pages(cluster, copy_count, marker):
    """Overwrites each occurrence of the bytes `marker` on `copy_count` storage nodes."""
    wait_for_every_copy(cluster)
    names = cluster.get_process_names("storage")[:copy_count]
    # A running node could repair its copy from one that is still valid.
    for name in names:
        cluster.pause_process(name)
    for name in names:
        corrupted_count = 0
        for path in Path(cluster.get_process(name)["data_dir"]).glob("pages-*"):
            for match in re.finditer(re.escape(marker), path.read_bytes()):
                with path.open("r+b") as file:
                    file.seek(match.start())
                    file.write(bytes(len(marker)))
                corrupted_count += 1
        assert corrupted_count, f"{name} has no page with {marker!r}"
    for name in names:
        cluster.resume_process(name)
    # Each node notices its corrupt copy.
    cluster.run_cli("verify", check=False)
