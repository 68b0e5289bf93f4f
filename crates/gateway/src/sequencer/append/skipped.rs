//! Lets a transaction with unknown statements begin without the appends of busy tables
//! (journal/transaction-applies.md).
//!
//! Its snapshot stands for one position of the commit sequence. DuckDB shows it no later apply, so
//! it keeps the *skipped* appends: those up to that position that the engine lacked.
//!
//! - Before it reads their table or inserts into it, it inserts private copies of them (I15), which
//!   therefore precede its own rows.
//! - It deletes every copy before it commits, so only an apply stores an append (I4).
//! - Before it inserts into their table, they are applied, which keeps each writer's order.
//! - Any other change of their table is a conflict, because it would reach only the copies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::CommitSequence;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::apply::Applier;
use super::backlog::PendingAppend;
use crate::engine::{EngineConnection, TableName};
use crate::sequencer::catalog::{Footprint, TableSet};
use crate::sequencer::commit::{CommitGuard, LockMode};
use crate::sequencer::error::{Result, SequencerError};

/// How long no table is skipped after skipping has failed a transaction. Its retry may change others.
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SkippedAppends {
    position: CommitSequence,
    /// Of the tables that have no copies yet.
    appends: BTreeMap<TableName, Vec<PendingAppend>>,
    /// The row ids of the private copies.
    copies: BTreeMap<TableName, Range<u64>>,
    _space: Option<OwnedSemaphorePermit>,
}

impl SkippedAppends {
    /// Applies the appends of every table but the busy ones outside `used_tables`. Take the
    /// transaction's snapshot while the guard is held.
    pub async fn lock_snapshot(
        applier: &Arc<Applier>,
        used_tables: &TableSet,
    ) -> Result<(Self, Arc<CommitGuard>)> {
        let (log, backlog) = (&applier.log, &applier.backlog);
        let last_position = log.get_last_position();
        let mut queues = backlog.summarize(&TableSet::all(), last_position);
        let is_suspended = (applier.skip_failed_at.lock())
            .is_some_and(|time| time.elapsed() < SUSPENSION_DURATION);
        queues
            .retain(|queue| !is_suspended && queue.may_skip && !used_tables.contains(&queue.table));
        let size_bytes: u64 = queues.iter().map(|queue| queue.size_bytes as u64).sum();
        let size_kib = u32::try_from(size_bytes.div_ceil(1024)).unwrap_or(u32::MAX);
        let space = (size_bytes > applier.runtime.options.transaction_apply_limit.as_u64())
            .then(|| {
                applier
                    .skipped_space
                    .clone()
                    .try_acquire_many_owned(size_kib)
                    .ok()
            })
            .flatten();
        queues.retain(|_| space.is_some());
        let skipped_tables = TableSet::new(queues.iter().map(|queue| &queue.table), false);
        let list_other_tables = |position| {
            let queues = backlog.summarize(&TableSet::all(), position);
            let tables = queues.iter().map(|queue| &queue.table);
            TableSet::new(
                tables.filter(|table| !skipped_tables.contains(table)),
                false,
            )
        };
        (applier.apply_up_to(&list_other_tables(last_position), last_position)).await?;

        let guard = log.order.lock_tables(LockMode::Exclusive, TableSet::all());
        let guard = Arc::new(guard.await);
        let position = last_position.max(log.order.get_newest_position(&guard));
        (applier.apply_tables(&guard, &list_other_tables(position), position)).await?;
        let appends = (skipped_tables.names.iter())
            .map(|table| (table.clone(), backlog.peek(table, position)))
            .filter(|(_, appends)| !appends.is_empty());
        let appends = BTreeMap::from_iter(appends);
        metrics::counter!("pagelayer_gateway_skipped_applies_total")
            .increment(appends.len() as u64);
        let skipped = Self {
            position,
            appends,
            copies: BTreeMap::new(),
            _space: space,
        };
        Ok((skipped, guard))
    }

