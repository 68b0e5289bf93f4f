//! Repeats, one at a time, the queries that have run out of memory in a burst of others.
//!
//! Admission counts slots, and cannot know how much memory a query will need.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pagelayer_frontend::{RequestError, Result};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::admission::Admission;

/// A query that fails beside fewer probably needs too much memory itself.
const MIN_BURST_QUERY_COUNT: usize = 8;
const MAX_RETRY_COUNT: usize = 2;
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(60);
/// From the failure. Under a constant load, the retry then starts beside the other queries.
const MAX_BURST_WAIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct MemoryRetries {
    retry_slot: Semaphore,
    /// The queries that wait for the slot, or have it.
    retrying_count: AtomicUsize,
}

struct CountGuard<'a>(&'a AtomicUsize);

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

fn is_out_of_memory<T>(result: &Result<T>) -> bool {
    matches!(result, Err(RequestError::ResourceExhausted(message)) if message.starts_with("Out of Memory Error"))
}

impl MemoryRetries {
    pub fn new() -> Self {
        Self {
            retry_slot: Semaphore::new(1),
            retrying_count: AtomicUsize::new(0),
        }
    }

    /// `attempt` has no side effects, and has sent no row if it fails.
    pub async fn run_query<T, F: Future<Output = Result<T>>>(
        &self,
        admission: &Admission,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let initial_count = admission.count_queries();
        let mut result = attempt().await;
        let count_others =
            || admission.count_queries() + self.retrying_count.load(Ordering::Relaxed);
        if !is_out_of_memory(&result) || initial_count.max(count_others()) < MIN_BURST_QUERY_COUNT {
            return result;
        }
        self.retrying_count.fetch_add(1, Ordering::Relaxed);
        let (_guard, deadline) = (
            CountGuard(&self.retrying_count),
            Instant::now() + MAX_BURST_WAIT,
        );
        let Ok(_permit) = timeout(MAX_QUEUE_WAIT, self.retry_slot.acquire()).await else {
            return result;
        };
        for _ in 0..MAX_RETRY_COUNT {
            while admission.count_queries() > 0 && Instant::now() < deadline {
                sleep(POLL_INTERVAL).await;
            }
            metrics::counter!("pagelayer_query_restarts_total").increment(1);
            result = attempt().await;
            if !is_out_of_memory(&result) || admission.count_queries() == 0 {
                break;
            }
        }
        result
    }
}
