//! The ADBC driver drops the extension type of a map's key and value. This restores it.

use std::sync::Arc;

use arrow::array::{ArrayData, RecordBatch, make_array};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use arrow::error::ArrowError;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::EngineResult;

const VARIANT_METADATA: [(&str, &str); 2] = [
    ("ARROW:extension:name", "arrow.parquet.variant"),
    ("ARROW:extension:metadata", ""),
];

pub fn has_map(schema: &Schema) -> bool {
    let is_map = |field: &&Field| matches!(field.data_type(), DataType::Map(..));
    schema.flattened_fields().iter().any(is_map)
}

/// `targets` has the expected type of each column, if that is known. A key or value gets the
/// expected extension type if it has that type's storage.
/// One with the storage of a VARIANT, which is distinctive, becomes a VARIANT.
pub fn restore_map_extensions(rows: Rows, targets: &[Option<FieldRef>]) -> EngineResult<Rows> {
    if !has_map(&rows.schema) {
        return Ok(rows);
    }
    let fields = (rows.schema.fields().iter().enumerate()).map(|(index, field)| {
        restore_field(field, targets.get(index).and_then(Option::as_ref), false)
    });
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    if schema.fields() == rows.schema.fields() {
        return Ok(rows);
    }
    let convert_batch = |batch: &RecordBatch| {
        let columns = (batch.columns().iter().zip(schema.fields()))
            .map(|(column, field)| replace_type(column.to_data(), field).map(make_array));
        RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)
    };
    let batches = (rows.batches.iter().map(convert_batch)).collect::<Result<_, _>>()?;
    Ok(Rows { schema, batches })
}

pub fn find_field<'a>(fields: &'a [FieldRef], field: &Field) -> Option<&'a FieldRef> {
    (fields.iter()).find(|other| other.name().eq_ignore_ascii_case(field.name()))
}

fn get_children(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::Struct(fields) => fields,
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => std::slice::from_ref(item),
        _ => &[],
    }
}

fn restore_field(field: &FieldRef, target: Option<&FieldRef>, is_map_part: bool) -> FieldRef {
    let mut restored = field.as_ref().clone();
    let targets = target.map_or(&[][..], |target| get_children(target.data_type()));
    let restore_item = |item| restore_field(item, targets.first(), false);
    restored.set_data_type(match field.data_type() {
        DataType::List(item) => DataType::List(restore_item(item)),
        DataType::LargeList(item) => DataType::LargeList(restore_item(item)),
        DataType::FixedSizeList(item, length) => {
            DataType::FixedSizeList(restore_item(item), *length)
        }
        DataType::Struct(fields) => DataType::Struct(
            (fields.iter())
                .map(|field| restore_field(field, find_field(targets, field), false))
                .collect(),
        ),
        DataType::Map(entries, is_sorted) => {
            let targets = (targets.first()).map_or(&[][..], |item| get_children(item.data_type()));
            let parts = (get_children(entries.data_type()).iter().enumerate())
                .map(|(index, part)| restore_field(part, targets.get(index), true));
            let parts = DataType::Struct(parts.collect());
            let entries = entries.as_ref().clone().with_data_type(parts);
            DataType::Map(entries.into(), *is_sorted)
        }
        other => other.clone(),
    });
    if is_map_part && field.extension_type_name().is_none() {
        match target {
            // Any text has the storage of JSON, and a cast validates it.
            Some(target) if target.data_type() == field.data_type() && is_binary(field) => {
                restored.set_metadata(target.metadata().clone());
            }
            _ if has_variant_storage(field) => {
                for (key, value) in VARIANT_METADATA {
                    (restored.metadata_mut()).insert(key.to_owned(), value.to_owned());
                }
            }
            _ => {}
        }
    }
    restored.into()
}

fn is_binary(field: &Field) -> bool {
    matches!(
        field.data_type(),
        DataType::Binary | DataType::FixedSizeBinary(_)
    )
}

fn has_variant_storage(field: &Field) -> bool {
    let is_part = |part: &Field, name| part.name() == name && *part.data_type() == DataType::Binary;
    matches!(
        get_children(field.data_type()),
        [metadata, value]
            if is_part(metadata, "metadata") && !metadata.is_nullable() && is_part(value, "value")
    )
}

/// The type of `field` differs from that of `data` only in metadata.
fn replace_type(data: ArrayData, field: &Field) -> Result<ArrayData, ArrowError> {
    if data.data_type() == field.data_type() {
        return Ok(data);
    }
    let children = (data
        .child_data()
        .iter()
        .zip(get_children(field.data_type())))
    .map(|(child, field)| replace_type(child.clone(), field))
    .collect::<Result<_, _>>()?;
    let builder = data.into_builder().data_type(field.data_type().clone());
    builder.child_data(children).build()
}
