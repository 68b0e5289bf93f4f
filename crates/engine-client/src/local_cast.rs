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
        let create_nulls = || {
            let data_type = target.data_type();
            (!data_type.is_nested()).then(|| new_null_array(data_type, batch.num_rows()))
        };
        let array = match source {
            _ if !target.metadata().is_empty() => None,
            Some(index) if batch.column(index).data_type().is_null() => create_nulls(),
            Some(index) => cast_column(
                batch.schema_ref().field(index),
                batch.column(index),
                target.data_type(),
            ),
            None if column.default_expression.is_none() => create_nulls(),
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
    if let DataType::Decimal128(precision, _) = array.data_type() {
        let decimals = array.as_primitive::<Decimal128Type>();
        decimals.validate_decimal_precision(*precision).ok()?;
    }
    let options = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    cast_with_options(array, target, &options).ok()
}

fn preserves_values(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    match (source, target) {
        // The engine checks the precision of a dictionary's decimals.
        (Dictionary(_, value_type), _) => {
            !value_type.is_decimal() && preserves_values(value_type, target)
        }
        (Utf8 | LargeUtf8 | Utf8View, Utf8) | (Binary | LargeBinary | BinaryView, Binary) => true,
        (Timestamp(unit, zone), Timestamp(target_unit, target_zone)) => {
            unit == target_unit && zone.is_some() == target_zone.is_some()
        }
        // The digits and the power of ten are exact as doubles, so one division rounds correctly.
        (Decimal128(..=15, 0..), Float64) => true,
        (_, Boolean | Float32 | Float64 | Date32 | Decimal128(..)) => source == target,
        // An integer that is out of range fails the cast.
        _ => source.is_integer() && target.is_integer(),
    }
}
