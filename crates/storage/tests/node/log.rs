use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_core::{CommitSequence, DatabaseId, Epoch, SegmentId};
use pagelayer_rpc::protocol::storage::{
    AppendLog, FenceLog, ReadLog, RepairLog, ReplicaState, SegmentHeader, StorageError,
};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::TestNode;

const FIRST_POSITION: u64 = 10;
const SEGMENT: SegmentHeader = SegmentHeader {
    segment_id: SegmentId(7),
    database_id: DatabaseId(1),
    epoch: Epoch(3),
    first_position: CommitSequence(FIRST_POSITION),
};
const FENCED: StorageError = StorageError::Fenced {
    segment_id: SEGMENT.segment_id,
    epoch: Epoch(4),
};

fn create_records(positions: Range<u64>) -> Vec<Bytes> {
    positions
        .map(|position| vec![position as u8; (position * 37 % 3000) as usize].into())
        .collect()
}

impl TestNode {
    async fn append(&self, positions: Range<u64>) -> Result<u64, StorageError> {
        let request = AppendLog {
            segment: SEGMENT,
            boot_id: self.node.boot_id(),
            position: CommitSequence(positions.start),
            records: create_records(positions),
        };
        self.call(request).await.map(|end_position| end_position.0)
    }

    async fn repair(&self, positions: Range<u64>) -> Result<u64, StorageError> {
        let request = RepairLog {
            segment: SEGMENT,
            position: CommitSequence(positions.start),
            records: create_records(positions),
        };
        self.call(request).await.map(|end_position| end_position.0)
    }

    async fn fence(&self) -> ReplicaState {
        self.call(FenceLog {
            segment: SEGMENT,
            fencing_epoch: Epoch(4),
        })
        .await
        .unwrap()
    }

    async fn read_log(&self, position: u64, max_bytes: u32) -> Vec<Bytes> {
        let request = ReadLog {
            segment_id: SEGMENT.segment_id,
            position: CommitSequence(position),
            max_bytes,
            max_count: u64::MAX,
        };
        self.call(request).await.unwrap()
    }

