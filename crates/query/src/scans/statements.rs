//! The two ways to scan a part: for many templates natively, or with the SQL of one.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{GeneratedOutput, ReaderReply, ReaderRequest};
use pagelayer_engine_protocol::shared_scan::{OutputStatus, SharedOutput};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_frontend::{RequestError, Result};

use super::parts::Part;
use super::results::MAX_OUTPUT_BYTES;
use super::sources::ScanSource;
use super::task::ScanOutput;
use crate::cache::measure_rows;

/// What a statement gives for one output.
pub enum StatementOutput {
    Rows(RecordBatch),
    TooLarge,
    /// It needs another statement.
    Postponed,
}

/// Each output must have a scan template. See `SharedScan::applies_common_conditions`.
pub async fn run_shared_scan(
    source: &mut ScanSource,
    table: &TableName,
    part: &Part,
    outputs: &[ScanOutput],
    applies_common_conditions: bool,
) -> Result<Vec<StatementOutput>> {
    let convert_output = |output: &ScanOutput| {
        let times = output.get_times();
        SharedOutput {
            template: (output.query.get_scan_template().cloned()).expect("the output is shareable"),
            bucket_shift: output.get_bucket_shift(),
            times: (times.min, times.max),
            max_row_count: output.max_row_count,
        }
    };
    let dimensions = outputs
        .iter()
        .flat_map(|output| output.query.get_dimensions());
    let names = BTreeSet::from_iter(dimensions.map(|read| &read.table)).into_iter();
    let renamed_tables =
        Vec::from_iter(names.map(|name| (name.clone(), source.get_table_name(name))));
    let (table, execution) = (&source.get_table_name(table), &mut source.execution);
    let shared_outputs = outputs.iter().map(convert_output).collect();
    let mut scan = (outputs[0].query).create_shared_scan(table, &part.row_ids, shared_outputs);
    scan.renamed_tables = renamed_tables;
    scan.applies_common_conditions = applies_common_conditions;
    let create_error = || RequestError::Unavailable("the engine sent an unexpected reply".into());
    let request = ReaderRequest::RunSharedScan(scan);
    let (ReaderReply::SharedScan(statuses), streams) = execution.call(request, &[]).await? else {
        return Err(create_error());
    };
    let mut batches = streams.into_iter().map(|mut rows| {
        (rows.batches.pop()).unwrap_or_else(|| RecordBatch::new_empty(rows.schema))
    });
    Result::from_iter(statuses.into_iter().map(|status| {
        Ok(match status {
            OutputStatus::Complete => {
                StatementOutput::Rows(batches.next().ok_or_else(create_error)?)
            }
            OutputStatus::TooLarge => StatementOutput::TooLarge,
            OutputStatus::Postponed => StatementOutput::Postponed,
        })
    }))
}

pub async fn run_own_sql(
    source: &mut ScanSource,
    table: &TableName,
    part: &Part,
    output: &ScanOutput,
) -> Result<StatementOutput> {
    let (shift, times) = (output.get_bucket_shift(), output.get_times());
    let query = (output.query).rename_dimensions(|table| source.get_table_name(table));
    let (table, execution) = (&source.get_table_name(table), &mut source.execution);
    let sql = query.get_bucket_sql(table, &part.row_ids, shift, times);
    tracing::trace!(sql, "running a template's own SQL");
    let is_within_limits = |rows: &Rows| {
        let row_count: usize = rows.batches.iter().map(RecordBatch::num_rows).sum();
        row_count <= output.max_row_count && measure_rows(rows) <= MAX_OUTPUT_BYTES as u64
    };
    let kind = GeneratedOutput::Intermediate;
    let rows = execution.run_generated_query(sql, Vec::new(), kind, is_within_limits);
    Ok(match rows.await?.filter(is_within_limits) {
        Some(rows) => StatementOutput::Rows(convert_rows(&rows, output.query.has_time_column())?),
        None => StatementOutput::TooLarge,
    })
}

/// Gives the rows the columns of a [`ScanOutput`].
fn convert_rows(rows: &Rows, has_times: bool) -> Result<RecordBatch, ArrowError> {
    let batch = concat_batches(&rows.schema, &rows.batches)?;
    let mut columns = Vec::from_iter(rows.schema.fields().iter().zip(batch.columns().to_vec()));
    if has_times {
        let mut times = columns.split_off(columns.len() - 2);
        for (_, column) in &mut times {
            *column = cast(column, &DataType::Int64)?;
        }
        // The times replace the bucket.
        columns.splice(1..2, times);
    }
    let (fields, columns): (Vec<_>, _) = (columns.into_iter())
        .map(|(field, column)| {
            let unnamed = Field::new("", column.data_type().clone(), true);
            (unnamed.with_metadata(field.metadata().clone()), column)
        })
        .unzip();
    RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)
}
