//! Calls to other storage nodes. A node that fails is skipped for a while, so that it cannot stall
//! work that others can serve.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::NodeId;
use pagelayer_rpc::Request;
use pagelayer_rpc::protocol::metadata::ClusterView;
use parking_lot::Mutex;
use tokio::time::Instant;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A failed node is skipped for this multiple of the time that the call took, and at least
/// [`MIN_SUSPENSION`].
const SUSPENSION_FACTOR: u32 = 2;
const MIN_SUSPENSION: Duration = Duration::from_millis(500);
pub const CONCURRENT_PEER_COUNT: usize = 8;

pub struct Peers {
    pub cluster: Cluster,
    pub local_id: NodeId,
    /// A suspension also ends when the cluster view changes.
    suspensions: Mutex<BTreeMap<NodeId, (u64, Instant)>>,
}

impl Peers {
    pub fn new(cluster: Cluster, local_id: NodeId) -> Arc<Self> {
        Arc::new(Self {
            cluster,
            local_id,
            suspensions: Mutex::default(),
        })
    }

    /// The other nodes that are up.
    pub fn list_others(&self, view: &ClusterView) -> Vec<NodeId> {
        let nodes = view
            .storage_nodes
            .iter()
            .filter(|(id, node)| **id != self.local_id && node.is_up);
        nodes.map(|(id, _)| *id).collect()
    }

    /// Returns `None` if the node is down, suspended or unreachable.
    pub async fn call<R: Request>(&self, node_id: NodeId, request: &R) -> Option<R::Response> {
        let view = self.cluster.view();
        let node = view.storage_nodes.get(&node_id).filter(|node| node.is_up)?;
        let started_at = Instant::now();
        let suspension = self.suspensions.lock().get(&node_id).copied();
        if suspension.is_some_and(|(version, until)| version == view.version && started_at < until)
        {
            return None;
        }
        let result = self.cluster.call_node(node_id, request, CALL_TIMEOUT).await;
        if let Err(error) = &result {
            tracing::debug!(node = node.name, method = R::METHOD, %error, "peer call failed");
            let suspension = MIN_SUSPENSION.max(started_at.elapsed() * SUSPENSION_FACTOR);
            self.suspensions
                .lock()
                .insert(node_id, (view.version, Instant::now() + suspension));
        }
        result.ok()
    }
}
