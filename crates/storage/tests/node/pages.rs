use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagelayer_core::disk::Disk;
use pagelayer_core::memory_disk::MemoryDisk;
use pagelayer_core::{EncodedPage, Epoch, PageId, PageRef};
use pagelayer_rpc::protocol::storage::{
    CheckPages, GetPages, PutPages, ReadPriority, StorageError,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::TestNode;

type Page = (PageRef, EncodedPage);

fn create_page(sequence: u64, length: usize) -> Page {
    let mut plain = vec![0; length];
    // Every third page compresses.
    if !sequence.is_multiple_of(3) {
        StdRng::seed_from_u64(sequence).fill(&mut plain[..]);
    }
    let plain = Bytes::from(plain);
    (
        PageRef::new(
            PageId {
                epoch: Epoch(1),
                sequence,
            },
            &plain,
        ),
        EncodedPage::encode(&plain),
    )
}

impl TestNode {
    async fn put_pages(&self, pages: &[Page]) -> Result<(), StorageError> {
        self.call(PutPages {
            pages: pages.to_vec(),
            may_use_reserve: false,
        })
        .await
    }

    /// Returns whether the node serves each page, after asserting that it serves no wrong byte.
    async fn read_back(&self, pages: &[Page]) -> Vec<bool> {
        let page_ids = pages.iter().map(|(page, _)| page.id).collect();
        let replies = self
            .call(GetPages {
                page_ids,
                priority: ReadPriority::Demand,
            })
            .await
            .unwrap();
        assert_eq!(replies.len(), pages.len());
        let check_reply = |((page, expected), reply): (&Page, Option<EncodedPage>)| {
            assert!(
                reply.as_ref().is_none_or(|reply| reply == expected),
                "page {}",
                page.id
            );
            reply.is_some()
        };
        pages.iter().zip(replies).map(check_reply).collect()
    }

    async fn assert_holds(&self, pages: &[Page]) {
        assert_eq!(self.read_back(pages).await, vec![true; pages.len()]);
    }
}

#[tokio::test(start_paused = true)]
async fn acknowledged_pages_survive_power_loss_at_any_disk_operation() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut node = TestNode::open(MemoryDisk::default()).await;
        let (mut acknowledged, mut unacknowledged) = (Vec::new(), Vec::new());
        let mut sequences = 0..;
        for _ in 0..4 {
            node.disk.detach_after(random.random_range(0..60));
            for _ in 0..4 {
                let requests: Vec<Vec<_>> = (0..3)
                    .map(|_| {
                        sequences
                            .by_ref()
                            .take(3)
                            .map(|sequence| create_page(sequence, random.random_range(0..60_000)))
                            .collect()
                    })
                    .collect();
                let results = join_all(requests.iter().map(|pages| node.put_pages(pages))).await;
                for (pages, result) in requests.into_iter().zip(results) {
                    if result.is_ok() {
                        &mut acknowledged
                    } else {
                        &mut unacknowledged
                    }
                    .extend(pages);
                }
                // Index files are written in the background.
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            node = node.restart_after_power_loss(random.random()).await;
            node.assert_holds(&acknowledged).await;
            node.read_back(&unacknowledged).await;
        }
    }
}

#[tokio::test]
async fn a_page_found_after_a_process_crash_is_durable_before_it_is_acknowledged() {
    for seed in 0..8 {
        let node = TestNode::open(MemoryDisk::default()).await;
        let pages = [create_page(1, 20_000)];
        // The segment's creation, its directory sync and the write succeed; the `fsync` does not.
        node.disk.detach_after(3);
        node.put_pages(&pages).await.unwrap_err();
        let node = TestNode::open(node.disk.detach()).await;
        node.assert_holds(&pages).await;
        node.put_pages(&pages).await.unwrap();
        node.restart_after_power_loss(seed)
            .await
            .assert_holds(&pages)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_byte_in_any_file_costs_at_most_one_page_which_a_put_restores() {
    let node = TestNode::open(MemoryDisk::default()).await;
    let pages: Vec<_> = (0..40)
        .map(|sequence| create_page(sequence, 30_000))
        .collect();
    for request in pages.chunks(4) {
        node.put_pages(request).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(!node.list_files("index-").is_empty());

    let mut lost_page_count = 0;
    for name in [node.list_files("pages-"), node.list_files("index-")].concat() {
        let size = node.disk.open(&name).unwrap().size().unwrap();
        for offset in [0, 9, 17, 22, 30, size / 2, size - 1] {
            let disk = node.disk.fork();
            disk.flip_byte(&name, offset);
            let damaged_node = TestNode::open(disk).await;
            let served_flags = damaged_node.read_back(&pages).await;
            let lost_count = served_flags.iter().filter(|is_served| !**is_served).count();
            assert!(
                lost_count <= usize::from(name.starts_with("pages-")),
                "{name} at {offset}"
            );
            lost_page_count += lost_count;

            let page_ids = pages.iter().map(|(page, _)| page.id).collect();
            assert_eq!(
                damaged_node.call(CheckPages { page_ids }).await,
                Ok(served_flags)
            );
            damaged_node.put_pages(&pages).await.unwrap();
            damaged_node
                .restart_after_power_loss(offset)
                .await
                .assert_holds(&pages)
                .await;
        }
    }
    assert!(lost_page_count > 0);
}

#[tokio::test]
async fn a_page_that_does_not_match_its_reference_is_refused() {
    let node = TestNode::open(MemoryDisk::default()).await;
    let mismatched = [(create_page(1, 100).0, create_page(2, 100).1)];
    assert!(matches!(
        node.put_pages(&mismatched).await,
        Err(StorageError::Invalid(_))
    ));
    assert_eq!(node.read_back(&mismatched).await, [false]);
}

#[tokio::test]
async fn a_failed_fsync_is_not_acknowledged_and_a_retry_succeeds() {
    let node = TestNode::open(MemoryDisk::default()).await;
    let pages = [create_page(1, 9000), create_page(2, 9000)];
    node.put_pages(&pages[..1]).await.unwrap();
    node.disk.fail_syncs(1);
    assert!(matches!(
        node.put_pages(&pages).await,
        Err(StorageError::Failed(_))
    ));
    assert_eq!(node.read_back(&pages).await, [true, false]);
    node.put_pages(&pages).await.unwrap();
    node.restart_after_power_loss(0)
        .await
        .assert_holds(&pages)
        .await;
}

#[tokio::test]
async fn a_full_disk_refuses_writes_serves_reads_and_recovers() {
    let node = TestNode::open(MemoryDisk::default()).await;
    let pages = [create_page(1, 9000), create_page(2, 9000)];
    node.put_pages(&pages[..1]).await.unwrap();
    node.disk.set_capacity(Some(node.disk.used_bytes()));
    assert_eq!(node.put_pages(&pages).await, Err(StorageError::DiskFull));

    let node = node.restart_after_power_loss(0).await;
    assert_eq!(node.read_back(&pages).await, [true, false]);
    node.disk.set_capacity(None);
    node.put_pages(&pages).await.unwrap();
    node.assert_holds(&pages).await;
}
