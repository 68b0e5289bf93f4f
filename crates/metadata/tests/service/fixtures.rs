//! A cluster with a database, and builders of requests.

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_metadata::testing::TestCluster;
use pagelayer_rpc::memory::MemoryNetwork;
use pagelayer_rpc::protocol::metadata::*;

pub const DATABASE_ID: DatabaseId = DatabaseId(1);

pub async fn start_cluster(member_count: usize, settings: Settings) -> TestCluster {
    let cluster = TestCluster::start(&MemoryNetwork::default(), member_count, settings).await;
    assert_eq!(create_database(&cluster, "freight").await, Ok(DATABASE_ID));
    cluster
}

pub async fn create_database(cluster: &TestCluster, name: &str) -> MetadataResult<DatabaseId> {
    let name = name.to_owned();
    cluster.call(CreateDatabase { name }).await
}

pub async fn list_databases(cluster: &TestCluster) -> MetadataResult<Vec<String>> {
    let status = cluster.call(GetStatus).await?;
    Ok(status.view.databases.into_keys().collect())
}

pub async fn sleep_seconds(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

pub fn create_acquisition(name: &str, request_id: u64) -> AcquireGateway {
    AcquireGateway {
        database_id: DATABASE_ID,
        gateway: GatewayInfo {
            name: name.to_owned(),
            rpc_address: name.to_owned(),
            flight_uri: String::new(),
            http_uri: String::new(),
        },
        request_id,
    }
}

pub async fn try_acquire(
    cluster: &TestCluster,
    name: &str,
    request_id: u64,
) -> Option<GatewayGrant> {
    match cluster
        .call(create_acquisition(name, request_id))
        .await
        .unwrap()
    {
        Acquisition::Granted(grant) => Some(*grant),
        Acquisition::Held { .. } => None,
    }
}

pub fn create_layer(epoch: Epoch, first_id: u64, last_id: u64) -> LayerRef {
    LayerRef {
        root: PageRef::new(
            PageId {
                epoch,
                sequence: last_id,
            },
            &[],
        ),
        first_snapshot_id: SnapshotId(first_id),
        last_snapshot_id: SnapshotId(last_id),
        entry_count: 1,
        ceiling: None,
    }
}

/// Snapshot `id` holds the log up to position `10 * id`.
pub fn create_seal(epoch: Epoch, id: u64) -> CommitSeal {
    let position = CommitSequence(10 * id);
    let record = SnapshotRecord {
        id: SnapshotId(id),
        sealed_at: Timestamp(id as i64),
        commit_sequence: position,
        geometry: Geometry::default(),
        file_sizes: FileSizes::default(),
        digest: TableDigest::default(),
    };
    CommitSeal {
        database_id: DATABASE_ID,
        epoch,
        snapshot: Some(NewSnapshot {
            record,
            layer: create_layer(epoch, id, id),
        }),
        recovery_point: RecoveryPoint {
            file_position: position.next(),
            append_position: position.next(),
            ..RecoveryPoint::default()
        },
        watermark: id + 1,
    }
}

/// Starts a cluster of three whose database has `snapshot_count` snapshots, which may be staged.
pub async fn start_with_snapshots(settings: Settings, snapshot_count: u64) -> (TestCluster, Epoch) {
    let cluster = start_cluster(3, settings).await;
    let epoch = try_acquire(&cluster, "a", 1).await.unwrap().epoch;
    for id in 1..=snapshot_count {
        cluster.call(create_seal(epoch, id)).await.unwrap();
    }
    (cluster, epoch)
}

pub async fn find_snapshot(cluster: &TestCluster, selector: &str) -> MetadataResult<SnapshotView> {
    let request = GetSnapshot {
        database_id: DATABASE_ID,
        selector: selector.parse().unwrap(),
        allow_staged: false,
    };
    cluster.call(request).await
}

pub async fn list_snapshot_ids(cluster: &TestCluster) -> Vec<u64> {
    let listing = cluster
        .call(ListSnapshots {
            database_id: DATABASE_ID,
        })
        .await
        .unwrap();
    listing.snapshots.iter().map(|record| record.id.0).collect()
}

pub async fn register_storage_node(cluster: &TestCluster, index: u64) -> (NodeId, BootId) {
    let name = format!("storage-{index}");
    let request = RegisterStorageNode {
        address: name.clone(),
        failure_domain: name.clone(),
        name,
        boot_id: BootId(index),
    };
    (cluster.call(request).await.unwrap(), BootId(index))
}

pub async fn restart_leader(cluster: &mut TestCluster) {
    let leader = cluster.find_leader().await;
    cluster.stop_node(leader).await;
    cluster.start_node(leader).await;
}
