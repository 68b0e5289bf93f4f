"""Moves values between the local instance and the gateway as Arrow, with their DuckDB types."""

import datetime
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import duckdb
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.tokens import quote_identifier, quote_literal

# The gateway's field metadata for a type that has no exact Arrow type.
TYPE_KEY = b"pagelayer:duckdb_type"
# DuckDB's Arrow export changes these types or their values, so they travel as text.
TEXT_TYPE_IDS = {
    *("hugeint", "uhugeint", "bignum", "bit", "uuid", "enum", "interval"),
    *("time with time zone", "null", "geometry"),
}
# Arrow carries these exactly.
EXACT_TYPE_IDS = {
    *("boolean", "tinyint", "smallint", "integer", "bigint", "utinyint", "usmallint", "uinteger"),
    *("ubigint", "float", "double", "decimal", "varchar", "blob", "date", "time", "time_ns"),
    *("timestamp", "timestamp_s", "timestamp_ms", "timestamp_ns", "timestamp with time zone"),
    "timestamptz_ns",
}
# pyarrow gives these the same Python values as DuckDB does, or raises an error.
PLAIN_TYPES = {
    pa.bool_(): "BOOLEAN",
    pa.int8(): "TINYINT",
    pa.int16(): "SMALLINT",
    pa.int32(): "INTEGER",
    pa.int64(): "BIGINT",
    pa.float64(): "DOUBLE",
    pa.string(): "VARCHAR",
    pa.date32(): "DATE",
    pa.timestamp("us"): "TIMESTAMP",
}
PARAMETER_TYPES = {
    type(None): pa.null(),
    bool: pa.bool_(),
    str: pa.string(),
    bytes: pa.binary(),
    datetime.date: pa.date32(),
}


def get_plain_type(field: pa.Field) -> str | None:
    """The DuckDB type of a result column whose Python values pyarrow can produce."""
    if field.metadata:
        return None
    if pa.types.is_decimal128(field.type):
        return f"DECIMAL({field.type.precision}, {field.type.scale})"
    return PLAIN_TYPES.get(field.type)


def get_transfer_type(column_type: DuckDBPyType) -> str:
    """A type that Arrow carries exactly, and from which a cast restores `column_type`."""
    if column_type.id in TEXT_TYPE_IDS or str(column_type) == "JSON":
        return "VARCHAR"
    if column_type.id in EXACT_TYPE_IDS:
        return str(column_type)
    if column_type.id not in ("list", "array", "map", "struct", "tuple"):
        raise create_unsupported_error(
            f"a value of the type {column_type} cannot be sent to the gateway: cast it first"
        )
    children: list[Any] = column_type.children
    if column_type.id == "array":
        return f"{get_transfer_type(children[0][1])}[{children[1][1]}]"
    types = [get_transfer_type(child) for _, child in children]
    if column_type.id == "tuple":
        return f"STRUCT({format_columns([f'c{index}' for index in range(len(types))], types)})"
    if types == [str(child) for _, child in children]:
        return str(column_type)
    if column_type.id == "struct":
        return f"STRUCT({format_columns([name for name, _ in children], types)})"
    return f"{types[0]}[]" if column_type.id == "list" else f"MAP({types[0]}, {types[1]})"


def format_columns(names: Sequence[str], types: Sequence[str]) -> str:
    pairs = zip(names, types, strict=True)
    return ", ".join(f"{quote_identifier(name)} {type_name}" for name, type_name in pairs)


def format_casts(names: Sequence[str], types: Sequence[str]) -> str:
    """A select list that casts and renames the input's columns by position."""
    return ", ".join(
        ("NULL" if type_name == '"NULL"' else f"CAST(#{index + 1} AS {type_name})")
        + f" AS {quote_identifier(name)}"
        for index, (name, type_name) in enumerate(zip(names, types, strict=True))
    )


