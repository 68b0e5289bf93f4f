//! The end of a term, which any of its parts may cause and all of them observe.

use std::time::Duration;

use pagelayer_client::ClientError;

use crate::signal::Signal;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The term is over. The outcome of every write that was not yet durable is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the gateway term has ended: {reason}")]
pub struct TermEnded {
    pub cause: EndCause,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndCause {
    /// The engine has exited, or the sequencer has failed, while the term was active.
    EngineFailure,
    /// A ping has failed. It can notice an exit first.
    PingFailure,
    /// The storage nodes have no valid copy of a page of the database.
    LostPage,
    /// The engine's errors then follow from the term's end, which fails every file operation.
    Other,
}

pub type TermSignal = Signal<TermEnded>;

impl TermSignal {
    /// Returns a signal that ends with this one, and whose own end does not affect this one.
    pub fn create_child(&self) -> Self {
        let (parent, child) = (self.clone(), Self::default());
        child.spawn(async move { Err::<(), _>(parent.wait().await.reason) });
        child
    }

    /// Ends the term, and returns the first reason given.
    pub fn end(&self, reason: impl ToString) -> TermEnded {
        let (cause, reason) = (EndCause::Other, reason.to_string());
        self.cancel(TermEnded { cause, reason })
    }

    /// Runs `watch` in a task until the term ends. Its result ends the term.
    pub fn spawn_watch(&self, watch: impl Future<Output = (EndCause, String)> + Send + 'static) {
        let signal = self.clone();
        tokio::spawn(async move {
            let (cause, reason) = signal.run(watch).await.ok()?;
            Some(signal.cancel(TermEnded { cause, reason }))
        });
    }

    /// Runs `work` until the term ends. Its error ends the term.
    pub async fn run_or_end<T, E: ToString>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, TermEnded> {
        self.run(work).await?.map_err(|error| self.end(error))
    }

    /// Runs `work` in a task until the term ends. Its error ends the term.
    pub fn spawn<E: ToString + Send>(
        &self,
        work: impl Future<Output = Result<(), E>> + Send + 'static,
    ) {
        let signal = self.clone();
        tokio::spawn(async move { signal.run_or_end(work).await });
    }
}

/// Repeats `attempt` while its error is retryable. Run it under [`TermSignal::run_or_end`].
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
