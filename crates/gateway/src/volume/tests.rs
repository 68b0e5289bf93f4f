//! Compares the volume with plain byte vectors across random operations, seals and crashes, on
//! real metadata and storage nodes in one process.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use pagelayer_client::LogTail;
use pagelayer_core::config::Settings;
use pagelayer_core::{CommitSequence, SnapshotRecord, SnapshotSelector, TableDigest, Timestamp};
use pagelayer_rpc::protocol::metadata::{
    AcquireGateway, Acquisition, CreateDatabase, GatewayInfo, GetRecoveryState, LogSegment,
    StartLogSegment,
};
use pagelayer_rpc::protocol::storage::AppendLog;
use pagelayer_testing::TestCluster;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

use super::record::SequencerRecord;
use super::*;
use crate::volume::store::{Pending, SealRequest};

const BLOCK_BYTES: usize = 256 * 1024;

type Model = BTreeMap<FileId, Vec<u8>>;

struct Fixture {
    _servers: TestCluster,
    cluster: Cluster,
    database_id: DatabaseId,
}

impl Fixture {
    async fn start() -> Self {
        let settings = Settings {
            publication_delay: Some(Duration::ZERO),
            ..Settings::default()
        };
        let servers = TestCluster::start_with(1, 3, settings).await;
        let cluster = servers.connect("gateway").await;
        let name = "freight".to_owned();
        let database_id = cluster.call(CreateDatabase { name }).await.unwrap();
        Self {
            _servers: servers,
            cluster,
            database_id,
        }
    }

    async fn start_term(&self) -> (VolumeStore, TermSignal) {
        self.start_term_with(LogTail::new(&self.cluster, 0)).await
    }

    async fn start_term_with(&self, log_tail: LogTail) -> (VolumeStore, TermSignal) {
        let request = AcquireGateway {
            database_id: self.database_id,
            gateway: GatewayInfo {
                name: "gateway".to_owned(),
                rpc_address: String::new(),
                flight_uri: String::new(),
                http_uri: String::new(),
            },
            request_id: self.cluster.context().environment.random_u64(),
        };
        let Acquisition::Granted(grant) = self.cluster.call(request).await.unwrap() else {
            panic!("a gateway of the same name must get the lease");
        };
        let signal = TermSignal::default();
        let cache = PageCache::new(1 << 20);
        let store = VolumeStore::recover(
            &self.cluster,
            self.database_id,
            &grant,
            cache,
            log_tail,
            signal.clone(),
        );
        (store.await.unwrap(), signal)
    }

    async fn check_seals(
        &self,
        store: &VolumeStore,
        seals: &mut Vec<(Pending<SnapshotRecord>, Model)>,
        seed: u64,
    ) {
        for (seal, expected) in seals.drain(..) {
            let snapshot = self.read_snapshot(store, seal.await.unwrap()).await;
            assert!(
                snapshot == expected,
                "seed {seed}: the snapshot differs from its capture"
            );
        }
    }

    /// Reads a snapshot as a mount does, and checks its digest.
    async fn read_snapshot(&self, store: &VolumeStore, record: SnapshotRecord) -> Model {
        store.wait_until_published(record.id).await.unwrap();
        let selector = SnapshotSelector::Id(record.id);
        let reader = SnapshotReader::open(&self.cluster, self.database_id, selector)
            .await
            .unwrap();
        let mut model: Model = (FileId::ALL.into_iter())
            .filter_map(|file| Some((file, vec![0; record.file_sizes[file]? as usize])))
            .collect();
        let mut digest = TableDigest::default();
        for (key, page) in reader.stream_pages().try_collect::<Vec<_>>().await.unwrap() {
            digest.add(key, page.checksum);
            let bytes = self
                .cluster
                .read_page(page, ReadPriority::Demand)
                .await
                .unwrap();
            let offset = record.geometry.page_offset(key) as usize;
            model.get_mut(&key.file).unwrap()[offset..offset + bytes.len()].copy_from_slice(&bytes);
        }
        assert_eq!(digest, record.digest);
        model
    }
}

async fn read_files(volume: &Volume) -> Model {
    let mut model = Model::new();
    for name in FileId::ALL {
        if let Some(inode) = volume.find_file(name) {
            model.insert(
                name,
                volume.read(inode, 0, usize::MAX).await.unwrap().to_vec(),
            );
        }
    }
    model
}

fn create_seal_request(store: &VolumeStore, append_position: CommitSequence) -> SealRequest {
    SealRequest {
        sealed_at: Timestamp(0),
        commit_sequence: CommitSequence(store.get_next_position().0 - 1),
        append_position,
    }
}

fn start_seal(store: &VolumeStore, append_position: CommitSequence) -> Pending<SnapshotRecord> {
    store.capture_files(create_seal_request(store, append_position), None)
}

async fn write_block(store: &VolumeStore, block_id: u64, value: u8) {
    let inode = store.volume().create_file(FileId::Database);
    let offset = Geometry::default().page_offset(Geometry::block_key(block_id));
    store
        .volume()
        .write(inode, offset, vec![value; BLOCK_BYTES].into())
        .await
        .unwrap();
}

