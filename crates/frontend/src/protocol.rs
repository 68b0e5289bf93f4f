//! What the two protocols over HTTP share, and how each reports an error.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};

use crate::RequestError;

/// In a request to a query service, a snapshot id, tag or time. In its reply, the id.
pub const SNAPSHOT_HEADER: &str = "pagelayer-snapshot";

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

    pub fn create_error_response(self, status: StatusCode, message: String) -> Response {
        let code = match status {
            StatusCode::UNAUTHORIZED => tonic::Code::Unauthenticated,
            StatusCode::FORBIDDEN => tonic::Code::PermissionDenied,
            StatusCode::INTERNAL_SERVER_ERROR => tonic::Code::Internal,
            _ => tonic::Code::Unavailable,
        };
        match self {
            Self::Flight => tonic::Status::new(code, message).into_http(),
            Self::Http => HttpError(status, message).into_response(),
        }
    }
}

/// The body of every error reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorReply {
    pub error: String,
}

pub struct HttpError(pub StatusCode, pub String);

impl HttpError {
    pub fn invalid(message: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, message.to_string())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorReply { error: self.1 })).into_response()
    }
}

impl From<RequestError> for HttpError {
    fn from(error: RequestError) -> Self {
        let status = match error {
            RequestError::OutcomeUnknown(_) | RequestError::Unavailable(_) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            RequestError::Conflict(_) => StatusCode::CONFLICT,
            RequestError::Invalid(_) | RequestError::Cancelled(_) => StatusCode::BAD_REQUEST,
            RequestError::SessionLost => StatusCode::GONE,
            RequestError::Denied(_) => StatusCode::FORBIDDEN,
            RequestError::ResourceExhausted(_) => StatusCode::TOO_MANY_REQUESTS,
        };
        Self(status, error.to_string())
    }
}

impl From<RequestError> for tonic::Status {
    fn from(error: RequestError) -> Self {
        let code = match error {
            RequestError::OutcomeUnknown(_) | RequestError::Unavailable(_) => {
                tonic::Code::Unavailable
            }
            RequestError::Conflict(_) => tonic::Code::Aborted,
            RequestError::Invalid(_) => tonic::Code::InvalidArgument,
            RequestError::SessionLost => tonic::Code::FailedPrecondition,
            RequestError::Denied(_) => tonic::Code::PermissionDenied,
            RequestError::ResourceExhausted(_) => tonic::Code::ResourceExhausted,
            RequestError::Cancelled(_) => tonic::Code::Cancelled,
        };
        // The message travels in a header, and clients limit headers to 8 KiB or more.
        let message = error.to_string();
        Self::new(code, &message[..message.floor_char_boundary(2000)])
    }
}
