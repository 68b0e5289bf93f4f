//! A gateway's life: standby until it gets the lease, then one term for each epoch.
//!
//! The lease only decides when a standby may take over. Safety never depends on it: the log and
//! Raft refuse a replaced epoch (I6). So a gateway that cannot reach Raft keeps serving.

mod active;
mod crashes;
mod fork_launcher;
mod halt;
mod host;
mod lost_log;
mod query_runner;
mod replacement;
mod seal_progress;
mod watchdog;

use std::sync::Arc;
use std::time::Duration;

use active::{ActiveTerm, TermOutcome};
use halt::{FailureHistory, HaltedTerm};
pub use host::{EngineHost, LocalHost};
use pagelayer_client::{ClientError, Cluster, LogTail, PageCache};
use pagelayer_core::disk::Disk;
use pagelayer_core::{DatabaseId, SnapshotRecord};
use pagelayer_rpc::Router;
use pagelayer_rpc::protocol::gateway::{
    CheckImport, DiscardAppends, GatewayError, GetHalt, InheritDroppedLog, ListTables,
    ReplaceDatabase, RestoreTable, Seal,
};
use pagelayer_rpc::protocol::health::{
    CancelStatement, GatewayHealth, GetHealth, ListDroppedIndexes, ListStatements, WatchCrashes,
    redact_statements,
};
use pagelayer_rpc::protocol::metadata::{
    AcquireGateway, Acquisition, CreateDatabase, GatewayGrant, GatewayInfo,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::sequencer::{self, Sequencer};
use crate::term_signal::retry_operation;
use crate::volume::Standby;

/// How soon a standby notices a released lease.
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failed term a standby gets the first try. Doubles with each term that fails to start.
const REACQUISITION_DELAY: Duration = Duration::from_millis(250);
const MAX_REACQUISITION_DELAY: Duration = Duration::from_secs(4);

/// What the front ends do with a request: wait, forward it, or serve it.
#[derive(Clone)]
pub enum GatewayState {
    Starting,
    Standby {
        holder: GatewayInfo,
    },
    Active {
        sequencer: Sequencer,
    },
    /// Every request fails with `message`.
    Halted {
        message: String,
    },
}

#[derive(Clone, Debug, clap::Args)]
pub struct TermOptions {
    /// Memory for pages that the engine has recently read or written.
    #[arg(long, value_name = "SIZE", default_value = "512MiB")]
    pub cache_size: bytesize::ByteSize,
    /// Memory in which a standby keeps the log since the last seal, which shortens a takeover. With
    /// 0, a standby does not read the log.
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub standby_log_size: bytesize::ByteSize,
    /// Give way to a standby when the engine does not answer, or the storage nodes accept nothing,
    /// for this long.
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = pagelayer_core::parse_duration)]
    pub stall_timeout: Duration,
}

/// Everything that a gateway's terms share.
pub struct GatewayContext {
    pub cluster: Cluster,
    pub database_name: String,
    pub info: GatewayInfo,
    pub host: Arc<dyn EngineHost>,
    pub spool_disk: Arc<dyn Disk>,
    pub term_options: TermOptions,
    pub sequencer_options: sequencer::Options,
}

struct GatewayInner {
    context: GatewayContext,
    cache: PageCache,
    state: watch::Sender<GatewayState>,
    active_term: Mutex<Option<Arc<ActiveTerm>>>,
    halted_term: Mutex<Option<Arc<HaltedTerm>>>,
    failures: Mutex<FailureHistory>,
    dropped_log: Mutex<Option<InheritDroppedLog>>,
    quarantine: Arc<crate::engine::Quarantine>,
}

#[derive(Clone)]
pub struct Gateway(Arc<GatewayInner>);

impl Gateway {
    pub fn new(context: GatewayContext) -> Self {
        Self(Arc::new(GatewayInner {
            cache: PageCache::new(context.term_options.cache_size.as_u64() as _),
            context,
            state: watch::Sender::new(GatewayState::Starting),
            active_term: Mutex::new(None),
            halted_term: Mutex::new(None),
            failures: Mutex::default(),
            dropped_log: Mutex::default(),
            quarantine: Arc::default(),
        }))
    }

