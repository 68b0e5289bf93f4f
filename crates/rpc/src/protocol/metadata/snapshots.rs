//! Finding, listing, tagging and cloning snapshots.

use std::time::Duration;

use pagelayer_core::{
    DatabaseId, Epoch, LayerRef, Manifest, RaftIndex, SnapshotId, SnapshotRecord, SnapshotSelector,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use super::define_metadata_request;

/// A snapshot, with a manifest read at a Raft index where the snapshot was retained (I3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotView {
    pub raft_index: RaftIndex,
    pub record: SnapshotRecord,
    pub manifest: Manifest,
}

/// Fails with `SnapshotGone` for a deleted snapshot and `NotFound` for one that never existed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSnapshot {
    pub database_id: DatabaseId,
    pub selector: SnapshotSelector,
    /// Whether an id may name an unpublished snapshot. User interfaces pass `false` (I12).
    pub allow_staged: bool,
}
define_metadata_request!(GetSnapshot => SnapshotView, "get_snapshot", Reader);

/// No snapshot that is not committed yet has a `sealed_at` before `next_cut_time`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSealProgress {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
    pub next_cut_time: Timestamp,
}
define_metadata_request!(ReportSealProgress => (), "report_seal_progress", Administrator);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestSnapshot {
    pub snapshot_id: Option<SnapshotId>,
    /// Nothing newer is published until this long after the caller sent the request.
    pub valid_for: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLatest {
    pub database_id: DatabaseId,
}
define_metadata_request!(GetLatest => LatestSnapshot, "get_latest", Reader);

/// The head of a database. Its snapshots were all retained when `manifest` was read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseView {
    /// Increases when a snapshot is staged or published.
    pub version: u64,
    pub raft_index: RaftIndex,
    pub manifest: Manifest,
    pub latest: Option<SnapshotRecord>,
    /// Oldest first, each with the layer that its seal wrote, which compaction may have deleted.
    pub staged: Vec<(SnapshotRecord, LayerRef)>,
}

/// Returns the view once its version exceeds `known_version`, or as it is after `max_wait`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchDatabase {
    pub database_id: DatabaseId,
    pub known_version: Option<u64>,
    pub max_wait: Duration,
}
define_metadata_request!(WatchDatabase => DatabaseView, "watch_database", Reader);

/// How often an active reader reports while it has no snapshot to prepare.
pub const IDLE_READINESS_INTERVAL: Duration = Duration::from_secs(10);

/// Publication waits for nearly all active readers of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReaderKind {
    Mount,
    QueryService,
}

impl ReaderKind {
    pub const ALL: [Self; 2] = [Self::Mount, Self::QueryService];
}

/// The snapshot that will be the next latest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparationTarget {
    pub snapshot_id: SnapshotId,
    /// Unused. Release 0.3.1 decodes the field.
    pub report_interval: Duration,
}

/// Affects only the time of a publication, and needs no Raft write. The answer may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportReadiness {
    pub database_id: DatabaseId,
    /// Random for each process.
    pub reader_id: u64,
    pub kind: ReaderKind,
    /// The last snapshot whose preparation completed.
    pub prepared_id: SnapshotId,
    pub is_active: bool,
}
define_metadata_request!(ReportReadiness => Option<PreparationTarget>, "report_readiness", Reader);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotListing {
    /// The retained, published snapshots, oldest first.
    pub snapshots: Vec<SnapshotRecord>,
    pub tags: Vec<(String, SnapshotId)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSnapshots {
    pub database_id: DatabaseId,
}
define_metadata_request!(ListSnapshots => SnapshotListing, "list_snapshots", Reader);

/// Fails if `name` already tags another snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TagSnapshot {
    pub database_id: DatabaseId,
    pub snapshot_id: SnapshotId,
    pub name: String,
}
define_metadata_request!(TagSnapshot => (), "tag_snapshot", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UntagSnapshot {
    pub database_id: DatabaseId,
    pub name: String,
}
define_metadata_request!(UntagSnapshot => (), "untag_snapshot", Administrator);

/// Creates a database whose first snapshot is `snapshot_id` of `source_database_id`. It keeps that
/// id, unless a dropped database of the same name has used it or a higher one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloneDatabase {
    pub source_database_id: DatabaseId,
    pub snapshot_id: SnapshotId,
    pub name: String,
    /// Random; it makes a retry recognizable.
    pub request_id: u64,
}
define_metadata_request!(CloneDatabase => DatabaseId, "clone_database", Administrator);
