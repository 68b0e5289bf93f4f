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
use std::sync::atomic::Ordering;
use std::time::Duration;

use pagelayer_core::{CommitSequence, SnapshotRecord, Timestamp};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::deadline::SealDeadline;
use crate::engine::CheckpointOutcome;
use crate::sequencer::catalog::TableSet;
use crate::sequencer::connections::Connection;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::state::State;
use crate::sequencer::transaction::SHORT_TRANSACTION_AGE;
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

#[derive(Clone, Copy, Default)]
struct SealProgress {
    /// The highest request number that a finished seal has served.
    served_request_number: u64,
    snapshot: Option<SnapshotRecord>,
    is_suspended: bool,
}

#[derive(Default)]
pub struct SealSignals {
    request_number: watch::Sender<u64>,
    progress: watch::Sender<SealProgress>,
}

impl SealSignals {
    pub fn is_suspended(&self) -> bool {
        self.progress.borrow().is_suspended
    }
}

impl State {
    /// Returns a published snapshot that holds every write acknowledged before the call.
    pub async fn request_seal(&self) -> Result<SnapshotRecord> {
        let mut request_number = 0;
        self.seals.request_number.send_modify(|number| {
            *number += 1;
            request_number = *number;
        });
        let progress = self
            .wait_for_seal(|progress| progress.served_request_number >= request_number)
            .await;
        match progress.snapshot {
            Some(snapshot) if !progress.is_suspended => {
                // An idle seal commits nothing, so a replaced gateway would not notice.
                self.store.confirm_epoch().await?;
                self.store.wait_until_published(snapshot.id).await?;
                Ok(snapshot)
            }
            _ => Err(SequencerError::ResourceExhausted(format!(
                "seals are suspended: an open transaction blocks the checkpoint, and the WAL exceeds --wal-limit ({})",
                self.options.wal_limit
            ))),
        }
    }

    pub async fn wait_for_snapshot(
        &self,
        commit_sequence: CommitSequence,
    ) -> Result<SnapshotRecord> {
        let is_sufficient = |snapshot: &SnapshotRecord| snapshot.commit_sequence >= commit_sequence;
        let snapshot = match self.store.get_newest_snapshot().filter(is_sufficient) {
            Some(snapshot) => snapshot,
            None if commit_sequence > self.get_last_position() => {
                self.store.confirm_epoch().await?;
                return Err(SequencerError::Invalid(format!(
                    "commit sequence {commit_sequence} is above the end of the log, {}",
                    self.get_last_position()
                )));
            }
            None => {
                let progress = self.wait_for_seal(|progress| {
                    progress.snapshot.as_ref().is_some_and(is_sufficient)
                });
                progress.await.snapshot.expect("the predicate checked it")
            }
        };
        self.store.wait_until_published(snapshot.id).await?;
        Ok(snapshot)
    }

    pub fn create_wal_limit_error(&self) -> SequencerError {
        SequencerError::ResourceExhausted(format!(
            "the transaction was rolled back: it blocked checkpoints until the WAL exceeded the WAL limit (--wal-limit {}). A load of any size avoids that if it is alone in its transaction and its table is new or partitioned (`pagelayer table partition`)",
            self.options.wal_limit
        ))
    }

    async fn wait_for_seal(&self, predicate: impl FnMut(&SealProgress) -> bool) -> SealProgress {
        let mut receiver = self.seals.progress.subscribe();
        *receiver
            .wait_for(predicate)
            .await
            .expect("self holds the sender")
    }
}

struct Cut {
    position: CommitSequence,
    wall_time: Timestamp,
    taken_at: Instant,
    /// When the work for this cut started, and the size of the backlog then.
    started_at: Instant,
    backlog_bytes: usize,
}

pub struct Sealer {
    state: Arc<State>,
    deadline: SealDeadline,
    connection: Connection,
    /// The cut of this term's newest committed seal.
    committed_cut: Option<CommitSequence>,
    /// Whether the last checkpoint was refused.
    has_wal: bool,
    next_cleanup_at: Instant,
}

