//! Cancellation that carries the error for the cancelled request.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio_util::sync::CancellationToken;

use super::error::{Result, SequencerError};
use crate::engine::Interrupter;

/// An interrupt that arrives before its call has started has no effect, so it is repeated.
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
pub struct Cancellation {
    token: CancellationToken,
    error: Arc<OnceLock<SequencerError>>,
}

impl Cancellation {
    /// The first error is kept.
    pub fn cancel(&self, error: SequencerError) {
        self.error.get_or_init(|| error);
        self.token.cancel();
    }

    pub fn check(&self) -> Result<()> {
        self.error.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn wait(&self) -> SequencerError {
        self.token.cancelled().await;
        self.error
            .get()
            .expect("it is set before the token")
            .clone()
    }

    /// Drops `future` on cancellation.
    pub async fn run<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            error = self.wait() => Err(error),
            value = future => Ok(value),
        }
    }

    /// Runs `future` to its end, and on cancellation interrupts its engine calls.
    pub async fn run_interruptibly<T>(
        &self,
        interrupter: &Interrupter,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut future = pin!(future);
        self.check()?;
        let error = match self.run(&mut future).await {
            Ok(result) => return result,
            Err(error) => error,
        };
        loop {
            interrupter();
            if tokio::time::timeout(INTERRUPT_INTERVAL, &mut future)
                .await
                .is_ok()
            {
                return Err(error);
            }
        }
    }

    /// Runs `future` to its end, and meanwhile passes the cancellation of `source` on to `self`.
    pub async fn run_linked<T>(&self, source: &Self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        match source.run(&mut future).await {
            Ok(value) => value,
            Err(error) => {
                self.cancel(error);
                future.await
            }
        }
    }

    /// Cancels when the guard is dropped, as it is with the future of a client's call.
    pub fn cancel_on_drop(&self) -> CancelOnDrop {
        CancelOnDrop(self.clone())
    }
}

pub struct CancelOnDrop(Cancellation);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel(SequencerError::Cancelled(
            "the client abandoned the request".to_owned(),
        ));
    }
}
