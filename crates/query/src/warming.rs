//! Maintains the cells, and runs the host's other frequent queries, on a new snapshot
//! (journal/publication-readiness.md).
//!
//! The publication waits for at most `--warm-up-time`. The remaining queries then run on fewer
//! cores, and are cancelled after a fixed time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{OptionFuture, join, join_all};
use pagelayer_core::SnapshotId;
use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::engines::can_change_priority;
use crate::execute::{Query, Requester};
use crate::plan::Planner;
use crate::snapshot::Snapshot;

/// They mostly wait for pages.
const BACKGROUND_QUERIES_PER_CORE: usize = 2;
/// Without a lower priority, the other cores must stay free for the clients.
const CORES_PER_FOREGROUND_QUERY: usize = 4;
const MAX_CONCURRENCY: usize = 32;
/// A warm-up is cancelled after this many times `--warm-up-time`.
const TIMEOUT_FACTOR: u32 = 4;
const SPARE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const SPARE_START_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Warmer {
    planner: Arc<Planner>,
    warm_up_time: Duration,
    /// The last warm-up's engine has not answered yet, for example because the mount is paused.
    is_opening: AtomicBool,
    task: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Warmer {
    pub fn new(planner: Arc<Planner>, warm_up_time: Duration) -> Arc<Self> {
        Arc::new(Self {
            planner,
            warm_up_time,
            is_opening: AtomicBool::new(false),
            task: Mutex::default(),
        })
    }

    /// Replaces the running warm-up. Returns once the publication need not wait for the new one.
    pub async fn prepare_snapshot(self: &Arc<Self>, snapshot_id: SnapshotId) {
        let (warmer, started_at) = (self.clone(), Instant::now());
        let was_stalled = self.is_opening.swap(true, Ordering::Relaxed);
        let readiness = CancellationToken::new();
        let (_guard, task_readiness) = (readiness.drop_guard_ref(), readiness.clone());
        *self.task.lock() = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let _guard = task_readiness.drop_guard_ref();
            if let Err(error) = warmer.warm_snapshot(snapshot_id, &task_readiness).await {
                tracing::warn!(%error, %snapshot_id, "cannot warm a snapshot");
            }
        })));
        if was_stalled || self.planner.executor.admission.is_overloaded() {
            metrics::counter!("pagelayer_query_unawaited_warm_ups_total").increment(1);
            return;
        }
        let _ = timeout(self.warm_up_time, readiness.cancelled()).await;
        metrics::histogram!("pagelayer_query_warm_up_seconds").record(started_at.elapsed());
    }

    /// Keeps an initialized process for the next snapshot while the service is active. Never returns.
    pub async fn maintain_spare_engine(&self) {
        let executor = &self.planner.executor;
        loop {
            sleep(SPARE_CHECK_INTERVAL).await;
            if (self.task.lock().as_ref()).is_some_and(|task| !task.is_finished()) {
                continue;
            }
            let update = (executor.engines).update_spare(executor.snapshots.follower.is_active());
            if let Ok(Err(error)) = timeout(SPARE_START_TIMEOUT, update).await {
                tracing::warn!(%error, "cannot start a spare engine");
                sleep(SPARE_START_TIMEOUT).await;
            }
        }
    }

    /// No client gets anything from the snapshot before its publication, because requests resolve
    /// only published ids (I12). `readiness` is cancelled once that may happen.
    async fn warm_snapshot(
        &self,
        snapshot_id: SnapshotId,
        readiness: &CancellationToken,
    ) -> Result<()> {
        let planner = &self.planner;
        let snapshot = &(planner.executor.snapshots.open_snapshot(snapshot_id).await)
            .map_err(|error| RequestError::Unavailable(error.to_string()))?;
        planner.executor.recent_snapshots.record_use(snapshot);
        let open = async {
            let open_engine = async {
                if !planner.executor.is_engine_in_demand() {
                    return Ok(None);
                }
                // The first statement makes the guard load the views and macros. Every client needs
                // that and the open database, so they get the normal priority.
                let query =
                    Query::new("SELECT 1".into(), Arc::default(), None, Default::default())?;
                let execution =
                    (planner.executor).start_execution(snapshot, &query, &Requester::WarmUp);
                execution.await?.1.release();
                planner.executor.get_engine(snapshot).await.map(Some)
            };
            let instance = tokio::join!(open_engine, snapshot.get_catalog()).0?;
            self.is_opening.store(false, Ordering::Relaxed);
            if !self.warm_up_time.is_zero() && !planner.executor.admission.is_overloaded() {
                let queries = join(
                    planner.prepare_short_scans(snapshot),
                    self.run_queries(snapshot, readiness),
                );
                let lower_priority = instance
                    .as_ref()
                    .map(|instance| instance.run_in_background(readiness.cancelled()));
                tokio::select! {
                    biased;
                    () = async { OptionFuture::from(lower_priority).await; std::future::pending().await } => {}
                    _ = queries => {}
                }
            }
            Ok(())
        };
        tokio::join!(open, planner.cells.prepare_snapshot(snapshot)).0
    }

    async fn run_queries(&self, snapshot: &Arc<Snapshot>, readiness: &CancellationToken) {
        let planner = &self.planner;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let foreground_count = core_count.div_ceil(CORES_PER_FOREGROUND_QUERY);
        let worker_count = match can_change_priority() {
            true => (core_count * BACKGROUND_QUERIES_PER_CORE).min(MAX_CONCURRENCY),
            false => foreground_count,
        };
        let queries = Mutex::new(planner.frequent_queries.list_queries().into_iter());
        let take_query = || queries.lock().next();
        let run_worker = async |index: usize| {
            while (index < foreground_count || !readiness.is_cancelled())
                && let Some(query) = take_query()
            {
                // A client that sends the query gets its error.
                drop(
                    planner
                        .try_answer(snapshot, &query, &Requester::WarmUp)
                        .await,
                );
                metrics::counter!("pagelayer_query_warm_up_queries_total").increment(1);
            }
        };
        let workers = join_all((0..worker_count).map(&run_worker));
        let result = timeout(self.warm_up_time.saturating_mul(TIMEOUT_FACTOR), workers).await;
        metrics::counter!("pagelayer_query_warm_up_timeouts_total")
            .increment(result.is_err().into());
    }
}
