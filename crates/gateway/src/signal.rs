//! A cancellation that carries its reason.

use std::sync::{Arc, OnceLock};

use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub struct Signal<R> {
    token: CancellationToken,
    reason: Arc<OnceLock<R>>,
}

impl<R> Default for Signal<R> {
    fn default() -> Self {
        let (token, reason) = Default::default();
        Self { token, reason }
    }
}

impl<R: Clone> Signal<R> {
    /// Keeps and returns the first reason given.
    pub fn cancel(&self, reason: R) -> R {
        let reason = self.reason.get_or_init(|| reason);
        self.token.cancel();
        reason.clone()
    }

    pub fn check(&self) -> Result<(), R> {
        self.reason.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn wait(&self) -> R {
        self.token.cancelled().await;
        self.check().expect_err("it is set before the token")
    }

    /// Drops `future` on cancellation.
    pub async fn run<T>(&self, future: impl Future<Output = T>) -> Result<T, R> {
        tokio::select! {
            biased;
            reason = self.wait() => Err(reason),
            value = future => Ok(value),
        }
    }
}
