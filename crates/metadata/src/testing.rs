//! A metadata cluster inside one process, for tests.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::config::{CONFIG_FORMAT_VERSION, MetadataNode, Settings};
pub use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_core::{Config, Environment, Platform, Role, Timestamp, Token, TokenRecord};
use pagelayer_rpc::memory::MemoryNetwork;
use pagelayer_rpc::protocol::metadata::{GetStatus, MetadataError, MetadataResult};
use pagelayer_rpc::{ProcessContext, Request};
use tokio::time::{Instant, sleep};

use crate::MetadataServer;
use crate::server::start_node;

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The node with `index`. Its name is also its address.
pub fn create_node(index: usize) -> MetadataNode {
    MetadataNode {
        id: index as u64 + 1,
        name: format!("metadata-{index}"),
        address: format!("metadata-{index}"),
    }
}

/// A configuration with an administrator token and `member_count` nodes from [`create_node`].
pub fn create_config(member_count: usize, settings: Settings) -> Config {
    let token = Token::from_secret("test-administrator");
    Config {
        format_version: CONFIG_FORMAT_VERSION,
        cluster_id: "test-cluster".to_owned(),
        database: "freight".to_owned(),
        bootstrap_tokens: vec![TokenRecord::new("servers", Role::Administrator, &token)],
        token,
        metadata_nodes: (0..member_count).map(create_node).collect(),
        settings,
        tls: None,
    }
}

pub struct TestCluster {
    pub config: Config,
    pub network: MemoryNetwork,
    /// For the nodes and contexts that are created from now on.
    pub environment: Environment,
    /// What each node starts from. Replace an element while its node is stopped.
    pub disks: Vec<MemoryDisk>,
    pub servers: Vec<Option<MetadataServer>>,
}

impl TestCluster {
    /// Returns once a leader answers.
    pub async fn start(network: &MemoryNetwork, member_count: usize, settings: Settings) -> Self {
        let mut cluster = Self {
            config: create_config(member_count, settings),
            network: network.clone(),
            environment: Environment::system(),
            disks: Vec::new(),
            servers: Vec::new(),
        };
        for index in 0..member_count {
            cluster.start_node(index).await;
        }
        cluster.call(GetStatus).await.expect("a leader is elected");
        cluster
    }

    /// A context whose requests come from `source_address`.
    pub fn create_context(&self, source_address: &str) -> ProcessContext {
        let rpc = (self.network).create_client(source_address, &self.config.token);
        ProcessContext::new(self.config.clone(), self.environment.clone(), rpc)
    }

    pub async fn start_node(&mut self, index: usize) {
        self.start_node_with(index, false).await;
    }

    pub async fn start_node_with(&mut self, index: usize, trusts_disk: bool) {
        let node_count = self.disks.len().max(index + 1);
        self.disks.resize_with(node_count, MemoryDisk::default);
        self.servers.resize_with(node_count, || None);
        let node = create_node(index);
        let context = self.create_context(&node.address);
        let disk = Arc::new(self.disks[index].clone());
        let server = start_node(context, &node.name, disk, trusts_disk).await;
        let server = server.expect("the node starts");
        self.network.bind(&node.address, server.router());
        self.servers[index] = Some(server);
    }

    /// Stops a node, which loses the writes that it had not synced.
    pub async fn stop_node(&mut self, index: usize) {
        self.network.unbind(&create_node(index).address);
        self.disks[index] = self.disks[index].lose_power(index as u64);
        if let Some(server) = self.servers[index].take() {
            server.stop().await;
        }
    }

    /// Returns the index of the node that answers as the leader.
    pub async fn find_leader(&self) -> usize {
        let status = self.call(GetStatus).await.expect("a leader is elected");
        (0..self.servers.len())
            .find(|index| create_node(*index).name == status.leader_name)
            .expect("the leader is a member")
    }

    /// Sends `request` to each node in turn until a leader answers, for at most 30 s.
    pub async fn call<R, T>(&self, request: R) -> MetadataResult<T>
    where
        R: Request<Response = MetadataResult<T>>,
    {
        let rpc = self.network.create_client("client", &self.config.token);
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut last_reason = "no leader".to_owned();
        while Instant::now() < deadline {
            for index in 0..self.servers.len() {
                let address = create_node(index).address;
                match rpc.call(&address, &request, CALL_TIMEOUT).await {
                    Ok(Err(MetadataError::Unavailable(reason))) => last_reason = reason,
                    Err(_) | Ok(Err(MetadataError::NotLeader { .. })) => {}
                    Ok(result) => return result,
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
        Err(MetadataError::Unavailable(last_reason))
    }
}

/// The system's platform, except that boot time follows tokio's paused clock.
struct PausedPlatform(Instant);

impl Platform for PausedPlatform {
    fn wall_time(&self) -> Timestamp {
        Environment::system().wall_time()
    }

    fn boot_time(&self) -> Duration {
        self.0.elapsed()
    }

    fn random_u64(&self) -> u64 {
        Environment::system().random_u64()
    }

    fn is_single_threaded(&self) -> bool {
        true
    }

    fn enter_crash_point(&self, _name: &'static str) -> Option<Duration> {
        None
    }
}

pub fn create_paused_environment() -> Environment {
    Environment::new(Arc::new(PausedPlatform(Instant::now())))
}
