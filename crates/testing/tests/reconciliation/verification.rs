//! `verify_database`, and the other scans of the index.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use pagelayer_client::{
    Lease, LeaseOptions, SupersededPages, Verification, diff_page_tables, verify_database,
};
use pagelayer_core::disk::Disk;
use pagelayer_core::{Geometry, SnapshotId};
use pagelayer_testing::MemoryDisk;
use tokio::time::sleep;

use crate::{Fixture, PAGE_BYTES};

/// Flips the first byte of the stored copy of `page`, which must be incompressible.
fn damage_page(disk: &MemoryDisk, page: &[u8]) {
    for name in disk.list().unwrap() {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        if let Some(offset) = bytes.windows(page.len()).position(|window| window == page) {
            disk.flip_byte(&name, offset as u64);
        }
    }
}

impl Fixture {
    async fn verify_database(&self) -> Verification {
        sleep(Duration::from_millis(100)).await;
        let (client, database_id) = (&self.client, self.database.latest.database_id);
        let lease = Lease::acquire(client, database_id, LeaseOptions::default()).await;
        let lease = lease.unwrap();
        let verification = verify_database(client, database_id, &lease, &|_| ()).await;
        verification.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn verification_names_the_snapshot_whose_digest_is_wrong() {
    let mut fixture = Fixture::start(3).await;
    for round in 0..10 {
        fixture.database.digest.0 ^= u128::from(round == 6);
        fixture.database.seal(0..10 + round).await.unwrap();
        fixture.pin_latest().await;
        if round == 6 {
            fixture.database.digest.0 ^= 1;
        }
    }
    let verification = fixture.verify_database().await;
    assert_eq!(verification.snapshot_count, 10);
    assert_eq!(verification.digest_mismatch_snapshot_ids, [SnapshotId(7)]);
    assert!(verification.invalid_copies.is_empty());
}

#[tokio::test(start_paused = true)]
async fn verification_names_the_snapshots_that_contain_a_page_without_a_valid_copy() {
    let mut fixture = Fixture::start(3).await;
    let mut snapshots = Vec::new();
    for block_ids in [0..4, 1..2, 2..3, 1..2] {
        fixture.database.seal(block_ids).await.unwrap();
        snapshots.push(fixture.pin_latest().await.1);
    }
    assert!(fixture.verify_database().await.is_successful());
    for disk in &fixture.cluster.storage_disks {
        damage_page(disk, &snapshots[1].generate_page(1));
    }
    let verification = fixture.verify_database().await;
    assert_eq!(verification.unreadable_page_count, 1);
    let expected_ids = [SnapshotId(2), SnapshotId(3)];
    assert_eq!(verification.unreadable_snapshot_ids, expected_ids.into());
    let counts = verification.invalid_copies.values();
    assert_eq!(Vec::from_iter(counts.map(|c| c.damaged_count)), [1, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn verification_succeeds_while_layers_are_merged_and_pages_are_freed() {
    let mut fixture = Fixture::start(4).await;
    fixture.database.seal(0..600).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    let client = fixture.cluster.connect("verifier").await;
    let database_id = fixture.database.latest.database_id;
    let verify_repeatedly = async {
        loop {
            let lease = Lease::acquire(&client, database_id, LeaseOptions::default()).await;
            let verification =
                verify_database(&client, database_id, &lease.unwrap(), &|_| ()).await;
            let verification = verification.unwrap();
            assert!(verification.is_successful(), "{verification:?}");
            assert!(verification.page_count > 600);
            sleep(Duration::from_millis(700)).await;
        }
    };
    tokio::select! {
        () = verify_repeatedly => {}
        () = fixture.overwrite_blocks(60, 50) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn superseded_bytes_and_differences_are_exact_before_and_after_compaction() {
    let mut fixture = Fixture::start(3).await;
    let mut snapshots = Vec::new();
    // The first layer is large enough to stay unmerged.
    fixture.database.latest.page_bytes = 64;
    fixture.database.seal(0..40_000).await.unwrap();
    fixture.database.latest.page_bytes = PAGE_BYTES;
    for block_ids in [0..40, 0..10, 5..20, 30..35, 0..1, 0..1, 0..1] {
        fixture.database.seal(block_ids).await.unwrap();
        snapshots.push(fixture.pin_latest().await.1);
        let latest = fixture.database.latest.open_reader(&fixture.client).await;
        let latest = latest.unwrap();
        for selected in (0..snapshots.len()).map(|start| &snapshots[start..]) {
            let ids: Vec<_> = selected.iter().map(|snapshot| snapshot.id).collect();
            let pages = SupersededPages::measure(&latest, &ids).await.unwrap();
            let mut all_versions = BTreeSet::new();
            for snapshot in selected {
                let versions = (0..).zip(snapshot.block_versions.iter().copied());
                let latest_versions = &fixture.database.latest.block_versions;
                let superseded: Vec<(u64, u32)> = versions
                    .filter(|(id, version)| latest_versions[*id as usize] != *version)
                    .collect();
                let expected_bytes = (superseded.len() * PAGE_BYTES) as u64;
                assert_eq!(pages.sum_bytes(&[snapshot.id]), expected_bytes);
                all_versions.extend(superseded);
            }
            let expected_bytes = (all_versions.len() * PAGE_BYTES) as u64;
            assert_eq!(pages.sum_bytes(&ids), expected_bytes);
        }
        sleep(Duration::from_secs(1)).await;
    }
    let old = snapshots[1].open_reader(&fixture.client).await.unwrap();
    let new = snapshots[3].open_reader(&fixture.client).await.unwrap();
    let changes = diff_page_tables(old.stream_pages(), new.stream_pages());
    let keys: Vec<_> = changes.map_ok(|c| c.key).try_collect().await.unwrap();
    let expected_keys: Vec<_> = (5..20).chain(30..35).map(Geometry::block_key).collect();
    assert_eq!(keys, expected_keys);
}

#[tokio::test(start_paused = true)]
async fn a_scan_continues_after_its_layers_have_been_merged_and_freed() {
    const BLOCK_COUNT: u64 = 30_000;
    let mut fixture = Fixture::start(3).await;
    fixture.database.latest.page_bytes = 16;
    fixture.database.seal(0..BLOCK_COUNT).await.unwrap();
    let snapshot = fixture.pin_latest().await.1;
    let reader = snapshot.open_reader(&fixture.client).await.unwrap();
    let expected: Vec<_> = reader.stream_pages().try_collect().await.unwrap();
    let (first_manifest, mut pages) = (reader.manifest(), reader.stream_pages());
    let mut actual = vec![pages.try_next().await.unwrap().unwrap()];
    fixture.overwrite_blocks(4, BLOCK_COUNT / 4).await;
    sleep(Duration::from_secs(20)).await;
    actual.extend(pages.try_collect::<Vec<_>>().await.unwrap());
    assert_ne!(reader.manifest(), first_manifest);
    assert!(actual == expected);
}
