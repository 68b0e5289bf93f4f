//! One engine transaction of a client: the statement path.
//!
//! - On the tables that it uses, its snapshot is a prefix of the commit sequence with every append
//!   that was logged before it began (I15). An operation that uses another table conflicts.
//! - A commit that DuckDB might not replay exactly enters the log only as a checkpoint (I13).
//! - It takes a barrier only on tables that nobody wrote since its snapshot, and holds it until
//!   its commit record is logged. So no logged append meets a table that has changed (I5).
//! - Its commit record follows its file contents in the log, and both are logged under the commit
//!   gate, so a seal's cut never separates them (I4).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pagelayer_core::CommitSequence;

use super::admission::AdmissionTicket;
use super::operation::{Operation, Plan};
use crate::engine::{CheckpointOutcome, EngineConnection};
use crate::sequencer::api::Outcome;
use crate::sequencer::append::UNKNOWN_SEQUENCE;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{
    CatalogVersion, Footprint, LockMode, LockOwner, TableLock, TableSet, WriteTime,
};
use crate::sequencer::commit::{CommittedKey, KeyRecord, RecordHeader};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::state::State;
use crate::store::SequencerRecord;

/// How long a transaction that holds a barrier waits for another lock. It ends deadlocks.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(3);

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(5);

/// End it with `commit` or `rollback`, or drop its connection.
pub struct Transaction {
    state: Arc<State>,
    owner: LockOwner,
    pub snapshot_time: WriteTime,
    /// What its operations have done or tried.
    pub footprint: Footprint,
    barrier_tables: TableSet,
    /// The tables on which its snapshot is a prefix of the commit sequence.
    readable_tables: TableSet,
    /// The tables whose earlier appends its snapshot holds.
    applied_tables: TableSet,
    /// The catalog of its snapshot, if that is known.
    catalog_version: Option<CatalogVersion>,
    checkpoint_turn: Option<tokio::sync::OwnedMutexGuard<()>>,
    pub barriers: Vec<TableLock>,
    pub ticket: AdmissionTicket,
}

impl Transaction {
    /// Takes the barriers of `expected`, applies the appends to its tables, and begins.
    pub async fn begin(
        state: &Arc<State>,
        connection: &mut dyn EngineConnection,
        owner: LockOwner,
        expected: &Footprint,
        cancellation: &Cancellation,
    ) -> Result<Self> {
        if expected.writes_database {
            state.check_writable()?;
            state.create_protected_tables().await?;
        }
        let mut checkpoint_turn = None;
        if expected.needs_checkpoint {
            checkpoint_turn = cancellation
                .run(state.admission.wait_for_checkpoint_turn())
                .await?;
        }
        let mut transaction = cancellation
            .run(Self::admit(state, owner, &expected.barrier))
            .await?;
        transaction.checkpoint_turn = checkpoint_turn;
        transaction.applied_tables = expected.get_used();
        transaction.readable_tables = expected.read.clone();
        transaction.readable_tables.extend(&expected.barrier);
        transaction.snapshot_time = state.catalog.get_time();
        let apply = async {
            state.apply_pending(&transaction.applied_tables).await?;
            // Nothing else commits to a table under its barrier.
            if expected.read.is_subset(&expected.barrier) {
                return Ok(None);
            }
            let tables = expected.read.clone();
            let get_position = move |state: &State| state.commit_order.get_newest_position(&tables);
            let locks = state.apply_and_lock(expected.read.clone(), get_position);
            locks.await.map(Some)
        };
        let _locks = transaction.wait(cancellation, apply).await??;
        let version = state.catalog.get_version();
        connection.begin().await?;
        transaction.catalog_version = version.filter(|_| version == state.catalog.get_version());
        Ok(transaction)
    }

    /// Returns what `operation` does in this transaction: `earlier`, if the catalog is the same.
    pub async fn plan(
        &self,
        lease: &mut ConnectionLease,
        operation: &Operation,
        earlier: Option<Plan>,
    ) -> Result<Plan> {
        let version = (self.catalog_version)
            .filter(|_| !self.footprint.changes_catalog && !self.footprint.changes_session);
        match earlier.filter(|plan| version.is_some() && plan.version == version) {
            Some(plan) => Ok(plan),
            None => operation.plan_with_cache(lease, None).await,
        }
    }

