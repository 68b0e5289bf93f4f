//! One engine transaction of a client: the statement path.
//!
//! - On the tables that it uses, its snapshot is a prefix of the commit sequence with every append
//!   that was logged before it began (I15). An operation that uses another table conflicts, unless
//!   the statements were unknown: `SkippedAppends` then supplies what the snapshot lacks.
//! - It takes an exclusive lock only on tables that nobody wrote since its snapshot, and holds it
//!   until its commit record is logged. So no logged append meets a table that has changed (I5).

use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::CommitSequence;
use tokio::time::Instant;

use super::admission::{
    AbortReason, Admission, AdmissionTicket, Owner, PriorityRequest, SHORT_TRANSACTION_AGE,
    TransactionClass,
};
use super::commit_size::{CommitSize, StatementStart, measure_change_memory};
use super::operation::{Operation, Plan};
use super::sequence_undo::SequenceUndo;
use crate::engine::EngineConnection;
use crate::sequencer::activity::track_wait;
use crate::sequencer::api::Outcome;
use crate::sequencer::append::{Applier, SkippedAppends};
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{Catalog, CatalogVersion, Footprint, TableSet, WriteTime};
use crate::sequencer::commit::{
    CommitGuard, CommitLog, KeyRecord, LockMode, LockOwner, TableLock, UNKNOWN_SEQUENCE,
};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::ROW_GROUP_ROWS;
use crate::sequencer::runtime::{Runtime, create_low_space_error};
use crate::sequencer::session::ConnectionLease;

/// How long a transaction that holds an exclusive lock waits for another lock. It ends deadlocks.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Transactions {
    runtime: Arc<Runtime>,
    catalog: Arc<Catalog>,
    log: Arc<CommitLog>,
    applier: Arc<Applier>,
    admission: Arc<Admission>,
}

impl Transactions {
    pub fn new(
        runtime: &Arc<Runtime>,
        catalog: &Arc<Catalog>,
        log: &Arc<CommitLog>,
        applier: &Arc<Applier>,
        admission: &Arc<Admission>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            catalog: catalog.clone(),
            log: log.clone(),
            applier: applier.clone(),
            admission: admission.clone(),
        })
    }

    /// Takes the exclusive locks of `expected`, applies the appends to its tables, and begins.
    pub async fn begin(
        self: &Arc<Self>,
        connection: &mut dyn EngineConnection,
        owner: &Owner,
        expected: &Footprint,
        cancellation: &Cancellation,
    ) -> Result<Transaction> {
        if expected.writes_database {
            self.runtime.check_writable()?;
            self.log.create_protected_tables().await?;
        }
        let may_use_any_table = expected.read.is_all || expected.has_unknown_statements;
        let class = match (may_use_any_table, expected.needs_checkpoint) {
            (true, _) => TransactionClass::MultiStatement,
            (false, true) => TransactionClass::Priority,
            (false, false) => TransactionClass::Ordinary,
        };
        let priority =
            (class == TransactionClass::Priority).then(|| self.admission.request_priority());
        let mut checkpoint_lock = None;
        let admit = async {
            if expected.needs_checkpoint {
                checkpoint_lock = self.admission.acquire_checkpoint_lock().await;
            }
            self.admit(owner, &expected.exclusive, class).await
        };
        let mut transaction = track_wait(cancellation.run(admit)).await?;
        (transaction.checkpoint_lock, transaction._priority) = (checkpoint_lock, priority);
        transaction.sequence_undo = SequenceUndo::new(expected);
        transaction.applied_tables = expected.get_used();
        transaction.readable_tables = expected.read.clone();
        transaction.readable_tables.extend(&expected.exclusive);
        if expected.has_unknown_statements {
            transaction.applied_tables = TableSet::all();
            transaction.readable_tables = TableSet::all();
        }
        transaction.snapshot_time = self.catalog.get_time();
        let (skipped, _locks) =
            (transaction.wait(cancellation, self.apply_appends(expected))).await??;
        transaction.skipped = skipped;
        let version = self.catalog.get_version();
        connection.begin().await?;
        transaction.catalog_version = version.filter(|_| version == self.catalog.get_version());
        Ok(transaction)
    }

    /// Brings the tables of `expected` up to date. Take the snapshot while the guard is held.
    async fn apply_appends(
        &self,
        expected: &Footprint,
    ) -> Result<(SkippedAppends, Option<Arc<CommitGuard>>)> {
        let applier = &self.applier;
        if expected.has_unknown_statements {
            let used_tables = expected.get_scanned_or_written();
            let (skipped, guard) = SkippedAppends::lock_snapshot(applier, &used_tables).await?;
            return Ok((skipped, Some(guard)));
        }
        applier.apply_pending(&expected.get_used()).await?;
        // Nothing else commits to a table under its exclusive lock.
        let guard = match expected.read.is_subset(&expected.exclusive) {
            true => None,
            false => Some(applier.lock_prefix(expected.read.clone()).await?),
        };
        Ok((SkippedAppends::default(), guard))
    }

    /// Never holds an exclusive lock while a seal delays admission, because appends would wait too.
    async fn admit(
        self: &Arc<Self>,
        owner: &Owner,
        exclusive_tables: &TableSet,
        class: TransactionClass,
    ) -> Transaction {
        loop {
            self.admission.wait_until_available(class).await;
            let mut exclusive_locks = Vec::new();
            if !exclusive_tables.is_empty() {
                exclusive_locks.push(
                    self.log
                        .table_locks
                        .acquire(
                            owner.lock_owner,
                            LockMode::Exclusive,
                            exclusive_tables.clone(),
                        )
                        .await,
                );
            }
            let Some(ticket) = self.admission.try_admit(owner, class) else {
                continue;
            };
            if !exclusive_locks.is_empty() {
                ticket.record_exclusive_lock();
            }
            return Transaction {
                manager: self.clone(),
                owner: owner.lock_owner,
                snapshot_time: WriteTime::default(),
                footprint: Footprint::default(),
                exclusive_tables: exclusive_tables.clone(),
                readable_tables: TableSet::default(),
                applied_tables: TableSet::default(),
                skipped: SkippedAppends::default(),
                updated_tables: TableSet::default(),
                catalog_version: None,
                checkpoint_lock: None,
                _priority: None,
                retryable_since: None,
                is_connection_disposable: false,
                start_bytes: self.runtime.store.get_space().get_written_bytes(),
                commit_size: CommitSize::default(),
                sequence_undo: SequenceUndo::default(),
                exclusive_locks,
                ticket,
            };
        }
    }
}

