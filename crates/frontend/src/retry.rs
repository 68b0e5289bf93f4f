//! The attempts of a write whose client retries after an unknown outcome (I21).
//!
//! - A retry runs only if the idempotency key of the earlier attempts cannot have expired.
//! - If it fails, its reply says whether a check of the key shows that no attempt has committed.
//! - An earlier attempt may still be in transit. So the check commits a *fence*, which ends and
//!   refuses the attempts that have the retry's fence id, also on later gateways.
//! - A restore may have lost fences. An id that can be older than that loss then counts as fenced.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use pagelayer_core::Checksum;
use pagelayer_rpc::http::IDEMPOTENCY_KEY_HEADER;

use crate::protocol::{
    FENCE_HEADER, FENCE_PREFIX_HEADER, KEY_AGE_HEADER, KEY_STATE_HEADER, OUTCOME_HEADER,
};
use crate::{Backend, KeyLifetime, KeyPin, RequestContext, RequestError, Result, WriteOutcome};

/// The commit of a fence can wait for a checkpoint.
const KEY_CHECK_TIMEOUT: Duration = Duration::from_secs(20);
const PIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub struct Attempt<'a> {
    backend: &'a dyn Backend,
    key: String,
    /// The key whose commit fences this attempt.
    fence_key: Option<String>,
    /// [`Backend::get_fence_prefix`], if this attempt's fence id lacks it.
    missing_prefix: Option<String>,
    is_retry: bool,
    key_pin: KeyPin,
}

impl<'a> Attempt<'a> {
    /// Returns `None` for a first attempt without a fence id. The key does not expire until the
    /// value is dropped.
    pub fn admit(headers: &HeaderMap, backend: &'a dyn Backend) -> Result<Option<Self>> {
        // ADBC appends to a header's earlier values each time that the option is set.
        let get_last = |name| headers.get_all(name).iter().next_back();
        let (age, fence_id) = (get_last(KEY_AGE_HEADER), get_last(FENCE_HEADER));
        if age.is_none() && fence_id.is_none() {
            return Ok(None);
        }
        let key = get_last(IDEMPOTENCY_KEY_HEADER).and_then(|key| key.to_str().ok());
        let key = key.ok_or_else(|| {
            RequestError::Invalid(format!(
                "the headers {KEY_AGE_HEADER} and {FENCE_HEADER} need the header {IDEMPOTENCY_KEY_HEADER}, which must be printable ASCII"
            ))
        })?;
        let parse_age = |age: &HeaderValue| {
            (age.to_str().ok().and_then(|text| text.parse().ok())).ok_or_else(|| {
                RequestError::Invalid(format!(
                    "the header {KEY_AGE_HEADER} is {age:?}: expected whole seconds"
                ))
            })
        };
        Ok(Some(Self {
            backend,
            key: key.to_owned(),
            // A header cannot hold a line feed, so no client's idempotency key equals this one.
            fence_key: fence_id.map(|id| {
                let hash = Checksum::compute(&[id.as_bytes(), b"\n", key.as_bytes()].concat());
                format!("\nfence {}", u128::from_le_bytes(hash.0))
            }),
            missing_prefix: fence_id.and_then(|id| {
                (backend.get_fence_prefix())
                    .filter(|text| !id.as_bytes().starts_with(text.as_bytes()))
            }),
            is_retry: age.is_some(),
            key_pin: backend.pin_key(key, Duration::from_secs(age.map_or(Ok(0), parse_age)?))?,
        }))
    }

    /// Runs `handler` unless the attempt is fenced. Dropping it cancels a write that has not begun
    /// to commit.
    pub async fn run_unless_fenced(
        &self,
        context: &RequestContext,
        handler: impl Future<Output = Response>,
    ) -> Result<Response> {
        let create_error = || {
            RequestError::Conflict(match &self.missing_prefix {
                Some(prefix) => format!(
                    "a restore has lost the fences, so this {FENCE_HEADER} may have been reported as not applied: send a new value that starts with {prefix:?}, as the clients after release 0.3.0 do"
                ),
                None => format!(
                    "an attempt with this {FENCE_HEADER} was reported as not applied: send a new value"
                ),
            })
        };
        if self.is_fenced() {
            return match self.backend.is_key_unused(context, &self.key).await? {
                true => Err(create_error()),
                // It is a duplicate.
                false => Ok(handler.await),
            };
        }
        tokio::select! {
            biased;
            response = handler => Ok(response),
            () = self.wait_until_fenced() => Err(create_error().with_unknown_outcome()),
        }
    }

    fn is_fenced(&self) -> bool {
        self.missing_prefix.is_some()
            || (self.fence_key.as_ref()).is_some_and(|key| self.backend.has_key(key))
    }

    async fn wait_until_fenced(&self) {
        loop {
            let notification = self.key_pin.notified();
            if self.is_fenced() {
                return;
            }
            notification.await;
        }
    }

    /// Adds the result of the key check to the `headers` of a retry's error reply. Fails if the
    /// check was interrupted, so that the client retries.
    pub async fn report_key_state(
        &self,
        context: &RequestContext,
        headers: &mut HeaderMap,
    ) -> Result<()> {
        let outcome = headers.get(OUTCOME_HEADER);
        if outcome.is_none_or(|outcome| outcome != WriteOutcome::NotApplied.as_str()) {
            return Ok(());
        }
        if self.is_retry {
            match tokio::time::timeout(KEY_CHECK_TIMEOUT, self.fence_unused_key(context)).await {
                Ok(Ok(true)) => {
                    headers.insert(KEY_STATE_HEADER, HeaderValue::from_static("unused"));
                }
                Ok(Err(error @ RequestError::OutcomeUnknown(_))) => return Err(error),
                _ => return Ok(()),
            }
        }
        // No attempt with the present fence id can commit, so the client may replace it.
        if let Some(Ok(prefix)) = self.missing_prefix.as_ref().map(HeaderValue::try_from) {
            headers.insert(FENCE_PREFIX_HEADER, prefix);
        }
        Ok(())
    }

    /// Returns whether no attempt has committed, and none with this fence id will.
    async fn fence_unused_key(&self, context: &RequestContext) -> Result<bool> {
        let is_unused = self.backend.is_key_unused(context, &self.key).await?;
        let Some(fence_key) = self.fence_key.clone().filter(|_| is_unused) else {
            return Ok(is_unused);
        };
        (self.backend.record_key(fence_key, KeyLifetime::Retention)).await?;
        self.key_pin.notify_waiters();
        // The backend and this attempt hold one reference each.
        while Arc::strong_count(&self.key_pin) > 2 {
            tokio::time::sleep(PIN_POLL_INTERVAL).await;
        }
        self.backend.is_key_unused(context, &self.key).await
    }
}