def restore_type(imported_type: DuckDBPyType, field: pa.Field, array: pa.Array) -> str:
    """The gateway's type of a column that DuckDB imports from Arrow as `imported_type`."""
    if type_name := (field.metadata or {}).get(TYPE_KEY):
        return str(type_name.decode())
    if pa.types.is_dictionary(field.type) and len(array.dictionary):
        return f"ENUM({', '.join(map(quote_literal, array.dictionary.to_pylist()))})"
    if imported_type.id not in ("list", "array", "map", "struct", "union"):
        return str(imported_type)
    children: list[Any] = imported_type.children
    if imported_type.id in ("struct", "union"):
        # A union's first child is its tag.
        members = children[imported_type.id == "union" :]
        types = [
            restore_type(child, field.type.field(index), array.field(index))
            for index, (_, child) in enumerate(members)
        ]
        columns = format_columns([name for name, _ in members], types)
        return f"{imported_type.id.upper()}({columns})" if members else str(imported_type)
    if imported_type.id == "map":
        key_type = restore_type(children[0][1], field.type.key_field, array.keys)
        return (
            f"MAP({key_type}, {restore_type(children[1][1], field.type.item_field, array.items)})"
        )
    size = children[1][1] if imported_type.id == "array" else ""
    return f"{restore_type(children[0][1], field.type.value_field, array.values)}[{size}]"


def has_null_union(array: pa.Array) -> bool:
    """Whether a UNION at any depth is NULL, or has a NULL member. Arrow has one form for both."""
    if not pa.types.is_nested(array.type) or "union" not in str(array.type):
        return False
    return any(map(contains_null_union, array))


def contains_null_union(value: pa.Scalar) -> bool:
    if pa.types.is_union(value.type):
        return not value.is_valid or contains_null_union(value.value)
    if not value.is_valid or not pa.types.is_nested(value.type):
        return False
    items = value.values() if pa.types.is_struct(value.type) else value.values
    return any(map(contains_null_union, items))


def has_ambiguous_type(array: pa.Array) -> bool:
    """Whether it may have a TUPLE, or an ENUM without its members, at any depth."""
    array_type = array.type
    if pa.types.is_dictionary(array_type):
        return not len(array.dictionary)
    if pa.types.is_struct(array_type) or pa.types.is_union(array_type):
        return any(
            field.name == "element1" or has_ambiguous_type(array.field(index))
            for index, field in enumerate(array_type)
        )
    return pa.types.is_nested(array_type) and has_ambiguous_type(array.values)


