"""Avoids the faults of DuckDB 2.0's planner in the statements that trigger them.

No setting avoids them for all statements at a bearable cost. So each statement is planned first.
"""

import contextlib
import itertools
import json
import re
from collections.abc import Callable
from typing import Any

import duckdb

from pagelayer.files import is_readable_once
from pagelayer.hidden_comparisons import hide_comparisons, hides_all_local_times, is_same_plan
from pagelayer.optimizers import DUCKDB_VERSION, OptimizerSwitch
from pagelayer.positional_joins import Node, check_positional_joins
from pagelayer.time_macros import (
    COMPOUND_INTERVAL_PATTERN,
    MAX_OPERATOR_DEPTH,
    OPERATOR_NAMES,
    STRPTIME_NAMES,
    check_operators,
    format_operator_macro,
    format_strptime_macro,
    is_zoned_format_list,
    may_misorder_interval,
)
from pagelayer.tokens import Tokens, quote_literal
from pagelayer.zoned_times import (
    NANOSECOND_TYPE,
    ZONED_TYPES,
    check_zoned_casts,
    compares_truncated_column,
    is_utc,
    list_parameter_values,
    list_zoned_constants,
)

HAS_PLANNER_FAULTS = DUCKDB_VERSION >= (2, 0)
# They stay allowed under `lock_configuration`.
WORKAROUND_SETTINGS = ["disabled_optimizers", "nested_loop_join_threshold"]
PLANNED_STATEMENT_TYPES = {
    *("CALL", "COPY", "CREATE", "DELETE", "EXECUTE", "INSERT", "MERGE_INTO", "MULTI", "SELECT"),
    "UPDATE",
}
QUERY_STATEMENT_TYPES = ("CALL", "EXPLAIN", "SELECT")
# A statement that DuckDB expands to several is a query unless it has one of them.
WRITE_VERBS = ("alter", "copy", "create", "delete", "insert", "merge", "set", "update")
PREPARED_SQL_QUERY = """SELECT statement FROM system.main.duckdb_prepared_statements()
    WHERE system.main.lower(name) = ?"""
# It has no effect, but makes DuckDB run the statement before it to its end, and store the rows.
NO_OP_SQL = "DEALLOCATE __pagelayer_no_op"
PLAN_QUERY = """SELECT system.main.current_setting('TimeZone'), system.main.json_serialize_plan(
    ?::VARCHAR, skip_null := true, skip_empty := true, skip_default := true)"""
OPTIMIZED_PLAN_QUERY = "SELECT system.main.json_serialize_plan(?::VARCHAR, optimize := true)"

