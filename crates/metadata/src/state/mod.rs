//! The replicated state and its transitions: deterministic, without I/O or clocks.
//!
//! Invariants:
//! - A command that fails leaves the state unchanged.
//! - A duplicate of a command, however late it arrives, never undoes a later command.
//! - Epochs, segment ids, lease ids, node ids and database ids are never reused.
//! - The format level never decreases. At the initial level, release 0.3.1 decodes the state and
//!   every command (I34).

mod cluster;
mod database;
mod gateway;
mod history;
mod leases;
pub mod placement;
mod removal;
#[cfg(test)]
mod tests;
mod uploads;

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::{
    DatabaseId, Epoch, FormatLevel, LeaseId, NodeId, RaftIndex, SegmentId, SnapshotId, Timestamp,
    TokenRecord, encoding,
};
use pagelayer_rpc::protocol::metadata::*;
use serde::{Deserialize, Serialize};

pub use self::cluster::Cluster;
pub use self::database::Database;
pub use self::leases::Lease;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub raft_index: RaftIndex,
    /// Stored as the version of the Raft snapshot.
    #[serde(skip)]
    pub format_level: FormatLevel,
    pub cluster: Cluster,
    /// Includes the dropped databases, which `list_databases` and `get_database` omit.
    pub databases: BTreeMap<DatabaseId, Database>,
    pub leases: BTreeMap<LeaseId, Lease>,
    /// The unsettled uploader epochs, each with its timeout.
    pub uploads: BTreeMap<Epoch, Duration>,
    /// The longest `valid_for` that any leader may have promised.
    pub max_promised_delay: Duration,
    last_epoch: Epoch,
    last_segment_id: SegmentId,
    last_lease_id: LeaseId,
    last_database_id: DatabaseId,
}

/// The payload of a Raft entry: a command, and the inputs that only the leader can draw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The Raft term whose timers the command is based on. In any other term it is refused.
    pub term: Option<u64>,
    pub time: Timestamp,
    pub random: u64,
    pub command: Command,
}

/// The variant order is part of the stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    RegisterStorageNode(RegisterStorageNode),
    SetStorageNodeUp {
        node_id: NodeId,
        is_up: bool,
    },
    SetPlacement {
        cluster_version: u64,
        /// Whether the placement was planned for a cluster without pages.
        assumes_no_pages: bool,
        placement: Vec<[NodeId; 3]>,
    },
    DrainStorageNode(DrainStorageNode),
    RemoveStorageNode(NodeId),
    AddBootstrapTokens(Vec<TokenRecord>),
    CreateToken(CreateToken),
    RevokeToken(RevokeToken),
    CreateDatabase(CreateDatabase),
    CloneDatabase(CloneDatabase),
    AcquireGateway {
        request: AcquireGateway,
        /// The epoch that the leader found expired or replaceable.
        replaced_epoch: Option<Epoch>,
        lease_duration: Duration,
    },
    ReleaseGateway(ReleaseGateway),
    StartLogSegment(StartLogSegment),
    CommitSeal(Box<CommitSeal>),
    CommitReplacement(Box<CommitReplacement>),
    PublishSnapshots {
        database_id: DatabaseId,
        last_snapshot_id: SnapshotId,
    },
    SetMaxPromisedDelay(Duration),
    DeleteSnapshots {
        database_id: DatabaseId,
        snapshot_ids: Vec<SnapshotId>,
    },
    TagSnapshot(TagSnapshot),
    UntagSnapshot(UntagSnapshot),
    BeginUpload(BeginUpload),
    EndUploads(Vec<Epoch>),
    CommitCompaction(CommitCompaction),
    CreateLease {
        request: CreateLease,
        duration: Duration,
    },
    UpdateLease(UpdateLease),
    ReleaseLease(ReleaseLease),
    RevokeLease(RevokeLease),
    ExpireLeases(Vec<LeaseId>),
    CloseLogSegment(CloseLogSegment),
    MoveLogReplica(MoveLogReplica),
    DropDatabase(DropDatabase),
    RaiseFormatLevel(FormatLevel),
    /// A command whose sender was checked against this level. At any other level it is refused.
    AtFormatLevel(FormatLevel, Box<Command>),
}

impl Command {
    /// Wraps a registration or an acquisition whose sender supports `level`, the cluster's.
    pub fn bind_to_level(self, level: FormatLevel) -> Self {
        match level {
            FormatLevel::INITIAL => self,
            _ => Self::AtFormatLevel(level, Box::new(self)),
        }
    }

    /// The level that a metadata node must support to apply the command.
    pub fn get_required_level(&self) -> FormatLevel {
        match self {
            Self::RaiseFormatLevel(level) | Self::AtFormatLevel(level, _) => *level,
            _ => FormatLevel::INITIAL,
        }
    }
}

/// The encoded result of a command. Its type depends on the command.
pub type Outcome = MetadataResult<Vec<u8>>;

impl State {
    /// Applies `proposal`, which the leader of `entry_term` appended to the Raft log.
    pub fn apply(&mut self, entry_term: u64, proposal: Proposal) -> Outcome {
        if proposal.term.is_some_and(|term| term != entry_term) {
            return Err(MetadataError::NotLeader {
                leader_address: None,
            });
        }
        let is_bound_to_level = matches!(
            proposal.command,
            Command::RegisterStorageNode(_)
                | Command::AcquireGateway { .. }
                | Command::AtFormatLevel(..)
        );
        if is_bound_to_level && proposal.command.get_required_level() != self.format_level {
            return Err(MetadataError::Unavailable(format!(
                "the format level has changed to {} during the request",
                self.format_level
            )));
        }
        self.apply_command(proposal)
    }

