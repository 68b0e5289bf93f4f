"""The stored macros whose call can amount to a cast of a column, which changes a CSV scan."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple


class Macro(NamedTuple):
    parameters: tuple[str, ...]
    # DuckDB's syntax tree of its expression.
    body: Any


# Each definition that a scalar macro has had, by lowercase name.
Macros = Mapping[str, Sequence[Macro]]


def expand_macros(node: Any, macros: Macros, arguments: Mapping[str, Any] = {}) -> Iterator[Any]:
    """Yields each column, with its casts, that the expression `node` may stand for.

    `arguments` has such columns for each parameter of the macro whose body is `node`.
    """
    if node["class"] == "CAST":
        for child in expand_macros(node["child"], macros, arguments):
            yield {**node, "child": child}
    elif node["class"] in ("COLUMN_REF", "POSITIONAL_REFERENCE", "STAR"):
        yield from arguments.get(".".join(node.get("column_names", [])).lower(), [node])
    elif (name := node.get("function_name", "").lower()) in macros:
        call_arguments = node.get("arguments", [])
        # In `column.macro()`, the qualifier is the first argument.
        qualifier = node["qualified_name"]["path"][:-1]
        receiver = {"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": qualifier}
        inner_macros = {key: value for key, value in macros.items() if key != name}
        for macro in macros[name]:
            items = call_arguments
            if qualifier and len(items) < len(macro.parameters):
                items = [{"expression": receiver}, *items]
            for candidate in [items] if items is call_arguments else [items, call_arguments]:
                values = {parameter: list[Any]() for parameter in macro.parameters}
                for parameter, item in zip(macro.parameters, candidate, strict=False):
                    columns = expand_macros(item["expression"], macros, arguments)
                    values[item.get("name", parameter).lower()] = list(columns)
                yield from expand_macros(macro.body, inner_macros, values)
