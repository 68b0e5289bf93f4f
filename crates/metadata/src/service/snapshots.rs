//! Reading, publishing and deleting snapshots.
//!
//! Invariant (I12): no `valid_for` exceeds `State::max_promised_delay`, and a leader publishes nothing
//! for that long after its election, so it keeps its predecessors' promises. `PublicationSchedule`
//! keeps its own.

use std::time::Duration;

use pagelayer_core::{DatabaseId, SnapshotSelector};
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use super::Service;
use super::publication::{PublicationSchedule, RoundLimits, Stage};
use super::timers::Timers;
use crate::state::{Command, State};

/// A publication waits for the last promise to end, and each reader renews its promise, so the
/// duration trades the delay of a snapshot against the load on the leader.
const MIN_PROMISE_DURATION: Duration = Duration::from_millis(100);
const MAX_PROMISE_DURATION: Duration = Duration::from_millis(500);
const PROMISE_DURATION_PER_LEASE: Duration = Duration::from_millis(1);
/// Readers are waited for until this long after `sealed_at`. The rest of P3's 15 s covers the last
/// promise and an election.
const MAX_UNPUBLISHED_AGE: Duration = Duration::from_secs(12);
/// With the default `seal_interval` and a checkpoint of up to 2 s, a write is visible within 13 s.
const DEFAULT_READINESS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DELETIONS_PER_ENTRY: usize = 10_000;
/// An older confirmation would shorten the promise, and so raise the rate of renewals.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(25);

impl Service {
    pub(super) async fn get_snapshot(&self, request: GetSnapshot) -> MetadataResult<SnapshotView> {
        self.read_with_timers(|state, timers| {
            if let SnapshotSelector::At(time) = request.selector {
                self.check_time_is_settled(state, timers, request.database_id, time)?;
            }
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
    /// started, and so publishes nothing new until `max_promised_delay` after that.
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
        let min_delay = self.get_settings().publication_delay.unwrap_or_default();
        let remaining_delay = database.staged.first().map_or(min_delay, |(record, _)| {
            (timers.snapshots).get_remaining((database_id, record.id), min_delay)
        });
        let max_duration = self.get_max_promise().min(state.max_promised_delay);
        let duration = (PROMISE_DURATION_PER_LEASE * state.leases.len() as u32)
            .clamp(MIN_PROMISE_DURATION, MAX_PROMISE_DURATION)
            .max(remaining_delay)
            .min(max_duration.saturating_sub(confirmation_age));
        let schedule = self.get_schedule(state, timers, database_id)?;
        let valid_for = schedule.make_promise(duration, Instant::now());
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
        // A compaction changes the manifest and keeps the version.
        let manifest = self.state_machine.read(|applied| {
            let database = applied.state.get_database(request.database_id);
            database.ok().map(|database| database.manifest.clone())
        });
        self.wait_for_state(changes, request.max_wait, |state| {
            (state.get_database(request.database_id).ok()).is_none_or(|database| {
                Some(database.version) > request.known_version
                    || Some(&database.manifest) != manifest.as_ref()
            })
        })
        .await;
        self.read(|state| {
            let database = state.get_database(request.database_id)?;
            Ok(database.create_view(state.raft_index))
        })
        .await
    }

    fn get_max_promise(&self) -> Duration {
        (self.get_settings().publication_delay).unwrap_or(MAX_PROMISE_DURATION)
    }

    /// Returns the database's schedule, which has a round if a snapshot is unpublished.
    fn get_schedule<'a>(
        &self,
        state: &State,
        timers: &'a mut Timers,
        database_id: DatabaseId,
    ) -> MetadataResult<&'a mut PublicationSchedule> {
        let database = state.get_database(database_id)?;
        let schedule = timers.publications.entry(database_id).or_default();
        // Also starts the timer of a snapshot that is committed during a round.
        let ages: Vec<_> = (database.staged.iter())
            .map(|(record, _)| timers.snapshots.get_elapsed((database_id, record.id)))
            .collect();
        if schedule.record_latest(database.latest_id) || ages.is_empty() {
            return Ok(schedule);
        }
        let (now, wall_time) = (Instant::now(), self.context.environment.wall_time());
        let min_delay = self.get_settings().publication_delay.unwrap_or_default();
        let target_index = ages.iter().rposition(|age| *age >= min_delay).unwrap_or(0);
        let sealed_at = database.staged[0].0.sealed_at;
        // The wall clocks give too low an age if the gateway's is ahead of this node's.
        let reported_age = (timers.next_cut_times.get(&database_id))
            .filter(|(started_at, _)| *started_at <= sealed_at)
            .map_or(Duration::ZERO, |(_, reported_at)| now - *reported_at);
        let oldest_seal_age = wall_time.duration_since(sealed_at).max(reported_age);
        let timeout = (self.get_settings().readiness_timeout)
            .unwrap_or(DEFAULT_READINESS_TIMEOUT)
            .max(min_delay);
        let max_wait = (timeout.saturating_sub(ages[0]))
            .min(MAX_UNPUBLISHED_AGE.saturating_sub(oldest_seal_age));
        let limits = RoundLimits {
            target_id: database.staged[target_index].0.id,
            not_before: (now + min_delay.saturating_sub(ages[target_index]))
                .max(timers.started_at + state.max_promised_delay),
            deadline: now + max_wait,
            excludes_late_readers: max_wait > timeout * 3 / 4,
        };
        schedule.start_round(limits, now);
        Ok(schedule)
    }

