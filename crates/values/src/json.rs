//! Rows as JSON objects. Numbers keep every digit, and a value without a JSON type is its text.

use std::collections::BTreeSet;

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};

use crate::decoded_size::get_decoded_bytes;
use crate::text::json_value::write_string;
pub use crate::text::json_value::write_value;
use crate::{create_column_error, text};

/// Fails if a column has no JSON form, or the name of another column.
pub fn check_schema(schema: &Schema) -> Result<(), ArrowError> {
    let mut names = BTreeSet::new();
    if let Some(field) = (schema.fields().iter()).find(|field| !names.insert(field.name())) {
        let cause = "a JSON object cannot hold two columns of one name; rename one with AS";
        return Err(create_column_error(
            field,
            ArrowError::CastError(cause.to_owned()),
        ));
    }
    text::check_schema(schema)
}

/// Divides `batch` evenly into slices whose JSON has about `size_bytes`. None is empty.
pub fn split_batch(batch: RecordBatch, size_bytes: usize) -> impl Iterator<Item = RecordBatch> {
    let row_count = batch.num_rows();
    let fields = batch.schema_ref().fields().iter();
    let key_bytes = fields.map(|field| field.name().len()).sum::<usize>();
    let row_bytes = key_bytes + get_decoded_bytes(&batch) / row_count.max(1);
    let step = (size_bytes / row_bytes.max(1)).max(1);
    ((0..row_count).step_by(step)).map(move |start| batch.slice(start, step.min(row_count - start)))
}

/// The rows as objects, separated by commas. The schema must have passed [`check_schema`].
pub fn format_rows(batch: &RecordBatch) -> Result<String, ArrowError> {
    text::check_expansion(batch)?;
    let mut columns = Vec::new();
    for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let mut key = if columns.is_empty() { "" } else { "," }.to_owned();
        write_string(&mut key, field.name());
        // Creating a formatter costs more than using it.
        let is_number = array.data_type().is_integer() || array.data_type().is_floating();
        let formatter = is_number.then(|| ArrayFormatter::try_new(array, &FormatOptions::new()));
        columns.push((field, array, key + ":", formatter.transpose()?));
    }
    let mut output = String::new();
    for row_index in 0..batch.num_rows() {
        output.push_str(if row_index == 0 { "{" } else { ",{" });
        for (field, array, key, formatter) in &columns {
            output.push_str(key);
            if let Some(formatter) = formatter {
                let start = output.len();
                formatter.value(row_index).write(&mut output)?;
                // NULL, NaN and the infinities do not end with a digit.
                if output.ends_with(|last: char| last.is_ascii_digit()) {
                    continue;
                }
                output.truncate(start);
            }
            write_value(&mut output, array, row_index)
                .map_err(|error| create_column_error(field, error))?;
        }
        output.push('}');
    }
    Ok(output)
}
