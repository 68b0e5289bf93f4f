//! A process's clocks, randomness, disk latency and crash points.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use pagelayer_core::{Platform, Timestamp};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{HostIndex, Random};

/// 2027-01-01T00:00:00Z.
const START_TIME: Timestamp = Timestamp(1_798_761_600_000_000);

/// Converts between simulated time and the paused clock of one process's runtime.
#[derive(Clone, Copy)]
pub struct Clock {
    pub started_at: Instant,
    pub start_time_ms: u64,
}

impl Clock {
    /// Valid only inside the process's runtime.
    pub fn get_time_ms(&self) -> u64 {
        self.start_time_ms + self.started_at.elapsed().as_millis() as u64
    }

    pub fn to_instant(self, time_ms: u64) -> Instant {
        self.started_at + Duration::from_millis(time_ms.saturating_sub(self.start_time_ms))
    }
}

#[derive(Default)]
pub struct CrashPoints {
    /// Every name that a process has passed.
    pub known_names: BTreeSet<&'static str>,
    /// The next process to reach one of these stops there.
    pub armed_names: BTreeSet<&'static str>,
    /// The processes that have stopped, until the fault injector handles them.
    pub triggered: Vec<(HostIndex, &'static str)>,
    pub trigger_counts: BTreeMap<&'static str, u64>,
}

pub struct SimulatedPlatform {
    pub host_index: HostIndex,
    pub clock: Clock,
    pub random: Random,
    pub wall_clock_offset_ms: Arc<AtomicI64>,
    pub max_blocking_delay_ms: u64,
    pub crash_points: Arc<Mutex<CrashPoints>>,
    /// Returns control to the scheduler.
    pub interrupt: Arc<Notify>,
}

impl Platform for SimulatedPlatform {
    fn wall_time(&self) -> Timestamp {
        let offset_ms = self.wall_clock_offset_ms.load(Ordering::Relaxed);
        Timestamp(START_TIME.0 + (self.clock.get_time_ms() as i64 + offset_ms) * 1000)
    }

    fn boot_time(&self) -> Duration {
        Duration::from_millis(self.clock.get_time_ms())
    }

    fn random_u64(&self) -> u64 {
        self.random.draw_u64()
    }

    fn is_single_threaded(&self) -> bool {
        true
    }

    fn get_blocking_delay(&self) -> Duration {
        Duration::from_millis(self.random.draw_delay_ms(self.max_blocking_delay_ms))
    }

    fn enter_crash_point(&self, name: &'static str) -> Option<Duration> {
        let mut crash_points = self.crash_points.lock();
        crash_points.known_names.insert(name);
        if crash_points.armed_names.remove(name) {
            crash_points.triggered.push((self.host_index, name));
            *crash_points.trigger_counts.entry(name).or_default() += 1;
            self.interrupt.notify_one();
            return Some(Duration::from_millis(1));
        }
        // The scheduler of a real machine also delays a task at any step.
        (self.random.draw_bool(0.05)).then(|| Duration::from_millis(self.random.draw_delay_ms(64)))
    }
}
