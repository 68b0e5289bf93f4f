//! Scans a part with the SQL of one template.

use arrow::array::RecordBatch;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::GeneratedOutput;
use pagelayer_engine_protocol::types::TableName;

use super::parts::{Part, convert_arrow_error, create_batch};
use super::task::{ScanError, ScanOutput};
use crate::cache::measure_rows;
use crate::execute::Execution;

pub const MAX_OUTPUT_BYTES: u64 = 64 << 20;

pub async fn run_own_sql(
    execution: &mut Execution,
    table: &TableName,
    part: &Part,
    output: &ScanOutput,
) -> Result<RecordBatch, ScanError> {
    let (shift, times) = (output.grain.get_bucket_shift(), output.grain.get_times());
    let sql = (output.query).get_bucket_sql(table, &part.row_ids, shift, times);
    tracing::trace!(sql, "running a template's own SQL");
    let is_within_limits = |rows: &Rows| {
        let row_count: usize = rows.batches.iter().map(RecordBatch::num_rows).sum();
        row_count <= output.max_row_count && measure_rows(rows) <= MAX_OUTPUT_BYTES
    };
    let kind = GeneratedOutput::Intermediate;
    let rows = execution.run_generated_query(sql, Vec::new(), kind, is_within_limits);
    let rows = rows.await?.filter(is_within_limits);
    let rows = rows.ok_or(ScanError::TooManyRows)?;
    convert_rows(&rows, output.query.has_time_column()).map_err(convert_arrow_error)
}

/// Gives the rows the columns of a [`ScanOutput`].
fn convert_rows(rows: &Rows, has_times: bool) -> Result<RecordBatch, ArrowError> {
    let batch = concat_batches(&rows.schema, &rows.batches)?;
    let fields = rows.schema.fields().iter().map(|field| &**field);
    let mut columns = Vec::from_iter(fields.zip(batch.columns().iter().cloned()));
    if has_times {
        let mut times = columns.split_off(columns.len() - 2);
        for (_, column) in &mut times {
            *column = cast(column, &DataType::Int64)?;
        }
        // The times replace the bucket.
        columns.splice(1..2, times);
    }
    create_batch(columns)
}
