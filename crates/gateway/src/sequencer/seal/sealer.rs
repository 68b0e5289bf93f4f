//! Runs the stages of a seal: cuts the commit sequence, checkpoints, and hands the files to the store.
//!
//! - The commit lock is held from the cut to the capture, so the database file holds exactly the
//!   writes up to the cut (I4). If DuckDB refuses the checkpoint, a fork is sealed instead (I18).
//! - Appends above the cut are logged and acknowledged meanwhile.
//! - A cut that has become too old for P3 is captured only if no write follows it. Otherwise the seal
//!   cuts again, and its last attempt suspends appends.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use pagelayer_core::{CommitSequence, SnapshotRecord};
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::cut::{CANCELLATION_TIMEOUT, SealContext, WritePause};
use super::deadline::SealDeadline;
use super::fork::Forks;
use super::progress::{Seals, has_wal};
use super::schedule::{Schedule, get_statement_period};
use super::stage::{Blocker, FIRST_STEP_BYTES, Observation, SealStage, StageOutcome};
use super::step_timer::StepTimer;
use crate::engine::{CheckpointOutcome, EngineErrorKind, ErrorCause, VacuumMode};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::CommitGuard;
use crate::sequencer::connections::Connection;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::volume::store::{MAX_RECORD_BYTES, Pending, SealRequest};

/// A catalog lookup can block a checkpoint for an instant.
const CHECKPOINT_ATTEMPTS: u32 = 3;
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Beside a transaction of this age, a seal tries a checkpoint before it applies any append.
const MIN_BLOCKER_AGE: Duration = Duration::from_secs(1);
/// Long enough for the waiting statements to take their locks.
const ADMISSION_DURATION: Duration = Duration::from_millis(250);
const FORK_RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long appends stay out of an engine that cannot checkpoint. It bounds the log.
const MAX_DEFERRAL_DURATION: Duration = Duration::from_secs(600);
/// A checkpoint compresses the WAL's rows on one core. Above this size a seal starts early, which
/// bounds the time from the cut to the snapshot, and slows the writers through the backlog.
const EARLY_SEAL_WAL_BYTES: u64 = 256 << 20;
/// A larger backlog is applied before the cut, so that the snapshot is newer when it appears.
const MAX_BACKLOG_BYTES_AT_CUT: usize = 8 << 20;
/// The same for a term's first seal, which a failover has delayed, and a second apply would delay further.
const MAX_BACKLOG_BYTES_AT_FIRST_CUT: usize = 256 << 20;
/// More than this is uploaded before the capture, where the age of the cut is still checked.
const MAX_CAPTURED_UPLOAD_BYTES: u64 = 16 << 20;
const WAL_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time between deletions of obsolete progress rows and keys.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(60);
/// The age of the newest snapshot, in seal intervals, from which a seal is overdue.
const OVERDUE_INTERVAL_COUNT: u32 = 2;
/// From this age on, appends wait too, so that the steps shorten the backlog at any rate.
const BACKPRESSURE_INTERVAL_COUNT: u32 = 6;
/// The backlog's limit meanwhile. The next term repeats whatever is admitted during the last step.
const BACKPRESSURE_LIMIT_BYTES: usize = MAX_RECORD_BYTES;

pub struct Sealer<'a> {
    context: &'a SealContext,
    seals: Arc<Seals>,
    connection: Connection,
    deadline: SealDeadline,
    schedule: Schedule,
    forks: Forks,
    timer: StepTimer,
    pause: Option<WritePause>,
    paused_at: Instant,
    capture: Option<(SealRequest, Pending<SnapshotRecord>)>,
    /// This term's newest committed seal.
    committed: Option<SealRequest>,
    /// When the last checkpoint was refused, if it was.
    refused_at: Option<Instant>,
    /// When a seal last applied the whole backlog.
    applied_at: Instant,
    next_cleanup_at: Instant,
    /// Of the next checkpoint. A term vacuums only after its first seal, which a failover has delayed.
    vacuum_mode: VacuumMode,
    /// The transactions that were admitted before the last seal.
    admitted_count: u64,
}

