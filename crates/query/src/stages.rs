//! Divides the time of each request into stages, for the metrics.
//!
//! The stages of a request add up to its time until the first rows. The sums are kept by the request's
//! whole duration, so they also show where the slowest requests spent theirs.

use std::cell::RefCell;
use std::sync::LazyLock;
use std::time::Duration;

use metrics::Counter;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub enum Stage {
    /// Any time outside the other stages.
    Other,
    /// Resolves the snapshot, and checks its lease.
    Snapshot,
    /// Waits for another service.
    Forward,
    /// Looks up a cached result, or waits for an equal query.
    Cache,
    /// Waits for an execution slot.
    Queue,
    /// Finds a cached plan, and fills its holes.
    Plan,
    /// Connects to the snapshot's engine, which applies the guard and may analyse the query.
    Analysis,
    /// Merges cells, or waits for their scans.
    Cells,
    /// Runs the final statement.
    Final,
    /// Runs a statement that reads stored rows.
    Scan,
}

const STAGE_NAMES: [&str; 10] = [
    "other", "snapshot", "forward", "cache", "queue", "plan", "analysis", "cells", "final", "scan",
];
/// The upper bounds of the classes of requests.
const DURATION_CLASSES: [(Duration, &str); 5] = [
    (Duration::from_millis(3), "0.003"),
    (Duration::from_millis(30), "0.03"),
    (Duration::from_millis(300), "0.3"),
    (Duration::from_secs(3), "3"),
    (Duration::MAX, "inf"),
];

struct ClassCounters {
    request_count: Counter,
    microseconds: [Counter; STAGE_NAMES.len()],
}

static COUNTERS: LazyLock<[ClassCounters; DURATION_CLASSES.len()]> = LazyLock::new(|| {
    DURATION_CLASSES.map(|(_, class)| ClassCounters {
        request_count: metrics::counter!("pagelayer_query_timed_requests_total", "below" => class),
        microseconds: STAGE_NAMES.map(|stage| {
            metrics::counter!("pagelayer_query_stage_microseconds_total", "below" => class, "stage" => stage)
        }),
    })
});

struct StageTimer {
    stage: Stage,
    entered_at: Instant,
    durations: [Duration; STAGE_NAMES.len()],
}

impl StageTimer {
    /// Returns the previous stage.
    fn switch_stage(&mut self, stage: Stage) -> Stage {
        let now = Instant::now();
        self.durations[self.stage as usize] += now - self.entered_at;
        self.entered_at = now;
        std::mem::replace(&mut self.stage, stage)
    }
}

impl Drop for StageTimer {
    fn drop(&mut self) {
        self.switch_stage(Stage::Other);
        let total: Duration = self.durations.iter().sum();
        let counters = &COUNTERS[DURATION_CLASSES.partition_point(|(bound, _)| *bound <= total)];
        counters.request_count.increment(1);
        for (counter, duration) in counters.microseconds.iter().zip(self.durations) {
            counter.increment(duration.as_micros() as u64);
        }
    }
}

tokio::task_local! {
    static TIMER: RefCell<StageTimer>;
}

/// Records the stages of `request` once it ends or is dropped.
pub fn time_request<F: Future>(request: F) -> impl Future<Output = F::Output> {
    let timer = StageTimer {
        stage: Stage::Other,
        entered_at: Instant::now(),
        durations: Default::default(),
    };
    TIMER.scope(timer.into(), request)
}

/// Returns to the previous stage when it is dropped.
#[must_use]
pub struct StageGuard(Option<Stage>);

/// Has no effect outside [`time_request`].
pub fn enter_stage(stage: Stage) -> StageGuard {
    StageGuard((TIMER.try_with(|timer| timer.borrow_mut().switch_stage(stage))).ok())
}

impl Drop for StageGuard {
    fn drop(&mut self) {
        if let Some(stage) = self.0 {
            let _ = TIMER.try_with(|timer| timer.borrow_mut().switch_stage(stage));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn inner_stage_takes_its_time_from_the_outer() {
        let request = async {
            let outer = enter_stage(Stage::Cells);
            advance(Duration::from_millis(2)).await;
            let inner = enter_stage(Stage::Queue);
            advance(Duration::from_millis(30)).await;
            drop(inner);
            advance(Duration::from_millis(5)).await;
            drop(outer);
            TIMER.with(|timer| timer.borrow().durations)
        };
        let durations = time_request(request).await;
        let get_milliseconds = |stage: Stage| durations[stage as usize].as_millis();
        assert_eq!(
            [Stage::Cells, Stage::Queue, Stage::Other].map(get_milliseconds),
            [7, 30, 0]
        );
    }
}
