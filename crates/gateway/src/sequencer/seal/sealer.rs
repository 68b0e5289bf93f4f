//! Cuts the commit sequence, checkpoints, and hands the files to the store.
//!
//! - `sealed_at` is read before the cut, so the snapshot holds every write acknowledged before it.
//! - The commit gate is held from the cut to the capture, so the files hold exactly the writes up
//!   to the cut, in the database file or, after a refused checkpoint, also in the WAL (I4).
//! - Appends above the cut are logged and acknowledged meanwhile.
//! - A cut that has become too old for P3 is never captured: the seal cuts again. The last attempt
//!   also suspends appends, so that no write follows the cut and `sealed_at` is read at the capture.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{CommitSequence, Timestamp};
use tokio::time::{Instant, sleep, sleep_until};

use super::deadline::SealDeadline;
use super::partitions::Partitions;
use super::progress::Seals;
use crate::engine::CheckpointOutcome;
use crate::sequencer::append::Applier;
use crate::sequencer::catalog::Catalog;
use crate::sequencer::commit::{CommitGuard, CommitLog};
use crate::sequencer::connections::Connection;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::transaction::{Admission, SHORT_TRANSACTION_AGE};
use crate::store::{SealRequest, SnapshotFiles};

/// A catalog lookup can block a checkpoint for an instant.
const CHECKPOINT_ATTEMPTS: u32 = 3;
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(10);
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A checkpoint compresses the WAL's rows on one core. Above this size a seal starts early, which
/// bounds the time from the cut to the snapshot, and slows the writers through the backlog.
const EARLY_SEAL_WAL_BYTES: u64 = 256 << 20;
/// A larger backlog is applied before the cut, so that the snapshot is newer when it appears.
const MAX_BACKLOG_BYTES_AT_CUT: usize = 32 << 20;
/// More than this is uploaded before the capture, where the age of the cut is still checked.
const MAX_CAPTURED_UPLOAD_BYTES: u64 = 16 << 20;
const MAX_UNPAUSED_CUTS: u32 = 2;
const WAL_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time between deletions of obsolete progress rows and keys.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(60);

struct Cut {
    position: CommitSequence,
    wall_time: Timestamp,
    taken_at: Instant,
    /// When the work for this cut started, and the size of the backlog then.
    started_at: Instant,
    backlog_bytes: usize,
}

pub struct SealContext {
    pub runtime: Arc<Runtime>,
    pub catalog: Arc<Catalog>,
    pub log: Arc<CommitLog>,
    pub applier: Arc<Applier>,
    pub admission: Arc<Admission>,
    pub partitions: Arc<Partitions>,
}

pub struct Sealer<'a> {
    context: &'a SealContext,
    deadline: SealDeadline,
    connection: Connection,
    /// The cut of this term's newest committed seal.
    committed_cut: Option<CommitSequence>,
    /// Whether the last checkpoint was refused.
    has_wal: bool,
    next_cleanup_at: Instant,
}

