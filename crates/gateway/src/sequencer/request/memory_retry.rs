//! DuckDB's memory limit fails whichever statement allocates next, which may not be the cause. So a
//! statement that has failed cheaply runs again (journal/statement-memory.md).

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::Catalog;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::transaction::{Operation, Plan};

/// Bounds the failed attempts and their delays together.
const MAX_COST: Duration = Duration::from_secs(4);
const MIN_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct MemoryRetry {
    cost: Duration,
}

impl MemoryRetry {
    /// Returns whether to repeat the attempt that began at `began_at`, after a growing delay.
    pub async fn wait_for_retry(&mut self, began_at: Instant, cancellation: &Cancellation) -> bool {
        self.cost += began_at.elapsed();
        let delay = self.cost.max(MIN_DELAY);
        self.cost += delay;
        self.cost <= MAX_COST && cancellation.run(sleep(delay)).await.is_ok()
    }
}

pub async fn plan_with_retries(
    operation: &Operation,
    lease: &mut ConnectionLease,
    catalog: &Catalog,
    cancellation: &Cancellation,
) -> Result<Plan> {
    let mut retry = MemoryRetry::default();
    loop {
        let began_at = Instant::now();
        let result = operation.plan(lease, catalog).await;
        if !matches!(result, Err(SequencerError::ResourceExhausted(_)))
            || !retry.wait_for_retry(began_at, cancellation).await
        {
            return result;
        }
    }
}