    /// Lets other transactions that need a checkpoint begin while this one waits for its client.
    pub fn release_checkpoint_turn(&mut self) {
        self.checkpoint_turn = None;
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
                readable_tables: TableSet::default(),
                applied_tables: TableSet::default(),
                catalog_version: None,
                checkpoint_turn: None,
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
        let _waiting = self.ticket.record_lock_wait(tables);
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
        self.ticket.record_operation(operation.describe());
        if !plan.footprint.read.is_subset(&self.readable_tables)
            || !plan.footprint.get_written().is_subset(&self.applied_tables)
        {
            return Err(SequencerError::Conflict(format!(
                "the statement uses {}, which it did not when its transaction began",
                plan.footprint.get_used()
            )));
        }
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
        let mut _sequence_use = None;
        if plan.footprint.uses_sequences {
            _sequence_use = Some(self.state.sequences.start_use().await);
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
        let written = self.footprint.get_written();
        let (_shared_locks, _exclusive_locks, mut capture_lock);
        if self.footprint.needs_checkpoint {
            _exclusive_locks = self.wait(cancellation, self.exclude_others()).await??;
            capture_lock = Some(state.capture_lock.write().await);
        } else {
            let lock = async {
                let gate = state.commit_gate.read().await;
                (state.commit_order.lock_shared(written.clone()).await, gate)
            };
            _shared_locks = self.wait(cancellation, lock).await?;
            capture_lock = None;
        }
        state.lifecycle.refusal.check()?;

        state
            .environment
            .crash_point("statement.before_commit")
            .await;
        state.unlogged_commit_count.fetch_add(1, Ordering::SeqCst);
        state.catalog.start_commit(&self.footprint);
        let result = self
            .commit_and_log(connection, &keys, &mut capture_lock)
            .await;
        if let Err(SequencerError::OutcomeUnknown(reason)) = &result {
            // The commit may be in the files, so no append may rely on the old catalog.
            state.fail(reason.clone());
        }
        state.catalog.finish_commit(&self.footprint);
        state.backlog.forget_tails(&written);
        state.unlogged_commit_count.fetch_sub(1, Ordering::SeqCst);
        let commit_sequence = result?;
        state.record_commit_sequence(commit_sequence);
        state
            .commit_order
            .record_position(&written, commit_sequence);
        for record in &keys {
            state
                .keys
                .record_statement(create_key(record, commit_sequence));
        }
        metrics::counter!("pagelayer_gateway_statement_commits_total").increment(1);
        Ok(commit_sequence)
    }

    /// Returns once no other transaction is open, and none can begin or commit.
    async fn exclude_others(&self) -> Result<impl Send> {
        let pause = self.ticket.wait_until_alone(&self.barrier_tables).await?;
        Ok((self.state.commit_gate.write().await, pause))
    }

    /// With `capture_lock`, it checkpoints before it logs.
    async fn commit_and_log(
        &self,
        connection: &mut dyn EngineConnection,
        keys: &[KeyRecord],
        capture_lock: &mut Option<tokio::sync::RwLockWriteGuard<'_, ()>>,
    ) -> Result<CommitSequence> {
        let state = &self.state;
        let step = state.start_engine_step();
        connection.commit().await?;
        if capture_lock.is_some() {
            state
                .environment
                .crash_point("checkpointed_commit.before_checkpoint")
                .await;
            if let Err(error) = checkpoint_commit(state, connection).await {
                return Err(state.fail(format!("cannot checkpoint a commit: {error}")));
            }
            *capture_lock = None;
        }
        drop(step);
        state
            .environment
            .crash_point("statement.before_log_files")
            .await;
        state.log_files().await?.await?;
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

/// Only a lookup in the catalog can be open, which ends soon.
async fn checkpoint_commit(state: &State, connection: &mut dyn EngineConnection) -> Result<()> {
    let deadline = tokio::time::Instant::now() + CHECKPOINT_TIMEOUT;
    while let CheckpointOutcome::Refused { reason } = connection.checkpoint().await? {
        if tokio::time::Instant::now() >= deadline {
            return Err(SequencerError::OutcomeUnknown(reason));
        }
        tokio::time::sleep(CHECKPOINT_RETRY_DELAY).await;
    }
    metrics::counter!("pagelayer_gateway_checkpointed_commits_total").increment(1);
    match state.store.get_load().wal_bytes {
        0 => Ok(connection.check_file().await?),
        wal_bytes => Err(SequencerError::OutcomeUnknown(format!(
            "the WAL still has {wal_bytes} bytes"
        ))),
    }
}
