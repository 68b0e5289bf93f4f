"""Refuses a POSITIONAL JOIN whose left input is a partitioned table in its stored order.

DuckDB streams the branches of a UNION ALL into that input in any order. It stores the right input
first, in order.
"""

from collections.abc import Iterator
from typing import Any

import duckdb

# An object in the JSON of a plan.
Node = dict[str, Any]

PARTITION_INFIX = "__pagelayer_partition_"
STREAMING_OPERATORS = ("FILTER", "PROJECTION", "SECURE_VIEW", "UNNEST", "WINDOW")


def check_positional_joins(nodes: list[Node] | None, operators: list[Node]) -> None:
    """`nodes` are those of the bound plan. Without them, the physical `operators` decide."""
    tables: list[str] = []
    for node in nodes or []:
        if node.get("type") == "LOGICAL_POSITIONAL_JOIN":
            tables += list_streamed_tables(node["children"][0], nodes or [], is_in_union=False)
    if nodes is None and any(node.get("name") == "POSITIONAL_JOIN" for node in operators):
        tables = [str(node.get("Table")) for node in operators]
    for table in tables:
        if PARTITION_INFIX in table:
            raise duckdb.InvalidInputException(
                f"Invalid Input Error: table {table.partition(PARTITION_INFIX)[0]} is partitioned, "
                "so POSITIONAL JOIN would read its rows in no defined order: "
                "make it the right input, sort it in a subquery, or join on a key"
            )


def list_streamed_tables(node: Node, nodes: list[Node], is_in_union: bool) -> Iterator[str]:
    """Yields the tables that reach `node` through a union, and through no operator that sorts."""
    name, children = node["type"].removeprefix("LOGICAL_"), node.get("children", [])
    if name == "GET" and is_in_union:
        yield node.get("function_data", {}).get("table", "")
    is_sorting = name == "WINDOW" and any(
        "orders" in window or "partitions" in window for window in node["expressions"]
    )
    if name == "CTE_REF":
        children = [
            other["children"][0]
            for other in nodes
            if other.get("type") == "LOGICAL_MATERIALIZED_CTE"
            and other.get("table_index") == node.get("cte_index")
        ]
    elif name == "MATERIALIZED_CTE":
        children = children[1:]
    elif is_sorting or name not in ("UNION", *STREAMING_OPERATORS):
        return
    for child in children:
        yield from list_streamed_tables(child, nodes, is_in_union or name == "UNION")
