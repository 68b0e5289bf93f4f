"""Avoids the faults of DuckDB 2.0's planner in the statements that trigger them.

No setting avoids them for all statements at a bearable cost. So each statement is planned first.
"""

import contextlib
import json
import re
from typing import Any

import duckdb

from pagelayer.dbapi.pipes import is_readable_once
from pagelayer.dbapi.tokens import Tokens
from pagelayer.optimizers import DUCKDB_VERSION, OptimizerSwitch
from pagelayer.positional_joins import Node, check_positional_joins

HAS_PLANNER_FAULTS = DUCKDB_VERSION >= (2, 0)
# They stay allowed under `lock_configuration`.
WORKAROUND_SETTINGS = ["disabled_optimizers", "nested_loop_join_threshold"]
PLANNED_STATEMENT_TYPES = {
    *("COPY", "CREATE", "DELETE", "EXECUTE", "INSERT", "MERGE_INTO", "MULTI", "SELECT", "UPDATE"),
}
RETURN_PATTERN = re.compile(r"\breturn(ing|_files|_stats)\b", re.IGNORECASE)
PLAN_QUERY = """SELECT system.main.current_setting('TimeZone'), system.main.json_serialize_plan(
    ?::VARCHAR, skip_null := true, skip_empty := true, skip_default := true)"""

# Each can move a filter into a scan.
PUSHDOWN_OPTIMIZERS = [
    *("cte_filter_pusher", "filter_pushdown", "partitioned_execution", "statistics_propagation"),
    # Without them, its join with a long IN list would leave a join in WHERE a cross product.
    "in_clause",
]
ZONED_TYPES = ("TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS")
SCAN_BOUND_PATTERN = re.compile(
    rf"optional: \(.*? [<>]= '([^']*)'::({'|'.join(ZONED_TYPES)})\)", re.DOTALL
)
# The margins of a scan's bound assume a constant UTC offset from a day before it to a second after.
OFFSET_CHANGE_QUERY = """
    SELECT 1 FROM (SELECT system.main.epoch_us(system.main.unnest(?::TIMESTAMPTZ[]))) bounds(bound)
    WHERE try(system.main.timezone(system.main.make_timestamptz(bound - 86400000000))
        <> system.main.timezone(system.main.make_timestamptz(bound + 1000000)))
"""
INEQUALITY_PATTERN = re.compile(r" [<>]=? ")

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
        result_index = find_result_index(statements)
        for statement in statements[:result_index]:
            if statement.type.name in ("CALL", "SELECT"):
                # Its rows are discarded. Only a later statement makes DuckDB run it to its end.
                self._connection.execute(f"{statement.query}\n;SELECT 1")
            else:
                self._execute_statements([statement], None)
        last_sql = statements[-1].query
        if parameters is not None and "window" in last_sql.lower():
            [statements[-1]] = self._connection.extract_statements(number_parameters(last_sql))
        return self._execute_statements(statements[result_index:], parameters)

    def _execute_statements(
        self, statements: list[duckdb.Statement], parameters: object
    ) -> duckdb.DuckDBPyConnection:
        """Runs them in one call, since another call would close the result of the first."""
        # A reset fails in an aborted transaction. A workaround that stays changes no result.
        with contextlib.suppress(duckdb.TransactionException):
            while self._reset_statements:
                self._connection.execute(self._reset_statements[-1])
                self._reset_statements.pop()
        with contextlib.ExitStack() as stack:
            for index, statement in enumerate(statements):
                values = parameters if index == len(statements) - 1 else None
                # A later statement may name a table that does not exist yet.
                if can_plan_again(statement, values) and (
                    index == 0 or self._list_bound_nodes(statement.query)[1]
                ):
                    self._apply_workarounds(stack, statement.query, values)
            if len(statements) == 1:
                return self._connection.execute(statements[0], parameters)
            script = "\n;".join(statement.query for statement in statements)
            return self._connection.execute(script, parameters)

    def _apply_workarounds(self, stack: contextlib.ExitStack, sql: str, parameters: object) -> None:
        time_zone, nodes = self._list_bound_nodes(sql)
        if self._may_extract_from_nanoseconds(nodes) and not self._has_date_part_macro():
            self._reset_statements.append(DROP_DATE_PART_SQL)
            self._connection.execute(CREATE_DATE_PART_SQL)
        may_cast = time_zone != "UTC" and (nodes is None or any(map(is_zoned_cast, nodes)))
        if may_cast and self._has_wrong_scan_bound(sql, parameters):
            stack.enter_context(self._optimizer_switch.disable(PUSHDOWN_OPTIMIZERS))
        operators = []
        if nodes is None or any(node.get("join_type") in ("SEMI", "ANTI") for node in nodes):
            operators = self._list_operators(sql, parameters)
        check_positional_joins(nodes, operators)
        if any(map(is_complex_semi_join, operators)):
            query = "SELECT system.main.current_setting('nested_loop_join_threshold')"
            [(threshold,)] = self._connection.execute(query).fetchall()
            self._reset_statements.append(f"SET SESSION nested_loop_join_threshold = {threshold}")
            self._connection.execute(f"SET SESSION nested_loop_join_threshold = {2**63 - 1}")

    def _list_bound_nodes(self, sql: str) -> tuple[str, list[Node] | None]:
        """Returns the time zone, and each object in the unoptimized plan, if DuckDB gives one."""
        [(time_zone, text)] = self._connection.execute(PLAN_QUERY, [sql]).fetchall()
        nodes = list_nodes(text)
        return time_zone, nodes if nodes and nodes[-1].get("error") is False else None

    def _list_operators(self, sql: str, parameters: object) -> list[Node]:
        try:
            result = self._connection.execute(f"EXPLAIN (FORMAT JSON)\n{sql}", parameters)
        except (duckdb.BinderException, duckdb.CatalogException, duckdb.ParserException):
            # The statement reports it under its own text.
            return []
        return [node for _, text in result.fetchall() for node in list_nodes(text)]

    def _may_extract_from_nanoseconds(self, nodes: list[Node] | None) -> bool:
        if nodes is None:
            return bool(self._connection.execute(NANOSECOND_TABLE_QUERY).fetchall())
        return any(map(is_nanosecond_part, nodes))

    def _has_date_part_macro(self) -> bool:
        """The workaround would hide it. DuckDB does not plan to drop its own function."""
        return any(self._list_bound_nodes(f"DROP MACRO {name}")[1] for name in DATE_PART_NAMES)

    def _has_wrong_scan_bound(self, sql: str, parameters: object) -> bool:
        """For a filter on a cast of a column, a scan skips what is outside the converted bound."""
        # With statistics, the wrong bound can remove the scan from the plan.
        with self._optimizer_switch.disable(["statistics_propagation"]):
            operators = self._list_operators(sql, parameters)
        filters = [text for node in operators for text in list_texts(node.get("Filters"))]
        bounds = [bound for text in filters for bound in SCAN_BOUND_PATTERN.findall(text)]
        # The conversion to TIMESTAMPTZ_NS ignores the time zone.
        if any(type_name == "TIMESTAMPTZ_NS" for _, type_name in bounds):
            return True
        times = [time for time, _ in bounds]
        return bool(times and self._connection.execute(OFFSET_CHANGE_QUERY, [times]).fetchall())


