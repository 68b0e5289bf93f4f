//! Decides whether a command's write is attempted again, and what its last error says (I21).

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use pagelayer_gateway::{
    EPOCH_HEADER, FENCE_PREFIX_HEADER, KEY_STATE_HEADER, OUTCOME_HEADER, WriteOutcome,
};
use tokio::time::Instant;

/// How long to keep retrying after the first failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// A request during which this many terms have ended may be their cause.
const MAX_FAILOVER_COUNT: usize = 8;

pub enum AttemptError {
    NotSent(anyhow::Error),
    NoReply(anyhow::Error),
    Refused(anyhow::Error, Refusal),
    /// A failure of the command itself.
    Final(anyhow::Error),
}

/// The codes of a gateway's error reply.
pub struct Refusal {
    is_retryable: bool,
    outcome: WriteOutcome,
    is_key_unused: bool,
    required_fence_prefix: Option<String>,
    epoch: Option<HeaderValue>,
}

impl Refusal {
    pub fn new(headers: &HeaderMap, is_retryable: bool) -> Self {
        let outcome = match headers.get(OUTCOME_HEADER) {
            Some(value) if value == WriteOutcome::Applied.as_str() => WriteOutcome::Applied,
            Some(value) if value == WriteOutcome::NotApplied.as_str() => WriteOutcome::NotApplied,
            None if !is_retryable => WriteOutcome::NotApplied,
            _ => WriteOutcome::Unknown,
        };
        Self {
            is_retryable,
            outcome,
            is_key_unused: headers.contains_key(KEY_STATE_HEADER),
            required_fence_prefix: (headers.get(FENCE_PREFIX_HEADER))
                .and_then(|value| Some(value.to_str().ok()?.to_owned())),
            epoch: headers.get(EPOCH_HEADER).cloned(),
        }
    }
}

#[derive(Default)]
pub struct RetryState {
    /// The start of the first attempt that may have committed.
    pub uncertain_since: Option<Instant>,
    /// The number of key checks that have fenced the attempts before them.
    pub fence_count: usize,
    /// What a gateway has demanded at the start of the fence id.
    pub required_fence_prefix: String,
    deadline: Option<Instant>,
    ended_epochs: BTreeSet<HeaderValue>,
}

impl RetryState {
    /// Records the failure of an attempt with `key` that began at `started_at`. Returns the
    /// command's error unless another attempt follows.
    pub fn record_failure(
        &mut self,
        error: AttemptError,
        started_at: Instant,
        key: &str,
    ) -> anyhow::Result<()> {
        let (error, outcome) = match error {
            AttemptError::NotSent(error) => (error, WriteOutcome::NotApplied),
            AttemptError::NoReply(error) => (error, WriteOutcome::Unknown),
            AttemptError::Refused(error, refusal) if refusal.is_retryable => {
                self.fence_count += usize::from(refusal.is_key_unused);
                if let Some(prefix) = refusal.required_fence_prefix {
                    self.required_fence_prefix = prefix;
                }
                self.ended_epochs.extend(
                    refusal
                        .epoch
                        .filter(|_| refusal.outcome == WriteOutcome::Unknown),
                );
                (error, refusal.outcome)
            }
            AttemptError::Refused(error, refusal)
                if refusal.is_key_unused || refusal.outcome == WriteOutcome::Applied =>
            {
                return Err(error);
            }
            AttemptError::Refused(error, _) | AttemptError::Final(error) => {
                return Err(match self.uncertain_since {
                    Some(_) => error.context(format!(
                        "an earlier attempt with --idempotency-key {key} may have committed"
                    )),
                    None => error,
                });
            }
        };
        if outcome != WriteOutcome::NotApplied {
            self.uncertain_since.get_or_insert(started_at);
        }
        if Instant::now() > *self.deadline.get_or_insert(Instant::now() + RETRY_TIMEOUT) {
            return Err(error.context(format!("no success after {RETRY_TIMEOUT:?} of retries; repeat the command with --idempotency-key {key}")));
        }
        if self.ended_epochs.len() >= MAX_FAILOVER_COUNT {
            return Err(error.context(format!("the gateway failed during {MAX_FAILOVER_COUNT} attempts; unless this request is the cause, repeat the command with --idempotency-key {key}")));
        }
        Ok(())
    }
}