# Each can move a filter into a scan.
PUSHDOWN_OPTIMIZERS = [
    *("cte_filter_pusher", "filter_pushdown", "partitioned_execution", "statistics_propagation"),
    # Without them, its join with a long IN list would leave a join in WHERE a cross product.
    "in_clause",
]
# How long a check waits for other threads to restore them. Then it takes the workaround unchecked.
PUSHDOWN_TIMEOUT_SECONDS = 1
SCAN_BOUND_PATTERN = re.compile(
    rf"optional: \(.*? [<>]= '([^']*)'::({'|'.join(ZONED_TYPES)})\)", re.DOTALL
)
# The margins of a scan's bound assume a constant UTC offset from a day before it to a second after.
OFFSET_CHANGE_QUERY = """
    SELECT 1 FROM (SELECT system.main.epoch_us(system.main.unnest(?::TIMESTAMPTZ[]))) bounds(bound)
    WHERE try(system.main.timezone(system.main.make_timestamptz(bound - 86400000000))
        <> system.main.timezone(system.main.make_timestamptz(bound + 1000000)))
"""
TIME_LITERAL_PATTERN = re.compile(r"'(\d{4}-\d\d-\d\d[^']*)'")
# A wrong range ends near a change of the offset, or one part after a repeated midnight.
NEAR_OFFSET_CHANGE_QUERY = """
    SELECT 1 FROM (SELECT TRY_CAST(system.main.unnest(?::VARCHAR[]) AS TIMESTAMPTZ)) bounds(bound),
        (VALUES ('1 day'), ('1 week'), ('1 month'), ('3 months'), ('1 year')) parts(part)
    WHERE try(system.main.timezone(bound - INTERVAL 3 HOUR)
            <> system.main.timezone(bound + INTERVAL 3 HOUR))
        OR try(system.main.date_trunc('day', bound - part::INTERVAL - INTERVAL 1 MICROSECOND)
            = bound - part::INTERVAL)
"""
# The argument of these functions can be any query or name.
COMPUTED_SOURCE_PATTERN = re.compile(r'\bquery(_table)?"?\s*\(')
INEQUALITY_PATTERN = re.compile(r" [<>]=? ")
# Whether a statement, a view or a macro matches a pattern.
TEXT_MATCH_QUERY = """
    FROM (SELECT ?::VARCHAR
        UNION ALL SELECT sql FROM system.main.duckdb_views() WHERE NOT internal
        UNION ALL SELECT macro_definition FROM system.main.duckdb_functions() WHERE NOT internal
    ) texts(text) WHERE system.main.regexp_matches(text, ?::VARCHAR) LIMIT 1
"""
# What a name in a statement can stand for. A table's definition has its generated columns.
DEFINITIONS_QUERY = """
    SELECT view_name, sql FROM system.main.duckdb_views() WHERE NOT internal
    UNION ALL SELECT function_name, macro_definition FROM system.main.duckdb_functions()
        WHERE NOT internal AND macro_definition IS NOT NULL
    UNION ALL SELECT type_name, logical_type FROM system.main.duckdb_types() WHERE NOT internal
    UNION ALL SELECT table_name, sql FROM system.main.duckdb_tables()
        WHERE system.main.contains(sql, 'GENERATED')
    UNION ALL SELECT name, statement FROM system.main.duckdb_prepared_statements()
"""
ZONED_NANOSECOND_COLUMNS_QUERY = """SELECT table_name, column_name FROM system.main.duckdb_columns()
    WHERE system.main.contains(data_type, 'TIMESTAMPTZ_NS')"""
# The words of which a cast to a date or to a time without a zone needs one.
TIME_CAST_PATTERN = re.compile(r"\b(date|datetime|timestamp(_\w+)?|timestamptz_ns|cast_to_type)\b")
ROW_NUMBER_PATTERN = re.compile("row_number")
TRUNCATION_PATTERN = re.compile("date_?trunc")

DATE_PART_NAMES = ("date_part", "datepart")
# The aggregate returns its only input, without statistics.
CREATE_DATE_PART_SQL = """
    CREATE OR REPLACE TEMP MACRO date_part(part, ts) AS system.main.date_part(part,
        CASE WHEN system.main.typeof(ts) = 'TIMESTAMP_NS'
        THEN system.main.list_aggregate(system.main.list_value(ts), 'any_value') ELSE ts END);
    CREATE OR REPLACE TEMP MACRO datepart(part, ts) AS temp.main.date_part(part, ts)
"""
DROP_DATE_PART_SQL = (
    "DROP MACRO IF EXISTS temp.main.datepart; DROP MACRO IF EXISTS temp.main.date_part"
)
QUALIFIED_DATE_PART_QUERY = """
    FROM (SELECT ?::VARCHAR
        UNION ALL SELECT sql FROM system.main.duckdb_views() WHERE NOT internal
        UNION ALL SELECT sql FROM system.main.duckdb_tables()
    ) texts(text) WHERE system.main.regexp_matches(text, '(?i)system[^(]*date_?part') LIMIT 1
"""
NANOSECOND_TABLE_QUERY = (
    "FROM system.main.duckdb_tables() WHERE system.main.contains(sql, 'TIMESTAMP_NS') LIMIT 1"
)


