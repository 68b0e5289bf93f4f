//! What is remembered of the short scans of one shape. It affects only speed.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_analysis::{Result, ScanFilter, TopRows, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use super::StatementOptions;

const MAX_SHAPE_COUNT: usize = 1024;
/// Its layouts follow each seal for this long after a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// A single failure can be due to a restart of the mount, or to cold pages.
const MAX_FAILURE_COUNT: u32 = 2;
const SUSPENSION_DURATION: Duration = Duration::from_secs(10);
/// The weight of the last snapshot in `State::request_rate`.
const RATE_WEIGHT: f64 = 0.3;
/// At a lower rate, preparing each snapshot would cost more than twice what the requests do.
const MIN_EXPECTED_RATE: f64 = 0.5;
/// After this many snapshots, a row list tries a shorter part of its window again.
const NARROWING_SNAPSHOT_COUNT: u32 = 32;

/// What the last request would do on another snapshot.
#[derive(Clone)]
pub enum Work {
    TopRows(Box<TopRows>),
    Scans(Vec<ScanFilter>),
}

pub struct Preparation {
    pub shape: Arc<Shape>,
    pub work: Work,
    pub options: StatementOptions,
    /// The snapshot will probably get a request. Otherwise only the layouts are worth reading.
    pub is_expected: bool,
}

#[derive(Default)]
struct State {
    last_request: Option<(Instant, Work, StatementOptions)>,
    /// Since the last preparation.
    request_count: u32,
    /// A moving average of the requests for each snapshot.
    request_rate: f64,
    snapshot_count: u32,
    /// How often a part of the window has had too few rows.
    widening_count: u32,
    failure_count: u32,
    suspension: Option<(Instant, Unsupported)>,
}

/// The row lists that differ only in their windows, or other queries that differ only in literals.
pub struct Shape {
    pub key: Fingerprint,
    state: Mutex<State>,
}

impl Shape {
    pub fn check_suspension(&self) -> Result<()> {
        match &self.state.lock().suspension {
            Some((end, reason)) if Instant::now() < *end => Err(reason.clone()),
            _ => Ok(()),
        }
    }

    /// Other tokens get `reason` too, so it must quote nothing (I25).
    pub fn record_failure(&self, reason: &str) -> Unsupported {
        let (mut state, reason) = (self.state.lock(), Unsupported(reason.to_owned()));
        state.failure_count = state.failure_count.saturating_add(1);
        if state.failure_count >= MAX_FAILURE_COUNT {
            state.suspension = Some((Instant::now() + SUSPENSION_DURATION, reason.clone()));
        }
        reason
    }

    pub fn record_answer(&self, work: Option<Work>, options: StatementOptions) {
        let mut state = self.state.lock();
        state.last_request = work.map(|work| (Instant::now(), work, options));
        state.request_count = state.request_count.saturating_add(1);
        state.failure_count = 0;
    }

    pub fn get_widening_count(&self) -> u32 {
        self.state.lock().widening_count
    }

    pub fn record_widening(&self, widening_count: u32) {
        let mut state = self.state.lock();
        state.widening_count = state.widening_count.max(widening_count);
    }

    /// Call it once for each new snapshot.
    fn start_preparation(self: Arc<Self>) -> Option<Preparation> {
        let mut state = self.state.lock();
        let request_count = f64::from(std::mem::take(&mut state.request_count));
        state.request_rate += RATE_WEIGHT * (request_count - state.request_rate);
        state.snapshot_count = (state.snapshot_count + 1) % NARROWING_SNAPSHOT_COUNT;
        if state.snapshot_count == 0 {
            state.widening_count = state.widening_count.saturating_sub(1);
        }
        (state.last_request).take_if(|(time, ..)| time.elapsed() > IDLE_TIMEOUT);
        let (_, work, options) = state.last_request.clone()?;
        Some(Preparation {
            shape: self.clone(),
            work,
            options,
            is_expected: state.request_rate >= MIN_EXPECTED_RATE && state.failure_count == 0,
        })
    }
}

pub struct Shapes(Cache<Fingerprint, Arc<Shape>>);

impl Default for Shapes {
    fn default() -> Self {
        Self(Cache::new(MAX_SHAPE_COUNT))
    }
}

impl Shapes {
    pub fn get_shape(&self, key: Fingerprint) -> Arc<Shape> {
        let create_shape = || {
            Ok::<_, std::convert::Infallible>(Arc::new(Shape {
                key,
                state: Mutex::default(),
            }))
        };
        let Ok(shape) = self.0.get_or_insert_with(&key, create_shape);
        shape
    }

    /// Call it once for each new snapshot. The expected ones come first.
    pub fn start_preparations(&self) -> Vec<Preparation> {
        let mut preparations = Vec::from_iter(
            self.0
                .iter()
                .filter_map(|(_, shape)| shape.start_preparation()),
        );
        preparations.sort_by_key(|preparation| !preparation.is_expected);
        preparations
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_requests(shape: &Shape, count: usize) {
        let options = StatementOptions {
            settings: Default::default(),
            column_types: Vec::new(),
            client_sql: "".into(),
            cost: super::super::ScanCost::Normal,
        };
        for _ in 0..count {
            shape.record_answer(Some(Work::Scans(Vec::new())), options.clone());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_frequent_shapes_are_expected_and_idle_ones_are_forgotten() {
        let shapes = Shapes::default();
        let shape = shapes.get_shape(Fingerprint::default());
        let is_expected_after = |count| {
            record_requests(&shape, count);
            shapes.start_preparations()[0].is_expected
        };
        assert_eq!(
            [1, 0, 0, 1, 1, 1, 0, 0].map(is_expected_after),
            [false, false, false, false, true, true, false, false]
        );
        tokio::time::advance(2 * IDLE_TIMEOUT).await;
        assert!(shapes.start_preparations().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn consecutive_failures_suspend_a_shape_for_a_time() {
        let shape = Shapes::default().get_shape(Fingerprint::default());
        shape.record_failure("first");
        record_requests(&shape, 1);
        shape.record_failure("second");
        assert!(shape.check_suspension().is_ok());
        shape.record_failure("third");
        assert_eq!(shape.check_suspension().unwrap_err().0, "third");
        tokio::time::advance(SUSPENSION_DURATION).await;
        assert!(shape.check_suspension().is_ok());
    }
}
