use std::time::Duration;

use pagelayer_client::PageWriter;
use pagelayer_core::disk::Disk;
use pagelayer_core::{BootId, Epoch, PageId};
use pagelayer_rpc::protocol::metadata::{DrainStorageNode, RegisterStorageNode, RemoveStorageNode};
use pagelayer_testing::{MemoryDisk, get_storage_name, wait_until};
use tokio::time::sleep;

use crate::Fixture;

#[tokio::test(start_paused = true)]
async fn wiped_and_rolled_back_disks_regain_settled_and_unsettled_pages() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..100).await.unwrap();
    let old_image = fixture.cluster.storage_disks[1].fork();
    fixture.database.seal(50..150).await.unwrap();
    let unsettled_ids = fixture.write_unsettled_pages(20).await;
    for (index, disk) in [MemoryDisk::default(), old_image, MemoryDisk::default()]
        .into_iter()
        .enumerate()
    {
        fixture.cluster.replace_storage_disk(index, disk).await;
        fixture.wait_until_reconciled(&unsettled_ids).await;
    }
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_finds_flipped_bytes_and_a_peer_repairs_them() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..200).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    let disk = &fixture.cluster.storage_disks[0];
    for name in disk
        .list()
        .unwrap()
        .iter()
        .filter(|name| !name.starts_with("identity"))
    {
        disk.flip_byte(name, 70);
    }
    sleep(Duration::from_secs(60)).await;
    fixture.cluster.stop_storage_node(1);
    fixture.cluster.stop_storage_node(2);
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_reports_the_pages_that_it_cannot_store_as_missing() {
    let mut fixture = Fixture::start(3).await;
    fixture.cluster.storage_disks[0].set_capacity(Some(0));
    fixture.database.seal(0..30).await.unwrap();
    let unsettled_ids = fixture.write_unsettled_pages(5).await;
    let expected_count = fixture.list_named_pages().await.len() as u64 + 5;
    wait_until("the node reports every page", async || {
        let reports = fixture.cluster.get_status().await.storage_reports;
        reports
            .values()
            .filter_map(|report| report.missing_page_count)
            .eq([expected_count, 0, 0])
    })
    .await;
    fixture.cluster.storage_disks[0].set_capacity(None);
    fixture.wait_until_reconciled(&unsettled_ids).await;
}

