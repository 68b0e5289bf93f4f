"""Hides the comparisons of dates and timestamps from DuckDB's optimizer.

DuckDB derives a scan's bound only from a comparison at the top of a filter. The servers do the same
in crates/engine/src/guard/planner_faults/zoned_casts.rs.
"""

import json

from pagelayer.positional_joins import Node
from pagelayer.tokens import Tokens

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
    is_comparison = str(node.get("type")).startswith("COMPARE_")
    return is_comparison and any(map(is_local_time, node.get("children", [])))


def is_local_time(expression: Node) -> bool:
    type_name = expression.get("return_type", {}).get("id", "")
    return type_name.partition("_")[0] in ("DATE", "TIMESTAMP")


def is_identity_call(node: Node) -> bool:
    path = node.get("qname", {}).get("path")
    return path == IDENTITY_FUNCTION.split(".") and len(node.get("children", [])) == 1


def hides_all_local_times(plan: Node) -> bool:
    """Whether only calls of the identity function derive a condition from a local time.

    DuckDB then has no bound to convert, whichever of its rules are enabled.
    """
    # With each value, whether it is part of a join condition or of an expression of another type.
    values: list[tuple[object, bool]] = [(plan, False)]
    while values:
        value, is_operand = values.pop()
        if isinstance(value, list):
            values += [(item, is_operand) for item in value]
        elif isinstance(value, dict) and not is_identity_call(value):
            # A TIMESTAMPTZ_NS also has casts between types with a zone.
            if (is_operand and is_local_time(value)) or value.get("id") == "TIMESTAMPTZ_NS":
                return False
            is_operand |= "expression_class" in value and not is_local_time(value)
            values += [(item, is_operand or "condition" in key) for key, item in value.items()]
    return True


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
    if is_identity_call(node):
        children: list[Node] = node["children"]
        return children[0]
    return {
        key: value
        for key, value in node.items()
        if key != "alias" and not key.startswith("query_location")
    }