    fn select_tables(&self, tables: &TableSet) -> TableSet {
        let names = self.appends.keys().chain(self.copies.keys());
        TableSet::new(names.filter(|name| tables.contains(name)), false)
    }

    /// Call it before an operation with `footprint`. The future may be dropped.
    pub async fn prepare_writes(
        &self,
        applier: &Arc<Applier>,
        footprint: &Footprint,
    ) -> Result<()> {
        let changed_tables = self.select_tables(&footprint.exclusive);
        if !changed_tables.is_empty() {
            (changed_tables.names.iter()).for_each(|table| record_failure(applier, table));
            return Err(SequencerError::Conflict(format!(
                "{changed_tables} was being appended to when this transaction began; a transaction that changes the table in its first statement does not conflict"
            )));
        }
        let inserted_tables = self.select_tables(&footprint.inserted);
        if !inserted_tables.is_empty() {
            // Beside deleted copies, DuckDB writes even whole row groups to the WAL.
            (inserted_tables.names.iter()).for_each(|table| applier.backlog.forbid_skipping(table));
            applier.apply_up_to(&inserted_tables, self.position).await?;
        }
        Ok(())
    }

    /// Call it before an operation that uses `tables`. After an error, roll the transaction back.
    pub async fn insert_copies(
        &mut self,
        applier: &Applier,
        connection: &mut dyn EngineConnection,
        tables: &TableSet,
    ) -> Result<()> {
        for table in self.select_tables(tables).names {
            let Some(appends) = self.appends.remove(&table) else {
                continue;
            };
            let row_count: u64 = appends.iter().map(|append| append.row_count).sum();
            let insert = async {
                let start = connection.find_next_uncommitted_row_id(&table).await?;
                (applier.insert_appends(connection, &table, &appends, 0)).await?;
                Ok(start..connection.find_next_uncommitted_row_id(&table).await?)
            };
            let row_ids =
                (insert.await).map_err(|error| explain_conflict(applier, &table, error))?;
            check_row_count(&table, row_ids.end.saturating_sub(row_ids.start), row_count)?;
            metrics::counter!("pagelayer_gateway_copied_rows_total").increment(row_count);
            self.copies.insert(table, row_ids);
        }
        Ok(())
    }

    pub fn has_copies(&self) -> bool {
        !self.copies.is_empty()
    }

    /// Call it before the commit. After an error, roll the transaction back.
    pub async fn delete_copies(
        &mut self,
        applier: &Applier,
        connection: &mut dyn EngineConnection,
    ) -> Result<()> {
        for (table, row_ids) in std::mem::take(&mut self.copies) {
            let row_count = row_ids.end - row_ids.start;
            let deleted_count = (connection.delete_uncommitted_rows(&table, row_ids).await)
                .map_err(|error| explain_conflict(applier, &table, error.into()))?;
            check_row_count(&table, deleted_count, row_count)?;
        }
        Ok(())
    }
}

/// Lets the transaction's next attempt succeed.
fn record_failure(applier: &Applier, table: &TableName) {
    applier.backlog.forbid_skipping(table);
    *applier.skip_failed_at.lock() = Some(Instant::now());
}

/// The rows were valid, so they can only violate another transaction's uncommitted constraint.
fn explain_conflict(applier: &Applier, table: &TableName, error: SequencerError) -> SequencerError {
    let (SequencerError::Conflict(reason) | SequencerError::Invalid(reason)) = error else {
        return error;
    };
    record_failure(applier, table);
    SequencerError::Conflict(format!(
        "this transaction cannot read the appends to table {table} that were pending when it began, so run it again: {reason}"
    ))
}

fn check_row_count(table: &TableName, actual: u64, expected: u64) -> Result<()> {
    match actual == expected {
        true => Ok(()),
        false => Err(SequencerError::Conflict(format!(
            "this transaction has {actual} copies of the pending rows of table {table}: expected {expected}"
        ))),
    }
}
