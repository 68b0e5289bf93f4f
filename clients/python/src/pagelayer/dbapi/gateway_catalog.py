"""What routing must know of the gateway's catalog."""

import contextlib
from collections.abc import Collection, Iterable, Sequence
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa

from pagelayer.dbapi.functions import find_dependents, list_words
from pagelayer.dbapi.local import LocalInstance
from pagelayer.dbapi.session import Phase, Session
from pagelayer.dbapi.values import import_table
from pagelayer.tokens import quote_identifier, quote_literal

MACROS_QUERY = """
    SELECT function_name, parameters, macro_definition FROM system.main.duckdb_functions()
    WHERE NOT internal
"""
VIEWS_QUERY = "SELECT lower(view_name), sql FROM system.main.duckdb_views() WHERE NOT internal"
SCHEMAS_QUERY = """
    SELECT lower(schema_name) FROM system.main.duckdb_schemas()
    WHERE database_name = current_database()
"""
TABLE_QUERY = """
    SELECT lower(table_name) FROM (
        SELECT database_name, schema_name, table_name FROM system.main.duckdb_tables()
        UNION ALL SELECT database_name, schema_name, view_name FROM system.main.duckdb_views()
    ) WHERE lower(table_name) IN ({tables}) AND {condition}
"""
SEARCH_PATH_QUERY = """
    SELECT lower(current_database()), lower(unnest(list_append(current_schemas(false), 'main')))
"""
GENERATED_PARTITIONS_QUERY = """
    SELECT 1 FROM system.main.duckdb_tables()
    WHERE contains(table_name, '__pagelayer_partition_') AND contains(sql, ' GENERATED ALWAYS ')
"""
READ_ONLY_KEY = b"ARROW:FLIGHT:SQL:IS_READ_ONLY"
GENERATED_COLUMNS_QUERY = """
    SELECT column_name, generation_expression FROM system.main.duckdb_columns()
    WHERE lower(table_name) = lower({table}) AND is_generated
"""


class Column(NamedTuple):
    name: str
    type_name: str
    default: str | None = None


