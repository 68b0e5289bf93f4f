//! Reader leases and retention (P4, I9, I11).

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_metadata::testing::TestCluster;
use pagelayer_rpc::protocol::metadata::*;

use crate::fixtures::*;

const SECRET: u64 = 7;

fn create_settings() -> Settings {
    Settings {
        retention: Duration::from_secs(3),
        lease_duration: Duration::from_secs(10),
        ..Settings::default()
    }
}

async fn create_lease(cluster: &TestCluster) -> LeaseId {
    let request = CreateLease {
        database_id: DATABASE_ID,
        holder: "mount".to_owned(),
        peer_address: None,
        pins_latest: true,
        secret: SECRET,
    };
    cluster.call(request).await.unwrap().lease_id
}

fn create_update(lease_id: LeaseId, version: u64, min_pinned_id: u64, ids: &[u64]) -> UpdateLease {
    let pins = LeasePins {
        min_pinned_id: Some(SnapshotId(min_pinned_id)),
        snapshots: ids
            .iter()
            .map(|id| (SnapshotId(*id), Timestamp(0)))
            .collect(),
    };
    UpdateLease {
        lease_id,
        secret: SECRET,
        version,
        pins,
    }
}

#[tokio::test(start_paused = true)]
async fn pins_tags_and_the_floor_retain_snapshots() {
    let (cluster, _) = start_with_snapshots(create_settings(), 6).await;
    let lease_id = create_lease(&cluster).await;
    assert_eq!(create_lease(&cluster).await, lease_id);
    sleep_seconds(1.0).await;
    let tag = TagSnapshot {
        database_id: DATABASE_ID,
        snapshot_id: SnapshotId(1),
        name: "first".to_owned(),
    };
    cluster.call(tag).await.unwrap();
    assert_eq!(
        cluster.call(create_update(lease_id, 2, 5, &[3])).await,
        Ok(vec![])
    );
    let stale_update = cluster.call(create_update(lease_id, 1, 6, &[])).await;
    assert!(matches!(stale_update, Err(MetadataError::Conflict(_))));
    sleep_seconds(4.0).await;
    assert_eq!(list_snapshot_ids(&cluster).await, [1, 3, 5, 6]);
    assert!(matches!(
        find_snapshot(&cluster, "2").await,
        Err(MetadataError::SnapshotGone(_))
    ));
    assert!(matches!(
        find_snapshot(&cluster, "7").await,
        Err(MetadataError::NotFound(_))
    ));
    let unpinned_ids = cluster.call(create_update(lease_id, 3, 6, &[2, 3])).await;
    assert_eq!(unpinned_ids, Ok(vec![SnapshotId(2)]));
    sleep_seconds(8.0).await;
    assert_eq!(list_snapshot_ids(&cluster).await, [1, 6]);
}

/// neon issue 9754: leases must survive the loss of the leader's memory.
#[tokio::test(start_paused = true)]
async fn a_new_leader_restarts_the_timer() {
    let (mut cluster, _) = start_with_snapshots(create_settings(), 3).await;
    let lease_id = create_lease(&cluster).await;
    sleep_seconds(9.0).await;
    restart_leader(&mut cluster).await;
    sleep_seconds(9.0).await;
    assert_eq!(list_snapshot_ids(&cluster).await, [1, 2, 3]);
    let renewal = RenewLease {
        lease_id,
        secret: SECRET,
    };
    assert_eq!(cluster.call(renewal).await, Ok(Duration::from_secs(10)));
}

#[tokio::test(start_paused = true)]
async fn a_revoked_lease_keeps_its_pins_until_it_expires() {
    let (cluster, _) = start_with_snapshots(create_settings(), 3).await;
    let lease_id = create_lease(&cluster).await;
    let ended = Err(MetadataError::LeaseEnded(lease_id));
    assert_eq!(
        cluster
            .call(RenewLease {
                lease_id,
                secret: 0
            })
            .await,
        ended
    );
    assert!(
        cluster
            .call(ReleaseLease {
                lease_id,
                secret: 0
            })
            .await
            .is_err()
    );
    cluster.call(RevokeLease { lease_id }).await.unwrap();
    sleep_seconds(9.9).await;
    assert_eq!(
        cluster
            .call(RenewLease {
                lease_id,
                secret: SECRET
            })
            .await,
        ended
    );
    assert_eq!(list_snapshot_ids(&cluster).await, [1, 2, 3]);
    sleep_seconds(2.0).await;
    assert_eq!(list_snapshot_ids(&cluster).await, [3]);
}

#[tokio::test(start_paused = true)]
async fn peers_are_listed_only_when_they_have_changed() {
    let (cluster, _) = start_with_snapshots(create_settings(), 1).await;
    let add_peer = async |name: &str| {
        let request = CreateLease {
            database_id: DATABASE_ID,
            holder: name.to_owned(),
            peer_address: Some(name.to_owned()),
            pins_latest: true,
            secret: SECRET,
        };
        cluster.call(request).await.unwrap().lease_id
    };
    let list_peers = async |known_version| {
        let request = ListPeers {
            database_id: DATABASE_ID,
            known_version,
        };
        cluster.call(request).await.unwrap()
    };
    let lease_id = add_peer("first").await;
    let version = list_peers(None).await.map(|list| list.version);
    create_lease(&cluster).await;
    assert_eq!(list_peers(version).await, None);
    add_peer("second").await;
    cluster
        .call(ReleaseLease {
            lease_id,
            secret: SECRET,
        })
        .await
        .unwrap();
    assert_eq!(list_peers(version).await.unwrap().addresses, ["second"]);
}

#[tokio::test(start_paused = true)]
async fn lease_updates_do_not_grow_the_raft_files_without_bound() {
    let (cluster, _) = start_with_snapshots(Settings::default(), 1).await;
    let lease_id = create_lease(&cluster).await;
    let mut sizes = Vec::new();
    for first_version in (0..24_000).step_by(500) {
        let updates = (first_version..first_version + 500)
            .map(|version| cluster.call(create_update(lease_id, version, 1, &[])));
        futures::future::join_all(updates).await;
        sleep_seconds(0.2).await;
        sizes.push(
            cluster
                .disks
                .iter()
                .map(|disk| disk.used_bytes())
                .max()
                .unwrap(),
        );
    }
    // Without purging, the second half would reach twice the size of the first.
    let (first_half, second_half) = sizes.split_at(sizes.len() / 2);
    let get_peak = |sizes: &[u64]| *sizes.iter().max().unwrap();
    assert!(
        get_peak(second_half) < get_peak(first_half) * 3 / 2,
        "{sizes:?}"
    );
}