    async fn assert_log_ends_at(&self, end_position: u64, is_damaged: bool) {
        assert_eq!(
            self.read_log(FIRST_POSITION, u32::MAX).await,
            create_records(FIRST_POSITION..end_position)
        );
        let state = self.fence().await;
        assert_eq!(
            (state.end_position.0, state.is_damaged),
            (end_position, is_damaged)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn reordered_duplicated_and_overlapping_appends_give_one_sequence() {
    for seed in 0..20 {
        let node = TestNode::open(MemoryDisk::default()).await;
        let mut ranges: Vec<_> = (10..60)
            .step_by(5)
            .flat_map(|start| [start..start + 5, start..(start + 8).min(60)])
            .collect();
        ranges.shuffle(&mut StdRng::seed_from_u64(seed));
        let results = join_all(ranges.iter().map(|range| node.append(range.clone()))).await;
        for (range, result) in ranges.iter().zip(results) {
            assert!(result.unwrap() >= range.end);
        }
        assert_eq!(node.read_log(23, 1).await, create_records(23..24));
        node.assert_log_ends_at(60, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_without_its_predecessor_reports_the_gap() {
    let node = TestNode::open(MemoryDisk::default()).await;
    node.append(10..12).await.unwrap();
    assert_eq!(
        node.append(13..14).await,
        Err(StorageError::Gap {
            expected_position: CommitSequence(12)
        })
    );
}

#[tokio::test(start_paused = true)]
async fn acknowledged_records_survive_power_loss_and_a_torn_tail_is_no_damage() {
    for seed in 0..60 {
        let node = TestNode::open(MemoryDisk::default()).await;
        node.disk.detach_after(seed % 15);
        let mut acknowledged_end = FIRST_POSITION;
        while let Ok(end_position) = node.append(acknowledged_end..acknowledged_end + 9).await {
            acknowledged_end = end_position;
        }
        let node = node.restart_after_power_loss(seed).await;
        let recovered_end = node.fence().await.end_position.0;
        assert!(recovered_end >= acknowledged_end, "seed {seed}");
        node.assert_log_ends_at(recovered_end, false).await;

        node.repair(acknowledged_end..200).await.unwrap();
        node.restart_after_power_loss(seed)
            .await
            .assert_log_ends_at(200, false)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_append_beyond_the_fenced_end_is_acknowledged() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..100 {
        let node = TestNode::open(MemoryDisk::default()).await;
        let appends = join_all((10..40).map(|position| node.append(position..position + 1)));
        let fence_position = random.random_range(10..40);
        let fence = async {
            node.append(fence_position..fence_position + 1).await.ok();
            node.fence().await
        };
        let (state, results) = tokio::join!(fence, appends);
        assert!(
            results
                .into_iter()
                .flatten()
                .all(|end_position| end_position <= state.end_position.0)
        );
        node.assert_log_ends_at(state.end_position.0, false).await;
    }
}

#[tokio::test]
async fn a_fence_of_an_unseen_segment_holds_across_power_loss() {
    let node = TestNode::open(MemoryDisk::default()).await;
    assert_eq!(node.fence().await.end_position, SEGMENT.first_position);
    assert_eq!(node.append(10..11).await, Err(FENCED));
    assert_eq!(node.append(10..10).await, Err(FENCED));
    assert_eq!(
        node.restart_after_power_loss(0).await.append(10..11).await,
        Err(FENCED)
    );
}

#[tokio::test]
async fn an_append_under_an_earlier_boot_id_is_refused() {
    let node = TestNode::open(MemoryDisk::default()).await;
    let boot_id = node.node.boot_id();
    let node = TestNode::open(MemoryDisk::default()).await;
    let request = AppendLog {
        segment: SEGMENT,
        boot_id,
        position: SEGMENT.first_position,
        records: Vec::new(),
    };
    assert_eq!(
        node.call(request).await,
        Err(StorageError::Restarted(SEGMENT.segment_id))
    );
    assert_ne!(node.fence().await.boot_id, boot_id);
}

#[tokio::test]
async fn a_corrupt_frame_marks_the_replica_as_damaged_until_it_is_repaired() {
    for restarts in [false, true] {
        let mut node = TestNode::open(MemoryDisk::default()).await;
        for start in [10, 12, 14] {
            node.append(start..start + 2).await.unwrap();
        }
        // Each frame takes one block.
        node.disk.flip_byte(&node.list_files("log-")[0], 4096 + 100);
        if restarts {
            node = node.restart_after_power_loss(0).await;
        }
        assert_eq!(node.read_log(10, u32::MAX).await, create_records(10..12));
        assert!(matches!(
            node.append(16..17).await,
            Err(StorageError::Failed(_))
        ));
        node.assert_log_ends_at(12, true).await;

        node.repair(12..14).await.unwrap();
        node.assert_log_ends_at(16, false).await;
        node.restart_after_power_loss(0)
            .await
            .assert_log_ends_at(16, false)
            .await;
    }
}

#[tokio::test]
async fn a_failed_fsync_stops_appends_and_keeps_the_replica_as_evidence() {
    let node = TestNode::open(MemoryDisk::default()).await;
    node.append(10..12).await.unwrap();
    node.disk.fail_syncs(1);
    for _ in 0..2 {
        assert!(matches!(
            node.append(12..14).await,
            Err(StorageError::Failed(_))
        ));
    }
    node.assert_log_ends_at(12, false).await;
}

#[tokio::test]
async fn a_full_disk_refuses_appends_until_space_returns() {
    let node = TestNode::open(MemoryDisk::default()).await;
    node.append(10..12).await.unwrap();
    node.disk.set_capacity(Some(node.disk.used_bytes()));
    assert_eq!(node.append(12..14).await, Err(StorageError::DiskFull));
    node.disk.set_capacity(None);
    assert_eq!(node.append(12..14).await, Ok(14));
    node.assert_log_ends_at(14, false).await;
}
