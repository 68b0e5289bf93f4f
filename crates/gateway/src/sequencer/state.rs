//! The state that the parts of one sequencer share, and its tasks and failure.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use pagelayer_core::{CommitSequence, Environment};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use super::activity::{self, Activity};
use super::api::Outcome;
use super::append::Backlog;
use super::cancellation::Cancellation;
use super::catalog::{Catalog, TableLocks};
use super::commit::{ClaimResult, CommitOrder, KeyClaim, Keys, ProtectedTables, Sequences};
use super::connections::ConnectionPool;
use super::error::{Result, SequencerError};
use super::load::StagingTables;
use super::options::Options;
use super::request::{ExplicitTransactions, MergeQueues};
use super::rows::{RowGroupWriter, SpoolSpace};
use super::seal::{Partitions, SealSignals, UnpublishedWrites};
use super::session::SessionRegistry;
use super::transaction::Admission;
use crate::engine::{Engine, QueryRunner};
use crate::store::Store;

const DISK_FULL_MESSAGE: &str =
    "the storage nodes' disks are full: free space or add a node, then retry";
const DISK_FULL_CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub struct State {
    pub environment: Environment,
    pub options: Options,
    pub store: Arc<dyn Store>,
    pub engine: Arc<dyn Engine>,
    pub query_runner: Option<Arc<dyn QueryRunner>>,
    pub connections: ConnectionPool,
    pub spool_space: Arc<SpoolSpace>,
    pub protected: ProtectedTables,
    /// Set once the protected tables exist. They are created at the first write, so that an
    /// imported database stays unchanged until then.
    pub has_protected_tables: OnceCell<()>,
    pub keys: Arc<Keys>,
    pub backlog: Backlog,
    pub row_group_writer: RowGroupWriter,
    pub catalog: Catalog,
    pub locks: TableLocks,
    pub admission: Admission,
    pub activity: Activity,
    pub unpublished_writes: UnpublishedWrites,
    pub started_at: Instant,
    pub seal_interval: Duration,
    /// Shared by each engine commit until its record is logged; exclusive from a seal's cut to its
    /// capture. Take it after table locks and before order locks, and never twice.
    pub commit_gate: Arc<RwLock<()>>,
    pub commit_order: CommitOrder,
    /// Exclusive while the WAL holds a commit that must not enter the log (I13).
    pub capture_lock: RwLock<()>,
    pub sequences: Sequences,
    /// Client transactions that may be visible in the engine and are not yet in the log.
    pub unlogged_commit_count: AtomicUsize,
    /// The appends up to here are applied one table at a time, so that a rejection names only its cause.
    pub last_suspect_position: Option<CommitSequence>,
    /// The highest commit sequence that this term has assigned or recovered.
    pub last_commit_sequence: AtomicU64,
    pub merge_queues: MergeQueues,
    pub transactions: ExplicitTransactions,
    pub sessions: SessionRegistry,
    pub partitions: Partitions,
    pub staging_tables: StagingTables,
    pub seals: SealSignals,
    pub lifecycle: Lifecycle,
}

#[derive(Default)]
pub struct Lifecycle {
    /// Set when the sequencer fails or stops. It ends every task.
    pub failure: Cancellation,
    /// Set, also by a failure, when nothing more may commit.
    pub refusal: Cancellation,
    pub tasks: TaskTracker,
    pub rejection: std::sync::OnceLock<super::Rejection>,
    /// The start times of the engine calls that every writer or seal depends on, oldest first.
    engine_steps: Mutex<BTreeMap<u64, Instant>>,
}

/// The answer to a request whose idempotency key may be known.
pub enum KeyCheck {
    New(Option<KeyClaim>),
    Duplicate(Outcome),
}

impl State {
    pub fn get_last_position(&self) -> CommitSequence {
        CommitSequence(self.store.get_next_position().0 - 1)
    }

    pub fn record_commit_sequence(&self, commit_sequence: CommitSequence) {
        self.last_commit_sequence
            .fetch_max(commit_sequence.0, Ordering::SeqCst);
    }

    /// Ends the sequencer, and returns the error for the calls in progress.
    pub fn fail(&self, reason: String) -> SequencerError {
        let error = SequencerError::OutcomeUnknown(reason);
        self.lifecycle.refusal.cancel(error.clone());
        self.lifecycle.failure.cancel(error.clone());
        error
    }

    /// Fails unless a new write may start.
    pub fn check_writable(&self) -> Result<()> {
        self.lifecycle.refusal.check()?;
        if self.store.get_load().is_disk_full {
            return Err(SequencerError::ResourceExhausted(
                DISK_FULL_MESSAGE.to_owned(),
            ));
        }
        Ok(())
    }

    /// Returns the error for a call that was admitted before the disks were known to be full. Its
    /// write stays queued, and commits when space returns.
    pub async fn wait_for_full_disks(&self) -> SequencerError {
        loop {
            tokio::time::sleep(DISK_FULL_CHECK_INTERVAL).await;
            if self.store.get_load().is_disk_full {
                return SequencerError::OutcomeUnknown(DISK_FULL_MESSAGE.to_owned());
            }
        }
    }

