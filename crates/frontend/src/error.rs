//! Errors, grouped by what the caller should do.

use arrow::error::ArrowError;
use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind};
use pagelayer_rpc::protocol::gateway::GatewayError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The term ended. A write may or may not have committed: retry it on the active gateway with
    /// the same idempotency key.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(String),
    /// The request had no effect, because a query service has no snapshot or no engine. Retry it.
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
        "the session has lost its settings and temporary objects: the gateway failed over, --session-idle-timeout passed, it was closed, or the script that creates them was skipped as a duplicate; this request had no effect: open a new connection or session, and create them again"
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
}

pub type Result<T, E = RequestError> = std::result::Result<T, E>;

impl From<EngineError> for RequestError {
    fn from(EngineError { kind, message, .. }: EngineError) -> Self {
        match kind {
            EngineErrorKind::Conflict => Self::Conflict(message),
            EngineErrorKind::Constraint
            | EngineErrorKind::Invalid
            | EngineErrorKind::NotFound
            | EngineErrorKind::AlreadyExists => Self::Invalid(message),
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
            error => Self::Rejected(error.to_string()),
        }
    }
}
