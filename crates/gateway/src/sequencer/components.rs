//! Creates the components of one sequencer, and runs their background services.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_rpc::protocol::gateway::HaltCause;
use tokio::time::Instant;

use super::activity::Activity;
use super::append::{Appender, Applier, Backlog, recover};
use super::catalog::Catalog;
use super::commit::CommitLog;
use super::dropped_indexes::DroppedIndexes;
use super::error::Result;
use super::load::{Loader, StagingTables};
use super::request::{Autocommit, ExplicitTransactions, GroupCommit, Requests, Writer};
use super::runtime::{Runtime, SequencerContext};
use super::seal::{Partitions, SealContext, Sealer, Seals, UnpublishedWrites};
use super::session::Sessions;
use super::transaction::{Admission, Transactions};

/// The time between checks for idle transactions, idle sessions and expired keys.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Components {
    pub runtime: Arc<Runtime>,
    pub log: Arc<CommitLog>,
    pub backlog: Arc<Backlog>,
    pub appender: Arc<Appender>,
    pub admission: Arc<Admission>,
    pub seals: Arc<Seals>,
    pub partitions: Arc<Partitions>,
    pub dropped_indexes: DroppedIndexes,
    pub writer: Arc<Writer>,
    pub explicit: Arc<ExplicitTransactions>,
    pub requests: Arc<Requests>,
    pub unpublished_writes: Arc<UnpublishedWrites>,
    pub activity: Activity,
    pub started_at: Instant,
    sessions: Arc<Sessions>,
    group_commit: Arc<GroupCommit>,
}

impl Components {
    pub async fn start(context: SequencerContext) -> Result<Arc<Self>> {
        let backlog_bytes = context.options.max_backlog_size.as_u64() as usize;
        let (runtime, backlog) = (Runtime::new(context), Arc::new(Backlog::new(backlog_bytes)));
        let log = recover(&runtime, &backlog).await?;
        let (catalog, admission) = (Arc::<Catalog>::default(), Arc::<Admission>::default());
        let sessions = Sessions::new(&runtime);
        let applier = Applier::new(&runtime, &log, &backlog);
        let appender = Appender::new(&runtime, &catalog, &log, &backlog, &sessions);
        let transactions = Transactions::new(&runtime, &catalog, &log, &applier, &admission);
        let seals = Seals::new(&runtime, &log);
        let partitions = Partitions::new(&runtime, &catalog, &log);
        let staging = StagingTables::new(&runtime, &log);
        let loader = Loader::new(
            &runtime,
            &catalog,
            &log,
            &backlog,
            &transactions,
            &seals,
            &staging,
        );
        let autocommit = Autocommit::new(&catalog, &log, &sessions, &transactions, &loader);
        let group_commit = GroupCommit::new(
            &runtime,
            &log,
            &sessions,
            &admission,
            &transactions,
            &autocommit,
        );
        let writer = Writer::new(
            &runtime,
            &catalog,
            &sessions,
            &appender,
            &autocommit,
            &group_commit,
        );
        let explicit = ExplicitTransactions::new(
            &runtime,
            &catalog,
            &log,
            &sessions,
            &transactions,
            &writer,
            &loader,
        );
        let seal_context = SealContext {
            runtime: runtime.clone(),
            catalog,
            log: log.clone(),
            applier: applier.clone(),
            admission: admission.clone(),
            partitions: partitions.clone(),
        };
        let unpublished_writes = Arc::<UnpublishedWrites>::default();
        unpublished_writes.record_recovered_writes(&runtime, log.get_last_commit_sequence());
        drop(runtime.run_task(unpublished_writes.clone().follow_publication(seals.clone())));
        let sealer = Sealer::start(seal_context, seals.clone()).await;
        start_service(&runtime, "seal", sealer);
        start_service(&runtime, "apply", applier.run());
        start_service(&runtime, "compaction", partitions.clone().run_compaction());
        start_service(&runtime, "staging", staging.run_cleanup());
        let components = Arc::new(Self {
            requests: Requests::new(&runtime, &log, &writer, &explicit),
            activity: Activity::new(runtime.environment.clone(), runtime.store.epoch()),
            started_at: Instant::now(),
            runtime: runtime.clone(),
            log,
            backlog,
            appender,
            admission,
            seals,
            partitions,
            dropped_indexes: DroppedIndexes::default(),
            writer,
            explicit,
            unpublished_writes,
            sessions,
            group_commit,
        });
        start_service(&runtime, "expiry", components.clone().run_expiry());
        Ok(components)
    }

    pub async fn stop(&self) {
        self.runtime.stop().await;
        self.explicit.clear();
        self.group_commit.clear();
        self.sessions.close_sessions(true);
        self.runtime.connections.clear();
        self.backlog.clear();
        metrics::gauge!("pagelayer_gateway_data_age_seconds").set(0);
    }

    pub fn remove_ended_transactions(&self) {
        (self.activity).remove_ended_transactions(|id| self.explicit.holds_resources(id));
    }

    async fn run_expiry(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.explicit.expire_transactions().await;
            self.sessions.close_sessions(false);
            self.log.keys.remove_expired();
            self.remove_ended_transactions();
            metrics::gauge!("pagelayer_gateway_data_age_seconds")
                .set(self.unpublished_writes.get_age());
            metrics::gauge!("pagelayer_gateway_backlog_bytes")
                .set(self.backlog.get_size_bytes() as f64);
            metrics::gauge!("pagelayer_gateway_backlog_limit_bytes")
                .set(self.backlog.get_limit_bytes() as f64);
        }
    }
}

/// A service that fails ends the sequencer.
fn start_service(
    runtime: &Arc<Runtime>,
    name: &'static str,
    service: impl Future<Output = Result<()>> + Send + 'static,
) {
    let owner = runtime.clone();
    drop(runtime.run_task(async move {
        service.await.map_err(|error| {
            let reason = format!("{name} failed: {error}");
            owner.record_rejection(HaltCause::Replay, reason.clone());
            owner.fail(reason)
        })
    }));
}
