//! One engine transaction of a client: the statement path.
//!
//! - Its snapshot holds every append that was logged before it began, for the tables it may read.
//! - It takes a barrier only on tables that nobody wrote since its snapshot, and holds it until
//!   its commit record is logged. So no logged append meets a table that has changed (I5).
//! - Its commit record follows its file contents in the log, and both are logged under the commit
//!   gate, so a seal's cut never separates them (I4).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pagelayer_core::CommitSequence;

use super::admission::AdmissionTicket;
use super::cancellation::Cancellation;
use super::catalog::{CatalogVersion, WriteTime};
use super::footprint::{Footprint, TableSet};
use super::keys::{CommittedKey, KeyRecord};
use super::locks::{LockMode, LockOwner, TableLock};
use super::operation::{Operation, Plan};
use super::record::RecordHeader;
use super::recovery::UNKNOWN_SEQUENCE;
use super::state::State;
use super::{Outcome, Result, SequencerError};
use crate::engine::EngineConnection;
use crate::store::SequencerRecord;

/// How long a transaction that holds a barrier waits for another lock. It ends deadlocks.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// End it with `commit` or `rollback`, or drop its connection.
pub struct Transaction {
    state: Arc<State>,
    owner: LockOwner,
    pub snapshot_time: WriteTime,
    /// What its operations have done or tried.
    pub footprint: Footprint,
    barrier_tables: TableSet,
    pub barriers: Vec<TableLock>,
    pub ticket: AdmissionTicket,
}

impl Transaction {
    /// Takes the barriers of `expected`, applies the appends to its tables, and begins.
    /// `planned_version` is the catalog version from before `expected` was computed.
    pub async fn begin(
        state: &Arc<State>,
        connection: &mut dyn EngineConnection,
        owner: LockOwner,
        expected: &Footprint,
        planned_version: Option<CatalogVersion>,
        cancellation: &Cancellation,
    ) -> Result<Self> {
        if expected.writes_database {
            state.check_writable()?;
            state.create_protected_tables().await?;
        }
        let mut transaction = cancellation
            .run(Self::admit(state, owner, &expected.barrier))
            .await?;
        let mut tables = expected.get_written();
        let reads_other_tables = !expected.read.is_subset(&tables);
        tables.extend(&expected.read);
        tables.is_all |= !state.has_protected_tables.initialized();
        loop {
            transaction.snapshot_time = state.catalog.get_time();
            transaction
                .wait(cancellation, state.apply_pending(&tables))
                .await??;
            connection.begin().await?;
            if tables.is_all || !reads_other_tables {
                return Ok(transaction);
            }
            // A view that was redefined after planning may read other tables.
            let result = state.protected.take_snapshot(connection).await;
            if result.is_ok()
                && planned_version.is_some()
                && planned_version == state.catalog.get_version()
            {
                return Ok(transaction);
            }
            connection.rollback().await?;
            result?;
            tables.is_all = true;
        }
    }

    /// Never holds a barrier while a seal delays admission, because appends would wait too.
    async fn admit(state: &Arc<State>, owner: LockOwner, barrier_tables: &TableSet) -> Self {
        loop {
            state.admission.wait_until_available().await;
            let mut barriers = Vec::new();
            if !barrier_tables.is_empty() {
                barriers.push(
                    state
                        .locks
                        .acquire(owner, LockMode::Barrier, barrier_tables.clone())
                        .await,
                );
            }
            let Some(ticket) = state.admission.try_admit() else {
                continue;
            };
            if !barriers.is_empty() {
                ticket.record_barrier();
            }
            return Self {
                state: state.clone(),
                owner,
                snapshot_time: WriteTime::default(),
                footprint: Footprint::default(),
                barrier_tables: barrier_tables.clone(),
                barriers,
                ticket,
            };
        }
    }

    /// Set when the gateway cancels the transaction.
    pub fn get_cancellation(&self) -> &Cancellation {
        &self.ticket.cancellation
    }

    async fn wait<T>(
        &self,
        cancellation: &Cancellation,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        cancellation
            .run(self.ticket.cancellation.run(future))
            .await?
    }

    async fn lock(
        &self,
        mode: LockMode,
        tables: &TableSet,
        cancellation: &Cancellation,
    ) -> Result<TableLock> {
        let lock = self.wait(
            cancellation,
            self.state.locks.acquire(self.owner, mode, tables.clone()),
        );
        if self.barriers.is_empty() {
            return lock.await;
        }
        tokio::time::timeout(DEADLOCK_TIMEOUT, lock).await.unwrap_or_else(|_| {
            Err(SequencerError::Conflict(format!(
                "another transaction has held {tables} for {DEADLOCK_TIMEOUT:?} while this one holds {}",
                self.barrier_tables
            )))
        })
    }

