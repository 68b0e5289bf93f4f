//! Dropping a database (P4, P5, I20).

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_metadata::testing::TestCluster;
use pagelayer_rpc::protocol::metadata::*;

use crate::fixtures::*;

const SECRET: u64 = 7;

fn create_clone(request_id: u64) -> CloneDatabase {
    CloneDatabase {
        source_database_id: DATABASE_ID,
        snapshot_id: SnapshotId(2),
        name: "staging".to_owned(),
        request_id,
    }
}

async fn list_root_ids(cluster: &TestCluster) -> Vec<DatabaseId> {
    let databases = cluster.call(GetLiveRoots).await.unwrap().databases;
    databases.iter().map(|roots| roots.database_id).collect()
}

#[tokio::test(start_paused = true)]
async fn dropped_database_keeps_its_snapshots_until_its_leases_expire() {
    let settings = Settings {
        lease_duration: Duration::from_secs(10),
        ..Settings::default()
    };
    let (mut cluster, _) = start_with_snapshots(settings, 3).await;
    sleep_seconds(2.0).await;
    let database_id = cluster.call(create_clone(1)).await.unwrap();
    let lease = CreateLease {
        database_id,
        holder: "mount".to_owned(),
        peer_address: None,
        pins_latest: true,
        secret: SECRET,
    };
    let lease_id = cluster.call(lease.clone()).await.unwrap().lease_id;
    let acquisition = AcquireGateway {
        database_id,
        ..create_acquisition("b", 1)
    };
    let Ok(Acquisition::Granted(grant)) = cluster.call(acquisition.clone()).await else {
        panic!("the clone has no other gateway");
    };
    let mut seal = create_seal(grant.epoch, 3);
    seal.database_id = database_id;
    cluster.call(seal).await.unwrap();

    for _ in 0..2 {
        cluster.call(DropDatabase { database_id }).await.unwrap();
    }
    assert_eq!(cluster.call(create_clone(1)).await, Ok(database_id));
    assert!(create_database(&cluster, "staging").await.is_err());
    assert_eq!(list_databases(&cluster).await.unwrap(), ["freight"]);
    let mut seal = create_seal(grant.epoch, 4);
    seal.database_id = database_id;
    assert!(cluster.call(seal).await.is_err());
    assert!(cluster.call(acquisition).await.is_err());
    assert!(cluster.call(lease).await.is_err());
    let renewal = cluster
        .call(RenewLease {
            lease_id,
            secret: SECRET,
        })
        .await;
    assert_eq!(renewal, Err(MetadataError::LeaseEnded(lease_id)));

    let pinned = GetSnapshot {
        database_id,
        selector: SnapshotSelector::Id(SnapshotId(2)),
        allow_staged: true,
    };
    sleep_seconds(9.0).await;
    assert_eq!(list_root_ids(&cluster).await, [DATABASE_ID, database_id]);
    assert!(cluster.call(pinned.clone()).await.is_ok());
    sleep_seconds(2.0).await;
    assert_eq!(list_root_ids(&cluster).await, [DATABASE_ID]);
    assert!(cluster.call(pinned).await.is_err());
    let watermarks = cluster.call(GetLiveRoots).await.unwrap().watermarks;
    assert!(!watermarks.contains_key(&grant.epoch));

    restart_leader(&mut cluster).await;
    for (request_id, expected_id) in [(2, 4), (3, 5)] {
        let database_id = cluster.call(create_clone(request_id)).await.unwrap();
        let latest = cluster.call(GetLatest { database_id }).await.unwrap();
        assert_eq!(latest.snapshot_id, Some(SnapshotId(expected_id)));
        cluster.call(DropDatabase { database_id }).await.unwrap();
    }
}
