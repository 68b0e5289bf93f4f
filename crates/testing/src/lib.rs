//! A cluster of metadata and storage nodes inside one process, for tests.
//!
//! It runs the production code on [`MemoryDisk`] and [`MemoryNetwork`], also under a paused clock.

mod synthetic;

use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::config::Settings;
pub use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_metadata::testing::TestCluster as MetadataCluster;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::memory::MemoryNetwork;
use pagelayer_rpc::protocol::metadata::{ClusterStatus, GetStatus};
use pagelayer_storage::{NodeOptions, StorageNode};
use tokio::time::{Instant, sleep};

pub use self::synthetic::{SyntheticDatabase, SyntheticSnapshot};

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// Small enough that tests close, index and delete segments.
const SEGMENT_BYTES: u64 = 1024 * 1024;

/// The name of the storage node with `index`, which is also its address.
pub fn get_storage_name(index: usize) -> String {
    format!("storage-{index}")
}

/// Polls `condition` until it holds, and panics with `description` after two minutes.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        sleep(Duration::from_millis(50)).await;
    }
}

pub struct TestCluster {
    pub network: MemoryNetwork,
    pub metadata: MetadataCluster,
    /// What each storage node starts from. Replace an element while its node is stopped.
    pub storage_disks: Vec<MemoryDisk>,
    storage_nodes: Vec<Option<StorageNode>>,
}

impl TestCluster {
    /// Starts one metadata node and three storage nodes, with the default settings.
    pub async fn start() -> Self {
        Self::start_with(1, 3, Settings::default()).await
    }

    pub async fn start_with(
        metadata_node_count: usize,
        storage_node_count: usize,
        settings: Settings,
    ) -> Self {
        let network = MemoryNetwork::default();
        let mut cluster = Self {
            metadata: MetadataCluster::start(&network, metadata_node_count, settings).await,
            network,
            storage_disks: Vec::new(),
            storage_nodes: Vec::new(),
        };
        for index in 0..storage_node_count {
            cluster.start_storage_node(index).await;
        }
        cluster
    }

    /// A context with an administrator token, whose requests come from `source_address`.
    pub fn create_context(&self, source_address: &str) -> ProcessContext {
        self.metadata.create_context(source_address)
    }

    /// A client that already has the current cluster view.
    pub async fn connect(&self, source_address: &str) -> Cluster {
        let client = Cluster::connect(&self.create_context(source_address));
        let version = self.get_status().await.view.version;
        wait_until("the client has a view", async || {
            client.view().version >= version
        })
        .await;
        client
    }

    pub async fn get_status(&self) -> ClusterStatus {
        self.metadata
            .call(GetStatus)
            .await
            .expect("a metadata leader answers")
    }

    /// Starts a new or stopped node, and returns once it has registered.
    pub async fn start_storage_node(&mut self, index: usize) {
        let node_count = self.storage_disks.len().max(index + 1);
        self.storage_disks
            .resize_with(node_count, MemoryDisk::default);
        self.storage_nodes.resize_with(node_count, || None);
        let name = get_storage_name(index);
        let options = NodeOptions {
            segment_bytes: SEGMENT_BYTES,
            ..NodeOptions::new(&name, &name)
        };
        let disk = Arc::new(self.storage_disks[index].clone());
        let node = pagelayer_storage::start(self.create_context(&name), disk, options).await;
        let node = node.expect("the storage node starts");
        self.network.bind(&name, node.router());
        let boot_id = self.storage_nodes[index].insert(node).boot_id();
        wait_until("the storage node has registered", async || {
            let view = self.get_status().await.view;
            view.storage_nodes
                .values()
                .any(|node| node.boot_id == boot_id)
                && (view.storage_nodes.len() < 3 || !view.placement.is_empty())
        })
        .await;
    }

    /// Cuts a node's power: it may lose the writes that it had not synced.
    pub fn stop_storage_node(&mut self, index: usize) {
        self.network.unbind(&get_storage_name(index));
        self.storage_nodes[index] = None;
        self.storage_disks[index] = self.storage_disks[index].lose_power(index as u64);
    }

    /// Restarts a node on `disk`: an empty one, or an earlier [`MemoryDisk::fork`].
    pub async fn replace_storage_disk(&mut self, index: usize, disk: MemoryDisk) {
        self.stop_storage_node(index);
        self.storage_disks[index] = disk;
        self.start_storage_node(index).await;
    }
}
