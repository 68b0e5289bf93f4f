//! Gives each write its commit sequence, and keeps the engine's files a prefix of that sequence.
//!
//! - Whatever commits in the engine holds the commit lock until its record is logged. A seal holds
//!   it exclusively from its cut to its capture, so a cut never separates the two (I4).
//! - A commit that DuckDB might not replay exactly enters the log only as a checkpoint (I13).
//! - Take the commit lock after table locks and admission, and never twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pagelayer_core::{CommitSequence, SnapshotRecord};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::Instant;

use super::keys::{KeyRecord, Keys};
use super::order::{CommitGuard, CommitOrder};
use super::protected::ProtectedTables;
use super::sequences::Sequences;
use super::table_locks::TableLocks;
use crate::engine::{CheckpointOutcome, EngineConnection, VacuumMode};
use crate::sequencer::api::Outcome;
use crate::sequencer::catalog::TableSet;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::volume::VolumeFork;
use crate::volume::sequencer_record::RecordHeader;
use crate::volume::store::{Pending, SealRequest, SequencerRecord};

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(5);

pub struct CommitLog {
    runtime: Arc<Runtime>,
    pub table_locks: TableLocks,
    pub protected: ProtectedTables,
    pub keys: Arc<Keys>,
    pub sequences: Sequences,
    pub order: CommitOrder,
    /// Exclusive while the WAL holds a commit that must not enter the log (I13).
    capture_lock: RwLock<()>,
    /// Client transactions that may be visible in the engine and are not yet in the log.
    unlogged_commit_count: AtomicUsize,
    last_commit_sequence: Mutex<CommitSequence>,
}

impl CommitLog {
    pub fn new(
        runtime: &Arc<Runtime>,
        protected: ProtectedTables,
        keys: Arc<Keys>,
        sequences: Sequences,
        last_commit_sequence: CommitSequence,
    ) -> Arc<Self> {
        *keys.last_rename_position.lock() = CommitSequence(runtime.store.get_next_position().0 - 1);
        Arc::new(Self {
            runtime: runtime.clone(),
            table_locks: Default::default(),
            protected,
            keys,
            sequences,
            order: Default::default(),
            capture_lock: Default::default(),
            unlogged_commit_count: Default::default(),
            last_commit_sequence: last_commit_sequence.into(),
        })
    }

    /// The end of the log. The volume's own records take positions too.
    pub fn get_last_position(&self) -> CommitSequence {
        CommitSequence(self.runtime.store.get_next_position().0 - 1)
    }

    /// Call it after a commit that may have renamed a table, before its table locks are released.
    pub fn record_rename(&self) {
        let mut position = self.keys.last_rename_position.lock();
        *position = self.get_last_position();
    }

    /// No table was renamed after this position. The renames of earlier terms are unknown.
    pub fn get_last_rename_position(&self) -> CommitSequence {
        *self.keys.last_rename_position.lock()
    }

    /// The highest commit sequence that this term has assigned or recovered.
    pub fn get_last_commit_sequence(&self) -> CommitSequence {
        *self.last_commit_sequence.lock()
    }

    pub fn append_record(&self, record: SequencerRecord) -> Result<CommitSequence> {
        let mut last = self.last_commit_sequence.lock();
        let position = self.runtime.store.append_record(record)?;
        assert!(position > *last, "position {position} follows {last}");
        *last = position;
        Ok(position)
    }

    /// Captures the files as a seal. The engine holds every append up to its cut.
    pub fn capture_files(
        &self,
        guard: &CommitGuard,
        request: SealRequest,
    ) -> Pending<SnapshotRecord> {
        let (cut, applied) = (
            request.commit_sequence,
            self.order.get_newest_position(guard),
        );
        assert!(guard.is_exclusive() && self.unlogged_commit_count.load(Ordering::SeqCst) == 0);
        assert!(applied <= cut, "write {applied} is above the cut {cut}");
        self.order.clear_positions();
        self.runtime.store.capture_files(request, None)
    }

    /// Seals `fork`, with the engine's current files as the recovery point.
    pub async fn capture_fork(
        &self,
        fork: VolumeFork,
        request: SealRequest,
    ) -> Result<Pending<SnapshotRecord>> {
        let _lock = self.capture_lock.read().await;
        self.runtime.failure.check()?;
        Ok(self.runtime.store.capture_files(request, Some(fork)))
    }