    fn apply_command(&mut self, proposal: Proposal) -> Outcome {
        fn encode<T: Serialize>(result: MetadataResult<T>) -> Outcome {
            result.map(|value| encoding::encode(&value))
        }
        // Random, because an imported file holds the lineages of other clusters.
        let lineage = proposal.random >> 1;
        match proposal.command {
            Command::RaiseFormatLevel(level) => {
                self.format_level = self.format_level.max(level);
                encode(Ok(self.format_level))
            }
            Command::AtFormatLevel(_, command) => self.apply_command(Proposal {
                command: *command,
                ..proposal
            }),
            Command::RegisterStorageNode(request) => encode(self.cluster.register_node(request)),
            Command::SetStorageNodeUp { node_id, is_up } => {
                encode(self.cluster.set_node_up(node_id, is_up))
            }
            Command::SetPlacement {
                cluster_version,
                assumes_no_pages,
                placement,
            } => encode(self.set_placement(cluster_version, assumes_no_pages, placement)),
            Command::DrainStorageNode(request) => encode(self.cluster.drain_node(&request)),
            Command::RemoveStorageNode(node_id) => encode(self.remove_storage_node(node_id)),
            Command::AddBootstrapTokens(records) => {
                self.cluster.add_bootstrap_tokens(records);
                encode(Ok(()))
            }
            Command::CreateToken(request) => encode(self.cluster.create_token(request.record)),
            Command::RevokeToken(request) => encode(self.cluster.revoke_token(&request.name)),
            Command::CreateDatabase(request) => encode(self.create_database(request, lineage)),
            Command::CloneDatabase(request) => encode(self.clone_database(request, lineage)),
            Command::DropDatabase(request) => encode(self.drop_database(request.database_id)),
            Command::AcquireGateway {
                request,
                replaced_epoch,
                lease_duration,
            } => encode(self.acquire_gateway(request, replaced_epoch, lease_duration)),
            Command::ReleaseGateway(request) => encode(self.release_gateway(&request)),
            Command::StartLogSegment(request) => encode(self.start_log_segment(request)),
            Command::CloseLogSegment(request) => encode(self.close_log_segment(&request)),
            Command::MoveLogReplica(request) => encode(self.move_log_replica(&request)),
            Command::CommitSeal(request) => encode(self.commit_seal(*request)),
            Command::CommitReplacement(request) => {
                encode(self.commit_replacement(*request, lineage))
            }
            Command::PublishSnapshots {
                database_id,
                last_snapshot_id,
            } => encode(
                self.get_database_mut(database_id)
                    .map(|database| database.publish_snapshots(last_snapshot_id)),
            ),
            Command::SetMaxPromisedDelay(delay) => {
                self.max_promised_delay = delay;
                encode(Ok(()))
            }
            Command::DeleteSnapshots {
                database_id,
                snapshot_ids,
            } => encode(self.delete_snapshots(database_id, snapshot_ids)),
            Command::TagSnapshot(request) => encode(
                self.get_database_mut(request.database_id)
                    .and_then(|database| database.add_tag(request.name, request.snapshot_id)),
            ),
            Command::UntagSnapshot(request) => encode(
                self.get_database_mut(request.database_id)
                    .map(|database| database.remove_tag(&request.name)),
            ),
            Command::BeginUpload(request) => encode(self.begin_upload(&request)),
            Command::EndUploads(epochs) => {
                self.uploads.retain(|epoch, _| !epochs.contains(epoch));
                encode(Ok(()))
            }
            Command::CommitCompaction(request) => encode(self.commit_compaction(&request)),
            Command::CreateLease { request, duration } => {
                encode(self.create_lease(request, duration, proposal.time))
            }
            Command::UpdateLease(request) => encode(self.update_lease(request)),
            Command::ReleaseLease(request) => encode(self.release_lease(&request)),
            Command::RevokeLease(request) => encode(self.revoke_lease(request.lease_id)),
            Command::ExpireLeases(lease_ids) => {
                for lease_id in lease_ids {
                    self.remove_lease(lease_id);
                }
                encode(Ok(()))
            }
        }
    }

    /// Whether the cluster has never had a storage node or a database.
    pub fn is_new(&self) -> bool {
        self.cluster.last_node_id == NodeId(0) && self.last_database_id == DatabaseId(0)
    }

    /// Whether any uploader can have written a page.
    pub fn may_have_pages(&self) -> bool {
        self.last_epoch > Epoch(0)
    }
}

impl std::fmt::Display for Proposal {
    /// Omits the command, which may hold a lease secret.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "proposal of {}", self.time)
    }
}

/// Refuses one more element in a collection that already has `count` elements.
fn check_capacity(kind: &str, count: usize, max_count: usize) -> MetadataResult<()> {
    if count < max_count {
        return Ok(());
    }
    Err(MetadataError::Invalid(format!(
        "the number of {kind} has reached its limit of {max_count}"
    )))
}
