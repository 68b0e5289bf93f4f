//! Chooses the replicas of a log segment. The choice affects availability, never correctness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{BootId, NodeId};
use pagelayer_rpc::protocol::metadata::{ClusterView, StorageNodeState};
use tokio::time::Instant;

/// A node that fails is avoided for this long, and for twice as long after each further failure.
const MIN_PENALTY: Duration = Duration::from_secs(1);
const MAX_PENALTY: Duration = Duration::from_secs(16);

/// One run of a storage node.
pub(super) type ReplicaId = (NodeId, BootId);

struct Penalty {
    boot_id: BootId,
    duration: Duration,
    ends_at: Instant,
    has_restarted: bool,
}

pub(super) struct ReplicaSelector {
    view: Arc<ClusterView>,
    penalties: BTreeMap<NodeId, Penalty>,
    /// Spreads the logs of different writers over the nodes.
    seed: u64,
}

impl ReplicaSelector {
    pub fn new(seed: u64) -> Self {
        Self {
            view: Arc::default(),
            penalties: BTreeMap::new(),
            seed,
        }
    }

    pub fn set_view(&mut self, view: Arc<ClusterView>) {
        self.view = view;
    }

    pub fn report_failure(&mut self, (node_id, boot_id): ReplicaId, now: Instant) {
        let duration = match self.penalties.get(&node_id) {
            Some(penalty) if penalty.boot_id != boot_id => MIN_PENALTY,
            Some(penalty) if penalty.has_restarted || now < penalty.ends_at => return,
            Some(penalty) if now < penalty.ends_at + MAX_PENALTY => {
                MAX_PENALTY.min(penalty.duration * 2)
            }
            _ => MIN_PENALTY,
        };
        let penalty = Penalty {
            boot_id,
            duration,
            ends_at: now + duration,
            has_restarted: false,
        };
        self.penalties.insert(node_id, penalty);
    }

    /// Excludes the node until the view has its new boot id.
    pub fn report_restart(&mut self, replica_id: ReplicaId, now: Instant) {
        self.report_failure(replica_id, now);
        let penalty = self.penalties.entry(replica_id.0);
        penalty.and_modify(|penalty| penalty.has_restarted = true);
    }

    /// Returns the best replicas in distinct failure domains, sorted, preferring `current` ones:
    /// three healthy nodes, or else two, or else the three that are most likely to answer.
    /// Returns `None` if fewer than two nodes can accept appends.
    pub fn select_replicas(&self, current: &[ReplicaId], now: Instant) -> Option<Vec<ReplicaId>> {
        let mut candidates = Vec::new();
        for (node_id, node) in &self.view.storage_nodes {
            let penalty = self.penalties.get(node_id);
            let penalty = penalty.filter(|penalty| penalty.boot_id == node.boot_id);
            if penalty.is_some_and(|penalty| penalty.has_restarted) {
                continue;
            }
            let is_unhealthy = !node.is_up
                || node.state != StorageNodeState::Active
                || penalty.is_some_and(|penalty| now < penalty.ends_at);
            let replica_id = (*node_id, node.boot_id);
            let is_new = !current.contains(&replica_id);
            let order = (u64::from(node_id.0) ^ self.seed).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let rank = (is_unhealthy, !node.is_up, is_new, order);
            candidates.push((rank, replica_id, &node.failure_domain));
        }
        candidates.sort();
        let mut failure_domains = BTreeSet::new();
        candidates.retain(|(_, _, failure_domain)| failure_domains.insert(*failure_domain));
        let healthy_count = candidates.partition_point(|((is_unhealthy, ..), ..)| !is_unhealthy);
        candidates.truncate(if healthy_count == 2 { 2 } else { 3 });
        let mut replicas: Vec<_> = candidates.into_iter().map(|(_, id, _)| id).collect();
        replicas.sort();
        (replicas.len() >= 2).then_some(replicas)
    }
}
