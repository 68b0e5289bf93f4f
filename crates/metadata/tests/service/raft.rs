//! Elections, restarts, and members with old or empty disks (I8).

use pagelayer_core::config::Settings;
use pagelayer_metadata::testing::{MemoryDisk, TestCluster, create_node};
use pagelayer_rpc::protocol::metadata::*;

use crate::fixtures::*;

fn set_link_blocked(cluster: &TestCluster, first: usize, second: usize, is_blocked: bool) {
    let (first, second) = (create_node(first).address, create_node(second).address);
    cluster.network.set_blocked(&first, &second, is_blocked);
    cluster.network.set_blocked(&second, &first, is_blocked);
}

pub fn set_isolated(cluster: &TestCluster, index: usize, is_isolated: bool) {
    for other_index in 0..cluster.servers.len() {
        set_link_blocked(cluster, index, other_index, is_isolated);
    }
}

fn is_leader(cluster: &TestCluster, index: usize) -> bool {
    (cluster.servers[index].as_ref()).is_some_and(|server| server.is_leader())
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_after_power_loss_keeps_every_commit() {
    for member_count in [1, 3, 5] {
        let mut cluster = start_cluster(member_count, Settings::default()).await;
        for index in 0..member_count {
            cluster.stop_node(index).await;
        }
        for index in 0..member_count {
            cluster.start_node(index).await;
        }
        assert_eq!(list_databases(&cluster).await.unwrap(), ["freight"]);
    }
}

#[tokio::test(start_paused = true)]
async fn each_member_in_turn_returns_with_an_empty_disk() {
    let mut cluster = start_cluster(3, Settings::default()).await;
    for round in 0..9 {
        let index = match round % 3 {
            0 => (cluster.find_leader().await + 1) % 3,
            _ => cluster.find_leader().await,
        };
        cluster.stop_node(index).await;
        if round % 2 == 0 {
            create_database(&cluster, "freight").await.unwrap();
        }
        cluster.disks[index] = MemoryDisk::default();
        cluster.start_node(index).await;
        let name = format!("database{round}");
        create_database(&cluster, &name).await.unwrap();
        if round == 4 {
            for server in cluster.servers.iter().flatten() {
                let _ = server.compact_log().await;
            }
        }
        sleep_seconds(2.0).await;
        assert_eq!(list_databases(&cluster).await.unwrap().len(), round + 2);
    }
}

/// etcd issue 13509: a commit on A and B only, then A loses it, and B is cut off.
#[tokio::test(start_paused = true)]
async fn members_without_a_committed_entry_elect_nobody() {
    for (is_wiped, reaches_b_first) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut cluster = start_cluster(3, Settings::default()).await;
        let b = cluster.find_leader().await;
        let (a, c) = ((b + 1) % 3, (b + 2) % 3);
        sleep_seconds(1.0).await;
        let old_disk = cluster.disks[a].fork();
        set_isolated(&cluster, c, true);
        create_database(&cluster, "committed").await.unwrap();
        cluster.stop_node(a).await;
        cluster.disks[a] = if is_wiped {
            MemoryDisk::default()
        } else {
            old_disk
        };

        set_isolated(&cluster, c, false);
        set_isolated(&cluster, b, true);
        if reaches_b_first {
            // B answers A's query, but as a restarted node it cannot replicate before it is cut off.
            cluster.stop_node(b).await;
            cluster.start_node(b).await;
            set_link_blocked(&cluster, a, b, false);
        }
        cluster.start_node(a).await;
        sleep_seconds(3.0).await;
        set_isolated(&cluster, b, true);
        for _ in 0..100 {
            sleep_seconds(0.1).await;
            assert!(!is_leader(&cluster, a) && !is_leader(&cluster, c));
        }
        set_isolated(&cluster, b, false);
        let names = list_databases(&cluster).await.unwrap();
        assert_eq!(names, ["committed", "freight"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_member_names_the_missing_node_and_the_override() {
    let mut cluster = start_cluster(3, Settings::default()).await;
    sleep_seconds(1.0).await;
    cluster.stop_node(2).await;
    cluster.stop_node(1).await;
    cluster.start_node(1).await;
    let Err(MetadataError::Unavailable(reason)) = list_databases(&cluster).await else {
        panic!("the restarted node joined a quorum without confirmation");
    };
    assert!(
        reason.contains("metadata-2") && reason.contains("--trust-disk"),
        "{reason}"
    );
    cluster.stop_node(1).await;
    cluster.start_node_with(1, true).await;
    assert_eq!(list_databases(&cluster).await.unwrap(), ["freight"]);
}

#[tokio::test(start_paused = true)]
async fn an_isolated_leader_answers_no_read() {
    let cluster = start_cluster(3, Settings::default()).await;
    let old_leader = cluster.find_leader().await;
    set_isolated(&cluster, old_leader, true);
    let rpc = cluster.create_context("client").rpc;
    let timeout = std::time::Duration::from_secs(10);
    let address = create_node(old_leader).address;
    let reply = rpc.call(&address, &GetLiveRoots, timeout).await;
    assert!(reply.unwrap().is_err());
    assert_ne!(cluster.find_leader().await, old_leader);
}

#[tokio::test(start_paused = true)]
async fn five_members_start_without_their_last_leader() {
    let mut cluster = start_cluster(5, Settings::default()).await;
    let leader = cluster.find_leader().await;
    for index in 0..5 {
        cluster.stop_node(index).await;
    }
    for index in (0..5).filter(|index| *index != leader) {
        cluster.start_node(index).await;
    }
    assert_eq!(list_databases(&cluster).await.unwrap(), ["freight"]);
}

/// The leader holds an acknowledgment from A, which A then forgets. B's acknowledgment, which
/// arrives after A has asked B, must not complete a commit that A, C and D then overwrite.
#[tokio::test(start_paused = true)]
async fn a_missing_leader_cannot_count_a_forgotten_acknowledgment() {
    let mut cluster = start_cluster(5, Settings::default()).await;
    let leader = cluster.find_leader().await;
    let [a, b] = [1, 2].map(|offset| (leader + offset) % 5);
    sleep_seconds(1.0).await;
    let old_disk = cluster.disks[a].fork();
    set_isolated(&cluster, leader, true);
    set_link_blocked(&cluster, leader, a, false);
    let rpc = cluster.create_context("client").rpc;
    let write = tokio::spawn(async move {
        let request = CreateDatabase {
            name: "late".to_owned(),
        };
        let timeout = std::time::Duration::from_secs(60);
        rpc.call(&create_node(leader).address, &request, timeout)
            .await
    });
    sleep_seconds(0.05).await;
    set_isolated(&cluster, leader, true);
    cluster.stop_node(a).await;
    cluster.disks[a] = old_disk;
    set_isolated(&cluster, b, true);
    set_link_blocked(&cluster, a, b, false);
    cluster.start_node(a).await;
    let rpc = cluster.create_context("client").rpc;
    let (address, timeout) = (create_node(a).address, std::time::Duration::from_secs(1));
    while let Ok(Err(MetadataError::Unavailable(_))) = rpc.call(&address, &GetStatus, timeout).await
    {
        sleep_seconds(0.005).await;
    }
    set_link_blocked(&cluster, a, b, true);
    set_link_blocked(&cluster, leader, b, false);
    let is_acknowledged = matches!(write.await.unwrap(), Ok(Ok(_)));
    cluster.stop_node(leader).await;
    let names = list_databases(&cluster).await.unwrap();
    assert_eq!(names.contains(&"late".to_owned()), is_acknowledged);
}
