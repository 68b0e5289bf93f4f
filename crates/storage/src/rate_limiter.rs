//! Paces background work.

use std::time::Duration;

use bytesize::ByteSize;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The unused time that later work may make up for.
const MAX_BURST: Duration = Duration::from_millis(100);

pub struct RateLimiter {
    bytes_per_second: u64,
    next_start: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(rate: ByteSize) -> Self {
        Self {
            bytes_per_second: rate.as_u64().max(1),
            next_start: Mutex::new(Instant::now()),
        }
    }

    /// Accounts for finished work, and waits until more may start.
    pub async fn consume_bytes(&self, byte_count: usize) {
        let cost = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        let next_start = {
            let mut next_start = self.next_start.lock();
            let idle_time = next_start.elapsed().saturating_sub(MAX_BURST);
            *next_start += idle_time + cost;
            *next_start
        };
        tokio::time::sleep_until(next_start).await;
    }
}
