"""A SQLMesh connection to a cluster. See docs/guide/migration.md."""

import functools
from typing import Any

from sqlmesh.core.config import DuckDBConnectionConfig

from pagelayer.dbapi.connection import connect
from pagelayer.discovery import load_config


class ConnectionConfig(DuckDBConnectionConfig):  # type: ignore[misc]
    """`database` is the path of a configuration file, such as writer.toml."""

    @property
    def _connection_kwargs_keys(self) -> set[str]:
        return set()

    @property
    def _connection_factory(self) -> Any:
        return functools.partial(connect, self.database)

    def get_catalog(self) -> str:
        return load_config(self.database).database
