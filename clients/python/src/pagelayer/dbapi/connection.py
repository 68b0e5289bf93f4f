"""The object that `pagelayer.connect` returns."""

import contextlib
import functools
import os
import sys
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Self

import duckdb
from duckdb import StatementType

from pagelayer.cancellation import run_with_preemption
from pagelayer.dbapi.dlt_errors import raise_terminal_error_in_dlt
from pagelayer.dbapi.equivalence import list_text_leaves
from pagelayer.dbapi.errors import (
    ConnectionOutcomeUnknownError,
    ConnectionResultLostError,
    ConnectionSessionLostError,
    FailoverError,
    InterruptOutcomeUnknownError,
    create_unsupported_error,
    is_engine_error,
)
from pagelayer.dbapi.executor import Executor
from pagelayer.dbapi.local import LocalInstance, check_setting_is_local
from pagelayer.dbapi.relation import KeptRows, Relation, quote_table_name
from pagelayer.dbapi.request import Request, convert_parameters, create_request
from pagelayer.dbapi.resolver import Query, Variables, find_variable
from pagelayer.dbapi.results import ArrowResult, Result
from pagelayer.dbapi.router import REFUSAL_ERRORS, Router
from pagelayer.dbapi.session import Session
from pagelayer.dbapi.syntax import QUERY_WORDS, WRITE_WORDS
from pagelayer.dbapi.visibility import wait_for_snapshot
from pagelayer.discovery import ClusterConfig, Gateway, list_gateways, load_config
from pagelayer.failures import OutcomeUnknownError, ResultLostError, SessionLostError
from pagelayer.forks import check_not_forked
from pagelayer.frames import is_in_memory
from pagelayer.retry import Reason

FETCH_METHODS = {
    *("df", "fetch_df", "fetch_df_chunk", "fetchall", "fetchdf", "fetchmany", "fetchnumpy"),
    *("fetchone", "tf", "to_arrow_reader", "to_arrow_table", "torch"),
}
LOCAL_RELATION_METHODS = {
    *("from_arrow", "from_csv_auto", "from_df", "from_parquet", "read_csv", "read_json"),
    *("read_parquet", "values"),
}
LOCAL_METHODS = {
    *("array_type", "decimal_type", "dtype", "extract_statements", "filesystem_is_registered"),
    *("install_extension", "list_filesystems", "list_type", "map_type", "register_filesystem"),
    *("row_type", "sqltype", "string_type", "struct_type", "type", "union_type"),
    "unregister_filesystem",
}
# DESCRIBE takes any other query, such as SUMMARIZE or TABLE, only as a subquery.
DESCRIBABLE_VERBS = ("select", "from", "values", "(", "pivot", "unpivot")


def connect(
    config_file: str | os.PathLike[str], *, config: Mapping[str, Any] | None = None
) -> "Connection":
    """Connects to the database of `config_file`, such as writer.toml.

    `config` holds settings of the local DuckDB instance, such as `threads` and `memory_limit`.
    """
    check_not_forked()
    for name in config or {}:
        check_setting_is_local(name)
    cluster = load_config(config_file)
    gateways = list_gateways(cluster)
    with contextlib.ExitStack() as stack:
        spill_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="pagelayer-"))
        root = duckdb.connect(config={"temp_directory": spill_directory, **(config or {})})
        instance = LocalInstance(stack.enter_context(root), cluster.database)
        connection = Connection(cluster, gateways, instance)
        # A cursor keeps the instance open after its connection has been dropped.
        connection._close_instance = weakref.finalize(instance, stack.pop_all().close)
    return connection