class GatewayCatalog:
    def __init__(self, instance: LocalInstance, session: Session) -> None:
        self._instance, self._session = instance, session
        # By query: the open transaction that has read the rows, if any, and the rows.
        self._cache: dict[str, tuple[str | None, list[tuple[Any, ...]]]] = {}

    def start_statement(self) -> None:
        """Other connections change the catalog, so only an open transaction keeps what it read."""
        current_id = self._session.transaction_id
        self._cache = {
            sql: entry for sql, entry in self._cache.items() if entry[0] and entry[0] == current_id
        }

    def clear_cache(self) -> None:
        self._cache = {}

    def load_macros(self) -> None:
        """Makes the instance know each macro that the current statement can call."""
        if self.is_readable() and MACROS_QUERY not in self._cache:
            self._instance.add_stored_macros(self._query_cached_rows(MACROS_QUERY))

    def is_readable(self) -> bool:
        """A limited token may not read the catalog, and the refusal would fail a transaction."""
        instance = self._instance
        if instance.can_read_catalog is None and self._session.phase is Phase.AUTOCOMMIT:
            is_allowed = False
            with contextlib.suppress(duckdb.PermissionException):
                instance.add_stored_macros(self._query_cached_rows(MACROS_QUERY))
                is_allowed = True
            instance.can_read_catalog = is_allowed
        return bool(instance.can_read_catalog)

    def find_ambiguous_names(self) -> set[str]:
        """Returns the names of attached databases that a stored schema has too."""
        if (names := self._instance.ambiguous_names) is None:
            rows = self._query_cached_rows(SCHEMAS_QUERY) if self.is_readable() else []
            names = {name for (name,) in rows} & self._instance.database_names
            self._instance.ambiguous_names = names
        return names

    def has_table(self, path: Sequence[str]) -> bool:
        if self._session.phase is Phase.AUTOCOMMIT:
            try:
                self._session.describe_query(f"FROM {quote_identifier(*path)}")
            except duckdb.CatalogException:
                return False
            except duckdb.PermissionException:
                # The gateway denies a path, and a table that the token does not cover.
                return "." not in path[-1]
            return True
        # A binding error would fail the transaction.
        condition = "lower(schema_name) IN (SELECT lower(unnest(current_schemas(true))))"
        if len(path) > 1:
            qualifier = quote_literal(path[-2].lower())
            condition = f"{qualifier} IN (lower(schema_name), lower(database_name))"
        return self._has_table_where(path[-1], condition)

    def has_temporary_table(self, name: str) -> bool:
        return (
            self._session.has_state
            and self.is_readable()
            and self._has_table_where(name, "database_name = 'temp'")
        )

    def find_stored_tables(self, names: Collection[str]) -> set[str]:
        """Returns those of the lowercase `names` that a table or view in any schema has."""
        sql = format_table_query(sorted(names), "database_name <> 'temp'")
        return {name for (name,) in self._query_cached_rows(sql)} if self.is_readable() else set()

    def find_readers(self, table_names: set[str]) -> set[str]:
        """Returns the names of the views and macros that may read one of `table_names`."""
        self.load_macros()
        definitions = [
            (name, list_words(sql) - {name}) for name, sql in self._query_rows(VIEWS_QUERY)
        ]
        return find_dependents(table_names, [*definitions, *self._instance.gateway_macros.items()])

    def fetch_columns(self, path: Sequence[str]) -> list[Column]:
        """Returns the columns that an INSERT fills. Defaults are known only if `is_readable`."""
        table, query_catalog = quote_identifier(*path), self._session.query_catalog
        if not self.is_readable():
            with self._instance.root.cursor() as cursor:
                rows = import_table(cursor, query_catalog(f"FROM {table} LIMIT 0"))
                columns = list(map(Column, rows.columns, map(str, rows.types)))
            names = self._list_generated_names(path)
            return [column for column in columns if column.name not in names]
        sql = f"SELECT name, type, dflt_value FROM pragma_table_info({quote_literal(table)})"
        columns = [Column(*row) for row in list_rows(query_catalog(sql))]
        if any(column.default for column in columns):
            sql = GENERATED_COLUMNS_QUERY.format(table=quote_literal(path[-1]))
            generated = list_rows(query_catalog(sql))
            return [column for column in columns if (column.name, column.default) not in generated]
        # A partitioned table is a view, which shows no generated column.
        if list_rows(query_catalog(GENERATED_PARTITIONS_QUERY)):
            names = self._list_generated_names(path)
            return [column for column in columns if column.name not in names]
        return columns

    def _list_generated_names(self, path: Sequence[str]) -> set[str]:
        """Reads the driver's metadata, which a limited token may."""
        rows = list_rows(self._session.query_catalog(SEARCH_PATH_QUERY))
        locations = [("temp", "main"), *rows]
        if len(path) > 1:
            qualifier = path[-2].lower()
            by_catalog = [location for location in locations if location[0] == qualifier]
            locations = [("temp", qualifier), (rows[0][0], qualifier), *by_catalog]
        if len(path) > 2:
            locations = [(path[0].lower(), path[1].lower())]
        schemas = self._session.fetch_table_schemas(path[-1])
        fields: Iterable[Any] = next((schemas[key] for key in locations if key in schemas), [])
        return {field.name for field in fields if READ_ONLY_KEY in (field.metadata or {})}

    def _has_table_where(self, name: str, condition: str) -> bool:
        return bool(self._query_rows(format_table_query([name], condition)))

    def _query_rows(self, sql: str) -> list[tuple[Any, ...]]:
        return list_rows(self._session.run_statement(sql)[0])

    def _query_cached_rows(self, sql: str) -> list[tuple[Any, ...]]:
        if (entry := self._cache.get(sql)) is None:
            session = self._session
            rows = list_rows(session.query_catalog(sql))
            entry = (session.transaction_id if session.phase is Phase.OPEN else None, rows)
            self._cache[sql] = entry
        return entry[1]


def format_table_query(names: Sequence[str], condition: str) -> str:
    tables = ", ".join(f"lower({quote_literal(name)})" for name in names)
    return TABLE_QUERY.format(tables=tables, condition=condition)


def list_rows(table: pa.Table) -> list[tuple[Any, ...]]:
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))