impl Sealer {
    pub async fn run(
        state: Arc<State>,
        seal_interval: Duration,
        deadline: SealDeadline,
    ) -> Result<()> {
        state.preload_large_tables().await?;
        let mut requests = state.seals.request_number.subscribe();
        let mut next_seal_at = Instant::now() + get_first_seal_delay(&state, seal_interval);
        let mut sealer = Self {
            connection: state.connections.acquire().await?,
            state: state.clone(),
            deadline,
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
                () = wait_for_large_wal(&state), if !sealer.has_wal => {}
            }
            served_request_number = *requests.borrow();
            next_seal_at = Instant::now() + seal_interval;
            let is_suspended = sealer.is_seal_needed() && !sealer.seal().await?;
            metrics::gauge!("pagelayer_gateway_seals_suspended").set(f64::from(is_suspended));
            let snapshot = state.store.get_newest_snapshot();
            state.seals.progress.send_replace(SealProgress {
                served_request_number,
                snapshot,
                is_suspended,
            });
        }
    }

    fn is_seal_needed(&self) -> bool {
        // The first seal of a term finds out whether recovery changed the files. A checkpoint's own
        // records lie above its cut: one more seal, which adds no snapshot, trims them from the log.
        let last_position = self.state.get_last_position();
        self.has_wal || self.committed_cut.is_none_or(|cut| last_position > cut)
    }

    /// Returns false if seals are suspended.
    async fn seal(&mut self) -> Result<bool> {
        let state = self.state.clone();
        let mut timer = StepTimer::start();
        let pause = state.admission.pause();
        state
            .admission
            .wait_for_short_transactions(SHORT_TRANSACTION_AGE)
            .await;
        state
            .admission
            .cancel_restartable(CANCELLATION_TIMEOUT)
            .await;
        let gate = state.commit_gate.write().await;
        timer.record("drain");
        let mut append_pause = None;
        let mut cut_count = 0;
        let (cut, sealed_at) = loop {
            cut_count += 1;
            if cut_count > MAX_UNPAUSED_CUTS {
                append_pause = Some(state.backlog.append_gate.write().await);
            }
            let cut = self.cut_and_checkpoint(&mut timer).await?;
            if self.has_wal && state.options.suspend_seals_at_wal_limit && self.is_above_wal_limit()
            {
                tracing::warn!(wal_limit = %state.options.wal_limit, "seals are suspended until the transaction that blocks the checkpoint ends");
                return Ok(false);
            }
            let load = state.store.get_load();
            if load.dirty_bytes + load.wal_bytes > MAX_CAPTURED_UPLOAD_BYTES {
                state.store.log_files().await?;
                timer.record("upload");
            }
            self.adjust_backlog_limit(&cut);
            if append_pause.is_some() {
                break (cut.position, state.environment.wall_time());
            }
            let age = cut.taken_at.elapsed();
            if age <= self.deadline.max_cut_age {
                break (cut.position, cut.wall_time);
            }
            tracing::warn!(?age, max_age = ?self.deadline.max_cut_age, "the cut is too old for a snapshot: cutting again");
            metrics::counter!("pagelayer_gateway_repeated_cuts_total").increment(1);
        };
        let commit = state.store.capture_files(SealRequest {
            files: if self.has_wal {
                SnapshotFiles::DatabaseAndWal
            } else {
                SnapshotFiles::DatabaseOnly
            },
            sealed_at,
            commit_sequence: cut,
            append_position: cut.next(),
        });
        if state.admission.is_idle() {
            state.catalog.clear_change_times();
        }
        state.backlog.remove_empty_queues();
        state.commit_order.clear_positions();
        drop((append_pause, gate, pause));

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

    /// The caller holds the commit gate.
    async fn cut_and_checkpoint(&mut self, timer: &mut StepTimer) -> Result<Cut> {
        let state = self.state.clone();
        let (started_at, backlog_bytes) = (Instant::now(), state.backlog.get_size_bytes());
        if backlog_bytes > MAX_BACKLOG_BYTES_AT_CUT {
            state.create_protected_tables_under_gate().await?;
            state
                .apply_under_gate(&TableSet::all(), state.get_last_position())
                .await?;
            timer.record("early_apply");
        }
        let cut = Cut {
            taken_at: Instant::now(),
            wall_time: state.environment.wall_time(),
            position: state.get_last_position(),
            started_at,
            backlog_bytes,
        };
        state.environment.crash_point("seal.after_cut").await;

        self.apply_up_to(cut.position).await?;
        timer.record("apply");
        state
            .environment
            .crash_point("seal.before_checkpoint")
            .await;

        self.has_wal = !self.checkpoint().await?;
        timer.record("checkpoint");
        state.environment.crash_point("seal.after_checkpoint").await;
        Ok(cut)
    }

    fn adjust_backlog_limit(&self, cut: &Cut) {
        let backlog = &self.state.backlog;
        backlog.set_limit(self.deadline.compute_backlog_limit(
            backlog.get_limit_bytes(),
            cut.backlog_bytes,
            cut.started_at.elapsed(),
        ));
        metrics::gauge!("pagelayer_gateway_backlog_limit_bytes")
            .set(backlog.get_limit_bytes() as f64);
    }

    async fn apply_up_to(&mut self, cut: CommitSequence) -> Result<()> {
        let state = self.state.clone();
        // After this, `last_commit_sequence` covers every append up to the cut.
        state.backlog.wait_for_pushes();
        let sealed_sequence = state
            .store
            .get_newest_snapshot()
            .map_or(0, |snapshot| snapshot.commit_sequence.0);
        if state.last_commit_sequence.load(Ordering::SeqCst) <= sealed_sequence {
            return Ok(());
        }
        state.create_protected_tables_under_gate().await?;
        let all_tables = TableSet::all();
        let apply = state.apply_under_gate(&all_tables, cut);
        futures::try_join!(apply, self.maintain_protected_tables())?;
        state.roll_partitions(&mut *self.connection).await
    }

    async fn maintain_protected_tables(&mut self) -> Result<()> {
        let (state, connection) = (&self.state, &mut *self.connection);
        let _step = state.start_engine_step();
        state
            .protected
            .insert_keys(connection, &state.keys.take_unsequenced())
            .await?;
        if let Some(committed_cut) = self.committed_cut
            && Instant::now() >= self.next_cleanup_at
        {
            self.next_cleanup_at = Instant::now() + CLEANUP_INTERVAL;
            let expiry_clock_seconds = state.keys.get_expiry_clock_seconds();
            state
                .protected
                .delete_obsolete_rows(connection, committed_cut.next(), expiry_clock_seconds)
                .await?;
        }
        Ok(())
    }

    /// Returns whether DuckDB checkpointed.
    async fn checkpoint(&mut self) -> Result<bool> {
        let state = self.state.clone();
        let _step = state.start_engine_step();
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
        self.state.store.get_load().wal_bytes > self.state.options.wal_limit.as_u64()
    }

    /// Returns whether it cancelled a transaction.
    async fn cancel_blocker(&mut self) -> bool {
        let state = &self.state;
        if state.options.suspend_seals_at_wal_limit || !self.is_above_wal_limit() {
            return false;
        }
        let error = state.create_wal_limit_error();
        state
            .admission
            .cancel_blocker(error, CANCELLATION_TIMEOUT)
            .await
    }
}

async fn wait_for_large_wal(state: &State) {
    loop {
        sleep(WAL_POLL_INTERVAL).await;
        if state.store.get_load().wal_bytes > EARLY_SEAL_WAL_BYTES {
            return;
        }
    }
}

/// Keeps the seal interval across a failover, and seals a new database at once.
fn get_first_seal_delay(state: &State, seal_interval: Duration) -> Duration {
    state
        .store
        .get_newest_snapshot()
        .map_or(Duration::ZERO, |snapshot| {
            seal_interval.saturating_sub(
                state
                    .environment
                    .wall_time()
                    .duration_since(snapshot.sealed_at),
            )
        })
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