class Connection:
    """Behaves as a `duckdb.DuckDBPyConnection`. The calls of several threads run in turn."""

    def __init__(
        self, cluster: ClusterConfig, gateways: list[Gateway], instance: LocalInstance
    ) -> None:
        self._cluster, self._gateways, self._instance = cluster, gateways, instance
        self._call_lock = threading.RLock()
        self._session = Session(cluster, gateways, instance.time_zone)
        self._router = Router(instance, self._session)
        self._executor = Executor(self._router)
        self._outlines = instance.root.cursor()
        self._result: Result | None = None
        # After `executemany`.
        self._total_row_count: int | None = None
        self._close_instance: Callable[[], object] = lambda: None
        self._cursors = weakref.WeakSet[Connection]()
        # A dropped connection must not keep its transaction's locks until they time out.
        self._close_session = weakref.finalize(self, close_session, self._session, os.getpid())

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Libraries such as dlt accept a connection only if it passes `isinstance`."""
        return duckdb.DuckDBPyConnection

    @property
    def _lock(self) -> "threading.RLock":
        """Callers of `_guard_call` hold it. A signal could keep a generator from releasing it."""
        # DuckDB runs Python code on its own threads, which must not wait for their own statement.
        if self._router.may_run_python:
            is_acquired = False
            try:
                is_acquired = self._call_lock.acquire(blocking=False)
            finally:
                with contextlib.suppress(RuntimeError):
                    self._call_lock.release()
            if not is_acquired:
                raise duckdb.ResourceInUseException(
                    "Resource In Use Error: another statement is running on this connection: "
                    "use a separate connection from cursor()"
                )
        return self._call_lock

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Interrupts a running statement, rolls back a transaction, and closes the cursors too."""

        def interrupt_statement() -> None:
            # The lock's holder may be another `close`.
            with contextlib.suppress(duckdb.ConnectionException):
                self.interrupt()

        def close_resources() -> None:
            self._close_session()
            self._result = None
            self._router.local.close()
            self._outlines.close()
            self._close_instance()

        for cursor in list(self._cursors):
            cursor.close()
        run_with_preemption(self._call_lock, interrupt_statement, close_resources)

    def cursor(self) -> "Connection":
        """Another connection, with its own transactions, settings and temporary objects."""
        self._check_open()
        cursor = Connection(self._cluster, self._gateways, self._instance)
        self._cursors.add(cursor)
        return cursor

    duplicate = cursor

    def execute(self, query: str | duckdb.Statement, parameters: Any = None) -> Self:
        try:
            return self._execute(query, parameters, get_caller_variables())
        except (OutcomeUnknownError, ResultLostError, SessionLostError) as error:
            raise_terminal_error_in_dlt(error)
            raise

    def executemany(self, query: str | duckdb.Statement, parameters: Any = None) -> Self:
        variables = get_caller_variables()
        rows = list(parameters) if isinstance(parameters, Iterable) else []
        if not rows:
            raise duckdb.InvalidInputException(
                "Invalid Input Error: executemany requires a non-empty list of parameter sets"
            )
        with self._lock, self._guard_call(discards_result=True) as executor:
            statement, _ = self._run_leading_statements(query, variables)
            if statement is None:
                return self
            value_rows = [convert_parameters(statement, row) for row in rows]
            request = executor.resolver.resolve_names(
                create_request(statement, value_rows[0]), variables
            )
            # The last row runs alone, because its result is the call's.
            batch = [{**request.values, **values} for values in value_rows[:-1]]
            runs, cast_names = executor.plan_batches(request, batch)
            total_row_count = 0
            for run in [*runs, range(len(batch), len(rows))]:
                row_count = executor.run_batch(request, batch[run.start : run.stop], cast_names)
                for index in run if row_count is None else ():
                    row_request = create_request(statement, value_rows[index])
                    self._result = executor.run_statement(statement.type, row_request, variables)
                    total_row_count += self._result.rowcount
                total_row_count += row_count or 0
            self._total_row_count = max(total_row_count, -1)
        return self

    def sql(self, query: str, *, alias: str = "", params: Any = None) -> Relation | None:
        """A query gives a relation that runs when it is read. Any other statement runs now."""
        variables = get_caller_variables()
        with self._lock, self._guard_call(checks_session=False):
            statement, kept_rows = self._run_leading_statements(query, variables, is_queried=True)
            if statement is None:
                return None
            if statement.type != StatementType.TRANSACTION:
                self._session.check_usable()
            request = create_request(statement, params)
            syntax = self._instance.analyze(request.sql)
            is_query = statement.type in (StatementType.SELECT, StatementType.MULTI) and (
                not (syntax.target or syntax.has_nested_write)
            )
            if is_query and statement.type == StatementType.SELECT:
                if syntax.verb not in DESCRIBABLE_VERBS:
                    request = request.replace_sql(f"FROM ({syntax.tokens.get_text(0)})")
                relation = Relation.from_request(self, request, variables)
            elif syntax.verb in ("call", "explain") or (is_query and syntax.verb in QUERY_WORDS):
                kept_rows = self._keep_query_rows(request, variables, is_queried=True)
                relation = Relation.from_local(self, *kept_rows)
            else:
                returned_rows = self._keep_returned_rows(statement.type, request, variables, True)
                relation = Relation.from_local(self, *(kept_rows or returned_rows))
        return relation.set_alias(alias) if alias else relation

    query = from_query = sql

    def table(self, table_name: str) -> Relation:
        quoted_name = quote_table_name(table_name)
        with self._lock, self._guard_call():
            relation = Relation.from_request(
                self, Request(f"FROM {quoted_name}"), get_caller_variables()
            )
        named_relation: Relation = relation.set_alias(table_name.rpartition(".")[2].strip('"'))
        named_relation._table_name = quoted_name
        return named_relation

    view = table

    def append(self, table_name: str, df: Any, *, by_name: bool = False) -> Self:
        sql = (
            f"INSERT INTO {quote_table_name(table_name)} {'BY NAME' * by_name} FROM pagelayer_rows"
        )
        with self._lock, self._guard_call() as executor:
            request = executor.resolver.resolve_names(Request(sql, objects={"pagelayer_rows": df}))
            self._router.run(request).fetchall()
        return self

    def register(self, view_name: str, python_object: Any) -> Self:
        self._check_open()
        if not isinstance(python_object, Query):
            # DuckDB refuses an object that it cannot scan.
            self._router.local.register("pagelayer_check", python_object)
            self._router.local.unregister("pagelayer_check")
        with self._lock, self._guard_call() as executor:
            executor.resolver.register_object(view_name, python_object)
        return self

    def unregister(self, view_name: str) -> Self:
        with self._lock, self._guard_call(checks_session=False) as executor:
            executor.resolver.unregister_object(view_name)
        return self

    def create_function(self, name: str, *arguments: Any, **options: Any) -> Self:
        self._router.local.create_function(name, *arguments, **options)
        self._instance.function_names.add(name.lower())
        return self

    def remove_function(self, name: str) -> Self:
        self._router.local.remove_function(name)
        self._instance.function_names.discard(name.lower())
        self._instance.reload_catalog()
        return self

    def load_extension(self, extension: str) -> None:
        self._router.local.load_extension(extension)
        self._instance.reload_catalog()

    def begin(self) -> Self:
        return self.execute("BEGIN")

    def commit(self) -> Self:
        with self._lock:
            self._check_open()
            if self._session.is_in_user_transaction:
                return self.execute("COMMIT")
            self._session.check_last_commit()
            self._executor.finish_transaction()
        return self

    def rollback(self) -> Self:
        return self.execute("ROLLBACK")

    def checkpoint(self) -> Self:
        return self.execute("CHECKPOINT")

    def interrupt(self) -> None:
        self._session.interrupt()
        self._router.local.interrupt()

    def complete(self) -> None:
        with self._lock:
            self._discard_result()

    abort = complete

    def wait_for_readers(self, timeout_seconds: float = 60) -> int:
        """Returns the id of a published snapshot that holds every write committed so far."""
        self._check_open()
        return wait_for_snapshot(self._cluster, self._gateways, timeout_seconds)

    @property
    def description(self) -> Any:
        return None if self._result is None else self._result.description

    @property
    def rowcount(self) -> int:
        if self._total_row_count is not None:
            return self._total_row_count
        return -1 if self._result is None else self._result.rowcount

    def __getattr__(self, name: str) -> Any:
        if name in FETCH_METHODS:
            self._check_open()
            # Without a result, the local connection gives DuckDB's error.
            return getattr(self._outlines if self._result is None else self._result, name)
        if name in LOCAL_METHODS:
            return getattr(self._router.local, name)
        if name in LOCAL_RELATION_METHODS:
            return functools.partial(self._create_local_relation, name)
        is_known = not name.startswith("_") and hasattr(duckdb.DuckDBPyConnection, name)
        reason = "is not available on a pagelayer connection" if is_known else "does not exist"
        raise AttributeError(f"the attribute {name} {reason}")

    def _submit(
        self, query: str, parameters: Any, _format: str, batch_row_count: int = 1_000_000
    ) -> ArrowResult:
        """dlt reads Arrow data through this private method of DuckDB's connection."""
        with self._lock:
            self._execute(query, parameters, get_caller_variables())
            return ArrowResult(
                self._outlines if self._result is None else self._result, batch_row_count
            )

    def _create_local_relation(self, name: str, /, *arguments: Any, **options: Any) -> Relation:
        for argument in [*arguments[:1], *options.values()] * (name != "values"):
            self._instance.pipes.check_has_no_pipe(argument)
        if name in ("from_csv_auto", "read_csv"):
            # Its SQL stays DuckDB's own, because a subquery would change how it parses the file.
            outline = getattr(self._outlines, name)(*arguments, **options)
            return Relation(self, outline, {})
        relation = getattr(self._router.local, name)(*arguments, **options)
        if name == "from_arrow" and not all(map(is_in_memory, [*arguments, *options.values()])):
            self._router.stream_relations.add(relation)
        return Relation.from_local(self, relation)

    def _execute(self, query: Any, parameters: Any, variables: Variables) -> Self:
        with (
            self._lock,
            self._guard_call(
                checks_session=False,
                is_execute=True,
                discards_result=True,
                has_parameters=parameters is not None,
            ) as executor,
        ):
            statement, kept_rows = self._run_leading_statements(query, variables)
            if statement:
                request = create_request(statement, parameters)
                self._result = executor.run_statement(statement.type, request, variables)
            if kept_rows is not None:
                self._router.local.complete()
                request = Request("FROM pagelayer_rows", objects={"pagelayer_rows": kept_rows.rows})
                self._result = self._router.run_locally(request)
        return self

    def _run_leading_statements(
        self, query: Any, variables: Variables, is_queried: bool = False
    ) -> tuple[duckdb.Statement | None, KeptRows | None]:
        """Returns the last statement, which has not run, and earlier rows that are the result.

        `is_queried` means that those become a relation, instead of being only fetched.
        """
        is_parsed = isinstance(query, duckdb.Statement)
        statements = [query] if is_parsed else self._instance.split_script(query)
        if any(statement.named_parameters for statement in statements[:-1]):
            raise create_unsupported_error(
                "Prepared parameters are only supported for the last statement"
            )
        # As in DuckDB, the last statement that returns rows gives the script's result.
        queries = list(filter(self._returns_rows, statements)) if len(statements) > 1 else []
        executor, kept_rows = self._executor, None
        for statement in statements[:-1]:
            request = Request(statement.query)
            if not queries or statement is not queries[-1]:
                executor.run_statement(statement.type, request, variables).fetchall()
            elif statement.type == StatementType.SELECT or self._is_pivot(statement):
                self._session.check_usable()
                kept_rows = self._keep_query_rows(request, variables, is_queried)
                if self._instance.analyze(request.sql).has_nested_write:
                    executor.effect_count += not self._session.is_in_user_transaction
            else:
                kept_rows = self._keep_returned_rows(statement.type, request, variables, is_queried)
                kept_rows = kept_rows._replace(rows=kept_rows.rows.materialize())
            self._router.catalog.start_statement()
        return statements[-1] if statements else None, kept_rows

    def _keep_query_rows(
        self, request: Request, variables: Variables, is_queried: bool
    ) -> KeptRows:
        request = self._executor.resolver.resolve_names(request, variables)
        rows = self._router.evaluate(request, may_lose_tags=not is_queried).materialize()
        return KeptRows(rows, is_queried and self._router.loses_collation(request, rows))

    def _keep_returned_rows(
        self,
        statement_type: StatementType,
        request: Request,
        variables: Variables,
        is_queried: bool,
    ) -> KeptRows:
        syntax = self._instance.analyze(request.sql)
        has_returning = syntax.tokens.find_word(0, "returning") < len(syntax.tokens)
        collations = {}
        # An error of a probe after the write would misreport it.
        if is_queried and has_returning and syntax.verb in WRITE_WORDS:
            self._executor.resolver.check_target(syntax)
            collations = self._router.fetch_collations(syntax.target)
        result = self._executor.run_statement(statement_type, request, variables)
        try:
            rows = self._router.convert_to_relation(result, may_lose_tags=not is_queried)
            # A computed column may have the collation of any column.
            has_lost_collation = any(
                collations.get(name, any(collations.values())) and list_text_leaves("", column_type)
                for name, column_type in zip(rows.columns, rows.types, strict=True)
            )
            return KeptRows(rows, has_lost_collation)
        except duckdb.NotImplementedException as error:
            raise ConnectionResultLostError(
                f"the statement has taken effect, but its rows are lost: {error}"
            ) from None

    def _returns_rows(self, statement: duckdb.Statement) -> bool:
        if statement.type in (StatementType.SELECT, StatementType.CALL, StatementType.EXPLAIN):
            return True
        tokens = self._instance.analyze(statement.query).tokens
        return self._is_pivot(statement) or tokens.find_word(0, "returning") < len(tokens)

    def _is_pivot(self, statement: duckdb.Statement) -> bool:
        """Whether it is a query that DuckDB expands to several statements."""
        if statement.type != StatementType.MULTI:
            return False
        syntax = self._instance.analyze(statement.query)
        return syntax.verb in QUERY_WORDS and not syntax.target

    def _discard_result(self) -> None:
        result, self._result, self._total_row_count = self._result, None, None
        if result is self._router.local:
            self._router.local.execute("")

    def _check_open(self) -> None:
        if not self._close_session.alive:
            raise duckdb.ConnectionException("Connection Error: Connection already closed!")

    @contextlib.contextmanager
    def _guard_call(
        self,
        checks_session: bool = True,
        is_execute: bool = False,
        discards_result: bool = False,
        has_parameters: bool = False,
    ) -> Iterator[Executor]:
        """Any error fails the open transaction."""
        self._check_open()
        if discards_result:
            self._discard_result()
        self._session.start_call()
        self._executor.finish_transaction()
        self._executor.follow_time_zone()
        self._router.catalog.start_statement()
        if checks_session:
            self._session.check_usable()
        self._router.release_objects()
        effect_count = self._executor.effect_count
        try:
            with self._session.heartbeat.cover_statement():
                yield self._executor
        # A generator whose exit a signal has skipped is closed later, during any other call.
        except (duckdb.ResourceInUseException, GeneratorExit):
            raise
        except BaseException as error:
            # DuckDB's transaction survives a call that only binds, such as `table`, and a parameter
            # that cannot be converted.
            self._session.fail_transaction(
                is_execute
                and isinstance(error, REFUSAL_ERRORS)
                and is_engine_error(error)
                and (self._session.has_refused_statement or not has_parameters)
            )
            if self._executor.effect_count > effect_count:
                raise_partial_outcome(error)
            raise


def raise_partial_outcome(error: BaseException) -> None:
    """Replaces an `error` that invites a repeat of a call whose first part is stored."""
    effect = "only its first statements or rows are known to be stored"
    if isinstance(error, SessionLostError):
        cause = f"{effect}: {error.cause}"
        raise ConnectionSessionLostError(cause, is_outcome_unknown=True) from error
    if isinstance(error, FailoverError):
        raise ConnectionOutcomeUnknownError(
            f"the call has lost a transaction with its gateway, and {effect}: "
            "repeat only the statements from that transaction on"
        ) from error
    if isinstance(error, duckdb.InterruptException) and not isinstance(error, OutcomeUnknownError):
        message = f"INTERRUPT Error: Interrupted! The call has ended, and {effect}"
        raise InterruptOutcomeUnknownError(message, reason=Reason.CANCELLED) from error


def get_caller_variables() -> Variables:
    """Returns the Python variables of the code that called the current method."""
    return functools.partial(find_variable, sys._getframe(2))


def close_session(session: Session, process_id: int) -> None:
    # A forked child must not end its parent's session.
    if os.getpid() == process_id:
        session.terminate()
