//! Moves the query of a long first statement, such as a dbt model, out of the engine, where its
//! transaction would block checkpoints (journal/long-models.md).
//!
//! The engine transaction is rolled back, the query runs on a sealed snapshot, and a new engine
//! transaction stores its result.
//!
//! - The client has seen nothing of the first engine transaction, which wrote nothing else.
//! - The transaction's snapshot is the sealed one. The engine's is later, so a statement conflicts if
//!   it reads a table, a view or a macro that may differ between the two (I15).
//! - Its writes conflict as if it had been open since it first began.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Entry, ExplicitTransactions, Phase};
use crate::sequencer::api::Outcome;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{TableSet, WriteTime};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::load::{Loader, LongQuery};
use crate::sequencer::transaction::{AbortReason, Operation, Owner, Plan};

const MAX_UNMOVABLE_COUNT: usize = 4096;

pub(super) struct LongStatements {
    loader: Arc<Loader>,
    /// The statements whose move has made a later one conflict. It would do so in each retry.
    unmovable_hashes: Mutex<BTreeSet<u64>>,
}

impl LongStatements {
    pub(super) fn new(loader: &Arc<Loader>) -> Self {
        Self {
            loader: loader.clone(),
            unmovable_hashes: Mutex::default(),
        }
    }
}

pub(super) struct MovedStatement {
    hash: u64,
    /// Precedes the snapshot that its query has read.
    began_at: WriteTime,
}

impl ExplicitTransactions {
    /// `entry` has just opened, on a connection without state. `hash` covers only `operation`.
    pub(super) async fn run_first_operation(
        &self,
        entry: &mut Entry,
        owner: &Owner,
        operation: &Operation,
        hash: u64,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let LongStatements {
            loader,
            unmovable_hashes,
        } = &self.long_statements;
        let plan = self.plan_in_open(entry, operation, Some(hash)).await?;
        let query = match operation {
            Operation::Statement(statement) if !unmovable_hashes.lock().contains(&hash) => {
                loader.prepare_long_write(&entry.get_open()?.0, statement, &plan)
            }
            _ => None,
        };
        let result = self
            .run_planned(entry, operation, &plan, cancellation)
            .await;
        entry.get_open()?.0.ticket.forbid_restart();
        match (query, owner.take_abort_reason()) {
            (Some(mut query), Some(AbortReason::Restart)) => {
                let restart = self.restart(entry, owner, &mut query, operation, hash, cancellation);
                let result = restart.await;
                // An error on the transaction's own connection would abort it.
                let mut connection = self.runtime.connections.acquire().await?;
                query.finish(&mut *connection).await;
                self.runtime.connections.release(connection);
                result
            }
            // It cannot finish in the main engine either.
            (_, Some(AbortReason::WalLimit)) => {
                unmovable_hashes.lock().remove(&hash);
                result
            }
            _ => result,
        }
    }

    async fn restart(
        &self,
        entry: &mut Entry,
        owner: &Owner,
        query: &mut LongQuery,
        original: &Operation,
        hash: u64,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let Phase::Open(open) = std::mem::replace(&mut entry.phase, Phase::Deferred(Vec::new()))
        else {
            unreachable!("the statement has run in the open transaction");
        };
        let (transaction, mut lease) = *open;
        let replacement = match query.run(transaction, &mut lease, cancellation).await {
            Ok(replacement) => replacement,
            // All second engines are in use, or this one had only a part of the memory.
            Err(error @ SequencerError::ResourceExhausted(_)) => {
                tracing::warn!(%error, "a long statement runs in the main engine instead");
                None
            }
            Err(error) => {
                self.sessions.release_connection(lease);
                return Err(error);
            }
        };
        self.runtime.crash_point("long_statement.after_query").await;
        let operation = replacement.as_ref().unwrap_or(original);
        entry.phase = self
            .open_transaction(lease, owner, &[], operation, cancellation)
            .await?;
        if replacement.is_some() {
            let began_at = query.began_at;
            entry.get_open()?.0.snapshot_time = began_at;
            entry.moved_statement = Some(MovedStatement { hash, began_at });
        }
        self.run_in_open(entry, operation, None, cancellation).await
    }

    /// Fails if `plan` may read anything else than it would in the snapshot of `moved`.
    pub(super) fn check_later_reads(&self, moved: &MovedStatement, plan: &Plan) -> Result<()> {
        let tables = plan.footprint.get_scanned();
        let names = plan
            .analysis
            .iter()
            .flat_map(|analysis| &analysis.used_definitions);
        let definitions = TableSet::from_definitions(names);
        let change = if self.catalog.is_written_since(&tables, moved.began_at) {
            format!("reads {tables}, which was written")
        } else if self.catalog.is_defined_since(&definitions, moved.began_at) {
            "uses a view or a macro that was replaced".to_owned()
        } else {
            return Ok(());
        };
        let mut unmovable_hashes = self.long_statements.unmovable_hashes.lock();
        if unmovable_hashes.len() >= MAX_UNMOVABLE_COUNT {
            unmovable_hashes.clear();
        }
        unmovable_hashes.insert(moved.hash);
        Err(SequencerError::Conflict(format!(
            "the statement {change} while this transaction's long first statement ran in a second engine: run it after the commit, or retry the transaction, which then stays in the main engine"
        )))
    }
}
