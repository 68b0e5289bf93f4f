//! Rolls and merges the partitions of partitioned tables (docs/guide/partitions.md).
//!
//! Neither changes a table's rows, so neither has a log record: recovery may keep or lose it.
//!
//! - A roll runs inside a seal, while no client has an engine transaction open.
//! - A merge step holds the table's insert lock, so appends continue and barriers wait. It counts as
//!   a write, so a transaction with an older snapshot cannot update the rows that it moved.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::TableSummary;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::engine::{EngineConnection, TableName, TableReference, quote_identifier};
use crate::sequencer::Sequencer;
use crate::sequencer::catalog::{Footprint, LockMode, TableSet};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{ROW_GROUP_ROWS, TARGET_STEP_DURATION, compute_step_rows};
use crate::sequencer::state::State;

/// Merge steps start only in this share of the seal interval, right after a checkpoint.
const MERGE_TIME_SHARE: f64 = 0.2;
const MAX_MERGE_DURATION: Duration = Duration::from_secs(10);
const MIN_PRELOADED_DATABASE_ROWS: u64 = 1000 * ROW_GROUP_ROWS;
const MIN_PRELOADED_TABLE_ROWS: u64 = 100 * ROW_GROUP_ROWS;
const CONCURRENT_PRELOAD_COUNT: usize = 4;

#[derive(Default)]
pub struct Partitions {
    merge_allowed: Notify,
    /// For requests that arrive during a seal.
    last_summaries: Mutex<Option<Vec<TableSummary>>>,
}

impl Sequencer {
    /// The sizes may lag by one seal.
    pub async fn list_tables(&self) -> Result<Vec<TableSummary>> {
        let list_tables = self
            .0
            .run_request(async |state, _| state.list_tables().await);
        self.run_call(list_tables).await
    }
}

impl State {
    async fn list_tables(&self) -> Result<Vec<TableSummary>> {
        let last_summaries = self.partitions.last_summaries.lock().clone();
        // The query's transaction could make DuckDB refuse a checkpoint.
        let _gate = match (self.commit_gate.try_read(), last_summaries) {
            (Ok(gate), _) => gate,
            (Err(_), Some(summaries)) => return Ok(summaries),
            (Err(_), None) => self.commit_gate.read().await,
        };
        let mut connection = self.connections.acquire().await?;
        let summaries = connection.list_tables().await?;
        self.connections.release(connection);
        *self.partitions.last_summaries.lock() = Some(summaries.clone());
        Ok(summaries)
    }

    /// Has the engine load the row group lists that its next checkpoint needs. Inside the checkpoint
    /// that would delay every statement.
    pub async fn preload_large_tables(&self) -> Result<()> {
        let tables = ignore_recoverable_error(self.list_tables().await, "list tables")?;
        let row_count: u64 = tables.iter().map(|table| table.estimated_row_count).sum();
        if row_count < MIN_PRELOADED_DATABASE_ROWS {
            return Ok(());
        }
        let preload = async {
            // On a view, count(*) would also load every column's metadata.
            let sql = format!(
                "SELECT schema_name, table_name FROM system.main.duckdb_tables()
                 WHERE NOT temporary AND estimated_size >= {MIN_PRELOADED_TABLE_ROWS}"
            );
            let mut queries = Vec::new();
            for batch in self.run_trusted_query(sql).await? {
                let [schemas, names] = [0, 1].map(|index| batch.column(index).as_string::<i32>());
                queries.extend((0..batch.num_rows()).map(|row| {
                    let [schema, name] =
                        [schemas, names].map(|texts| quote_identifier(texts.value(row)));
                    format!("SELECT count(*) FROM {schema}.{name}")
                }));
            }
            futures::stream::iter(queries)
                .map(|sql| self.run_trusted_query(sql))
                .buffer_unordered(CONCURRENT_PRELOAD_COUNT)
                .try_concat()
                .await
        };
        ignore_recoverable_error(preload.await, "preload a table").map(drop)
    }

    async fn run_trusted_query(&self, sql: String) -> Result<Vec<RecordBatch>> {
        let mut connection = self.connections.acquire().await?;
        let batches = connection.execute_trusted(&sql, None).await?;
        self.connections.release(connection);
        Ok(batches)
    }

