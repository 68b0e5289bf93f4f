//! Decides when the snapshots of one database are published. No I/O, and no state beyond one term.
//!
//! A *round* has one target snapshot, which every active reader prepares. Its publication also
//! publishes the older ones. See journal/publication-readiness.md.
//!
//! Invariants:
//! - I12: a round's publication time is not before the end of any promise, and once that time is
//!   set, no promise passes it. Reports change only how soon it is set.
//! - P3: it is set by the round's deadline, whatever the readers report.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::SnapshotId;
use pagelayer_rpc::protocol::metadata::{
    IDLE_READINESS_INTERVAL, PreparationTarget, ReaderKind, ReportReadiness,
};
use tokio::time::Instant;

/// Further readers are not waited for.
const MAX_READER_COUNT: usize = 10_000;
/// Of each kind of reader, one in this many may be unprepared in a quorum, and one of two or more.
const STRAGGLER_DIVISOR: usize = 20;
/// After the quorum, the others get a quarter of the time that it took, and at least this.
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(100);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the periodic reports of a round to 1,000 a second.
const REPORT_INTERVAL_PER_READER: Duration = Duration::from_millis(1);
/// A reader that misses this many reports is removed.
const MAX_MISSED_REPORT_COUNT: u32 = 3;

struct Reader {
    kind: ReaderKind,
    prepared_id: SnapshotId,
    reported_at: Instant,
    /// It missed the last grace period, and so gets none.
    is_slow: bool,
}

pub struct RoundLimits {
    pub target_id: SnapshotId,
    /// The end of `publication_delay`, and of the promises of earlier leaders.
    pub not_before: Instant,
    /// Readers are not waited for after this time.
    pub deadline: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    AwaitingQuorum,
    AwaitingStragglers { until: Instant },
    Scheduled { at: Instant, target_id: SnapshotId },
}

struct Round {
    limits: RoundLimits,
    started_at: Instant,
    stage: Stage,
}

#[derive(Default)]
pub struct PublicationSchedule {
    readers: BTreeMap<u64, Reader>,
    round: Option<Round>,
    promised_until: Option<Instant>,
    /// Of the last round that had a quorum.
    grace_period_end: Option<Instant>,
}

impl PublicationSchedule {
    /// Ends the round if its target is published. Returns whether a round is still in progress.
    pub fn record_latest(&mut self, latest_id: Option<SnapshotId>) -> bool {
        (self.round).take_if(|round| Some(round.limits.target_id) <= latest_id);
        self.round.is_some()
    }

    pub fn start_round(&mut self, limits: RoundLimits, now: Instant) {
        assert!(self.round.is_none(), "a round is in progress");
        self.remove_silent_readers(now);
        self.round = Some(Round {
            limits,
            started_at: now,
            stage: Stage::AwaitingQuorum,
        });
    }

    /// Promises that nothing is published for the returned time, which is at most `duration`.
    pub fn make_promise(&mut self, duration: Duration, now: Instant) -> Duration {
        let end = match self.get_stage() {
            Some(Stage::Scheduled { at, .. }) => at.min(now + duration),
            _ => now + duration,
        };
        self.promised_until = self.promised_until.max(Some(end));
        end.saturating_duration_since(now)
    }

    pub fn record_report(&mut self, report: &ReportReadiness, now: Instant) {
        let previous = self.readers.remove(&report.reader_id);
        if !report.is_active || self.readers.len() == MAX_READER_COUNT {
            return;
        }
        let (previous_id, was_slow) = previous.map_or((SnapshotId(0), false), |reader| {
            (reader.prepared_id, reader.is_slow)
        });
        let is_on_time = report.prepared_id > previous_id && Some(now) <= self.grace_period_end;
        let reader = Reader {
            kind: report.kind,
            prepared_id: report.prepared_id.max(previous_id),
            reported_at: now,
            is_slow: was_slow && !is_on_time,
        };
        self.readers.insert(report.reader_id, reader);
    }

    pub fn get_target(&self) -> Option<PreparationTarget> {
        Some(PreparationTarget {
            snapshot_id: self.round.as_ref()?.limits.target_id,
            report_interval: self.get_report_interval(),
        })
    }

    pub fn get_stage(&self) -> Option<Stage> {
        self.round.as_ref().map(|round| round.stage)
    }

    fn get_report_interval(&self) -> Duration {
        MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_READER * self.readers.len() as u32)
    }

    fn remove_silent_readers(&mut self, now: Instant) {
        let preparation_timeout = self.get_report_interval() * MAX_MISSED_REPORT_COUNT;
        self.readers.retain(|_, reader| match &self.round {
            Some(round) if reader.prepared_id < round.limits.target_id => {
                now < reader.reported_at.max(round.started_at) + preparation_timeout
            }
            _ => now < reader.reported_at + IDLE_READINESS_INTERVAL * MAX_MISSED_REPORT_COUNT,
        });
    }

    /// Moves the round to the stage that the reports and `now` allow.
    pub fn advance_round(&mut self, now: Instant) {
        if matches!(self.get_stage(), None | Some(Stage::Scheduled { .. })) {
            return;
        }
        self.remove_silent_readers(now);
        let round = self.round.as_mut().expect("a round is in progress");
        let target_id = round.limits.target_id;
        let is_unprepared = |reader: &&Reader| reader.prepared_id < target_id;
        let has_quorum = |kind| {
            let readers = self.readers.values().filter(|reader| reader.kind == kind);
            let reader_count = readers.clone().count();
            let max_straggler_count =
                (reader_count / STRAGGLER_DIVISOR).max(usize::from(reader_count > 1));
            readers.filter(is_unprepared).count() <= max_straggler_count
        };
        if round.stage == Stage::AwaitingQuorum && ReaderKind::ALL.into_iter().all(has_quorum) {
            let until = now + MIN_GRACE_PERIOD.max((now - round.started_at) / 4);
            round.stage = Stage::AwaitingStragglers { until };
            self.grace_period_end = Some(until);
        }
        let are_readers_ready = matches!(round.stage, Stage::AwaitingStragglers { until }
            if now >= until || self.readers.values().filter(is_unprepared).all(|reader| reader.is_slow));
        if !are_readers_ready && now < round.limits.deadline {
            return;
        }
        let at = (self.promised_until.unwrap_or(now)).max(round.limits.not_before);
        round.stage = Stage::Scheduled { at, target_id };
        for reader in self.readers.values_mut() {
            reader.is_slow = reader.prepared_id < target_id;
        }
        metrics::histogram!("pagelayer_metadata_readiness_wait_seconds")
            .record(now - round.started_at);
        metrics::counter!("pagelayer_metadata_readiness_timeouts_total")
            .increment((!are_readers_ready).into());
    }
}
