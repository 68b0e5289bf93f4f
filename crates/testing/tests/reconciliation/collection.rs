use std::time::Duration;

use pagelayer_client::Upload;
use pagelayer_core::{LeaseId, SnapshotId, Timestamp};
use pagelayer_rpc::protocol::metadata::{
    CloneDatabase, CreateLease, LeasePins, ReleaseLease, UpdateLease,
};
use pagelayer_rpc::protocol::storage::PutPages;
use pagelayer_testing::{SyntheticDatabase, SyntheticSnapshot, get_storage_name, wait_until};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::{CALL_TIMEOUT, Fixture, PAGE_BYTES};

/// Longer than every delay between a page's release and the return of its space.
const COLLECTION_TIME: Duration = Duration::from_secs(20);

impl Fixture {
    pub async fn pin_latest(&self) -> (LeaseId, SyntheticSnapshot) {
        sleep(Duration::from_millis(100)).await;
        let snapshot = self.database.latest.clone();
        let request = CreateLease {
            database_id: snapshot.database_id,
            holder: "test".to_owned(),
            peer_address: None,
            pins_latest: false,
            secret: snapshot.id.0,
        };
        let lease_id = self.client.call(request).await.unwrap().lease_id;
        let pins = LeasePins {
            min_pinned_id: None,
            snapshots: [(snapshot.id, Timestamp(0))].into(),
        };
        let unpinned_ids = self
            .client
            .call(UpdateLease {
                lease_id,
                secret: snapshot.id.0,
                version: 1,
                pins,
            })
            .await;
        assert_eq!(unpinned_ids.unwrap(), Vec::<SnapshotId>::new());
        (lease_id, snapshot)
    }

