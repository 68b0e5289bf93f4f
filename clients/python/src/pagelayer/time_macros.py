"""Temporary macros for the functions that DuckDB 2.0 computes wrongly for a time with a zone.

The servers have the same in crates/engine/src/guard/planner_faults/time_functions.rs.
"""

import re

import duckdb

from pagelayer.positional_joins import Node
from pagelayer.zoned_times import NANOSECOND_TYPE, ZONED_TYPES, get_type

STRPTIME_NAMES = ("strptime", "try_strptime")
OPERATOR_NAMES = ("+", "-")
MAX_FORMAT_COUNT = 32
# The macro of an operator copies its operands four times, so binding takes exponential time.
MAX_OPERATOR_DEPTH = 7
# The binder folds a function's constant arguments, so a plan can lack what these texts show.
COMPOUND_INTERVAL_PATTERN = re.compile(
    r"'[^']*\d\s*(day|week|mon|year)[^']*\d[^']*'|[+-]\s*\(\s*(interval|to_[a-z]+s)\b[^()]*(\([^()]*\))?\s*[+-]",
    re.IGNORECASE,
)


def get_function_name(node: Node) -> str:
    return str(node.get("qname", {}).get("path", [""])[-1])


def is_zoned_format_list(node: Node) -> bool:
    """With a list of formats, `strptime` keeps the offsets of earlier rows and of today."""
    return (
        get_function_name(node) in STRPTIME_NAMES
        and get_type(node).get("id") in ZONED_TYPES
        and get_type(node["children"][-1]).get("id") == "LIST"
    )


def format_strptime_macro(name: str) -> str:
    """It tries each format in a call of its own. The last call raises DuckDB's error."""
    call = f"system.main.{name}(__pagelayer_text, formats)"
    attempts = "".join(
        f"""system.main.cast_to_type(system.main.try_strptime(__pagelayer_text,
            system.main.list_extract(formats, {index + 1})), {call}), """
        for index in range(MAX_FORMAT_COUNT)
    )
    message = f"{name}() accepts at most {MAX_FORMAT_COUNT} formats if one has a time zone"
    return f"""(text, format) AS system.main.{name}(text, format),
        (text, formats VARCHAR[]) AS system.main.list_extract(system.main.list_transform(
            system.main.list_value(text), lambda __pagelayer_text:
            CASE WHEN system.main.len(formats) > {MAX_FORMAT_COUNT}
            THEN system.main.error('{message}') ELSE coalesce({attempts}{call}) END), 1)"""


def may_misorder_interval(node: Node) -> bool:
    """If any part of an interval is negative, DuckDB adds its time before its months and days."""
    name = get_function_name(node)
    if name not in OPERATOR_NAMES or get_type(node).get("id") not in ZONED_TYPES:
        return False
    [interval] = (item for item in node["children"] if get_type(item).get("id") == "INTERVAL")
    if interval["type"] != "VALUE_CONSTANT":
        return not has_one_part(interval)
    value, sign = interval["value"].get("value", {}), int(f"{name}1")
    months, days, time = (value.get(part, 0) * sign for part in ("months", "days", "micros"))
    return bool(time and (months or days) and min(months, days, time) < 0)


def has_one_part(interval: Node) -> bool:
    name = get_function_name(interval)
    return name.startswith("to_") or (name == "*" and any(map(has_one_part, interval["children"])))


def check_operators(nodes: list[Node]) -> None:
    """Refuses a plan in which no macro can replace the operators. Its `nodes` are in post-order."""
    depths: dict[int, int] = {}
    for node in nodes:
        values = [value if isinstance(value, list) else [value] for value in node.values()]
        depth = max((depths.get(id(item), 0) for items in values for item in items), default=0)
        depths[id(node)] = depth + (get_function_name(node) in OPERATOR_NAMES)
    if any(
        may_misorder_interval(node) and get_type(node)["id"] == NANOSECOND_TYPE for node in nodes
    ):
        remedy = "cast the TIMESTAMPTZ_NS to TIMESTAMPTZ"
    elif max(depths.values()) > MAX_OPERATOR_DEPTH:
        remedy = f"chain at most {MAX_OPERATOR_DEPTH} of the operators + and - in each expression"
    else:
        return
    raise duckdb.InvalidInputException(
        "Invalid Input Error: DuckDB would add the parts of an INTERVAL with a negative part to a "
        "time with a zone in the wrong order: add its months, days and time separately, "
        f"or {remedy}"
    )


def format_operator_macro(name: str) -> str:
    """It adds an interval's months and days to a TIMESTAMPTZ, and then its time."""
    first, second = (f"system.main.struct_extract_at(__pagelayer_pair, {n})" for n in (1, 2))
    time, interval = (
        f"coalesce(TRY_CAST({first} AS {type_name}), TRY_CAST({second} AS {type_name}))"
        for type_name in ("TIMESTAMPTZ", "INTERVAL")
    )
    function, calendar_part = f'system.main."{name}"', f"system.main.date_trunc('day', {interval})"
    return f"""(x) AS {function}(x),
        (x, y) AS CASE WHEN system.main.typeof({function}(x, y)) = 'TIMESTAMP WITH TIME ZONE'
        THEN system.main.cast_to_type(system.main.list_extract(system.main.list_transform(
            system.main.list_value(system.main.row(x, y)),
            lambda __pagelayer_pair: {function}({function}({time}, {calendar_part}),
                system.main."-"({interval}, {calendar_part}))), 1), {function}(x, y))
        ELSE {function}(x, y) END"""
