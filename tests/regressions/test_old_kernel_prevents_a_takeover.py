"""A mount takes over the open files of a killed one, also on a kernel before Linux 6.9.

The test imitates such a kernel: it removes `FUSE_HAS_RESEND` from the capabilities that the first
process has recorded for its successor.
"""

import contextlib
import os
from pathlib import Path

import pytest

from tests.regressions.availability_support import CheckError, create_arguments
from tests.regressions.nodes_support import wait_until_ready
from tests.regressions.test_takeover_drops_files_or_keeps_old_address import (
    check_file_is_readable,
    open_latest,
)

FUSE_HAS_RESEND_BIT = 39


def find_resume_table(process_id):
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "memfd:pagelayer-mount" in os.readlink(path):
                return path
    raise AssertionError(f"process {process_id} has no resume table")


def remove_resend_capability(process_id):
    """The capabilities are the header's last field, a little-endian base-128 varint."""
    with open(find_resume_table(process_id), "r+b", 0) as table:
        header = bytearray(table.read(int.from_bytes(table.read(2), "little")))
        start = len(header) - 1
        while header[start - 1] & 0x80:
            start -= 1
        digits = enumerate(header[start:])
        capabilities = sum((digit & 0x7F) << (7 * index) for index, digit in digits)
        capabilities &= ~(1 << FUSE_HAS_RESEND_BIT)
        del header[start:]
        while capabilities >= 0x80:
            header.append(capabilities & 0x7F | 0x80)
            capabilities >>= 7
        header.append(capabilities)
        os.pwrite(table.fileno(), len(header).to_bytes(2, "little") + header, 0)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="a takeover needs FUSE_HAS_RESEND")
def test_open_file_stays_readable(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="5m")
    with open_latest(cluster) as descriptor:
        remove_resend_capability(cluster.get_process("mount-0")["pid"])
        cluster.kill_process("mount-0", descendants=False)
        cluster.restart_process("mount-0")
        wait_until_ready(cluster, "mount-0")
        check_file_is_readable(descriptor)
