//! Runs each database's compaction on one of the nodes that are up.
//!
//! Two nodes may briefly both compact a database. The commit is a compare-and-set, so that only
//! wastes work.

use std::collections::{BTreeMap, BTreeSet};

use pagelayer_client::{Cluster, compact_database, is_compaction_due};
use pagelayer_core::{DatabaseId, NodeId};
use pagelayer_rpc::protocol::metadata::{ClusterView, StorageNodeState};
use tokio_util::task::AbortOnDropHandle;

use super::{RootsReceiver, wait_for_roots};

pub async fn run_compaction(cluster: Cluster, node_id: NodeId, mut receiver: RootsReceiver) {
    let mut tasks = BTreeMap::new();
    while let Some(roots) = wait_for_roots(&mut receiver).await {
        let view = cluster.view();
        // Unlike the roots, the view omits the dropped databases that still have leases.
        let owned_ids: BTreeSet<_> = (view.databases.values().copied())
            .filter(|id| select_compactor(&view, *id) == Some(node_id))
            .collect();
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

fn select_compactor(view: &ClusterView, database_id: DatabaseId) -> Option<NodeId> {
    let nodes = view.storage_nodes.iter();
    let candidates: Vec<_> = nodes
        .filter(|(_, node)| node.is_up && node.state == StorageNodeState::Active)
        .collect();
    let index = (database_id.0 as usize).checked_rem(candidates.len())?;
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
