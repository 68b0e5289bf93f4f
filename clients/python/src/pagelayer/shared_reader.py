"""One DuckDB instance for each snapshot in use, shared by the threads of a process.

Invariants:
- Every `connect` resolves its snapshot on the mount, so an open instance never makes it older (P3).
- An instance has one snapshot attached for its whole life, and is closed only without connections.
"""

import contextlib
import os
import threading
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self
from weakref import WeakSet

import duckdb

from pagelayer.optimizers import OptimizerSwitch
from pagelayer.planner_faults import StatementExecutor
from pagelayer.reader import Reader, Snapshot, explain_missing_snapshot, resolve_snapshot


class SnapshotConnection:
    """A connection to one snapshot, for one thread at a time."""

    def __init__(
        self,
        snapshot_id: int,
        connection: duckdb.DuckDBPyConnection,
        optimizer_switch: OptimizerSwitch,
        release: Callable[[], None],
    ) -> None:
        self.snapshot_id = snapshot_id
        self.connection = connection
        self._executor = StatementExecutor(connection, optimizer_switch)
        self._release = release

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def execute(self, statement: str, parameters: object = None) -> duckdb.DuckDBPyConnection:
        """Unlike `connection.execute`, it avoids the known wrong results of DuckDB's planner."""
        return self._executor.execute(statement, parameters)

    def close(self) -> None:
        self.connection.close()
        self._release()


@dataclass(eq=False)
class _Instance:
    snapshot_id: int
    reader: Reader | None = None
    # Guards `reader`, so that a slow open delays only the connections to this snapshot.
    lock: threading.Lock = field(default_factory=threading.Lock)
    # `SharedReader._lock` guards the rest.
    connecting_count: int = 0
    # Weak, so that a connection that was dropped without `close` does not pin the snapshot.
    connections: WeakSet[duckdb.DuckDBPyConnection] = field(default_factory=WeakSet)
    is_stale: bool = False


class SharedReader:
    """Gives any thread a connection to a snapshot, on an instance that is already warm.

    Without connections, the instances of the newest and the most recently requested snapshot stay
    open, and keep their snapshots pinned.
    """

    def __init__(
        self, mount: str | os.PathLike[str], database: str, config: Mapping[str, Any] | None = None
    ) -> None:
        """`config` holds the DuckDB settings of each instance, such as `memory_limit`."""
        self.database = database
        self._directory = Path(mount).absolute() / database
        self._mount = Path(mount).absolute()
        self._config = dict(config or {})
        self._lock = threading.Lock()
        # The most recently requested one is last.
        self._instances: list[_Instance] = []
        self._is_closed = False
        # The garbage collector may close a connection on a thread that holds `_lock`. So a release
        # never waits for that, and each holder processes this queue afterwards.
        self._releases: deque[tuple[_Instance, duckdb.DuckDBPyConnection]] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def connect(self, snapshot: Snapshot = "latest") -> SnapshotConnection:
        while True:
            instance = None
            try:
                with explain_missing_snapshot(self._directory, snapshot):
                    instance = self._reserve_instance(resolve_snapshot(self._directory, snapshot))
                if connection := self._connect_to_instance(instance):
                    return connection
            finally:
                if instance:
                    with self._lock:
                        instance.connecting_count -= 1
                self._close_unused_instances()

    def close(self) -> None:
        """Refuses new connections. Each instance is closed with its last connection."""
        with self._lock:
            self._is_closed = True
        self._close_unused_instances()

    def _reserve_instance(self, snapshot_id: int) -> _Instance:
        with self._lock:
            if self._is_closed:
                raise duckdb.ConnectionException("the SharedReader is closed")
            for instance in self._instances:
                if instance.snapshot_id == snapshot_id and not instance.is_stale:
                    self._instances.remove(instance)
                    break
            else:
                instance = _Instance(snapshot_id)
            self._instances.append(instance)
            instance.connecting_count += 1
            return instance

    def _connect_to_instance(self, instance: _Instance) -> SnapshotConnection | None:
        """Returns None if the instance's file is stale: the mount restarted or lost its lease."""
        with instance.lock:
            if instance.reader is None:
                instance.reader = Reader(
                    self._mount, self.database, instance.snapshot_id, self._config
                )
            elif not instance.reader.is_readable():
                with self._lock:
                    instance.is_stale = True
                return None
            connection = instance.reader.connection.cursor()
            optimizer_switch = instance.reader.optimizer_switch
        connection.execute('USE "' + self.database.replace('"', '""') + '"')
        with self._lock:
            instance.connections.add(connection)

        def release_connection() -> None:
            self._releases.append((instance, connection))
            self._close_unused_instances(may_wait=False)

        return SnapshotConnection(
            instance.snapshot_id, connection, optimizer_switch, release_connection
        )

    def _close_unused_instances(self, may_wait: bool = True) -> None:
        # The readers are closed after the lock is released.
        with contextlib.ExitStack() as unused_readers:
            while self._lock.acquire(blocking=may_wait):
                try:
                    self._remove_unused_instances(unused_readers)
                finally:
                    self._lock.release()
                if not self._releases:
                    break

    def _remove_unused_instances(self, unused_readers: contextlib.ExitStack) -> None:
        while self._releases:
            instance, connection = self._releases.popleft()
            instance.connections.discard(connection)
        usable = [one for one in self._instances if one.reader and not one.is_stale]
        retained = []
        if usable and not self._is_closed:
            retained = [usable[-1], max(usable, key=lambda one: one.snapshot_id)]
        for instance in list(self._instances):
            if not (instance in retained or instance.connecting_count or instance.connections):
                self._instances.remove(instance)
                if instance.reader:
                    unused_readers.push(instance.reader)