/// End it with `commit` or `rollback`, or drop its connection.
pub struct Transaction {
    manager: Arc<Transactions>,
    owner: LockOwner,
    pub snapshot_time: WriteTime,
    /// What its operations have done or tried.
    pub footprint: Footprint,
    exclusive_tables: TableSet,
    /// The tables on which its snapshot is a prefix of the commit sequence.
    readable_tables: TableSet,
    /// The tables whose earlier appends are in its snapshot or in `skipped`.
    applied_tables: TableSet,
    skipped: SkippedAppends,
    /// The tables in which it may have updated rows that it has inserted itself.
    updated_tables: TableSet,
    /// The catalog of its snapshot, if that is known.
    catalog_version: Option<CatalogVersion>,
    checkpoint_lock: Option<tokio::sync::OwnedMutexGuard<()>>,
    _priority: Option<PriorityRequest>,
    retryable_since: Option<Instant>,
    /// The caller replaces the connection if the commit fails, so the error is never `SessionLost`.
    pub is_connection_disposable: bool,
    /// What the engine had written to the database file when it began.
    start_bytes: u64,
    commit_size: CommitSize,
    sequence_undo: SequenceUndo,
    pub exclusive_locks: Vec<TableLock>,
    pub ticket: AdmissionTicket,
}

impl Transaction {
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
    pub fn release_checkpoint_lock(&mut self) {
        self.checkpoint_lock = None;
    }