impl Sealer<'_> {
    pub async fn run(context: SealContext, seals: Arc<Seals>) -> Result<()> {
        let runtime = &context.runtime;
        context.partitions.preload_large_tables().await?;
        let mut requests = seals.subscribe_to_requests();
        let mut next_seal_at = Instant::now() + get_first_seal_delay(runtime);
        let mut sealer = Sealer {
            context: &context,
            connection: runtime.connections.acquire().await?,
            deadline: SealDeadline::new(runtime.publication_delay),
            committed_cut: None,
            has_wal: false,
            next_cleanup_at: Instant::now(),
        };
        let mut served_request_number = 0;
        loop {
            tokio::select! {
                biased;
                _ = requests.wait_for(|number| *number > served_request_number) => {}
                () = sleep_until(next_seal_at) => {}
                () = wait_for_large_wal(runtime), if !sealer.has_wal => {}
            }
            served_request_number = *requests.borrow();
            next_seal_at = Instant::now() + runtime.seal_interval;
            let is_suspended = sealer.is_seal_needed() && !sealer.seal().await?;
            seals.record_seal(served_request_number, is_suspended);
        }
    }

    fn is_seal_needed(&self) -> bool {
        // The first seal of a term finds out whether recovery changed the files. A checkpoint's own
        // records lie above its cut: one more seal, which adds no snapshot, trims them from the log.
        let last_position = self.context.log.get_last_position();
        self.has_wal || self.committed_cut.is_none_or(|cut| last_position > cut)
    }

    /// Returns false if seals are suspended.
    async fn seal(&mut self) -> Result<bool> {
        let context @ SealContext { runtime, log, .. } = self.context;
        let mut timer = StepTimer::start();
        let pause = context.admission.pause();
        context
            .admission
            .wait_for_short_transactions(SHORT_TRANSACTION_AGE)
            .await;
        context
            .admission
            .cancel_restartable(CANCELLATION_TIMEOUT)
            .await;
        let guard = Arc::new(log.order.lock_exclusively().await);
        timer.record("drain");
        let mut append_pause = None;
        let mut cut_count = 0;
        let (cut, sealed_at) = loop {
            cut_count += 1;
            if cut_count > MAX_UNPAUSED_CUTS {
                append_pause = Some(context.applier.backlog.suspend_appends().await);
            }
            let cut = self.cut_and_checkpoint(&guard, &mut timer).await?;
            if self.has_wal
                && runtime.options.suspend_seals_at_wal_limit
                && self.is_above_wal_limit()
            {
                tracing::warn!(wal_limit = %runtime.options.wal_limit, "seals are suspended until the transaction that blocks the checkpoint ends");
                return Ok(false);
            }
            let load = runtime.store.get_load();
            if load.dirty_bytes + load.wal_bytes > MAX_CAPTURED_UPLOAD_BYTES {
                runtime.store.log_files().await?;
                timer.record("upload");
            }
            self.adjust_backlog_limit(&cut);
            if append_pause.is_some() {
                break (cut.position, runtime.environment.wall_time());
            }
            let age = cut.taken_at.elapsed();
            if age <= self.deadline.max_cut_age {
                break (cut.position, cut.wall_time);
            }
            tracing::warn!(?age, max_age = ?self.deadline.max_cut_age, "the cut is too old for a snapshot: cutting again");
            metrics::counter!("pagelayer_gateway_repeated_cuts_total").increment(1);
        };
        assert!(self.committed_cut <= Some(cut), "cut {cut} moved backwards");
        let request = SealRequest {
            files: if self.has_wal {
                SnapshotFiles::DatabaseAndWal
            } else {
                SnapshotFiles::DatabaseOnly
            },
            sealed_at,
            commit_sequence: cut,
            append_position: cut.next(),
        };
        let commit = log.capture_files(&guard, request);
        if context.admission.is_idle() {
            context.catalog.clear_change_times();
        }
        context.applier.backlog.record_seal(cut);
        drop((append_pause, guard, pause));

        let snapshot = commit.await?;
        timer.record("commit");
        self.committed_cut = Some(cut);
        tracing::info!(
            snapshot_id = %snapshot.id,
            %cut,
            has_wal = self.has_wal,
            drain_seconds = timer.get_seconds("drain"),
            early_apply_seconds = timer.get_seconds("early_apply"),
            apply_seconds = timer.get_seconds("apply"),
            checkpoint_seconds = timer.get_seconds("checkpoint"),
            upload_seconds = timer.get_seconds("upload"),
            commit_seconds = timer.get_seconds("commit"),
            "sealed"
        );
        Ok(true)
    }

    async fn cut_and_checkpoint(
        &mut self,
        guard: &Arc<CommitGuard>,
        timer: &mut StepTimer,
    ) -> Result<Cut> {
        let context @ SealContext { runtime, log, .. } = self.context;
        let (started_at, backlog_bytes) =
            (Instant::now(), context.applier.backlog.get_size_bytes());
        if backlog_bytes > MAX_BACKLOG_BYTES_AT_CUT {
            context
                .applier
                .apply(guard, log.get_last_position())
                .await?;
            timer.record("early_apply");
        }
        let cut = Cut {
            taken_at: Instant::now(),
            wall_time: runtime.environment.wall_time(),
            position: log.get_last_position(),
            started_at,
            backlog_bytes,
        };
        runtime.crash_point("seal.after_cut").await;

        self.apply_up_to(guard, cut.position).await?;
        timer.record("apply");
        runtime.crash_point("seal.before_checkpoint").await;

        self.has_wal = !self.checkpoint().await?;
        timer.record("checkpoint");
        runtime.crash_point("seal.after_checkpoint").await;
        Ok(cut)
    }

    fn adjust_backlog_limit(&self, cut: &Cut) {
        let backlog = &self.context.applier.backlog;
        backlog.set_limit(self.deadline.compute_backlog_limit(
            backlog.get_limit_bytes(),
            cut.backlog_bytes,
            cut.started_at.elapsed(),
        ));
        metrics::gauge!("pagelayer_gateway_backlog_limit_bytes")
            .set(backlog.get_limit_bytes() as f64);
    }

    async fn apply_up_to(&mut self, guard: &Arc<CommitGuard>, cut: CommitSequence) -> Result<()> {
        let context @ SealContext { runtime, log, .. } = self.context;
        // After this, the last commit sequence covers every append up to the cut.
        context.applier.backlog.wait_for_pushes();
        let snapshot = runtime.store.get_newest_snapshot();
        let sealed = snapshot.map_or(CommitSequence(0), |snapshot| snapshot.commit_sequence);
        if log.get_last_commit_sequence() <= sealed {
            return Ok(());
        }
        log.protected.create(guard, &runtime.connections).await?;
        let apply = context.applier.apply(guard, cut);
        futures::try_join!(apply, self.maintain_protected_tables())?;
        let is_idle = context.admission.is_idle();
        context.partitions.roll(guard, is_idle).await
    }

    async fn maintain_protected_tables(&mut self) -> Result<()> {
        let (SealContext { runtime, log, .. }, connection) = (self.context, &mut *self.connection);
        let _step = runtime.start_engine_step();
        log.protected
            .insert_keys(connection, &log.keys.take_unsequenced())
            .await?;
        if let Some(committed_cut) = self.committed_cut
            && Instant::now() >= self.next_cleanup_at
        {
            self.next_cleanup_at = Instant::now() + CLEANUP_INTERVAL;
            let expiry_clock_seconds = log.keys.get_expiry_clock_seconds();
            log.protected
                .delete_obsolete_rows(connection, committed_cut.next(), expiry_clock_seconds)
                .await?;
        }
        Ok(())
    }

    /// Returns whether DuckDB checkpointed.
    async fn checkpoint(&mut self) -> Result<bool> {
        let _step = self.context.runtime.start_engine_step();
        let mut attempt_count = 0;
        while let CheckpointOutcome::Refused { reason } = self.connection.checkpoint().await? {
            attempt_count += 1;
            if attempt_count < CHECKPOINT_ATTEMPTS {
                sleep(CHECKPOINT_RETRY_DELAY).await;
            } else if !self.cancel_blocker().await {
                tracing::debug!(reason, "checkpoint refused");
                metrics::counter!("pagelayer_gateway_refused_checkpoints_total").increment(1);
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn is_above_wal_limit(&self) -> bool {
        self.context.runtime.store.get_load().wal_bytes
            > self.context.runtime.options.wal_limit.as_u64()
    }

    /// Returns whether it cancelled a transaction.
    async fn cancel_blocker(&mut self) -> bool {
        let context @ SealContext { runtime, .. } = self.context;
        if runtime.options.suspend_seals_at_wal_limit || !self.is_above_wal_limit() {
            return false;
        }
        let error = SequencerError::ResourceExhausted(format!(
            "the transaction was rolled back: it blocked checkpoints until the WAL exceeded the WAL limit (--wal-limit {}). A load of any size avoids that if it is alone in its transaction and its table is new or partitioned (`pagelayer table partition`)",
            runtime.options.wal_limit
        ));
        context
            .admission
            .cancel_blocker(error, CANCELLATION_TIMEOUT)
            .await
    }
}

async fn wait_for_large_wal(runtime: &Runtime) {
    loop {
        sleep(WAL_POLL_INTERVAL).await;
        if runtime.store.get_load().wal_bytes > EARLY_SEAL_WAL_BYTES {
            return;
        }
    }
}

/// Keeps the seal interval across a failover, and seals a new database at once.
fn get_first_seal_delay(runtime: &Runtime) -> Duration {
    let Some(snapshot) = runtime.store.get_newest_snapshot() else {
        return Duration::ZERO;
    };
    let age = (runtime.environment.wall_time()).duration_since(snapshot.sealed_at);
    runtime.seal_interval.saturating_sub(age)
}

struct StepTimer {
    step_started_at: Instant,
    seconds_by_step: BTreeMap<&'static str, f64>,
}

impl StepTimer {
    fn start() -> Self {
        Self {
            step_started_at: Instant::now(),
            seconds_by_step: BTreeMap::new(),
        }
    }

    /// Records the time since the previous step ended.
    fn record(&mut self, step: &'static str) {
        let seconds = std::mem::replace(&mut self.step_started_at, Instant::now())
            .elapsed()
            .as_secs_f64();
        metrics::histogram!("pagelayer_gateway_seal_step_seconds", "step" => step).record(seconds);
        *self.seconds_by_step.entry(step).or_default() += seconds;
    }

    /// Returns the total of a step, rounded to milliseconds.
    fn get_seconds(&self, step: &str) -> f64 {
        (self.seconds_by_step.get(step)).map_or(0.0, |seconds| (seconds * 1000.0).round() / 1000.0)
    }
}
