//! Checks the batches that clients send, and splits those that expand when they are decoded.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, RecordBatch, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow_select::dictionary::garbage_collect_any_dictionary;
use futures::{StreamExt, TryStreamExt, stream};

use super::decoded_size::{MAX_MEASURED_BYTES, get_decoded_bytes};
use crate::engine::{get_batch_bytes, quote_identifier};
use crate::sequencer::error::{Result, SequencerError};
use pagelayer_frontend::BatchStream;

/// The most that a row or a statement's parameters may decode to.
const MAX_DECODED_BYTES: usize = 256 << 20;
/// A batch that decodes to more than this, and to more than twice its buffers, is split.
const SLICE_BYTES: usize = 16 << 20;
/// The engine holds each parameter of a batch as an object of its own.
const MAX_PARAMETER_BATCH_CELLS: usize = 1 << 20;

/// The same rows, in batches whose decoded size is bounded.
pub fn prepare_rows(batches: BatchStream) -> BatchStream {
    let prepare_batch = async |batch: RecordBatch| {
        check_columns(&batch)?;
        let (batch, mut slices) = (remove_unused_values(batch)?, Vec::new());
        // Each slice has a copy of the shared buffers once it is encoded.
        let max_bytes = SLICE_BYTES.max(2 * get_batch_bytes(&batch));
        split_batch(batch, max_bytes, &mut slices)?;
        Ok(stream::iter(slices).map(Ok))
    };
    batches.and_then(prepare_batch).try_flatten().boxed()
}

/// The batches of a stream can share a dictionary, of which each encoding would have a copy.
fn remove_unused_values(batch: RecordBatch) -> Result<RecordBatch> {
    let is_sparse = |column: &ArrayRef| {
        (column.as_any_dictionary_opt()).is_some_and(|array| array.values().len() > array.len())
    };
    if !batch.columns().iter().any(is_sparse) {
        return Ok(batch);
    }
    let columns = batch
        .columns()
        .iter()
        .map(|column| match is_sparse(column) {
            true => garbage_collect_any_dictionary(column.as_any_dictionary()),
            false => Ok(column.clone()),
        });
    Ok(RecordBatch::try_new(
        batch.schema(),
        columns.collect::<Result<_, _>>()?,
    )?)
}

/// The same rows, in batches whose cell count is bounded.
pub fn prepare_parameters(batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
    let (mut slices, mut total_bytes) = (Vec::new(), 0_usize);
    for batch in batches {
        total_bytes = total_bytes.saturating_add(get_decoded_bytes(&batch));
        if total_bytes > MAX_DECODED_BYTES {
            return Err(SequencerError::Invalid(format!(
                "the decoded parameters exceed the limit of {MAX_DECODED_BYTES} bytes; use bulk ingest"
            )));
        }
        check_columns(&batch)?;
        let max_row_count = MAX_PARAMETER_BATCH_CELLS.checked_div(batch.num_columns());
        let max_row_count = max_row_count.unwrap_or(usize::MAX).max(1);
        let starts = (0..batch.num_rows().max(1)).step_by(max_row_count);
        slices.extend(
            starts.map(|start| batch.slice(start, max_row_count.min(batch.num_rows() - start))),
        );
    }
    Ok(slices)
}

fn split_batch(batch: RecordBatch, max_bytes: usize, slices: &mut Vec<RecordBatch>) -> Result<()> {
    let (size_bytes, row_count) = (get_decoded_bytes(&batch), batch.num_rows());
    let (subject, limit_bytes) = match row_count {
        1 => ("a row", MAX_DECODED_BYTES),
        _ => ("a record batch", MAX_MEASURED_BYTES),
    };
    if size_bytes > limit_bytes {
        return Err(SequencerError::Invalid(format!(
            "{subject} exceeds the limit of {limit_bytes} bytes once its dictionaries, runs, views and NULL columns are decoded; send smaller batches"
        )));
    }
    if size_bytes <= max_bytes || row_count <= 1 {
        slices.push(batch);
        return Ok(());
    }
    let slice_row_count = (row_count / size_bytes.div_ceil(max_bytes * 3 / 4)).max(1);
    for start in (0..row_count).step_by(slice_row_count) {
        let slice = batch.slice(start, slice_row_count.min(row_count - start));
        split_batch(slice, max_bytes, slices)?;
    }
    Ok(())
}

fn check_columns(batch: &RecordBatch) -> Result<()> {
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        if let Some((value, unit)) = find_invalid_timestamp(&column.to_data()) {
            return Err(SequencerError::Invalid(format!(
                "column {}: timestamp {value} ({unit:?}) is outside DuckDB's range; check the column's unit",
                quote_identifier(field.name())
            )));
        }
    }
    Ok(())
}

/// DuckDB imports a timestamp that has no value in microseconds. Casting or printing it is then an
/// internal error, which invalidates the instance.
fn find_invalid_timestamp(data: &ArrayData) -> Option<(i64, TimeUnit)> {
    let (unit, unit_microseconds) = match data.data_type() {
        DataType::Timestamp(unit @ TimeUnit::Second, _) => (*unit, 1_000_000),
        DataType::Timestamp(unit @ TimeUnit::Millisecond, _) => (*unit, 1_000),
        _ => return data.child_data().iter().find_map(find_invalid_timestamp),
    };
    let values = cast(&make_array(data.clone()), &DataType::Int64).ok()?;
    let is_infinity = |value: i64| value == i64::MAX || value == -i64::MAX;
    let is_invalid =
        |value: &i64| value.checked_mul(unit_microseconds).is_none() && !is_infinity(*value);
    let mut values = values.as_primitive::<Int64Type>().iter().flatten();
    values.find(is_invalid).map(|value| (value, unit))
}