    /// The caller is a seal: it holds the commit gate exclusively and has paused admission.
    pub async fn roll_partitions(&self, connection: &mut dyn EngineConnection) -> Result<()> {
        self.partitions.merge_allowed.notify_one();
        if !self.admission.is_idle() {
            return Ok(());
        }
        let _step = self.start_engine_step();
        let result = connection.roll_partitions().await;
        if result != Ok(0) {
            self.record_layout_change(TableSet::default());
        }
        let roll_count = ignore_recoverable_error(result.map_err(Into::into), "roll partitions")?;
        metrics::counter!("pagelayer_gateway_partition_rolls_total").increment(roll_count);
        Ok(())
    }

    fn record_layout_change(&self, written_tables: TableSet) {
        let footprint = Footprint {
            inserted: written_tables,
            changes_catalog: true,
            ..Footprint::default()
        };
        self.catalog.start_commit(&footprint);
        self.catalog.finish_commit(&footprint);
    }

    /// Merges after each seal that holds new writes.
    pub async fn run_merger(self: Arc<Self>, seal_interval: Duration) -> Result<()> {
        let time_budget = seal_interval
            .mul_f64(MERGE_TIME_SHARE)
            .min(MAX_MERGE_DURATION);
        loop {
            self.partitions.merge_allowed.notified().await;
            drop(self.commit_gate.read().await);
            let deadline = Instant::now() + time_budget;
            let mut tables = ignore_recoverable_error(self.list_tables().await, "list tables")?;
            tables.retain(|table| table.partition_count > self.options.max_partitions);
            tables.sort_by_key(|table| std::cmp::Reverse(table.partition_count));
            for table in tables {
                ignore_recoverable_error(
                    self.merge_table(table, deadline).await,
                    "merge partitions",
                )?;
                if Instant::now() >= deadline {
                    break;
                }
            }
        }
    }

    /// Runs at least one step.
    async fn merge_table(&self, table: TableSummary, deadline: Instant) -> Result<()> {
        let mut connection = self.connections.acquire().await?;
        let name = connection.resolve_table(&create_reference(table)).await?;
        let mut row_count = ROW_GROUP_ROWS;
        // A table whose barrier is held for long is skipped until the next seal.
        while let Some(duration) = self
            .run_merge_step(&mut *connection, &name, row_count)
            .await?
            && Instant::now() < deadline
        {
            row_count = compute_step_rows(row_count, duration);
        }
        self.connections.release(connection);
        Ok(())
    }

    /// Returns the step's duration, or `None` if there was none.
    async fn run_merge_step(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
        row_count: u64,
    ) -> Result<Option<Duration>> {
        let tables = TableSet::from_name(table);
        let lock = self
            .locks
            .acquire(self.locks.create_owner(), LockMode::Insert, tables.clone());
        let Ok(_lock) = tokio::time::timeout(TARGET_STEP_DURATION, lock).await else {
            return Ok(None);
        };
        // It fails once a seal waits for the gate.
        let Ok(_gate) = self.commit_gate.try_read() else {
            return Ok(None);
        };
        if self.check_writable().is_err() {
            return Ok(None);
        }
        let (_step, started_at) = (self.start_engine_step(), Instant::now());
        let max_partition_count = self.options.max_partitions;
        let Some(moved_count) = connection
            .merge_partitions(table, max_partition_count, row_count)
            .await?
        else {
            return Ok(None);
        };
        self.record_layout_change(tables);
        self.environment
            .crash_point("partition.after_merge_step")
            .await;
        metrics::counter!("pagelayer_gateway_merged_partition_rows_total").increment(moved_count);
        Ok(Some(started_at.elapsed()))
    }
}

fn create_reference(table: TableSummary) -> TableReference {
    TableReference {
        catalog: None,
        schema: Some(table.schema),
        name: table.name,
    }
}

/// A failed action has changed nothing. A roll or merge is tried again after the next write.
fn ignore_recoverable_error<T: Default>(result: Result<T>, action: &str) -> Result<T> {
    match result {
        Err(error) if !matches!(error, SequencerError::OutcomeUnknown(_)) => {
            tracing::warn!(%error, "cannot {action}");
            Ok(T::default())
        }
        result => result,
    }
}
