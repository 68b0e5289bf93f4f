//! The binding to openraft: storage, transport, elections and the startup check.

pub mod election;
pub mod log_store;
mod messages;
pub mod network;
mod record_file;
pub mod routes;
pub mod startup_check;
pub mod startup_tokens;
pub mod state_machine;
#[cfg(test)]
mod tests;

use std::time::Duration;

use openraft::alias::{EntryOf, LogIdOf, StoredMembershipOf, VoteOf};
use openraft::{Config, EntryPayload, SnapshotPolicy};
use pagelayer_core::FormatLevel;
use pagelayer_core::config::MetadataNode;
use serde::{Deserialize, Serialize};

use crate::state::{Outcome, Proposal};

const VOTE_TIMEOUT: Duration = Duration::from_secs(3);

openraft::declare_raft_types!(pub Types: D = Proposal, R = Outcome, Node = Member);

pub type Raft = openraft::Raft<Types, state_machine::StateMachine>;
pub type Entry = EntryOf<Types>;
pub type LogId = LogIdOf<Types>;
pub type Vote = VoteOf<Types>;
pub type Membership = openraft::Membership<u64, Member>;
pub type StoredMembership = StoredMembershipOf<Types>;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a follower goes without a heartbeat before it campaigns or votes.
pub const ELECTION_TIMEOUT: Duration = Duration::from_millis(700);
/// The log holds at most about twice this many entries.
const SNAPSHOT_INTERVAL_ENTRIES: u64 = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub address: String,
}

impl From<&MetadataNode> for Member {
    fn from(node: &MetadataNode) -> Self {
        Self {
            name: node.name.clone(),
            address: node.address.clone(),
        }
    }
}

/// The configured address overrides the stored one, so that an operator can move a member.
pub fn resolve_address(config: &pagelayer_core::Config, id: u64, stored_address: &str) -> String {
    let configured = config.metadata_nodes.iter().find(|node| node.id == id);
    configured
        .map_or(stored_address, |node| &node.address)
        .to_owned()
}

/// The level that a node must support to apply `entry`.
fn get_required_level(entry: &Entry) -> FormatLevel {
    match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.command.get_required_level(),
        _ => FormatLevel::INITIAL,
    }
}

pub fn list_members(membership: &Membership) -> Vec<MetadataNode> {
    let nodes = membership.nodes().map(|(id, member)| MetadataNode {
        id: *id,
        name: member.name.clone(),
        address: member.address.clone(),
    });
    nodes.collect()
}

pub fn create_config() -> Config {
    let election_timeout_ms = ELECTION_TIMEOUT.as_millis() as u64;
    Config {
        heartbeat_interval: HEARTBEAT_INTERVAL.as_millis() as u64,
        // `election` starts every campaign, so openraft's ambient randomness has no effect.
        enable_elect: false,
        enable_leader_restore: Some(false),
        enable_pre_vote: Some(true),
        election_timeout_min: election_timeout_ms - 1,
        election_timeout_max: election_timeout_ms,
        // `startup_check` makes this safe.
        allow_log_reversion: Some(true),
        backoff: Some("50ms 100ms ...200ms".to_owned()),
        install_snapshot_timeout: network::SNAPSHOT_TIMEOUT.as_millis() as u64,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_INTERVAL_ENTRIES),
        max_in_snapshot_log_to_keep: SNAPSHOT_INTERVAL_ENTRIES,
        purge_batch_size: SNAPSHOT_INTERVAL_ENTRIES / 4,
        replication_lag_threshold: 100,
        api_channel_size: Some(4096),
        notification_channel_size: Some(4096),
        ..Config::default()
    }
}