def number_parameters(sql: str) -> str:
    """DuckDB would number each `?` of a WINDOW clause before those of the earlier clauses."""
    tokens = Tokens(sql)
    return tokens.replace_spans(
        ((start, end), f" ${name} ")
        for (start, end), name in tokens.list_parameters()
        if tokens.source[start:end] == b"?"
    )


def find_result_index(statements: list[duckdb.Statement]) -> int:
    """DuckDB returns the last result that has rows. No statement before this index gives it."""
    first_possible_index = len(statements) - 1
    for index, statement in reversed(list(enumerate(statements))):
        type_name = statement.type.name
        if type_name in ("CALL", "EXPLAIN", "SELECT"):
            return index
        if type_name in ("EXECUTE", "MULTI", "PRAGMA") or RETURN_PATTERN.search(statement.query):
            first_possible_index = index
    return first_possible_index


def can_plan_again(statement: duckdb.Statement, parameters: object) -> bool:
    """Each bind of a file's scan reads a sample, which the later scan of a pipe would lack."""
    sql, type_name = statement.query, statement.type.name
    if type_name not in PLANNED_STATEMENT_TYPES and not (
        type_name == "SET" and "variable" in sql.lower()
    ):
        return False
    values = list(parameters.values()) if isinstance(parameters, dict) else parameters
    paths = [token.text.strip("'\"") for token in Tokens(sql).items if token.text[0] in "'\""]
    return bool(sql) and not any(map(is_readable_once, paths + list_texts(values)))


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
        json.loads(json_text, object_hook=add_node)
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


def is_complex_semi_join(details: Node) -> bool:
    """As an IEJoin, it loses NULLs and rows. Another estimate of its inputs could make it one."""
    conditions = list_texts(details.get("Conditions"))
    return (
        str(details.get("Join Type")).endswith(("SEMI", "ANTI"))
        and len(conditions) > 2
        and len(INEQUALITY_PATTERN.findall(" ".join(conditions))) >= 2
    )
