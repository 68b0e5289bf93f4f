//! The casts that need no round trip to the engine: those that keep every value as it is, to
//! column types for which every Arrow value is valid in DuckDB.

use arrow::array::{ArrayRef, AsArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Decimal128Type, Field};
use pagelayer_engine_protocol::columns::{check_not_null, match_columns};

use super::*;

/// `None` if only the engine can cast the batch, or explain why it cannot be cast.
pub(super) fn cast_locally(
    table: &TableDescription,
    batch: &RecordBatch,
) -> EngineResult<Option<RecordBatch>> {
    let definition = &table.definition;
    let sources = match_columns(definition, batch.schema_ref())?;
    let mut arrays = Vec::with_capacity(sources.len());
    for ((column, target), source) in definition
        .columns
        .iter()
        .zip(table.schema.fields())
        .zip(sources)
    {
        let array = match source {
            _ if !target.metadata().is_empty() => None,
            Some(index) => cast_column(
                batch.schema_ref().field(index),
                batch.column(index),
                target.data_type(),
            ),
            None if column.default_expression.is_none() && !target.data_type().is_nested() => {
                Some(new_null_array(target.data_type(), batch.num_rows()))
            }
            None => None,
        };
        let Some(array) = array else { return Ok(None) };
        check_not_null(&definition.name, column, &array, 0)?;
        arrays.push(array);
    }
    Ok(Some(RecordBatch::try_new(table.schema.clone(), arrays)?))
}

fn cast_column(field: &Field, array: &ArrayRef, target: &DataType) -> Option<ArrayRef> {
    if field.extension_type_name().is_some() || !preserves_values(field.data_type(), target) {
        return None;
    }
    let array = cast_with_options(
        array,
        target,
        &CastOptions {
            safe: false,
            ..CastOptions::default()
        },
    )
    .ok()?;
    if let DataType::Decimal128(precision, _) = target {
        array
            .as_primitive::<Decimal128Type>()
            .validate_decimal_precision(*precision)
            .ok()?;
    }
    Some(array)
}

fn preserves_values(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    match (source, target) {
        (Dictionary(_, value_type), _) => preserves_values(value_type, target),
        (Utf8 | LargeUtf8 | Utf8View, Utf8) | (Binary | LargeBinary | BinaryView, Binary) => true,
        (Timestamp(unit, zone), Timestamp(target_unit, target_zone)) => {
            unit == target_unit && zone.is_some() == target_zone.is_some()
        }
        (_, Boolean | Float32 | Float64 | Date32 | Decimal128(..)) => source == target,
        // An integer that is out of range fails the cast.
        _ => source.is_integer() && target.is_integer(),
    }
}
