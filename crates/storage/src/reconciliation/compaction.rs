//! Runs each database's compaction on one of the nodes that are up.
//!
//! The next node also compacts while a merge is overdue, because a node that is up may be unable to
//! reach the others. Two nodes may then both compact a database. The commit is a compare-and-set, so that only
//! wastes work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagelayer_client::{Cluster, compact_database, is_compaction_due, is_merge_due};
use pagelayer_core::{DatabaseId, NodeId};
use pagelayer_rpc::protocol::metadata::{ClusterView, StorageNodeState};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{RootsReceiver, wait_for_roots};

const MERGE_TIMEOUT: Duration = Duration::from_secs(10);
const MERGE_TIMEOUT_PER_ENTRY: Duration = Duration::from_micros(20);

pub async fn run_compaction(cluster: Cluster, node_id: NodeId, mut receiver: RootsReceiver) {
    let mut tasks = BTreeMap::new();
    let mut merge_due_times = BTreeMap::new();
    while let Some(roots) = wait_for_roots(&mut receiver).await {
        let view = cluster.view();
        // Unlike the roots, the view omits the dropped databases that still have leases.
        let [mut owned_ids, standby_ids] = [0, 1].map(|rank| {
            let ids = view.databases.values().copied();
            BTreeSet::from_iter(
                ids.filter(|id| select_compactor(&view, *id, rank) == Some(node_id)),
            )
        });
        let previous_times = std::mem::take(&mut merge_due_times);
        for database in &roots.databases {
            let id = database.database_id;
            if standby_ids.contains(&id) && is_merge_due(database) {
                let due_at = previous_times
                    .get(&id)
                    .copied()
                    .unwrap_or_else(Instant::now);
                merge_due_times.insert(id, due_at);
                let layers = database.manifest.layers.iter();
                let entry_count: u64 = layers.map(|layer| layer.entry_count).sum();
                if due_at.elapsed()
                    > MERGE_TIMEOUT + MERGE_TIMEOUT_PER_ENTRY.mul_f64(entry_count as f64)
                {
                    owned_ids.insert(id);
                }
            }
        }
        tasks.retain(|_, task: &mut AbortOnDropHandle<()>| !task.is_finished());
        for database in &roots.databases {
            let database_id = database.database_id;
            // Each task reads the roots of all databases again, so an idle one must not start any.
            if !owned_ids.contains(&database_id) || !is_compaction_due(&cluster, database) {
                continue;
            }
            tasks.entry(database_id).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(compact_while_due(
                    cluster.clone(),
                    database_id,
                )))
            });
        }
    }
}

fn select_compactor(view: &ClusterView, database_id: DatabaseId, rank: usize) -> Option<NodeId> {
    let nodes = view.storage_nodes.iter();
    let candidates: Vec<_> = nodes
        .filter(|(_, node)| node.is_up && node.state == StorageNodeState::Active)
        .collect();
    let index = (database_id.0 as usize + rank).checked_rem(candidates.len())?;
    Some(*candidates[index].0)
}

async fn compact_while_due(cluster: Cluster, database_id: DatabaseId) {
    loop {
        match compact_database(&cluster, database_id).await {
            Ok(true) => {}
            Ok(false) => return,
            Err(error) => return tracing::warn!(%database_id, %error, "compaction failed"),
        }
    }
}