    /// Starts `future` in a task that only a failure cancels, and returns a future of its result.
    pub fn run_task<T, F>(&self, future: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let failure = self.lifecycle.failure.clone();
        let task = self
            .lifecycle
            .tasks
            .spawn(async move { failure.run(future).await? });
        async move {
            let create_error =
                |error| SequencerError::OutcomeUnknown(format!("a task ended: {error}"));
            task.await.map_err(create_error)?
        }
    }

    /// Runs a client's request in a task, so that dropping the call cancels it only at safe points.
    pub async fn run_request<T, F>(
        self: &Arc<Self>,
        create_future: impl FnOnce(Arc<Self>, Cancellation) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let cancellation = Cancellation::default();
        let _guard = cancellation.cancel_on_drop();
        let request = Box::pin(create_future(self.clone(), cancellation.clone()));
        let request = async move {
            let source = activity::get_cancellation();
            cancellation.run_linked(&source, request).await
        };
        let statement = activity::get_current_statement();
        self.run_task(activity::run_as(statement, request)).await
    }

    /// Delays a reply that derives from engine state until that state is durable and current.
    /// A commit that this request logged already proves both.
    pub async fn confirm_reply(&self, result: Result<Outcome>) -> Result<Outcome> {
        match &result {
            Ok(Outcome {
                commit_sequence: Some(commit_sequence),
                ..
            }) => {
                self.store.wait_until_durable(*commit_sequence).await?;
                self.environment
                    .crash_point("commit.before_acknowledgment")
                    .await;
            }
            Ok(_) | Err(SequencerError::Invalid(_)) => self.confirm_visible_state().await?,
            Err(_) => {}
        }
        result
    }

    /// As [`Store::log_files`], once the files are safe to recover from.
    pub async fn log_files(&self) -> Result<crate::store::Pending<()>> {
        let _lock = self.capture_lock.read().await;
        // A failure releases the lock before the checkpoint.
        self.lifecycle.failure.check()?;
        Ok(self.store.log_files())
    }

    /// Logs the counters of sequences. The reply is confirmed afterwards.
    pub async fn log_sequences(&self) -> Result<()> {
        let _gate = self.commit_gate.read().await;
        self.lifecycle.refusal.check()?;
        let mut connection = self.connections.acquire().await?;
        self.sequences.write_counters(&mut *connection).await?;
        self.connections.release(connection);
        Ok(self.log_files().await?.await?)
    }

    pub async fn confirm_visible_state(&self) -> Result<()> {
        if self.unlogged_commit_count.load(Ordering::SeqCst) > 0 {
            self.log_files().await?.await?;
        }
        let durable = self.store.wait_until_durable(self.get_last_position());
        futures::try_join!(durable, self.store.confirm_epoch())?;
        self.lifecycle.failure.check()
    }

    pub async fn check_key(
        &self,
        key: Option<&str>,
        request: &str,
        values_hash: Option<u64>,
    ) -> Result<KeyCheck> {
        let Some(key) = key else {
            return Ok(KeyCheck::New(None));
        };
        Ok(match self.keys.claim(key, request, values_hash).await? {
            ClaimResult::Claimed(claim) => KeyCheck::New(Some(claim)),
            ClaimResult::Duplicate(committed) => {
                metrics::counter!("pagelayer_gateway_duplicate_writes_total").increment(1);
                KeyCheck::Duplicate(committed.to_outcome())
            }
        })
    }

    /// The caller does not hold the commit gate.
    pub async fn create_protected_tables(self: &Arc<Self>) -> Result<()> {
        if self.has_protected_tables.initialized() {
            return Ok(());
        }
        let state = self.clone();
        self.run_task(async move {
            let _gate = state.commit_gate.read().await;
            state.create_protected_tables_under_gate().await
        })
        .await
    }

    pub async fn create_protected_tables_under_gate(&self) -> Result<()> {
        let create_tables = || async {
            let mut connection = self.connections.acquire().await?;
            self.protected.create(&mut *connection).await?;
            self.connections.release(connection);
            Ok(())
        };
        self.has_protected_tables
            .get_or_try_init(create_tables)
            .await
            .copied()
    }

    pub fn start_engine_step(&self) -> EngineStep<'_> {
        let mut steps = self.lifecycle.engine_steps.lock();
        let number = steps.last_key_value().map_or(0, |(number, _)| number + 1);
        steps.insert(number, Instant::now());
        EngineStep {
            lifecycle: &self.lifecycle,
            number,
        }
    }

    pub fn get_stall_duration(&self) -> Duration {
        let steps = self.lifecycle.engine_steps.lock();
        steps
            .values()
            .next()
            .map_or(Duration::ZERO, Instant::elapsed)
    }
}

pub struct EngineStep<'a> {
    lifecycle: &'a Lifecycle,
    number: u64,
}

impl Drop for EngineStep<'_> {
    fn drop(&mut self) {
        self.lifecycle.engine_steps.lock().remove(&self.number);
    }
}
