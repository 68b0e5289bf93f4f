//! The way out of a loop of terms that fail for the same reason.
//!
//! After repeated rejections at one recovery point, the gateway holds the lease without an engine.
//! It refuses every request with the cause, and waits for `pagelayer recover`, a restore or a restart.
//!
//! Invariants:
//! - An outage of other nodes is no rejection. Neither is an engine that cannot start on this host,
//!   or a crash that DuckDB blames on a writer's statement.
//! - A killed engine proves no rejection, so a halt that rests on kills ends after a delay.
//! - A halt rests on the newest term. Another gateway's may have applied what this one's rejected.
//! - A halted term has fenced the log, so no write is acknowledged beyond its `end_position`.
//! - No record is left out unless an operator has asked for it under the halted term's epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pagelayer_client::{LogWriter, inspect_log, recover_log};
use pagelayer_core::{DatabaseId, Epoch, RecoveryPoint};
use pagelayer_rpc::protocol::gateway::{GatewayError, Halt, HaltCause};
use pagelayer_rpc::protocol::metadata::GatewayGrant;
use tokio::time::{sleep, timeout};

use super::active::{ActiveTerm, START_TIMEOUT_FACTOR, TermOutcome};
use super::lost_log::{LOG_CHECK_INTERVAL, LostLog, find_lost_log};
use super::{Gateway, GatewayState};
use crate::engine::{EngineError, ErrorCause, has_reported_failure};
use crate::sequencer::{Rejection, SequencerError};
use crate::term_signal::{EndCause, TermSignal};
use crate::volume::sequencer_record::encode_discard;

/// A standby gets a try between these terms, in case the cause lies in this host.
const MAX_REJECTION_COUNT: u32 = 3;
/// An engine that exits may have been killed from outside, so it gets more terms.
const MAX_CRASH_COUNT: u32 = 10;

/// What this gateway's terms have found at one recovery point. Progress erases it.
#[derive(Default)]
pub(super) struct FailureHistory {
    /// With the lineage.
    recovery_point: (u64, RecoveryPoint),
    last_epoch: Epoch,
    rejection_count: u32,
    crash_count: u32,
    /// The halts that have ended after their delay.
    retry_count: u32,
    last_rejection: Option<Rejection>,
}

impl FailureHistory {
    /// Returns the rejection that a term under `grant` would repeat.
    pub fn find_halt_cause(&mut self, grant: &GatewayGrant) -> Option<Rejection> {
        let recovery_point = (grant.lineage, grant.recovery_point);
        if self.recovery_point != recovery_point {
            *self = Self {
                recovery_point,
                ..Self::default()
            };
        }
        let last_epoch = std::mem::replace(&mut self.last_epoch, grant.epoch);
        if self.is_halt_due()
            && (grant.segments.iter()).any(|segment| segment.header.epoch > last_epoch)
        {
            self.clear_rejections();
        }
        self.last_rejection.clone().filter(|_| self.is_halt_due())
    }

    pub fn is_halt_due(&self) -> bool {
        self.last_rejection.as_ref().is_some_and(|rejection| {
            rejection.cause == HaltCause::LostLog
                || self.rejection_count >= MAX_REJECTION_COUNT
                || self.crash_count >= MAX_CRASH_COUNT
        })
    }

    pub fn record_failed_start(&mut self, error: &anyhow::Error) {
        let cause = if error.is::<LostLog>() {
            HaltCause::LostLog
        } else if (error.downcast_ref::<EngineError>()).is_some_and(|error| !error.is_fatal())
            || matches!(error.downcast_ref(), Some(SequencerError::Invalid(_)))
        {
            self.rejection_count += 1;
            HaltCause::Replay
        } else if (error.downcast_ref::<EngineError>())
            .is_some_and(|error| error.has_cause(ErrorCause::Open))
        {
            self.crash_count += 1;
            HaltCause::Replay
        } else {
            return;
        };
        let error = error.root_cause().to_string();
        self.last_rejection = Some(Rejection { cause, error });
    }

    /// A node that is down may have the page, so the halt ends after a delay, as after kills.
    pub fn record_lost_page(&mut self, error: String) {
        self.crash_count += 1;
        let cause = HaltCause::Replay;
        self.last_rejection = Some(Rejection { cause, error });
    }

