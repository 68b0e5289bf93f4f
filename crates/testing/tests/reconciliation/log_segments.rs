use bytes::Bytes;
use pagelayer_core::CommitSequence;
use pagelayer_core::disk::Disk;
use pagelayer_rpc::protocol::metadata::{
    GetLiveRoots, LogSegment, ReleaseGateway, StartLogSegment,
};
use pagelayer_rpc::protocol::storage::{AppendLog, FenceLog, InspectLog, ReadLog, StorageError};
use pagelayer_testing::{MemoryDisk, get_storage_name, wait_until};

use crate::{CALL_TIMEOUT, Fixture};

fn create_records() -> Vec<Bytes> {
    (0..5).map(|index| vec![index; 1000].into()).collect()
}

impl Fixture {
    fn corrupt_log_file(&self, index: usize) {
        let disk = &self.cluster.storage_disks[index];
        let names = disk.list().unwrap();
        disk.flip_byte(
            names.iter().find(|name| name.starts_with("log-")).unwrap(),
            500,
        );
    }

    async fn start_segment(
        &self,
        previous: Option<&LogSegment>,
        first_position: u64,
    ) -> LogSegment {
        let request = StartLogSegment {
            database_id: self.database.latest.database_id,
            epoch: self.database.pages.epoch(),
            previous_segment_id: previous.map(|segment| segment.header.segment_id),
            first_position: CommitSequence(first_position),
            replicas: self
                .client
                .view()
                .storage_nodes
                .iter()
                .map(|(id, node)| (*id, node.boot_id))
                .collect(),
        };
        self.client.call(request).await.unwrap()
    }

    async fn append_records(
        &self,
        segment: &LogSegment,
        index: usize,
    ) -> Result<CommitSequence, StorageError> {
        let request = AppendLog {
            segment: segment.header,
            boot_id: segment.replicas[index].1,
            position: segment.header.first_position,
            records: create_records(),
        };
        self.client
            .context()
            .rpc
            .call(&get_storage_name(index), &request, CALL_TIMEOUT)
            .await
            .unwrap()
    }

    async fn read_records(&self, segment: &LogSegment, index: usize) -> Vec<Bytes> {
        let request = ReadLog {
            segment_id: segment.header.segment_id,
            position: segment.header.first_position,
            max_bytes: u32::MAX,
            max_count: u64::MAX,
        };
        self.client
            .context()
            .rpc
            .call(&get_storage_name(index), &request, CALL_TIMEOUT)
            .await
            .unwrap()
            .unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_segment_is_completed_on_lagging_wiped_and_corrupt_replicas() {
    let mut fixture = Fixture::start(3).await;
    let segment = fixture.start_segment(None, 1).await;
    for index in 0..2 {
        fixture.append_records(&segment, index).await.unwrap();
    }
    fixture.start_segment(Some(&segment), 6).await;
    fixture
        .cluster
        .replace_storage_disk(0, MemoryDisk::default())
        .await;
    for index in [2, 0] {
        wait_until("the replica is complete", async || {
            fixture.read_records(&segment, index).await == create_records()
        })
        .await;
    }

    fixture.corrupt_log_file(1);
    assert_eq!(fixture.read_records(&segment, 1).await, Vec::<Bytes>::new());
    wait_until("the replica is repaired", async || {
        fixture.read_records(&segment, 1).await == create_records()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_segment_is_deleted_and_still_refuses_its_fenced_writer() {
    let mut fixture = Fixture::start(3).await;
    let segment = fixture.start_segment(None, 1).await;
    fixture.append_records(&segment, 0).await.unwrap();
    let fencing_epoch = fixture.database.start_epoch().await.unwrap().epoch;
    let fence = FenceLog {
        segment: segment.header,
        fencing_epoch,
    };
    fixture
        .client
        .context()
        .rpc
        .call(&get_storage_name(0), &fence, CALL_TIMEOUT)
        .await
        .unwrap()
        .unwrap();
    let open_segment = fixture.start_segment(Some(&segment), 6).await;
    fixture.append_records(&open_segment, 0).await.unwrap();
    fixture.database.set_log_position(CommitSequence(6));
    fixture.database.seal(0..1).await.unwrap();

    wait_until("only the open segment has a file", async || {
        let names = fixture.cluster.storage_disks[0].list().unwrap();
        names
            .iter()
            .filter(|name| name.starts_with("log-") || name.starts_with("fence-"))
            .count()
            == 1
    })
    .await;
    assert_eq!(
        fixture.append_records(&segment, 0).await,
        Err(StorageError::Trimmed(segment.header.segment_id))
    );
    assert_eq!(
        fixture.read_records(&open_segment, 0).await,
        create_records()
    );
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_repairs_a_corrupt_frame_of_an_open_segment() {
    let fixture = Fixture::start(3).await;
    let segment = fixture.start_segment(None, 1).await;
    for index in 0..3 {
        fixture.append_records(&segment, index).await.unwrap();
    }
    fixture.corrupt_log_file(1);
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert_eq!(fixture.read_records(&segment, 1).await, create_records());
}

#[tokio::test(start_paused = true)]
async fn an_open_segment_is_completed_on_a_lagging_replica() {
    let fixture = Fixture::start(3).await;
    let segment = fixture.start_segment(None, 1).await;
    for index in 0..2 {
        fixture.append_records(&segment, index).await.unwrap();
    }
    wait_until("the replica is complete", async || {
        fixture.read_records(&segment, 2).await == create_records()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_is_no_evidence_until_it_has_caught_up_also_after_a_restart() {
    let mut fixture = Fixture::start(3).await;
    let segment = fixture.start_segment(None, 1).await;
    for index in 0..2 {
        fixture.append_records(&segment, index).await.unwrap();
    }
    fixture.cluster.stop_storage_node(1);
    (fixture
        .cluster
        .replace_storage_disk(0, MemoryDisk::default()))
    .await;
    let inspect_first_node = async |fixture: &Fixture| {
        let request = InspectLog {
            segment: segment.header,
        };
        let call = (fixture.client).call_node(segment.replicas[0].0, &request, CALL_TIMEOUT);
        call.await.unwrap().unwrap()
    };
    for _ in 0..2 {
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        assert!(inspect_first_node(&fixture).await.is_damaged);
        fixture.cluster.stop_storage_node(0);
        fixture.cluster.start_storage_node(0).await;
    }
    fixture.cluster.start_storage_node(1).await;
    wait_until("the new disk has caught up", async || {
        !inspect_first_node(&fixture).await.is_damaged
    })
    .await;
    assert_eq!(fixture.read_records(&segment, 0).await, create_records());
}

#[tokio::test(start_paused = true)]
async fn a_segment_without_a_gateway_is_closed() {
    let fixture = Fixture::start(3).await;
    let segment = fixture.start_segment(None, 1).await;
    for index in 0..2 {
        fixture.append_records(&segment, index).await.unwrap();
    }
    let request = ReleaseGateway {
        database_id: segment.header.database_id,
        epoch: segment.header.epoch,
    };
    fixture.client.call(request).await.unwrap();
    let get_end_after = async |seconds| {
        tokio::time::sleep(std::time::Duration::from_secs(seconds)).await;
        let roots = fixture.client.call(GetLiveRoots).await.unwrap();
        roots.databases[0].segments[0].end_position
    };
    assert_eq!(get_end_after(20).await, None);
    assert_eq!(get_end_after(40).await, Some(CommitSequence(6)));
}
