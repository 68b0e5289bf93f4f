//! Runs a query on this service, and offers its partial results to its other owners.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::util::display::array_value_to_string;
use pagelayer_core::{DatabaseId, Timestamp};
use pagelayer_engine_protocol::reader::GeneratedOutput;
use pagelayer_frontend::{RequestError, Result};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::memory_retry::MemoryRetries;
use super::partials::{PartialCopier, TransferTable};
use super::peers::Peers;
use super::protocol::{Compatibility, ExecutionSummary, ForwardId, LoadLimit, RELEASE, RunQuery};
use super::replication::{Replication, Replicator};
use super::routing::RoutingKey;
use crate::engines::Worker;
use crate::execute::{CrashSuspect, Query, Requester};
use crate::options::Options;
use crate::plan::{Attempt, Planner};
use crate::registry::Activity;
use crate::snapshot::Snapshot;

const ENGINE_DESCRIPTION_SQL: &str = "SELECT system.main.concat_ws(' ', library_version, source_id, \
    system.main.current_setting('TimeZone'), system.main.current_setting('Calendar')) \
    FROM system.main.pragma_version()";
/// With this many queries for each core, further ones wait for a slot.
const QUEUEING_LOAD_PER_CORE: usize = 4;

/// One query of a client.
#[derive(Clone, Copy)]
pub struct Task<'a> {
    pub snapshot: &'a Arc<Snapshot>,
    pub query: &'a Query,
    pub activity: &'a Arc<Activity>,
    pub key: RoutingKey,
    pub compatibility: &'a Compatibility,
}

impl Task<'_> {
    /// [`call_owner`] sets its id and its time.
    pub fn create_request(&self, load_limit: LoadLimit) -> RunQuery {
        let key = &self.query.key;
        RunQuery {
            compatibility: self.compatibility.clone(),
            id: ForwardId(0),
            snapshot_id: self.snapshot.id,
            token_name: self.activity.token_name.to_string(),
            sql: key.sql.clone(),
            settings: key.settings.to_vec(),
            parameters: key.parameters.clone().into(),
            now: Timestamp(0),
            load_limit,
            replication_source: None,
        }
    }
}

struct LoadGuard<'a>(&'a AtomicUsize);

impl Drop for LoadGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

pub struct Runner {
    database_id: DatabaseId,
    planner: Arc<Planner>,
    peers: Arc<Peers>,
    options: Arc<Options>,
    pub transfers: Arc<TransferTable>,
    replicator: Replicator,
    compatibility: OnceCell<Compatibility>,
    task_count: AtomicUsize,
    memory_retries: MemoryRetries,
    pub core_count: usize,
}

impl Runner {
    pub fn new(
        database_id: DatabaseId,
        planner: Arc<Planner>,
        peers: Arc<Peers>,
        options: Arc<Options>,
    ) -> Self {
        Self {
            core_count: options.get_thread_count(),
            database_id,
            planner,
            replicator: Replicator::new(peers.clone()),
            peers,
            options,
            transfers: Arc::default(),
            compatibility: OnceCell::new(),
            task_count: AtomicUsize::new(0),
            memory_retries: MemoryRetries::new(),
        }
    }

    /// The queries that run or wait here. Admission alone omits those that wait for an engine.
    pub fn get_load(&self) -> usize {
        let admitted_count = self.planner.executor.admission.count_queries();
        admitted_count.max(self.task_count.load(Ordering::Relaxed))
    }

    /// Each owner would have to start an engine for an old snapshot, so its queries stay here.
    pub fn is_old_snapshot(&self, snapshot: &Snapshot) -> bool {
        Some(snapshot.id) < self.planner.executor.snapshots.follower.get_known_latest()
    }

    pub fn get_queueing_load(&self) -> usize {
        QUEUEING_LOAD_PER_CORE * self.core_count
    }

