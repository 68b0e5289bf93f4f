//! Applies logged appends to the engine.
//!
//! Each transaction holds a prefix of each of its tables' queues and the progress rows that say
//! so, which makes recovery exact (I4). It runs under the commit lock, in a task that no client
//! can cancel.
//!
//! Appends that fill a row group together with the table's tail take the tail with them. That
//! changes row ids, but only along with an append, so a transaction that has seen the old ones
//! conflicts when it takes the table's exclusive lock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::CommitSequence;
use pagelayer_rpc::protocol::gateway::{AppendRange, HaltCause};

use super::backlog::{Backlog, PendingAppend, QueueSummary};
use crate::engine::{EngineConnection, TableName};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::{CommitGuard, CommitLog, LockMode};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{ROW_GROUP_ROWS, decode_batches};
use crate::sequencer::runtime::Runtime;

/// The most engine transactions that one call, or the background task, runs at once.
const PARALLELISM: usize = 8;
/// DuckDB commits serially. With more transactions than `PARALLELISM`, the commits of the first
/// overlap the inserts of the others.
const MAX_TRANSACTION_COUNT: usize = 3 * PARALLELISM;
/// The most bytes that one blocking task decodes.
const DECODE_BYTES: usize = 16 << 20;
/// The fixed cost of applying to a table, as a number of bytes.
const TABLE_COST_BYTES: usize = 128 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_ATTEMPTS: u32 = 300;

pub struct Applier {
    pub(super) runtime: Arc<Runtime>,
    pub(super) log: Arc<CommitLog>,
    /// In KiB. It bounds the appends that open transactions keep in memory after their apply.
    pub(super) skipped_space: Arc<tokio::sync::Semaphore>,
    /// When skipped appends last made a transaction conflict.
    pub(super) skip_failed_at: parking_lot::Mutex<Option<tokio::time::Instant>>,
    pub backlog: Arc<Backlog>,
    /// Its exclusive holder suspends the background applies.
    pub background_lock: Arc<tokio::sync::RwLock<()>>,
    /// Held by an apply that has run out of memory, so that those run one at a time.
    low_memory_lock: tokio::sync::Mutex<()>,
    /// The appends up to here are applied one table at a time, so that a rejection names only its cause.
    last_suspect_position: Option<CommitSequence>,
}

