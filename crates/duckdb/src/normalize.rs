//! Converts the Arrow types that DuckDB's importer refuses or misreads to equivalent ones.

use std::mem::discriminant;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal256Array, RecordBatch, UnionArray, make_array,
};
use arrow::compute::{CastOptions, cast_with_options, union_extract};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult, quote_identifier};
use pagelayer_values::map_child_arrays;

use crate::input_checks::{check_encodings, check_storage_types};

const MAX_DECIMAL_PRECISION: u8 = 38;

pub fn normalize_rows(mut rows: Rows) -> EngineResult<Rows> {
    check_columns(&rows, |column, _| check_ranges(column))?;
    let fields: Vec<_> = rows.schema.fields().iter().map(normalize_field).collect();
    for field in &fields {
        check_storage_types(field).map_err(|error| create_column_error(field, error))?;
    }
    if fields[..] != rows.schema.fields()[..] {
        rows = convert_rows(rows, Arc::new(Schema::new(fields)))?;
    }
    check_columns(&rows, check_encodings)?;
    Ok(rows)
}

fn check_columns(
    rows: &Rows,
    check: fn(&dyn Array, &Field) -> Result<(), ArrowError>,
) -> EngineResult<()> {
    for batch in &rows.batches {
        for (column, field) in batch.columns().iter().zip(rows.schema.fields()) {
            check(column, field).map_err(|error| create_column_error(field, error))?;
        }
    }
    Ok(())
}

/// Gives the same values the types of `schema`.
pub fn convert_rows(rows: Rows, schema: SchemaRef) -> EngineResult<Rows> {
    let mut batches = Vec::new();
    for batch in &rows.batches {
        let columns = batch
            .columns()
            .iter()
            .zip(schema.fields())
            .map(|(column, field)| {
                convert_array(column, field.data_type())
                    .map_err(|error| create_column_error(field, error))
            });
        batches.push(RecordBatch::try_new(
            schema.clone(),
            columns.collect::<EngineResult<_>>()?,
        )?);
    }
    Ok(Rows { schema, batches })
}

/// Converts children itself, because Arrow's cast has no conversion between unions, and panics on a
/// large decimal behind a NULL.
fn convert_array(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    let options = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    let decode = |decoded_type: &DataType| {
        convert_array(&cast_with_options(array, decoded_type, &options)?, target)
    };
    match (array.data_type(), target) {
        (source, _) if source == target => Ok(array.clone()),
        (DataType::Union(source_members, _), DataType::Union(members, _)) => {
            convert_union(array.as_union(), source_members, members)
        }
        (DataType::Dictionary(_, value_type), _) => decode(value_type),
        (DataType::RunEndEncoded(_, values), _) => decode(values.data_type()),
        (DataType::ListView(item) | DataType::LargeListView(item), _) => {
            decode(&DataType::LargeList(item.clone()))
        }
        (DataType::Decimal256(..), _) => {
            // It skips the NULL slots, which are zero in its result.
            let values: Decimal256Array = array.as_primitive::<Decimal256Type>().unary_opt(Some);
            let values = values.with_data_type(array.data_type().clone());
            cast_with_options(&values, target, &options)
        }
        (source, _) if source.is_nested() && discriminant(source) == discriminant(target) => {
            map_child_arrays(array, target, |child, _, target| {
                convert_array(child, target)
            })
        }
        _ => cast_with_options(array, target, &options),
    }
}

/// Matches the members by index. The result is sparse.
fn convert_union(
    union: &UnionArray,
    source_members: &UnionFields,
    members: &UnionFields,
) -> Result<ArrayRef, ArrowError> {
    let mut type_ids = [-1; 256];
    let mut children = Vec::new();
    for ((source_id, source), (type_id, member)) in source_members.iter().zip(members.iter()) {
        type_ids[usize::from(source_id.cast_unsigned())] = type_id;
        let child = union_extract(union, source.name())?;
        children.push(convert_array(&child, member.data_type())?);
    }
    let convert_id = |source_id: &i8| type_ids[usize::from(source_id.cast_unsigned())];
    Ok(Arc::new(UnionArray::try_new(
        members.clone(),
        union.type_ids().iter().map(convert_id).collect(),
        None,
        children,
    )?))
}

