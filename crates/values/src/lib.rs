//! DuckDB's values as clients get them: Arrow, text and JSON.
//!
//! Each conversion gives the exact value, or an error that names the column.
//! See journal/result-values.md.

pub mod decoded_size;
pub mod export;
pub mod json;
pub mod text;

use arrow::array::{Array, ArrayRef, make_array};
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;

/// Replaces each child field of a nested type with the result of `convert`.
pub fn map_child_fields(data_type: &DataType, convert: impl Fn(&Field) -> Field) -> DataType {
    let convert = |field: &FieldRef| FieldRef::new(convert(field));
    match data_type {
        DataType::List(item) => DataType::List(convert(item)),
        DataType::FixedSizeList(item, length) => DataType::FixedSizeList(convert(item), *length),
        DataType::Map(entries, is_sorted) => DataType::Map(convert(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(convert).collect()),
        DataType::Union(members, mode) => {
            let members = members.iter().map(|(id, member)| (id, convert(member)));
            DataType::Union(members.collect(), *mode)
        }
        other => other.clone(),
    }
}

/// The child fields of the nested types that DuckDB imports and exports.
pub fn get_child_fields(data_type: &DataType) -> Vec<&FieldRef> {
    match data_type {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => {
            vec![item]
        }
        DataType::Struct(fields) => fields.iter().collect(),
        DataType::Union(members, _) => members.iter().map(|(_, member)| member).collect(),
        _ => Vec::new(),
    }
}

/// Rebuilds the nested `array` as `target`. `convert` gets each child, its field and its target.
pub fn map_child_arrays(
    array: &ArrayRef,
    target: &DataType,
    convert: impl Fn(&ArrayRef, &Field, &DataType) -> Result<ArrayRef, ArrowError>,
) -> Result<ArrayRef, ArrowError> {
    let fields = get_child_fields(array.data_type());
    if fields.is_empty() {
        return Ok(array.clone());
    }
    let data = array.to_data();
    let children = (data.child_data().iter().zip(fields))
        .zip(get_child_fields(target))
        .map(|((child, field), target)| {
            Ok(convert(&make_array(child.clone()), field, target.data_type())?.to_data())
        })
        .collect::<Result<_, ArrowError>>()?;
    let builder = data.into_builder().data_type(target.clone());
    Ok(make_array(builder.child_data(children).build()?))
}

fn create_column_error(field: &Field, error: ArrowError) -> ArrowError {
    let cause = match error {
        ArrowError::CastError(message) => message,
        error => error.to_string(),
    };
    ArrowError::CastError(format!("result column {:?}: {cause}", field.name()))
}
