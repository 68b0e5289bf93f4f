"""Hides the comparisons of dates and timestamps from DuckDB's optimizer.

DuckDB derives a scan's bound only from a comparison at the top of a filter. The servers do the same
in crates/engine/src/planner_faults/zoned_casts.rs.
"""

import json

from pagelayer.dbapi.tokens import Tokens
from pagelayer.positional_joins import Node

# It returns its only argument, and the optimizer does not remove it.
IDENTITY_FUNCTION = "system.main.least"
# The tokens that can precede a comparison.
BOUNDARY_WORDS = {
    *(",", "and", "by", "else", "having", "not", "on", "or", "qualify", "select", "then", "when"),
    "where",
}


def hide_comparisons(sql: str, nodes: list[Node]) -> str:
    """Encloses each comparison of local times in a call. `nodes` are those of the bound plan.

    A location in a view refers to the view's text, so check the result with `is_same_plan`.
    """
    tokens = Tokens(sql)
    indexes = {token.start: index for index, token in enumerate(tokens.items)}
    ends = {token.end for token in tokens.items}
    spans = set()
    for node in filter(is_local_time_comparison, nodes):
        start = node.get("query_location", 0)
        end = start + node.get("query_location_length", 0)
        if start in indexes and end in ends:
            # The location of BETWEEN or IN lacks the left operand.
            spans.add((tokens.items[find_operand_start(tokens, indexes[start])].start, end))
    return tokens.replace_spans(
        [((start, start), f" {IDENTITY_FUNCTION}(") for start, _ in spans]
        + [((end, end), ") ") for _, end in spans]
    )


def is_local_time_comparison(node: Node) -> bool:
    return str(node.get("type")).startswith("COMPARE_") and any(
        child.get("return_type", {}).get("id", "").partition("_")[0] in ("DATE", "TIMESTAMP")
        for child in node.get("children", [])
    )


def find_operand_start(tokens: Tokens, index: int) -> int:
    """Returns the first token of the operand that the tokens up to `index` form at its depth."""
    depth = tokens.items[index].depth
    for start in range(index, 0, -1):
        previous = tokens.items[start - 1]
        is_negation = previous.word == "not" and tokens.get_word(start) in ("between", "in")
        is_boundary = previous.word in BOUNDARY_WORDS and not is_negation
        if previous.depth < depth or (previous.depth == depth and is_boundary):
            return start
    return 0


def is_same_plan(left: Node, right: Node) -> bool:
    """Ignores locations, calls of the identity function, and the aliases that those take over."""
    try:
        plans = [json.loads(json.dumps(plan), object_hook=normalize_node) for plan in (left, right)]
        return bool(plans[0] == plans[1])
    except RecursionError:
        return False


def normalize_node(node: Node) -> Node:
    children: list[Node] = node.get("children", [])
    if node.get("qname", {}).get("path") == IDENTITY_FUNCTION.split(".") and len(children) == 1:
        return children[0]
    return {
        key: value
        for key, value in node.items()
        if key != "alias" and not key.startswith("query_location")
    }
