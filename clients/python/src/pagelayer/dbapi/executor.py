"""Runs the user's statements, with a method for each kind that is not simply routed."""

import contextlib
import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import duckdb
from duckdb import StatementType

from pagelayer.dbapi import attachments, batching
from pagelayer.dbapi.errors import create_transaction_error, create_unsupported_error
from pagelayer.dbapi.gateway_catalog import Column
from pagelayer.dbapi.local import LOCAL_SETTING_PREFIXES, ORDER_SETTING, check_setting_is_local
from pagelayer.dbapi.pipes import PATH_SETTINGS
from pagelayer.dbapi.request import Request
from pagelayer.dbapi.resolver import (
    Resolver,
    TemporaryView,
    Variables,
    create_duplicate_error,
    is_only_local,
)
from pagelayer.dbapi.results import Result, create_count_table
from pagelayer.dbapi.router import REFUSAL_ERRORS, Router
from pagelayer.dbapi.session import Phase
from pagelayer.dbapi.staging import STAGING_TABLE, open_staging_table
from pagelayer.dbapi.syntax import Syntax
from pagelayer.dbapi.values import format_casts
from pagelayer.tokens import quote_identifier, quote_literal

LOCAL_STATEMENT_TYPES = (StatementType.ATTACH, StatementType.DETACH, StatementType.LOAD)
PARQUET_CLAUSE_PATTERN = re.compile(
    r"""FROM \s* (?:
        (?P<parquet_path> '(?:[^']|'')*\.parquet' )
        | (?P<path> '(?:[^']|'')*' ) \s* (?:WITH \s*)? \( \s* FORMAT \s+ '?parquet'? \s* \)
    )""",
    re.IGNORECASE | re.VERBOSE,
)
TIME_ZONE_QUERY = "SELECT value, scope <> 'GLOBAL' FROM duckdb_settings() WHERE name = 'TimeZone'"
NESTED_TYPE_IDS = {"array", "list", "map", "struct", "tuple", "union", "variant"}


