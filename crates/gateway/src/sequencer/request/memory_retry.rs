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
/// How long a cancelled statement's binding may go on before it loses its connection.
const CANCELLED_BINDING_TIMEOUT: Duration = Duration::from_secs(1);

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

/// DuckDB's binder evaluates some expressions, and no interrupt ends that. A session with state waits for
/// it, because the state would be lost with the connection.
pub async fn plan_until_cancelled(
    operation: &Operation,
    lease: &mut ConnectionLease,
    catalog: &Catalog,
    cancellation: &Cancellation,
) -> Result<Plan> {
    let has_state = lease.has_state();
    let error = tokio::select! {
        biased;
        result = operation.plan(lease, catalog) => return result,
        error = async {
            let error = cancellation.wait().await;
            sleep(CANCELLED_BINDING_TIMEOUT).await;
            error
        }, if !has_state => error,
    };
    lease.is_abandoned = true;
    Err(error)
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
        let result = plan_until_cancelled(operation, lease, catalog, cancellation).await;
        if !matches!(result, Err(SequencerError::ResourceExhausted(_)))
            || !retry.wait_for_retry(began_at, cancellation).await
        {
            return result;
        }
    }
}
