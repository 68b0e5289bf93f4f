//! Publication, tags and clones (P3, I12).

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_metadata::testing::{create_node, create_paused_environment};
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use crate::fixtures::*;

#[tokio::test(start_paused = true)]
async fn an_unpublished_snapshot_is_visible_only_to_watchers() {
    let (cluster, _) = start_with_snapshots(Settings::default(), 1).await;
    let watch = |known_version| WatchDatabase {
        database_id: DATABASE_ID,
        known_version,
        max_wait: Duration::from_secs(20),
    };
    let view = cluster.call(watch(None)).await.unwrap();
    assert_eq!((view.latest, view.staged.len()), (None, 1));
    for selector in ["latest", "1", "2999-01-01T00:00:00Z"] {
        assert!(matches!(
            find_snapshot(&cluster, selector).await,
            Err(MetadataError::NotFound(_))
        ));
    }
    assert!(list_snapshot_ids(&cluster).await.is_empty());
    // A lookup of a past time waits for the publication.
    let look_up_time = async {
        let snapshot = find_snapshot(&cluster, "2001-01-01T00:00:00Z").await;
        assert_eq!(snapshot.unwrap().record.id, SnapshotId(1));
        assert_eq!(list_snapshot_ids(&cluster).await, [1]);
    };
    let (view, ()) = tokio::join!(cluster.call(watch(Some(view.version))), look_up_time);
    let view = view.unwrap();
    assert_eq!(
        (view.latest.unwrap().id, view.staged.len()),
        (SnapshotId(1), 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_with_a_shorter_delay_keeps_the_old_promise() {
    let settings = Settings {
        publication_delay: Some(Duration::from_secs(5)),
        ..Settings::default()
    };
    let (mut cluster, epoch) = start_with_snapshots(settings, 0).await;
    let request = GetLatest {
        database_id: DATABASE_ID,
    };
    sleep_seconds(1.0).await;
    let sent_at = Instant::now();
    let valid_for = cluster.call(request.clone()).await.unwrap().valid_for;
    assert!(valid_for > Duration::from_secs(4));
    cluster.config.settings.publication_delay = Some(Duration::ZERO);
    for index in 0..3 {
        cluster.stop_node(index).await;
        cluster.start_node(index).await;
    }
    cluster.call(create_seal(epoch, 1)).await.unwrap();
    while cluster
        .call(request.clone())
        .await
        .unwrap()
        .snapshot_id
        .is_none()
    {
        sleep_seconds(0.05).await;
    }
    assert!(sent_at.elapsed() >= valid_for);
}

#[tokio::test(start_paused = true)]
async fn a_tag_that_would_be_ambiguous_is_refused() {
    let (cluster, _) = start_with_snapshots(Settings::default(), 2).await;
    sleep_seconds(1.0).await;
    let create_tag = |name: &str, id| TagSnapshot {
        database_id: DATABASE_ID,
        snapshot_id: SnapshotId(id),
        name: name.to_owned(),
    };
    cluster.call(create_tag("audit", 1)).await.unwrap();
    for name in ["latest", "12", "a/b", "", "audit"] {
        assert!(
            matches!(
                cluster.call(create_tag(name, 2)).await,
                Err(MetadataError::Invalid(_))
            ),
            "{name}"
        );
    }
    assert_eq!(
        find_snapshot(&cluster, "audit").await.unwrap().record.id,
        SnapshotId(1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_clone_inherits_only_the_layers_of_its_snapshot() {
    let (cluster, epoch) = start_with_snapshots(Settings::default(), 3).await;
    sleep_seconds(1.0).await;
    let request = CloneDatabase {
        source_database_id: DATABASE_ID,
        snapshot_id: SnapshotId(2),
        name: "branch".to_owned(),
        request_id: 1,
    };
    let clone_id = cluster.call(request.clone()).await.unwrap();
    assert_eq!(cluster.call(request.clone()).await, Ok(clone_id));
    assert!(
        cluster
            .call(CloneDatabase {
                request_id: 2,
                ..request
            })
            .await
            .is_err()
    );
    let roots = cluster.call(GetLiveRoots).await.unwrap();
    let expected = [2, 1].map(|id| LayerRef {
        ceiling: Some(SnapshotId(2)),
        ..create_layer(epoch, id, id)
    });
    assert_eq!(roots.databases[1].manifest.layers, expected);
    assert_eq!(roots.databases[1].retained_snapshot_ids, [SnapshotId(2)]);
}

#[tokio::test(start_paused = true)]
async fn an_isolated_leader_promises_nothing_beyond_its_last_confirmation() {
    let (mut cluster, _) = start_with_snapshots(Settings::default(), 1).await;
    cluster.environment = create_paused_environment();
    for index in 0..3 {
        cluster.stop_node(index).await;
        cluster.start_node(index).await;
    }
    sleep_seconds(5.0).await;
    let request = GetLatest {
        database_id: DATABASE_ID,
    };
    let leader = cluster.find_leader().await;
    let (rpc, address) = (
        cluster.create_context("client").rpc,
        create_node(leader).address,
    );
    cluster.call(GetLiveRoots).await.unwrap();
    crate::raft::set_isolated(&cluster, leader, true);
    let promise_limit = Instant::now() + Duration::from_millis(500);
    let mut answer_count = 0;
    while let Ok(Ok(latest)) = rpc.call(&address, &request, Duration::from_secs(5)).await {
        assert!(Instant::now() + latest.valid_for <= promise_limit);
        answer_count += 1;
        sleep_seconds(0.01).await;
    }
    assert!(answer_count > 1);
}
