//! One storage node, driven through its protocol, on a disk that loses power and fails.

mod directory;
mod log;
mod pages;

use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::config::{CONFIG_FORMAT_VERSION, Settings};
use pagelayer_core::disk::Disk;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_core::{Config, Environment, Role, Token, TokenRecord};
use pagelayer_rpc::memory::MemoryNetwork;
use pagelayer_rpc::{ProcessContext, Request, RpcClient};
use pagelayer_storage::{NodeOptions, StorageNode};

const ADDRESS: &str = "storage:1";

struct TestNode {
    node: StorageNode,
    disk: MemoryDisk,
    rpc: RpcClient,
}

impl TestNode {
    async fn open(disk: MemoryDisk) -> Self {
        Self::open_as(disk, "cluster-a", "storage-0").await.unwrap()
    }

    async fn open_as(disk: MemoryDisk, cluster_id: &str, name: &str) -> anyhow::Result<Self> {
        let (network, token) = (MemoryNetwork::default(), Token::generate());
        let rpc = network.create_client("test:1", &token);
        let config = Config {
            format_version: CONFIG_FORMAT_VERSION,
            cluster_id: cluster_id.to_owned(),
            database: "freight".to_owned(),
            bootstrap_tokens: vec![TokenRecord::new("test", Role::Administrator, &token)],
            token,
            metadata_nodes: Vec::new(),
            settings: Settings::default(),
            tls: None,
        };
        let context = ProcessContext::new(config, Environment::system(), rpc.clone());
        let options = NodeOptions {
            segment_bytes: 256 * 1024,
            ..NodeOptions::new(name, ADDRESS)
        };
        let node = pagelayer_storage::open(context, Arc::new(disk.clone()), options).await?;
        network.bind(ADDRESS, node.router());
        Ok(Self { node, disk, rpc })
    }

    async fn call<R: Request>(&self, request: R) -> R::Response {
        self.rpc
            .call(ADDRESS, &request, Duration::from_secs(600))
            .await
            .unwrap()
    }

    async fn restart_after_power_loss(self, seed: u64) -> Self {
        Self::open(self.disk.lose_power(seed)).await
    }

    fn list_files(&self, prefix: &str) -> Vec<String> {
        let mut names = self.disk.list().unwrap();
        names.retain(|name| name.starts_with(prefix));
        names
    }
}
