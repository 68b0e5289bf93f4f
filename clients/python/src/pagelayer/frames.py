"""Converts a DataFrame to Arrow, and refuses the values that the conversion would change."""

import datetime
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence, Sized
from typing import Any

import pyarrow as pa

# pandas' names for object columns with one type of value, which Arrow converts exactly.
EXACT_OBJECT_KINDS = {"boolean", "bytes", "decimal", "empty", "floating", "integer", "string"}
# Arrow drops a time's offset, and gives a container's items one type.
CHECKED_PARAMETER_TYPES = (datetime.time, dict, list, set, tuple)


def is_in_memory(data: Any) -> bool:
    """Whether `data` holds its rows. The scan of any other object may run Python code."""
    packages = {item.__module__.partition(".")[0] for item in type(data).__mro__}
    return isinstance(data, Sized) and bool(packages & {"numpy", "pandas", "polars", "pyarrow"})


def convert_to_table(data: Any) -> pa.Table:
    pandas = sys.modules.get("pandas")
    if pandas is None or not isinstance(data, pandas.DataFrame):
        return convert_columns(data) if isinstance(data, dict) else pa.table(data)
    # A named index level is data. An unnamed one holds row numbers.
    names = data.index.names
    unnamed_levels = [level for level, name in enumerate(names) if name in (None, "")]
    has_index = len(unnamed_levels) < len(names)
    if has_index and unnamed_levels:
        data = data.set_axis(data.index.droplevel(unnamed_levels))
    table = pa.Table.from_pandas(data, preserve_index=has_index)
    sources = [column for _, column in data.items()]
    sources += map(data.index.get_level_values, range(data.index.nlevels * has_index))
    for source, name, column in zip(sources, table.column_names, table.columns, strict=True):
        dtype = getattr(source.dtype, "categories", source).dtype
        if dtype != "object" or pandas.api.types.infer_dtype(source) in EXACT_OBJECT_KINDS:
            continue
        check_column_values(name, source, column)
    return table


def convert_columns(columns: Mapping[str, Any]) -> pa.Table:
    # The conversion would exhaust an iterator before its values are checked.
    columns = {
        name: list(source) if isinstance(source, Iterator) else source
        for name, source in columns.items()
    }
    table = pa.table(columns)
    for (name, source), column in zip(columns.items(), table.columns, strict=True):
        value_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
        may_change = pa.types.is_temporal(value_type) or pa.types.is_nested(value_type)
        if may_change and has_python_objects(source):
            check_column_values(name, source, column)
    return table


def has_python_objects(source: Any) -> bool:
    """Whether Arrow infers the type of the column `source` from its values."""
    if (dtype := getattr(source, "dtype", None)) is not None:
        return str(getattr(getattr(dtype, "categories", None), "dtype", dtype)) == "object"
    protocols = ("__arrow_array__", "__arrow_c_array__", "__arrow_c_stream__")
    return not any(hasattr(source, protocol) for protocol in protocols)


def check_column_values(name: str, source: Iterable[Any], column: pa.ChunkedArray) -> None:
    for value, scalar in zip(source, column, strict=True):
        if not is_same_scalar(value, scalar):
            raise ValueError(
                f"column {name!r} has the Arrow type {column.type}, which would store "
                f"{value!r} as {format_scalar(scalar)}: "
                "convert the column to one type, or to text"
            )


def check_parameters(parameters: Any) -> None:
    """Refuses a statement's parameter that ADBC's conversion to Arrow would change."""
    if not isinstance(parameters, Mapping | Sequence):
        return
    for value in parameters.values() if isinstance(parameters, Mapping) else parameters:
        if not isinstance(value, CHECKED_PARAMETER_TYPES):
            continue
        scalar = pa.array([value])[0]
        if not is_same_scalar(value, scalar):
            raise ValueError(
                f"the parameter {value!r} has the Arrow type {scalar.type}, which would store it "
                f"as {format_scalar(scalar)}: pass it as text, or give its items one type"
            )


def format_scalar(scalar: pa.Scalar) -> str:
    try:
        return repr(scalar.as_py())
    except OverflowError:
        return "another value"


def is_same_scalar(value: Any, scalar: pa.Scalar) -> bool:
    try:
        return is_same_value(value, scalar.as_py())
    except OverflowError:
        # Python has no time outside the years 1 to 9999 in UTC.
        if pa.types.is_struct(scalar.type) and isinstance(value, dict):
            return all(is_same_scalar(item, scalar[key]) for key, item in value.items())
        if pa.types.is_nested(scalar.type):
            items = scalar.values() if pa.types.is_struct(scalar.type) else scalar.values
            return all(map(is_same_scalar, value, items))
        return is_exact_instant(value) and scalar.type.tz is not None


def is_exact_instant(value: Any) -> bool:
    """Whether `value` is a datetime with a time zone and without nanoseconds."""
    return (
        isinstance(value, datetime.datetime)
        and value.tzinfo is not None
        and not getattr(value, "nanosecond", 0)
    )


def is_same_value(value: Any, converted: Any) -> bool:
    if isinstance(value, pa.Scalar | pa.Array):
        return True
    if converted is None or isinstance(converted, pa.MonthDayNano):
        return True
    if isinstance(converted, dict):
        items = value.values() if isinstance(value, dict) else value
        keys = value.keys() if isinstance(value, dict) else converted.keys()
        return all(
            is_same_value(item, converted.get(key)) for key, item in zip(keys, items, strict=False)
        )
    if isinstance(converted, list):
        return all(map(is_same_value, value, converted))
    if (
        isinstance(converted, datetime.datetime)
        and isinstance(value, datetime.datetime)
        and value.tzinfo
        and converted.tzinfo
    ):
        # Python never takes an ambiguous local time for equal to a time in another zone.
        return value.astimezone(datetime.UTC) == converted.astimezone(datetime.UTC)
    return bool(value == converted or converted != converted)


def check_column_types(data: Any, schema: pa.Schema) -> None:
    """Refuses the columns of `data` whose Arrow values, with `schema`, are not their own values."""
    names = [field.name for field in schema if has_opaque_type(field.type)]
    polars = sys.modules.get("polars")
    if polars is not None and isinstance(data, polars.DataFrame | polars.LazyFrame):
        names += [name for name, dtype in data.collect_schema().items() if dtype == polars.Object]
    if names:
        raise ValueError(
            f"column {names[0]!r} holds pandas periods or Polars objects, which Arrow exports as "
            "ordinals or addresses: convert the column to text or to timestamps"
        )


def has_opaque_type(data_type: pa.DataType) -> bool:
    if isinstance(data_type, pa.BaseExtensionType):
        return bool(data_type.extension_name == "pandas.period")
    if pa.types.is_dictionary(data_type):
        return has_opaque_type(data_type.value_type)
    return any(
        has_opaque_type(data_type.field(index).type) for index in range(data_type.num_fields)
    )
