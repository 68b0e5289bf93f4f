"""Decides where a statement runs, and moves to that side what it reads from the other.

A write runs where its target is. A query runs locally if it calls a Python function or reads only
local data, and otherwise on the gateway. A statement is split in only two ways:
- The query that feeds a write runs on the other side, if all that it names is equal there.
- A table is replaced by a copy of its rows, under the conditions in `equivalence`.
A statement that fits neither is refused before it has any effect.
"""

import contextlib
import dataclasses
import functools
import json
import warnings
import weakref
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, TypeVar

import duckdb
import pyarrow as pa

from pagelayer.dbapi import equivalence, pipes
from pagelayer.dbapi.attached_paths import PathFinder
from pagelayer.dbapi.catalog import copy_attached_rows, rewrite_catalog_reads
from pagelayer.dbapi.clock import Clock
from pagelayer.dbapi.errors import (
    FailoverError,
    convert_stream_errors,
    create_transaction_error,
    create_unsupported_error,
)
from pagelayer.dbapi.functions import (
    CLOCK_FUNCTIONS,
    RANDOM_FUNCTIONS,
    SEQUENCE_FUNCTIONS,
    UNTRANSFERABLE_NAMES,
)
from pagelayer.dbapi.gateway_catalog import GatewayCatalog
from pagelayer.dbapi.local import PURE_TABLE_FUNCTIONS, LocalInstance
from pagelayer.dbapi.request import Request, get_token_range, replace_references
from pagelayer.dbapi.results import SUCCESS_TABLE, GatewayResult, Result, create_count_table
from pagelayer.dbapi.semi_joins import SemiJoinWorkaround
from pagelayer.dbapi.session import OTHER_STATE, Phase, Session, Upload
from pagelayer.dbapi.staging import STAGING_TABLE, open_staging_table
from pagelayer.dbapi.syntax import QUERY_WORDS, WRITE_WORDS, Syntax
from pagelayer.dbapi.tree import Reference
from pagelayer.dbapi.uploads import (
    Uploads,
    find_append_columns,
    find_create_mode,
    list_insert_columns,
)
from pagelayer.dbapi.values import (
    check_import_is_exact,
    convert_parameter_rows,
    get_first_chunk,
    has_ambiguous_type,
    has_null_union,
    import_table,
)
from pagelayer.frames import is_in_memory
from pagelayer.retry import MAXIMUM_FAILOVER_COUNT
from pagelayer.tokens import Tokens, quote_identifier, quote_literal

# A table that a local statement reads is copied whole into this process's memory.
MAXIMUM_DOWNLOAD_ROW_COUNT = 10_000_000
# These create no session state, except through setseed() or a temporary object.
STATELESS_VERBS = {
    *QUERY_WORDS,
    *WRITE_WORDS,
    *("create", "alter", "drop", "comment", "analyze", "vacuum"),
    *("call", "desc", "describe", "explain", "show", "summarize"),
}
VARIABLES_QUERY = "SELECT name, value, type FROM duckdb_variables()"
# The statement itself is wrong, and had no effect.
REFUSAL_ERRORS = (duckdb.ProgrammingError, duckdb.DataError, duckdb.IntegrityError)

Value = TypeVar("Value")


