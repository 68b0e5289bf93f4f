//! What the two protocols over HTTP share, and how each reports an error.

use axum::Json;
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tonic::Code;

use crate::{RequestError, WriteOutcome};

/// In an error reply, [`RequestError::get_reason`].
pub const REASON_HEADER: &str = "pagelayer-reason";
/// In an error reply, the [`WriteOutcome`].
pub const OUTCOME_HEADER: &str = "pagelayer-outcome";
/// In an error reply, the term of the gateway, so that a client can count failovers.
pub const EPOCH_HEADER: &str = "pagelayer-epoch";
/// In a retry, the seconds since the start of the first attempt whose outcome is unknown.
pub const KEY_AGE_HEADER: &str = "idempotency-key-age";
/// In each attempt of a write, a random id. No attempt with it runs after a reply that says `unused`.
pub const FENCE_HEADER: &str = "idempotency-fence";
/// In an error reply, the text with which the next fence id must start. The present one may be replaced.
pub const FENCE_PREFIX_HEADER: &str = "idempotency-fence-prefix";
/// In the error reply to a retry, `unused` if no attempt with its key has committed.
pub const KEY_STATE_HEADER: &str = "idempotency-key-state";
/// In a request to a query service, a snapshot id, tag or time. In its reply, the id.
pub const SNAPSHOT_HEADER: &str = "pagelayer-snapshot";
/// In a request to a query service, `on` or `off`.
pub const REUSE_HEADER: &str = "pagelayer-reuse";
/// In a query service's reply, how the query ran.
pub const EXECUTION_HEADER: &str = "pagelayer-execution";

#[derive(Clone, Copy)]
pub enum Protocol {
    Flight,
    Http,
}

impl Protocol {
    pub fn convert_error(self, error: RequestError) -> Response {
        match self {
            Self::Flight => tonic::Status::from(error).into_http(),
            Self::Http => HttpError::from(error).into_response(),
        }
    }
}

/// The body of every error reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorReply {
    pub error: String,
    /// Downloads of snapshot files have neither code.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<WriteOutcome>,
}

pub struct HttpError {
    status: StatusCode,
    error: RequestError,
}

impl HttpError {
    pub fn invalid(message: impl ToString) -> Self {
        RequestError::Invalid(message.to_string()).into()
    }

    pub fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let reply = ErrorReply {
            error: self.error.to_string(),
            reason: Some(self.error.get_reason().to_owned()),
            outcome: Some(self.error.get_outcome()),
        };
        let mut response = (self.status, Json(reply)).into_response();
        write_codes(&self.error, response.headers_mut());
        response
    }
}

fn write_codes(error: &RequestError, headers: &mut HeaderMap) {
    headers.insert(REASON_HEADER, HeaderValue::from_static(error.get_reason()));
    headers.insert(
        OUTCOME_HEADER,
        HeaderValue::from_static(error.get_outcome().as_str()),
    );
}

/// Adds the codes to a gRPC status with which tonic or a handler has refused a request.
pub fn add_missing_codes(headers: &mut HeaderMap) {
    let status = headers.get(tonic::Status::GRPC_STATUS);
    let error = match status.map(|status| Code::from_bytes(status.as_bytes())) {
        _ if headers.contains_key(REASON_HEADER) => return,
        None | Some(Code::Ok) => return,
        Some(Code::Aborted) => RequestError::Conflict(String::new()),
        Some(
            Code::InvalidArgument
            | Code::Unimplemented
            | Code::FailedPrecondition
            | Code::OutOfRange,
        ) => RequestError::Invalid(String::new()),
        Some(_) => RequestError::Invalid(String::new()).with_unknown_outcome(),
    };
    write_codes(&error, headers);
}

fn get_status_codes(error: &RequestError) -> (StatusCode, Code) {
    match error {
        RequestError::OutcomeUnknown(_)
        | RequestError::GatewayLost(_)
        | RequestError::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable),
        RequestError::Conflict(_) => (StatusCode::CONFLICT, Code::Aborted),
        RequestError::Invalid(_) | RequestError::KeyReused(_) | RequestError::KeyExpired(_) => {
            (StatusCode::BAD_REQUEST, Code::InvalidArgument)
        }
        RequestError::SessionLost => (StatusCode::GONE, Code::FailedPrecondition),
        RequestError::Denied(_) | RequestError::ReadOnly(_) => {
            (StatusCode::FORBIDDEN, Code::PermissionDenied)
        }
        RequestError::ResourceExhausted(_) => {
            (StatusCode::TOO_MANY_REQUESTS, Code::ResourceExhausted)
        }
        RequestError::Cancelled(_) => (StatusCode::BAD_REQUEST, Code::Cancelled),
        RequestError::Unauthenticated(_) => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
        RequestError::Halted(_) => (StatusCode::INTERNAL_SERVER_ERROR, Code::Internal),
        RequestError::ResultLost(_) => (StatusCode::NOT_FOUND, Code::NotFound),
        RequestError::MaybeApplied(cause) | RequestError::Applied(cause) => get_status_codes(cause),
    }
}

impl From<RequestError> for HttpError {
    fn from(error: RequestError) -> Self {
        let (status, _) = get_status_codes(&error);
        Self { status, error }
    }
}

impl From<RequestError> for tonic::Status {
    fn from(error: RequestError) -> Self {
        // The message travels in a header, and clients limit headers to 8 KiB or more.
        let message = error.to_string();
        let message = &message[..message.floor_char_boundary(2000)];
        let mut status = Self::new(get_status_codes(&error).1, message);
        write_codes(&error, status.metadata_mut().as_mut());
        status
    }
}

/// Parses the value of the header or setting `name` as PostgreSQL parses a Boolean.
pub fn parse_switch(name: &str, value: &str) -> Result<bool, RequestError> {
    match &*value.to_ascii_lowercase() {
        "on" | "true" | "yes" | "1" => Ok(true),
        "off" | "false" | "no" | "0" => Ok(false),
        _ => Err(RequestError::Invalid(format!(
            "{name} is '{value:.100}': expected on or off"
        ))),
    }
}
