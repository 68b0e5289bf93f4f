//! One term: recover the log, start the engine and the sequencer, serve, and tear down.
//!
//! Invariants:
//! - Once the term's signal has ended, nothing more enters the log or Raft from it, and every file
//!   operation fails, so the engine cannot stay blocked in the volume.
//! - Every step of the teardown has a timeout, and the lease is released before the slow ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use pagelayer_client::LogTail;
use pagelayer_core::{DatabaseId, Epoch, SnapshotId};
use pagelayer_rpc::protocol::metadata::{GatewayGrant, ReleaseGateway};
use tokio::time::{Instant, timeout};

use super::{Gateway, GatewayState, lost_log, watchdog};
use crate::engine::{
    CheckpointOutcome, Engine, EngineError, EngineResult, VacuumMode, convert_open_error,
};
use crate::sequencer::{Sequencer, SequencerContext};
use crate::term_signal::{EndCause, TermSignal};
use crate::volume::VolumeStore;

/// A start may be idle for this many stall timeouts. It doubles after each failed start, so that a slow
/// recovery completes in the end, while a gateway without a route to storage still gives way.
pub(super) const START_TIMEOUT_FACTOR: u32 = 2;
/// How long a handover waits for the writes in progress.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
const TEARDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct ActiveTerm {
    pub database_id: DatabaseId,
    pub signal: TermSignal,
    pub store: Arc<VolumeStore>,
    pub sequencer: Sequencer,
    pub engine: Arc<dyn Engine>,
    pub quarantine: Arc<crate::engine::Quarantine>,
    /// Set once an import or restore has stopped the writes.
    pub is_replacing: AtomicBool,
}

pub(super) enum TermOutcome {
    FailedToStart,
    /// By an import, a restore, `recover` or a halt. The next term starts at once.
    Replaced,
    Ended,
}

impl Gateway {
    pub(super) async fn run_term(
        &self,
        database_id: DatabaseId,
        grant: GatewayGrant,
        log_tail: LogTail,
        failed_start_count: u32,
    ) -> TermOutcome {
        let context = &self.0.context;
        let shutdown = &self.cluster().context().shutdown;
        let (epoch, started_at) = (grant.epoch, Instant::now());
        let signal = self.begin_term(database_id, &grant);

        let start_timeout = context
            .term_options
            .stall_timeout
            .saturating_mul(START_TIMEOUT_FACTOR << failed_start_count);
        let start = async {
            let start = shutdown.run_until_cancelled(self.start_term(
                database_id,
                &grant,
                log_tail,
                &signal,
                // The first start gives a storage node that is down, or a slow engine, all of its time.
                (failed_start_count > 0).then_some(start_timeout / 2),
            ));
            let result = tokio::select! {
                biased;
                result = start => result,
                reason = watchdog::watch_start(|| context.host.get_engine_cpu_time(), start_timeout) => return Err(reason),
            };
            result
                .ok_or("the gateway is shutting down")?
                .map_err(|error| {
                    if signal.check().is_ok() {
                        self.0.failures.lock().record_failed_start(&error);
                    }
                    format!("{error:#}")
                })
        };
        let term = signal.run_or_end(start).await.ok();
        if let Some(term) = &term {
            tracing::info!(%epoch, start_duration = ?started_at.elapsed(), "active");
            metrics::histogram!("pagelayer_gateway_recovery_seconds").record(started_at.elapsed());
            self.serve_term(term).await;
            // A statement's crash also fails the applies and the seal in progress.
            if !self.record_crash(term).await {
                self.record_rejection(term).await;
            }
        }

        let ended = signal.end("the gateway is shutting down");
        tracing::warn!(%epoch, reason = ended.reason, "the term has ended");
        if term.is_none() && ended.cause == EndCause::LostPage {
            self.0.failures.lock().record_lost_page(ended.reason);
        }
        let stop_sequencer = async {
            if let Some(term) = &term {
                run_teardown_step("stop the sequencer", term.sequencer.stop()).await;
            }
        };
        let is_halting = self.0.failures.lock().is_halt_due() && !shutdown.is_cancelled();
        let release_lease = async {
            if !is_halting {
                self.release_lease(database_id, epoch).await;
            }
        };
        tokio::join!(biased; context.host.stop_engine(), release_lease, stop_sequencer);
        match term {
            _ if is_halting => TermOutcome::Replaced,
            None => TermOutcome::FailedToStart,
            Some(term) if term.is_replacing.load(Ordering::Relaxed) => TermOutcome::Replaced,
            Some(_) => TermOutcome::Ended,
        }
    }