    /// Commits the transaction of `connection`, and returns once it is logged, not yet durable.
    /// Under an exclusive `guard` it checkpoints before it logs.
    pub async fn commit(
        &self,
        guard: &CommitGuard,
        connection: &mut dyn EngineConnection,
        written_tables: &TableSet,
        keys: Vec<KeyRecord>,
    ) -> Result<CommitSequence> {
        let runtime = &self.runtime;
        let mut capture_lock = None;
        if guard.is_exclusive() {
            capture_lock = Some(self.capture_lock.write().await);
        }
        runtime.refusal.check()?;
        runtime.crash_point("statement.before_commit").await;
        self.unlogged_commit_count.fetch_add(1, Ordering::SeqCst);
        let commit_and_log = async {
            let step = runtime.start_engine_step();
            connection.commit().await?;
            if capture_lock.is_some() {
                let result = checkpoint_commit(runtime, connection).await;
                result.map_err(|error| {
                    runtime.fail(format!("cannot checkpoint a commit: {error}"))
                })?;
                capture_lock = None;
            }
            drop(step);
            runtime.crash_point("statement.before_log_files").await;
            self.log_files().await?.await?;
            runtime.crash_point("statement.before_commit_record").await;
            let header = RecordHeader::Commit { keys: keys.clone() };
            self.append_record(SequencerRecord::encode(&header.encode()))
        };
        let result = commit_and_log.await;
        if let Err(SequencerError::OutcomeUnknown(reason)) = &result {
            // The commit may be in the files, so no append may rely on the old catalog.
            runtime.fail(reason.clone());
        }
        self.unlogged_commit_count.fetch_sub(1, Ordering::SeqCst);
        let commit_sequence = result?;
        self.order.record_position(written_tables, commit_sequence);
        for record in keys {
            self.keys
                .record_statement(record.to_committed(commit_sequence));
        }
        metrics::counter!("pagelayer_gateway_statement_commits_total").increment(1);
        Ok(commit_sequence)
    }

    /// Logs the counters of `sequences`. The reply is confirmed afterwards.
    pub async fn log_sequences(&self, sequences: &TableSet) -> Result<()> {
        let _guard = self.order.lock_shared().await;
        self.runtime.refusal.check()?;
        let mut connection = self.runtime.connections.acquire().await?;
        self.sequences
            .write_counters(&mut *connection, sequences)
            .await?;
        self.runtime.connections.release(connection);
        Ok(self.log_files().await?.await?)
    }

    /// Takes the commit lock, unless the tables exist.
    pub async fn create_protected_tables(self: &Arc<Self>) -> Result<()> {
        if self.protected.exist() {
            return Ok(());
        }
        let log = self.clone();
        let create = async move {
            let guard = log.order.lock_shared().await;
            log.protected.create(&guard, &log.runtime.connections).await
        };
        self.runtime.run_task(create).await
    }

    /// Delays a reply that derives from engine state until that state is durable and current.
    /// A commit that this request logged already proves both.
    pub async fn confirm_reply(&self, mut result: Result<Outcome>) -> Result<Outcome> {
        match &mut result {
            // A duplicate logs nothing, so only this check notices that the gateway was replaced.
            Ok(outcome) if outcome.is_duplicate => {
                self.confirm_visible_state().await?;
                // Releases up to 0.3.0 imported keys without moving the log above their sequences.
                if outcome.commit_sequence > Some(self.get_last_position()) {
                    let snapshot = self.runtime.store.get_newest_snapshot();
                    outcome.commit_sequence = snapshot.map(|snapshot| snapshot.commit_sequence);
                }
            }
            Ok(Outcome {
                commit_sequence: Some(commit_sequence),
                ..
            }) => {
                self.runtime
                    .store
                    .wait_until_durable(*commit_sequence)
                    .await?;
                self.runtime
                    .crash_point("commit.before_acknowledgment")
                    .await;
            }
            Ok(_)
            | Err(
                SequencerError::Invalid(_)
                | SequencerError::KeyReused(_)
                | SequencerError::MaybeApplied(_),
            ) => self.confirm_visible_state().await?,
            Err(_) => {}
        }
        result
    }

    pub async fn confirm_visible_state(&self) -> Result<()> {
        if self.unlogged_commit_count.load(Ordering::SeqCst) > 0 {
            self.log_files().await?.await?;
        }
        let durable = self
            .runtime
            .store
            .wait_until_durable(self.get_last_position());
        futures::try_join!(durable, self.runtime.store.confirm_epoch())?;
        self.runtime.failure.check()
    }

    /// As `VolumeStore::log_files`, once the files are safe to recover from.
    pub async fn log_files(&self) -> Result<Pending<()>> {
        let _lock = self.capture_lock.read().await;
        // A failure releases the lock before the checkpoint.
        self.runtime.failure.check()?;
        Ok(self.runtime.store.log_files())
    }
}

/// Only a lookup in the catalog can be open, which ends soon.
async fn checkpoint_commit(runtime: &Runtime, connection: &mut dyn EngineConnection) -> Result<()> {
    runtime
        .crash_point("checkpointed_commit.before_checkpoint")
        .await;
    let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
    while let CheckpointOutcome::Refused { reason } =
        connection.checkpoint(VacuumMode::Skip).await?
    {
        if Instant::now() >= deadline {
            return Err(SequencerError::OutcomeUnknown(reason));
        }
        tokio::time::sleep(CHECKPOINT_RETRY_DELAY).await;
    }
    runtime.record_checkpoint();
    metrics::counter!("pagelayer_gateway_checkpointed_commits_total").increment(1);
    match runtime.store.get_load().wal_bytes {
        0 => Ok(connection.check_file().await?),
        wal_bytes => Err(SequencerError::OutcomeUnknown(format!(
            "the WAL still has {wal_bytes} bytes"
        ))),
    }
}
