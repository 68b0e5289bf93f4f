//! Delays the lookup of a snapshot by time until no seal can change its result.
//!
//! A snapshot's `sealed_at` is the time of its cut, which precedes its commit and its publication.

use std::time::Duration;

use pagelayer_core::{DatabaseId, Timestamp};
use pagelayer_rpc::protocol::metadata::*;

use super::Service;
use super::timers::Timers;
use crate::state::State;

/// P3: a seal that is still running after this long takes a new cut.
const MAX_SEAL_DURATION: Duration = Duration::from_secs(15);
/// A time further ahead of the leader's clock is in the future, and names the latest snapshot.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(2);

impl Service {
    pub(super) async fn report_seal_progress(
        &self,
        report: ReportSealProgress,
    ) -> MetadataResult<()> {
        self.read_with_timers(|state, timers| {
            (state.get_database(report.database_id)?).get_gateway_lease(report.epoch)?;
            (timers.next_cut_times).retain(|id, _| state.databases.contains_key(id));
            (timers.next_cut_times).insert(report.database_id, report.next_cut_time);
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
            || (timers.next_cut_times.get(&database_id)).is_some_and(|next| *next > time);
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
