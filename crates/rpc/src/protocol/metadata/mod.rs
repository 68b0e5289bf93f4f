//! Requests to the metadata service. Except for those in `activity`, `process_health` and
//! `service_statements`, and for `GetFormatLevels`, only the Raft leader answers, and every read is
//! linearizable.
//!
//! A client retries a request whose reply was lost, so every request is idempotent.

mod activity;
mod administration;
mod cancellations;
mod cluster;
mod format_level;
mod gateway;
mod layers;
mod leases;
mod process_health;
mod query_services;
mod service_statements;
mod snapshots;

pub use activity::*;
pub use administration::*;
pub use cancellations::*;
pub use cluster::*;
pub use format_level::*;
pub use gateway::*;
pub use layers::*;
pub use leases::*;
use pagelayer_core::{Epoch, LeaseId};
pub use process_health::*;
pub use query_services::*;
use serde::{Deserialize, Serialize};
pub use service_statements::*;
pub use snapshots::*;

pub type MetadataResult<T> = Result<T, MetadataError>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MetadataError {
    /// Retry, at `leader_address` if it is given.
    #[error("the metadata node is not the leader")]
    NotLeader { leader_address: Option<String> },
    /// Retry later.
    #[error("the metadata service is unavailable: {0}")]
    Unavailable(String),
    /// Stop acting under this epoch: it was replaced or has been settled.
    #[error("epoch {0} has ended")]
    EpochEnded(Epoch),
    /// Get a new lease.
    #[error("lease {0} has expired or was revoked")]
    LeaseEnded(LeaseId),
    /// The snapshot existed and can never be read again (I9).
    #[error("snapshot {0} is no longer retained")]
    SnapshotGone(String),
    /// Compact, then retry.
    #[error("the layer chain has reached its depth limit")]
    ChainTooDeep,
    /// Read the state again: a compare-and-set failed.
    #[error("conflict: {0}")]
    Conflict(String),
    #[error("{0} does not exist")]
    NotFound(String),
    /// A retry fails too.
    #[error("{0}")]
    Invalid(String),
}

macro_rules! define_metadata_request {
    ($request:ty => $response:ty, $method:literal, $role:ident $(, $flag:ident)?) => {
        crate::define_request!($request => super::MetadataResult<$response>, concat!("metadata.", $method), $role, Control $(, $flag)?);
    };
}
use define_metadata_request;
