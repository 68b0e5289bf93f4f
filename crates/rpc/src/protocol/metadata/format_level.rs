//! The cluster's format level (I34).

use pagelayer_core::FormatLevel;
use serde::{Deserialize, Serialize};

use super::define_metadata_request;

/// Every metadata node answers from its own state. One of release 0.3.1 does not know the method.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFormatLevels;
crate::define_request!(GetFormatLevels => NodeFormatLevels, "metadata.get_format_levels", Reader, Control);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeFormatLevels {
    pub node_id: u64,
    /// The level that the node has applied, which is a lower bound of the cluster's.
    pub cluster_level: FormatLevel,
    pub supported_level: FormatLevel,
}

/// Fails with `Invalid` unless every metadata node answers, and each of them and of the running
/// storage nodes and gateways supports `level`. Fails with `Conflict` while the leader has not heard
/// from a running one. Returns the cluster's level, which may be higher.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFormatLevel {
    pub level: FormatLevel,
}
define_metadata_request!(RaiseFormatLevel => FormatLevel, "raise_format_level", Administrator);
