//! The gateway's own HTTP endpoints: file loads, and waiting for a snapshot. The front end has
//! authenticated each request and added the active [`Sequencer`].

mod load;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json};
pub use load::{ALTERNATE_KEY_HEADER, INFERRED_TABLE_HEADER, LoadMode, LoadParameters, LoadReply};
use pagelayer_core::CommitSequence;
pub use pagelayer_frontend::http::ErrorReply;
use pagelayer_frontend::http::HttpError;
use serde::{Deserialize, Serialize};

use crate::engine::FileReaders;
use crate::sequencer::{Sequencer, SequencerError};

const DEFAULT_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_router(file_readers: Arc<FileReaders>) -> axum::Router {
    pagelayer_frontend::http::create_router()
        .route("/v1/load", post(load::load_file).put(load::load_file))
        .route("/v1/snapshot", get(wait_for_snapshot))
        .fallback(async || {
            let message = "the endpoints are POST /v1/sql, POST /v1/load, DELETE /v1/session and GET /v1/snapshot";
            HttpError::invalid(message).with_status(StatusCode::NOT_FOUND)
        })
        .with_state(file_readers)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SnapshotParameters {
    commit_sequence: CommitSequence,
    #[serde(default, with = "pagelayer_core::duration")]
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
    let snapshot = tokio::time::timeout(timeout, sequencer.wait_for_write(commit_sequence)).await.map_err(|_| {
        let message = format!("no snapshot with commit sequence {commit_sequence} was published within {timeout:?}");
        HttpError::from(SequencerError::Unavailable(message)).with_status(StatusCode::GATEWAY_TIMEOUT)
    })??;
    Ok(Json(SnapshotReply {
        snapshot_id: snapshot.id.0,
        commit_sequence: snapshot.commit_sequence,
    }))
}
