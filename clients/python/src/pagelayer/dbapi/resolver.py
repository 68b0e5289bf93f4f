"""Binds table names in DuckDB's order: temporary objects, tables, Python variables, files.

A view or a relation keeps its text, and is bound again each time that it is read.
"""

import dataclasses
import types
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import duckdb

from pagelayer.dbapi.equivalence import create_csv_error, may_be_csv
from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.functions import list_words
from pagelayer.dbapi.request import Request, replace_references
from pagelayer.dbapi.router import Router
from pagelayer.dbapi.syntax import WRITE_WORDS, Syntax
from pagelayer.dbapi.tree import Reference
from pagelayer.tokens import quote_identifier

SCANNED_PACKAGES = {"duckdb", "numpy", "pandas", "polars", "pyarrow"}
# Their arguments name tables.
DYNAMIC_TABLE_FUNCTIONS = {
    *("histogram", "histogram_values", "json_execute_serialized_sql", "pragma_show"),
    *("pragma_table_info", "query", "query_table"),
}

# Returns the Python variable with a name, or None.
Variables = Callable[[str], Any]


class Query:
    """An object that stands for a query, wherever that runs."""

    def get_request(self) -> Request:
        raise NotImplementedError

    def get_database_id(self) -> tuple[str, str]:
        """Returns the cluster and the database whose tables the query names."""
        raise NotImplementedError


@dataclasses.dataclass(frozen=True)
class TemporaryView:
    sql: str
    # A view that read nothing local when it was created exists in the gateway's session too.
    is_on_gateway: bool
    # Whether `sql` encloses the view's query in another, to rename its columns.
    is_wrapped: bool


@dataclasses.dataclass(frozen=True)
class CapturedQuery(Query):
    """DuckDB makes a relation that another one names a common table expression."""

    query: Query

    def get_database_id(self) -> tuple[str, str]:
        return self.query.get_database_id()

    def get_request(self) -> Request:
        request = self.query.get_request()
        return request.replace_sql(
            f"WITH pagelayer_input AS ({request.sql}\n) FROM pagelayer_input"
        )


