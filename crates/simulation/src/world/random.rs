//! The one source of randomness of a run.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// Clones share the generator.
#[derive(Clone)]
pub struct Random(Arc<Mutex<SmallRng>>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    pub fn draw_u64(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn draw_in(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    pub fn choose<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw_in(0..items.len() as u64) as usize].clone()
    }

    /// Below `max_ms`, and about uniform in its logarithm, so that every time scale is common.
    pub fn draw_delay_ms(&self, max_ms: u64) -> u64 {
        let bit_count = self.draw_in(0..u64::from(max_ms.ilog2()) + 2);
        self.draw_in(0..max_ms.min(1 << bit_count))
    }

    pub async fn sleep_up_to(&self, max_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.draw_delay_ms(max_ms))).await;
    }
}