def get_first_chunk(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.chunks else pa.nulls(0, column.type)


def check_import_is_exact(table: pa.Table) -> None:
    """Call it before the local instance computes with, or stores, the gateway's rows."""
    for name, column in zip(table.column_names, table.columns, strict=True):
        if any(map(has_null_union, column.chunks)):
            raise create_unsupported_error(
                f"column {name} has a NULL in a UNION, whose tag cannot be copied from the "
                "gateway: select union_tag() and the members as separate columns"
            )


def decode_array_elements(array: pa.Array) -> pa.Array:
    """Replaces, at any depth, what DuckDB cannot import.

    It would import the indexes of a dictionary in a fixed-size list, and it refuses the 256-bit
    decimals of a UHUGEINT.
    """
    array_type = array.type
    if not has_encoded_elements(array_type):
        return array
    if pa.types.is_decimal256(array_type):
        return array.cast(pa.string())
    if pa.types.is_struct(array_type) or pa.types.is_union(array_type):
        children = [decode_array_elements(array.field(i)) for i in range(array_type.num_fields)]
        fields = [
            field.with_type(child.type) for field, child in zip(array_type, children, strict=True)
        ]
        if pa.types.is_struct(array_type):
            return pa.StructArray.from_arrays(children, fields=fields, mask=array.is_null())
        tags = pa.Array.from_buffers(
            pa.int8(), len(array), array.buffers()[:2], offset=array.offset
        )
        buffers = [None, pa.concat_arrays([tags]).buffers()[1]]
        union_type = pa.sparse_union(fields, array_type.type_codes)
        return pa.Array.from_buffers(union_type, len(array), buffers, children=children)
    values = array.values
    is_encoded = pa.types.is_dictionary(values.type)
    values = values.dictionary_decode() if is_encoded else decode_array_elements(values)
    field = array_type.field(0).with_type(values.type)
    if pa.types.is_fixed_size_list(array_type):
        list_type = pa.list_(field, array_type.list_size)
    elif pa.types.is_map(array_type):
        list_type = pa.map_(*values.type)
    else:
        list_type = pa.large_list(field) if pa.types.is_large_list(array_type) else pa.list_(field)
    buffers = array.buffers()[: array_type.num_buffers]
    return pa.Array.from_buffers(
        list_type, len(array), buffers, offset=array.offset, children=[values]
    )


def has_encoded_elements(arrow_type: pa.DataType) -> bool:
    if pa.types.is_fixed_size_list(arrow_type) and pa.types.is_dictionary(arrow_type.value_type):
        return True
    if pa.types.is_decimal256(arrow_type):
        return True
    fields = map(arrow_type.field, range(arrow_type.num_fields))
    return any(has_encoded_elements(field.type) for field in fields)


def import_table(
    local: duckdb.DuckDBPyConnection, table: pa.Table, known_types: Mapping[int, str] | None = None
) -> duckdb.DuckDBPyRelation:
    """Returns the gateway's result as a relation with the gateway's names and types.

    `known_types` has, by column index, the types that Arrow does not determine.
    """
    imported = table.rename_columns([f"c{i}" for i in range(table.num_columns)])
    for index, column in enumerate(table.columns):
        if has_encoded_elements(column.type):
            chunks = column.chunks or [get_first_chunk(column)]
            decoded = pa.chunked_array(map(decode_array_elements, chunks))
            field = imported.field(index).with_type(decoded.type)
            imported = imported.set_column(index, field, decoded)
    relation = local.from_arrow(imported)
    types = [
        (known_types or {}).get(index)
        or restore_type(column_type, table.field(index), get_first_chunk(table.column(index)))
        for index, column_type in enumerate(relation.types)
    ]
    return relation.project(format_casts(table.column_names, types))


def get_parameter_type(value: Any) -> pa.DataType | None:
    """The Arrow type of a value for which it is known to bind as in DuckDB."""
    if type(value) is int and -(2**63) <= value < 2**63:
        return pa.int32() if -(2**31) <= value < 2**31 else pa.int64()
    if type(value) is float and value == value:
        return pa.float64()
    if type(value) is datetime.datetime and value.tzinfo is None:
        return pa.timestamp("us")
    return PARAMETER_TYPES.get(type(value))


def convert_parameter(local: duckdb.DuckDBPyConnection, value: Any) -> tuple[pa.Array, str | None]:
    """Returns an array of one value, and the type to cast it to if Arrow's differs."""
    if (arrow_type := get_parameter_type(value)) is not None:
        return pa.array([value], arrow_type), None
    relation = local.sql("SELECT ?", params=[value])
    type_name, transfer_type = str(relation.types[0]), get_transfer_type(relation.types[0])
    if type_name == '"NULL"':
        return pa.nulls(1), None
    table = relation.project(format_casts(["value"], [transfer_type])).to_arrow_table()
    return table.column(0).chunk(0), None if transfer_type == type_name else type_name


def convert_parameter_rows(
    local: duckdb.DuckDBPyConnection, rows: Sequence[Sequence[Any]], cast_indexes: Collection[int]
) -> tuple[pa.RecordBatch, list[str | None]] | None:
    """Returns the rows with each column's cast, or None if a column has values of several types.

    In the columns `cast_indexes`, NULL takes any type, and INTEGER takes BIGINT.
    """
    arrays, casts = [], []
    for index, values in enumerate(zip(*rows, strict=True)):
        types = {get_parameter_type(value) for value in values}
        if is_cast := index in cast_indexes:
            types -= {pa.null()}
            if types == {pa.int32(), pa.int64()}:
                types = {pa.int64()}
        if len(types) > 1:
            return None
        array, cast = None, None
        if None not in types:
            array = pa.array(values, types.pop() if types else pa.null())
        else:
            pairs = [convert_parameter(local, value) for value in values]
            kinds = {(item.type, cast) for item, cast in pairs}
            if is_cast:
                kinds -= {(pa.null(), None)}
            if len(kinds) > 1:
                return None
            arrow_type, cast = kinds.pop() if kinds else (pa.null(), None)
            array = pa.concat_arrays(
                [item if item.type == arrow_type else pa.nulls(1, arrow_type) for item, _ in pairs]
            )
        arrays.append(array)
        casts.append(cast)
    return pa.record_batch(arrays, [str(index) for index in range(len(arrays))]), casts
