"""Refuses a file that can be read only once, in a statement that the package binds repeatedly.

Each bind of a CSV or JSON scan reads a sample of the file, which the later scan of a pipe lacks.
"""

import os
import re
from typing import Any

import duckdb

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.files import is_readable_once
from pagelayer.tokens import Tokens

PATH_SETTINGS = ("file_search_path", "home_directory")
FILE_URI_PATTERN = re.compile(r"^file:(//localhost(?=/))?")
FALSE_LITERALS = ("false", "0")


class PipeDetector:
    """Resolves a path as DuckDB does, with each value that `PATH_SETTINGS` have had."""

    def __init__(self) -> None:
        self._search_directories = {""}
        self._home_directories = {os.path.expanduser("~")}

    def record_settings(self, connection: duckdb.DuckDBPyConnection) -> None:
        settings = ", ".join(f"coalesce(current_setting('{name}'), '')" for name in PATH_SETTINGS)
        [(search_path, home_directory)] = connection.execute(f"SELECT {settings}").fetchall()
        self._search_directories.update(search_path.split(","))
        self._home_directories.update(filter(None, [home_directory]))

    def is_pipe(self, path: str) -> bool:
        for directory in list(self._search_directories):
            for joined_path in {path, os.path.join(directory, path)}:
                paths = [FILE_URI_PATTERN.sub("", joined_path)]
                if joined_path.startswith("~"):
                    paths = [home + joined_path[1:] for home in list(self._home_directories)]
                if any(map(is_readable_once, paths)):
                    return True
        return False

    def check_has_no_pipe(self, value: Any) -> None:
        """`value` is an argument of a scan, which may be a path or a list of paths."""
        for path in value if isinstance(value, list | tuple) else [value]:
            if isinstance(path, str | os.PathLike) and self.is_pipe(str(os.fspath(path))):
                raise create_unsupported_error(
                    f"{path} is a pipe or a device, which can be read only once: "
                    "load it with COPY table FROM, or save it to a file first"
                )


def may_read_during_bind(call: str, paths: Any) -> bool:
    """False only if the options of a table function's `call` leave DuckDB nothing to detect."""
    tokens = Tokens(call)
    path, index = tokens.read_name(0)
    name, options = path[-1].lower(), dict[str, str]()
    while tokens.get_word(index := tokens.find_word(index + 1, ",")) == ",":
        # The SQL of a view has each option in parentheses.
        start = index + 1 + (tokens.get_word(index + 1) == "(")
        if tokens.get_word(start + 1) not in ("=", ":=", "=>"):
            return True
        option = tokens.read_name(start)[0][0].lower()
        options[option] = tokens.get_text(start + 2, tokens.find_word(start, ","))
    values = {option: text.lower().strip("'") for option, text in options.items()}
    if values.keys() & {"union_by_name", "geojson"} or ".geojson" in str(paths).lower():
        return True
    if name in ("read_json_objects", "read_ndjson_objects"):
        return "auto_detect" in values
    if "columns" not in values:
        return True
    if name == "read_csv":
        return values.get("auto_detect") not in FALSE_LITERALS
    if name not in ("read_json", "read_ndjson"):
        return True
    # With one column, DuckDB detects whether a record is that column or an object that has it.
    columns = Tokens(options["columns"])
    has_several_columns = columns.get_word(0) == "{" and columns.find_word(1, ",") + 2 < len(
        columns
    )
    records = values.get("records", "true" if has_several_columns else "auto")
    is_detected = values.get("auto_detect", "false") not in FALSE_LITERALS
    return is_detected or records not in ("true", "false")


def get_first_argument(call: str) -> str:
    """Returns the SQL of the first argument of a table function's `call`."""
    tokens = Tokens(call)
    start = tokens.read_name(0)[1] + 1
    return (
        ""
        if tokens.get_word(start) == ")"
        else tokens.get_text(start, tokens.find_word(start, ","))
    )