    /// Declares that the caller retries a conflict, with the table locks taken before it begins. An open
    /// transaction blocks checkpoints, so this one then waits for a lock no longer than it has run.
    pub fn set_retryable(&mut self) {
        self.retryable_since = Some(Instant::now());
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
        track_wait(async {
            cancellation
                .run(self.ticket.cancellation.run(future))
                .await?
        })
        .await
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
            self.manager
                .log
                .table_locks
                .acquire(self.owner, mode, tables.clone()),
        );
        let timeout = match (self.exclusive_locks.is_empty(), self.retryable_since) {
            (false, _) => DEADLOCK_TIMEOUT,
            (true, Some(started_at)) => started_at.elapsed().max(SHORT_TRANSACTION_AGE),
            (true, None) => return lock.await,
        };
        tokio::time::timeout(timeout, lock)
            .await
            .unwrap_or_else(|_| {
                Err(SequencerError::Conflict(format!(
                    "another transaction has held {tables} for {timeout:?} while this one holds {}",
                    self.exclusive_tables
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
        let written = plan.footprint.get_written();
        let follows_write =
            operation.repeats_write(plan) || written.intersects(&self.footprint.get_written());
        // A rename writes the old and the new name.
        if (plan.footprint.updates_in_place && follows_write)
            || written.intersects(&self.updated_tables)
        {
            self.updated_tables.extend(&written);
        }
        self.footprint.extend(&plan.footprint);
        if !plan.footprint.read.is_subset(&self.readable_tables)
            || !plan.footprint.get_written().is_subset(&self.applied_tables)
        {
            return Err(SequencerError::Conflict(format!(
                "the statement uses {}, which it did not when its transaction began",
                plan.footprint.get_used()
            )));
        }
        let tables = &plan.footprint.exclusive;
        if !tables.is_subset(&self.exclusive_tables) {
            let exclusive_lock = self.lock(LockMode::Exclusive, tables, cancellation).await?;
            self.exclusive_locks.push(exclusive_lock);
            self.exclusive_tables.extend(tables);
            self.ticket.record_exclusive_lock();
            if self
                .manager
                .catalog
                .is_written_since(tables, self.snapshot_time)
            {
                return Err(SequencerError::Conflict(format!(
                    "{tables} was written after this transaction began; a transaction that changes the table in its first statement does not conflict"
                )));
            }
        }
        self.prepare_tables(connection, &plan.footprint, cancellation)
            .await?;
        let sequences = &self.manager.log.sequences;
        (self.sequence_undo)
            .prepare_operation(connection, sequences, operation, plan)
            .await?;
        let mut _sequence_use = None;
        if plan.footprint.uses_sequences {
            _sequence_use = Some(sequences.start_use(&plan.footprint).await);
        }
        let start = StatementStart::measure(connection, &self.manager.runtime, plan).await?;
        (self.sequence_undo)
            .start_operation(connection, operation, plan)
            .await?;
        let interrupter = connection.get_interrupter();
        let work = operation.run(plan, connection, &self.manager.runtime, &self.ticket);
        let work = self
            .ticket
            .cancellation
            .run_interruptibly(&interrupter, work);
        let result = tokio::select! {
            biased;
            result = cancellation.run_interruptibly(&interrupter, work) => result,
            never = self.abort_on_low_space(), if plan.footprint.writes_database => match never {},
        };
        let outcome = (self.sequence_undo)
            .finish_operation(connection, plan, result)
            .await?;
        if let Some(start) = start {
            (self.commit_size)
                .record_statement(
                    connection,
                    &self.manager.runtime,
                    plan,
                    start,
                    outcome.row_count.unwrap_or(0),
                )
                .await?;
        } else if plan.footprint.writes_temporary_objects {
            measure_change_memory(connection, &self.manager.runtime).await?;
        }
        Ok(outcome)
    }

    /// Accounts for the skipped appends of the tables of `footprint`.
    async fn prepare_tables(
        &mut self,
        connection: &mut dyn EngineConnection,
        footprint: &Footprint,
        cancellation: &Cancellation,
    ) -> Result<()> {
        let applier = &self.manager.applier;
        let writes = self.skipped.prepare_writes(applier, footprint);
        self.wait(cancellation, writes).await??;
        (self
            .skipped
            .insert_copies(applier, connection, &footprint.get_scanned_or_written()))
        .await
    }

    /// Fails if the WAL of the commit and the next checkpoint may not fit on the storage nodes.
    async fn check_commit_size(&self, connection: &mut dyn EngineConnection) -> Result<()> {
        let (runtime, tables) = (&self.manager.runtime, self.footprint.get_written());
        if (self.commit_size)
            .exceeds_space(connection, runtime, &tables)
            .await?
        {
            self.ticket
                .abort(AbortReason::LowSpace, create_low_space_error());
            return Err(create_low_space_error());
        }
        Ok(())
    }

    async fn abort_on_low_space(&self) -> std::convert::Infallible {
        let error = self
            .manager
            .runtime
            .wait_for_low_space(self.start_bytes)
            .await;
        self.ticket.abort(AbortReason::LowSpace, error);
        std::future::pending().await
    }

    /// Sets `needs_checkpoint` if it has inserted a row group into a table, and may have updated those
    /// rows. DuckDB keeps their first values under a NULL, and logs no value for a later update that
    /// restores one. The WAL has only their last values (I13). Call it only after the last operation.
    pub async fn check_updated_inserts(
        &mut self,
        connection: &mut dyn EngineConnection,
    ) -> Result<()> {
        let tables = std::mem::take(&mut self.updated_tables);
        self.footprint.needs_checkpoint |= tables.is_all;
        for table in &tables.names {
            self.footprint.needs_checkpoint = self.footprint.needs_checkpoint
                || connection.count_uncommitted_rows(table).await? >= ROW_GROUP_ROWS;
        }
        Ok(())
    }

    pub async fn rollback(self, connection: &mut dyn EngineConnection) -> Result<()> {
        Ok(connection.rollback().await?)
    }

    /// Returns the commit sequence once it is logged, not yet durable, or `None` if the
    /// transaction did not write to the database. After an error it is rolled back, but after
    /// `SessionLost` its temporary objects are not: close the session.
    pub async fn commit(
        mut self,
        connection: &mut dyn EngineConnection,
        keys: Vec<KeyRecord>,
        cancellation: &Cancellation,
    ) -> Result<Option<CommitSequence>> {
        let result = if self.footprint.writes_database {
            self.commit_write(connection, keys, cancellation)
                .await
                .map(Some)
        } else {
            self.commit_read(connection, cancellation)
                .await
                .map(|()| None)
        };
        if result.is_err() {
            self.rollback(connection).await?;
        }
        result
    }

    async fn commit_read(
        &mut self,
        connection: &mut dyn EngineConnection,
        cancellation: &Cancellation,
    ) -> Result<()> {
        let mut _guard = None;
        if self.skipped.has_copies() {
            if !self.footprint.changes_session {
                return Ok(connection.rollback().await?);
            }
            (self
                .skipped
                .delete_copies(&self.manager.applier, connection))
            .await?;
            // DuckDB counts it as a writer, so its commit may create the WAL (I18).
            let lock = self.manager.log.order.lock_shared();
            _guard = Some(self.wait(cancellation, lock).await?);
        }
        Ok(connection.commit().await?)
    }

    async fn commit_write(
        &mut self,
        connection: &mut dyn EngineConnection,
        keys: Vec<KeyRecord>,
        cancellation: &Cancellation,
    ) -> Result<CommitSequence> {
        (self
            .skipped
            .delete_copies(&self.manager.applier, connection))
        .await?;
        self.check_commit_size(connection).await?;
        self.check_updated_inserts(connection).await?;
        let Transactions { catalog, log, .. } = &*self.manager;
        let (changed, locked) = (&self.footprint.exclusive, &self.exclusive_tables);
        assert!(
            changed.is_subset(locked),
            "{changed} was changed under the exclusive lock of {locked}"
        );
        // `recover` reads the counters from the WAL, and that of this commit is never logged.
        if self.footprint.needs_checkpoint && self.footprint.uses_sequences {
            log.log_sequences(&self.footprint.sequences).await?;
        }
        let crash_point = (self.manager.runtime).crash_point("transaction.before_locks");
        self.wait(cancellation, crash_point).await?;
        let key_rows = Vec::from_iter(keys.iter().map(|key| key.to_committed(UNKNOWN_SEQUENCE)));
        log.protected.insert_keys(connection, &key_rows).await?;

        let inserted = &self.footprint.inserted;
        let _insert_lock = self.lock(LockMode::Insert, inserted, cancellation).await?;
        if catalog.is_redefined_since(inserted, self.snapshot_time) {
            return Err(SequencerError::Conflict(format!(
                "{inserted} was altered, replaced or dropped after this transaction began"
            )));
        }
        if catalog.is_swapped_since(inserted, self.snapshot_time) {
            return Err(SequencerError::Conflict(format!(
                "a staged load into {inserted} committed after this transaction began"
            )));
        }
        if catalog.has_lost_referenced_rows_since(inserted, self.snapshot_time) {
            return Err(SequencerError::Conflict(format!(
                "a foreign key of {inserted} references a table from which rows may have been deleted after this transaction began"
            )));
        }
        let written = self.footprint.get_written();
        let lock = async {
            if !self.footprint.needs_checkpoint {
                return Ok((
                    log.order
                        .lock_tables(LockMode::Insert, written.clone())
                        .await,
                    None,
                ));
            }
            let pause = self.ticket.wait_until_alone(&self.exclusive_tables).await?;
            Result::<_>::Ok((log.order.lock_exclusively().await, Some(pause)))
        };
        let (guard, _pause) = self.wait(cancellation, lock).await??;
        catalog.start_commit(&self.footprint);
        self.commit_size.record_commit(&self.manager.runtime);
        let result = log.commit(&guard, connection, &written, keys).await;
        catalog.finish_commit(&self.footprint);
        // A rename redefines both names.
        if self.footprint.redefined.is_all || self.footprint.redefined.names.len() > 1 {
            log.record_rename();
        }
        self.manager.applier.backlog.forget_tails(&written);
        result.map_err(|error| match error {
            // DuckDB commits the temporary objects first, and keeps them if the database's commit fails.
            SequencerError::Conflict(_)
            | SequencerError::ResourceExhausted(_)
            | SequencerError::Invalid(_)
                if self.footprint.writes_temporary_objects && !self.is_connection_disposable =>
            {
                tracing::warn!(%error, "a failed commit has changed temporary objects");
                SequencerError::SessionLost
            }
            error => error,
        })
    }
}
