"""The local DuckDB instance, which has the files, DataFrames, attached databases and UDFs."""

import contextlib
import dataclasses
import functools
import threading

import duckdb

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.syntax import SESSION_FUNCTIONS, Syntax, analyze_statement
from pagelayer.dbapi.tokens import Tokens, quote_identifier

# Settings that concern only resources, files or extensions. Any other could change results, and
# would not reach the gateway.
LOCAL_SETTING_PREFIXES = (
    *("allocator_", "allow", "arrow_", "async_threads", "auto", "azure_", "binary_as_string"),
    *("ca_cert", "checkpoint_", "custom_", "disable_progress_bar", "duckdb_api", "enable_curl"),
    *("enable_external_", "enable_http", "enable_object_cache", "enable_progress_bar"),
    *("enable_server_cert", "extension_", "external_", "file_search_path", "force_download"),
    *("home_directory", "http", "max_memory", "max_temp_directory_size", "memory_limit", "mysql_"),
    *("pandas_", "parquet_", "partitioned_write_", "pg_", "preserve_insertion_order"),
    *("disable_checkpoint_", "enable_checkpoint_"),
    *("progress_bar", "s3_", "secret_", "sqlite_", "temp_", "threads", "wal_", "worker_threads"),
)
# They read only their arguments, so they run on either side.
PURE_TABLE_FUNCTIONS = {
    *("generate_series", "json_each", "json_tree", "range", "repeat", "repeat_row", "unnest"),
}
GATEWAY_TABLE_FUNCTIONS = {"histogram", "histogram_values", "query", "query_table", "summary"}
LOCAL_CATALOG_FUNCTIONS = {"duckdb_extensions", "duckdb_secrets", "duckdb_temporary_files"}
MAXIMUM_CACHED_SQL_LENGTH = 10_000
CACHED_STATEMENT_COUNT = 256
RECENT_STATEMENT_COUNT = 8


def check_setting_is_local(name: str) -> None:
    if not name.lower().startswith((*LOCAL_SETTING_PREFIXES, "timezone")):
        raise create_unsupported_error(
            f"the setting {name} would apply only to the local instance: "
            "the gateway's settings are shared by all writers, so state it in the SQL instead"
        )


class LocalInstance:
    """Shared by a connection and its cursors, on any thread."""

    def __init__(self, root: duckdb.DuckDBPyConnection, gateway_database: str) -> None:
        self.root, self._gateway_database = root, gateway_database.lower()
        # The executor resolves Python variables, in the caller's frame.
        root.execute("SET GLOBAL python_enable_replacements = false").fetchall()
        # Its errors cannot fail a user's transaction.
        self._parser = self.root.cursor()
        self._lock = threading.Lock()
        self.reload_time_zone()
        self.function_names: set[str] = set()
        self.database_names: set[str] = set()
        # Each step of routing asks for the same statement, and a job repeats it with new constants.
        self.analyze = functools.lru_cache(RECENT_STATEMENT_COUNT)(self._analyze)
        self._templates: dict[tuple[str | None, ...], Syntax] = {}
        self.has_source = functools.lru_cache(4096)(self._has_source)
        self._builtin_names: set[str] | None = None

    def split_script(self, sql: str) -> list[duckdb.Statement]:
        with self._lock:
            return self._parser.extract_statements(sql)

    def reload_time_zone(self) -> None:
        self.time_zone = self._query_column("SELECT current_setting('TimeZone')").pop()

    def reload_catalog(self) -> None:
        """Call it after a database or an extension has been added or removed."""
        self.database_names = self._query_column(
            "SELECT lower(database_name) FROM duckdb_databases() "
            "WHERE NOT internal AND database_name <> 'memory'"
        ) - {self._gateway_database}
        self._builtin_names = None
        self.has_source.cache_clear()

    def find_gateway_names(self, names: set[str]) -> set[str]:
        """The functions and types among `names` that only the gateway can have."""
        if names and self._builtin_names is None:
            self._builtin_names = self._query_column(
                "SELECT lower(function_name) FROM duckdb_functions() "
                "UNION SELECT lower(type_name) FROM duckdb_types()"
            )
        return names - ((self._builtin_names or set()) - SESSION_FUNCTIONS) - self.function_names

    def has_table_function(self, path: tuple[str, ...]) -> bool:
        name = path[-1].lower()
        if name in GATEWAY_TABLE_FUNCTIONS or name.startswith(("duckdb_", "pragma_")):
            return name in LOCAL_CATALOG_FUNCTIONS
        return self.has_source(quote_identifier(*path) + "()")

    def _analyze(self, sql: str) -> Syntax:
        tokens = Tokens(sql)
        template = tokens.get_template()
        with self._lock:
            if syntax := self._templates.get(template):
                return dataclasses.replace(syntax, tokens=tokens)
            syntax = analyze_statement(self._parser, tokens)
            if len(sql) <= MAXIMUM_CACHED_SQL_LENGTH and not syntax.has_constant_name():
                if len(self._templates) >= CACHED_STATEMENT_COUNT:
                    del self._templates[next(iter(self._templates))]
                self._templates[template] = syntax
            return syntax

    def _has_source(self, source: str) -> bool:
        """Whether the binder finds something for `FROM source`, even if it cannot read it."""
        with self.root.cursor() as cursor, contextlib.suppress(duckdb.Error):
            try:
                cursor.sql(f"FROM {source}")
            except duckdb.CatalogException:
                return False
        return True

    def _query_column(self, sql: str) -> set[str]:
        with self._lock:
            return {value for (value,) in self._parser.execute(sql).fetchall()}
