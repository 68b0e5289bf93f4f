//! Derives the partial queries of SQL texts, and scans them. The benchmark of scans uses it too.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Int64Type};
use pagelayer_analysis::{FactScan, PartialQuery, Plan, TableStatistics, TimeRange};
use pagelayer_engine_client::*;
use pagelayer_engine_protocol::reader::{GeneratedOutput, ReaderReply, ReaderRequest};
use pagelayer_engine_protocol::shared_scan::{OutputStatus, SharedOutput};

#[derive(Clone, Debug)]
pub struct Output {
    pub query: PartialQuery,
    pub bucket_shift: u32,
    pub times: TimeRange,
    pub max_row_count: usize,
}

pub async fn open_engine(
    launcher: ProcessLauncher,
    database_file: &Path,
    spill_directory: &Path,
) -> Arc<EngineProcess> {
    let role = EngineRole::Service {
        files: EngineFiles {
            database_file: database_file.to_owned(),
            spill_directory: spill_directory.to_owned(),
        },
        uses_direct_io: false,
        memory_ceiling_bytes: u64::MAX,
    };
    launcher.launch_engine(role).unwrap().open().await.unwrap()
}

pub async fn connect_in_zone(process: &Arc<EngineProcess>, time_zone: &str) -> ReaderConnection {
    let mut connection = ReaderConnection::open(process).await.unwrap();
    let request = ReaderRequest::RestoreSettings(vec![format!("SET TimeZone = '{time_zone}'")]);
    connection.call(request, &[]).await.unwrap();
    connection
}

pub async fn query_batch(
    connection: &mut ReaderConnection,
    sql: String,
) -> EngineResult<RecordBatch> {
    let mut request = ReaderRequest::Run {
        sql,
        input_count: 0,
        output: GeneratedOutput::Intermediate,
    };
    let mut batches = Vec::new();
    loop {
        let (reply, streams) = connection.call(request, &[]).await?;
        batches.extend_from_slice(&streams[0].batches);
        if let ReaderReply::Rows { is_complete: true } = reply {
            return Ok(concat_batches(&streams[0].schema, &batches)?);
        }
        request = ReaderRequest::Fetch;
    }
}

pub fn read_integers(batch: &RecordBatch, column_index: usize) -> Vec<Option<i64>> {
    let values = cast(batch.column(column_index), &DataType::Int64).unwrap();
    values.as_primitive::<Int64Type>().iter().collect()
}

/// The scans of the query's aggregations, as a query service derives them.
pub async fn list_fact_scans(
    connection: &mut ReaderConnection,
    sql: &str,
) -> Result<Vec<FactScan>, Box<dyn std::error::Error>> {
    let request = ReaderRequest::SerializePlan {
        sql: sql.to_owned(),
        is_optimized: false,
        candidates: None,
    };
    let (ReaderReply::Plan(serialized), _) = connection.call(request, &[]).await? else {
        unreachable!("the reply is a plan");
    };
    let mut plan = Plan::parse(
        &serialized.json,
        serialized.column_names,
        serialized.now_microseconds,
    )?;
    let times = plan.list_times()?;
    if !times.is_empty() {
        let sql = pagelayer_analysis::ConstantTime::format_query(&times)?;
        let row = query_batch(connection, sql).await?;
        plan.set_times(
            &times,
            &Vec::from_iter((0..row.num_columns()).map(|index| read_integers(&row, index)[0])),
        );
    }
    let mut offsets = Vec::new();
    loop {
        let mut missing_request = None;
        plan.resolve_bounds(&mut |request| {
            let known = offsets.iter().find(|(other, _)| *other == request);
            missing_request = missing_request.or(known.is_none().then_some(request));
            known.and_then(|(_, offsets)| Option::clone(offsets))
        });
        let Some(request) = missing_request else {
            break;
        };
        let outputs = read_integers(&query_batch(connection, request.to_sql()).await?, 0);
        let outputs = Vec::from_iter(outputs.into_iter().flatten());
        offsets.push((request, request.parse_offsets(&outputs)));
    }
    let sql = "SELECT table_name, estimated_size FROM duckdb_tables()";
    let tables = query_batch(connection, sql.to_owned()).await?;
    let (names, row_counts) = (
        tables.column(0).as_string::<i32>(),
        read_integers(&tables, 1),
    );
    let get_statistics = |table: &TableName| {
        let index = names.iter().position(|name| name == Some(&table.name));
        TableStatistics {
            row_count: row_counts[index.unwrap()].unwrap() as u64,
            is_stable: true,
        }
    };
    Ok(plan.decompose(&get_statistics)?.scans)
}

pub async fn run_own_sql(
    connection: &mut ReaderConnection,
    table: &TableName,
    leaves: &[Range<u64>],
    output: &Output,
) -> EngineResult<RecordBatch> {
    let sql = (output.query).get_bucket_sql(table, leaves, output.bucket_shift, output.times);
    query_batch(connection, sql).await
}

/// Returns the rows of each output, or its status.
pub async fn run_shared_scan(
    connection: &mut ReaderConnection,
    table: &TableName,
    leaves: &[Range<u64>],
    outputs: &[Output],
    applies_common_conditions: bool,
) -> EngineResult<Vec<Result<RecordBatch, OutputStatus>>> {
    let convert_output = |output: &Output| SharedOutput {
        template: output.query.get_scan_template().unwrap().clone(),
        bucket_shift: output.bucket_shift,
        times: (output.times.min, output.times.max),
        max_row_count: output.max_row_count,
    };
    let shared_outputs = outputs.iter().map(convert_output).collect();
    let mut scan = (outputs[0].query).create_shared_scan(table, leaves, shared_outputs);
    scan.applies_common_conditions = applies_common_conditions;
    let request = ReaderRequest::RunSharedScan(scan);
    let (ReaderReply::SharedScan(statuses), streams) = connection.call(request, &[]).await? else {
        unreachable!("the reply has statuses");
    };
    let mut batches = (streams.into_iter()).map(|rows| concat_batches(&rows.schema, &rows.batches));
    Ok(Vec::from_iter(statuses.into_iter().map(
        |status| match status {
            OutputStatus::Complete => Ok(batches.next().unwrap().unwrap()),
            other => Err(other),
        },
    )))
}
