"""A DuckDB instance that stays alive while its snapshot changes."""

import contextlib
import datetime
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, BinaryIO, Self

import duckdb

from pagelayer.optimizers import OptimizerSwitch, add_faulty_optimizers
from pagelayer.planner_faults import HAS_PLANNER_FAULTS, WORKAROUND_SETTINGS, StatementExecutor
from pagelayer.tokens import quote_identifier, quote_literal

# A snapshot id, "latest", a tag, or a time with a time zone.
Snapshot = int | str | datetime.datetime

# DuckDB 2.0 starts four asynchronous I/O threads for each core, and reads no mounted database with
# them. journal/shared-reader.md has their cost.
DEFAULT_CONFIG: dict[str, Any] = (
    {"async_threads": 0} if int(duckdb.__version__.partition(".")[0]) >= 2 else {}
)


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


def create_spill_directory(stack: contextlib.ExitStack, parent_directory: Any) -> str:
    """Returns a private directory in `parent_directory`. An empty name turns spilling off."""
    if parent_directory == "":
        return ""
    if parent_directory is not None:
        parent_directory = Path(parent_directory).expanduser().absolute()
        parent_directory.mkdir(parents=True, exist_ok=True)
    directory = tempfile.TemporaryDirectory(prefix="pagelayer-", dir=parent_directory)
    return str(stack.enter_context(directory))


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
        # What a refresh restores. It outlasts one that fails.
        self._search_path: str | None = None
        with contextlib.ExitStack() as stack:
            settings = {**DEFAULT_CONFIG, **(config or {})}
            disabled_optimizers = settings.get("disabled_optimizers", "")
            settings["disabled_optimizers"] = add_faulty_optimizers(disabled_optimizers)
            if HAS_PLANNER_FAULTS and isinstance(settings.get("allowed_configs", []), list):
                settings["allowed_configs"] = (
                    settings.get("allowed_configs", []) + WORKAROUND_SETTINGS
                )
            # DuckDB 1.5 instances that share a spill directory return wrong results.
            names = [name for name in settings if name.lower() == "temp_directory"]
            parent_directory = [None, *map(settings.pop, names)][-1]
            settings["temp_directory"] = create_spill_directory(stack, parent_directory)
            self.connection = stack.enter_context(duckdb.connect(config=settings))
            self.optimizer_switch = OptimizerSwitch(self.connection)
            self._executor = StatementExecutor(self.connection, self.optimizer_switch)
            self.refresh(snapshot)
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def execute(self, statement: str, parameters: object = None) -> duckdb.DuckDBPyConnection:
        """Unlike `connection.execute`, it avoids the known wrong results of DuckDB's planner."""
        return self._executor.execute(statement, parameters)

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
        try:
            self._check_has_no_transaction()
            query = "SELECT system.main.current_setting('search_path')"
            search_path = self.connection.execute(query).fetchall()[0][0]
            if self._search_path is None or search_path != "memory.main":
                self._search_path = search_path
        except BaseException:
            file.close()
            raise
        self._replace_file(file)
        name = quote_identifier(self.database)
        self.connection.execute(
            f"USE memory.main; DETACH DATABASE IF EXISTS {name}; "
            f"ATTACH {quote_literal(str(path))} AS {name} (READ_ONLY)"
        )
        if self._search_path:
            # If the snapshot lacks a schema, this fails, and no name resolves to another table.
            self.connection.execute(f"SET search_path = {quote_literal(self._search_path)}")
        else:
            self.connection.execute(f"USE {name}")
        self._search_path = None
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

    def _check_has_no_transaction(self) -> None:
        """Its rollback would undo the ATTACH, and not the DETACH."""
        query = "SELECT system.main.current_transaction_id()"
        if len({self.connection.execute(query).fetchall()[0][0] for _ in range(2)}) == 1:
            raise duckdb.TransactionException(
                "TransactionContext Error: cannot switch snapshots within a transaction"
            )

    def _replace_file(self, file: BinaryIO | None) -> None:
        previous_file, self._file, self.snapshot_id = self._file, file, None
        if previous_file is not None:
            # Closing fails if the mount has been restarted.
            with contextlib.suppress(OSError):
                previous_file.close()
