//! What every part of one sequencer runs on: the term's dependencies, its tasks and its failure.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pagelayer_core::Environment;
use pagelayer_core::disk::Disk;
use pagelayer_rpc::protocol::gateway::HaltCause;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use super::cancellation::Cancellation;
use super::connections::ConnectionPool;
use super::error::{Result, SequencerError};
use super::options::Options;
use super::rows::{RowGroupWriter, SpoolSpace};
use super::second_engines::{ForkLauncher, QueryRunner};
use crate::engine::Engine;
use crate::volume::VolumeStore;

const DISK_FULL_MESSAGE: &str =
    "the storage nodes' disks are full: free space or add a node, then retry";
const LOW_SPACE_MESSAGE: &str = "the storage nodes' disks are nearly full, and the rest is reserved for seals and small writes: free space or add a node, then retry";
const DISK_FULL_CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub struct SequencerContext {
    pub environment: Environment,
    pub store: Arc<VolumeStore>,
    /// Open on the store's database file.
    pub engine: Arc<dyn Engine>,
    pub fork_launcher: Arc<dyn ForkLauncher>,
    pub query_runner: Option<Arc<dyn QueryRunner>>,
    /// A local directory for loads and results that do not fit in memory.
    pub spool_disk: Arc<dyn Disk>,
    pub seal_interval: Duration,
    pub publication_delay: Duration,
    pub options: Options,
    /// An earlier term has failed to apply the recovered appends.
    pub has_rejected_appends: bool,
}

/// A failure of work that the next term must repeat.
#[derive(Clone, Debug)]
pub struct Rejection {
    pub cause: HaltCause,
    pub error: String,
}

pub struct Runtime {
    context: SequencerContext,
    pub connections: ConnectionPool,
    pub spool_space: Arc<SpoolSpace>,
    pub row_group_writer: RowGroupWriter,
    /// The engine's memory for changes and temporary tables, as last measured.
    pub change_memory_bytes: AtomicU64,
    /// The part of that memory that the commits since the last checkpoint have added.
    pub committed_growth_bytes: AtomicU64,
    /// Set when the sequencer fails or stops. It ends every task.
    pub failure: Cancellation,
    /// Set, also by a failure, when nothing more may commit.
    pub refusal: Cancellation,
    tasks: TaskTracker,
    rejection: std::sync::OnceLock<Rejection>,
    /// The start times of the engine calls that every writer or seal depends on, oldest first.
    engine_steps: Mutex<BTreeMap<u64, Instant>>,
}

impl Deref for Runtime {
    type Target = SequencerContext;

    fn deref(&self) -> &SequencerContext {
        &self.context
    }
}

impl Runtime {
    pub fn new(context: SequencerContext) -> Arc<Self> {
        Arc::new(Self {
            connections: ConnectionPool::new(context.engine.clone()),
            spool_space: SpoolSpace::new(context.environment.clone(), context.spool_disk.clone()),
            context,
            row_group_writer: Default::default(),
            change_memory_bytes: Default::default(),
            committed_growth_bytes: Default::default(),
            failure: Default::default(),
            refusal: Default::default(),
            tasks: Default::default(),
            rejection: Default::default(),
            engine_steps: Default::default(),
        })
    }

    pub fn record_checkpoint(&self) {
        self.committed_growth_bytes.store(0, Ordering::Relaxed);
    }

    pub async fn crash_point(&self, name: &'static str) {
        self.environment.crash_point(name).await;
    }

    /// Returns once no task is left.
    pub async fn stop(&self) {
        self.fail("the gateway is no longer active".to_owned());
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Only the first failure is a cause; later ones follow from it.
    pub fn record_rejection(&self, cause: HaltCause, error: String) {
        if self.failure.check().is_ok() {
            self.rejection.get_or_init(|| Rejection { cause, error });
        }
    }

    pub fn get_rejection(&self) -> Option<Rejection> {
        self.rejection.get().cloned()
    }

    /// Ends the sequencer, and returns the error for the calls in progress.
    pub fn fail(&self, reason: String) -> SequencerError {
        let error = SequencerError::OutcomeUnknown(reason);
        self.refusal.cancel(error.clone());
        self.failure.cancel(error)
    }

    /// Fails unless a new write may start.
    pub fn check_writable(&self) -> Result<()> {
        self.refusal.check()?;
        if self.store.get_load().is_disk_full {
            return Err(SequencerError::ResourceExhausted(
                DISK_FULL_MESSAGE.to_owned(),
            ));
        }
        Ok(())
    }

    /// Fails unless a large write may continue.
    pub fn check_space(&self) -> Result<()> {
        match self.store.get_space().is_low() {
            true => Err(create_low_space_error()),
            false => Ok(()),
        }
    }

    /// Returns the error for a large transaction that began at `start_bytes`, once it must stop.
    pub async fn wait_for_low_space(&self, start_bytes: u64) -> SequencerError {
        self.store
            .get_space()
            .wait_for_large_write(start_bytes)
            .await;
        create_low_space_error()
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
        let failure = self.failure.clone();
        let task = self.tasks.spawn(async move { failure.run(future).await? });
        async move {
            let create_error =
                |error| SequencerError::OutcomeUnknown(format!("a task ended: {error}"));
            task.await.map_err(create_error)?
        }
    }

    pub fn start_engine_step(&self) -> EngineStep<'_> {
        let mut steps = self.engine_steps.lock();
        let number = steps.last_key_value().map_or(0, |(number, _)| number + 1);
        steps.insert(number, Instant::now());
        EngineStep {
            runtime: self,
            number,
        }
    }

    pub fn get_stall_duration(&self) -> Duration {
        let steps = self.engine_steps.lock();
        steps
            .values()
            .next()
            .map_or(Duration::ZERO, Instant::elapsed)
    }
}

pub fn create_low_space_error() -> SequencerError {
    SequencerError::ResourceExhausted(LOW_SPACE_MESSAGE.to_owned())
}

pub struct EngineStep<'a> {
    runtime: &'a Runtime,
    number: u64,
}

impl Drop for EngineStep<'_> {
    fn drop(&mut self) {
        self.runtime.engine_steps.lock().remove(&self.number);
    }
}
