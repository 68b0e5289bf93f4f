//! Errors, grouped by what the caller should do.
//!
//! - I21: each error has a reason code and a [`WriteOutcome`]. No program reads its message.

use arrow::error::ArrowError;
use pagelayer_core::CommitSequence;
use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, ErrorCause};
use pagelayer_rpc::protocol::gateway::GatewayError;
use serde::{Deserialize, Serialize};

/// Whether the write of a failed request has committed. It says nothing about earlier attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteOutcome {
    Applied,
    NotApplied,
    Unknown,
}

impl WriteOutcome {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Applied => "applied",
            Self::NotApplied => "not_applied",
            Self::Unknown => "unknown",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The term ended, or the commit is delayed. A write may or may not have committed: retry it
    /// on the active gateway with the same idempotency key.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(String),
    /// As `OutcomeUnknown`, from a standby that had forwarded the request. Retry it there.
    #[error("outcome unknown: {0}")]
    GatewayLost(String),
    /// A retry did not run, because an earlier attempt's idempotency key may have expired.
    #[error("outcome unknown: {0}")]
    KeyExpired(String),
    /// The request had no effect, because there is no active gateway, snapshot or engine. Retry it.
    #[error("{0}")]
    Unavailable(String),
    /// The transaction was rolled back. Retry it from its start.
    #[error("conflict, retry the transaction: {0}")]
    Conflict(String),
    /// The request had no effect, and a retry fails too.
    #[error("{0}")]
    Invalid(String),
    /// The request had no effect, and every later request of its session fails too.
    #[error(
        "the session has lost its settings and temporary objects: the gateway failed over, --session-idle-timeout passed, it was closed, a commit that also changed them failed, or the script that creates them was skipped as a duplicate; this request had no effect: open a new connection or session, and create them again"
    )]
    SessionLost,
    /// The request had no effect, because its token may not do this.
    #[error("{0}")]
    Denied(String),
    /// The request had no effect, because it reached a limit. Retry later or with a smaller request.
    #[error("{0}")]
    ResourceExhausted(String),
    /// The request had no effect, because the client cancelled it or its input stream failed.
    #[error("cancelled: {0}")]
    Cancelled(String),
    /// The request had no effect, because it sends a write to a query service.
    #[error("{0}")]
    ReadOnly(String),
    /// The request had no effect, because its token is missing, unknown or revoked.
    #[error("{0}")]
    Unauthenticated(String),
    /// The request had no effect, because a different request has committed its idempotency key.
    #[error("{0}")]
    KeyReused(String),
    /// The request had no effect, and every write fails until an administrator runs `recover`.
    #[error("{0}")]
    Halted(String),
    /// The statement has run, but its rows are gone.
    #[error("{0}")]
    ResultLost(String),
    /// The request failed for the inner reason, but all or part of it may have committed.
    #[error("{0}")]
    MaybeApplied(Box<RequestError>),
    /// The write has committed, and the request then failed for the inner reason.
    #[error("{0}")]
    Applied(Box<RequestError>),
}

impl RequestError {
    /// The code that clients act on. docs/reference/errors.md lists them.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::OutcomeUnknown(_) => "interrupted",
            Self::GatewayLost(_) => "gateway_lost",
            Self::KeyExpired(_) => "key_expired",
            Self::Unavailable(_) => "unavailable",
            Self::Conflict(_) => "conflict",
            Self::Invalid(_) => "invalid",
            Self::SessionLost => "session_lost",
            Self::Denied(_) => "denied",
            Self::ResourceExhausted(_) => "resource_exhausted",
            Self::Cancelled(_) => "cancelled",
            Self::ReadOnly(_) => "read_only",
            Self::Unauthenticated(_) => "unauthenticated",
            Self::KeyReused(_) => "key_reused",
            Self::Halted(_) => "halted",
            Self::ResultLost(_) => "result_lost",
            Self::MaybeApplied(cause) | Self::Applied(cause) => cause.get_reason(),
        }
    }

    pub fn get_outcome(&self) -> WriteOutcome {
        match self {
            Self::OutcomeUnknown(_)
            | Self::GatewayLost(_)
            | Self::KeyExpired(_)
            | Self::MaybeApplied(_) => WriteOutcome::Unknown,
            Self::ResultLost(_) | Self::Applied(_) => WriteOutcome::Applied,
            _ => WriteOutcome::NotApplied,
        }
    }

    /// Converts an error in the rows of a request that has committed `commit_sequence`, if any.
    pub fn after_commit(self, commit_sequence: Option<CommitSequence>) -> Self {
        let Some(sequence) = commit_sequence else {
            return self;
        };
        Self::Applied(Box::new(Self::Invalid(format!(
            "the write committed at sequence {sequence}, but its rows cannot be sent: {self}"
        ))))
    }

    /// Keeps the reason and the message.
    pub fn with_unknown_outcome(self) -> Self {
        match self.get_outcome() {
            WriteOutcome::Unknown => self,
            _ => Self::MaybeApplied(Box::new(self)),
        }
    }
}

pub type Result<T, E = RequestError> = std::result::Result<T, E>;

impl From<EngineError> for RequestError {
    fn from(error: EngineError) -> Self {
        let message = error.message;
        match error.kind {
            EngineErrorKind::Conflict => Self::Conflict(message),
            EngineErrorKind::Constraint
            | EngineErrorKind::Invalid
            | EngineErrorKind::NotFound
            | EngineErrorKind::AlreadyExists => Self::Invalid(message),
            EngineErrorKind::Denied if error.cause == Some(ErrorCause::ReadOnly) => {
                Self::ReadOnly(message)
            }
            EngineErrorKind::Denied => Self::Denied(message),
            EngineErrorKind::Interrupted => Self::Cancelled(message),
            EngineErrorKind::ResourceExhausted => Self::ResourceExhausted(message),
            EngineErrorKind::Fatal => Self::OutcomeUnknown(format!("the engine failed: {message}")),
        }
    }
}

impl From<ArrowError> for RequestError {
    fn from(error: ArrowError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<RequestError> for GatewayError {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::OutcomeUnknown(reason) => Self::NotActive(reason),
            error if error.get_reason() == "unavailable" => Self::NotActive(error.to_string()),
            error => Self::Rejected(error.to_string()),
        }
    }
}
