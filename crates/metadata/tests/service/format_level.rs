//! The format level (I34). The network makes chosen addresses appear as release 0.3.1.

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::disk::Disk;
use pagelayer_core::{BootId, FormatLevel, NodeId};
use pagelayer_metadata::testing::{MemoryDisk, TestCluster, create_node};
use pagelayer_rpc::Request;
use pagelayer_rpc::memory::MemoryNetwork;
use pagelayer_rpc::protocol::metadata::*;

use crate::fixtures::*;

const RAISE: RaiseFormatLevel = RaiseFormatLevel {
    level: FormatLevel::NEWEST,
};

/// Starts a cluster whose database was created while its members ran release 0.3.1.
async fn start_upgraded_cluster() -> TestCluster {
    let cluster = TestCluster::start(&MemoryNetwork::default(), 3, Settings::default()).await;
    let set_initial_level = |is_initial| {
        for node in &cluster.config.metadata_nodes {
            cluster.network.set_initial_level(&node.address, is_initial);
        }
    };
    set_initial_level(true);
    create_database(&cluster, "freight").await.unwrap();
    set_initial_level(false);
    cluster
}

async fn call_from_old_release<R, T>(cluster: &TestCluster, request: R) -> MetadataResult<T>
where
    R: Request<Response = MetadataResult<T>>,
{
    cluster.network.set_initial_level("client", true);
    let result = cluster.call(request).await;
    cluster.network.set_initial_level("client", false);
    result
}

async fn get_level(cluster: &TestCluster, index: usize) -> FormatLevel {
    let (rpc, address) = (cluster.create_context("a").rpc, create_node(index).address);
    let reply = rpc.call(&address, &GetFormatLevels, Duration::from_secs(1));
    reply.await.unwrap().cluster_level
}

async fn get_leader_level(cluster: &TestCluster) -> FormatLevel {
    get_level(cluster, cluster.find_leader().await).await
}

/// Returns once the leader counts every gateway and storage node as down.
async fn wait_for_silence(cluster: &TestCluster) {
    // The timer of a gateway lease starts when it is first read.
    cluster.call(GetStatus).await.unwrap();
    sleep_seconds(10.0).await;
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: MetadataResult<T>, expected_text: &str) {
    let is_refused =
        matches!(&result, Err(MetadataError::Invalid(text)) if text.contains(expected_text));
    assert!(is_refused, "{result:?}");
}

fn create_registration() -> RegisterStorageNode {
    RegisterStorageNode {
        name: "storage-0".to_owned(),
        address: "storage-0".to_owned(),
        failure_domain: "storage-0".to_owned(),
        boot_id: BootId(0),
    }
}

fn create_heartbeat() -> ReportStorageNode {
    ReportStorageNode {
        node_id: NodeId(1),
        boot_id: BootId(0),
        report: StorageReport::default(),
    }
}

/// Returns the highest version of the records in the file `name`.
fn read_highest_version(disk: &MemoryDisk, name: &str) -> u16 {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    let (mut remaining, mut version) = (bytes.as_slice(), 0);
    while let Some(length) = remaining.first_chunk() {
        version = version.max(u16::from_le_bytes([remaining[20], remaining[21]]));
        remaining = &remaining[20 + u32::from_le_bytes(*length) as usize..];
    }
    version
}

#[tokio::test(start_paused = true)]
async fn new_cluster_has_the_newest_level() {
    let cluster = start_cluster(3, Settings::default()).await;
    assert_eq!(get_leader_level(&cluster).await, FormatLevel::NEWEST);

    let mut cluster = TestCluster::start(&MemoryNetwork::default(), 3, Settings::default()).await;
    cluster.stop_node(0).await;
    let result = call_from_old_release(&cluster, create_registration()).await;
    assert_refused(result, "supports format level 1");
    assert_eq!(get_leader_level(&cluster).await, FormatLevel::NEWEST);
}

