//! Conversions between the model engine's rows and Arrow.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, UInt64Array};
use arrow::datatypes::UInt64Type;

use super::files::{Row, Value};

/// The engine ignores this column, which makes a load of a few rows as large as a bulk load.
pub const PADDING_COLUMN: &str = "padding";

/// The engine drops rows with this id, which make an append of a few rows fill a row group.
pub const FILLER_ID: u64 = u64::MAX;

pub fn create_id_batch(ids: &[u64]) -> RecordBatch {
    let column: ArrayRef = Arc::new(UInt64Array::from(ids.to_vec()));
    RecordBatch::try_from_iter([("id", column)]).expect("one column is a valid batch")
}

pub fn read_ids(rows: &[Row]) -> Vec<u64> {
    rows.iter().map(|row| get_integer(row, 0)).collect()
}

pub fn get_integer(row: &Row, column_index: usize) -> u64 {
    match &row[column_index] {
        Value::Integer(value) => *value,
        Value::Text(text) => panic!("column {column_index} is {text:?}, expected an integer"),
    }
}

pub fn convert_to_rows(batch: &RecordBatch) -> impl Iterator<Item = Row> {
    let ids = batch.column(0).as_primitive_opt::<UInt64Type>();
    let is_id_table = batch.schema_ref().field(0).name() == "id";
    let is_filler =
        move |index| is_id_table && ids.is_some_and(|ids| ids.value(index) == FILLER_ID);
    let indexes = (0..batch.num_rows()).filter(move |index| !is_filler(*index));
    indexes.map(|index| {
        let convert_cell = |column: &ArrayRef| match column.as_primitive_opt::<UInt64Type>() {
            Some(integers) => Value::Integer(integers.value(index)),
            None => Value::Text(column.as_string::<i32>().value(index).to_owned()),
        };
        let padding_index = batch.schema_ref().index_of(PADDING_COLUMN);
        let columns = &batch.columns()[..padding_index.unwrap_or(batch.num_columns())];
        columns.iter().map(convert_cell).collect()
    })
}

pub fn convert_to_batch(rows: &[Row]) -> Option<RecordBatch> {
    let columns = rows.first()?.iter().enumerate().map(|(index, first)| {
        let column: ArrayRef = match first {
            Value::Integer(_) => Arc::new(UInt64Array::from_iter_values(
                rows.iter().map(|row| get_integer(row, index)),
            )),
            Value::Text(_) => Arc::new(StringArray::from_iter(rows.iter().map(|row| {
                let Value::Text(text) = &row[index] else {
                    return None;
                };
                Some(text)
            }))),
        };
        (format!("column{index}"), column)
    });
    RecordBatch::try_from_iter(columns).ok()
}
