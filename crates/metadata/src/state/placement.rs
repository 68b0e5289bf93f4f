//! Plans the assignment of placement groups to storage nodes.
//!
//! Invariants:
//! - One step replaces at most one replica of a group, and only while the replicas that stay hold
//!   all of their pages. So a page is never left only on nodes that readers do not ask. If two
//!   replicas can never catch up, because both are lost or both are full, the third suffices.
//! - No step puts two replicas of a group into one failure domain.

use std::collections::{BTreeMap, BTreeSet};

use pagelayer_core::{NodeId, PLACEMENT_GROUP_COUNT};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeHealth {
    /// Up, and has reported no missing page under the current placement.
    CaughtUp,
    Repairing,
    /// Up, lacks pages, and has no space for them.
    Full,
    /// Expected to return, so it keeps its groups.
    Down,
    /// Down for longer than `rereplication_delay`, or down and draining.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlacementNode {
    pub failure_domain: String,
    pub health: NodeHealth,
    pub is_draining: bool,
}

impl PlacementNode {
    fn accepts_groups(&self) -> bool {
        !self.is_draining && matches!(self.health, NodeHealth::CaughtUp | NodeHealth::Repairing)
    }
}

pub type PlacementNodes = BTreeMap<NodeId, PlacementNode>;

/// Returns a balanced placement for a cluster without pages, or `None` with fewer than three
/// failure domains.
pub fn plan_initial_placement(nodes: &PlacementNodes) -> Option<Vec<[NodeId; 3]>> {
    let mut planner = Planner::new(nodes, &[]);
    (0..PLACEMENT_GROUP_COUNT)
        .map(|group_index| {
            let mut group = [NodeId::default(); 3];
            for slot in 0..3 {
                group[slot] = planner.find_target(group_index, &group[..slot])?;
                *planner.loads.entry(group[slot]).or_default() += 1;
            }
            group.rotate_left(group_index % 3);
            Some(group)
        })
        .collect()
}

/// Returns the next step from `placement` toward a balanced one, or `None` if no move is both
/// useful and safe.
pub fn plan_next_placement(
    nodes: &PlacementNodes,
    placement: &[[NodeId; 3]],
) -> Option<Vec<[NodeId; 3]>> {
    let mut planner = Planner::new(nodes, placement);
    let mut next_placement = placement.to_vec();
    // The first pass only evacuates. Then the largest load differences go first, which avoids
    // moving groups between nodes that later moves would have balanced anyway.
    let spread = planner.get_load_spread();
    let thresholds = std::iter::successors(Some(spread), |threshold| Some(threshold * 3 / 4));
    let thresholds = thresholds.take_while(|threshold| *threshold >= 2);
    for min_difference in std::iter::once(usize::MAX).chain(thresholds) {
        // The odd stride spreads the moves, so that consecutive pages still cover all nodes.
        for group_index in (0..placement.len()).map(|index| index * 633 % placement.len()) {
            if next_placement[group_index] == placement[group_index] {
                planner.move_replica(
                    group_index,
                    &mut next_placement[group_index],
                    min_difference,
                );
            }
        }
    }
    (next_placement != placement).then_some(next_placement)
}

struct Planner<'a> {
    nodes: &'a PlacementNodes,
    /// The number of groups of each node.
    loads: BTreeMap<NodeId, usize>,
}

impl<'a> Planner<'a> {
    fn new(nodes: &'a PlacementNodes, placement: &[[NodeId; 3]]) -> Self {
        let mut loads: BTreeMap<_, _> = nodes.keys().map(|node_id| (*node_id, 0)).collect();
        for node_id in placement.iter().flatten() {
            *loads.entry(*node_id).or_default() += 1;
        }
        Self { nodes, loads }
    }

    fn get_load_spread(&self) -> usize {
        let loads: BTreeSet<_> = self.loads.values().collect();
        (loads.last().zip(loads.first())).map_or(0, |(max, min)| *max - *min)
    }

    /// The least loaded node outside the failure domains of `other_replicas`.
    fn find_target(&self, group_index: usize, other_replicas: &[NodeId]) -> Option<NodeId> {
        let used_domains: Vec<_> = (other_replicas.iter())
            .map(|node_id| &self.nodes[node_id].failure_domain)
            .collect();
        let candidates = self.nodes.iter().zip(self.loads.values());
        candidates
            .filter(|((_, node), _)| {
                node.accepts_groups() && !used_domains.contains(&&node.failure_domain)
            })
            // The hash varies each node's peers, so that all nodes share the repair of one.
            .min_by_key(|((node_id, _), load)| {
                let key = (group_index as u64) << 32 | u64::from(node_id.0);
                let hash = key.wrapping_mul(0x9E37_79B9_7F4A_7C15);
                (
                    **load,
                    (hash ^ hash >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93),
                )
            })
            .map(|((node_id, _), _)| *node_id)
    }

    /// Replaces a replica that must leave `group`, or else one whose node has at least
    /// `min_difference` groups more than the replacement.
    fn move_replica(&mut self, group_index: usize, group: &mut [NodeId; 3], min_difference: usize) {
        let mut slots = [0, 1, 2];
        slots.sort_by_key(|slot| std::cmp::Reverse(self.loads[&group[*slot]]));
        for slot in slots {
            let source_id = group[slot];
            let other_ids = [group[(slot + 1) % 3], group[(slot + 2) % 3]];
            let source = &self.nodes[&source_id];
            let others = other_ids.map(|node_id| &self.nodes[&node_id]);
            let is_safe = match others.map(|node| node.health) {
                [NodeHealth::CaughtUp, NodeHealth::CaughtUp] => true,
                [NodeHealth::CaughtUp, NodeHealth::Lost]
                | [NodeHealth::Lost, NodeHealth::CaughtUp] => source.health == NodeHealth::Lost,
                // The source keeps its pages until the three assigned nodes have confirmed them.
                [NodeHealth::CaughtUp, NodeHealth::Full]
                | [NodeHealth::Full, NodeHealth::CaughtUp] => source.health == NodeHealth::Full,
                _ => false,
            };
            let must_leave = source.is_draining
                || source.health == NodeHealth::Lost
                // A write needs two replicas with space.
                || others.iter().any(|other| [source.health, other.health] == [NodeHealth::Full; 2])
                || (others.iter()).any(|other| other.failure_domain == source.failure_domain);
            let may_leave = min_difference != usize::MAX && source.health != NodeHealth::Down;
            if is_safe
                && (must_leave || may_leave)
                && let Some(target_id) = self.find_target(group_index, &other_ids)
                && (must_leave || self.loads[&source_id] >= self.loads[&target_id] + min_difference)
            {
                *self.loads.entry(source_id).or_default() -= 1;
                *self.loads.entry(target_id).or_default() += 1;
                group[slot] = target_id;
                return;
            }
        }
    }
}