    pub fn has_rejected_appends(&self) -> bool {
        (self.last_rejection.as_ref()).is_some_and(|last| matches!(last.cause, HaltCause::Apply(_)))
    }

    /// Doubles each time, so that `recover` gets enough time under one epoch.
    fn get_retry_delay(&self, stall_timeout: Duration) -> Option<Duration> {
        (self.rejection_count < MAX_REJECTION_COUNT)
            .then(|| stall_timeout.saturating_mul(2_u32.saturating_pow(self.retry_count)))
    }

    fn allow_retry(&mut self) {
        self.crash_count = MAX_CRASH_COUNT - 1;
        self.retry_count += 1;
    }

    fn clear_rejections(&mut self) {
        (self.rejection_count, self.crash_count, self.last_rejection) = (0, 0, None);
    }
}

pub(super) struct HaltedTerm {
    pub database_id: DatabaseId,
    pub grant: GatewayGrant,
    pub signal: TermSignal,
    pub halt: Halt,
    /// Set by the first request that ends the halt.
    pub is_resuming: AtomicBool,
    /// `None` if the log is lost.
    log_writer: Option<LogWriter>,
}

impl HaltedTerm {
    pub fn describe_refusal(&self) -> String {
        format!(
            "the database accepts no requests until an administrator runs `pagelayer recover`, and this request had no effect: {}",
            self.halt.message
        )
    }
}

impl Gateway {
    /// Call it after the term's end, and before the teardown stops the engine.
    pub(super) async fn record_rejection(&self, term: &ActiveTerm) {
        let end = term.signal.check();
        let Some(rejection) = (term.sequencer.get_rejection())
            .filter(|_| end.is_err_and(|ended| ended.cause == EndCause::EngineFailure))
        else {
            return;
        };
        let is_reported = has_reported_failure(&*term.engine).await;
        let mut failures = self.0.failures.lock();
        failures.rejection_count += u32::from(is_reported);
        failures.crash_count += 1;
        failures.last_rejection = Some(rejection);
    }

    pub(super) async fn run_halted_term(
        &self,
        database_id: DatabaseId,
        grant: GatewayGrant,
        rejection: Rejection,
    ) -> TermOutcome {
        let shutdown = &self.cluster().context().shutdown;
        let (epoch, signal) = (grant.epoch, self.begin_term(database_id, &grant));
        let stall_timeout = self.0.context.term_options.stall_timeout;
        let start = async {
            let start = self.start_halted_term(database_id, grant, rejection, &signal);
            let start = timeout(stall_timeout.saturating_mul(START_TIMEOUT_FACTOR), start).await;
            start.map_err(|_| "the log was not fenced in time".to_owned())?
        };
        let mut is_resuming = false;
        if let Some(Ok(term)) = shutdown.run_until_cancelled(signal.run_or_end(start)).await {
            self.serve_halted_term(&term).await;
            is_resuming = term.is_resuming.load(Ordering::Relaxed);
        } else {
            self.0.failures.lock().clear_rejections();
        }
        let ended = signal.end("the gateway is shutting down");
        tracing::warn!(%epoch, reason = ended.reason, "the term has ended");
        if is_resuming && !shutdown.is_cancelled() {
            return TermOutcome::Replaced;
        }
        self.release_lease(database_id, epoch).await;
        TermOutcome::Ended
    }

