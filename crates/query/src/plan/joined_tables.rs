//! Keeps the rows of the small tables that final statements join, so that those need no snapshot.

use std::sync::Arc;

use arrow::array::RecordBatch;
use pagelayer_analysis::{Result, TableInput, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::cache::measure_rows;
use crate::cells::get_layout;
use crate::engines::Worker;
use crate::execute::{CrashSuspect, Executor};
use crate::slices::SliceTable;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, query_batch};

/// Each execution copies the rows, and builds a hash table of them.
const MAX_ROW_COUNT: u64 = 20_000;
const MAX_TABLE_BYTES: u64 = 1 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 1024;

/// I24: with the digest of its columns, which covers their values and the table's deletions.
type Key = (TableInput, Fingerprint);

#[derive(Clone)]
struct RowsWeighter;

impl Weighter<Key, Option<Rows>> for RowsWeighter {
    fn weight(&self, _: &Key, rows: &Option<Rows>) -> u64 {
        ENTRY_OVERHEAD_BYTES + rows.as_ref().map_or(0, measure_rows)
    }
}

/// `None` for a table whose values are too large.
pub struct JoinedTables(Cache<Key, Option<Rows>, RowsWeighter>);

impl JoinedTables {
    pub fn new(capacity_bytes: u64) -> Self {
        Self(Cache::with_weighter(64, capacity_bytes, RowsWeighter))
    }

    /// Concurrent calls for equal rows wait for the first.
    pub async fn get_rows(
        &self,
        executor: &Executor,
        snapshot: &Arc<Snapshot>,
        input: TableInput,
    ) -> Result<Rows> {
        let create_error = || Unsupported("a joined table is too large to be copied".to_owned());
        let name = &input.read.table;
        let catalog = snapshot.get_catalog().await.map_err(convert_error)?;
        (catalog.find_table(&name.schema, &name.name))
            .filter(|table| table.row_count <= MAX_ROW_COUNT)
            .ok_or_else(create_error)?;
        let layout = get_layout(snapshot, name, &input.read.columns).await?;
        let key = (input, layout.get_digest());
        let read_rows = async {
            let row_group_count = layout.row_groups.len();
            let rows = match read_from_slice(executor, snapshot, &key.0, row_group_count).await {
                Ok(rows) => rows,
                Err(_) => read_from_snapshot(executor, snapshot, &key.0).await?,
            };
            Result::Ok(Some(Rows::from(rows)).filter(|rows| measure_rows(rows) <= MAX_TABLE_BYTES))
        };
        (self
            .0
            .get_or_insert_async(&key, Box::pin(read_rows))
            .await?)
            .ok_or_else(create_error)
    }
}

async fn read_from_slice(
    executor: &Executor,
    snapshot: &Arc<Snapshot>,
    input: &TableInput,
    row_group_count: usize,
) -> Result<RecordBatch> {
    let (name, settings) = (&input.read.table, &Arc::default());
    let suspect = CrashSuspect::Rewrite(&input.to_sql(name));
    let execution = executor.start_worker_execution(Worker::Request, settings, suspect);
    let mut execution = execution.await.map_err(convert_error)?;
    let table = SliceTable {
        table: name.clone(),
        columns: input.read.columns.clone(),
        row_groups: Vec::from_iter(0..row_group_count),
        keeps_index: false,
    };
    let slice = (executor
        .slices
        .open_slice(snapshot, vec![table], execution.get_instance()))
    .await?;
    let sql = input.to_sql(&slice.get_table_name(name));
    let rows = query_batch(&mut execution, sql, None, usize::MAX).await?;
    execution.release();
    Ok(rows)
}

async fn read_from_snapshot(
    executor: &Executor,
    snapshot: &Arc<Snapshot>,
    input: &TableInput,
) -> Result<RecordBatch> {
    let sql = input.to_sql(&input.read.table);
    let execution = executor.start_internal_execution(snapshot, &sql).await;
    let mut execution = execution.map_err(convert_error)?;
    let rows = query_batch(&mut execution, sql, None, usize::MAX).await?;
    execution.release();
    Ok(rows)
}
