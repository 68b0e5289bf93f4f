"""The stock clients of a running cluster: ADBC for writes, DuckDB for reads."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb

CALL_HEADER_PREFIX = "adbc.flight.sql.rpc.call_header."
MAXIMUM_MESSAGE_BYTES = 256 << 20

Rows = list[tuple[Any, ...]]


def connect_flight(
    uri: str,
    token: str | None,
    autocommit: bool = True,
    options: Mapping[str, str] | None = None,
) -> flight_sql.Connection:
    """Opens an ADBC connection. `options` are ADBC database options."""
    database_options = {
        "adbc.flight.sql.client_option.with_max_msg_size": str(MAXIMUM_MESSAGE_BYTES),
        **(options or {}),
    }
    if token is not None:
        database_options["adbc.flight.sql.authorization_header"] = f"Bearer {token}"
    return flight_sql.connect(uri, autocommit=autocommit, db_kwargs=database_options)


@dataclass(frozen=True)
class Endpoints:
    """What a client needs to reach a cluster. Can be passed to another process."""

    database: str
    token: str
    flight_uris: tuple[str, ...]
    http_uris: tuple[str, ...]
    mounts: tuple[Path, ...]
    ca_file: Path | None = None

    @classmethod
    def from_description(cls, description: Mapping[str, Any]) -> "Endpoints":
        """Takes the parsed contents of cluster.json."""
        return cls(
            database=description["database"],
            token=description["token"],
            flight_uris=tuple(gateway["flight_uri"] for gateway in description["gateways"]),
            http_uris=tuple(gateway["http_uri"] for gateway in description["gateways"]),
            mounts=tuple(map(Path, description["mounts"])),
        )

    def connect_writer(
        self,
        gateway_index: int = 0,
        autocommit: bool = True,
        options: Mapping[str, str] | None = None,
    ) -> flight_sql.Connection:
        options = {f"{CALL_HEADER_PREFIX}pagelayer-database": self.database, **(options or {})}
        return connect_flight(self.flight_uris[gateway_index], self.token, autocommit, options)

    def get_database_path(self, snapshot: int | str = "latest", mount_index: int = 0) -> Path:
        """`snapshot` is an id, or a path such as "latest" or "tags/NAME"."""
        directory = f"snapshots/{snapshot}" if isinstance(snapshot, int) else snapshot
        return self.mounts[mount_index] / self.database / directory / f"{self.database}.duckdb"

    def connect_reader(
        self, snapshot: int | str = "latest", mount_index: int = 0
    ) -> duckdb.DuckDBPyConnection:
        return duckdb.connect(str(self.get_database_path(snapshot, mount_index)), read_only=True)


def parse_snapshot_id(path: str | Path) -> int:
    """Returns the id in a resolved path that holds `snapshots/<id>` or `snapshots/<id>~<nonce>`."""
    return int(str(path).rpartition("snapshots/")[2].split("/")[0].split("~")[0])
