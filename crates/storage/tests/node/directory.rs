use pagelayer_core::disk::Disk;
use pagelayer_core::memory_disk::MemoryDisk;

use crate::TestNode;

async fn get_open_error(disk: &MemoryDisk, cluster_id: &str, name: &str) -> String {
    let result = TestNode::open_as(disk.clone(), cluster_id, name).await;
    result
        .err()
        .expect("the node must refuse the directory")
        .to_string()
}

#[tokio::test]
async fn a_directory_of_another_node_or_cluster_is_refused() {
    let disk = TestNode::open(MemoryDisk::default())
        .await
        .disk
        .lose_power(0);
    for (cluster_id, name) in [("cluster-b", "storage-0"), ("cluster-a", "storage-1")] {
        let error = get_open_error(&disk, cluster_id, name).await;
        assert!(
            error.contains("belongs to storage node storage-0 of cluster cluster-a"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_newer_format_version_is_refused_by_name() {
    let disk = MemoryDisk::default();
    disk.open("identity+2+unknown").unwrap();
    let error = get_open_error(&disk, "cluster-a", "storage-0").await;
    assert!(error.contains("format version 2"), "{error}");
}

#[tokio::test]
async fn data_files_without_an_identity_are_refused() {
    let disk = MemoryDisk::default();
    disk.open("pages-0000000000-0000000000000001").unwrap();
    let error = get_open_error(&disk, "cluster-a", "storage-0").await;
    assert!(error.contains("has data files but no"), "{error}");
}
