"""A dbt-duckdb plugin that runs a project on a cluster. See docs/guide/migration.md."""

import re
import threading
from typing import Any, Self

import duckdb
from dbt.adapters.capability import Capability, CapabilitySupport, Support
from dbt.adapters.duckdb import DuckDBAdapter
from dbt.adapters.duckdb.plugins import BasePlugin

from pagelayer.dbapi.connection import Connection
from pagelayer.dbapi.local import LocalInstance, check_setting_is_local
from pagelayer.dbapi.request import Request
from pagelayer.dbapi.resolver import Variables
from pagelayer.discovery import list_gateways, load_config
from pagelayer.tokens import quote_literal

# How the adapter's macros restrict a catalog query to one database.
DATABASE_FILTER_PATTERN = re.compile(
    r"\b(?:table_catalog|catalog_name|database_name)\)? ?= ?(?:upper\()?'([^']*)'"
)
TEMPORARY_TABLE_MARKER = "__dbt_tmp"
CATALOG_SOURCE_PATTERN = re.compile(r"system\.information_schema\.\w+|duckdb_\w+\(\)")


class AdapterConnection(Connection):
    """Runs catalog queries about attached databases locally, since the gateway lacks those."""

    def _execute(self, query: Any, parameters: Any, variables: Variables) -> Self:
        if parameters or not isinstance(query, str) or not self._reads_attached_catalog(query):
            return self._execute_in_session(query, parameters, variables)
        with self._lock, self._guard_call(is_execute=True, discards_result=True):
            self._result = self._router.run_locally(Request(query))
        return self

    def _execute_in_session(self, query: Any, parameters: Any, variables: Variables) -> Self:
        """A model that has committed must not fail for its temporary table: dbt would repeat it."""
        session = self._session
        was_in_transaction = session.is_in_user_transaction
        super()._execute(query, parameters, variables)
        if was_in_transaction and not session.is_in_user_transaction and session.is_committed:
            names = {name for name in session.state_names if TEMPORARY_TABLE_MARKER in name}
            session.disposable_state |= names
        return self

    def _reads_attached_catalog(self, sql: str) -> bool:
        names = {name.lower() for name in DATABASE_FILTER_PATTERN.findall(sql)}
        if not names or not names <= self._instance.database_names:
            return False
        statement_types = [statement.type for statement in self._instance.split_script(sql)]
        return statement_types == [duckdb.StatementType.SELECT] and all(
            CATALOG_SOURCE_PATTERN.fullmatch(".".join(source.path) + "()" * source.is_function)
            for source in self._instance.analyze(sql).references
        )


class Plugin(BasePlugin):  # type: ignore[misc]
    """dbt's own DuckDB instance, with the profile's extensions and secrets, is the local one."""

    def initialize(self, plugin_config: dict[str, Any]) -> None:
        if "config_file" not in plugin_config:
            raise ValueError("the plugin pagelayer.dbt needs `config: {config_file: writer.toml}`")
        self._cluster = load_config(plugin_config["config_file"])
        if self.creds.database != self._cluster.database:
            raise ValueError(
                f"the profile's database is {self.creds.database}, but config_file is for "
                f"{self._cluster.database}: set `database: {self._cluster.database}` and "
                f"`attach: [{{path: ':memory:', alias: {self._cluster.database}}}]`"
            )
        for name in self.creds.config_options or {}:
            check_setting_is_local(name)
        self._lock = threading.Lock()
        # Each batch of a microbatch model deletes from its table after the transaction's first
        # statement, so concurrent batches would conflict (journal/dbt-threads.md).
        unsupported = CapabilitySupport(support=Support.Unsupported)
        DuckDBAdapter.capabilities()[Capability.MicrobatchConcurrency] = unsupported

    def configure_connection(self, conn: duckdb.DuckDBPyConnection) -> None:
        self._root = conn
        self._gateways = list_gateways(self._cluster)
        self._instance: LocalInstance | None = None

    def modify_cursor(self, cursor: duckdb.DuckDBPyConnection) -> Connection:
        cursor.close()
        with self._lock:
            # dbt attaches the profile's databases after `configure_connection`.
            if self._instance is None:
                self._instance = LocalInstance(self._root.cursor(), self._cluster.database)
                self._instance.reload_catalog()
        connection = AdapterConnection(self._cluster, self._gateways, self._instance)
        for name, value in (self.creds.settings or {}).items():
            connection.execute(f"SET {name} = {quote_literal(str(value))}")
        return connection
