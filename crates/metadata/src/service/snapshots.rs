//! Reading, publishing and deleting snapshots.
//!
//! Invariant (I12): a leader publishes a snapshot no earlier than `State::max_promised_delay` after
//! it first saw the snapshot, and promises no longer `valid_for` than that. A new leader sees every
//! snapshot for the first time, so it also keeps its predecessor's promises.

use std::time::Duration;

use pagelayer_core::{DatabaseId, SnapshotSelector};
use pagelayer_rpc::protocol::metadata::*;

use super::Service;
use super::timers::Timers;
use crate::state::{Command, State};

const MAX_DELETIONS_PER_ENTRY: usize = 10_000;
/// An older confirmation would shorten the promise, and so raise the rate of renewals.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(25);

impl Service {
    pub(super) async fn get_snapshot(&self, request: GetSnapshot) -> MetadataResult<SnapshotView> {
        self.read(|state| {
            // The holder of a lease on a dropped database may need a newer manifest (P4).
            let database = match (&request.selector, state.databases.get(&request.database_id)) {
                (SnapshotSelector::Id(_), Some(database)) if database.latest_id.is_some() => {
                    database
                }
                _ => state.get_database(request.database_id)?,
            };
            Ok(SnapshotView {
                raft_index: state.raft_index,
                record: *database.find_snapshot(&request.selector, request.allow_staged)?,
                manifest: database.manifest.clone(),
            })
        })
        .await
    }

    pub(super) async fn list_snapshots(
        &self,
        request: ListSnapshots,
    ) -> MetadataResult<SnapshotListing> {
        self.read(|state| Ok(state.get_database(request.database_id)?.list_snapshots()))
            .await
    }

    /// A recent confirmation of leadership is as good as a new one: a successor was elected after it
    /// started, and so publishes nothing new until `publication_delay` after that.
    pub(super) async fn get_latest(&self, request: GetLatest) -> MetadataResult<LatestSnapshot> {
        self.get_leader_raft()?;
        let unconfirmed = self.state_machine.read(|applied| {
            let mut timers = self.timers.lock();
            let age = (self.context.environment.boot_time()).checked_sub(timers.confirmed_at?)?;
            let latest = self.find_latest(&applied.state, &mut timers, request.database_id, age);
            // Without time left, the publication of a newer snapshot may have been committed.
            (latest.ok()).filter(|latest| age < MAX_CONFIRMATION_AGE && !latest.valid_for.is_zero())
        });
        match unconfirmed {
            Some(latest) => Ok(latest),
            None => {
                self.read_with_timers(|state, timers| {
                    self.find_latest(state, timers, request.database_id, Duration::ZERO)
                })
                .await
            }
        }
    }

    fn find_latest(
        &self,
        state: &State,
        timers: &mut Timers,
        database_id: DatabaseId,
        confirmation_age: Duration,
    ) -> MetadataResult<LatestSnapshot> {
        let database = state.get_database(database_id)?;
        let delay = (self.get_settings().publication_delay).min(state.max_promised_delay);
        let remaining = database.staged.first().map_or(delay, |(record, _)| {
            (timers.snapshots).get_remaining((database_id, record.id), delay)
        });
        let valid_for = remaining.min(delay.saturating_sub(confirmation_age));
        Ok(LatestSnapshot {
            snapshot_id: database.latest_id,
            // The margin covers a caller's clock that runs up to 1.5% slower.
            valid_for: valid_for - valid_for / 64,
        })
    }

    pub(super) async fn watch_database(
        &self,
        request: WatchDatabase,
    ) -> MetadataResult<DatabaseView> {
        let changes = self.state_machine.watch_databases();
        self.wait_for_state(changes, request.max_wait, |state| {
            (state.get_database(request.database_id).ok())
                .is_none_or(|database| Some(database.version) > request.known_version)
        })
        .await;
        self.read(|state| {
            let database = state.get_database(request.database_id)?;
            Ok(database.create_view(state.raft_index))
        })
        .await
    }

    /// Publishes the snapshots that are due. Returns the time until the next one is.
    pub(super) async fn publish_snapshots(&self) -> MetadataResult<Duration> {
        let configured_delay = self.get_settings().publication_delay;
        let mut next_delay = Duration::MAX;
        let (term, commands) = self
            .read_with_timers(|state, timers| {
                let mut commands = Vec::new();
                // A shorter delay takes effect once the promises of earlier leaders have run out.
                if state.max_promised_delay != configured_delay
                    && timers.started_at.elapsed() >= state.max_promised_delay
                {
                    commands.push(Command::SetMaxPromisedDelay(configured_delay));
                }
                let delay = configured_delay.max(state.max_promised_delay);
                for (database_id, database) in state.list_databases() {
                    let mut last_due_id = None;
                    let mut longest_remaining = Duration::ZERO;
                    for (record, _) in &database.staged {
                        let key = (*database_id, record.id);
                        longest_remaining =
                            longest_remaining.max(timers.snapshots.get_remaining(key, delay));
                        if longest_remaining.is_zero() {
                            last_due_id = Some(record.id);
                        } else {
                            next_delay = next_delay.min(longest_remaining);
                        }
                    }
                    commands.extend(last_due_id.map(|id| Command::PublishSnapshots {
                        database_id: *database_id,
                        last_snapshot_id: id,
                    }));
                }
                Ok((timers.term, commands))
            })
            .await?;
        if !commands.is_empty() {
            let environment = &self.context.environment;
            environment.crash_point("metadata.before_publish").await;
            self.write_all_in_term(term, commands).await?;
            return Ok(Duration::ZERO);
        }
        Ok(next_delay)
    }

    pub(super) async fn apply_retention(&self) -> MetadataResult<()> {
        let wall_time = self.context.environment.wall_time();
        let (term, commands) = self
            .read_with_timers(|state, timers| {
                let mut commands = Vec::new();
                for (database_id, database) in state.list_databases() {
                    let Some(newest) = database.history.get_newest() else {
                        continue;
                    };
                    // One wrong clock, the leader's or the gateway's, must not erase the history.
                    let newest_age = timers.snapshots.get_elapsed((*database_id, newest.id));
                    let now = wall_time.min(newest.sealed_at.saturating_add(newest_age));
                    let mut snapshot_ids: Vec<_> = (database.history)
                        .list_outside_policy(self.get_settings(), now)
                        .collect();
                    if !snapshot_ids.is_empty() {
                        state.retain_deletable(*database_id, &mut snapshot_ids);
                        snapshot_ids.truncate(MAX_DELETIONS_PER_ENTRY);
                    }
                    if !snapshot_ids.is_empty() {
                        commands.push(Command::DeleteSnapshots {
                            database_id: *database_id,
                            snapshot_ids,
                        });
                    }
                }
                Ok((timers.term, commands))
            })
            .await?;
        self.write_all_in_term(term, commands).await
    }
}
