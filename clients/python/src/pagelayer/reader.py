"""A DuckDB instance that stays alive while its snapshot changes."""

import contextlib
import datetime
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, BinaryIO, Self

import duckdb

# A snapshot id, "latest", a tag, or a time with a time zone.
Snapshot = int | str | datetime.datetime

# DuckDB 2.0 starts four asynchronous I/O threads for each core, and reads no mounted database with
# them. journal/shared-reader.md has their cost.
DEFAULT_CONFIG = {"async_threads": 0} if int(duckdb.__version__.partition(".")[0]) >= 2 else {}


class SnapshotNotFoundError(FileNotFoundError):
    """The snapshot never existed, or is no longer retained."""


def resolve_snapshot(directory: Path, snapshot: Snapshot) -> int:
    if isinstance(snapshot, int):
        return snapshot
    if isinstance(snapshot, datetime.datetime):
        if snapshot.utcoffset() is None:
            raise ValueError(f"the time {snapshot} has no time zone")
        link = f"at/{snapshot.isoformat()}"
    elif snapshot == "latest":
        link = snapshot
    elif snapshot.isdecimal():
        return int(snapshot)
    elif "/" in snapshot or not snapshot.strip("."):
        raise ValueError(f"{snapshot!r} is not a snapshot id, a tag or a time")
    else:
        # A tag has no colon, and an RFC 3339 time has.
        link = f"{'at' if ':' in snapshot else 'tags'}/{snapshot}"
    return int((directory / link).readlink().name.partition("~")[0])


@contextlib.contextmanager
def explain_missing_snapshot(directory: Path, snapshot: Snapshot) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        if not directory.exists():
            message = f"{directory} does not exist: check the mount and the database name"
            raise FileNotFoundError(message) from error
        raise SnapshotNotFoundError(
            f"snapshot {snapshot!s} of {directory} does not exist or is not retained"
        ) from error


class Reader:
    """Queries one snapshot at a time through a mount. Use one `Reader` for each thread.

    The snapshot stays pinned, and results stay the same, until `refresh` or `close`. It is attached
    under the database's own name, because views may refer to that name.
    """

    def __init__(
        self,
        mount: str | os.PathLike[str],
        database: str,
        snapshot: Snapshot = "latest",
        config: Mapping[str, Any] | None = None,
    ) -> None:
        """`config` holds DuckDB settings, such as `threads` and `memory_limit`."""
        self.database = database
        self.snapshot_id: int | None = None
        self._directory = Path(mount).absolute() / database
        self._file: BinaryIO | None = None
        with contextlib.ExitStack() as stack:
            # DuckDB 1.5 instances that share a spill directory return wrong results.
            spill_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="pagelayer-"))
            settings = {**DEFAULT_CONFIG, "temp_directory": spill_directory, **(config or {})}
            self.connection = stack.enter_context(duckdb.connect(config=settings))
            self.refresh(snapshot)
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def execute(self, statement: str, parameters: object = None) -> duckdb.DuckDBPyConnection:
        return self.connection.execute(statement, parameters)

    def refresh(self, snapshot: Snapshot = "latest") -> int:
        """Switches to `snapshot` and returns its id. Call it outside a transaction.

        If `snapshot` does not exist, the current one stays attached. If it is the current one,
        DuckDB keeps its caches, unless the mount's lease has expired and the file must be reopened.
        """
        with explain_missing_snapshot(self._directory, snapshot):
            snapshot_id = resolve_snapshot(self._directory, snapshot)
            if snapshot_id == self.snapshot_id and self.is_readable():
                return snapshot_id
            path = self._directory / "snapshots" / str(snapshot_id) / f"{self.database}.duckdb"
            # Pins the new snapshot before the current one is released.
            file = path.open("rb", buffering=0)
        self._replace_file(file)
        name = '"' + self.database.replace('"', '""') + '"'
        path_literal = "'" + str(path).replace("'", "''") + "'"
        self.connection.execute(
            f"USE memory; DETACH DATABASE IF EXISTS {name}; "
            f"ATTACH {path_literal} AS {name} (READ_ONLY); USE {name}"
        )
        self.snapshot_id = snapshot_id
        return snapshot_id

    def close(self) -> None:
        self._resources.close()
        self._replace_file(None)

    def is_readable(self) -> bool:
        """False once the mount has restarted or lost its lease."""
        with contextlib.suppress(OSError):
            return self._file is not None and bool(os.pread(self._file.fileno(), 1, 0))
        return False

    def _replace_file(self, file: BinaryIO | None) -> None:
        previous_file, self._file, self.snapshot_id = self._file, file, None
        if previous_file is not None:
            # Closing fails if the mount has been restarted.
            with contextlib.suppress(OSError):
                previous_file.close()