#[tokio::test(start_paused = true)]
async fn the_pages_of_a_lost_node_move_to_the_others() {
    let mut fixture = Fixture::start(4).await;
    fixture.database.seal(0..200).await.unwrap();
    let unsettled_ids = fixture.write_unsettled_pages(20).await;
    fixture.cluster.stop_storage_node(0);
    sleep(Duration::from_secs(3)).await;
    fixture.wait_until_reconciled(&unsettled_ids).await;
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn replacing_every_node_never_leaves_fewer_than_three_copies() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..200).await.unwrap();
    let unsettled_ids = fixture.write_unsettled_pages(20).await;
    fixture.wait_until_reconciled(&unsettled_ids).await;
    let page_ids = [fixture.list_named_pages().await, unsettled_ids.clone()].concat();
    for index in 3..6 {
        fixture.cluster.start_storage_node(index).await;
    }
    for name in (0..3).map(get_storage_name) {
        fixture
            .client
            .call(DrainStorageNode {
                name,
                is_draining: true,
            })
            .await
            .unwrap();
    }
    for name in (0..3).map(get_storage_name) {
        wait_until("the node is removed", async || {
            assert!(
                fixture
                    .count_copies(&page_ids, 0..6)
                    .await
                    .iter()
                    .all(|count| *count >= 3)
            );
            fixture
                .client
                .call(RemoveStorageNode { name: name.clone() })
                .await
                .is_ok()
        })
        .await;
    }
    wait_until("the drained nodes are empty", async || {
        fixture.cluster.storage_disks[..3]
            .iter()
            .all(|disk| disk.used_bytes() < 100_000)
    })
    .await;
    (0..3).for_each(|index| fixture.cluster.stop_storage_node(index));
    fixture.wait_until_reconciled(&unsettled_ids).await;
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn a_surplus_copy_is_kept_while_an_assigned_node_lacks_the_page() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..200).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    let page_ids = fixture.list_named_pages().await;
    let full_disk = MemoryDisk::default();
    full_disk.set_capacity(Some(0));
    fixture.cluster.storage_disks.push(full_disk.clone());
    fixture.cluster.start_storage_node(3).await;
    sleep(Duration::from_secs(30)).await;
    let reports = fixture.cluster.get_status().await.storage_reports;
    assert!(reports.values().any(|report| report.surplus_page_count > 0));
    assert_eq!(
        fixture.count_copies(&page_ids, 0..3).await,
        vec![3; page_ids.len()]
    );

    full_disk.set_capacity(None);
    fixture.wait_until_reconciled(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_reports_no_missing_pages_only_once_it_has_them() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..10).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    let set_blocked = |fixture: &Fixture, is_blocked| {
        for other in ["gateway", "metadata-0", "storage-1", "storage-2"] {
            fixture
                .cluster
                .network
                .set_blocked(other, "storage-0", is_blocked);
            fixture
                .cluster
                .network
                .set_blocked("storage-0", other, is_blocked);
        }
    };
    set_blocked(&fixture, true);
    fixture.database.seal(0..20).await.unwrap();
    let page_ids = [
        fixture.list_named_pages().await,
        fixture.write_unsettled_pages(5).await,
    ]
    .concat();
    sleep(Duration::from_secs(5)).await;
    set_blocked(&fixture, false);

    wait_until("every node reports no missing pages", async || {
        let reports = fixture.cluster.get_status().await.storage_reports;
        reports
            .values()
            .map(|report| report.missing_page_count)
            .eq([Some(0); 3])
    })
    .await;
    assert_eq!(
        fixture.count_copies(&page_ids, 0..3).await,
        vec![3; page_ids.len()]
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_outlives_the_late_registration_of_its_predecessor() {
    let fixture = Fixture::start(3).await;
    let get_node = async || {
        let nodes = fixture.cluster.get_status().await.view.storage_nodes;
        nodes.into_values().next().unwrap()
    };
    let node = get_node().await;
    let late_request = RegisterStorageNode {
        name: node.name,
        address: node.address,
        failure_domain: node.failure_domain,
        boot_id: BootId(node.boot_id.0 ^ 1),
    };
    fixture.client.call(late_request).await.unwrap();
    wait_until("the node has registered again", async || {
        get_node().await.boot_id == node.boot_id
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_page_is_not_lost_while_its_unassigned_holder_is_down() {
    let mut fixture = Fixture::start(3).await;
    fixture.database.seal(0..10).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    fixture.cluster.stop_storage_node(0);
    fixture.cluster.start_storage_node(3).await;
    sleep(Duration::from_secs(30)).await;
    fixture.wait_until_reconciled(&[]).await;
    (1..4).for_each(|index| fixture.cluster.stop_storage_node(index));
    for index in 1..4 {
        fixture.cluster.storage_disks[index] = MemoryDisk::default();
        fixture.cluster.start_storage_node(index).await;
    }
    let reader = fixture.cluster.connect("reader").await;
    let error = fixture.database.latest.verify(&reader).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    assert!(
        error.to_string().contains("\"storage-0\" is down"),
        "{error}"
    );
    fixture.cluster.start_storage_node(0).await;
    fixture.verify_latest().await;
}

#[tokio::test(start_paused = true)]
async fn two_copies_in_one_failure_domain_are_not_durable() {
    let mut fixture = Fixture::start(4).await;
    fixture.database.seal(0..10).await.unwrap();
    fixture.wait_until_reconciled(&[]).await;
    fixture.cluster.stop_storage_node(2);
    fixture.cluster.stop_storage_node(3);
    wait_until("two nodes are down", async || {
        let nodes = fixture.cluster.get_status().await.view.storage_nodes;
        nodes.values().filter(|node| node.is_up).count() == 2
    })
    .await;
    let view = fixture.cluster.get_status().await.view;
    let [(first_id, first), (second_id, second)] = [0, 1].map(|index| {
        let mut nodes = view.storage_nodes.iter();
        (nodes.find(|(_, node)| node.name == get_storage_name(index))).unwrap()
    });
    let request = RegisterStorageNode {
        name: first.name.clone(),
        address: first.address.clone(),
        failure_domain: second.failure_domain.clone(),
        boot_id: first.boot_id,
    };
    fixture.client.call(request).await.unwrap();
    let view = fixture.client.refresh_view().await.unwrap();
    let writer = (1000..2000)
        .map(|epoch| PageWriter::new(&fixture.client, Epoch(epoch)))
        .find(|writer| {
            let (epoch, sequence) = (writer.epoch(), writer.next_sequence());
            let replicas = view.get_replicas(PageId { epoch, sequence }).unwrap();
            replicas.contains(first_id) && replicas.contains(second_id)
        })
        .unwrap();

    writer.write(vec![1; 100].into()).await;
    let timeout = Duration::from_secs(10);
    assert!(tokio::time::timeout(timeout, writer.flush()).await.is_err());
    fixture.cluster.start_storage_node(2).await;
    writer.flush().await.unwrap();
}