async fn apply_random_operation(random: &mut SmallRng, volume: &Volume, model: &mut Model) {
    let name = FileId::ALL[random.random_range(0..6) % 4];
    let choice = random.random_range(0..12);
    if choice >= 10 && name != FileId::Database {
        let Some(contents) = model.remove(&name) else {
            assert_eq!(volume.unlink_file(name), Err(FileError::NotFound));
            return;
        };
        if choice == 10 {
            return volume.unlink_file(name).unwrap();
        }
        let target = FileId::ALL[random.random_range(1..4)];
        model.insert(target, contents);
        return volume.rename_file(name, target).unwrap();
    }
    let (inode, contents) = (volume.create_file(name), model.entry(name).or_default());
    if choice == 9 {
        contents.resize(random.random_range(0..contents.len() + 5000), 0);
        return volume
            .set_file_size(inode, contents.len() as u64)
            .await
            .unwrap();
    }
    let (offset, length) = match (name, choice) {
        (FileId::Database, 0) => (4096 * random.random_range(0..3), 4096),
        (_, 1) => (
            random.random_range(0..contents.len() + 5000),
            random.random_range(1..9000),
        ),
        (FileId::Database, _) => (12288 + BLOCK_BYTES * random.random_range(0..5), BLOCK_BYTES),
        (_, 2..5) => (contents.len(), random.random_range(1..3 * BLOCK_BYTES)),
        _ => (contents.len(), random.random_range(1..5000)),
    };
    // Few distinct blocks, so that pages often return to earlier contents.
    let mut data = vec![random.random_range(1..4); length];
    if length != BLOCK_BYTES {
        random.fill_bytes(&mut data[..length.min(100)]);
    }
    contents.resize(contents.len().max(offset + length), 0);
    contents[offset..offset + length].copy_from_slice(&data);
    volume
        .write(inode, offset as u64, data.into())
        .await
        .unwrap();
}

async fn check_random_history(seed: u64) {
    let fixture = Fixture::start().await;
    let mut random = SmallRng::seed_from_u64(seed);
    // The states that recovery may give: the last durable capture and those after it.
    let mut recoverable = vec![Model::new()];
    for _ in 0..6 {
        let (store, signal) = fixture.start_term().await;
        let mut model = read_files(store.volume()).await;
        assert!(
            recoverable.contains(&model),
            "seed {seed}: recovery gave files that no capture saw"
        );
        store.volume().create_file(FileId::Database);
        recoverable = vec![model.clone()];
        model.entry(FileId::Database).or_default();
        let mut seals = Vec::new();
        for _ in 0..random.random_range(20..60) {
            apply_random_operation(&mut random, store.volume(), &mut model).await;
            match random.random_range(0..24) {
                0..2 => {
                    store.log_files().await.unwrap();
                    let position = store
                        .append_record(SequencerRecord::encode(b"marker"))
                        .unwrap();
                    store.wait_until_durable(position).await.unwrap();
                    recoverable = vec![model.clone()];
                }
                2..4 => {
                    drop(store.log_files());
                    recoverable.push(model.clone());
                }
                choice @ 4..8 => {
                    let (mut expected, mut fork) = (model.clone(), None);
                    if choice % 2 == 0 {
                        fixture.check_seals(&store, &mut seals, seed).await;
                        let volume = fork.insert(store.fork_files()).volume();
                        for _ in 0..random.random_range(0..12) {
                            apply_random_operation(&mut random, volume, &mut expected).await;
                            if random.random_bool(0.3) {
                                apply_random_operation(&mut random, store.volume(), &mut model)
                                    .await;
                            }
                        }
                        assert!(
                            read_files(volume).await == expected,
                            "seed {seed}: a read of the fork differs"
                        );
                    }
                    expected.retain(|name, _| *name == FileId::Database);
                    let request = create_seal_request(&store, store.get_next_position());
                    seals.push((store.capture_files(request, fork), expected));
                    if choice % 2 == 0 {
                        fixture.check_seals(&store, &mut seals, seed).await;
                    }
                    recoverable.push(model.clone());
                }
                8..10 => fixture.check_seals(&store, &mut seals, seed).await,
                10..13 => assert!(
                    read_files(store.volume()).await == model,
                    "seed {seed}: a read differs"
                ),
                13..18 => tokio::task::yield_now().await,
                _ => {}
            }
        }
        signal.end("simulated crash");
    }
}