class StatementExecutor:
    """Runs statements on one connection, whose instance has `optimizer_switch`."""

    def __init__(
        self, connection: duckdb.DuckDBPyConnection, optimizer_switch: OptimizerSwitch
    ) -> None:
        self._connection, self._optimizer_switch = connection, optimizer_switch
        # They would close the result, so they run before the next statement.
        self._reset_statements: list[str] = []

    def execute(self, script: Any, parameters: object = None) -> duckdb.DuckDBPyConnection:
        """As in DuckDB, `parameters` belong to the last statement."""
        if not HAS_PLANNER_FAULTS:
            return self._connection.execute(script, parameters)
        is_text = isinstance(script, str)
        statements = self._connection.extract_statements(script) if is_text else [script]
        if not statements or not isinstance(statements[0], duckdb.Statement):
            return self._connection.execute(script, parameters)
        last_sql = statements[-1].query
        if parameters is not None and "window" in last_sql.lower():
            [statements[-1]] = self._connection.extract_statements(number_parameters(last_sql))
        # It ends an unfinished result, beside which `connection.sql` would fail.
        with contextlib.suppress(duckdb.TransactionException):
            self._connection.execute(NO_OP_SQL)
        # As in DuckDB, the script's result is the last one that has rows.
        has_rows = False
        for index, statement in enumerate(statements):
            is_last = index == len(statements) - 1
            returns_rows = len(statements) > 1 and self._returns_rows(statement)
            if statement.type.name == "PRAGMA" and (has_rows or not is_last):
                # Only its execution shows whether it has rows, and then it has no effect.
                relation = self._connection.sql(statement)
                if relation is None or relation.columns == ["Success"]:
                    continue
                returns_rows = True
            values = parameters if is_last else None
            self._reset_workarounds()
            with contextlib.ExitStack() as stack:
                statement = self._apply_workarounds(stack, statement, values)
                if has_rows and not returns_rows:
                    self._fetch_rows(statement, values)
                elif is_last:
                    self._connection.execute(statement, values)
                else:
                    self._connection.execute(f"{statement.query}\n;{NO_OP_SQL}")
            has_rows |= returns_rows
        return self._connection

    def _returns_rows(self, statement: duckdb.Statement) -> bool:
        type_name, tokens = statement.type.name, Tokens(statement.query)
        if type_name == "EXECUTE":
            rows = self._fetch_rows(PREPARED_SQL_QUERY, [tokens.get_word(1).strip('"')])
            return any(
                self._returns_rows(*self._connection.extract_statements(*row)) for row in rows
            )
        words = {token.word for token in tokens.items if token.depth == 0}
        if type_name == "COPY":
            return any(token.word in ("return_files", "return_stats") for token in tokens.items)
        is_pivot = type_name == "MULTI" and words.isdisjoint(WRITE_VERBS)
        return type_name in QUERY_STATEMENT_TYPES or is_pivot or "returning" in words

    def _fetch_rows(
        self, sql: str | duckdb.Statement, parameters: object = None
    ) -> list[tuple[Any, ...]]:
        """Unlike `connection.execute`, it keeps the stored result of an earlier statement."""
        relation = self._connection.sql(sql, params=parameters)
        return [] if relation is None else relation.fetchall()

    def _reset_workarounds(self) -> None:
        # A reset fails in an aborted transaction. A workaround that stays changes no result.
        with contextlib.suppress(duckdb.TransactionException):
            while self._reset_statements:
                self._fetch_rows(self._reset_statements[-1])
                self._reset_statements.pop()

    def _apply_workarounds(
        self, stack: contextlib.ExitStack, statement: duckdb.Statement, parameters: object
    ) -> duckdb.Statement:
        """Returns the statement to run. Without a plan, it gets each workaround that may apply."""
        if not (sql := get_planned_sql(statement)):
            return statement
        can_plan = not names_pipe(sql, parameters)
        time_zone, nodes = self._list_bound_nodes(sql if can_plan else "")
        literal_sql, literal_nodes = sql, nodes
        # A plan lacks the values of parameters and their casts, and without them there may be none.
        has_values = isinstance(parameters, list | tuple | dict) and bool(parameters)
        if can_plan and has_values and (nodes is None or any(map(may_depend_on_parameter, nodes))):
            literal_sql = self._inline_parameters(sql, parameters, max_item_count=1)
            literal_nodes = self._list_bound_nodes(literal_sql)[1] or nodes
        must_disable_pushdown = must_disable_rewriter = False
        if not is_utc(time_zone):
            self._check_zoned_casts(sql, parameters, literal_nodes, time_zone, can_plan)
            must_disable_rewriter = self._may_have_wrong_range(sql, parameters, nodes, can_plan)
        if self._may_extract_from_nanoseconds(nodes):
            must_disable_pushdown = not self._try_date_part_macro(sql, has_plan=nodes is not None)
        may_cast = not is_utc(time_zone) and (nodes is None or any(map(is_zoned_cast, nodes)))
        if may_cast and not can_plan:
            must_disable_pushdown |= self._may_reach_text(sql, TIME_CAST_PATTERN)
        elif may_cast and self._may_have_wrong_bound(sql, parameters):
            if replacement := self._create_replacement(statement, parameters):
                statement, sql = replacement, replacement.query
            else:
                must_disable_pushdown = True
        if (
            is_joined_row_number(literal_nodes)
            if literal_nodes
            else self._may_reach_text(sql, ROW_NUMBER_PATTERN)
        ):
            stack.enter_context(self._optimizer_switch.disable(["top_n_window_elimination"]))
        if must_disable_rewriter:
            stack.enter_context(self._optimizer_switch.disable(["expression_rewriter"]))
        if must_disable_pushdown:
            stack.enter_context(self._optimizer_switch.disable(PUSHDOWN_OPTIMIZERS))
        operators: list[Node] | None = []
        if nodes is None or any(node.get("join_type") in ("SEMI", "ANTI") for node in nodes):
            operators = self._list_operators(sql, parameters) if can_plan else None
        check_positional_joins(nodes, operators or [])
        self._replace_time_functions(literal_sql, literal_nodes)
        if self._may_have_complex_semi_join(sql, operators):
            query = "SELECT system.main.current_setting('nested_loop_join_threshold')"
            [(threshold,)] = self._fetch_rows(query)
            self._reset_statements.append(f"SET SESSION nested_loop_join_threshold = {threshold}")
            self._fetch_rows(f"SET SESSION nested_loop_join_threshold = {2**63 - 1}")
        return statement

    def _create_replacement(
        self, statement: duckdb.Statement, parameters: object
    ) -> duckdb.Statement | None:
        """Returns `statement` without a wrong scan bound, if that changes nothing else.

        Without filter pushdown, a join in WHERE beside a subquery would be a cross product.
        """
        sql = statement.query
        if "returning" in sql.lower() or not (nodes := self._list_bound_nodes(sql)[1]):
            return None
        hidden_sql = hide_comparisons(sql, nodes)
        hidden_nodes = self._list_bound_nodes(hidden_sql)[1]
        if not hidden_nodes or not is_same_plan(nodes[-1], hidden_nodes[-1]):
            return None
        if self._may_have_wrong_bound(hidden_sql, parameters, hidden_nodes[-1]):
            return None
        if statement.type.name == "SELECT":
            # A query's plan lacks the column names that DuckDB derives from the text.
            expected_columns = self._describe_query(sql, parameters)
            if (
                not expected_columns
                or self._describe_query(hidden_sql, parameters) != expected_columns
            ):
                return None
        return self._connection.extract_statements(hidden_sql)[0]

    def _describe_query(self, sql: str, parameters: object) -> list[tuple[Any, ...]] | None:
        return self._try_fetch_rows(f"DESCRIBE\n{sql}", parameters)

    def _try_fetch_rows(self, sql: str, parameters: object) -> list[tuple[Any, ...]] | None:
        """Returns None for an error that the checked statement reports under its own text."""
        try:
            return self._fetch_rows(sql, parameters)
        except (duckdb.BinderException, duckdb.CatalogException, duckdb.ParserException) as error:
            try:
                self._fetch_rows("SELECT 1")
            except duckdb.TransactionException:
                # The error has aborted the transaction, so the statement could not report it.
                raise error from None
            return None

    def _may_reach_text(self, sql: str, pattern: re.Pattern[str]) -> bool:
        """Whether `sql`, or a definition that it may use, matches `pattern` in lowercase."""
        texts = self._list_reached_texts(sql)
        return any(pattern.search(text) or COMPUTED_SOURCE_PATTERN.search(text) for text in texts)

    def _list_reached_texts(self, sql: str) -> list[str]:
        """Returns `sql` and the definitions that it may use, in lowercase."""
        definitions = self._fetch_rows(DEFINITIONS_QUERY)
        texts = [sql.lower()]
        for text in texts:
            # A name with a quote is escaped in `text`.
            flags = [re.split("['\"]", name.lower())[0] in text for name, _ in definitions]
            texts += [body.lower() for _, body in itertools.compress(definitions, flags)]
            definitions = [item for item, flag in zip(definitions, flags, strict=True) if not flag]
        return texts

    def _list_bound_nodes(self, sql: str) -> tuple[str, list[Node] | None]:
        """Returns the time zone, and each object in the unoptimized plan, if DuckDB gives one."""
        [(time_zone, text)] = self._fetch_rows(PLAN_QUERY, [sql])
        nodes = list_nodes(text)
        return time_zone, nodes if sql and nodes and nodes[-1].get("error") is False else None

    def _list_operators(self, sql: str, parameters: object) -> list[Node] | None:
        """Returns each object in the physical plan, if DuckDB gives one."""
        rows = self._try_fetch_rows(f"EXPLAIN (FORMAT JSON)\n{sql}", parameters) or []
        return [node for _, text in rows for node in list_nodes(text)] or None

    def _may_extract_from_nanoseconds(self, nodes: list[Node] | None) -> bool:
        if nodes is None:
            return bool(self._fetch_rows(NANOSECOND_TABLE_QUERY))
        return any(map(is_nanosecond_part, nodes))

    def _may_have_complex_semi_join(self, sql: str, operators: list[Node] | None) -> bool:
        if operators is None:
            return bool(self._fetch_rows(TEXT_MATCH_QUERY, [sql, r"(?i)\b(semi|anti)\b"]))
        return any(map(is_complex_semi_join, operators))

    def _try_date_part_macro(self, sql: str, has_plan: bool) -> bool:
        """Returns whether each call of DuckDB's `date_part` in `sql` now resolves to the macro."""
        # It would hide a user's macro. DuckDB does not plan to drop its own function.
        if any(self._list_bound_nodes(f"DROP MACRO {name}")[1] for name in DATE_PART_NAMES):
            return False
        self._reset_statements.append(DROP_DATE_PART_SQL)
        self._fetch_rows(CREATE_DATE_PART_SQL)
        if has_plan and (nodes := self._list_bound_nodes(sql)[1]):
            return not any(map(is_unprotected_nanosecond_part, nodes))
        return not self._fetch_rows(QUALIFIED_DATE_PART_QUERY, [sql])

    def _check_zoned_casts(
        self, sql: str, parameters: object, nodes: list[Node] | None, time_zone: str, can_plan: bool
    ) -> None:
        check_zoned_casts(nodes or [], time_zone)
        if nodes is None and (column := self._find_zoned_nanoseconds(sql)):
            if can_plan and "pivot" not in sql.lower():
                # It raises the error of an invalid statement.
                self._fetch_rows(f"EXPLAIN\n{sql}", parameters)
            raise duckdb.InvalidInputException(
                f"Invalid Input Error: DuckDB gives no plan that shows whether it would convert "
                f"{column} in UTC, not in the time zone {time_zone}: cast it to TIMESTAMPTZ first, "
                "in a temporary table, or use no PIVOT without IN, pipe, DataFrame or EXECUTE"
            )

    def _find_zoned_nanoseconds(self, sql: str) -> str | None:
        """Describes a value of the type TIMESTAMPTZ_NS that `sql` may name."""
        columns = self._fetch_rows(ZONED_NANOSECOND_COLUMNS_QUERY)
        texts = self._list_reached_texts(sql) if columns else [sql.lower()]
        for table, column in columns:
            patterns = [rf"(?<!\w){re.escape(name.lower())}(?!\w)" for name in (table, column)]
            if all(any(re.search(pattern, text) for text in texts) for pattern in patterns):
                return f"the TIMESTAMPTZ_NS column {table}.{column}"
        return "a TIMESTAMPTZ_NS" if any("timestamptz_ns" in text for text in texts) else None

    def _replace_time_functions(self, sql: str, nodes: list[Node] | None) -> None:
        if any(map(is_zoned_format_list, nodes)) if nodes else "strptime" in sql.lower():
            self._add_macros(STRPTIME_NAMES, format_strptime_macro)
        if COMPOUND_INTERVAL_PATTERN.search(sql) or any(map(may_misorder_interval, nodes or [])):
            # Without a plan, all operators count as one chain.
            words = [token.word for token in Tokens(sql).items]
            if nodes:
                check_operators(nodes)
            if nodes or sum(map(words.count, OPERATOR_NAMES)) <= MAX_OPERATOR_DEPTH:
                self._add_macros(OPERATOR_NAMES, format_operator_macro)

    def _add_macros(self, names: tuple[str, ...], format_macro: Callable[[str], str]) -> None:
        # It would hide a user's macro. DuckDB does not plan to drop its own function.
        if not any(self._list_bound_nodes(f'DROP MACRO "{name}"')[1] for name in names):
            for name in names:
                self._reset_statements.append(f'DROP MACRO IF EXISTS temp.main."{name}"')
                self._fetch_rows(f'CREATE TEMP MACRO "{name}"{format_macro(name)}')

    def _may_have_wrong_range(
        self, sql: str, parameters: object, nodes: list[Node] | None, can_plan: bool
    ) -> bool:
        """For a comparison of `date_trunc(part, column)`, DuckDB uses a range of the column.

        The workaround costs all connections their rewrites, so it needs a time near a change.
        """
        if nodes is None and not self._may_reach_text(sql, TRUNCATION_PATTERN):
            return False
        if nodes is not None and not any(map(compares_truncated_column, nodes)):
            return False
        literal_sql = self._inline_parameters(sql, parameters)
        if nodes is None and can_plan:
            nodes = self._list_bound_nodes(literal_sql)[1]
            if nodes is not None and not any(map(compares_truncated_column, nodes)):
                return False

        def list_times() -> list[str]:
            # With statistics, the wrong range can remove the comparison from the plan.
            with self._optimizer_switch.disable(["statistics_propagation"]):
                return self._list_range_times(sql, parameters, literal_sql)

        times: list[str] | None = TIME_LITERAL_PATTERN.findall(literal_sql)
        if can_plan:
            times = self._optimizer_switch.run_with_rule(
                "expression_rewriter", list_times, PUSHDOWN_TIMEOUT_SECONDS
            )
        return times is None or bool(times and self._fetch_rows(NEAR_OFFSET_CHANGE_QUERY, [times]))

    def _list_range_times(self, sql: str, parameters: object, literal_sql: str) -> list[str]:
        """Returns the times in the optimized plan, which include the ends of each range.

        If that plan is missing or has lost a filter, it adds those that DuckDB shows as text.
        """
        [(text,)] = self._fetch_rows(OPTIMIZED_PLAN_QUERY, [literal_sql])
        nodes = list_nodes(text)
        times = list_zoned_constants(nodes)
        has_plan = nodes and nodes[-1].get("error") is False
        if not has_plan or any(node.get("type") == "LOGICAL_EMPTY_RESULT" for node in nodes):
            operators = self._list_operators(sql, parameters) or []
            texts = [literal_sql, *list_texts([list(node.values()) for node in operators])]
            times += [time for text in texts for time in TIME_LITERAL_PATTERN.findall(text)]
        return times

    def _inline_parameters(
        self, sql: str, parameters: object, max_item_count: int | None = None
    ) -> str:
        """Returns `sql` with a constant for each parameter, to be planned but never executed."""
        replacements = []
        for span, value in list_parameter_values(sql, parameters):
            if isinstance(value, list):
                value = value[:max_item_count]
            if isinstance(value, str):
                literal = quote_literal(value)
            elif isinstance(value, int | None):
                literal = "NULL" if value is None else str(value)
            else:
                query = "SELECT system.main.typeof($1), $1::VARCHAR"
                [(type_name, text)] = self._fetch_rows(query, [value])
                literal = "NULL" if text is None else f"CAST({quote_literal(text)} AS {type_name})"
            replacements.append((span, f" ({literal}) "))
        return Tokens(sql).replace_spans(replacements)

    def _list_operators_with_bounds(self, sql: str, parameters: object) -> list[Node] | None:
        """As `_list_operators`, with the rules that derive bounds."""

        def list_operators() -> list[Node] | None:
            # With statistics, the wrong bound can remove the scan from the plan.
            with self._optimizer_switch.disable(["statistics_propagation"]):
                return self._list_operators(sql, parameters)

        # While another thread's statement runs without either rule, a plan can lack a bound.
        run_with_rule, timeout = self._optimizer_switch.run_with_rule, PUSHDOWN_TIMEOUT_SECONDS
        return run_with_rule(
            "expression_rewriter",
            lambda: run_with_rule("filter_pushdown", list_operators, timeout),
            timeout,
        )

    def _may_have_wrong_bound(self, sql: str, parameters: object, plan: Node | None = None) -> bool:
        """For a filter on a cast of a column, a scan skips what is outside the converted bound.

        The bound `plan` decides if there is no physical one, as while another thread lacks a rule.
        """
        operators = self._list_operators_with_bounds(sql, parameters)
        if operators is None:
            return plan is None or not hides_all_local_times(plan)
        filters = [text for node in operators for text in list_texts(node.get("Filters"))]
        bounds = [bound for text in filters for bound in SCAN_BOUND_PATTERN.findall(text)]
        # The conversion to TIMESTAMPTZ_NS ignores the time zone.
        if any(type_name == "TIMESTAMPTZ_NS" for _, type_name in bounds):
            return True
        times = [time for time, _ in bounds]
        return bool(times and self._fetch_rows(OFFSET_CHANGE_QUERY, [times]))


