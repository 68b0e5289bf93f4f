//! Times the steps of one seal.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

pub struct StepTimer {
    step_started_at: Instant,
    seconds_by_step: BTreeMap<&'static str, f64>,
}

impl StepTimer {
    pub fn start() -> Self {
        Self {
            step_started_at: Instant::now(),
            seconds_by_step: BTreeMap::new(),
        }
    }

    /// Records the time since the previous step ended.
    pub fn record(&mut self, step: &'static str) {
        let seconds = std::mem::replace(&mut self.step_started_at, Instant::now())
            .elapsed()
            .as_secs_f64();
        metrics::histogram!("pagelayer_gateway_seal_step_seconds", "step" => step).record(seconds);
        *self.seconds_by_step.entry(step).or_default() += seconds;
    }

    pub fn get_duration(&self, step: &str) -> Duration {
        Duration::from_secs_f64(self.get_seconds(step))
    }

    /// Returns the total of a step, rounded to milliseconds.
    pub fn get_seconds(&self, step: &str) -> f64 {
        (self.seconds_by_step.get(step)).map_or(0.0, |seconds| (seconds * 1000.0).round() / 1000.0)
    }
}
