"""Recognizes the local files that a second read would find empty."""

import os
import stat


def is_readable_once(path: str) -> bool:
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return False
    if stat.S_ISCHR(status.st_mode):
        return not os.path.samestat(status, os.stat(os.devnull))
    return stat.S_ISFIFO(status.st_mode) or stat.S_ISSOCK(status.st_mode)
