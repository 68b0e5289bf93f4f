"""Refuses a file that can be read only once, in a statement that the package binds repeatedly.

Each bind of a CSV or JSON scan reads a sample of the file, which the later scan of a pipe lacks.
"""

import os
import stat
from typing import Any

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.tokens import Tokens


def is_pipe(path: str) -> bool:
    try:
        mode = os.stat(os.path.expanduser(path.removeprefix("file:"))).st_mode
    except (OSError, ValueError):
        return False
    return stat.S_ISFIFO(mode) or stat.S_ISSOCK(mode) or stat.S_ISCHR(mode)


def check_has_no_pipe(value: Any) -> None:
    """`value` is an argument of a scan, which may be a path or a list of paths."""
    for path in value if isinstance(value, list | tuple) else [value]:
        if isinstance(path, str | os.PathLike) and is_pipe(str(os.fspath(path))):
            raise create_unsupported_error(
                f"{path} is a pipe or a device, which can be read only once: "
                "load it with COPY table FROM, or save it to a file first"
            )


def get_first_argument(call: str) -> str:
    """Returns the SQL of the first argument of a table function's `call`."""
    tokens = Tokens(call)
    start = tokens.read_name(0)[1] + 1
    return (
        ""
        if tokens.get_word(start) == ")"
        else tokens.get_text(start, tokens.find_word(start, ","))
    )