class Executor:
    def __init__(self, router: Router) -> None:
        self.router, self.session, self.instance = router, router.session, router.instance
        self.resolver = Resolver(router)
        # The temporary objects that a rollback restores. None outside a transaction.
        self._saved_objects: dict[str, Any] | None = None
        # The number of autocommit statements and transactions that may have changed anything.
        self.effect_count = 0
        self._has_own_time_zone = False
        # Whether a rollback of the local transaction may detach a database.
        self._has_attached_database = False

    def run_statement(
        self, statement_type: StatementType, request: Request, variables: Variables
    ) -> Result:
        was_in_transaction = self.session.is_in_user_transaction
        result = self._dispatch_statement(statement_type, request, variables)
        if statement_type == StatementType.TRANSACTION:
            self.effect_count += was_in_transaction and self.session.is_committed
        elif (
            statement_type not in (StatementType.SELECT, StatementType.SET)
            or self.instance.analyze(request.sql).has_nested_write
        ):
            self.effect_count += not was_in_transaction
        return result

    def _dispatch_statement(
        self, statement_type: StatementType, request: Request, variables: Variables
    ) -> Result:
        syntax = self.instance.analyze(request.sql)
        if statement_type == StatementType.TRANSACTION:
            return self._control_transaction(syntax)
        # dlt configures its connection again before each run, and sets the search path last.
        is_configuration = statement_type in (StatementType.SET, StatementType.LOAD)
        self.session.check_usable(not (is_configuration or syntax.verb == "pragma"))
        if syntax.verb == "attach":
            if not attachments.is_attach_needed(self.router, request):
                return self.router.create_result()
            self._has_attached_database = self.router.may_have_local_transaction
        if syntax.verb == "detach":
            attachments.check_detach(self.router, request)
        if syntax.verb == "copy" and syntax.tokens.get_word(1) == "from":
            self.router.record_write((attachments.check_database_copy(self.router, request), ""))
            self.router.join_transaction()
        if (
            statement_type in LOCAL_STATEMENT_TYPES
            or syntax.object_type == "secret"
            or (syntax.verb, syntax.tokens.get_word(1)) == ("copy", "from")
        ):
            result = self.router.run_locally(request)
            self.instance.reload_catalog()
            return result
        if syntax.verb in ("checkpoint", "force"):
            # The gateway's writes are durable already, and it checkpoints by itself.
            name = syntax.tokens.read_name(len(syntax.tokens) - 1)[0]
            if self.router.is_attached((*name, "main")):
                return self.router.run_locally(request)
            return self.router.create_result()
        if statement_type == StatementType.SET or syntax.verb == "pragma":
            return self._change_setting(
                statement_type, self.resolver.resolve_names(request, variables)
            )
        if statement_type == StatementType.COPY and syntax.target:
            return self._copy_table(request, syntax, variables)
        if syntax.verb == "create" and syntax.object_type in ("macro", "function"):
            self.instance.add_gateway_macro(syntax.target[-1], request.sql)
        if syntax.verb in ("create", "drop") and syntax.object_type == "view":
            return self._define_view(request, syntax, variables)
        result = self.router.run(self.resolver.resolve_names(request, variables))
        if syntax.verb == "alter" and self.resolver.find_object(syntax.target) is not None:
            # The gateway has renamed its temporary view.
            del self.resolver.objects[syntax.target[-1].lower()]
        # DuckDB reports no row count for CREATE TABLE AS PIVOT.
        is_counted = (statement_type, syntax.verb) != (StatementType.MULTI, "create")
        return result if is_counted or result is self.router.local else self.router.create_result()

    def plan_batches(
        self, request: Request, value_rows: Sequence[Mapping[str, Any]]
    ) -> tuple[list[range], set[str]]:
        """Returns the rows of each batch, and the parameters whose types may differ within one."""
        syntax = self.instance.analyze(request.sql)
        if (
            len(value_rows) < 2
            or syntax.verb not in ("insert", "update", "delete")
            or not request.values
            or self.router.is_local_statement(request)
            or self.router.reads_local_data(request)
        ):
            return [range(index, index + 1) for index in range(len(value_rows))], set()
        mixed_names = batching.find_mixed_parameters(value_rows)
        if cast_names := mixed_names & batching.find_cast_parameters(syntax):
            columns = self.router.catalog.fetch_columns(syntax.target)
            if any(batching.TYPE_SENSITIVE_PATTERN.search(item.type_name) for item in columns):
                cast_names = set()
        return batching.split_rows(value_rows, mixed_names - cast_names), cast_names

    def run_batch(
        self, request: Request, value_rows: Sequence[Mapping[str, Any]], cast_names: Collection[str]
    ) -> int | None:
        """Runs a batch of `plan_batches` at once. None means that it had no effect."""
        if len(value_rows) < 2:
            return None
        try:
            row_count = self.router.run_on_gateway(request, (), value_rows, cast_names).rowcount
            self.effect_count += not self.session.is_in_user_transaction
            return row_count
        except TypeError:
            return None
        except REFUSAL_ERRORS:
            # With autocommit, DuckDB keeps the rows before the one that fails.
            if self.session.phase is not Phase.AUTOCOMMIT:
                raise
            return None

    def finish_transaction(self) -> None:
        """Gives local state the outcome of an ended transaction. It is safe to repeat."""
        if self._saved_objects is None or self.session.phase is not Phase.AUTOCOMMIT:
            return
        if self.session.is_commit_uncertain:
            return
        router, is_committed = self.router, self.session.is_committed
        if not is_committed:
            self.resolver.objects = self._saved_objects
        if router.may_have_local_transaction:
            router.local.abort()
            if is_committed:
                try:
                    # Without a transaction, this does nothing.
                    router.local.commit()
                except duckdb.Error as error:
                    self.session.record_commit_error(error)
                    raise
            else:
                with contextlib.suppress(duckdb.TransactionException):
                    router.local.rollback()
            if self._has_attached_database:
                self.instance.reload_catalog()
            router.may_have_local_transaction = self._has_attached_database = False
        self._saved_objects = None

    def follow_time_zone(self) -> None:
        """Applies the `SET GLOBAL TimeZone` of another cursor."""
        if not self._has_own_time_zone:
            self.session.time_zone = self.instance.time_zone

    def _control_transaction(self, syntax: Syntax) -> Result:
        phase = self.session.phase
        if syntax.verb in ("begin", "start"):
            self.session.check_usable()
            if phase is not Phase.AUTOCOMMIT:
                raise create_transaction_error("cannot start a transaction within a transaction")
            if syntax.tokens.get_word(len(syntax.tokens) - 1) == "only":
                raise create_unsupported_error("the gateway has no READ ONLY transactions")
            self.router.catalog.is_readable()
            self._saved_objects = dict(self.resolver.objects)
            self.router.written_paths.clear()
            self.session.begin()
            return self.router.create_result()
        action = "commit" if syntax.verb in ("commit", "end") else "rollback"
        if phase is Phase.AUTOCOMMIT:
            raise create_transaction_error(f"cannot {action} - no transaction is active")
        try:
            getattr(self.session, action)()
        finally:
            self.finish_transaction()
        return self.router.create_result()

    def _change_setting(self, statement_type: StatementType, request: Request) -> Result:
        router, tokens = self.router, self.instance.analyze(request.sql).tokens
        index = tokens.skip_words(1, "global", "session", "local")
        path = tokens.read_name(index)[0]
        name = "schema" if tokens.get_word(0) == "use" else path[0].lower()
        if name == ORDER_SETTING:
            return router.create_result()
        if name in PATH_SETTINGS:
            router.run_locally(request).fetchall()
            self.instance.pipes.record_settings(router.local)
            return router.create_result()
        if statement_type != StatementType.SET:
            is_local = name.startswith(LOCAL_SETTING_PREFIXES)
            return router.run_locally(request) if is_local else router.run_on_gateway(request)
        if name in ("schema", "search_path"):
            if router.is_attached((*path, "main")):
                raise create_unsupported_error(f"USE {path[0]}: qualify the names of its tables")
            # The gateway takes no parameters in SET.
            literals = {key: quote_literal(str(value)) for key, value in request.values.items()}
            self.session.set_search_path(request.rename_parameters(literals))
            return router.create_result()
        if name == "variable":
            result = router.run(request)
            router.copy_variable(tokens.read_name(index + 1)[0][0])
            return result
        if name in ("timezone", "time"):
            router.run_locally(request)
            [row] = router.local.execute(TIME_ZONE_QUERY).fetchall()
            self.session.time_zone, self._has_own_time_zone = row
            self.instance.reload_time_zone()
            return router.create_result()
        check_setting_is_local(name)
        return router.run_locally(request)

    def _copy_table(self, request: Request, syntax: Syntax, variables: Variables) -> Result:
        router, tokens = self.router, syntax.tokens
        direction_index = tokens.skip_group(syntax.target_end)
        table = quote_identifier(*syntax.target)
        column_list = tokens.get_text(syntax.target_end, direction_index)
        query = f"SELECT {column_list[1:-1] or '*'}\nFROM {table}"
        file_clause = tokens.get_text(direction_index)
        if tokens.get_word(direction_index) == "to":
            request = request.replace_sql(f"COPY ({query}) {file_clause}")
            return router.run(self.resolver.resolve_names(request, variables))
        if router.is_attached(syntax.target):
            return router.run(request)
        self.resolver.check_target(syntax)
        if column_list:
            names, column_types = self.describe_query(Request(query))
        else:
            columns = router.catalog.fetch_columns(syntax.target)
            names = [column.name for column in columns]
            column_types = [column.type_name for column in columns]

        def insert_rows(rows: duckdb.DuckDBPyRelation) -> Result:
            sql = f"INSERT INTO {table} {column_list} FROM pagelayer_rows"
            return router.run(Request(sql, objects={"pagelayer_rows": rows}))

        if (rows := self._scan_parquet(file_clause, column_types)) is not None:
            return insert_rows(rows.project(format_casts(names, column_types)))
        # COPY parses a file according to its target's columns.
        with open_staging_table(router.local, list(map(Column, names, column_types))):
            router.run_locally(
                request.replace_sql(f"COPY {STAGING_TABLE} {file_clause}")
            ).fetchall()
            return insert_rows(router.local.sql(f"FROM {STAGING_TABLE}"))

    def _scan_parquet(
        self, file_clause: str, column_types: Sequence[str]
    ) -> duckdb.DuckDBPyRelation | None:
        """Returns a streaming scan, if casting it to `column_types` equals `COPY file_clause`."""
        if not (match := PARQUET_CLAUSE_PATTERN.fullmatch(file_clause)):
            return None
        local, path_literal = self.router.local, match["path"] or match["parquet_path"]
        rows = local.sql(f"FROM read_parquet({path_literal}, hive_partitioning = false)")
        if len(rows.types) != len(column_types):
            return None
        pairs = zip(rows.types, column_types, strict=True)
        cast_type_ids = {source.id for source, target in pairs if str(source) != target}
        # COPY maps nested fields by its own rules, and casts each file directly to `column_types`.
        if cast_type_ids and (
            cast_type_ids & NESTED_TYPE_IDS
            or len(local.sql(f"FROM glob({path_literal})").fetchall()) != 1
        ):
            return None
        return rows

    def describe_query(self, request: Request) -> tuple[list[str], list[str]]:
        """Returns the names and the types of the query's columns."""
        self.router.check_reads_no_pipe(request)
        # DESCRIBE is exact, but a limited token may not run it, and a refusal fails a transaction.
        if self.router.catalog.is_readable():
            statement = request.replace_sql(f"DESCRIBE {request.sql}")
            rows = self.router.run(statement, is_described=True).fetchall()
            return [row[0] for row in rows], [row[1] for row in rows]
        query = self.instance.analyze(request.sql).tokens.get_text(0)
        result = self.router.run(request.replace_sql(f"FROM ({query}) LIMIT 0"), is_described=True)
        columns = result.description
        result.fetchall()
        return [column[0] for column in columns], [str(column[1]) for column in columns]

    def _define_view(self, request: Request, syntax: Syntax, variables: Variables) -> Result:
        """A temporary view is kept here too, and is expanded wherever it reads local data."""
        router, resolver, tokens = self.router, self.resolver, syntax.tokens
        name, previous = syntax.target[-1].lower(), resolver.find_object(syntax.target)
        if syntax.verb == "drop":
            result = router.create_result() if is_only_local(previous) else router.run(request)
            if previous is not None:
                del resolver.objects[name]
            return result
        resolved = resolver.resolve_names(request, variables)
        modifiers = {token.word for token in tokens.items[: syntax.target_end - 1]}
        if not (syntax.is_temporary and syntax.source):
            return router.run(resolved)
        if previous is not None and "replace" not in modifiers:
            if "exists" in modifiers:
                return router.create_result(create_count_table(-1))
            raise create_duplicate_error("View", name)
        alias = quote_identifier(name) + tokens.get_text(syntax.target_end, syntax.source[0] - 1)
        query = tokens.get_text(*syntax.source)
        is_wrapped = syntax.target_end < syntax.source[0] - 1
        if "recursive" in modifiers:
            query = f"WITH RECURSIVE {alias} AS ({query}) FROM {quote_identifier(name)}"
        elif is_wrapped:
            query = f"FROM ({query}) AS {alias}"
        is_on_gateway = resolved == request and not router.reads_local_data(resolved)
        # DuckDB refuses a view with parameters.
        if is_on_gateway or request.values:
            result = router.run(resolved)
        else:
            self.describe_query(resolver.resolve_names(Request(query), variables))
            if previous is None and router.catalog.has_temporary_table(name):
                raise create_duplicate_error("Table", name)
            if previous is not None and not is_only_local(previous):
                router.run(Request(f"DROP VIEW IF EXISTS temp.main.{quote_identifier(name)}"))
            result = router.create_result(create_count_table(-1))
        resolver.objects[name] = TemporaryView(query, is_on_gateway, is_wrapped)
        return result
