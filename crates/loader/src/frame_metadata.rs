//! Reads what pandas and Arrow keep only in a file's metadata: a range index, and in Parquet the
//! unit of a duration.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use pagelayer_duckdb::convert_rows;
use pagelayer_engine_protocol::types::*;
use serde::Deserialize;

use super::Batches;
use super::column_types::ColumnType;
use super::csv_layout::find_column;

pub const PANDAS_KEY: &str = "pandas";

/// Refuses pandas periods, whose values are ordinals.
pub fn check_extension_types(schema: &Schema) -> EngineResult<()> {
    for field in schema.fields() {
        let is_period = |field: &&Field| field.extension_type_name() == Some("pandas.period");
        if (Schema::new([field.clone()]).flattened_fields().iter()).any(is_period) {
            return Err(EngineError::invalid(format!(
                "column {} holds pandas periods, which the file has as ordinals: convert it to text or to timestamps",
                quote_identifier(field.name())
            )));
        }
    }
    Ok(())
}

fn restore_fields(fields: &Fields, originals: &Fields) -> Fields {
    if fields.len() != originals.len() {
        return fields.clone();
    }
    (fields.iter().zip(originals))
        .map(|(field, original)| restore_field(field, original))
        .collect()
}

fn restore_field(field: &FieldRef, original: &FieldRef) -> FieldRef {
    use DataType::*;
    let mut original_type = original.data_type();
    if let Dictionary(_, value_type) = original_type {
        original_type = value_type;
    }
    let data_type = match (field.data_type(), original_type) {
        (Int64, Duration(unit)) => Duration(*unit),
        (
            List(item) | LargeList(item),
            List(original)
            | LargeList(original)
            | FixedSizeList(original, _)
            | ListView(original)
            | LargeListView(original),
        ) => match field.data_type() {
            List(_) => List(restore_field(item, original)),
            _ => LargeList(restore_field(item, original)),
        },
        (Map(entries, is_sorted), Map(original, _)) => {
            Map(restore_field(entries, original), *is_sorted)
        }
        (Struct(fields), Struct(originals)) => Struct(restore_fields(fields, originals)),
        _ => return field.clone(),
    };
    Arc::new(Field::clone(field).with_data_type(data_type))
}

/// Gives the integers that are durations in the writer's schema `original` that type again,
/// unless their column in `table` has no INTERVAL.
pub fn restore_durations(
    (schema, batches): (SchemaRef, Batches),
    original: &Schema,
    table: Option<&TableDefinition>,
) -> (SchemaRef, Batches) {
    let accepts_intervals = |field: &FieldRef| {
        (table.and_then(|table| find_column(table, field.name()))).is_none_or(|column| {
            (ColumnType::parse(&column.duckdb_type).list_leaves()).contains(&"INTERVAL")
        })
    };
    let restored_fields = restore_fields(schema.fields(), original.fields());
    let fields = Fields::from_iter((schema.fields().iter().zip(&restored_fields)).map(
        |(field, restored)| match accepts_intervals(field) {
            true => restored.clone(),
            false => field.clone(),
        },
    ));
    if fields == *schema.fields() {
        return (schema, batches);
    }
    let schema = Arc::new(Schema::new(fields));
    let target = schema.clone();
    let convert_batch = move |batch: EngineResult<RecordBatch>| {
        Ok((convert_rows(batch?.into(), target.clone())?.batches).remove(0))
    };
    (schema, Box::new(batches.map(convert_batch)))
}

/// A pandas index of evenly spaced integers. Any other index is a column of the file.
#[derive(Deserialize)]
struct RangeIndex {
    name: String,
    start: i64,
    stop: i64,
    step: i64,
}

/// Refuses a named range index, unless an existing table lacks its column. The metadata outlives a
/// sort of the rows, so it does not tell which row has which value. As in pandas, an index of another
/// length than the file is ignored: the file's writer has filtered the frame's rows.
pub fn check_range_index(
    schema: &Schema,
    pandas_metadata: Option<&str>,
    table: Option<&TableDefinition>,
    count_rows: impl FnOnce() -> EngineResult<usize>,
) -> EngineResult<()> {
    let index = pandas_metadata.and_then(|text| {
        let metadata: serde_json::Value = serde_json::from_str(text).ok()?;
        let index = RangeIndex::deserialize(&metadata["index_columns"][0]).ok()?;
        let name = match table {
            Some(table) => find_column(table, &index.name)?.name.clone(),
            None => index.name,
        };
        let is_new =
            (schema.fields().iter()).all(|field| !field.name().eq_ignore_ascii_case(&name));
        (is_new && !name.is_empty() && index.step != 0).then_some(RangeIndex { name, ..index })
    });
    let Some(index) = index else {
        return Ok(());
    };
    let [start, stop, step] = [index.start, index.stop, index.step].map(i128::from);
    if ((stop - start + step - step.signum()) / step).max(0) != count_rows()? as i128 {
        return Ok(());
    }
    Err(EngineError::invalid(format!(
        "the pandas index {} is only a range in the file's metadata, which may not match the order of the rows: write the file with index=True or after reset_index(), or create the table first without that column",
        quote_identifier(&index.name)
    )))
}