#[tokio::test(start_paused = true)]
async fn upgraded_cluster_writes_the_initial_format_until_the_level_rises() {
    let mut cluster = start_upgraded_cluster().await;
    register_storage_node(&cluster, 0).await;
    try_acquire(&cluster, "a", 1).await.unwrap();
    restart_leader(&mut cluster).await;
    wait_for_silence(&cluster).await;
    let leader = cluster.find_leader().await;
    let read_versions = async || {
        let log_version = read_highest_version(&cluster.disks[leader], "raft.log");
        let server = cluster.servers[leader].as_ref().unwrap();
        server.compact_log().await.unwrap();
        sleep_seconds(1.0).await;
        let snapshot_version = read_highest_version(&cluster.disks[leader], "raft.snapshot");
        [log_version, snapshot_version].map(FormatLevel)
    };
    assert_eq!(read_versions().await, [FormatLevel::INITIAL; 2]);
    assert_eq!(cluster.call(RAISE).await, Ok(FormatLevel::NEWEST));
    assert_eq!(read_versions().await, [FormatLevel::NEWEST; 2]);

    // One node installs the snapshot, and another loads it from its disk.
    let follower = (leader + 1) % 3;
    cluster.stop_node(follower).await;
    cluster.disks[follower] = MemoryDisk::default();
    cluster.start_node(follower).await;
    sleep_seconds(5.0).await;
    assert_eq!(get_level(&cluster, follower).await, FormatLevel::NEWEST);
    restart_leader(&mut cluster).await;
    assert_eq!(get_level(&cluster, leader).await, FormatLevel::NEWEST);

    let level = FormatLevel::INITIAL;
    let result = cluster.call(RaiseFormatLevel { level }).await;
    assert_eq!(result, Ok(FormatLevel::NEWEST));
}

#[tokio::test(start_paused = true)]
async fn level_rises_only_if_every_metadata_node_supports_it() {
    let mut cluster = start_upgraded_cluster().await;
    let follower = (cluster.find_leader().await + 1) % 3;
    let name = create_node(follower).name;
    cluster.network.set_initial_level(&name, true);
    assert_refused(cluster.call(RAISE).await, &format!("{name:?} runs"));
    cluster.network.set_initial_level(&name, false);
    cluster.stop_node(follower).await;
    assert_refused(cluster.call(RAISE).await, &format!("{name:?} has not"));
    cluster.start_node(follower).await;
    let level = FormatLevel(FormatLevel::NEWEST.0 + 1);
    assert_refused(cluster.call(RaiseFormatLevel { level }).await, "upgrade it");
    assert_eq!(get_leader_level(&cluster).await, FormatLevel::INITIAL);
    assert_eq!(cluster.call(RAISE).await, Ok(FormatLevel::NEWEST));

    let node = create_node(3);
    cluster.config.metadata_nodes.push(node.clone());
    cluster.network.set_initial_level(&node.address, true);
    cluster.start_node(3).await;
    let (name, address) = (node.name, node.address);
    let result = cluster.call(AddMetadataNode { name, address }).await;
    assert_refused(result, "\"metadata-3\" runs");
}

#[tokio::test(start_paused = true)]
async fn old_gateway_blocks_the_rise_while_it_runs_and_is_refused_afterwards() {
    let cluster = start_upgraded_cluster().await;
    let acquisition = call_from_old_release(&cluster, create_acquisition("old", 1)).await;
    let Ok(Acquisition::Granted(grant)) = acquisition else {
        panic!("{acquisition:?}");
    };
    assert_refused(cluster.call(RAISE).await, "gateway \"old\"");
    wait_for_silence(&cluster).await;
    assert_eq!(cluster.call(RAISE).await, Ok(FormatLevel::NEWEST));

    let renewal = RenewGateway {
        database_id: DATABASE_ID,
        epoch: grant.epoch,
    };
    assert_refused(call_from_old_release(&cluster, renewal).await, "upgrade");
    for (name, request_id) in [("old", 1), ("old", 2), ("standby", 3)] {
        let result = call_from_old_release(&cluster, create_acquisition(name, request_id)).await;
        assert_refused(result, "requires level 2");
    }
    assert!(try_acquire(&cluster, "new", 4).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn old_storage_node_blocks_the_rise_while_it_runs_and_is_refused_afterwards() {
    let cluster = start_upgraded_cluster().await;
    let result = call_from_old_release(&cluster, create_registration()).await;
    assert_eq!(result, Ok(NodeId(1)));
    let result = cluster.call(RAISE).await;
    assert!(matches!(result, Err(MetadataError::Conflict(_))));
    let result = call_from_old_release(&cluster, create_heartbeat()).await;
    assert_eq!(result, Ok(()));
    assert_refused(cluster.call(RAISE).await, "storage node \"storage-0\"");
    wait_for_silence(&cluster).await;
    assert_eq!(cluster.call(RAISE).await, Ok(FormatLevel::NEWEST));

    let result = call_from_old_release(&cluster, create_heartbeat()).await;
    assert!(matches!(result, Err(MetadataError::Conflict(_))));
    let result = call_from_old_release(&cluster, create_registration()).await;
    assert_refused(result, "requires level 2");
    assert_eq!(cluster.call(create_registration()).await, Ok(NodeId(1)));
    assert_eq!(cluster.call(create_heartbeat()).await, Ok(()));
}
