"""Table names, read as SQL reads them."""

import re

NAME_PART = r'\s*"(?:[^"]|"")+"\s*|\s*[^".\s][^".]*'
QUALIFIED_NAME = re.compile(rf"(?:(?:({NAME_PART})\.)?({NAME_PART})\.)?({NAME_PART})")


def parse_table_name(table_name: str) -> tuple[str | None, str | None, str]:
    """Returns the catalog, the schema and the table. Dots separate, and double quotes escape."""
    match = QUALIFIED_NAME.fullmatch(table_name)
    if match is None:
        raise ValueError(
            f"table_name is {table_name!r}: expected TABLE, SCHEMA.TABLE or CATALOG.SCHEMA.TABLE, "
            "with double quotes around a part that contains a dot or a double quote"
        )
    catalog, schema, table = match.groups()
    return catalog and unquote_part(catalog), schema and unquote_part(schema), unquote_part(table)


def unquote_part(part: str) -> str:
    part = part.strip()
    return part[1:-1].replace('""', '"') if part.startswith('"') else part
