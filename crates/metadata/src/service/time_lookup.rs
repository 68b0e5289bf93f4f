//! Keeps later seals from changing the snapshot that a past time names.
//!
//! A snapshot's `sealed_at` is the time of its cut, which precedes its commit and its publication.

use std::time::Duration;

use pagelayer_core::{DatabaseId, SnapshotRecord, Timestamp};
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use super::Service;
use super::timers::Timers;
use crate::state::{Command, State};

/// P3: a seal that is still running after this long takes a new cut.
const MAX_SEAL_DURATION: Duration = Duration::from_secs(15);
/// A time further ahead of the leader's clock is in the future, and names the latest snapshot.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(2);

impl Service {
    pub(super) async fn commit_seal(&self, mut request: CommitSeal) -> MetadataResult<()> {
        if let Some(snapshot) = &mut request.snapshot {
            self.correct_seal_time(request.database_id, &mut snapshot.record);
        }
        self.write(Command::CommitSeal(request.into())).await
    }

    pub(super) async fn commit_replacement(
        &self,
        mut request: CommitReplacement,
    ) -> MetadataResult<()> {
        self.correct_seal_time(request.database_id, &mut request.snapshot.record);
        self.write(Command::CommitReplacement(request.into())).await
    }

    /// A `sealed_at` before that of the previous snapshot means that one of the two is wrong. If
    /// the previous one is not in the leader's future, the new one is replaced: by the leader's
    /// time, unless the previous snapshot's monotonic age shows that clock to be ahead.
    fn correct_seal_time(&self, database_id: DatabaseId, record: &mut SnapshotRecord) {
        let previous = self.state_machine.read(|applied| {
            let database = applied.state.get_database(database_id).ok()?;
            let previous = database.history.get_newest()?;
            let age = (self.timers.lock().snapshots).get_elapsed((database_id, previous.id));
            (previous.id < record.id).then_some((previous.sealed_at, age))
        });
        let now = self.context.environment.wall_time();
        if let Some((previous_time, age)) = previous
            && record.sealed_at < previous_time
            && previous_time <= now
        {
            tracing::warn!(%database_id, snapshot_id = %record.id, sealed_at = %record.sealed_at, "the gateway's clock is behind: correcting sealed_at");
            let min_time = previous_time.saturating_add(age);
            record.sealed_at = match now.duration_since(min_time) <= MAX_SEAL_DURATION {
                true => now,
                false => min_time,
            };
        }
    }

    pub(super) async fn report_seal_progress(
        &self,
        report: ReportSealProgress,
    ) -> MetadataResult<()> {
        self.read_with_timers(|state, timers| {
            (state.get_database(report.database_id)?).get_gateway_lease(report.epoch)?;
            (timers.next_cut_times).retain(|id, _| state.databases.contains_key(id));
            let new_entry = (report.next_cut_time, Instant::now());
            let entry = (timers.next_cut_times.entry(report.database_id)).or_insert(new_entry);
            if entry.0 != report.next_cut_time {
                *entry = new_entry;
            }
            Ok(())
        })
        .await
    }

    /// Fails with `Unavailable`, which clients retry, while a snapshot that is sealed at or before
    /// `time` can still be published.
    pub(super) fn check_time_is_settled(
        &self,
        state: &State,
        timers: &Timers,
        database_id: DatabaseId,
        time: Timestamp,
    ) -> MetadataResult<()> {
        let database = state.get_database(database_id)?;
        let now = self.context.environment.wall_time();
        let is_staged = (database.staged.iter()).any(|(record, _)| record.sealed_at <= time);
        let has_later_cut = (database.history.get_newest())
            .is_some_and(|newest| newest.sealed_at > time)
            || (timers.next_cut_times.get(&database_id)).is_some_and(|(next, _)| *next > time);
        let may_be_running = database.gateway.is_some()
            && !has_later_cut
            && now < time.saturating_add(MAX_SEAL_DURATION);
        if (is_staged || may_be_running) && time <= now.saturating_add(MAX_CLOCK_OFFSET) {
            return Err(MetadataError::Unavailable(format!(
                "a seal that began at or before {time} may not be published yet"
            )));
        }
        Ok(())
    }
}
