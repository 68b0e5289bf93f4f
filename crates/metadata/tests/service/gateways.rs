//! The gateway lease, fencing, watermarks and compaction (I6, I7, I10).

use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_rpc::protocol::metadata::*;

use crate::fixtures::*;

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_only_from_a_silent_gateway() {
    let (mut cluster, epoch) = start_with_snapshots(Settings::default(), 1).await;
    assert_eq!(try_acquire(&cluster, "a", 1).await.unwrap().epoch, epoch);
    let renewal = RenewGateway {
        database_id: DATABASE_ID,
        epoch,
    };
    for round in 0..8 {
        sleep_seconds(1.2).await;
        if round == 4 {
            restart_leader(&mut cluster).await;
        }
        assert!(try_acquire(&cluster, "b", 2).await.is_none());
        cluster.call(renewal.clone()).await.unwrap();
    }
    sleep_seconds(1.6).await;
    let grant = try_acquire(&cluster, "b", 2).await.unwrap();
    assert_eq!(
        (grant.epoch, grant.snapshot.unwrap().id),
        (epoch.next(), SnapshotId(1))
    );
    let ended = Err(MetadataError::EpochEnded(epoch));
    assert_eq!(cluster.call(renewal).await, ended);
    assert_eq!(cluster.call(create_seal(epoch, 2)).await, ended);
}

#[tokio::test(start_paused = true)]
async fn an_ended_epoch_settles_once_its_log_is_below_the_recovery_point() {
    let (cluster, old_epoch) = start_with_snapshots(Settings::default(), 1).await;
    let replicas = vec![
        register_storage_node(&cluster, 0).await,
        register_storage_node(&cluster, 1).await,
    ];
    let start_segment = async |epoch, previous_segment_id, position| {
        let request = StartLogSegment {
            database_id: DATABASE_ID,
            epoch,
            previous_segment_id,
            first_position: CommitSequence(position),
            replicas: replicas.clone(),
        };
        cluster
            .call(request)
            .await
            .map(|segment| segment.header.segment_id)
    };
    assert!(matches!(
        start_segment(old_epoch, None, 12).await,
        Err(MetadataError::Invalid(_))
    ));
    let segment_id = start_segment(old_epoch, None, 11).await.unwrap();
    assert_eq!(start_segment(old_epoch, None, 11).await, Ok(segment_id));
    let epoch = try_acquire(&cluster, "a", 2).await.unwrap().epoch;
    start_segment(epoch, Some(segment_id), 25).await.unwrap();

    let logged_page = PageId {
        epoch: old_epoch,
        sequence: 100,
    };
    for (id, is_settled, segment_count) in [(2, false, 2), (3, true, 1)] {
        cluster.call(create_seal(epoch, id)).await.unwrap();
        let roots = cluster.call(GetLiveRoots).await.unwrap();
        assert_eq!(roots.is_settled(logged_page), is_settled);
        assert_eq!(roots.databases[0].segments.len(), segment_count);
    }
}

#[tokio::test(start_paused = true)]
async fn late_duplicates_of_a_seal_change_nothing() {
    let (cluster, epoch) = start_with_snapshots(Settings::default(), 3).await;
    let mut without_snapshot = CommitSeal {
        snapshot: None,
        ..create_seal(epoch, 3)
    };
    without_snapshot.recovery_point.overlay = Some(create_layer(epoch, 2, 2));
    cluster.call(without_snapshot).await.unwrap();
    cluster.call(create_seal(epoch, 2)).await.unwrap();
    let older = CommitSeal {
        snapshot: None,
        ..create_seal(epoch, 2)
    };
    assert!(matches!(
        cluster.call(older).await,
        Err(MetadataError::Conflict(_))
    ));
    let grant = try_acquire(&cluster, "a", 2).await.unwrap();
    assert_eq!(grant.recovery_point, create_seal(epoch, 3).recovery_point);
    assert_eq!(grant.manifest.layers.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn compaction_needs_a_live_epoch_and_unchanged_inputs() {
    let (cluster, epoch) = start_with_snapshots(Settings::default(), 16).await;
    assert_eq!(
        cluster.call(create_seal(epoch, 17)).await,
        Err(MetadataError::ChainTooDeep)
    );
    let begin_compaction = async || {
        let upload = BeginUpload {
            description: "compaction".to_owned(),
            timeout: Duration::from_secs(2),
        };
        let upload_epoch = cluster.call(upload).await.unwrap();
        CommitCompaction {
            database_id: DATABASE_ID,
            epoch: upload_epoch,
            input_layers: vec![create_layer(epoch, 3, 3), create_layer(epoch, 2, 2)],
            output_layer: create_layer(upload_epoch, 2, 3),
        }
    };
    let expired = begin_compaction().await;
    sleep_seconds(3.5).await;
    assert_eq!(
        cluster.call(expired.clone()).await,
        Err(MetadataError::EpochEnded(expired.epoch))
    );
    let (winner, loser) = (begin_compaction().await, begin_compaction().await);
    for _ in 0..2 {
        cluster.call(winner.clone()).await.unwrap();
    }
    assert!(matches!(
        cluster.call(loser).await,
        Err(MetadataError::Conflict(_))
    ));
    cluster.call(create_seal(epoch, 17)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_replacement_ends_the_epoch_and_starts_a_lineage() {
    let (cluster, epoch) = start_with_snapshots(Settings::default(), 1).await;
    let old_lineage = try_acquire(&cluster, "a", 1).await.unwrap().lineage;
    let request = CommitReplacement {
        database_id: DATABASE_ID,
        epoch,
        origin: ReplacementOrigin::Snapshot(SnapshotId(1)),
        snapshot: create_seal(epoch, 2).snapshot.unwrap(),
    };
    for _ in 0..2 {
        cluster.call(request.clone()).await.unwrap();
    }
    assert_eq!(
        cluster.call(create_seal(epoch, 3)).await,
        Err(MetadataError::EpochEnded(epoch))
    );
    let grant = try_acquire(&cluster, "b", 2).await.unwrap();
    assert_ne!(grant.lineage, old_lineage);
    assert_eq!(grant.recovery_point.file_position, CommitSequence(21));
}
