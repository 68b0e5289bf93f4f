//! Keeps later seals from changing the snapshot that a past time names.
//!
//! A snapshot's `sealed_at` is the time of its cut, which precedes its commit and its publication.

use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use pagelayer_core::{DatabaseId, SnapshotRecord, Timestamp};
use pagelayer_rpc::define_request;
use pagelayer_rpc::protocol::metadata::*;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Service;
use super::timers::Timers;
use crate::raft::resolve_address;
use crate::state::{Command, State};

/// P3: a seal that is still running after this long takes a new cut.
const MAX_SEAL_DURATION: Duration = Duration::from_secs(15);
/// A time further ahead of the leader's clock is in the future, and names the latest snapshot.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(2);
const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns a metadata node's id and its wall time.
#[derive(Serialize, Deserialize)]
pub(super) struct GetWallTime;
define_request!(GetWallTime => (u64, Timestamp), "metadata.get_wall_time", Administrator, Control);

impl Service {
    pub(super) async fn commit_seal(&self, mut request: CommitSeal) -> MetadataResult<()> {
        if let Some(snapshot) = &mut request.snapshot {
            (self.correct_seal_time(request.database_id, &mut snapshot.record)).await;
        }
        self.write(Command::CommitSeal(request.into())).await
    }

    pub(super) async fn commit_replacement(
        &self,
        mut request: CommitReplacement,
    ) -> MetadataResult<()> {
        (self.correct_seal_time(request.database_id, &mut request.snapshot.record)).await;
        self.write(Command::CommitReplacement(request.into())).await
    }

    /// A `sealed_at` before that of the previous snapshot means that one of the two is wrong. If
    /// the previous one is not in the leader's future, the new one is replaced by the leader's
    /// time, if the previous snapshot's monotonic age confirms that clock. That age is too low
    /// after an election or a slow seal, so otherwise the clocks of a majority decide.
    async fn correct_seal_time(&self, database_id: DatabaseId, record: &mut SnapshotRecord) {
        let previous = self.state_machine.read(|applied| {
            let database = applied.state.get_database(database_id).ok()?;
            let previous =
                (database.history.get_newest()).filter(|newest| newest.id < record.id)?;
            let mut timers = self.timers.lock();
            let min_age = timers.snapshots.get_elapsed((database_id, previous.id));
            let cuts = &mut timers.earliest_cuts;
            cuts.retain(|id, _| applied.state.databases.contains_key(id));
            let previous_cut = cuts
                .remove(&database_id)
                .filter(|(id, _)| *id == previous.id);
            let earliest_cut = previous_cut.and(Instant::now().checked_sub(min_age));
            cuts.insert(database_id, (record.id, earliest_cut));
            let max_age = previous_cut.and_then(|(_, time)| Some(time?.elapsed()));
            Some((previous.sealed_at, min_age, max_age))
        });
        let now = self.context.environment.wall_time();
        if let Some((previous_time, min_age, max_age)) = previous
            && record.sealed_at < previous_time
            && previous_time <= now
        {
            tracing::warn!(%database_id, snapshot_id = %record.id, sealed_at = %record.sealed_at, "the gateway's clock is behind: correcting sealed_at");
            let min_time = previous_time.saturating_add(min_age);
            let is_within_age = |time: Timestamp, age: Duration| {
                time.duration_since(previous_time.saturating_add(age)) <= MAX_SEAL_DURATION
            };
            record.sealed_at = match is_within_age(now, min_age) {
                true => now,
                false => (self.fetch_majority_time().await)
                    .filter(|time| max_age.is_none_or(|age| is_within_age(*time, age)))
                    .map_or(min_time, |time| time.max(min_time)),
            };
        }
    }

    /// Returns the latest time that the clocks of a majority of the voters have reached. Returns
    /// `None` if too few answer, and for a single voter, whose clock nothing confirms.
    async fn fetch_majority_time(&self) -> Option<Timestamp> {
        let membership = (self.get_leader_raft().ok()?.metrics().borrow_watched())
            .membership_config
            .clone();
        let membership = membership.membership();
        let voter_count = membership.voter_ids().count();
        let calls = membership.voter_ids().map(async |id| {
            if id == self.startup_check.node_id {
                return Some(self.context.environment.wall_time());
            }
            let address = &membership.get_node(&id)?.address;
            let address = resolve_address(&self.context.config, id, address);
            let reply = (self.context.rpc).call(&address, &GetWallTime, CLOCK_QUERY_TIMEOUT);
            let (node_id, time) = reply.await.ok()?;
            (node_id == id).then_some(time)
        });
        let mut times = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        times.sort_by_key(|time| std::cmp::Reverse(*time));
        times.get((voter_count / 2).max(1)).copied()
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
