//! Rolls and compacts the partitions of partitioned tables (docs/guide/partitions.md).
//!
//! Neither changes a table's rows, so neither has a log record: recovery may keep or lose it.
//!
//! - A roll runs inside a seal, while no client has an engine transaction open.
//! - A compaction step holds the table's insert lock, so appends continue and exclusive locks wait.
//!   It counts as a write, so a transaction with an older snapshot cannot update the rows that it
//!   moved.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::TableSummary;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::engine::{EngineConnection, TableName, TableReference, quote_identifier};
use crate::sequencer::catalog::{Catalog, Footprint, TableSet};
use crate::sequencer::commit::{CommitGuard, CommitLog, LockMode};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{ROW_GROUP_ROWS, TARGET_STEP_DURATION, compute_step_rows};
use crate::sequencer::runtime::Runtime;

/// Compaction steps start only in this share of the seal interval, right after a checkpoint.
const COMPACTION_TIME_SHARE: f64 = 0.2;
const MAX_COMPACTION_DURATION: Duration = Duration::from_secs(10);
const MIN_PRELOADED_DATABASE_ROWS: u64 = 1000 * ROW_GROUP_ROWS;
const MIN_PRELOADED_TABLE_ROWS: u64 = 100 * ROW_GROUP_ROWS;
const CONCURRENT_PRELOAD_COUNT: usize = 4;

pub struct Partitions {
    runtime: Arc<Runtime>,
    catalog: Arc<Catalog>,
    log: Arc<CommitLog>,
    compaction_allowed: Notify,
    /// For requests that arrive during a seal.
    last_summaries: Mutex<Option<Vec<TableSummary>>>,
}

impl Partitions {
    pub fn new(runtime: &Arc<Runtime>, catalog: &Arc<Catalog>, log: &Arc<CommitLog>) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            catalog: catalog.clone(),
            log: log.clone(),
            compaction_allowed: Default::default(),
            last_summaries: Default::default(),
        })
    }

    /// The sizes may lag by one seal.
    pub async fn list_tables(&self) -> Result<Vec<TableSummary>> {
        let last_summaries = self.last_summaries.lock().clone();
        // The query's transaction could make DuckDB refuse a checkpoint.
        let guard = match (self.log.order.try_lock_shared(), last_summaries) {
            (Some(guard), _) => guard,
            (None, Some(summaries)) => return Ok(summaries),
            (None, None) => self.log.order.lock_shared().await,
        };
        self.read_summaries(&guard).await
    }

    /// Lets [`Self::list_tables`] answer while `guard` is held.
    pub(super) async fn cache_summaries(&self, guard: &CommitGuard) -> Result<()> {
        ignore_recoverable_error(self.read_summaries(guard).await, "list tables").map(drop)
    }

    async fn read_summaries(&self, _guard: &CommitGuard) -> Result<Vec<TableSummary>> {
        let mut connection = self.runtime.connections.acquire().await?;
        let summaries = connection.list_tables().await?;
        self.runtime.connections.release(connection);
        *self.last_summaries.lock() = Some(summaries.clone());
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
        let mut connection = self.runtime.connections.acquire().await?;
        let batches = connection.execute_trusted(&sql, None).await?;
        self.runtime.connections.release(connection);
        Ok(batches)
    }

    /// `is_idle` means that no client has an engine transaction open, or can begin one.
    pub async fn roll(&self, guard: &CommitGuard, is_idle: bool) -> Result<()> {
        assert!(guard.is_exclusive());
        self.compaction_allowed.notify_one();
        if !is_idle {
            return Ok(());
        }
        let _step = self.runtime.start_engine_step();
        let mut connection = self.runtime.connections.acquire().await?;
        let result = connection.roll_partitions().await;
        self.runtime.connections.release(connection);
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

    /// Compacts after each seal that holds new writes.
    pub async fn run_compaction(self: Arc<Self>) -> Result<()> {
        let time_budget = self
            .runtime
            .seal_interval
            .mul_f64(COMPACTION_TIME_SHARE)
            .min(MAX_COMPACTION_DURATION);
        loop {
            self.compaction_allowed.notified().await;
            drop(self.log.order.lock_shared().await);
            let deadline = Instant::now() + time_budget;
            let mut tables = ignore_recoverable_error(self.list_tables().await, "list tables")?;
            tables.retain(|table| table.partition_count > self.runtime.options.max_partitions);
            tables.sort_by_key(|table| std::cmp::Reverse(table.partition_count));
            for table in tables {
                ignore_recoverable_error(
                    self.compact_table(table, deadline).await,
                    "compact partitions",
                )?;
                if Instant::now() >= deadline {
                    break;
                }
            }
        }
    }

    /// Runs at least one step.
    async fn compact_table(&self, table: TableSummary, deadline: Instant) -> Result<()> {
        let mut connection = self.runtime.connections.acquire().await?;
        let name = connection.resolve_table(&create_reference(table)).await?;
        let mut row_count = ROW_GROUP_ROWS;
        // A table whose exclusive lock is held for long is skipped until the next seal.
        while let Some(duration) = self
            .run_compaction_step(&mut *connection, &name, row_count)
            .await?
            && Instant::now() < deadline
        {
            row_count = compute_step_rows(row_count, duration);
        }
        self.runtime.connections.release(connection);
        Ok(())
    }

    /// Returns the step's duration, or `None` if there was none.
    async fn run_compaction_step(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
        row_count: u64,
    ) -> Result<Option<Duration>> {
        let tables = TableSet::from_name(table);
        let lock = self.log.table_locks.acquire(
            self.log.table_locks.create_owner(),
            LockMode::Insert,
            tables.clone(),
        );
        let Ok(_lock) = tokio::time::timeout(TARGET_STEP_DURATION, lock).await else {
            return Ok(None);
        };
        // It fails once a seal waits for the lock.
        let Some(_guard) = self.log.order.try_lock_shared() else {
            return Ok(None);
        };
        if self.runtime.check_writable().is_err() {
            return Ok(None);
        }
        let (_step, started_at) = (self.runtime.start_engine_step(), Instant::now());
        let max_partition_count = self.runtime.options.max_partitions;
        let Some(moved_count) = connection
            .compact_partitions(table, max_partition_count, row_count)
            .await?
        else {
            return Ok(None);
        };
        self.record_layout_change(tables);
        self.runtime
            .crash_point("partition.after_compaction_step")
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

/// A failed action has changed nothing. A roll or compaction is tried again after the next write.
fn ignore_recoverable_error<T: Default>(result: Result<T>, action: &str) -> Result<T> {
    match result {
        Err(error) if !matches!(error, SequencerError::OutcomeUnknown(_)) => {
            tracing::warn!(%error, "cannot {action}");
            Ok(T::default())
        }
        result => result,
    }
}
