"""SQLAlchemy engines: two whose connections follow the latest snapshot, and one that writes.

Needs the `sqlalchemy` extra.
"""

import os
from collections.abc import Mapping
from typing import Any, cast

import sqlalchemy
from duckdb_engine import ConnectionWrapper

import pagelayer
from pagelayer.reader import Reader, Snapshot
from pagelayer.shared_reader import SharedReader, SnapshotConnection
from pagelayer.tokens import quote_literal


class _ReaderAdapter:
    """The DuckDB connection of a reader, with the reader's own `execute`."""

    def __init__(self, reader: Reader | SnapshotConnection) -> None:
        self._connection, self.execute = reader.connection, reader.execute

    def __getattr__(self, name: str) -> Any:
        return getattr(self._connection, name)


class ReaderConnection(ConnectionWrapper):
    def __init__(self, reader: Reader | SnapshotConnection) -> None:
        super().__init__(cast(Any, _ReaderAdapter(reader)))
        self.reader = reader
        self._initial_search_path: str | None = None

    def reset_search_path(self) -> None:
        """Restores the path of the first call, which follows the pool's `connect` listeners."""
        connection = self.reader.connection
        query = "SELECT system.main.current_setting('search_path')"
        [(search_path,)] = connection.execute(query).fetchall()
        if self._initial_search_path is None:
            self._initial_search_path = search_path
        elif search_path != self._initial_search_path:
            connection.execute(f"SET search_path = {quote_literal(self._initial_search_path)}")

    def close(self) -> None:
        super().close()
        self.reader.close()


def create_engine(
    mount: str | os.PathLike[str],
    database: str,
    snapshot: Snapshot = "latest",
    config: Mapping[str, Any] | None = None,
    **engine_options: Any,
) -> sqlalchemy.Engine:
    """Each checkout resolves `snapshot` again, and keeps the result until the next checkout.

    Each pooled connection is a DuckDB instance with the settings in `config`. `engine_options` are
    passed to `sqlalchemy.create_engine`.
    """
    engine = sqlalchemy.create_engine(
        "duckdb://",
        creator=lambda: ReaderConnection(Reader(mount, database, snapshot, config)),
        **{"poolclass": sqlalchemy.QueuePool, **engine_options},
    )

    @sqlalchemy.event.listens_for(engine, "checkout")
    def refresh_snapshot(connection: ReaderConnection, *_: object) -> None:
        connection.reset_search_path()
        cast(Reader, connection.reader).refresh(snapshot)

    return engine


def create_shared_engine(
    reader: SharedReader, snapshot: Snapshot = "latest", **engine_options: Any
) -> sqlalchemy.Engine:
    """Each checkout is `reader.connect(snapshot)`. Several engines can share one `reader`."""
    return sqlalchemy.create_engine(
        "duckdb://",
        creator=lambda: ReaderConnection(reader.connect(snapshot)),
        poolclass=sqlalchemy.NullPool,
        **engine_options,
    )


def create_writer_engine(
    config_file: str | os.PathLike[str],
    config: Mapping[str, Any] | None = None,
    **engine_options: Any,
) -> sqlalchemy.Engine:
    """Each pooled connection is `pagelayer.connect(config_file, config=config)`."""
    engine = sqlalchemy.create_engine(
        "duckdb://",
        creator=lambda: ConnectionWrapper(cast(Any, pagelayer.connect(config_file, config=config))),
        **{"poolclass": sqlalchemy.QueuePool, **engine_options},
    )

    @sqlalchemy.event.listens_for(engine, "handle_error")
    def discard_lost_session(context: sqlalchemy.engine.ExceptionContext) -> None:
        context.is_disconnect |= isinstance(context.original_exception, pagelayer.SessionLostError)

    return engine