class Router:
    def __init__(self, instance: LocalInstance, session: Session) -> None:
        self.instance, self.session = instance, session
        self.local = instance.root.cursor()
        self.catalog = GatewayCatalog(instance, session)
        # It is set before the transaction begins, because a signal can interrupt that.
        self.may_have_local_transaction = False
        # The stored tables and other objects that the user's transaction has written.
        self.written_paths: set[tuple[str, ...]] = set()
        self._clock = Clock(self.local, session)
        self._semi_joins = SemiJoinWorkaround(self.local)
        self._is_seeded = False
        # The variables whose values the local instance lacks.
        self._inexact_variables: set[str] = set()
        self._view_names: set[str] = set()
        self._reads_stream = False
        # The local relations that read a stream, which they do not show.
        self.stream_relations = weakref.WeakSet[duckdb.DuckDBPyRelation]()

    @property
    def may_run_python(self) -> bool:
        """Whether the current statement may call a Python function or read a Python stream."""
        return self._reads_stream or bool(self.instance.function_names)

    def run(self, request: Request, is_described: bool = False) -> Result:
        syntax = self.instance.analyze(request.sql)
        self._is_seeded |= "setseed" in syntax.names
        if not syntax.is_temporary:
            for path in filter(None, [syntax.target, *syntax.written_paths]):
                self.record_write(path)
        with convert_stream_errors(), contextlib.ExitStack() as stack:
            if syntax.verb in ("create", "alter", "drop"):
                stack.callback(self._record_definition, syntax)
            if not self.is_local_statement(request):
                return self._repeat_after_failover(
                    request,
                    lambda files: self._upload_and_run(request, Uploads(files, is_described)),
                )
            if syntax.target:
                self.join_transaction()
            # The snapshot ends first, because a failover could fail its commit after a local write.
            sql, values = self._prepare_in_snapshot(request, bool(syntax.target))
            return self.local.execute(sql, values)

    def _prepare_in_snapshot(
        self, request: Request, is_write: bool = False
    ) -> tuple[str, list[Any]]:
        def prepare_statement(stack: contextlib.ExitStack) -> tuple[str, list[Any]]:
            stack.enter_context(self._open_snapshot(request))
            return self._prepare_locally(self._download_inputs(request), is_write)

        return self._repeat_after_failover(request, prepare_statement)

    def _repeat_after_failover(
        self, request: Request, run: Callable[[contextlib.ExitStack], Value]
    ) -> Value:
        """With autocommit, `run` may open a transaction on its stack, which a failover ends."""
        retry_count = MAXIMUM_FAILOVER_COUNT - 1 if self.session.phase is Phase.AUTOCOMMIT else 0
        while True:
            try:
                with contextlib.ExitStack() as stack:
                    return run(stack)
            except FailoverError:
                if not (retry_count and self._can_read_again(request)):
                    raise
                retry_count -= 1

    def _can_read_again(self, request: Request) -> bool:
        """A stream or a pipe would lack the rows that the failed attempt has read."""
        try:
            self.check_reads_no_pipe(request)
        except duckdb.NotImplementedException:
            return False
        return not any(map(self._is_stream, request.objects.values()))

    def _is_stream(self, value: Any) -> bool:
        if isinstance(value, duckdb.DuckDBPyRelation):
            return value in self.stream_relations
        return not is_in_memory(value)

    def _record_definition(self, syntax: Syntax) -> None:
        self.catalog.clear_cache()
        if syntax.object_type == "schema":
            self.instance.ambiguous_names = None
        if self.is_attached(syntax.target) and syntax.object_type in ("view", "macro", "function"):
            tokens = syntax.tokens
            is_renamed = syntax.verb == "alter"
            path = tokens.read_name(len(tokens) - 1)[0] if is_renamed else syntax.target
            self.instance.add_attached_definition(path[-1], tokens.get_text(0))

    def evaluate(self, request: Request, may_lose_tags: bool = False) -> duckdb.DuckDBPyRelation:
        """Returns a query's rows as a local relation, which is valid until `release_objects`."""
        if not self.is_local_statement(request):
            return self.convert_to_relation(self.run(request), may_lose_tags, request)
        sql, values = self._prepare_in_snapshot(request)
        self.check_reads_no_pipe(request)
        return self.local.sql(sql, params=values)

    def convert_to_relation(
        self, result: Result, may_lose_tags: bool = False, query: Request | None = None
    ) -> duckdb.DuckDBPyRelation:
        """With `may_lose_tags`, a UNION with a NULL member becomes NULL, as it does in a fetch.

        Without the result's `query`, a TUPLE becomes a STRUCT, and an ENUM without rows VARCHAR.
        """
        if isinstance(result, GatewayResult):
            if not may_lose_tags:
                check_import_is_exact(result.table)
            types = self._fetch_ambiguous_types(query, result) if query else None
            return import_table(self.local, result.table, types)
        # DuckDB warns that this copies the rows.
        with warnings.catch_warnings(action="ignore"):
            return self.local.from_arrow(result.to_arrow_table())

    def _fetch_ambiguous_types(self, query: Request, result: GatewayResult) -> dict[int, str]:
        """Returns, by column index, the types of `query` that its Arrow result does not show."""
        arrays = map(get_first_chunk, result.table.columns)
        indexes = [index for index, array in enumerate(arrays) if has_ambiguous_type(array)]
        syntax = self.instance.analyze(query.sql)
        if not indexes or syntax.verb not in QUERY_WORDS or syntax.has_nested_write:
            return {}
        # A limited token may not run DESCRIBE.
        columns = ", ".join(f"typeof(#{index + 1})" for index in indexes)
        empty_query = f"FROM ({syntax.tokens.get_text(0)}) LIMIT 0"
        sql = f"SELECT {columns} FROM ({empty_query}) RIGHT JOIN (SELECT 1) ON true"
        (types,) = self.run(query.replace_sql(sql), is_described=True).fetchall()
        return dict(zip(indexes, types, strict=True))

    def copy_variable(self, name: str) -> None:
        """Gives the local instance the gateway's value of the variable `name`."""
        query = Request(f"SELECT getvariable({quote_literal(name)})")
        self._inexact_variables.add(name.lower())
        result = self.run_on_gateway(query)
        if not has_null_union(get_first_chunk(result.table.column(0))):
            objects = {"pagelayer_variable": self.convert_to_relation(result, query=query)}
            sql = f"SET VARIABLE {quote_identifier(name)} = (FROM pagelayer_variable)"
            self.run_locally(Request(sql, objects=objects))
            self._inexact_variables.remove(name.lower())

    def _check_variables_are_exact(self, request: Request) -> None:
        sql = request.sql.lower()
        for name in sorted(self._inexact_variables):
            if "getvariable" in sql or f"${name}" in sql:
                raise create_unsupported_error(
                    f"the statement runs locally, and variable {name} has a NULL in a UNION, whose "
                    "tag cannot be copied from the gateway: reset it, or store its union_tag()"
                )

    def run_locally(self, request: Request, is_write: bool = False) -> Result:
        return self.local.execute(*self._prepare_locally(request, is_write))

    def run_on_gateway(
        self,
        request: Request,
        uploads: Sequence[Upload] = (),
        value_rows: Sequence[Mapping[str, Any]] | None = None,
        cast_names: Collection[str] = (),
    ) -> GatewayResult:
        """Runs it once for each of `value_rows`, in one transaction.

        Raises `TypeError` before any effect if a parameter's values have several types, except
        those that `convert_parameter_rows` unifies for the parameters `cast_names`.
        """
        syntax = self.instance.analyze(request.sql)
        copy_rows = self._copy_attached_rows if self.instance.database_names else None
        request = request.replace_sql(rewrite_catalog_reads(syntax, copy_rows))
        sql, batch = request.sql, None
        if names := request.list_parameter_names():
            rows = [[values[name] for name in names] for values in value_rows or [request.values]]
            with self.open_cursor() as cursor:
                indexes = {index for index, name in enumerate(names) if name in cast_names}
                converted = convert_parameter_rows(cursor, rows, indexes)
            if converted is None:
                raise TypeError("a parameter has values of several types")
            batch, casts = converted
            sql = request.rename_parameters(
                {
                    name: f"CAST(${index + 1} AS {cast})" if cast else f"${index + 1}"
                    for index, (name, cast) in enumerate(zip(names, casts, strict=True))
                }
            )
        is_pragma_call = syntax.verb == "pragma" and syntax.tokens.get_word(2) in ("(", ";", "")
        state_name = None
        if not (syntax.verb in STATELESS_VERBS or is_pragma_call) or "setseed" in syntax.names:
            state_name = OTHER_STATE
        elif syntax.is_temporary:
            state_name = syntax.target[-1].lower() if syntax.object_type == "table" else OTHER_STATE
        has_returning = syntax.tokens.find_word(0, "returning") < len(syntax.tokens)
        if batch is not None and syntax.verb in WRITE_WORDS and not (has_returning or uploads):
            row_count = self.session.run_update(sql, batch)
            return self.create_result(create_count_table(row_count), row_count)
        table, row_count = self.session.run_statement(sql, batch, uploads, state_name)
        if table.num_columns:
            return self.create_result(table)
        if syntax.verb in WRITE_WORDS or (syntax.object_type == "table" and syntax.source):
            return self.create_result(create_count_table(row_count), row_count)
        return self.create_result(create_count_table(-1) if syntax.verb == "create" else None)

    def _copy_attached_rows(self, source: str) -> str | None:
        if self.may_have_local_transaction:
            return copy_attached_rows(self.local, self.instance.database_names, source)
        with self.open_cursor() as cursor:
            return copy_attached_rows(cursor, self.instance.database_names, source)

    def create_result(self, table: pa.Table | None = None, row_count: int = -1) -> GatewayResult:
        return GatewayResult(SUCCESS_TABLE if table is None else table, self.open_cursor, row_count)

    def open_cursor(self) -> duckdb.DuckDBPyConnection:
        cursor = self.instance.root.cursor()
        if self.session.time_zone != self.instance.time_zone:
            cursor.execute(f"SET TimeZone = {quote_literal(self.session.time_zone)}").fetchall()
        return cursor

    def record_write(self, path: tuple[str, ...]) -> None:
        """As in DuckDB, a transaction writes one database, because two commits are not atomic."""
        if self.session.phase is Phase.AUTOCOMMIT or path in self.written_paths:
            return
        self.written_paths.add(path)
        if any(map(self.is_attached, self.written_paths)) and not all(
            self.is_attached(item) or self.catalog.has_temporary_table(item[-1])
            for item in self.written_paths
        ):
            raise create_transaction_error(
                "a single transaction can only write to a single attached database"
            )

    def release_objects(self) -> None:
        # While a local result is unfinished, it still reads them.
        with contextlib.suppress(duckdb.ResourceInUseException, duckdb.TransactionException):
            for name in list(self._view_names):
                self.local.unregister(name)
                self._view_names.remove(name)
            self._reads_stream = False

    def check_reads_no_pipe(self, request: Request, is_executed_once: bool = False) -> None:
        """Call it before `request` is bound, unless that also runs it."""
        tokens = self.instance.analyze(request.sql).tokens
        for reference in self.split_references(request)[0]:
            if reference.path in request.file_paths:
                self.instance.pipes.check_has_no_pipe(".".join(reference.path))
            elif reference.is_function and reference.token_range and not reference.is_correlated:
                call = tokens.get_text(*reference.token_range)
                argument = self.evaluate_constant(request, pipes.get_first_argument(call))
                if not is_executed_once or pipes.may_read_during_bind(call, argument):
                    self.instance.pipes.check_has_no_pipe(argument)
        if names := self._list_attached_reads(request):
            with contextlib.ExitStack() as stack:
                get_cursor = functools.cache(lambda: self._open_cursor_with_variables(stack))
                finder = PathFinder(
                    request, self.instance.get_attached_definitions(), get_cursor, is_executed_once
                )
                for path in finder.list_paths(names):
                    self.instance.pipes.check_has_no_pipe(path)

    def _open_cursor_with_variables(self, stack: contextlib.ExitStack) -> duckdb.DuckDBPyConnection:
        """Unlike those of `local`, its errors cannot fail the user's transaction."""
        cursor = stack.enter_context(self.open_cursor())
        for name, text, type_name in self.local.sql(VARIABLES_QUERY).fetchall():
            with contextlib.suppress(duckdb.Error):
                sql = f"SET VARIABLE {quote_identifier(name)} = CAST(? AS {type_name})"
                cursor.execute(sql, [text])
        return cursor

    def evaluate_constant(self, request: Request, argument: str) -> Any:
        """Returns None unless the expression `argument` of `request` is a constant."""
        if argument.startswith(('"', "'")) and len(tokens := Tokens(argument)) == 1:
            return tokens.read_name(0)[0][0]
        query = request.replace_sql(f"SELECT {argument or 'NULL'}")
        # An error would fail a transaction of `local`, but only that has the variables.
        uses_variables = "getvariable" in argument.lower() or "$" in argument
        with contextlib.suppress(duckdb.Error), self.open_cursor() as cursor:
            sql, values = query.bind_by_position()
            if uses_variables:
                return self.local.sql(sql, params=values).fetchall()[0][0]
            return cursor.execute(sql, values).fetchall()[0][0]
        return None

    def split_references(self, request: Request) -> tuple[list[Reference], list[Reference]]:
        """Returns what the statement reads locally, and what it reads on the gateway."""
        local_references, gateway_references = list[Reference](), list[Reference]()
        for reference in self.instance.analyze(request.sql).references:
            path = reference.path
            if not reference.is_function:
                is_object = len(path) == 1 and path[0] in request.objects
                is_local = is_object or path in request.file_paths or self.is_attached(path)
            elif path[-1].lower() in PURE_TABLE_FUNCTIONS.difference(self.instance.gateway_macros):
                continue
            else:
                is_local = self.instance.has_table_function(path)
            (local_references if is_local else gateway_references).append(reference)
        return local_references, gateway_references

    def is_attached(self, path: Sequence[str]) -> bool:
        return len(path) > 1 and path[0].lower() in self.instance.database_names

    def is_local_statement(self, request: Request) -> bool:
        syntax = self.instance.analyze(request.sql)
        has_local_target = self.is_attached(syntax.target) or syntax.verb == "copy"
        if not (has_local_target or self.reads_local_data(request)):
            return False
        self._check_names_are_unambiguous(syntax)
        self.load_macros_for_local_data(request)
        if has_local_target or syntax.target or syntax.has_nested_write or syntax.verb == "set":
            return has_local_target
        return bool(syntax.names & self.instance.function_names) or not self._needs_gateway(request)

    def load_macros_for_local_data(self, request: Request) -> None:
        """A stored macro may hide a function that the local instance would otherwise call."""
        syntax = self.instance.analyze(request.sql)
        has_call = syntax.names or any(item.is_function for item in syntax.references)
        has_local_target = self.is_attached(syntax.target) or syntax.verb == "copy"
        if has_call and (has_local_target or self.reads_local_data(request)):
            self.catalog.load_macros()

    def _check_names_are_unambiguous(self, syntax: Syntax) -> None:
        paths = [*(item.path for item in syntax.references), *syntax.written_paths]
        for path in paths + [syntax.target] * (syntax.object_type != "schema"):
            is_attached = len(path) == 2 and self.is_attached(path)
            if is_attached and path[0].lower() in self.catalog.find_ambiguous_names():
                raise duckdb.BinderException(
                    f'Binder Error: Ambiguous reference to catalog or schema "{path[0]}" - use a '
                    f'fully qualified path like "{self.instance.gateway_database}.{path[0]}" or '
                    f'"{path[0]}.main"'
                )

    def reads_local_data(self, request: Request) -> bool:
        names = self.instance.analyze(request.sql).names
        return bool(self.split_references(request)[0] or names & self.instance.function_names)

    def join_transaction(self) -> None:
        """Makes the use of attached databases part of the user's transaction, if one is open."""
        if self.session.is_in_user_transaction and not self.may_have_local_transaction:
            self._clock.drop_stale_macros()
            self.may_have_local_transaction = True
            self.local.begin()

    def _has_gateway_source(self, request: Request) -> bool:
        source = self._get_source(request)
        return bool(source and self._needs_gateway(source) and not self.is_local_statement(source))

    def _needs_gateway(self, request: Request) -> bool:
        names = self.instance.analyze(request.sql).names
        return bool(
            self.split_references(request)[1]
            or self.instance.find_gateway_names(names)
            or (self._is_seeded and names & RANDOM_FUNCTIONS)
        )

    def _reads_clock(self, request: Request) -> bool:
        names = self.instance.analyze(request.sql).names
        if attached_names := self._list_attached_reads(request):
            return bool(
                names & CLOCK_FUNCTIONS or attached_names & self.instance.find_clock_readers()
            )
        return bool(names & CLOCK_FUNCTIONS)

    def _list_attached_reads(self, request: Request) -> set[str]:
        """Returns the lowercase names of the attached tables, views and macros that it uses."""
        syntax = self.instance.analyze(request.sql)
        names = {item.path[-1].lower() for item in syntax.references if self.is_attached(item.path)}
        # The parser takes the qualifier of a function for a column.
        if any(path[0] in self.instance.database_names for path in syntax.column_paths):
            names |= syntax.names
        return names

    def _open_snapshot(
        self, request: Request, is_uploaded: bool = False
    ) -> contextlib.AbstractContextManager[None]:
        """Gives the gateway's steps for the local `request` one snapshot and one time."""
        download_count = len(self.split_references(request)[1])
        step_count = download_count + self._reads_clock(request) + is_uploaded
        if (source := self._get_source(request)) and self._has_gateway_source(request):
            # The source is one step. ON CONFLICT and RETURNING may read further tables.
            step_count = 1 + download_count - len(self.split_references(source)[1])
        return self.session.open_transaction() if step_count > 1 else contextlib.nullcontext()

    def _get_source(self, request: Request) -> Request | None:
        syntax = self.instance.analyze(request.sql)
        if syntax.source is None or syntax.object_type == "view":
            return None
        return request.replace_sql(syntax.tokens.get_text(*syntax.source))

    def _replace_source(self, request: Request, query: str) -> Request:
        syntax = self.instance.analyze(request.sql)
        assert syntax.source is not None
        span = syntax.tokens.get_span(*syntax.source)
        return request.replace_sql(syntax.tokens.replace_spans([(span, f" {query} ")]))

    def _prepare_locally(self, request: Request, is_write: bool = False) -> tuple[str, list[Any]]:
        verb = self.instance.analyze(request.sql).verb
        if self._list_attached_reads(request):
            self.join_transaction()
        # A column's default may read the clock.
        uses_defaults = is_write and verb in ("copy", "insert", "update", "merge")
        self._clock.prepare_statement(uses_defaults or self._reads_clock(request))
        self._semi_joins.prepare_statement(self.instance.analyze(request.sql).tokens)
        for name, value in request.objects.items():
            self._view_names.add(name)
            self._reads_stream |= self._is_stream(value)
            self.local.register(name, value)
        return request.bind_by_position()

    def _bind_locally(
        self, request: Request, is_executed_once: bool = False
    ) -> duckdb.DuckDBPyRelation:
        sql, values = self._prepare_locally(request)
        self.check_reads_no_pipe(request, is_executed_once)
        return self.local.sql(sql, params=values)

    def _download_inputs(self, request: Request) -> Request:
        """Returns the statement with local copies in place of what it reads on the gateway."""
        self._check_variables_are_exact(request)
        objects = dict(request.objects)

        def add_object(relation: duckdb.DuckDBPyRelation) -> str:
            objects[name := f"pagelayer_download_{id(relation):x}"] = relation
            return name

        if (source := self._get_source(request)) and self._has_gateway_source(request):
            rows = self.convert_to_relation(self.run(source), query=source)
            if self.instance.analyze(request.sql).verb == "create":
                self._check_gateway_collations(request, f"({source.sql})", rows)
            request = self._replace_source(request, f"FROM {add_object(rows)}")
            request = dataclasses.replace(request, objects=objects)
        syntax = self.instance.analyze(request.sql)
        names = self.instance.find_conflicting_names(syntax.names)
        names -= SEQUENCE_FUNCTIONS | UNTRANSFERABLE_NAMES
        if names := names | (syntax.names & RANDOM_FUNCTIONS if self._is_seeded else set()):
            raise create_unsupported_error(
                f"the statement runs locally, but only the gateway can evaluate {min(names)}: "
                "select its value into a temporary table or a variable first"
            )
        sources = []
        for reference in self.split_references(request)[1]:
            text = syntax.tokens.get_text(*get_token_range(reference))
            if syntax.verb == "create" and syntax.object_type == "view":
                raise create_unsupported_error(f"a view in an attached database cannot read {text}")
            sources.append((reference, add_object(self._download_table(request, reference, text))))
        return dataclasses.replace(
            request, sql=replace_references(syntax, sources), objects=objects
        )

    def _download_table(
        self, request: Request, reference: Reference, text: str
    ) -> duckdb.DuckDBPyRelation:
        equivalence.check_is_uncorrelated(reference, text)
        query = request.replace_sql(f"FROM {text} LIMIT {MAXIMUM_DOWNLOAD_ROW_COUNT + 1}")
        result = self.run_on_gateway(query)
        if result.table.num_rows > MAXIMUM_DOWNLOAD_ROW_COUNT:
            raise create_unsupported_error(
                f"the statement runs locally, and {text} has more than "
                f"{MAXIMUM_DOWNLOAD_ROW_COUNT} rows: select its input into a temporary table"
            )
        syntax = self.instance.analyze(request.sql)
        names = equivalence.list_missing_columns(syntax, reference, result.table.column_names)
        if names := names & equivalence.TABLE_VIRTUAL_COLUMNS:
            raise equivalence.create_virtual_column_error(text, min(names))
        rows = self.convert_to_relation(result, query=request.replace_sql(f"FROM {text}"))
        self._check_gateway_collations(request, text, rows)
        return rows

    def loses_collation(self, query: Request, rows: duckdb.DuckDBPyRelation) -> bool:
        """Whether `rows`, which `evaluate` has returned, lack a collation that `query` has."""
        syntax = self.instance.analyze(query.sql)
        if syntax.verb not in QUERY_WORDS or syntax.has_nested_write:
            return False
        source = f"({syntax.tokens.get_text(0)})"
        return not self.is_local_statement(query) and self._has_collation(query, source, rows)

    def _check_gateway_collations(
        self, request: Request, text: str, rows: duckdb.DuckDBPyRelation
    ) -> None:
        if self._has_collation(request, text, rows):
            raise equivalence.create_collation_error(text)

    def _has_collation(self, request: Request, text: str, rows: duckdb.DuckDBPyRelation) -> bool:
        if not (probe := equivalence.format_collation_probe(text, rows)):
            return False
        return any(self.run(request.replace_sql(probe), is_described=True).fetchall()[0])

    def fetch_collations(self, path: tuple[str, ...]) -> dict[str, bool]:
        """Returns whether each column of a table has a collation. It takes no gateway snapshot."""

        def query_table(sql: str) -> pa.Table:
            if self.is_attached(path):
                return self.run_locally(Request(sql)).to_arrow_table()
            return self.session.query_catalog(sql)

        table = quote_identifier(*path)
        with self.open_cursor() as cursor:
            rows = import_table(cursor, query_table(f"FROM {table} LIMIT 0"))
            if not (probe := equivalence.format_collation_probe(table, rows)):
                return {}
            flags = [column[0].as_py() for column in query_table(probe).columns]
            return dict(zip(rows.columns, flags, strict=True))

    def _upload_and_run(self, request: Request, uploads: Uploads) -> GatewayResult:
        source = self._get_source(request)
        if source and not self.is_local_statement(source):
            source = None
        if source and not self._reads_clock(source):
            return self._upload_source(request, source, uploads)
        # If the gateway reads its own clock, the statement needs no transaction and can be retried.
        try:
            tables = self._bind_local_tables(request)
        except duckdb.NotImplementedException:
            if source is None:
                raise
            return self._upload_source(request, source, uploads)
        return self._upload_tables(request, tables, uploads)

    def _upload_source(self, request: Request, source: Request, uploads: Uploads) -> GatewayResult:
        """Runs the write `request`, whose query `source` is evaluated locally."""
        session, syntax = self.session, self.instance.analyze(request.sql)
        uploads.files.enter_context(self._open_snapshot(source, is_uploaded=True))
        source = self._download_inputs(source)
        relation = self._bind_locally(source, is_executed_once=True)
        if syntax.verb == "create":
            equivalence.check_has_no_collation(relation, "the query's rows")
        elif any(self._reads_csv(source, item) for item in self.split_references(source)[0]):
            relation = self._stage_insert(request, source, relation, uploads.files)
        mode = find_create_mode(session, syntax, relation)
        column_names = relation.columns if mode else find_append_columns(session, syntax, relation)
        # A bulk ingest has no other local input, so its rows can be read during the upload.
        query = uploads.add(relation, column_names, self.local.interrupt if column_names else None)
        if column_names:
            # A refused ingest has no effect, and the statement then gives DuckDB's own error.
            with contextlib.suppress(*REFUSAL_ERRORS):
                row_count = session.ingest_rows(syntax.target, uploads.items[0], mode or "append")
                return self.create_result(create_count_table(row_count), row_count)
        request = self._replace_source(request, query)
        return self._upload_tables(request, self._bind_local_tables(request), uploads)

    def _stage_insert(
        self,
        request: Request,
        source: Request,
        relation: duckdb.DuckDBPyRelation,
        stack: contextlib.ExitStack,
    ) -> duckdb.DuckDBPyRelation:
        """Runs the INSERT on a local table, because DuckDB may parse CSV by the target's types."""
        syntax = self.instance.analyze(request.sql)
        tokens = syntax.tokens
        assert syntax.source is not None
        # An upsert joins its source before it casts.
        if tokens.get_word(1) == "or" or tokens.get_word(syntax.source[1]) == "on":
            return relation
        columns = self.catalog.fetch_columns(syntax.target)
        names = list_insert_columns(syntax, relation) or [column.name for column in columns]
        types = {column.name.lower(): column.type_name for column in columns}
        if [types.get(name.lower()) for name in names] == list(map(str, relation.types)):
            return relation
        for index, column in enumerate(columns):
            if column.name.lower() in map(str.lower, names):
                columns[index] = column._replace(default=None)
                continue
            default_names = self.instance.analyze(f"SELECT {column.default or 'NULL'}").names
            gateway_names = self.instance.find_gateway_names(default_names - {"nextval"})
            if gateway_names or not self.catalog.is_readable():
                raise equivalence.create_csv_error(f"the default of {column.name}")
        stack.enter_context(open_staging_table(self.local, columns))
        clause = tokens.get_text(syntax.target_end, syntax.source[0])
        sql = f"INSERT INTO {STAGING_TABLE} {clause} {source.sql}"
        self.run_locally(source.replace_sql(sql)).fetchall()
        return self.local.sql(
            f"SELECT {', '.join(map(quote_identifier, names))} FROM {STAGING_TABLE}"
        )

    def _upload_tables(
        self,
        request: Request,
        tables: Sequence[tuple[Reference, duckdb.DuckDBPyRelation]],
        uploads: Uploads,
    ) -> GatewayResult:
        sources = [(reference, f"({uploads.add(relation)})") for reference, relation in tables]
        sql = replace_references(self.instance.analyze(request.sql), sources)
        return self.run_on_gateway(request.replace_sql(sql), uploads.items)

    def _bind_local_tables(
        self, request: Request
    ) -> list[tuple[Reference, duckdb.DuckDBPyRelation]]:
        """Returns the rows that can replace each local table, or refuses the statement."""
        syntax = self.instance.analyze(request.sql)
        if names := syntax.names & self.instance.function_names:
            raise create_unsupported_error(
                f"the gateway cannot call the Python function {min(names)}: "
                "call it in a query, in CREATE TABLE AS or in INSERT ... SELECT"
            )
        references = self.split_references(request)[0]
        return [(reference, self._bind_local_table(request, reference)) for reference in references]

    def _bind_local_table(self, request: Request, reference: Reference) -> duckdb.DuckDBPyRelation:
        syntax, scope = self.instance.analyze(request.sql), reference.scope
        text = syntax.tokens.get_text(*get_token_range(reference))
        if syntax.object_type == "view":
            raise create_unsupported_error(
                f"a stored view cannot read {text}, which exists only on this host: "
                "create a table or a temporary view instead"
            )
        equivalence.check_is_uncorrelated(reference, text)

        def bind_query(sql: str) -> duckdb.DuckDBPyRelation:
            return self._bind_locally(self._download_inputs(request.replace_sql(sql)))

        relation = bind_query(f"FROM {text}")
        equivalence.check_has_no_collation(relation, text)
        if self._reads_csv(request, reference) and equivalence.may_skip_rows(
            request, reference, text
        ):
            probe = equivalence.format_skip_probe(text)
            if not bind_query(probe).fetchall()[0][0]:
                raise equivalence.create_skip_error(text)
        if scope.has_cast_above_filter and self._reads_csv(request, reference):
            probe = equivalence.format_filter_probe(text, len(relation.columns))
            plan = json.loads(self.run_locally(request.replace_sql(probe)).fetchall()[0][1])
            if equivalence.count_kept_filters(plan) < len(relation.columns):
                raise equivalence.create_csv_error(text)
        if (scope.may_be_cast or scope.casts) and self._reads_csv(request, reference):
            if scope.may_be_cast:
                raise equivalence.create_csv_error(text)
            probe = equivalence.format_cast_probe(self.local, text, scope.casts)
            try:
                is_equal = bind_query(probe).fetchall()[0][0]
            except REFUSAL_ERRORS as error:
                raise equivalence.create_csv_error(text) from error
            if not is_equal:
                raise equivalence.create_csv_error(text)
        names = sorted(equivalence.list_missing_columns(syntax, reference, relation.columns))
        if not names or reference.path[0] in request.objects:
            return relation
        types = bind_query(equivalence.format_column_probe(text, names)).types
        pairs = zip(names, map(str, types), strict=True)
        if not (names := [name for name, item in pairs if item != equivalence.UNBOUND_TYPE]):
            return relation
        if not equivalence.can_add_columns(syntax, reference):
            raise equivalence.create_virtual_column_error(text, names[0])
        return bind_query(f"SELECT *, {', '.join(map(quote_identifier, names))} FROM {text}")

    def _reads_csv(self, request: Request, reference: Reference) -> bool:
        if reference.is_function or not self.is_attached(reference.path):
            return equivalence.may_be_csv(request, reference)
        # It may be a view of a CSV file.
        sql = f"EXPLAIN (FORMAT json) FROM {quote_identifier(*reference.path)}"
        return bool(equivalence.CSV_PATTERN.search(self.local.execute(sql).fetchall()[0][1]))
