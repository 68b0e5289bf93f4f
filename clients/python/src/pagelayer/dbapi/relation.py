"""DuckDB's relational interface over a query that may run on the gateway.

A local DuckDB relation over an empty placeholder with the query's columns checks each call and
writes its SQL. The placeholder's text is replaced by the query's when the relation runs.
"""

import functools
import uuid
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from typing import Any, NamedTuple, Protocol

import duckdb

from pagelayer.dbapi.equivalence import refuse_lost_collation
from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.executor import Executor
from pagelayer.dbapi.request import Request, copy_parameter
from pagelayer.dbapi.resolver import Query, Variables
from pagelayer.dbapi.session import Session
from pagelayer.names import parse_table_name
from pagelayer.tokens import Tokens, quote_identifier

STORING_METHODS = {"materialize", "to_csv", "to_parquet", "write_csv", "write_parquet"}
# The methods that need the rows.
FETCH_METHODS = {
    *("arrow", "df", "fetch_arrow_reader", "fetch_arrow_table", "fetch_record_batch", "fetchall"),
    *("fetchdf", "fetchnumpy", "iter_rows", "map", "pl", "preview", "show", "tf"),
    *("to_arrow_reader", "to_arrow_table", "to_df", "to_dicts", "torch"),
    *STORING_METHODS,
}


class RelationOwner(Protocol):
    """The part of `Connection` that its relations use."""

    _executor: Executor
    _outlines: duckdb.DuckDBPyConnection
    _session: Session

    @property
    def _lock(self) -> AbstractContextManager[object]: ...

    def _guard_call(self) -> AbstractContextManager[Executor]: ...

    def sql(self, query: str, *, params: Any = None) -> "Relation | None": ...


class KeptRows(NamedTuple):
    """The result of a statement that does not run again."""

    rows: duckdb.DuckDBPyRelation
    # If so, they can be fetched, but not queried.
    has_lost_collation: bool = False


