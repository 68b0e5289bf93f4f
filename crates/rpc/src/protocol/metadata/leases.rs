//! Reader leases. One lease holds all pins of one holder in one database.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::{DatabaseId, LeaseId, SnapshotId, Timestamp};
use serde::{Deserialize, Serialize};

use super::define_metadata_request;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasePins {
    /// Pins every retained snapshot from this id on, future ones included.
    pub min_pinned_id: Option<SnapshotId>,
    /// Single snapshots, each with the time since which it has been open.
    pub snapshots: BTreeMap<SnapshotId, Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseGrant {
    pub lease_id: LeaseId,
    /// The lease lasts at least this long after the caller sent the request.
    pub duration: Duration,
    pub min_pinned_id: Option<SnapshotId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateLease {
    pub database_id: DatabaseId,
    /// A mount's name, or a command and its host.
    pub holder: String,
    /// Where the holder serves cached pages to other mounts.
    pub peer_address: Option<String>,
    /// Whether `min_pinned_id` starts at the latest snapshot (at 1 if there is none).
    pub pins_latest: bool,
    /// Random; it makes a retry recognizable, and authorizes later requests on the lease.
    pub secret: u64,
}
define_metadata_request!(CreateLease => LeaseGrant, "create_lease", Reader);

/// Restarts the lease's timer, without a Raft write. Returns the lease duration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLease {
    pub lease_id: LeaseId,
    pub secret: u64,
}
define_metadata_request!(RenewLease => Duration, "renew_lease", Reader);

/// Overrides the `peer_address` of a lease that another process has taken over. The leader keeps it
/// in memory, so the holder repeats the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPeerAddress {
    pub lease_id: LeaseId,
    pub secret: u64,
    pub peer_address: Option<String>,
}
define_metadata_request!(SetPeerAddress => (), "set_peer_address", Reader);

/// Returns the duration of a new lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLeaseDuration;
define_metadata_request!(GetLeaseDuration => Duration, "get_lease_duration", Reader);

/// Replaces the pins. Fails with `Conflict` if a higher `version` was applied; the minimum never
/// decreases. Returns the listed snapshots that are gone or unpublished, and so not pinned (I9).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateLease {
    pub lease_id: LeaseId,
    pub secret: u64,
    pub version: u64,
    pub pins: LeasePins,
}
define_metadata_request!(UpdateLease => Vec<SnapshotId>, "update_lease", Reader);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseLease {
    pub lease_id: LeaseId,
    pub secret: u64,
}
define_metadata_request!(ReleaseLease => (), "release_lease", Reader);

/// Refuses the lease's renewals. Its pins go when it expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeLease {
    pub lease_id: LeaseId,
}
define_metadata_request!(RevokeLease => (), "revoke_lease", Administrator);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseInfo {
    pub lease_id: LeaseId,
    pub holder: String,
    pub peer_address: Option<String>,
    pub created_at: Timestamp,
    pub pins: LeasePins,
    pub is_revoked: bool,
    pub expires_in: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLeases {
    pub database_id: DatabaseId,
}
define_metadata_request!(ListLeases => Vec<LeaseInfo>, "list_leases", Reader);

/// Identifies a set of leases: a checksum of their ids and addresses, and their count.
pub type PeerListVersion = (LeaseId, u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerList {
    pub version: PeerListVersion,
    pub addresses: Vec<String>,
}

/// Lists the peer addresses of the leases of the caller's token, or returns `None` if they are still
/// those of `known_version`. The answer may be stale, and a new leader omits a lease until its renewal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPeers {
    pub database_id: DatabaseId,
    pub known_version: Option<PeerListVersion>,
}
define_metadata_request!(ListPeers => Option<PeerList>, "list_peers", Reader);