def number_parameters(sql: str) -> str:
    """DuckDB would number each `?` of a WINDOW clause before those of the earlier clauses."""
    tokens = Tokens(sql)
    return tokens.replace_spans(
        ((start, end), f" ${name} ")
        for (start, end), name in tokens.list_parameters()
        if tokens.source[start:end] == b"?"
    )


def get_planned_sql(statement: duckdb.Statement) -> str:
    """Returns the SQL that `statement` optimizes and runs, or an empty string if there is none."""
    sql, type_name = statement.query, statement.type.name
    if type_name == "EXPLAIN":
        tokens = Tokens(sql)
        start = tokens.skip_group(tokens.skip_words(1, "analyse", "analyze"))
        if not any(token.word in ("analyse", "analyze") for token in tokens.items[:start]):
            return ""
        # Parentheses without a statement after them enclose a query, which has no effect.
        return tokens.get_text(start)
    sets_variable = type_name == "SET" and "variable" in sql.lower()
    return sql if type_name in PLANNED_STATEMENT_TYPES or sets_variable else ""


def names_pipe(sql: str, parameters: object) -> bool:
    """Each bind of a file's scan reads a sample, which the later scan of a pipe would lack."""
    values = list(parameters.values()) if isinstance(parameters, dict) else parameters
    tokens = Tokens(sql)
    # No bind opens the target of a COPY.
    target_index = tokens.find_word(0, "to") + 1 if tokens.get_word(0) == "copy" else None
    paths = [
        token.text.strip("'\"")
        for index, token in enumerate(tokens.items)
        if token.text[0] in "'\"" and index != target_index
    ]
    return any(map(is_readable_once, paths + list_texts(values)))


