//! Decides from a template's requests whether, and for which windows, its cells are kept up.

use std::time::{Duration, Instant};

use pagelayer_analysis::TimeSet;

use crate::window::{Prediction, WallTime, Window};

/// After this long without a request, a template keeps its partial results but gets no new ones.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3 * 3600);
/// For this long after a request, a window is prepared for each snapshot. A first request may be the last.
const HOT_DURATION: Duration = Duration::from_secs(600);
const FIRST_HOT_DURATION: Duration = Duration::from_secs(90);
const MAX_WINDOW_COUNT: usize = 8;
/// A request counts half after this long.
const RATE_HALVING_TIME: Duration = Duration::from_secs(600);
const FIRST_SUSPENSION: Duration = Duration::from_secs(1);
const MAX_SUSPENSION_DOUBLINGS: u32 = 12;
/// An evicted template is suspended for about a minute at first.
const EVICTION_DOUBLINGS: u32 = 6;

#[derive(Debug)]
struct RecentWindow {
    window: Window,
    requested_at: Instant,
    hot_duration: Duration,
}

/// The last maintenance of a template.
#[derive(Clone, Copy, Debug)]
pub struct Preparation {
    pub snapshot_id: u64,
    /// When the interiors were built.
    pub prepared_at: Instant,
    /// Otherwise the background has yet to load the later edges.
    pub is_finished: bool,
}

#[derive(Debug)]
pub struct Demand {
    request_count: u32,
    pub last_request_at: Instant,
    /// The decayed count of the requests, at `last_request_at`.
    recent_count: f32,
    /// The last requested comes last.
    windows: Vec<RecentWindow>,
    /// `None` if a window has not been prepared.
    pub preparation: Option<Preparation>,
    /// Some row groups of its windows have no cells.
    pub is_incomplete: bool,
    /// The memory of its edges when they were last loaded ahead.
    pub edge_bytes: u64,
    /// The rows that maintenance has scanned for cells since the last request.
    pub maintained_row_count: u64,
    failure_count: u32,
    suspension: Option<(String, Instant)>,
}