fn create_column_error(field: &Field, error: ArrowError) -> EngineError {
    EngineError::invalid(format!(
        "column {}: {error}",
        quote_identifier(field.name())
    ))
}

/// Refuses the values that an Arrow array can hold but its type forbids. DuckDB would silently
/// truncate such a decimal, and store such a time.
pub fn check_ranges(array: &dyn Array) -> Result<(), ArrowError> {
    fn check_decimals<T: DecimalType>(array: &dyn Array, precision: u8) -> Result<(), ArrowError> {
        array
            .as_primitive::<T>()
            .validate_decimal_precision(precision)
    }
    match array.data_type() {
        DataType::Decimal32(precision, _) => check_decimals::<Decimal32Type>(array, *precision),
        DataType::Decimal64(precision, _) => check_decimals::<Decimal64Type>(array, *precision),
        DataType::Decimal128(precision, _) => check_decimals::<Decimal128Type>(array, *precision),
        DataType::Decimal256(precision, _) => check_decimals::<Decimal256Type>(array, *precision),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            let day = 86_400
                * match unit {
                    TimeUnit::Second => 1,
                    TimeUnit::Millisecond => 1_000,
                    TimeUnit::Microsecond => 1_000_000,
                    TimeUnit::Nanosecond => 1_000_000_000,
                };
            let values = arrow::compute::cast(array, &DataType::Int64)?;
            match values
                .as_primitive::<Int64Type>()
                .iter()
                .flatten()
                .find(|value| !(0..=day).contains(value))
            {
                Some(value) => Err(ArrowError::InvalidArgumentError(format!(
                    "time {value} ({unit:?}) is outside 0 to {day}"
                ))),
                None => Ok(()),
            }
        }
        _ => array
            .to_data()
            .child_data()
            .iter()
            .try_for_each(|child| check_ranges(&make_array(child.clone()))),
    }
}

fn normalize_field(field: &FieldRef) -> FieldRef {
    Arc::new(
        field
            .as_ref()
            .clone()
            .with_data_type(normalize_type(field.data_type())),
    )
}

fn normalize_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Float16 => DataType::Float32,
        DataType::Decimal32(precision, scale)
        | DataType::Decimal64(precision, scale)
        | DataType::Decimal128(precision, scale)
        | DataType::Decimal256(precision, scale) => {
            // A negative scale counts trailing zeros. A value beyond 38 digits fails the cast.
            let precision = precision.saturating_add(scale.min(&0).unsigned_abs());
            DataType::Decimal128(precision.min(MAX_DECIMAL_PRECISION), *scale.max(&0))
        }
        DataType::Dictionary(_, value_type) => normalize_type(value_type),
        DataType::RunEndEncoded(_, values) => normalize_type(values.data_type()),
        DataType::List(item) => DataType::List(normalize_field(item)),
        DataType::LargeList(item) => DataType::LargeList(normalize_field(item)),
        DataType::ListView(item) | DataType::LargeListView(item) => {
            DataType::LargeList(normalize_field(item))
        }
        DataType::FixedSizeList(item, length) => {
            DataType::FixedSizeList(normalize_field(item), *length)
        }
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(normalize_field).collect()),
        DataType::Map(entries, is_sorted) => DataType::Map(normalize_field(entries), *is_sorted),
        // DuckDB takes a type id for its member's index.
        DataType::Union(members, _) => DataType::Union(
            (0..=i8::MAX)
                .zip(members.iter())
                .map(|(index, (_, member))| (index, normalize_field(member)))
                .collect(),
            UnionMode::Sparse,
        ),
        other => other.clone(),
    }
}