def list_texts(value: object) -> list[str]:
    """Returns the strings that `value` is or contains."""
    if isinstance(value, list | tuple):
        return [text for item in value for text in list_texts(item)]
    return [value] if isinstance(value, str) else []


def list_nodes(json_text: str) -> list[Node]:
    """Returns each object after those that it contains, or none if they are nested too deeply."""
    nodes: list[Node] = []

    def add_node(node: Node) -> Node:
        nodes.append(node)
        return node

    try:
        # DuckDB writes a NaN constant as NAN. Inside a string, these quotes would be escaped.
        json.loads(json_text.replace('"value":NAN', '"value":NaN'), object_hook=add_node)
    except RecursionError:
        return []
    return nodes


def get_type_name(expression: Node) -> str:
    return str(expression.get("return_type", {}).get("id"))


def is_zoned_cast(node: Node) -> bool:
    return (
        node.get("type") == "OPERATOR_CAST"
        and get_type_name(node).startswith(("DATE", "TIMESTAMP"))
        and any(get_type_name(child) in ZONED_TYPES for child in node.get("children", []))
    )


def is_nanosecond_part(node: Node) -> bool:
    """Binding removes a constant part from the arguments, and renames the function after it."""
    if node.get("positional_arguments") != 2 or not (children := node.get("children")):
        return False
    is_date_part = len(children) == 1 or node["qname"]["path"][-1] in DATE_PART_NAMES
    return is_date_part and get_type_name(children[-1]) == "TIMESTAMP_NS"


def is_unprotected_nanosecond_part(node: Node) -> bool:
    """False for the call in the macro of `CREATE_DATE_PART_SQL`."""
    if not is_nanosecond_part(node):
        return False
    value = node["children"][-1].get("case_checks", [{}])[0].get("then_expr", {})
    return bool(value.get("qname", {}).get("path") != ["system", "main", "list_aggregate"])


def may_depend_on_parameter(node: Node) -> bool:
    return node.get("id") == NANOSECOND_TYPE or may_misorder_interval(node)


def is_joined_row_number(nodes: list[Node]) -> bool:
    """The rule for a filter on it can return the join key for another column."""
    types = {str(node.get("type")) for node in nodes}
    return "WINDOW_ROW_NUMBER" in types and any(
        name.endswith(("_JOIN", "_CROSS_PRODUCT")) for name in types
    )


def is_complex_semi_join(details: Node) -> bool:
    """As an IEJoin, it loses NULLs and rows. Another estimate of its inputs could make it one."""
    conditions = list_texts(details.get("Conditions"))
    return (
        str(details.get("Join Type")).endswith(("SEMI", "ANTI"))
        and len(conditions) > 2
        and len(INEQUALITY_PATTERN.findall(" ".join(conditions))) >= 2
    )