class Resolver:
    def __init__(self, router: Router) -> None:
        self._router, self._instance, self._catalog = router, router.instance, router.catalog
        # Registered objects and temporary views, by lowercase name.
        self.objects: dict[str, Any] = {}
        # The input of a running `Relation.query`, by lowercase name.
        self.query_inputs: Mapping[str, Query] = {}
        self._expanding_queries: list[Query | TemporaryView] = []

    def resolve_names(self, request: Request, variables: Variables = lambda _: None) -> Request:
        """Returns the statement with its views expanded and its local objects listed."""
        self.check_target(self._instance.analyze(request.sql))
        return self._check_indirect_reads(self._bind_references(request, variables, {}))

    def defer_names(self, request: Request, variables: Variables) -> Callable[[], Request]:
        """Returns a function that resolves a query. Its first call captures the variables."""
        inputs, captured = self.query_inputs, dict[str, Any]()

        def capture_variable(name: str) -> Any:
            value = captured.setdefault(name, variables(name))
            return CapturedQuery(value) if isinstance(value, Query) else value

        def resolve_query() -> Request:
            nonlocal variables
            query = self._bind_references(request, capture_variable, inputs)
            variables = captured.get
            return self._check_indirect_reads(query)

        return resolve_query

    def find_object(self, path: Sequence[str]) -> Any:
        qualifier = [part.lower() for part in path[:-1]]
        is_temporary = bool(path) and qualifier in ([], ["main"], ["temp"], ["temp", "main"])
        return self.objects.get(path[-1].lower()) if is_temporary else None

    def register_object(self, name: str, value: Any) -> None:
        previous = self.objects.get(name.lower())
        if isinstance(previous, TemporaryView):
            raise create_duplicate_error("View", name)
        if previous is None and self._catalog.has_temporary_table(name):
            raise create_duplicate_error("Table", name)
        self.objects[name.lower()] = copy_frame(value)

    def unregister_object(self, name: str) -> None:
        if not isinstance(self.objects.get(name.lower()), TemporaryView):
            self.objects.pop(name.lower(), None)

    def check_target(self, syntax: Syntax) -> None:
        """The gateway would change the stored table that a local object hides."""
        verb = syntax.verb
        if verb == "create":
            is_table = syntax.object_type in ("index", "trigger") or (
                syntax.is_temporary and syntax.object_type == "table"
            )
        else:
            is_table = syntax.object_type in ("", "table", "view")
        for path in [syntax.target] * is_table + syntax.written_paths:
            if not is_only_local(self.find_object(path)):
                continue
            if verb == "create" and syntax.is_temporary:
                raise create_duplicate_error("View", path[-1])
            message = f"{path[-1]} is a registered object or a temporary view, not a table"
            if verb in ("insert", "copy", "drop"):
                raise duckdb.CatalogException(f"Catalog Error: {message}")
            if verb in WRITE_WORDS:
                raise duckdb.BinderException(f"Binder Error: {message}")
            raise create_unsupported_error(message)

    def _bind_references(
        self, request: Request, variables: Variables, inputs: Mapping[str, Query]
    ) -> Request:
        syntax = self._instance.analyze(request.sql)
        if syntax.names and any(item.is_wrapped for item in self._list_views()):
            # The scopes of the references depend on the casts inside macros.
            self._catalog.load_macros()
            syntax = self._instance.analyze(request.sql)
        inputs = inputs if self._expanding_queries else inputs or self.query_inputs
        sources = []
        for reference in syntax.references:
            path = reference.path
            is_bound = path in request.file_paths or path[0] in request.objects
            if reference.is_function or is_bound or self._router.is_attached(path):
                continue
            value = inputs.get(path[0].lower()) if len(path) == 1 else None
            value = self.find_object(path) if value is None else value
            if value is None:
                value = variables(path[0]) if len(path) == 1 else None
                # DuckDB recognizes a file by its extension.
                may_be_file = value is None and "." in ".".join(path)
                is_file = may_be_file and (
                    self._instance.pipes.is_pipe(".".join(path))
                    or self._instance.has_source(quote_identifier(*path))
                )
                if (value is None and not is_file) or self._catalog.has_table(path):
                    continue
                if is_file:
                    request = request.include(Request("", file_paths=frozenset([path])))
                    continue
            if isinstance(value, Query | TemporaryView):
                if query := self._expand_query(reference, value, variables):
                    sources.append((reference, f"({query.sql}\n)"))
                    request = request.include(query)
                continue
            name = f"pagelayer_scan_{id(value):x}" if reference.token_range else path[-1]
            request = request.include(Request("", objects={name: value}))
            if reference.token_range or len(path) > 1:
                sources.append((reference, name))
        return request.replace_sql(replace_references(syntax, sources))

    def _list_views(self) -> list[TemporaryView]:
        return [item for item in self.objects.values() if isinstance(item, TemporaryView)]

    def _expand_query(
        self, reference: Reference, value: Query | TemporaryView, variables: Variables
    ) -> Request | None:
        """Returns None if the gateway's own view has the same meaning."""
        name, outer_queries = reference.path[-1], self._expanding_queries
        if any(value is item for item in outer_queries):
            raise duckdb.BinderException(
                "Binder Error: infinite recursion detected: "
                f'attempting to recursively bind view "{name}"'
            )
        if isinstance(value, Query) and value.get_database_id() != self._router.session.database_id:
            raise duckdb.InvalidInputException(
                f'Invalid Input Error: the relation "{name}" belongs to another database: '
                "pass its rows instead, as with to_arrow_table()"
            )
        try:
            self._expanding_queries = [*outer_queries, value]
            if isinstance(value, Query):
                query = value.get_request()
                if value is self.find_object(reference.path):
                    # DuckDB registers a view of it, whose nesting decides how CSV is parsed.
                    query = query.replace_sql(f"FROM ({query.sql}\n)")
            else:
                query = self._bind_references(Request(value.sql), variables, {})
                if value.is_on_gateway and query == Request(value.sql):
                    return None
        finally:
            self._expanding_queries = outer_queries
        is_wrapped = isinstance(value, TemporaryView) and value.is_wrapped
        may_be_cast = reference.scope.may_be_cast or reference.scope.casts
        for item in self._instance.analyze(query.sql).references:
            if is_wrapped and may_be_cast and may_be_csv(query, item):
                raise create_csv_error(name)
            if not item.is_function and ".".join(item.path).lower() in reference.scope.cte_names:
                raise create_unsupported_error(
                    f"{name} reads the table {item.path[0]}, and a common table expression has "
                    "the same name: rename the common table expression"
                )
        return query

    def _check_indirect_reads(self, request: Request) -> Request:
        """The gateway would read the stored table that a local object hides."""
        names = {name for name, value in self.objects.items() if is_only_local(value)}
        if not names:
            return request
        syntax = self._instance.analyze(request.sql)
        self._router.load_macros_for_local_data(request)
        read_names = {item.path[-1].lower() for item in self._router.split_references(request)[1]}
        read_names |= self._instance.find_gateway_names(syntax.names)
        unparsed_words = set() if syntax.has_tree else list_words(request.sql)
        if not (read_names or unparsed_words):
            return request
        if hidden_names := self._catalog.find_stored_tables(names):
            readers = self._catalog.find_readers(hidden_names | DYNAMIC_TABLE_FUNCTIONS)
            readers |= DYNAMIC_TABLE_FUNCTIONS
            if (read_names | syntax.names) & readers or unparsed_words & (readers | hidden_names):
                raise create_unsupported_error(
                    f"the local object {min(hidden_names)} hides a stored table that the "
                    "statement may read indirectly: give the local object another name"
                )
        return request


def is_only_local(value: Any) -> bool:
    return value is not None and not (isinstance(value, TemporaryView) and value.is_on_gateway)


def create_duplicate_error(object_type: str, name: str) -> duckdb.Error:
    return duckdb.CatalogException(
        f'Catalog Error: {object_type} with name "{name}" already exists!'
    )


def list_packages(value: Any) -> set[str]:
    return {item.__module__.partition(".")[0] for item in type(value).__mro__}


def copy_frame(value: Any) -> Any:
    """DuckDB keeps the columns that a DataFrame has when it is bound. No rows are copied."""
    packages = list_packages(value)
    if "pandas" in packages and hasattr(value, "columns"):
        return value.copy(deep=False)
    return value.clone() if "polars" in packages and hasattr(value, "clone") else value


def find_variable(frame: types.FrameType, name: str) -> Any:
    """Returns the caller's variable `name` if DuckDB can scan it, and otherwise None."""
    value = frame.f_locals.get(name, frame.f_globals.get(name))
    is_scanned = (
        isinstance(value, Query)
        or hasattr(type(value), "__arrow_c_stream__")
        or list_packages(value) & SCANNED_PACKAGES
    )
    return copy_frame(value) if is_scanned else None
