"""The local DuckDB instance, which has the files, DataFrames, attached databases and UDFs."""

import contextlib
import dataclasses
import functools
import json
import threading
from collections.abc import Iterable, Sequence

import duckdb

from pagelayer.dbapi.definitions import (
    Definition,
    Definitions,
    fetch_definitions,
    parse_definitions,
)
from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.functions import (
    CLOCK_FUNCTIONS,
    FUNCTIONS_QUERY,
    classify_functions,
    find_dependents,
    list_words,
)
from pagelayer.dbapi.macros import Macro
from pagelayer.dbapi.pipes import PipeDetector
from pagelayer.dbapi.syntax import Syntax, analyze_statement
from pagelayer.optimizers import add_faulty_optimizers
from pagelayer.tokens import Tokens, quote_identifier, quote_literal

# It only permits another order, so it is accepted and stays true.
ORDER_SETTING = "preserve_insertion_order"
# Settings that concern only resources, files or extensions. Any other could change results, and
# would not reach the gateway.
LOCAL_SETTING_PREFIXES = (
    *("allocator_", "allow", "arrow_", "async_threads", "auto", "azure_", "binary_as_string"),
    *("ca_cert", "checkpoint_", "custom_", "disable_progress_bar", "duckdb_api", "enable_curl"),
    *("enable_external_", "enable_http", "enable_object_cache", "enable_progress_bar"),
    *("enable_server_cert", "extension_", "external_", "file_search_path", "force_download"),
    *("home_directory", "http", "max_memory", "max_temp_directory_size", "memory_limit", "mysql_"),
    *("pandas_", "parquet_", "partitioned_write_", "pg_", ORDER_SETTING),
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
        self.root, self.gateway_database = root, gateway_database.lower()
        # The executor resolves Python variables, in the caller's frame.
        root.execute("SET GLOBAL python_enable_replacements = false").fetchall()
        # The gateway's sorted rows are scanned here again, without their ORDER BY.
        root.execute(f"SET GLOBAL {ORDER_SETTING} = true").fetchall()
        [(disabled,)] = root.execute("SELECT current_setting('disabled_optimizers')").fetchall()
        disabled = quote_literal(add_faulty_optimizers(disabled))
        root.execute(f"SET GLOBAL disabled_optimizers = {disabled}").fetchall()
        # Its errors cannot fail a user's transaction.
        self._parser = self.root.cursor()
        self._lock = threading.Lock()
        self.reload_time_zone()
        self.pipes = PipeDetector()
        self.pipes.record_settings(self._parser)
        self.function_names: set[str] = set()
        self.database_names: set[str] = set()
        # Each step of routing asks for the same statement, and a job repeats it with new constants.
        self.analyze = functools.lru_cache(RECENT_STATEMENT_COUNT)(self._analyze)
        self._templates: dict[tuple[str | None, ...], Syntax] = {}
        self.has_source = functools.lru_cache(4096)(self._has_source)
        self._builtins: dict[str, bool] | None = None
        # The words of every definition that a macro on the gateway has had, by lowercase name.
        self.gateway_macros: dict[str, set[str]] = {}
        # None until the gateway's macros have been requested.
        self.can_read_catalog: bool | None = None
        self._attached_names: set[str] = set()
        self._macro_definitions: set[tuple[str, tuple[str, ...], str]] = set()
        self._scalar_macros: dict[str, list[Macro]] = {}
        # The attached views and macros that may read the clock. None until they are requested.
        self._clock_readers: set[str] | None = None
        # The attached views and macros, or None likewise.
        self._attached_definitions: dict[str, list[Definition]] | None = None
        # The name and the SQL of each attached view or macro that a statement has defined.
        self._created_definitions: list[tuple[str, str]] = []
        # Those of `database_names` that a stored schema has too. None until they are requested.
        self.ambiguous_names: set[str] | None = None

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
        ) - {self.gateway_database}
        self._builtins = self._clock_readers = self._attached_definitions = None
        self.ambiguous_names = None
        self.has_source.cache_clear()

    def add_gateway_macro(self, name: str, definition: str) -> None:
        with self._lock:
            words = self.gateway_macros.get(name.lower(), set()) | list_words(definition)
            self.gateway_macros = {**self.gateway_macros, name.lower(): words}

    def add_stored_macros(self, rows: Iterable[tuple[str, Sequence[str], str | None]]) -> None:
        """`rows` has the name, the parameters and the body of each macro on the gateway."""
        for name, parameters, body in rows:
            key = name.lower(), tuple(map(str.lower, parameters)), body or ""
            if key in self._macro_definitions:
                continue
            self.add_gateway_macro(name, key[2])
            with self._lock:
                sql = "SELECT json_serialize_sql(?, skip_null := true, skip_empty := true)"
                [(text,)] = self._parser.execute(sql, [f"SELECT {key[2]}"]).fetchall()
                # The body of a table macro is no expression.
                for statement in json.loads(text).get("statements", [])[:1]:
                    macros = [*self._scalar_macros.get(key[0], [])]
                    items = statement["node"].get("select_list", [])[:1]
                    macros += [Macro(key[1], item) for item in items]
                    self._scalar_macros = {**self._scalar_macros, key[0]: macros}
                self._templates.clear()
                self._macro_definitions.add(key)
            self.analyze.cache_clear()

    def add_attached_definition(self, name: str, sql: str) -> None:
        """Call it before a view or macro is defined, which other cursors see only at its commit."""
        with self._lock:
            if (definition := (name.lower(), sql)) not in self._created_definitions:
                self._created_definitions.append(definition)
                self._clock_readers = self._attached_definitions = None

    def find_clock_readers(self) -> set[str]:
        """Returns the names of the attached views and macros that may read the clock."""
        with self._lock:
            if (readers := self._clock_readers) is None:
                definitions = [
                    (name, list_words(item.sql))
                    for name, items in self._load_definitions().items()
                    for item in items
                ]
                definitions += [(name, list_words(sql)) for name, sql in self._created_definitions]
                self._clock_readers = readers = find_dependents(CLOCK_FUNCTIONS, definitions)
            return readers

    def get_attached_definitions(self) -> Definitions:
        with self._lock:
            return self._load_definitions()

    def _load_definitions(self) -> Definitions:
        if (definitions := self._attached_definitions) is None:
            items = list(fetch_definitions(self._parser))
            for name, sql in self._created_definitions:
                items += [(name, item) for item in parse_definitions(sql)]
            definitions = {}
            for name, item in dict.fromkeys(items):
                definitions.setdefault(name, []).append(item)
            self._attached_definitions = definitions
        return definitions

    def find_gateway_names(self, names: set[str]) -> set[str]:
        """The functions and types among `names` that are not known to be equal on both sides."""
        names = names - self.function_names
        builtins = self._get_builtins() if names else {}
        return {
            name
            for name in names
            if name in self.gateway_macros or not builtins.get(name, name in self._attached_names)
        }

    def find_conflicting_names(self, names: set[str]) -> set[str]:
        """Those among `names` that exist locally, but with another meaning than on the gateway."""
        return {name for name in self.find_gateway_names(names) if name in self._get_builtins()}

    def has_table_function(self, path: tuple[str, ...]) -> bool:
        name = path[-1].lower()
        # To bind an attached macro would read its files.
        if len(path) > 1 and path[0].lower() in self.database_names:
            return True
        if name in self.gateway_macros:
            return False
        if name in GATEWAY_TABLE_FUNCTIONS or name.startswith(("duckdb_", "pragma_")):
            return name in LOCAL_CATALOG_FUNCTIONS
        return self.has_source(quote_identifier(*path) + "()")

    def _get_builtins(self) -> dict[str, bool]:
        if (builtins := self._builtins) is None:
            if self.database_names:
                self._attached_names = self._query_column(
                    "SELECT lower(function_name) FROM duckdb_functions() WHERE NOT internal "
                    "UNION SELECT lower(type_name) FROM duckdb_types() WHERE NOT internal"
                )
            with self._lock:
                rows = self._parser.execute(FUNCTIONS_QUERY).fetchall()
            self._builtins = builtins = classify_functions(rows)
        return builtins

    def _analyze(self, sql: str) -> Syntax:
        tokens = Tokens(sql)
        template = tokens.get_template()
        with self._lock:
            if syntax := self._templates.get(template):
                return dataclasses.replace(syntax, tokens=tokens)
            syntax = analyze_statement(self._parser, tokens, self._scalar_macros)
            if len(sql) <= MAXIMUM_CACHED_SQL_LENGTH and not syntax.depends_on_constants():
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
