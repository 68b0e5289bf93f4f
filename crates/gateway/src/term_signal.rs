//! The end of a term, which any of its parts may cause and all of them observe.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagelayer_client::ClientError;
use tokio_util::sync::CancellationToken;

use crate::store::TermEnded;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct TermSignal {
    token: CancellationToken,
    reason: Arc<OnceLock<TermEnded>>,
}

impl TermSignal {
    /// Ends the term, and returns the first reason given.
    pub fn end(&self, reason: impl ToString) -> TermEnded {
        let reason = self.reason.get_or_init(|| TermEnded(reason.to_string()));
        self.token.cancel();
        reason.clone()
    }

    pub fn check_active(&self) -> Result<(), TermEnded> {
        self.reason.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn wait_for_end(&self) -> TermEnded {
        self.token.cancelled().await;
        self.end("")
    }

    /// Runs `work` until the term ends. Its error ends the term.
    pub async fn run<T, E: ToString>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, TermEnded> {
        tokio::select! {
            biased;
            reason = self.wait_for_end() => Err(reason),
            result = work => result.map_err(|error| self.end(error)),
        }
    }

    /// Runs `work` in a task until the term ends. Its error ends the term.
    pub fn spawn<E: ToString + Send>(
        &self,
        work: impl Future<Output = Result<(), E>> + Send + 'static,
    ) {
        let signal = self.clone();
        tokio::spawn(async move { signal.run(work).await });
    }
}

/// Repeats `attempt` while its error is retryable. Run it under [`TermSignal::run`].
pub(crate) async fn retry_operation<T, F: Future<Output = Result<T, ClientError>>>(
    operation_name: &str,
    mut attempt: impl FnMut() -> F,
) -> Result<T, ClientError> {
    loop {
        match attempt().await {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, operation = operation_name, "retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}
