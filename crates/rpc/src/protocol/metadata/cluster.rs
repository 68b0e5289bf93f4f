//! Nodes, placement, tokens and status.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::config::MetadataNode;
use pagelayer_core::{BootId, DatabaseId, NodeId, PageId, TokenRecord};
use serde::{Deserialize, Serialize};

use super::{GatewayInfo, define_metadata_request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageNodeState {
    Active,
    /// Still serves reads, and has no placement groups.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageNode {
    pub name: String,
    pub address: String,
    pub failure_domain: String,
    pub boot_id: BootId,
    pub state: StorageNodeState,
    /// Whether heartbeats arrive. A hint: it never affects correctness.
    pub is_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterView {
    /// Increases with every change of this view.
    pub version: u64,
    pub metadata_nodes: Vec<MetadataNode>,
    pub storage_nodes: BTreeMap<NodeId, StorageNode>,
    /// The three nodes of each placement group. Empty until three failure domains have registered.
    pub placement: Vec<[NodeId; 3]>,
    pub databases: BTreeMap<String, DatabaseId>,
    /// Every token, the bootstrap tokens included.
    pub tokens: Vec<TokenRecord>,
}

impl ClusterView {
    pub fn get_replicas(&self, page_id: PageId) -> Option<[NodeId; 3]> {
        self.placement
            .get(usize::from(page_id.placement_group().0))
            .copied()
    }
}

/// Returns the view once its version exceeds `known_version`, or `None` after `max_wait`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchCluster {
    pub known_version: Option<u64>,
    pub max_wait: Duration,
}
define_metadata_request!(WatchCluster => Option<ClusterView>, "watch_cluster", Reader);

/// Sent at each start. A known `name` keeps its id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegisterStorageNode {
    pub name: String,
    pub address: String,
    pub failure_domain: String,
    pub boot_id: BootId,
}
define_metadata_request!(RegisterStorageNode => NodeId, "register_storage_node", Administrator, DECLARES_FORMAT_LEVEL);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageReport {
    pub page_count: u64,
    pub used_bytes: u64,
    pub available_bytes: u64,
    /// Live pages and log segments that are assigned to the node and missing from it. `None` before
    /// its first pass.
    pub missing_page_count: Option<u64>,
    /// Pages that the node holds outside its placement groups.
    pub surplus_page_count: u64,
    /// The cluster view that the two counts are based on. 0 withdraws the node's earlier counts.
    pub cluster_version: u64,
}

/// The unit of a storage node's reserved space.
pub const RESERVE_STEP_BYTES: u64 = 16 * 1024 * 1024;
/// More than a page's entry in a layer.
pub const RESERVED_BYTES_PER_PAGE: u64 = 64;

impl StorageReport {
    /// Whether the node has no room for a batch of new pages.
    pub fn is_disk_full(&self) -> bool {
        self.available_bytes < self.page_count * RESERVED_BYTES_PER_PAGE + 3 * RESERVE_STEP_BYTES
    }
}

/// Asks a storage node itself for its boot id, and for what its next heartbeat would report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReport;
crate::define_request!(GetReport => (BootId, StorageReport), "storage.get_report", Reader, Control);

/// The pages that a node is assigned, and of which no member has a valid copy. `missing_page_count`
/// omits them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LostPageCounts {
    pub total_count: u64,
    /// Without the unsettled pages, which may belong to an upload that has failed.
    pub named_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountLostPages;
crate::define_request!(CountLostPages => LostPageCounts, "storage.count_lost_pages", Reader, Control);

/// Sent every 500 ms. The leader keeps it in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportStorageNode {
    pub node_id: NodeId,
    pub boot_id: BootId,
    pub report: StorageReport,
}
define_metadata_request!(ReportStorageNode => (), "report_storage_node", Administrator, DECLARES_FORMAT_LEVEL);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseStatus {
    pub name: String,
    pub latest_snapshot: Option<pagelayer_core::SnapshotRecord>,
    pub retained_snapshot_count: u64,
    pub layer_count: u64,
    pub log_segment_count: u64,
    pub active_gateway: Option<String>,
    /// Every gateway that has recently asked for or renewed the lease.
    pub gateways: Vec<GatewayInfo>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader_name: String,
    /// The metadata nodes that the leader cannot reach.
    pub unreachable_metadata_nodes: Vec<String>,
    pub view: ClusterView,
    pub storage_reports: BTreeMap<NodeId, StorageReport>,
    pub databases: Vec<DatabaseStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;
define_metadata_request!(GetStatus => ClusterStatus, "get_status", Reader);
