//! Uploader epochs, compaction and the roots of garbage collection.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::{
    DatabaseId, Epoch, LayerRef, Manifest, PageId, RaftIndex, SegmentId, SnapshotId,
};
use serde::{Deserialize, Serialize};

use super::{LogSegment, define_metadata_request};

/// Starts an epoch for a compactor or an import. Its pages stay unsettled until it ends or expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginUpload {
    pub description: String,
    /// The epoch ends if it is not renewed for this long.
    pub timeout: Duration,
}
define_metadata_request!(BeginUpload => Epoch, "begin_upload", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewUpload {
    pub epoch: Epoch,
}
define_metadata_request!(RenewUpload => (), "renew_upload", Administrator);

/// Settles every page of `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndUpload {
    pub epoch: Epoch,
}
define_metadata_request!(EndUpload => (), "end_upload", Administrator);

/// Replaces adjacent layers by their merge if the manifest still holds them, and settles `epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitCompaction {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
    /// Newest first.
    pub input_layers: Vec<LayerRef>,
    pub output_layer: LayerRef,
}
define_metadata_request!(CommitCompaction => (), "commit_compaction", Administrator);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRoots {
    pub database_id: DatabaseId,
    pub manifest: Manifest,
    pub recovery_overlay: Option<LayerRef>,
    /// Ascending; includes unpublished snapshots.
    pub retained_snapshot_ids: Vec<SnapshotId>,
    pub segments: Vec<LogSegment>,
}

/// Everything that keeps pages and log segments alive, at one Raft index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveRoots {
    pub raft_index: RaftIndex,
    /// The version of the cluster view at `raft_index`.
    pub cluster_version: u64,
    pub databases: Vec<DatabaseRoots>,
    /// The watermark of each epoch that is not wholly settled.
    pub watermarks: BTreeMap<Epoch, u64>,
    /// The lowest ids that had not been assigned.
    pub next_epoch: Epoch,
    pub next_segment_id: SegmentId,
}

impl LiveRoots {
    /// Whether no later commit can name the page unless these roots do (I7).
    pub fn is_settled(&self, page_id: PageId) -> bool {
        page_id.sequence < self.get_watermark(page_id.epoch)
    }

    /// The sequence number below which the pages of `epoch` are settled.
    pub fn get_watermark(&self, epoch: Epoch) -> u64 {
        if epoch >= self.next_epoch {
            return 0;
        }
        self.watermarks.get(&epoch).copied().unwrap_or(u64::MAX)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLiveRoots;
define_metadata_request!(GetLiveRoots => LiveRoots, "get_live_roots", Administrator);
