//! The HTTP endpoint: SQL, file loads, and waiting for a snapshot. The front end has authenticated
//! each request and added the active [`Sequencer`] and the [`Client`].

mod load;
mod sql;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Extension, Json};
pub use load::{LoadMode, LoadParameters, LoadReply};
use pagelayer_core::CommitSequence;
use pagelayer_rpc::http::IDEMPOTENCY_KEY_HEADER;
use serde::{Deserialize, Serialize};

use crate::engine::{EngineError, FileReaders};
use crate::frontend::{Client, SESSION_HEADER};
use crate::sequencer::{RequestContext, Sequencer, SequencerError};

const MAX_SQL_BYTES: usize = 64 << 20;
const DEFAULT_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_router(file_readers: Arc<FileReaders>) -> axum::Router {
    axum::Router::new()
        .route(
            "/v1/sql",
            post(sql::execute_sql).layer(DefaultBodyLimit::max(MAX_SQL_BYTES)),
        )
        .route("/v1/load", post(load::load_file).put(load::load_file))
        .route("/v1/session", delete(close_session))
        .route("/v1/snapshot", get(wait_for_snapshot))
        .fallback(async || {
            HttpError(
                StatusCode::NOT_FOUND,
                "the endpoints are POST /v1/sql, POST /v1/load, DELETE /v1/session and GET /v1/snapshot".to_owned(),
            )
        })
        .with_state(file_readers)
}

/// The body of every error reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorReply {
    pub error: String,
}

pub struct HttpError(StatusCode, String);

impl HttpError {
    fn invalid(message: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, message.to_string())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorReply { error: self.1 })).into_response()
    }
}

impl From<SequencerError> for HttpError {
    fn from(error: SequencerError) -> Self {
        let status = match error {
            SequencerError::OutcomeUnknown(_) => StatusCode::SERVICE_UNAVAILABLE,
            SequencerError::Conflict(_) => StatusCode::CONFLICT,
            SequencerError::Invalid(_) | SequencerError::Cancelled(_) => StatusCode::BAD_REQUEST,
            SequencerError::SessionLost => StatusCode::GONE,
            SequencerError::Denied(_) => StatusCode::FORBIDDEN,
            SequencerError::ResourceExhausted(_) => StatusCode::TOO_MANY_REQUESTS,
        };
        Self(status, error.to_string())
    }
}

impl From<EngineError> for HttpError {
    fn from(error: EngineError) -> Self {
        SequencerError::from(error).into()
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SnapshotParameters {
    commit_sequence: CommitSequence,
    #[serde(default, with = "humantime_serde")]
    timeout: Option<Duration>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotReply {
    pub snapshot_id: u64,
    pub commit_sequence: CommitSequence,
}

async fn wait_for_snapshot(
    Extension(sequencer): Extension<Sequencer>,
    parameters: Result<Query<SnapshotParameters>, QueryRejection>,
) -> Result<Json<SnapshotReply>, HttpError> {
    let Query(SnapshotParameters {
        commit_sequence,
        timeout,
    }) = parameters?;
    let timeout = timeout.unwrap_or(DEFAULT_SNAPSHOT_TIMEOUT);
    let snapshot = tokio::time::timeout(timeout, sequencer.wait_for_snapshot(commit_sequence)).await.map_err(|_| {
        HttpError(StatusCode::GATEWAY_TIMEOUT, format!("no snapshot with commit sequence {commit_sequence} was published within {timeout:?}"))
    })??;
    Ok(Json(SnapshotReply {
        snapshot_id: snapshot.id.0,
        commit_sequence: snapshot.commit_sequence,
    }))
}