    /// Renews the lease until the returned signal ends.
    pub(super) fn begin_term(&self, database_id: DatabaseId, grant: &GatewayGrant) -> TermSignal {
        let signal = TermSignal::default();
        self.0.state.send_replace(GatewayState::Starting);
        tracing::info!(epoch = %grant.epoch, "acquired the gateway lease");
        metrics::counter!("pagelayer_gateway_terms_total").increment(1);
        signal.spawn(watchdog::renew_lease(
            self.cluster().clone(),
            database_id,
            grant.epoch,
            grant.lease_duration,
        ));
        signal
    }

    async fn start_term(
        &self,
        database_id: DatabaseId,
        grant: &GatewayGrant,
        log_tail: LogTail,
        signal: &TermSignal,
        fact_read_timeout: Option<Duration>,
    ) -> anyhow::Result<Arc<ActiveTerm>> {
        let context = &self.0.context;
        let process = self.cluster().context();
        process
            .environment
            .crash_point("failover.after_acquire")
            .await;
        let started_at = Instant::now();
        let store = VolumeStore::recover(
            self.cluster(),
            database_id,
            grant,
            self.0.cache.clone(),
            log_tail,
            signal.clone(),
        );
        let store = tokio::select! {
            biased;
            store = store => Arc::new(store?),
            error = lost_log::wait_for_lost_log(self.cluster(), &grant.segments) => return Err(error.into()),
        };
        let (log_duration, wal_bytes) = (started_at.elapsed(), store.get_load().wal_bytes);

        let engine = context
            .host
            .start_engine(store.volume().clone())
            .await
            .context("engine start")?;
        // A failure counts towards a halt, as that of the replay does. The watchdog would end the
        // term before it is counted.
        if wal_bytes > 0
            && let Err(error) = checkpoint_replayed_state(&*engine).await
        {
            return Err(convert_open_error(&*engine, error, true).await.into());
        }
        let quarantine = Arc::new(self.0.quarantine.share_records());
        engine.set_quarantine(quarantine.clone());
        let engine_duration = started_at.elapsed() - log_duration;
        let stall_timeout = context.term_options.stall_timeout;
        signal.spawn_watch(watchdog::watch_engine(engine.clone(), stall_timeout));
        signal.spawn(watchdog::watch_storage(store.clone(), stall_timeout));
        process
            .environment
            .crash_point("failover.after_engine_start")
            .await;

        let has_rejected_appends = self.0.failures.lock().has_rejected_appends();
        let sequencer = Sequencer::start(SequencerContext {
            environment: process.environment.clone(),
            store: store.clone(),
            engine: engine.clone(),
            has_rejected_appends,
            fork_launcher: context.host.get_fork_launcher(),
            query_runner: context.host.create_query_runner(store.volume().clone()),
            spool_disk: context.spool_disk.clone(),
            seal_interval: process.config.settings.seal_interval,
            publication_delay: process
                .config
                .settings
                .publication_delay
                .unwrap_or_default(),
            options: context.sequencer_options.clone(),
        });
        let sequencer = sequencer.await.context("sequencer start")?;
        tracing::info!(wal_bytes, ?log_duration, ?engine_duration, sequencer_duration = ?started_at.elapsed() - log_duration - engine_duration, "recovered");
        signal.spawn(super::seal_progress::report_seal_progress(
            self.cluster().clone(),
            database_id,
            sequencer.clone(),
        ));
        signal.spawn_watch(watchdog::watch_sequencer(sequencer.clone(), stall_timeout));
        let replaced_id = find_replaced_snapshot(grant);
        let dropped_log = (self.0.dropped_log.lock().clone())
            .filter(|log| Some(log.snapshot_id) == replaced_id && log.lineage != grant.lineage);
        let inherit = async {
            if let Some(snapshot_id) = replaced_id.filter(|_| !sequencer.has_commits()) {
                sequencer
                    .inherit_facts(snapshot_id, fact_read_timeout)
                    .await?;
            }
            match dropped_log {
                Some(log) => sequencer.inherit_dropped_log(&log).await,
                None => Ok(()),
            }
        };
        if let Err(error) = inherit.await {
            run_teardown_step("stop the sequencer", sequencer.stop()).await;
            return Err(error).context("commit of the previous fences and sessions");
        }
        Ok(Arc::new(ActiveTerm {
            database_id,
            signal: signal.clone(),
            store,
            sequencer,
            engine,
            quarantine,
            is_replacing: AtomicBool::new(false),
        }))
    }