    pub fn watch_state(&self) -> watch::Receiver<GatewayState> {
        self.0.state.subscribe()
    }

    pub fn create_router(&self) -> Router {
        let database_name = self.0.context.database_name.clone();
        let mut router = Router::new(self.cluster().context().authenticator.clone())
            .with_identity(pagelayer_rpc::Recipient::Gateway { database_name });
        router
            .add_route(
                self,
                |gateway, _: Seal| async move { gateway.seal_now().await },
            )
            .add_route(self, |gateway, _: ListTables| async move {
                Ok(gateway.get_active_term()?.sequencer.list_tables().await?)
            })
            .add_route(self, |gateway, request: RestoreTable| async move {
                let sequencer = gateway.get_active_term()?.sequencer.clone();
                Ok(sequencer.restore_table(request).await?)
            })
            .add_route(self, |gateway, _: CheckImport| async move {
                gateway.get_active_term()?.check_empty().await
            })
            .add_route(self, |gateway, request: ReplaceDatabase| async move {
                match gateway.get_halted_term() {
                    Some(term) => term.replace_database(gateway.cluster(), request).await,
                    None => {
                        let term = gateway.get_active_term()?;
                        term.replace_database(gateway.cluster(), request).await
                    }
                }
            })
            .add_route_with_principal(self, |gateway, viewer, _: GetHealth| async move {
                match (gateway.get_halted_term(), gateway.get_active_term()) {
                    (Some(term), _) => GatewayHealth::Halted(term.halt.clone()),
                    (None, Ok(term)) => {
                        let mut health = term.sequencer.get_health();
                        redact_statements(&mut health.statements, &viewer);
                        GatewayHealth::Serving(health)
                    }
                    (None, Err(_)) => GatewayHealth::Inactive,
                }
            })
            .add_route_with_principal(self, |gateway, viewer, _: ListStatements| async move {
                let mut statements = gateway.get_active_term()?.sequencer.list_statements();
                redact_statements(&mut statements, &viewer);
                Ok(statements)
            })
            .add_route(self, |gateway, _: ListDroppedIndexes| async move {
                Ok((gateway.get_active_term()?.sequencer)
                    .list_dropped_indexes()
                    .await?)
            })
            .add_route(self, |gateway, request: CancelStatement| async move {
                Ok((gateway.get_active_term()?.sequencer).cancel_statement(&request.id)?)
            })
            .add_route(self, |gateway, request: WatchCrashes| async move {
                gateway.watch_crashes(request).await
            })
            .add_route(self, |gateway, _: GetHalt| async move {
                Ok(gateway.get_halted_term().map(|term| term.halt.clone()))
            })
            .add_route(self, |gateway, request: InheritDroppedLog| async move {
                *gateway.0.dropped_log.lock() = Some(request.clone());
                let term = gateway.get_active_term()?;
                if term.store.get_lineage_id() != request.lineage {
                    term.sequencer.inherit_dropped_log(&request).await?;
                }
                Ok(())
            })
            .add_route(self, |gateway, request: DiscardAppends| async move {
                gateway.discard_appends(request.halt_epoch).await
            });
        router
    }

    /// Runs terms until the process context's shutdown, and then hands the lease over.
    pub async fn run(&self) -> anyhow::Result<()> {
        let shutdown = &self.cluster().context().shutdown;
        let Some(database_id) = shutdown.run_until_cancelled(self.find_database()).await else {
            return Ok(());
        };
        let database_id = database_id?;
        self.load_crash_records(database_id).await;
        let saver = self.clone().save_crash_records(database_id);
        let _saver = AbortOnDropHandle::new(tokio::spawn(saver));
        let _copier = AbortOnDropHandle::new(tokio::spawn(self.clone().copy_crash_records()));
        let mut failed_start_count = 0;
        while let Some(result) = shutdown
            .run_until_cancelled(self.stand_by(database_id))
            .await
        {
            let (grant, log_tail) = result?;
            let rejection = self.0.failures.lock().find_halt_cause(&grant);
            let outcome = match rejection {
                Some(rejection) => self.run_halted_term(database_id, grant, rejection).await,
                None => (self.run_term(database_id, grant, log_tail, failed_start_count)).await,
            };
            if !matches!(outcome, TermOutcome::Replaced) {
                metrics::counter!("pagelayer_gateway_failed_terms_total").increment(1);
            }
            let delay = match outcome {
                TermOutcome::Replaced => {
                    failed_start_count = 0;
                    Duration::ZERO
                }
                TermOutcome::Ended => {
                    failed_start_count = 0;
                    REACQUISITION_DELAY
                }
                TermOutcome::FailedToStart => {
                    failed_start_count = (failed_start_count + 1).min(10);
                    MAX_REACQUISITION_DELAY.min(REACQUISITION_DELAY * (1 << failed_start_count))
                }
            };
            shutdown
                .run_until_cancelled(tokio::time::sleep(delay))
                .await;
        }
        Ok(())
    }

