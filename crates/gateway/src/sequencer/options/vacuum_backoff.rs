//! A vacuum that exhausts the engine's memory ends the term, and so would each later one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const FIRST_DELAY: Duration = Duration::from_secs(3600);

/// The time of the last failure, and the delay after it. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct VacuumBackoff(Arc<Mutex<Option<(Instant, Duration)>>>);

impl VacuumBackoff {
    pub fn is_active(&self) -> bool {
        (self.0.lock()).is_some_and(|(failed_at, delay)| failed_at.elapsed() < delay)
    }

    pub fn record_failure(&self) {
        let mut state = self.0.lock();
        let delay = state.map_or(FIRST_DELAY, |(_, delay)| delay.saturating_mul(2));
        *state = Some((Instant::now(), delay));
        tracing::warn!(
            ?delay,
            "a vacuum has run out of memory, so vacuums are suspended: raise --engine-memory-limit"
        );
    }
}