    /// Needs no confirmation of leadership: a report changes only the time of a publication.
    pub(super) async fn report_readiness(
        &self,
        report: ReportReadiness,
    ) -> MetadataResult<Option<PreparationTarget>> {
        self.get_leader_raft()?;
        self.state_machine.read(|applied| {
            let (mut timers, now) = (self.timers.lock(), Instant::now());
            let schedule = self.get_schedule(&applied.state, &mut timers, report.database_id)?;
            schedule.record_report(&report, now);
            let (target, stage) = (schedule.get_target(), schedule.get_stage());
            if target.is_some_and(|target| target.snapshot_id <= report.prepared_id) {
                schedule.advance_round(now);
            }
            if schedule.get_stage() != stage {
                self.publication_stage_changed.notify_one();
            }
            Ok(target)
        })
    }

    /// Publishes the snapshots that are due. Returns the time until the next one may be.
    pub(super) async fn publish_snapshots(&self) -> MetadataResult<Duration> {
        let mut next_delay = Duration::MAX;
        let (term, commands) = self
            .read_with_timers(|state, timers| {
                let mut commands = Vec::new();
                // A shorter delay takes effect once the promises of earlier leaders have run out.
                if state.max_promised_delay != self.get_max_promise()
                    && timers.started_at.elapsed() >= state.max_promised_delay
                {
                    commands.push(Command::SetMaxPromisedDelay(self.get_max_promise()));
                }
                for (database_id, database) in state.list_databases() {
                    if database.staged.is_empty() {
                        continue;
                    }
                    let schedule = self.get_schedule(state, timers, *database_id)?;
                    let now = Instant::now();
                    schedule.advance_round(now);
                    next_delay = next_delay.min(match schedule.get_stage() {
                        Some(Stage::Scheduled { at, target_id }) if at <= now => {
                            commands.push(Command::PublishSnapshots {
                                database_id: *database_id,
                                last_snapshot_id: target_id,
                            });
                            Duration::ZERO
                        }
                        _ => (schedule.get_due_time()).map_or(Duration::MAX, |at| at - now),
                    });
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
                    let (settings, Some(latest_id)) = (self.get_settings(), database.latest_id)
                    else {
                        continue;
                    };
                    let (oldest_id, is_period_observed) =
                        (timers.publication_times.entry(*database_id))
                            .or_default()
                            .find_oldest_within(latest_id, settings.retention);
                    // An earlier leader can have published a snapshot this long after its cut.
                    let max_delay = match is_period_observed {
                        true => Duration::ZERO,
                        false => {
                            MAX_UNPUBLISHED_AGE.max(settings.publication_delay.unwrap_or_default())
                        }
                    };
                    let mut snapshot_ids: Vec<_> = (database.history)
                        .list_outside_policy(settings, now, max_delay)
                        .take_while(|id| *id < oldest_id)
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