    pub async fn get_compatibility(&self) -> Result<&Compatibility> {
        let describe_engine = async || {
            let suspect = CrashSuspect::Rewrite(ENGINE_DESCRIPTION_SQL);
            let mut execution = (self.planner.executor)
                .start_worker_execution(Worker::Request, &Arc::default(), suspect)
                .await?;
            let output = GeneratedOutput::Final {
                expected_types: None,
            };
            let rows = execution
                .run_generated_query(
                    ENGINE_DESCRIPTION_SQL.to_owned(),
                    Vec::new(),
                    output,
                    |_| true,
                )
                .await?;
            execution.release();
            let batch = (rows
                .and_then(|rows| rows.batches.into_iter().find(|batch| batch.num_rows() == 1)))
            .ok_or_else(|| RequestError::Unavailable("the engine reports no version".to_owned()))?;
            Ok(Compatibility {
                release: RELEASE.to_owned(),
                database_id: self.database_id,
                engine: array_value_to_string(batch.column(0), 0)?,
            })
        };
        self.compatibility
            .get_or_try_init(|| Box::pin(describe_engine()))
            .await
    }

    pub async fn run_alone(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        activity: &Arc<Activity>,
    ) -> Result<Attempt> {
        let attempt = || Box::pin(self.run_restartable(snapshot, query, activity));
        (self.memory_retries)
            .run_query(&self.planner.executor.admission, attempt)
            .await
    }

    /// The planner runs only queries without side effects, so admission may restart it once.
    async fn run_restartable(
        &self,
        snapshot: &Arc<Snapshot>,
        query: &Query,
        activity: &Arc<Activity>,
    ) -> Result<Attempt> {
        let (requester, has_restarted) =
            (Requester::Client(activity.clone()), &activity.has_restarted);
        loop {
            tokio::select! {
                biased;
                result = self.planner.try_answer(snapshot, query, &requester) => return result,
                () = activity.restart_request.notified(), if !has_restarted.load(Ordering::Relaxed) => {}
            }
            has_restarted.store(true, Ordering::Relaxed);
            metrics::counter!("pagelayer_query_restarts_total").increment(1);
            snapshot.check_lease().await?;
        }
    }

    /// `request` has brought the task from another service. A summary accompanies each answer.
    pub async fn run_task(
        &self,
        task: Task<'_>,
        request: Option<&RunQuery>,
    ) -> Result<(Attempt, Option<ExecutionSummary>)> {
        self.task_count.fetch_add(1, Ordering::Relaxed);
        let (_load_guard, started_at) = (LoadGuard(&self.task_count), Instant::now());
        let copier = Arc::new(PartialCopier {
            peers: self.peers.clone(),
            transfers: self.transfers.clone(),
            compatibility: task.compatibility.clone(),
            key: task.key,
            forwarding_time: request.map(|request| request.now),
            replication_source: request
                .and_then(|request| request.replication_source.as_deref().map(Arc::from)),
            min_row_count: self.options.reuse_min_rows,
            reads_clock: Default::default(),
            used_template: Default::default(),
        });
        let query = Query {
            shared_work: Some(copier.clone()),
            ..task.query.clone()
        };
        let attempt = Box::pin(self.run_alone(task.snapshot, &query, task.activity)).await?;
        let mut summary = None;
        if let Attempt::Answered(output) = &attempt
            && let Some(report) = &output.report
        {
            let (kind, duration) = (report.kind, started_at.elapsed());
            summary = Some(ExecutionSummary {
                kind,
                duration,
                has_template: copier.used_template.get().is_some(),
                max_clock_time: (copier.reads_clock.load(Ordering::Relaxed))
                    .then(|| self.peers.get_context().environment.wall_time()),
            });
            if copier.replication_source.is_none() {
                self.peers.record_cost(task.key, duration);
                if let Some((template, transfers)) = copier.used_template.get().cloned()
                    && !self.is_old_snapshot(task.snapshot)
                {
                    let request = RunQuery {
                        replication_source: self.peers.own_address.clone(),
                        ..task.create_request(self.core_count.into())
                    };
                    self.replicator.record_request(Replication {
                        template,
                        state: transfers.replication.clone(),
                        key: task.key,
                        request,
                    });
                }
            }
        }
        Ok((attempt, summary))
    }

    /// Never returns.
    pub async fn run_replications(&self) {
        let follower = &self.planner.executor.snapshots.follower;
        self.replicator
            .run_replications(|| follower.get_known_latest())
            .await;
    }
}