impl Sealer<'_> {
    /// Returns the service. Call it before any transaction or apply begins: an overdue seal precedes
    /// every explicit transaction, which would move the whole backlog into the logged WAL.
    pub async fn start(
        context: SealContext,
        seals: Arc<Seals>,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (runtime, backlog) = (&context.runtime, &context.applier.backlog);
        let (snapshot, interval) = (runtime.store.get_newest_snapshot(), runtime.seal_interval);
        // A clock that is behind the snapshot cannot tell its age, so a seal is due.
        let now = runtime.environment.wall_time();
        let age = match snapshot.is_some_and(|snapshot| snapshot.sealed_at > now) {
            true => interval,
            false => get_snapshot_age(runtime),
        };
        let size_bytes = backlog.get_size_bytes() + runtime.store.get_load().wal_bytes as usize;
        let (mut pause, mut apply_suspension) = (None, None);
        if size_bytes > FIRST_STEP_BYTES && age / OVERDUE_INTERVAL_COUNT >= interval {
            apply_backpressure_if_due(&context);
            pause = Some(context.pause_writes(false).await);
            context.admission.set_multi_statement_paused(true);
            apply_suspension = Some(context.applier.background_lock.clone().write_owned().await);
        }
        // The interval continues across a failover. A new database, or an imported WAL, is sealed at once.
        let first_delay = match snapshot.is_none_or(|snapshot| has_wal(&snapshot)) {
            true => Duration::ZERO,
            false => interval.saturating_sub(age),
        };
        let schedule = Schedule::new(
            interval,
            runtime.options.intermediate_checkpoints,
            first_delay,
        );
        async move {
            let sealer = Sealer {
                context: &context,
                seals,
                connection: context.runtime.connections.acquire().await?,
                deadline: SealDeadline::new(context.runtime.publication_delay),
                schedule,
                forks: Forks::default(),
                timer: StepTimer::start(),
                pause,
                paused_at: Instant::now(),
                capture: None,
                committed: None,
                refused_at: None,
                applied_at: Instant::now(),
                next_cleanup_at: Instant::now(),
                vacuum_mode: VacuumMode::Skip,
                admitted_count: 0,
            };
            sealer.run_stages(apply_suspension).await
        }
    }

    /// `apply_suspension` keeps the backlog out of the WAL that the first statements log.
    async fn run_stages(
        mut self,
        mut apply_suspension: Option<OwnedRwLockWriteGuard<()>>,
    ) -> Result<()> {
        let (partitions, mut stage) = (&self.context.partitions, SealStage::Idle);
        if let Some(pause) = &self.pause {
            partitions.cache_summaries(&pause.guard).await?;
            stage = SealStage::CatchUp { step_bytes: 0 };
        } else {
            partitions.preload_large_tables().await?;
        }
        loop {
            if stage == SealStage::Idle {
                self.seals.record_end();
                stage = self.wait_for_first_stage().await;
                self.timer = StepTimer::start();
            }
            let outcome = self.run_stage(stage).await?;
            stage = stage.get_next_stage(outcome, self.observe_state());
            self.pause.take_if(|_| !stage.keeps_statements_paused());
            apply_suspension.take_if(|_| stage != SealStage::AdmitStatements);
        }
    }

    fn has_statements(&self) -> bool {
        self.context.admission.get_admitted_count() > self.admitted_count
    }

    async fn wait_for_first_stage(&mut self) -> SealStage {
        let (
            SealContext {
                runtime, admission, ..
            },
            schedule,
        ) = (self.context, &self.schedule);
        let wait_for_interval = async {
            sleep_until(schedule.next_seal_at).await;
            if admission.get_admitted_count() > self.admitted_count {
                sleep_until(schedule.statement_period_end).await;
            }
        };
        let intermediate_time =
            OptionFuture::from(schedule.get_intermediate_time().map(sleep_until));
        let is_automatic = tokio::select! {
            biased;
            () = self.seals.wait_for_request() => false,
            () = wait_for_interval => true,
            () = wait_until_checkpoint_due(runtime), if self.refused_at.is_none() => true,
            Some(()) = intermediate_time => return SealStage::Intermediate,
        };
        self.start_interval();
        match (self.is_seal_needed(), is_automatic) {
            (false, _) => SealStage::Idle,
            (true, true) => SealStage::AwaitTransactions,
            (true, false) => SealStage::start_seal(self.observe_state()),
        }
    }

    /// Call it before a seal's cut.
    fn start_interval(&mut self) {
        self.admitted_count = self.context.admission.get_admitted_count();
        self.schedule.start_interval(Instant::now());
        self.seals.record_start();
    }

    fn observe_state(&self) -> Observation {
        let blocker = match self.context.admission.get_oldest_start() {
            Some(started_at) if Some(started_at) <= self.refused_at => Blocker::Open,
            Some(started_at) if started_at.elapsed() >= MIN_BLOCKER_AGE => Blocker::Suspected,
            _ => Blocker::None,
        };
        Observation {
            blocker,
            was_refused: self.refused_at.is_some(),
            may_defer: self.applied_at.elapsed() < MAX_DEFERRAL_DURATION,
            backlog_bytes: self.context.applier.backlog.get_size_bytes(),
        }
    }

    async fn run_stage(&mut self, stage: SealStage) -> Result<StageOutcome> {
        let context @ SealContext { applier, log, .. } = self.context;
        match stage {
            SealStage::Idle => {}
            SealStage::Intermediate => {
                let queues = (applier.backlog).summarize(&TableSet::all(), log.get_last_position());
                if let Some(tables) = self
                    .schedule
                    .take_intermediate_tables(queues, Instant::now())
                    && self.has_statements()
                    && self.refused_at.is_none()
                    && let Some(pause) = context.try_pause_writes().await
                {
                    (self.pause, self.paused_at) = (Some(pause), Instant::now());
                    self.timer = StepTimer::start();
                    self.checkpoint_queues(&tables, log.get_last_position())
                        .await?;
                    self.record_pause("intermediate_checkpoint");
                }
            }
            SealStage::CatchUp { step_bytes } => {
                let (tables, position) = applier.backlog.select_longest_queues(step_bytes);
                let outcome = self.checkpoint_queues(&tables, position).await?;
                let backlog_bytes = applier.backlog.get_size_bytes();
                tracing::info!(backlog_bytes, "checkpoint ahead of an overdue seal");
                context.runtime.crash_point("intermediate.after_step").await;
                apply_backpressure_if_due(context);
                self.start_interval();
                return Ok(outcome);
            }
            SealStage::AdmitStatements => {
                context.admission.wait_for_priority_end().await;
                sleep(ADMISSION_DURATION).await;
                self.pause = Some(context.pause_writes(true).await);
                self.timer.record("drain");
            }
            // A fork is certain.
            SealStage::AwaitTransactions if self.observe_state().blocker == Blocker::Open => {}
            SealStage::AwaitTransactions => {
                context.admission.set_multi_statement_paused(true);
                metrics::counter!("pagelayer_gateway_seal_waits_total").increment(1);
                // A transaction that has outlasted one wait delays no further seal.
                let wait =
                    (context.admission).wait_for_multi_statement_transactions(self.paused_at);
                let _ = timeout(self.schedule.get_transaction_timeout(), wait).await;
                self.timer.record("await_transactions");
            }
            SealStage::ApplyDeferred => {
                applier.apply_pending(&TableSet::all()).await?;
                self.timer.record("deferred_apply");
            }
            SealStage::Drain => {
                let has_blocker_ended = self.observe_state().has_blocker_ended();
                self.pause = Some(context.pause_writes(has_blocker_ended).await);
                self.paused_at = Instant::now();
                self.timer.record("drain");
            }
            SealStage::Probe { .. } => return self.checkpoint().await,
            SealStage::Checkpoint { .. } => {
                let suspension =
                    (stage.suspends_appends()).then(|| applier.backlog.suspend_appends());
                let _suspension = OptionFuture::from(suspension).await;
                return self.capture_checkpoint().await;
            }
            SealStage::Fork => return self.capture_fork().await,
            SealStage::Backoff => {
                sleep(get_statement_period(self.paused_at.elapsed()).max(FORK_RETRY_DELAY)).await
            }
            SealStage::Commit => self.commit_capture().await?,
        }
        Ok(StageOutcome::Done)
    }

    fn get_guard(&self) -> Arc<CommitGuard> {
        let pause = self.pause.as_ref();
        pause.expect("the stage keeps the pause").guard.clone()
    }

    fn record_pause(&mut self, checkpoint_step: &str) {
        let duration = self.timer.get_duration(checkpoint_step);
        (self.schedule).record_pause(self.paused_at, Instant::now(), duration);
    }

    /// Makes no snapshot. Statements are paused, so no commit logs the applied rows' WAL.
    async fn checkpoint_queues(
        &mut self,
        tables: &TableSet,
        last: CommitSequence,
    ) -> Result<StageOutcome> {
        let (context, guard) = (self.context, self.get_guard());
        context.applier.apply_tables(&guard, tables, last).await?;
        self.timer.record("intermediate_apply");
        let step = context.runtime.start_engine_step();
        let outcome = self.run_checkpoint().await?;
        drop(step);
        self.timer.record("intermediate_checkpoint");
        (context.runtime.crash_point("intermediate.after_checkpoint")).await;
        if let CheckpointOutcome::Refused { .. } = outcome {
            // The next checkpoint takes these rows.
            return Ok(StageOutcome::Refused);
        }
        // The upload overlaps the next stage.
        drop(context.log.log_files().await?);
        Ok(StageOutcome::Done)
    }

    fn is_seal_needed(&self) -> bool {
        // The first seal of a term finds out whether recovery changed the files. A checkpoint's own
        // records lie above its cut: one more seal, which adds no snapshot, trims them from the log.
        let last_position = self.context.log.get_last_position();
        self.refused_at.is_some()
            || self.context.runtime.engine.is_checkpoint_due()
            || self
                .committed
                .is_none_or(|seal| last_position > seal.commit_sequence)
    }

    /// Whether the newest snapshot has no WAL, and holds every write. One of an earlier term may lack a
    /// recovered write whose commit record was lost.
    fn is_snapshot_current(&self) -> bool {
        let SealContext { runtime, log, .. } = self.context;
        self.committed.is_some()
            && runtime.store.get_newest_snapshot().is_some_and(|snapshot| {
                log.get_last_commit_sequence() <= snapshot.commit_sequence && !has_wal(&snapshot)
            })
    }

    async fn capture_checkpoint(&mut self) -> Result<StageOutcome> {
        let context @ SealContext { runtime, log, .. } = self.context;
        let (backlog, guard) = (&context.applier.backlog, &self.get_guard());
        let (started_at, backlog_bytes) = (Instant::now(), backlog.get_size_bytes());
        let limit_bytes = backlog.get_limit_bytes();
        let max_bytes = match self.committed {
            Some(_) => MAX_BACKLOG_BYTES_AT_CUT,
            None => MAX_BACKLOG_BYTES_AT_FIRST_CUT,
        };
        // Under the limit of an overdue seal, the waiting appends would refill it at once.
        if backlog_bytes > max_bytes && limit_bytes > FIRST_STEP_BYTES {
            (context.applier.apply(guard, log.get_last_position())).await?;
            self.timer.record("early_apply");
        }
        let cut = context.take_cut();
        runtime.crash_point("seal.after_cut").await;
        self.apply_up_to(guard, cut.position).await?;
        self.applied_at = Instant::now();
        self.timer.record("apply");
        runtime.crash_point("seal.before_checkpoint").await;
        let outcome = self.checkpoint().await?;
        runtime.crash_point("seal.after_checkpoint").await;
        if outcome != StageOutcome::Done {
            return Ok(outcome);
        }
        let load = runtime.store.get_load();
        if load.dirty_bytes + load.wal_bytes > MAX_CAPTURED_UPLOAD_BYTES {
            runtime.store.log_files().await?;
            self.timer.record("upload");
        }
        let duration = started_at.elapsed();
        backlog.set_limit((self.deadline).compute_backlog_limit(
            limit_bytes,
            backlog_bytes,
            duration,
        ));
        let Some(sealed_at) = context.get_seal_time(&cut, self.deadline) else {
            return Ok(StageOutcome::Failed);
        };
        let request = SealRequest {
            sealed_at,
            commit_sequence: cut.position,
            append_position: cut.position.next(),
        };
        self.capture = Some((request, log.capture_files(guard, request)));
        if context.admission.is_idle() {
            context.catalog.clear_change_times();
        }
        backlog.record_seal(cut.position);
        self.record_pause("checkpoint");
        Ok(StageOutcome::Done)
    }

    async fn capture_fork(&mut self) -> Result<StageOutcome> {
        let context @ SealContext { runtime, log, .. } = self.context;
        if self.is_snapshot_current() {
            return Ok(StageOutcome::Unneeded);
        }
        let pause = self.pause.take().expect("the stage keeps the pause");
        (log.protected.create(&pause.guard, &runtime.connections)).await?;
        self.maintain_protected_tables().await?;
        let snapshot = (self.forks).create_snapshot(context, pause, self.deadline, &mut self.timer);
        let Some((fork, request)) = snapshot.await else {
            return Ok(StageOutcome::Failed);
        };
        metrics::counter!("pagelayer_gateway_forked_seals_total").increment(1);
        self.capture = Some((request, log.capture_fork(fork, request).await?));
        Ok(StageOutcome::Done)
    }

    async fn commit_capture(&mut self) -> Result<()> {
        let (request, commit) = self.capture.take().expect("the last stage has captured");
        let (cut, captured_at, timer) = (request.commit_sequence, Instant::now(), &mut self.timer);
        assert!(
            (self.committed).is_none_or(|seal| seal.commit_sequence <= cut),
            "cut {cut} moved backwards"
        );
        let snapshot = commit.await?;
        self.deadline.record_commit(captured_at.elapsed());
        timer.record("commit");
        (self.committed, self.vacuum_mode) = (Some(request), VacuumMode::Run);
        tracing::info!(
            snapshot_id = %snapshot.id,
            %cut,
            is_forked = self.refused_at.is_some(),
            await_transactions_seconds = timer.get_seconds("await_transactions"),
            drain_seconds = timer.get_seconds("drain"),
            early_apply_seconds = timer.get_seconds("early_apply"),
            apply_seconds = timer.get_seconds("apply"),
            checkpoint_seconds = timer.get_seconds("checkpoint"),
            fork_replay_seconds = timer.get_seconds("fork_replay"),
            fork_checkpoint_seconds = timer.get_seconds("fork_checkpoint"),
            upload_seconds = timer.get_seconds("upload"),
            commit_seconds = timer.get_seconds("commit"),
            "sealed"
        );
        Ok(())
    }

    async fn apply_up_to(&mut self, guard: &Arc<CommitGuard>, cut: CommitSequence) -> Result<()> {
        let context @ SealContext { runtime, log, .. } = self.context;
        let first_position = context.applier.backlog.get_first_position();
        let snapshot = runtime.store.get_newest_snapshot();
        let sealed = snapshot.map_or(CommitSequence(0), |snapshot| snapshot.commit_sequence);
        // The snapshot of a fork holds appends that the engine does not.
        if log.get_last_commit_sequence() <= sealed && first_position.is_none() {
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
            .insert_lineage_marker(connection, &log.keys)
            .await?;
        log.protected
            .insert_keys(connection, &log.keys.take_unsequenced())
            .await?;
        if let Some(committed) = self.committed
            && Instant::now() >= self.next_cleanup_at
        {
            self.next_cleanup_at = Instant::now() + CLEANUP_INTERVAL;
            log.protected
                .delete_obsolete_rows(connection, committed.append_position, &log.keys)
                .await?;
        }
        Ok(())
    }

    async fn checkpoint(&mut self) -> Result<StageOutcome> {
        let _step = self.context.runtime.start_engine_step();
        let mut attempt_count = 0;
        while let CheckpointOutcome::Refused { reason } = self.run_checkpoint().await? {
            attempt_count += 1;
            if attempt_count < CHECKPOINT_ATTEMPTS {
                sleep(CHECKPOINT_RETRY_DELAY).await;
            } else if !self.cancel_blocker().await {
                tracing::debug!(reason, "checkpoint refused");
                metrics::counter!("pagelayer_gateway_refused_checkpoints_total").increment(1);
                self.refused_at = Some(Instant::now());
                self.context.applier.backlog.set_deferring(true);
                self.timer.record("checkpoint");
                return Ok(StageOutcome::Refused);
            }
        }
        (self.refused_at, self.forks) = (None, Forks::default());
        self.context.applier.backlog.set_deferring(false);
        self.timer.record("checkpoint");
        Ok(StageOutcome::Done)
    }

    /// A vacuum can take several times its budget, so the first checkpoint after a seal runs it.
    /// That is an intermediate one if there is any, which delays no snapshot.
    async fn run_checkpoint(&mut self) -> Result<CheckpointOutcome> {
        let backoff = &self.context.runtime.options.vacuum_backoff;
        if backoff.is_active() {
            self.vacuum_mode = VacuumMode::Skip;
        }
        let result = self.connection.checkpoint(self.vacuum_mode).await;
        let outcome = result.inspect_err(|error| {
            let is_out_of_memory = error.kind == EngineErrorKind::ResourceExhausted
                || error.has_cause(ErrorCause::MemoryCrash);
            if self.vacuum_mode == VacuumMode::Run && is_out_of_memory {
                backoff.record_failure();
            }
        })?;
        if outcome == CheckpointOutcome::Done {
            self.vacuum_mode = VacuumMode::Skip;
            self.context.runtime.record_checkpoint();
        }
        Ok(outcome)
    }

    /// Returns whether it cancelled a transaction.
    async fn cancel_blocker(&mut self) -> bool {
        let context @ SealContext { runtime, .. } = self.context;
        let limit = runtime.options.wal_limit;
        let reason = (runtime.store.get_load().wal_bytes > limit.as_u64())
            .then(|| format!("the WAL exceeded the WAL limit (--wal-limit {limit})"));
        let Some(reason) = reason.or_else(|| self.forks.failure.clone()) else {
            return false;
        };
        let error = SequencerError::ResourceExhausted(format!(
            "the transaction was rolled back: it blocked checkpoints until {reason}. Split it, or run its long statement with autocommit: CREATE TABLE AS may then take any time, and so may a load into a table that is new or partitioned (`pagelayer table partition`)"
        ));
        context
            .admission
            .cancel_blocker(error, CANCELLATION_TIMEOUT)
            .await
    }
}

fn get_snapshot_age(runtime: &Runtime) -> Duration {
    (runtime.store.get_newest_snapshot()).map_or(Duration::ZERO, |snapshot| {
        (runtime.environment.wall_time()).duration_since(snapshot.sealed_at)
    })
}

/// Call it only ahead of an overdue seal, which raises the limit again.
fn apply_backpressure_if_due(
    SealContext {
        runtime, applier, ..
    }: &SealContext,
) {
    if get_snapshot_age(runtime) / BACKPRESSURE_INTERVAL_COUNT >= runtime.seal_interval {
        applier.backlog.set_limit(BACKPRESSURE_LIMIT_BYTES);
    }
}

async fn wait_until_checkpoint_due(runtime: &Runtime) {
    loop {
        sleep(WAL_POLL_INTERVAL).await;
        if runtime.store.get_load().wal_bytes > EARLY_SEAL_WAL_BYTES
            || runtime.engine.is_checkpoint_due()
        {
            return;
        }
    }
}