impl Demand {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            request_count: 0,
            last_request_at: now,
            recent_count: 0.0,
            windows: Vec::new(),
            preparation: None,
            is_incomplete: false,
            edge_bytes: 0,
            maintained_row_count: 0,
            failure_count: 0,
            suspension: None,
        }
    }

    /// `count` exceeds 1 if an earlier request was not recorded. `newest_time` is the table's latest.
    pub fn record_requests(
        &mut self,
        count: u32,
        times: &TimeSet,
        newest_time: i64,
        (now, wall_time): (Instant, WallTime),
    ) {
        (self.recent_count, self.maintained_row_count) = (self.get_rate(now) + count as f32, 0);
        (self.request_count, self.last_request_at) =
            (self.request_count.saturating_add(count), now);
        if times.get_ranges().is_empty() {
            return;
        }
        (self.windows).retain(|recent| now - recent.requested_at < IDLE_TIMEOUT);
        let index =
            (self.windows.iter()).rposition(|recent| recent.window.is_same(times, wall_time));
        let old = index.map(|index| self.windows.remove(index));
        if !old.as_ref().is_some_and(|old| old.is_hot(now)) {
            self.preparation = None;
        }
        let (window, hot_duration) = match old {
            Some(RecentWindow { mut window, .. }) => {
                window.record_request(times, newest_time, wall_time);
                (window, HOT_DURATION)
            }
            None => (
                Window::new(times, newest_time, wall_time),
                FIRST_HOT_DURATION,
            ),
        };
        if self.windows.len() == MAX_WINDOW_COUNT {
            let is_single = |recent: &RecentWindow| recent.hot_duration == FIRST_HOT_DURATION;
            self.windows
                .remove(self.windows.iter().position(is_single).unwrap_or(0));
        }
        self.windows.push(RecentWindow {
            window,
            requested_at: now,
            hot_duration,
        });
    }

    pub fn get_request_count(&self) -> u32 {
        self.request_count
    }

    /// Another service has seen the template recur.
    pub fn mark_recurring(&mut self) {
        self.request_count = self.request_count.max(2);
    }

    /// Is proportional to the recent requests in a second.
    pub fn get_rate(&self, now: Instant) -> f32 {
        let age = now - self.last_request_at;
        self.recent_count * (-age.div_duration_f32(RATE_HALVING_TIME)).exp2()
    }

    /// Fails with the reason for which the template gets no new partial results.
    pub fn check_suspension(&self, now: Instant) -> Result<(), &str> {
        match &self.suspension {
            Some((reason, end)) if now < *end => Err(reason),
            _ => Ok(()),
        }
    }

    /// Whether it has recurred, and is neither idle nor suspended.
    pub fn is_maintained(&self, now: Instant) -> bool {
        self.request_count >= 2
            && now - self.last_request_at < IDLE_TIMEOUT
            && self.check_suspension(now).is_ok()
    }

    /// Whether some window is prepared for each snapshot.
    pub fn is_hot(&self, now: Instant) -> bool {
        self.windows.iter().any(|recent| recent.is_hot(now))
    }

    /// The requests of the hot windows within `duration`.
    pub fn predict_requests(
        &self,
        (now, wall_time): (Instant, WallTime),
        duration: Duration,
    ) -> Vec<Prediction> {
        let windows = self.windows.iter().filter(|recent| recent.is_hot(now));
        Vec::from_iter(windows.flat_map(|recent| {
            recent
                .window
                .predict_requests(wall_time.microseconds, duration)
        }))
    }

    /// The times that any recent window selects within `duration`.
    pub fn predict_times(&self, wall_time: WallTime, duration: Duration) -> TimeSet {
        let predictions = (self.windows.iter()).flat_map(|recent| {
            recent
                .window
                .predict_requests(wall_time.microseconds, duration)
        });
        TimeSet::from_iter(predictions.map(|prediction| prediction.get_hull()))
    }

    /// Maintenance is not possible on the snapshot, for example because a dimension has changed.
    pub fn skip_snapshot(&mut self, snapshot_id: u64, now: Instant) {
        self.is_incomplete = false;
        self.preparation = Some(Preparation {
            snapshot_id,
            prepared_at: now,
            is_finished: true,
        });
    }

    /// Suspends the scans. The time doubles if the last suspension was recent.
    pub fn record_failure(&mut self, reason: String, now: Instant) {
        self.suspend_scans(reason, 0, now);
    }

    /// Like a failure that would recur.
    pub fn record_rejection(&mut self, reason: String, now: Instant) {
        self.suspend_scans(reason, MAX_SUSPENSION_DOUBLINGS, now);
    }

    /// Without a suspension, the templates that do not fit would evict each other at every request.
    pub(crate) fn record_eviction(&mut self, now: Instant) {
        self.windows.clear();
        if now - self.last_request_at < HOT_DURATION {
            let reason = "its partial results do not fit into --partial-cache-size";
            self.suspend_scans(reason.to_owned(), EVICTION_DOUBLINGS, now);
        }
    }

    fn suspend_scans(&mut self, reason: String, min_doublings: u32, now: Instant) {
        let doublings = match &self.suspension {
            // Concurrent scans fail together.
            Some((_, end)) if now < *end => self.failure_count,
            Some((_, end)) if now - *end < HOT_DURATION => self.failure_count + 1,
            _ => 0,
        };
        self.failure_count = doublings.clamp(min_doublings, MAX_SUSPENSION_DOUBLINGS);
        self.suspension = Some((reason, now + FIRST_SUSPENSION * (1 << self.failure_count)));
    }
}

impl RecentWindow {
    fn is_hot(&self, now: Instant) -> bool {
        now - self.requested_at < self.hot_duration
    }
}
