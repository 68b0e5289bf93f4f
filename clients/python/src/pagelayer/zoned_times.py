"""Finds the expressions in a bound plan that DuckDB 2.0 computes wrongly outside UTC."""

import contextlib
import datetime
from collections import Counter
from collections.abc import Iterator

import duckdb

from pagelayer.positional_joins import Node
from pagelayer.tokens import Tokens

NANOSECOND_TYPE = "TIMESTAMPTZ_NS"
ZONED_TYPES = ("TIMESTAMP WITH TIME ZONE", NANOSECOND_TYPE)
COARSE_TYPES = ("TIMESTAMP_MS", "TIMESTAMP_S", "TIMESTAMP_SEC")
# The source and target of each cast that assumes UTC. The servers replace them, in
# crates/duckdb/src/zoned_nanoseconds.rs, but DuckDB's Python API cannot register a cast.
ZONELESS_CASTS = {
    *((source, NANOSECOND_TYPE) for source in ("DATE", "TIMESTAMP", *COARSE_TYPES)),
    *((NANOSECOND_TYPE, target) for target in ("TIME WITH TIME ZONE", *COARSE_TYPES)),
}
TRUNCATION_FUNCTIONS = ("date_trunc", "datetrunc")
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


def is_utc(time_zone: str) -> bool:
    return time_zone.removeprefix("Etc/") in ("GMT", "UCT", "UTC", "Universal", "Zulu")


def list_objects(value: object) -> Iterator[Node]:
    """Yields each JSON object that `value` is or contains."""
    values = [value]
    while values:
        item = values.pop()
        if isinstance(item, dict):
            yield item
            values += item.values()
        elif isinstance(item, list):
            values += item


def get_type(expression: Node) -> Node:
    return dict(expression.get("return_type") or expression.get("value", {}).get("type", {}))


def check_zoned_casts(nodes: list[Node], time_zone: str) -> None:
    """Refuses a plan with a cast that would ignore `time_zone`, also inside a nested type."""
    for node in nodes:
        # A definition's plan also has unbound casts, whose operand is a `child`.
        if node.get("type") != "OPERATOR_CAST" or "children" not in node:
            continue
        sources, targets = (
            Counter(str(item.get("id")) for item in list_objects(get_type(expression)))
            for expression in (node["children"][0], node)
        )
        for source, target in sorted(ZONELESS_CASTS):
            if sources[source] > targets[source] and targets[target] > sources[target]:
                raise duckdb.InvalidInputException(
                    f"Invalid Input Error: DuckDB would convert a {source} to {target} in UTC, "
                    f"not in the time zone {time_zone}: cast the {source} to TIMESTAMPTZ first"
                )


def list_parameter_values(sql: str, parameters: object) -> list[tuple[tuple[int, int], object]]:
    """Returns the span of each parameter marker in `sql` that has a value, with that value."""
    if isinstance(parameters, list | tuple):
        parameters = dict(enumerate(parameters, 1))
    if not isinstance(parameters, dict) or not parameters:
        return []
    values = {str(name).lower(): value for name, value in parameters.items()}
    return [(span, values[name]) for span, name in Tokens(sql).list_parameters() if name in values]


def list_truncations(expression: Node) -> list[Node]:
    """Returns the calls of `date_trunc` with a zone that the optimizer may reduce it to."""
    if get_type(expression).get("id") not in ZONED_TYPES:
        return []
    if expression.get("qname", {}).get("path", [""])[-1] in TRUNCATION_FUNCTIONS:
        return [expression]
    branches = [check["then_expr"] for check in expression.get("case_checks", [])]
    if expression.get("type") in ("OPERATOR_CAST", "OPERATOR_COALESCE"):
        branches = expression["children"]
    elif "else_expr" in expression:
        branches.append(expression["else_expr"])
    return [call for branch in branches for call in list_truncations(branch)]


def compares_truncated_column(node: Node) -> bool:
    """DuckDB turns it into a range, which is wrong at a local time that occurs twice."""
    return str(node.get("type")).startswith("COMPARE_") and any(
        item.get("type") == "BOUND_REF"
        for operand in node.get("children", [])
        for item in list_objects(list_truncations(operand))
    )


def list_zoned_constants(nodes: list[Node]) -> list[str]:
    """Returns each time with a zone that is a constant in `nodes`, for the years 1 to 9999."""
    times = []
    for node in nodes:
        data_type, value = node.get("type"), node.get("value")
        type_name = data_type.get("id") if isinstance(data_type, dict) else None
        if type_name in ZONED_TYPES and isinstance(value, int):
            microseconds = value // 1000 if type_name == NANOSECOND_TYPE else value
            with contextlib.suppress(OverflowError):
                times.append(str(EPOCH + datetime.timedelta(microseconds=microseconds)))
    return times
