//! SQL over HTTP. Each request needs a [`crate::Backend`] and a [`Client`] in its extensions.

mod column_types;
mod keyed_request;
mod markers;
mod nested_literal;
mod numbers;
mod row_parameters;
mod sql;
mod usage;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{delete, post};
use pagelayer_engine_protocol::types::EngineError;
use pagelayer_rpc::http::IDEMPOTENCY_KEY_HEADER;

pub use crate::protocol::{ErrorReply, HttpError};
use crate::session::{Client, SESSION_HEADER};
use crate::{RequestContext, RequestError};

const MAX_SQL_BYTES: usize = 64 << 20;

/// The headers by which an HTTP proxy identifies itself.
const PROXY_HEADERS: [&str; 4] = ["via", "forwarded", "x-forwarded-for", "x-real-ip"];

/// Fails if a proxy could repeat a write with these `headers` unnoticed. The reply's status depends
/// on the write, so the proxy has no part of it when a gateway dies.
pub fn check_write_is_repeatable(headers: &HeaderMap) -> Result<(), HttpError> {
    match PROXY_HEADERS
        .iter()
        .find(|name| headers.contains_key(**name))
    {
        Some(name) if !headers.contains_key(IDEMPOTENCY_KEY_HEADER) => {
            Err(HttpError::invalid(format!(
                "the request has the header {name}, so it came through a proxy, which may repeat it: send each write or script with a unique {IDEMPOTENCY_KEY_HEADER} header"
            )))
        }
        _ => Ok(()),
    }
}

pub fn create_router<S: Clone + Send + Sync + 'static>() -> axum::Router<S> {
    axum::Router::new()
        .route(
            "/v1/sql",
            post(sql::execute_sql).layer(DefaultBodyLimit::max(MAX_SQL_BYTES)),
        )
        .route("/v1/session", delete(close_session))
        .fallback(async || {
            let message = "the endpoints are POST /v1/sql and DELETE /v1/session";
            HttpError::invalid(message).with_status(StatusCode::NOT_FOUND)
        })
}

impl From<EngineError> for HttpError {
    fn from(error: EngineError) -> Self {
        RequestError::from(error).into()
    }
}

impl From<QueryRejection> for HttpError {
    fn from(rejection: QueryRejection) -> Self {
        Self::invalid(rejection.body_text())
    }
}

impl<S: Sync> FromRequestParts<S> for RequestContext {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let key = (parts.headers.get(IDEMPOTENCY_KEY_HEADER))
            .map(|value| value.to_str().map(str::to_owned))
            .transpose();
        let idempotency_key = key.map_err(|_| {
            HttpError::invalid(format!("{IDEMPOTENCY_KEY_HEADER} must be printable ASCII"))
        })?;
        let client: &Client = parts.extensions.get().expect("the front end adds it");
        // A load looks up its table's column types outside any session.
        if client.handle.is_some() && parts.uri.path() != "/v1/sql" {
            return Err(HttpError::invalid(format!(
                "only /v1/sql accepts the header {SESSION_HEADER}: qualify the table with its schema"
            )));
        }
        client.session.engine.check_usable()?;
        Ok(client.create_context(idempotency_key))
    }
}

async fn close_session(Extension(client): Extension<Client>) -> Result<StatusCode, HttpError> {
    if client.handle.is_none() {
        return Err(HttpError::invalid(format!(
            "the header {SESSION_HEADER} is missing"
        )));
    }
    client.close_session();
    Ok(StatusCode::NO_CONTENT)
}
