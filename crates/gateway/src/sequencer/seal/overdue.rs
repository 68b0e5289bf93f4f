//! Lets a seal complete although failovers come faster than it takes (journal/repeated-failovers.md).
//!
//! A term that finds a seal overdue admits no statement before it, because a script would move the
//! whole backlog into the logged WAL. It logs a checkpoint after each step, so the next term
//! continues from there.

use std::sync::Arc;

use super::cut::{SealContext, WritePause};
use super::step_timer::StepTimer;
use crate::engine::CheckpointOutcome;
use crate::sequencer::commit::CommitGuard;
use crate::sequencer::error::Result;

/// Each further step is twice as large, which bounds the number of checkpoints.
const FIRST_STEP_BYTES: usize = 64 << 20;
/// The age of the newest snapshot, in seal intervals, from which a seal is overdue.
const OVERDUE_INTERVAL_COUNT: u32 = 2;
/// From this age on, appends wait too, so that the steps shorten the backlog at any rate.
const BACKPRESSURE_INTERVAL_COUNT: u32 = 6;

/// Call it before any transaction or apply of the term begins.
pub async fn pause_if_overdue(context: &SealContext) -> Option<WritePause> {
    let (runtime, backlog) = (&context.runtime, &context.applier.backlog);
    let sealed_at = runtime.store.get_newest_snapshot()?.sealed_at;
    let age = runtime.environment.wall_time().duration_since(sealed_at);
    let size_bytes = backlog.get_size_bytes() + runtime.store.get_load().wal_bytes as usize;
    if size_bytes <= FIRST_STEP_BYTES || age / OVERDUE_INTERVAL_COUNT < runtime.seal_interval {
        return None;
    }
    if age / BACKPRESSURE_INTERVAL_COUNT >= runtime.seal_interval {
        // The seal raises the limit again.
        backlog.set_limit(FIRST_STEP_BYTES);
    }
    Some(context.pause_writes(false).await)
}

/// Checkpoints the recovered WAL, and then the backlog except for one step.
pub async fn checkpoint_in_steps(context: &SealContext, guard: &Arc<CommitGuard>) -> Result<()> {
    let (runtime, applier) = (&context.runtime, &context.applier);
    context.partitions.cache_summaries(guard).await?;
    let mut connection = runtime.connections.acquire().await?;
    let (mut step_bytes, mut timer) = (FIRST_STEP_BYTES, StepTimer::start());
    loop {
        let step = runtime.start_engine_step();
        let outcome = connection.checkpoint().await?;
        // After a refusal, the next checkpoint takes these rows.
        if let CheckpointOutcome::Done = outcome {
            // The upload overlaps the next step.
            drop(context.log.log_files().await?);
        }
        drop(step);
        timer.record("overdue_checkpoint");
        let backlog_bytes = applier.backlog.get_size_bytes();
        tracing::info!(
            backlog_bytes,
            ?outcome,
            "checkpoint ahead of an overdue seal"
        );
        runtime.crash_point("intermediate.after_step").await;
        if backlog_bytes <= step_bytes {
            runtime.connections.release(connection);
            return Ok(());
        }
        let (tables, position) = applier.backlog.select_longest_queues(step_bytes);
        applier.apply_tables(guard, &tables, position).await?;
        timer.record("overdue_apply");
        step_bytes = step_bytes.saturating_mul(2);
    }
}