    /// Returns when the term has ended, or at shutdown once the writes in progress are answered.
    async fn serve_term(&self, term: &Arc<ActiveTerm>) {
        let shutdown = &self.cluster().context().shutdown;
        let active_gauge = metrics::gauge!("pagelayer_gateway_active");
        *self.0.active_term.lock() = Some(term.clone());
        self.0.state.send_replace(GatewayState::Active {
            sequencer: term.sequencer.clone(),
        });
        active_gauge.set(1);
        let has_ended = shutdown
            .run_until_cancelled(term.signal.wait())
            .await
            .is_some();
        active_gauge.set(0);
        self.0.state.send_replace(GatewayState::Starting);
        *self.0.active_term.lock() = None;
        if !has_ended
            && timeout(DRAIN_TIMEOUT, term.sequencer.quiesce())
                .await
                .is_err()
        {
            tracing::warn!(timeout = ?DRAIN_TIMEOUT, "handing over with writes in progress");
        }
    }

    pub(super) async fn release_lease(&self, database_id: DatabaseId, epoch: Epoch) {
        let request = ReleaseGateway { database_id, epoch };
        if let Err(error) = self
            .cluster()
            .call_with_timeout(request, TEARDOWN_STEP_TIMEOUT)
            .await
        {
            tracing::debug!(%error, %epoch, "the gateway lease was not released");
        }
    }
}

/// A replay leaves a state in memory that DuckDB can misread, or roll back to wrong values, until the
/// next checkpoint. A vacuum would read it too (I13). The next capture logs the result.
async fn checkpoint_replayed_state(engine: &dyn Engine) -> EngineResult<()> {
    match engine.connect().await?.checkpoint(VacuumMode::Skip).await? {
        CheckpointOutcome::Done => Ok(()),
        CheckpointOutcome::Refused { reason } => Err(EngineError::invalid(format!(
            "cannot checkpoint the replayed WAL: {reason}"
        ))),
    }
}

/// Returns the snapshot before the newest, if the log starts at the newest, as after a replacement.
/// That is also true of some idle databases.
fn find_replaced_snapshot(grant: &GatewayGrant) -> Option<SnapshotId> {
    let record = grant.snapshot.filter(|record| record.id.0 > 1)?;
    (grant.segments.first())
        .is_none_or(|segment| segment.header.first_position == record.commit_sequence.next())
        .then_some(SnapshotId(record.id.0 - 1))
}

pub(super) async fn run_teardown_step(step_name: &str, step: impl Future) {
    if timeout(TEARDOWN_STEP_TIMEOUT, step).await.is_err() {
        tracing::warn!(step = step_name, timeout = ?TEARDOWN_STEP_TIMEOUT, "teardown step timed out");
    }
}