#[tokio::test(start_paused = true)]
async fn files_snapshots_and_recovery_match_a_model() {
    let seed_count =
        std::env::var("PAGELAYER_SEED_COUNT").map_or(6, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        check_random_history(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rewriting_a_block_with_the_same_bytes_uploads_nothing_and_makes_no_snapshot() {
    let fixture = Fixture::start().await;
    let (store, _signal) = fixture.start_term().await;
    write_block(&store, 0, 7).await;
    let first = start_seal(&store, store.get_next_position()).await.unwrap();
    let uploaded_count = store.page_writer().next_sequence();
    write_block(&store, 0, 7).await;
    let second = start_seal(&store, store.get_next_position()).await.unwrap();
    assert_eq!(second, first);
    assert_eq!(store.page_writer().next_sequence(), uploaded_count);
}

#[tokio::test(start_paused = true)]
async fn seals_go_on_past_the_depth_limit_of_the_layer_chain() {
    let fixture = Fixture::start().await;
    let (store, _signal) = fixture.start_term().await;
    let mut record = None;
    for value in 1..=40 {
        write_block(&store, u64::from(value % 2), value).await;
        record = start_seal(&store, store.get_next_position()).await.ok();
    }
    assert_eq!(record.unwrap().id.0, 40);
    assert!(
        fixture.read_snapshot(&store, record.unwrap()).await == read_files(store.volume()).await
    );
}

#[tokio::test(start_paused = true)]
async fn recovery_returns_the_sequencer_records_from_the_append_position() {
    let fixture = Fixture::start().await;
    let (store, signal) = fixture.start_term().await;
    let mut expected = Vec::new();
    for value in 0..200 {
        let payload = Bytes::from(vec![value; 300]);
        expected.push((
            store
                .append_record(SequencerRecord::encode(&payload))
                .unwrap(),
            payload,
        ));
        if value == 100 {
            write_block(&store, 0, 1).await;
            start_seal(&store, expected[50].0).await.unwrap();
        }
    }
    store.wait_until_durable(expected[199].0).await.unwrap();
    signal.end("simulated crash");
    let (store, _signal) = fixture.start_term().await;
    let recovered: Vec<_> = store.take_recovered_records().try_collect().await.unwrap();
    assert_eq!(recovered, expected[50..]);
}

/// superfly/litefs issue 138: one transaction id had two contents after a primary change.
#[tokio::test(start_paused = true)]
async fn replaced_term_can_neither_append_nor_seal() {
    let fixture = Fixture::start().await;
    for is_seal in [false, true] {
        let (old_store, _old_signal) = fixture.start_term().await;
        write_block(&old_store, 0, 1).await;
        let sealed = start_seal(&old_store, old_store.get_next_position())
            .await
            .unwrap();
        let expected = read_files(old_store.volume()).await;
        write_block(&old_store, 0, 2).await;
        let (_, new_signal) = fixture.start_term().await;
        if is_seal {
            start_seal(&old_store, old_store.get_next_position())
                .await
                .unwrap_err();
        } else if let Ok(position) = old_store.append_record(SequencerRecord::encode(b"late")) {
            old_store.wait_until_durable(position).await.unwrap_err();
        }
        old_store.confirm_epoch().await.unwrap_err();

        new_signal.end("simulated crash");
        let (store, _signal) = fixture.start_term().await;
        assert_eq!(store.get_newest_snapshot(), Some(sealed));
        assert!(read_files(store.volume()).await == expected);
        assert_eq!(
            store.take_recovered_records().try_collect::<Vec<_>>().await,
            Ok(Vec::new())
        );
    }
}

/// Appends to the first `replica_count` replicas, as the segment's writer would.
async fn append_to_replicas(
    cluster: &Cluster,
    segment: &LogSegment,
    replica_count: usize,
    position: CommitSequence,
    payload: &str,
) {
    for &(node_id, boot_id) in &segment.replicas[..replica_count] {
        let request = AppendLog {
            segment: segment.header,
            boot_id,
            position,
            records: vec![SequencerRecord::encode(payload.as_bytes()).0],
        };
        let reply = cluster.call_node(node_id, &request, Duration::from_secs(60));
        reply.await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_ignores_a_copied_record_above_the_end_of_its_segment() {
    let fixture = Fixture::start().await;
    let (cluster, database_id) = (&fixture.cluster, fixture.database_id);
    let (store, signal) = fixture.start_term().await;
    signal.end("the test writes the log itself");
    let state = cluster
        .call(GetRecoveryState { database_id })
        .await
        .unwrap();
    let segment = state.segments.last().unwrap();
    let first_position = segment.header.first_position;
    let second_position = first_position.next();
    append_to_replicas(cluster, segment, 2, first_position, "first").await;
    append_to_replicas(cluster, segment, 1, second_position, "unacknowledged").await;

    let log_tail = LogTail::new(cluster, u64::MAX);
    log_tail.trim(&state.segments, first_position);
    let mut record_count = 0;
    while record_count < 2 {
        record_count += log_tail.extend(&state.segments).await.unwrap().len();
    }

    let request = StartLogSegment {
        database_id,
        epoch: store.epoch(),
        previous_segment_id: Some(segment.header.segment_id),
        first_position: second_position,
        replicas: segment.replicas.clone(),
    };
    let next_segment = cluster.call(request).await.unwrap();
    append_to_replicas(cluster, &next_segment, 2, second_position, "second").await;

    let (store, _signal) = fixture.start_term_with(log_tail).await;
    let records: Vec<_> = store.take_recovered_records().try_collect().await.unwrap();
    assert_eq!(
        records,
        [
            (first_position, "first".into()),
            (second_position, "second".into())
        ]
    );
}