    fn cluster(&self) -> &Cluster {
        &self.0.context.cluster
    }

    /// Creates only the configured default database, so that a mistyped name is an error.
    async fn find_database(&self) -> Result<DatabaseId, ClientError> {
        let (cluster, name) = (self.cluster(), &self.0.context.database_name);
        retry_operation("find the database", || async {
            if *name == cluster.context().config.database {
                cluster.call(CreateDatabase { name: name.clone() }).await
            } else {
                cluster.find_database(name).await
            }
        })
        .await
    }

    /// Waits for the lease, and meanwhile prepares the takeover in a task that it never waits for.
    async fn stand_by(
        &self,
        database_id: DatabaseId,
    ) -> Result<(GatewayGrant, LogTail), ClientError> {
        let log_limit = self.0.context.term_options.standby_log_size;
        let standby = Standby::new(
            self.cluster(),
            database_id,
            &self.0.cache,
            log_limit.as_u64(),
        );
        let (gateway, follower) = (self.clone(), standby.clone());
        let _preparation = AbortOnDropHandle::new(tokio::spawn(async move {
            let is_standby = |state: &_| matches!(state, GatewayState::Standby { .. });
            // The gateway holds the sender.
            drop(gateway.watch_state().wait_for(is_standby).await);
            follower.follow_database().await;
        }));
        let grant = self.acquire_lease(database_id).await?;
        Ok((grant, standby.into_log_tail()))
    }

    async fn acquire_lease(&self, database_id: DatabaseId) -> Result<GatewayGrant, ClientError> {
        let cluster = self.cluster();
        loop {
            let request = AcquireGateway {
                database_id,
                gateway: self.0.context.info.clone(),
                request_id: cluster.context().environment.random_u64(),
            };
            let acquire = || cluster.call_with_timeout(request.clone(), ACQUISITION_TIMEOUT);
            match retry_operation("acquire the gateway lease", acquire).await? {
                Acquisition::Granted(grant) => return Ok(*grant),
                Acquisition::Held { holder, remaining } => {
                    self.enter_standby(holder);
                    let delay = remaining.clamp(Duration::from_millis(1), STANDBY_POLL_INTERVAL);
                    tokio::time::sleep(delay).await;
                }
            }
        }
    }

    fn enter_standby(&self, holder: GatewayInfo) {
        self.0.state.send_if_modified(|state| {
            if matches!(state, GatewayState::Standby { holder: known } if *known == holder) {
                return false;
            }
            tracing::info!(active_gateway = holder.name, "standing by");
            *state = GatewayState::Standby { holder };
            true
        });
    }

    fn get_halted_term(&self) -> Option<Arc<HaltedTerm>> {
        let term = self.0.halted_term.lock().clone();
        term.filter(|term| term.signal.check().is_ok())
    }

    fn get_active_term(&self) -> Result<Arc<ActiveTerm>, GatewayError> {
        if let Some(term) = self.get_halted_term() {
            return Err(GatewayError::Rejected(term.describe_refusal()));
        }
        self.0.active_term.lock().clone().ok_or_else(|| {
            GatewayError::NotActive(format!(
                "{} is starting or standing by",
                self.0.context.info.name
            ))
        })
    }

    async fn seal_now(&self) -> Result<SnapshotRecord, GatewayError> {
        Ok(self.get_active_term()?.sequencer.seal().await?)
    }
}
