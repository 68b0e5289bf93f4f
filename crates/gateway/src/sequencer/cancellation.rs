//! Cancellation that carries the error for the cancelled request.

use std::pin::pin;
use std::time::Duration;

use super::error::{Result, SequencerError};
use crate::engine::Interrupter;
use crate::signal::Signal;

/// An interrupt that arrives before its call has started has no effect, so it is repeated.
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(20);

pub type Cancellation = Signal<SequencerError>;

impl Cancellation {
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