class Relation(Query):
    """Like a DuckDB relation, it runs its query each time that it is read."""

    def __init__(
        self,
        connection: RelationOwner,
        outline: Any,
        queries: Mapping[str, Callable[[], Request]],
        table_name: str | None = None,
    ) -> None:
        """`queries` maps the text of each placeholder in the relation `outline` to its query."""
        self._connection, self._outline, self._queries = connection, outline, queries
        self._table_name = table_name
        # A fetch runs it instead of `get_request`, whose check concerns only further operations.
        self._fetch_request: Request | None = None

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """dbt evaluates a model's result in the model's session only if it passes `isinstance`."""
        return duckdb.DuckDBPyRelation

    @classmethod
    def from_request(
        cls, connection: RelationOwner, request: Request, variables: Variables
    ) -> "Relation":
        prefix, executor = uuid.uuid4().hex, connection._executor
        new_names = {name: f"p{prefix}_{name}" for name in request.values}
        sql = request.rename_parameters({old: f"${new}" for old, new in new_names.items()})
        values = {new: copy_parameter(request.values[old]) for old, new in new_names.items()}
        query = Request(Tokens(sql).get_text(0), values)
        resolve_query = executor.resolver.defer_names(query, variables)
        return cls._from_query(connection, resolve_query, *executor.describe_query(resolve_query()))

    @classmethod
    def from_local(
        cls,
        connection: RelationOwner,
        relation: duckdb.DuckDBPyRelation,
        has_lost_collation: bool = False,
    ) -> "Relation":
        name = f"pagelayer_scan_{id(relation):x}"
        request = Request(f"FROM {name}", objects={name: relation})

        def resolve_query() -> Request:
            if has_lost_collation:
                refuse_lost_collation()
            return request

        types = list(map(str, relation.types))
        result = cls._from_query(connection, resolve_query, relation.columns, types)
        result._fetch_request = request
        return result

    @classmethod
    def _from_query(
        cls,
        connection: RelationOwner,
        resolve_query: Callable[[], Request],
        names: list[str],
        types: list[str],
    ) -> "Relation":
        columns = ", ".join(
            f"CAST(NULL AS {type_name}) AS {quote_identifier(name)}"
            for name, type_name in zip(names, types, strict=True)
        )
        placeholder = f"SELECT {columns} WHERE '{uuid.uuid4().hex}' IS NULL"
        return cls(connection, connection._outlines.sql(placeholder), {placeholder: resolve_query})

    def get_database_id(self) -> tuple[str, str]:
        return self._connection._session.database_id

    def get_request(self) -> Request:
        return self._expand_placeholders(self._outline.sql_query())

    def _expand_placeholders(self, sql: str) -> Request:
        request = Request(sql)
        for placeholder, resolve_query in self._queries.items():
            query = resolve_query()
            request = request.replace_sql(request.sql.replace(placeholder, query.sql))
            request = request.include(query)
        return request

    def sql_query(self) -> str:
        return self.get_request().sql

    def create(self, table_name: str) -> None:
        self._write(f"CREATE TABLE {quote_table_name(table_name)} AS")

    def insert_into(self, table_name: str) -> None:
        self._write(f"INSERT INTO {quote_table_name(table_name)}")

    def create_view(self, view_name: str, replace: bool = True) -> "Relation":
        if self.get_request().values:
            raise create_unsupported_error(
                f"the stored view {view_name} cannot have parameters: write their values in the SQL"
            )
        self._write(f"CREATE {'OR REPLACE ' * replace}VIEW {quote_identifier(view_name)} AS")
        return self

    def insert(self, values: Any) -> None:
        if self._table_name is None:
            raise duckdb.InvalidInputException(
                "Invalid Input Error: 'insert' can only be used on a table relation"
            )
        row = list(values) if isinstance(values, list | tuple) else [values]
        markers = ", ".join("?" * len(row))
        self._connection.sql(f"INSERT INTO {self._table_name} VALUES ({markers})", params=row)

    def query(self, virtual_table_name: str, sql_query: str) -> "Relation | None":
        resolver = self._connection._executor.resolver
        try:
            resolver.query_inputs = {virtual_table_name.lower(): self}
            return self._connection.sql(sql_query)
        finally:
            resolver.query_inputs = {}

    def update(self, *_: Any, **__: Any) -> None:
        raise create_unsupported_error("Relation.update: use an UPDATE statement")

    def explain(self, type: str = "standard") -> str:
        request = self.get_request()
        prefix = "EXPLAIN ANALYZE" if type == "analyze" else "EXPLAIN"
        with self._connection._lock, self._connection._guard_call() as executor:
            result = executor.router.run(request.replace_sql(f"{prefix} {request.sql}"))
            return "\n".join(row[1] for row in result.fetchall())

    to_table = create
    to_view = create_view

    @property
    def shape(self) -> tuple[int, int]:
        return len(self), len(self.columns)

    def __len__(self) -> int:
        if self._fetch_request:
            return int(self._fetch("__len__"))
        return int(self.count("*").fetchall()[0][0])

    def __contains__(self, name: str) -> bool:
        return name in self._outline

    def __getitem__(self, name: str) -> Any:
        return self._derive(self._outline.__getitem__, name)

    def __repr__(self) -> str:
        return str(self._fetch("__str__"))

    def __arrow_c_stream__(self, requested_schema: object = None) -> Any:
        return self._fetch("to_arrow_table").__arrow_c_stream__(requested_schema)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if name in FETCH_METHODS:
            return functools.partial(self._fetch, name)
        value = getattr(self._outline, name)
        if isinstance(value, duckdb.DuckDBPyRelation):
            return Relation(self._connection, value, self._queries)
        return functools.partial(self._derive, value) if callable(value) else value

    def _derive(self, method: Any, /, *arguments: Any, **options: Any) -> Any:
        queries = dict(self._queries)

        def get_outline(value: Any) -> Any:
            if not isinstance(value, Relation):
                return value
            queries.update(value._queries)
            return value._outline

        result = method(
            *map(get_outline, arguments),
            **{name: get_outline(value) for name, value in options.items()},
        )
        is_derived = type(result).__name__ in ("DuckDBPyRelation", "GroupedRelation")
        return Relation(self._connection, result, queries) if is_derived else result

    def _fetch(self, method_name: str, /, *arguments: Any, **options: Any) -> Any:
        with self._connection._lock, self._connection._guard_call() as executor:
            is_materialized = method_name == "materialize"
            request = (None if is_materialized else self._fetch_request) or self.get_request()
            relation = executor.router.evaluate(request, method_name not in STORING_METHODS)
            if is_materialized and executor.router.loses_collation(request, relation):
                refuse_lost_collation()
            if method_name in ("map", "iter_rows") or options.get("lazy"):
                # These read later, when the relation's inputs may have been released.
                relation = relation.materialize()
            result = getattr(relation, method_name)(*arguments, **options)
        is_relation = isinstance(result, duckdb.DuckDBPyRelation)
        return Relation.from_local(self._connection, result) if is_relation else result

    def _write(self, prefix: str) -> None:
        with self._connection._lock, self._connection._guard_call() as executor:
            # This is the text that DuckDB writes. Its nesting decides how a CSV file is parsed.
            request = self._expand_placeholders(f"{prefix} {self._outline._query_view_body()}")
            executor.resolver.check_target(executor.instance.analyze(request.sql))
            executor.router.run(request).fetchall()


def quote_table_name(table_name: str) -> str:
    return quote_identifier(*filter(None, parse_table_name(table_name)))
