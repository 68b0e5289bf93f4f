//! Runs the statements that reuse generates. Any error only makes the query run as written.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use pagelayer_analysis::{Result, Unsupported};
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::GeneratedOutput;

use crate::cache::measure_rows;
use crate::execute::Execution;

const MAX_OUTPUT_BYTES: u64 = 64 << 20;

pub fn convert_error(error: impl std::fmt::Display) -> Unsupported {
    Unsupported(error.to_string())
}

pub fn get_current_instant() -> std::time::Instant {
    tokio::time::Instant::now().into_std()
}

/// Returns all rows, or more than `max_row_count`.
pub async fn query_batch(
    execution: &mut Execution,
    sql: String,
    input: Option<RecordBatch>,
    max_row_count: usize,
) -> Result<RecordBatch> {
    tracing::trace!(sql, "running a generated query");
    let inputs = Vec::from_iter(input.map(Rows::from));
    let is_within_limit = |rows: &Rows| {
        rows.batches
            .iter()
            .map(RecordBatch::num_rows)
            .sum::<usize>()
            <= max_row_count
    };
    let can_buffer = |rows: &Rows| is_within_limit(rows) && measure_rows(rows) <= MAX_OUTPUT_BYTES;
    let rows =
        execution.run_generated_query(sql, inputs, GeneratedOutput::Intermediate, can_buffer);
    match rows.await.map_err(convert_error)? {
        Some(rows) if !execution.has_open_result() || !is_within_limit(&rows) => {
            concat_batches(&rows.schema, &rows.batches).map_err(convert_error)
        }
        _ => Err(Unsupported(format!(
            "a partial result exceeds {MAX_OUTPUT_BYTES} bytes"
        ))),
    }
}
