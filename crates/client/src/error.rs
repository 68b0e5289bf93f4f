//! Errors, grouped by what the caller should do.

use pagelayer_core::{Epoch, PageId};
use pagelayer_rpc::RpcError;
use pagelayer_rpc::protocol::metadata::MetadataError;

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// Retry. A request may or may not have taken effect.
    #[error("{0}")]
    Unavailable(String),
    /// Retry once space has returned.
    #[error("the storage nodes' disks are full")]
    DiskFull,
    /// Check that the page is still referenced: every node answered, and none holds it.
    #[error("no storage node holds page {0}")]
    PageNotFound(PageId),
    /// The snapshot can never be read again (I9).
    #[error("snapshot {0} is no longer retained")]
    SnapshotGone(String),
    /// Stop acting under this epoch.
    #[error("epoch {0} has ended")]
    Fenced(Epoch),
    /// A refusal by the metadata service that no other variant covers.
    #[error(transparent)]
    Metadata(MetadataError),
    /// Stored data is damaged on every replica, or has an unknown format.
    #[error("{0}")]
    Corrupt(String),
    /// A retry fails too.
    #[error("{0}")]
    Rejected(String),
}

impl ClientError {
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::DiskFull)
    }
}

impl From<MetadataError> for ClientError {
    fn from(error: MetadataError) -> Self {
        match error {
            MetadataError::NotLeader { .. } | MetadataError::Unavailable(_) => {
                Self::Unavailable(error.to_string())
            }
            MetadataError::EpochEnded(epoch) => Self::Fenced(epoch),
            MetadataError::SnapshotGone(name) => Self::SnapshotGone(name),
            error => Self::Metadata(error),
        }
    }
}

impl From<RpcError> for ClientError {
    fn from(error: RpcError) -> Self {
        if error.is_retryable() {
            Self::Unavailable(error.to_string())
        } else {
            Self::Rejected(error.to_string())
        }
    }
}

impl From<pagelayer_index::InvalidLayer> for ClientError {
    fn from(error: pagelayer_index::InvalidLayer) -> Self {
        Self::Rejected(error.to_string())
    }
}
