//! The gateway lease, log segments and seals. A request under a replaced epoch fails with
//! `EpochEnded` (I6).

use std::time::Duration;

use pagelayer_core::{
    BootId, CommitSequence, DatabaseId, Epoch, LayerRef, Manifest, NodeId, RecoveryPoint,
    SegmentId, SnapshotId, SnapshotRecord,
};
use serde::{Deserialize, Serialize};

use super::{SnapshotView, define_metadata_request};
use crate::protocol::storage::SegmentHeader;

/// Creates an empty database without snapshots, or returns the one with this name. Refuses the name
/// of a dropped database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateDatabase {
    pub name: String,
}
define_metadata_request!(CreateDatabase => DatabaseId, "create_database", Administrator);

/// Ends the database's gateway epoch, frees its name and log, and revokes its leases. Its snapshots
/// go with the last lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropDatabase {
    pub database_id: DatabaseId,
}
define_metadata_request!(DropDatabase => DroppedDatabase, "drop_database", Administrator);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedDatabase {
    /// A gateway can append to it until it is fenced or trimmed.
    pub open_segment: Option<LogSegment>,
    /// How long a mount may still rely on an earlier answer for `latest`.
    pub max_promised_delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayInfo {
    pub name: String,
    pub rpc_address: String,
    pub flight_uri: String,
    pub http_uri: String,
}

impl GatewayInfo {
    /// False for a storage node that holds the lease to close a log segment.
    pub fn is_gateway(&self) -> bool {
        !self.rpc_address.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSegment {
    pub header: SegmentHeader,
    /// Two or three nodes, each with the boot id under which it accepts appends (I8).
    pub replicas: Vec<(NodeId, BootId)>,
    /// Exclusive. `None` while the segment is open; only the last segment can be.
    pub end_position: Option<CommitSequence>,
}

/// What a new gateway recovers from, as of the Raft entry that started its epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayGrant {
    pub epoch: Epoch,
    pub lease_duration: Duration,
    /// Changes with each import, clone and restore.
    pub lineage: u64,
    /// The newest committed snapshot, published or not.
    pub snapshot: Option<SnapshotRecord>,
    pub manifest: Manifest,
    /// For a new database, no files and both positions 1.
    pub recovery_point: RecoveryPoint,
    /// Contiguous and in order. If there is none, the log ends at `recovery_point.file_position`.
    pub segments: Vec<LogSegment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Acquisition {
    Granted(Box<GatewayGrant>),
    /// Ask again after `remaining`, or sooner to notice a release.
    Held {
        holder: GatewayInfo,
        remaining: Duration,
    },
}

/// Starts a new epoch if the lease is free, expired, or held by a gateway of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcquireGateway {
    pub database_id: DatabaseId,
    pub gateway: GatewayInfo,
    /// Random for each attempt; a retry with the same value gets the same epoch.
    pub request_id: u64,
}
define_metadata_request!(AcquireGateway => Acquisition, "acquire_gateway", Administrator, DECLARES_FORMAT_LEVEL);

/// Restarts the lease's timer. Success also confirms that `epoch` was current during the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewGateway {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
}
define_metadata_request!(RenewGateway => (), "renew_gateway", Administrator, DECLARES_FORMAT_LEVEL);

/// Ends the epoch, so that a standby need not wait for the lease to expire.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseGateway {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
}
define_metadata_request!(ReleaseGateway => (), "release_gateway", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetActiveGateway {
    pub database_id: DatabaseId,
}
define_metadata_request!(GetActiveGateway => Option<GatewayInfo>, "get_active_gateway", Reader);

/// The gateways of a database, the active one first. clients/python encodes this request and decodes
/// its reply by hand, so neither may change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListGateways {
    pub database_name: String,
}
define_metadata_request!(ListGateways => Vec<GatewayInfo>, "list_gateways", Reader);

/// Returns a lower bound of the time since a gateway of the database, active or standby, contacted
/// the leader. It is `Duration::MAX` if the database has never had a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetGatewaySilence {
    pub database_id: DatabaseId,
}
define_metadata_request!(GetGatewaySilence => Duration, "get_gateway_silence", Reader);

/// What a gateway would recover from now. Only a hint: a takeover relies on its [`GatewayGrant`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The newest committed snapshot, published or not.
    pub snapshot: Option<SnapshotView>,
    pub recovery_point: RecoveryPoint,
    pub segments: Vec<LogSegment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRecoveryState {
    pub database_id: DatabaseId,
}
define_metadata_request!(GetRecoveryState => RecoveryState, "get_recovery_state", Administrator);

/// Ends the open segment, if any, at `first_position` and opens the next one there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartLogSegment {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
    /// The last segment that the caller knows. It makes a retry recognizable.
    pub previous_segment_id: Option<SegmentId>,
    pub first_position: CommitSequence,
    pub replicas: Vec<(NodeId, BootId)>,
}
define_metadata_request!(StartLogSegment => LogSegment, "start_log_segment", Administrator);

/// Ends the open segment without opening another, for a database that has no gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseLogSegment {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
    pub segment_id: SegmentId,
    pub end_position: CommitSequence,
}
define_metadata_request!(CloseLogSegment => (), "close_log_segment", Administrator);

/// Moves a replica of a closed segment to a node that holds all of its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveLogReplica {
    pub database_id: DatabaseId,
    pub segment_id: SegmentId,
    /// The move fails with `Conflict` unless these are still the segment's replicas.
    pub expected_replicas: Vec<(NodeId, BootId)>,
    pub source_node_id: NodeId,
    pub target: (NodeId, BootId),
}
define_metadata_request!(MoveLogReplica => (), "move_log_replica", Administrator);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseLog {
    pub database_id: DatabaseId,
    pub database_name: String,
    pub lineage: u64,
    pub latest_snapshot_id: Option<SnapshotId>,
    pub segments: Vec<LogSegment>,
    pub active_gateway: Option<GatewayInfo>,
}

/// Returns the log of every database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLogs;
define_metadata_request!(ListLogs => Vec<DatabaseLog>, "list_logs", Reader);

/// A snapshot and its difference from the previous one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewSnapshot {
    /// Its id is one above the newest committed snapshot's.
    pub record: SnapshotRecord,
    pub layer: LayerRef,
}

/// Commits a snapshot and a recovery point in one entry, drops the log segments below the recovery
/// point, and settles the database's earlier gateway epochs (I7).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitSeal {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
    /// `None` advances only the recovery point and the watermark.
    pub snapshot: Option<NewSnapshot>,
    pub recovery_point: RecoveryPoint,
    /// Every page of `epoch` with a lower sequence number is named by the manifest or the recovery
    /// point, or is abandoned.
    pub watermark: u64,
}
define_metadata_request!(CommitSeal => (), "commit_seal", Administrator);

/// What keeps the pages of a replacement alive until it commits. Raft checks that it still does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReplacementOrigin {
    Uploader(Epoch),
    Snapshot(SnapshotId),
}

/// Commits an import or restore: adds the snapshot, starts a new lineage and an empty log above
/// the snapshot's commit sequence, and ends and settles every gateway epoch of the database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitReplacement {
    pub database_id: DatabaseId,
    pub epoch: Epoch,
    pub origin: ReplacementOrigin,
    pub snapshot: NewSnapshot,
}
define_metadata_request!(CommitReplacement => (), "commit_replacement", Administrator);