impl Applier {
    pub fn new(runtime: &Arc<Runtime>, log: &Arc<CommitLog>, backlog: &Arc<Backlog>) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            log: log.clone(),
            skipped_space: Arc::new(tokio::sync::Semaphore::new(backlog.get_limit_bytes() >> 10)),
            skip_failed_at: Default::default(),
            backlog: backlog.clone(),
            background_lock: Default::default(),
            low_memory_lock: Default::default(),
            last_suspect_position: (runtime.has_rejected_appends)
                .then(|| log.get_last_commit_sequence()),
        })
    }

    /// Applies every append to `tables` that was logged before the call.
    pub async fn apply_pending(self: &Arc<Self>, tables: &TableSet) -> Result<()> {
        self.apply_up_to(tables, self.log.get_last_position()).await
    }

    pub(super) async fn apply_up_to(
        self: &Arc<Self>,
        tables: &TableSet,
        last: CommitSequence,
    ) -> Result<()> {
        let queues = self.backlog.summarize(tables, last);
        if queues.is_empty() {
            return Ok(());
        }
        let tables = TableSet::new(queues.iter().map(|queue| &queue.table), false);
        let guard = self
            .log
            .order
            .lock_tables(LockMode::Exclusive, tables)
            .await;
        self.apply(&Arc::new(guard), last).await
    }

    /// Makes the engine's state of `tables` a prefix of the commit sequence while the guard is held.
    pub async fn lock_prefix(self: &Arc<Self>, tables: TableSet) -> Result<Arc<CommitGuard>> {
        let guard = Arc::new(
            self.log
                .order
                .lock_tables(LockMode::Exclusive, tables)
                .await,
        );
        let position = self.log.order.get_newest_position(&guard);
        self.apply(&guard, position).await?;
        Ok(guard)
    }

    /// Applies the appends to the tables of `guard`, which stays held if the caller is cancelled.
    pub async fn apply(
        self: &Arc<Self>,
        guard: &Arc<CommitGuard>,
        last_position: CommitSequence,
    ) -> Result<()> {
        self.apply_tables(guard, guard.get_exclusive_tables(), last_position)
            .await
    }

    /// As [`Self::apply`], for a subset of the tables of `guard`.
    pub async fn apply_tables(
        self: &Arc<Self>,
        guard: &Arc<CommitGuard>,
        tables: &TableSet,
        last_position: CommitSequence,
    ) -> Result<()> {
        assert!(tables.is_subset(guard.get_exclusive_tables()));
        let groups = divide_evenly(self.backlog.summarize(tables, last_position));
        let tasks = stream::iter(groups).map(|group| {
            let (applier, guard) = (self.clone(), guard.clone());
            self.runtime
                .run_task(async move { applier.apply_group(&guard, group, last_position).await })
        });
        tasks.buffer_unordered(PARALLELISM).try_collect().await
    }

    async fn apply_group(
        &self,
        guard: &CommitGuard,
        group: Vec<QueueSummary>,
        last_position: CommitSequence,
    ) -> Result<()> {
        let mut work = Vec::new();
        for queue in group {
            let appends = self.backlog.peek(&queue.table, last_position);
            if !appends.is_empty() {
                work.push((queue.table, appends));
            }
        }
        let positions = work
            .iter()
            .map(|(_, appends)| appends[appends.len() - 1].position);
        let Some(newest_position) = positions.max() else {
            return Ok(());
        };
        (self.log.protected)
            .create(guard, &self.runtime.connections)
            .await?;
        // The backlog's limit then also bounds the bytes that wait for the log.
        self.runtime
            .store
            .wait_until_durable(newest_position)
            .await?;
        let work = Vec::from_iter(work.iter().map(|(table, appends)| (table, &appends[..])));
        let is_suspect = (work.iter())
            .any(|(_, appends)| Some(appends[0].position) <= self.last_suspect_position);
        if !is_suspect {
            let Some(error) = self.try_commit_appends(&work, true).await? else {
                return Ok(());
            };
            tracing::warn!(%error, "applying acknowledged appends in smaller transactions");
        }
        for (table, appends) in work {
            self.apply_in_steps(table, appends).await?;
        }
        Ok(())
    }

    /// Halves the transaction after each failure, down to one append, which fits in memory (I14).
    async fn apply_in_steps(&self, table: &TableName, mut appends: &[PendingAppend]) -> Result<()> {
        let (mut step_length, mut attempt) = (appends.len(), 1);
        while !appends.is_empty() {
            let (step, rest) = appends.split_at(step_length.min(appends.len()));
            let lock = self.low_memory_lock.lock().await;
            let error = self.try_commit_appends(&[(table, step)], false).await?;
            drop(lock);
            match error {
                None => (appends, step_length, attempt) = (rest, step.len() * 2, 1),
                Some(error) if attempt == MAX_ATTEMPTS => {
                    return Err(self.reject_appends(&[(table, step)], &error));
                }
                Some(error) => {
                    tracing::warn!(%error, %table, attempt, "retrying acknowledged appends");
                    (step_length, attempt) = (step.len().div_ceil(2), attempt + 1);
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
        Ok(())
    }

    /// Returns the error of an attempt that may be repeated. Any other error ends the term.
    async fn try_commit_appends(
        &self,
        work: &[(&TableName, &[PendingAppend])],
        rewrites_tails: bool,
    ) -> Result<Option<SequencerError>> {
        let progress: Vec<_> = work
            .iter()
            .map(|&(table, appends)| (table.clone(), appends[appends.len() - 1].position))
            .collect();
        let _step = self.runtime.start_engine_step();
        match self.commit_appends(work, &progress, rewrites_tails).await {
            Ok(()) => {}
            // DuckDB reports a commit that runs out of memory as a conflict.
            Err(error @ (SequencerError::Conflict(_) | SequencerError::ResourceExhausted(_))) => {
                return Ok(Some(error));
            }
            Err(error) => return Err(self.reject_appends(work, &error)),
        }
        for (table, position) in &progress {
            self.backlog.remove_applied(table, *position);
            (self.log.order).record_position(&TableSet::from_name(table), *position);
        }
        Ok(None)
    }

    async fn commit_appends(
        &self,
        work: &[(&TableName, &[PendingAppend])],
        progress: &[(TableName, CommitSequence)],
        rewrites_tails: bool,
    ) -> Result<()> {
        let mut connection = self.runtime.connections.acquire().await?;
        connection.begin().await?;
        for (table, appends) in work {
            self.send_appends(&mut *connection, table, appends, rewrites_tails)
                .await?;
        }
        let keys: Vec<_> = work
            .iter()
            .flat_map(|(_, appends)| *appends)
            .filter_map(|append| Some(append.key?.to_committed(append.position)))
            .collect();
        self.log
            .protected
            .insert_progress(&mut *connection, progress)
            .await?;
        self.log
            .protected
            .insert_keys(&mut *connection, &keys)
            .await?;
        self.runtime.crash_point("apply.before_commit").await;
        connection.commit().await?;
        self.runtime.connections.release(connection);
        Ok(())
    }

    /// Inserts `appends` in a transaction that has inserted `inserted_row_count` rows into `table`.
    pub async fn insert_appends(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
        appends: &[PendingAppend],
        inserted_row_count: u64,
    ) -> Result<()> {
        let mut chunks = vec![Vec::new()];
        let mut chunk_bytes = 0;
        for append in appends {
            if chunk_bytes > 0 && chunk_bytes + append.body.len() > DECODE_BYTES {
                chunks.push(Vec::new());
                chunk_bytes = 0;
            }
            chunk_bytes += append.body.len();
            chunks
                .last_mut()
                .expect("it starts with one")
                .push(append.body.clone());
        }
        let decode_chunk = |bodies: Vec<bytes::Bytes>| {
            self.runtime
                .environment
                .run_blocking(move || -> Result<Vec<RecordBatch>> {
                    let batches = bodies.into_iter().map(decode_batches);
                    Ok(batches.collect::<Result<Vec<_>, _>>()?.concat())
                })
        };
        let chunks = stream::iter(chunks).map(decode_chunk).buffered(4).boxed();
        (self.runtime.row_group_writer)
            .append(connection, table, inserted_row_count, chunks)
            .await
    }

    async fn send_appends(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
        appends: &[PendingAppend],
        rewrites_tail: bool,
    ) -> Result<()> {
        let row_count: u64 = appends.iter().map(|append| append.row_count).sum();
        let tail_row_count = self.backlog.get_tail_row_count(table);
        let mut rewritten_count = 0;
        if rewrites_tail && tail_row_count > 0 && tail_row_count + row_count >= ROW_GROUP_ROWS {
            rewritten_count = connection.rewrite_last_rows(table, tail_row_count).await?;
        }
        self.insert_appends(connection, table, appends, rewritten_count)
            .await?;
        metrics::counter!("pagelayer_gateway_applied_rows_total").increment(row_count);
        metrics::counter!("pagelayer_gateway_rewritten_rows_total").increment(rewritten_count);
        Ok(())
    }

    /// Ends the sequencer because the transaction that applies `work` has failed.
    fn reject_appends(
        &self,
        work: &[(&TableName, &[PendingAppend])],
        error: &SequencerError,
    ) -> SequencerError {
        let ranges = work.iter().map(|(table, appends)| AppendRange {
            schema: table.schema.clone(),
            table: table.name.clone(),
            first_position: appends[0].position,
        });
        self.runtime
            .record_rejection(HaltCause::Apply(ranges.collect()), error.to_string());
        self.runtime
            .fail(format!("cannot apply acknowledged appends: {error}"))
    }

    /// Applies each queue once it fills a row group. Shorter queues wait for the seal, whose
    /// checkpoint removes their WAL before it is logged, unless the backlog is under pressure.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        let mut running = FuturesUnordered::new();
        let mut running_tables = BTreeSet::new();
        loop {
            let mut queues = self
                .backlog
                .summarize(&TableSet::all(), CommitSequence(u64::MAX));
            let is_under_pressure = self.backlog.is_under_pressure();
            queues.retain(|queue| {
                (is_under_pressure || queue.row_group_end.is_some())
                    && !running_tables.contains(&queue.table)
            });
            queues.sort_by_key(|queue| std::cmp::Reverse(queue.size_bytes));
            if self.backlog.is_deferring() {
                // The oldest queue is the least likely to fill a row group.
                queues.sort_by_key(|queue| (queue.row_group_end.is_none(), queue.first_position));
            }
            for QueueSummary { table, .. } in queues.into_iter().take(PARALLELISM - running.len()) {
                running_tables.insert(table.clone());
                let applier = self.clone();
                running.push(self.runtime.run_task(async move {
                    drop(applier.background_lock.read().await);
                    // A seal may empty the queue while this waits for the lock.
                    drop(applier.log.order.lock_shared().await);
                    let tables = TableSet::from_name(&table);
                    let queues = applier.backlog.summarize(&tables, CommitSequence(u64::MAX));
                    match queues.first().and_then(|queue| queue.row_group_end) {
                        Some(position) => applier.apply_up_to(&tables, position).await?,
                        None if applier.backlog.is_under_pressure() => {
                            applier.apply_pending(&tables).await?
                        }
                        None => {}
                    }
                    Ok(table)
                }));
            }
            tokio::select! {
                biased;
                Some(table) = running.next() => {
                    running_tables.remove(&table?);
                }
                () = self.backlog.apply_needed.notified() => {}
            }
        }
    }
}

/// Divides `queues` into groups of about equal cost, each sorted by table name.
fn divide_evenly(mut queues: Vec<QueueSummary>) -> Vec<Vec<QueueSummary>> {
    queues.sort_by_key(|queue| std::cmp::Reverse(queue.size_bytes));
    let mut groups = Vec::new();
    groups.resize_with(queues.len().min(MAX_TRANSACTION_COUNT), || (0, Vec::new()));
    for queue in queues {
        let cheapest = groups.iter_mut().min_by_key(|(cost_bytes, _)| *cost_bytes);
        let (cost_bytes, group) = cheapest.expect("there is a group for the first queue");
        *cost_bytes += queue.size_bytes + TABLE_COST_BYTES;
        group.push(queue);
    }
    let sorted_groups = groups.into_iter().map(|(_, mut group)| {
        group.sort_by(|left, right| left.table.cmp(&right.table));
        group
    });
    sorted_groups.collect()
}