    async fn start_halted_term(
        &self,
        database_id: DatabaseId,
        grant: GatewayGrant,
        Rejection { cause, error }: Rejection,
        signal: &TermSignal,
    ) -> Result<Arc<HaltedTerm>, String> {
        let (cluster, point) = (self.cluster(), grant.recovery_point);
        let (end_position, log_writer) = if cause == HaltCause::LostLog {
            if find_lost_log(cluster, &grant.segments).await.is_none() {
                return Err("the log no longer counts as lost".to_owned());
            }
            // The term that found the loss has fenced the open segment.
            let segments = inspect_log(cluster, &grant.segments, LOG_CHECK_INTERVAL).await;
            let ends = segments.iter().map(|health| health.readable_end);
            (ends.fold(point.file_position, Ord::max), None)
        } else {
            let log = recover_log(cluster, database_id, &grant).await;
            let log = log.map_err(|error| error.to_string())?;
            (log.end_position(), Some(log.writer))
        };
        let message = match &cause {
            HaltCause::LostLog => error,
            HaltCause::Replay => format!(
                "the engine rejects the files of snapshot {} with the log records from position {} to {}: {error}",
                grant.snapshot.map(|record| record.id).unwrap_or_default(),
                point.file_position,
                end_position.0 - 1
            ),
            HaltCause::Apply(ranges) => {
                let descriptions = ranges.iter().map(|range| {
                    let (schema, table) = (&range.schema, &range.table);
                    format!(
                        "to {schema}.{table} from log position {}",
                        range.first_position
                    )
                });
                let descriptions = descriptions.collect::<Vec<_>>().join(", ");
                format!("the engine rejects the appends {descriptions}: {error}")
            }
        };
        let halt = Halt {
            epoch: grant.epoch,
            cause,
            message,
            end_position,
        };
        Ok(Arc::new(HaltedTerm {
            database_id,
            grant,
            signal: signal.clone(),
            halt,
            is_resuming: AtomicBool::new(false),
            log_writer,
        }))
    }

    /// Returns when the term has ended, or at shutdown.
    async fn serve_halted_term(&self, term: &Arc<HaltedTerm>) {
        let cluster = self.cluster();
        tracing::error!(reason = term.halt.message, "halted: run `pagelayer status`");
        let halted_gauge = metrics::gauge!("pagelayer_gateway_halted");
        *self.0.halted_term.lock() = Some(term.clone());
        let message = term.describe_refusal();
        self.0.state.send_replace(GatewayState::Halted { message });
        halted_gauge.set(1);
        let watch_cause = async {
            if term.halt.cause != HaltCause::LostLog {
                return self.wait_for_retry(term).await;
            }
            // An old disk may return, and repair may join the readable parts of damaged replicas.
            while term.is_resuming.load(Ordering::Relaxed)
                || find_lost_log(cluster, &term.grant.segments).await.is_some()
            {
                sleep(LOG_CHECK_INTERVAL).await;
            }
            self.0.failures.lock().clear_rejections();
            Err::<(), _>("the log no longer counts as lost")
        };
        let shutdown = &cluster.context().shutdown;
        shutdown
            .run_until_cancelled(term.signal.run_or_end(watch_cause))
            .await;
        halted_gauge.set(0);
        self.0.state.send_replace(GatewayState::Starting);
        *self.0.halted_term.lock() = None;
    }

    /// Returns only with the reason to end the halted term.
    async fn wait_for_retry(&self, term: &HaltedTerm) -> Result<(), &'static str> {
        let stall_timeout = self.0.context.term_options.stall_timeout;
        let delay = self.0.failures.lock().get_retry_delay(stall_timeout);
        if let Some(delay) = delay {
            sleep(delay).await;
            if !term.is_resuming.swap(true, Ordering::Relaxed) {
                self.0.failures.lock().allow_retry();
                return Err("the engine's exits may have had an external cause");
            }
        }
        std::future::pending().await
    }

    pub(super) async fn discard_appends(&self, halt_epoch: Epoch) -> Result<(), GatewayError> {
        let term = self.get_halted_term();
        let term = term.filter(|term| term.halt.epoch == halt_epoch);
        let Some((term, HaltCause::Apply(ranges), Some(log))) =
            (term.as_ref()).map(|term| (term, &term.halt.cause, &term.log_writer))
        else {
            return Err(GatewayError::Rejected(format!(
                "the gateway is not halted on an append in epoch {halt_epoch}: repeat the command"
            )));
        };
        if term.is_resuming.swap(true, Ordering::Relaxed) {
            return Err(GatewayError::NotActive("the halt is ending".to_owned()));
        }
        self.0.failures.lock().clear_rejections();
        let position = log.append(encode_discard(ranges.clone()).into_bytes());
        let (signal, log) = (term.signal.clone(), log.clone());
        // The term must end also if the caller disconnects.
        let commit = tokio::spawn(async move {
            let result = signal.run_or_end(log.wait_durable(position)).await;
            signal.end("an administrator has discarded the rejected appends");
            result
        });
        (commit.await.expect("the task does not panic"))
            .map_err(|ended| GatewayError::NotActive(ended.reason))?;
        Ok(())
    }
}