    pub async fn overwrite_blocks(&mut self, seal_count: usize, block_count: u64) {
        for _ in 0..seal_count {
            self.database.seal(0..block_count).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    }

    async fn wait_until_space_is_at_most(&self, limit_bytes: usize) {
        wait_until("every node has returned the space", async || {
            self.cluster
                .storage_disks
                .iter()
                .all(|disk| disk.used_bytes() <= limit_bytes as u64)
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn pinned_versions_survive_collection_and_restarts_and_are_freed_on_release() {
    const BLOCK_COUNT: u64 = 400;
    let mut fixture = Fixture::start(3).await;
    let mut random = StdRng::seed_from_u64(0);
    fixture.database.seal(0..BLOCK_COUNT).await.unwrap();
    let mut pins = Vec::new();
    for round in 0..30 {
        if round % 10 == 0 {
            pins.push(fixture.pin_latest().await);
        }
        let block_ids: Vec<_> = (0..BLOCK_COUNT)
            .filter(|_| random.random_bool(0.2))
            .collect();
        fixture.database.seal(block_ids).await.unwrap();
        if round % 4 == 3 {
            // Power fails in the middle of freeing, indexing or compaction.
            let index = round / 4 % 3;
            fixture.cluster.storage_disks[index].detach_after(random.random_range(0..20));
            sleep(Duration::from_secs(8)).await;
            fixture.cluster.stop_storage_node(index);
            fixture.cluster.start_storage_node(index).await;
        }
    }
    fixture.wait_until_reconciled(&[]).await;
    for (lease_id, snapshot) in pins {
        snapshot
            .verify(&fixture.cluster.connect("reader").await)
            .await
            .unwrap();
        fixture
            .client
            .call(ReleaseLease {
                lease_id,
                secret: snapshot.id.0,
            })
            .await
            .unwrap();
    }
    // Compaction tolerates 4 MiB of garbage.
    fixture
        .wait_until_space_is_at_most(BLOCK_COUNT as usize * PAGE_BYTES * 13 / 10 + (4 << 20))
        .await;
    fixture.wait_until_reconciled(&[]).await;
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn pages_of_an_upload_are_kept_until_its_epoch_ends_and_late_copies_are_freed_too() {
    let fixture = Fixture::start(3).await;
    let upload = Upload::begin(&fixture.client, "import").await.unwrap();
    let plain = bytes::Bytes::from(vec![1; 100]);
    let page = upload.writer().write(plain.clone()).await;
    sleep(COLLECTION_TIME).await;
    fixture.wait_until_reconciled(&[page.id]).await;

    upload.end().await;
    fixture.wait_until_reconciled(&[]).await;

    let request = PutPages {
        pages: vec![(page, pagelayer_core::EncodedPage::encode(&plain))],
        may_use_reserve: false,
    };
    fixture
        .client
        .context()
        .rpc
        .call(&get_storage_name(0), &request, CALL_TIMEOUT)
        .await
        .unwrap()
        .unwrap();
    sleep(COLLECTION_TIME).await;
    assert_eq!(fixture.count_copies(&[page.id], 0..3).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn pages_of_a_replaced_gateway_are_kept_until_its_successor_has_sealed() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..4).await.unwrap();
    let orphan_ids = fixture.write_unsettled_pages(4).await;
    fixture.database.start_epoch().await.unwrap();
    sleep(COLLECTION_TIME).await;
    fixture.wait_until_reconciled(&orphan_ids).await;

    fixture.database.seal(0..1).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn a_clone_keeps_the_pages_that_its_parent_has_overwritten() {
    let mut fixture = Fixture::start(3).await;
    fixture.overwrite_blocks(1, 100).await;
    let source = fixture.database.latest.clone();
    let request = CloneDatabase {
        source_database_id: source.database_id,
        snapshot_id: source.id,
        name: "copy".to_owned(),
        request_id: 1,
    };
    let clone = SyntheticSnapshot {
        database_id: fixture.client.call(request).await.unwrap(),
        ..source
    };
    fixture.overwrite_blocks(8, 100).await;
    sleep(COLLECTION_TIME).await;
    fixture.wait_until_reconciled(&[]).await;
    assert!(fixture.list_named_pages().await.len() < 600);
    clone
        .verify(&fixture.cluster.connect("reader").await)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_pauses_after_its_lookup_survives_compaction_and_collection() {
    let mut fixture = Fixture::start(3).await;
    fixture.overwrite_blocks(2, 100).await;
    let (_, snapshot) = fixture.pin_latest().await;
    let reader = snapshot
        .open_reader(&fixture.cluster.connect("reader").await)
        .await
        .unwrap();
    let unused_reader = snapshot
        .open_reader(&fixture.cluster.connect("unused-reader").await)
        .await
        .unwrap();
    let page = reader
        .lookup(pagelayer_core::Geometry::block_key(7))
        .await
        .unwrap()
        .unwrap();
    let root_ids: Vec<_> = reader
        .manifest()
        .layers
        .iter()
        .map(|layer| layer.root.id)
        .collect();

    fixture.overwrite_blocks(8, 100).await;
    wait_until("the reader's layers are deleted", async || {
        fixture
            .count_copies(&root_ids, 0..3)
            .await
            .iter()
            .all(|count| *count == 0)
    })
    .await;
    let priority = pagelayer_rpc::protocol::storage::ReadPriority::Demand;
    assert_eq!(
        reader.fetch_page(page, priority).await.unwrap(),
        snapshot.generate_page(7)
    );
    snapshot
        .verify_blocks(&unused_reader, 0..100)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn nothing_is_freed_while_a_layer_is_unreadable() {
    let mut fixture = Fixture::start(4).await;
    fixture.database.seal(0..200).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    let page_ids = fixture.list_named_pages().await;
    let view = fixture.client.view();
    let reader = fixture
        .database
        .latest
        .open_reader(&fixture.client)
        .await
        .unwrap();
    let root_replicas = view
        .get_replicas(reader.manifest().layers[0].root.id)
        .unwrap();
    let index = view
        .storage_nodes
        .keys()
        .position(|id| !root_replicas.contains(id))
        .unwrap();
    let name = get_storage_name(index);
    let held_flags = fixture.check_pages(&name, &page_ids).await;

    (0..4).filter(|other| *other != index).for_each(|other| {
        fixture
            .cluster
            .network
            .set_blocked(&name, &get_storage_name(other), true)
    });
    fixture.cluster.stop_storage_node(index);
    fixture.cluster.start_storage_node(index).await;
    sleep(3 * COLLECTION_TIME).await;
    assert_eq!(fixture.check_pages(&name, &page_ids).await, held_flags);
}

#[tokio::test(start_paused = true)]
async fn segments_that_keep_few_small_pages_are_rewritten() {
    const BLOCK_COUNT: u64 = 6000;
    let mut fixture = Fixture::start(3).await;
    fixture.database = SyntheticDatabase::create(&fixture.client, "small", 1000)
        .await
        .unwrap();
    fixture.database.seal(0..BLOCK_COUNT).await.unwrap();
    fixture
        .database
        .seal((0..BLOCK_COUNT).filter(|block_id| block_id % 20 != 0))
        .await
        .unwrap();
    // Holes alone would leave a block of 4,096 bytes for each of the 300 remaining pages.
    fixture
        .wait_until_space_is_at_most(BLOCK_COUNT as usize * 1000 * 12 / 10)
        .await;
    for index in 0..3 {
        fixture.cluster.stop_storage_node(index);
        fixture.cluster.start_storage_node(index).await;
    }
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_full_of_pinned_pages_recover_when_the_pins_are_released() {
    let mut fixture = Fixture::start(3).await;
    let mut pins = Vec::new();
    for _ in 0..3 {
        fixture.overwrite_blocks(1, 200).await;
        pins.push(fixture.pin_latest().await);
    }
    for disk in &fixture.cluster.storage_disks {
        // Less than the reserve: pages are refused.
        disk.set_capacity(Some(disk.used_bytes() + (30 << 20)));
    }
    fixture.database.pages.write(vec![1; 100].into()).await;
    wait_until("the writer sees full disks", async || {
        fixture.database.pages.is_disk_full()
    })
    .await;
    for (lease_id, snapshot) in pins {
        snapshot.verify(&fixture.client).await.unwrap();
        fixture
            .client
            .call(ReleaseLease {
                lease_id,
                secret: snapshot.id.0,
            })
            .await
            .unwrap();
    }
    wait_until("the write succeeds", async || {
        !fixture.database.pages.is_disk_full()
    })
    .await;
    fixture.overwrite_blocks(1, 10).await;
    fixture.verify_latest().await;
}
