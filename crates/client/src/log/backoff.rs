//! Lengthens the log's timeouts and shortens its batches while replacing slow replicas does not help.
//!
//! When the writer's own link is congested, every replica seems slow, and each replacement sends
//! the pending records again. Without a backoff, those copies fill the link (journal/log-congestion.md).

use std::time::Duration;

use tokio::time::Instant;

const MAX_EXPONENT: u32 = 3;
/// The factor halves in this time without a replacement.
const DECAY_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct ReplacementBackoff {
    exponent: u32,
    replaced_at: Instant,
}

impl ReplacementBackoff {
    pub fn new(now: Instant) -> Self {
        Self {
            exponent: 0,
            replaced_at: now,
        }
    }

    pub fn record_replacement(&mut self, now: Instant) {
        self.exponent = (self.get_exponent(now) + 1).min(MAX_EXPONENT);
        self.replaced_at = now;
    }

    /// Returns the time to add to `delay`.
    pub fn get_extension(&self, delay: Duration, now: Instant) -> Duration {
        delay * ((1 << self.get_exponent(now)) - 1)
    }

    pub fn reduce_batch_bytes(&self, batch_bytes: u64, now: Instant) -> u64 {
        batch_bytes >> self.get_exponent(now)
    }

    fn get_exponent(&self, now: Instant) -> u32 {
        let decay_count = (now - self.replaced_at).div_duration_f64(DECAY_INTERVAL);
        self.exponent.saturating_sub(decay_count as u32)
    }
}
