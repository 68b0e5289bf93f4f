"""A SQLAlchemy engine whose pooled connections follow the latest snapshot.

Needs the `sqlalchemy` extra.
"""

import os
from collections.abc import Mapping
from typing import Any

import sqlalchemy
from duckdb_engine import ConnectionWrapper

from pagelayer.reader import Reader, Snapshot


class ReaderConnection(ConnectionWrapper):
    def __init__(self, reader: Reader) -> None:
        super().__init__(reader.connection)
        self.reader = reader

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
        connection.reader.refresh(snapshot)

    return engine