    /// After an error, roll the transaction back.
    pub async fn run(
        &mut self,
        connection: &mut dyn EngineConnection,
        operation: &Operation,
        plan: &Plan,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        self.footprint.extend(&plan.footprint);
        let tables = &plan.footprint.barrier;
        if !tables.is_subset(&self.barrier_tables) {
            let barrier = self.lock(LockMode::Barrier, tables, cancellation).await?;
            self.barriers.push(barrier);
            self.barrier_tables.extend(tables);
            self.ticket.record_barrier();
            if self
                .state
                .catalog
                .is_written_since(tables, self.snapshot_time)
            {
                return Err(SequencerError::Conflict(format!(
                    "{tables} was written after this transaction began; a transaction that changes the table in its first statement does not conflict"
                )));
            }
        }
        let interrupter = connection.get_interrupter();
        let work = operation.run(plan, connection, &self.state);
        let work = self
            .ticket
            .cancellation
            .run_interruptibly(&interrupter, work);
        cancellation.run_interruptibly(&interrupter, work).await
    }

    pub async fn rollback(self, connection: &mut dyn EngineConnection) -> Result<()> {
        Ok(connection.rollback().await?)
    }

    /// Returns the commit sequence once it is logged, not yet durable, or `None` if the
    /// transaction did not write to the database. After an error it is rolled back.
    pub async fn commit(
        self,
        connection: &mut dyn EngineConnection,
        keys: Vec<KeyRecord>,
        cancellation: &Cancellation,
    ) -> Result<Option<CommitSequence>> {
        let result = if self.footprint.writes_database {
            self.commit_write(connection, keys, cancellation)
                .await
                .map(Some)
        } else {
            connection
                .commit()
                .await
                .map(|()| None)
                .map_err(SequencerError::from)
        };
        if result.is_err() {
            self.rollback(connection).await?;
        }
        result
    }

    async fn commit_write(
        &self,
        connection: &mut dyn EngineConnection,
        keys: Vec<KeyRecord>,
        cancellation: &Cancellation,
    ) -> Result<CommitSequence> {
        let state = &self.state;
        let create_key = |record: &KeyRecord, commit_sequence| CommittedKey {
            record: *record,
            commit_sequence,
        };
        let key_rows: Vec<_> = keys
            .iter()
            .map(|record| create_key(record, UNKNOWN_SEQUENCE))
            .collect();
        state.protected.insert_keys(connection, &key_rows).await?;

        let inserted = &self.footprint.inserted;
        let _insert_lock = self.lock(LockMode::Insert, inserted, cancellation).await?;
        if state
            .catalog
            .is_redefined_since(inserted, self.snapshot_time)
        {
            return Err(SequencerError::Conflict(format!(
                "{inserted} was altered, replaced or dropped after this transaction began"
            )));
        }
        if state.catalog.is_swapped_since(inserted, self.snapshot_time) {
            return Err(SequencerError::Conflict(format!(
                "a staged load into {inserted} committed after this transaction began"
            )));
        }
        let _gate = self.wait(cancellation, state.commit_gate.read()).await?;
        state.lifecycle.refusal.check()?;

        state
            .environment
            .crash_point("statement.before_commit")
            .await;
        state.unlogged_commit_count.fetch_add(1, Ordering::SeqCst);
        state.catalog.start_commit(&self.footprint);
        let result = self.commit_and_log(connection, &keys).await;
        if let Err(SequencerError::OutcomeUnknown(reason)) = &result {
            // The commit may be in the files, so no append may rely on the old catalog.
            state.fail(reason.clone());
        }
        state.catalog.finish_commit(&self.footprint);
        state.backlog.forget_tails(&self.footprint.get_written());
        state.unlogged_commit_count.fetch_sub(1, Ordering::SeqCst);
        let commit_sequence = result?;
        state.record_commit_sequence(commit_sequence);
        for record in &keys {
            state
                .keys
                .record_statement(create_key(record, commit_sequence));
        }
        metrics::counter!("pagelayer_gateway_statement_commits_total").increment(1);
        Ok(commit_sequence)
    }

    async fn commit_and_log(
        &self,
        connection: &mut dyn EngineConnection,
        keys: &[KeyRecord],
    ) -> Result<CommitSequence> {
        let state = &self.state;
        let step = state.start_engine_step();
        connection.commit().await?;
        drop(step);
        state
            .environment
            .crash_point("statement.before_log_files")
            .await;
        state.store.log_files().await?;
        state
            .environment
            .crash_point("statement.before_commit_record")
            .await;
        let header = RecordHeader::Commit {
            keys: keys.to_vec(),
        };
        Ok(state
            .store
            .append_record(SequencerRecord::encode(&header.encode()))?)
    }
}
