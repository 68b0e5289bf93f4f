//! The durable state of one gateway term, as the sequencer uses it.
//!
//! The engine's writes and `fsync` calls return before anything is durable. File contents enter
//! the log only through [`VolumeStore::log_files`] and [`VolumeStore::capture_files`], so a WAL that a
//! checkpoint removes before either call is never sent to a storage node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use pagelayer_client::{
    Cluster, LogTail, LogWriter, PageCache, PageWriter, RecoveredLog, SnapshotReader, recover_log,
};
use pagelayer_core::{
    CommitSequence, DatabaseId, Epoch, FileId, RaftIndex, SnapshotId, SnapshotRecord,
};
use pagelayer_rpc::protocol::metadata::{GatewayGrant, ListSnapshots, SnapshotView};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use super::files::Files;
use super::record::LogRecord;
pub use super::record::SequencerRecord;
use super::recovery::RecoveredRecords;
use super::seal::SealJob;
pub use super::seal::SealRequest;
use super::space::StorageSpace;
use super::upload::Job;
use super::{MAX_QUEUED_PAGE_COUNT, SharedVolume, Volume, VolumeFork, VolumeState};
pub use crate::term_signal::TermEnded;
use crate::term_signal::TermSignal;
use crate::term_signal::retry_operation;

const MAX_PREPARED_CAPTURE_COUNT: usize = 256;
const MAX_PENDING_SEAL_COUNT: usize = 16;
const DECODING_CONCURRENCY: usize = 16;

/// The largest plain size of a sequencer record.
pub const MAX_RECORD_BYTES: usize = 16 * 1024 * 1024;

/// The inputs of backpressure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreLoad {
    /// The total size of the engine's WAL files.
    pub wal_bytes: u64,
    /// Database blocks that the engine has written and that are not yet durable.
    pub dirty_bytes: u64,
    /// Whether storage nodes refuse writes for lack of space. Pending writes are retried.
    pub is_disk_full: bool,
}

/// The result of work that was queued by the call and proceeds whether or not this is polled.
pub type Pending<T> = BoxFuture<'static, Result<T, TermEnded>>;

pub struct VolumeStore {
    volume: Volume,
    log: LogWriter,
    lineage: u64,
    recovered: Mutex<Option<(RecoveredRecords, RecoveredLog)>>,
    last_record_position: AtomicU64,
}

impl VolumeStore {
    /// Fences and recovers the log, and rebuilds the files. Everything stops when `signal` ends.
    pub async fn recover(
        cluster: &Cluster,
        database_id: DatabaseId,
        grant: &GatewayGrant,
        cache: PageCache,
        log_tail: LogTail,
        signal: TermSignal,
    ) -> anyhow::Result<Self> {
        let environment = &cluster.context().environment;
        let recovered_log = recover_log(cluster, database_id, grant)
            .await
            .context("log recovery")?;
        let log = recovered_log.writer.clone();
        tokio::spawn(close_log_at_end(log.clone(), signal.clone()));
        environment.crash_point("failover.after_fence").await;

        let snapshot = grant.snapshot.map(|record| {
            let view = SnapshotView {
                raft_index: RaftIndex::default(),
                record,
                manifest: grant.manifest.clone(),
            };
            SnapshotReader::new(cluster, database_id, view)
        });
        let (jobs, job_receiver) = mpsc::unbounded_channel();
        let volume = Volume(Arc::new(SharedVolume {
            cluster: cluster.clone(),
            database_id,
            epoch: grant.epoch,
            geometry: grant
                .snapshot
                .map(|record| record.geometry)
                .unwrap_or_default(),
            signal: signal.clone(),
            page_writer: PageWriter::new(cluster, grant.epoch),
            state: Mutex::new(VolumeState {
                files: Files::default(),
                snapshot,
            }),
            is_sealing: tokio::sync::Mutex::new(true),
            cache,
            space: Arc::default(),
            mounted_snapshots: Default::default(),
            write_locks: Default::default(),
            jobs,
            upload_permits: Arc::new(Semaphore::new(MAX_QUEUED_PAGE_COUNT)),
        }));
        let (capture_sender, capture_receiver) = mpsc::channel(MAX_PREPARED_CAPTURE_COUNT);
        let (seal_sender, seal_receiver) = mpsc::channel(MAX_PENDING_SEAL_COUNT);
        signal.spawn(
            volume
                .clone()
                .run_upload_stage(job_receiver, capture_sender),
        );
        signal.spawn(
            volume
                .clone()
                .run_log_stage(log.clone(), capture_receiver, seal_sender),
        );
        signal.spawn(volume.clone().run_seal_stage(log.clone(), seal_receiver));
        signal.spawn(volume.clone().poll_storage_space());

        let records = (volume
            .recover_files(&grant.recovery_point, &recovered_log, log_tail)
            .await)
            .context("log replay")?;
        environment.crash_point("failover.after_replay").await;
        Ok(Self {
            volume,
            log,
            lineage: grant.lineage,
            last_record_position: AtomicU64::new(records.last_position.0),
            recovered: Mutex::new(Some((records, recovered_log))),
        })
    }

    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    /// Returns the final snapshot of this term, which must accept no more writes. Later seals do
    /// not reach Raft, so the watermark cannot pass what [`Self::page_writer`] writes next (I7).
    pub async fn stop_sealing(&self) -> Option<SnapshotReader> {
        *self.volume.0.is_sealing.lock().await = false;
        self.volume.get_snapshot()
    }

    pub fn page_writer(&self) -> &PageWriter {
        &self.volume.0.page_writer
    }

    /// For the log, the pages and the confirmations of the epoch: the completed end, if something past
    /// it is waiting.
    pub fn get_pending_positions(&self) -> [Option<u64>; 3] {
        let pages = self.page_writer();
        [
            (self.log.durable_position().0, self.log.next_position().0),
            (pages.durable_sequence(), pages.next_sequence()),
            self.log.get_tickets(),
        ]
        .map(|(durable, next)| (durable < next).then_some(durable))
    }

    fn signal(&self) -> &TermSignal {
        &self.volume.0.signal
    }

    fn wait_for_reply<T: Send + 'static>(&self, reply: oneshot::Receiver<T>) -> Pending<T> {
        let signal = self.signal().clone();
        async move {
            // A stage drops its jobs just before its error ends the term.
            match signal.run_or_end(reply.map(Ok::<_, TermEnded>)).await? {
                Ok(value) => Ok(value),
                Err(_) => Err(signal.wait().await),
            }
        }
        .boxed()
    }

    pub fn epoch(&self) -> Epoch {
        self.volume.0.epoch
    }

    /// Changes with each import, clone and restore.
    pub fn get_lineage_id(&self) -> u64 {
        self.lineage
    }

    /// The newest committed snapshot, published or not. `None` until a new database's first seal.
    pub fn get_newest_snapshot(&self) -> Option<SnapshotRecord> {
        self.volume
            .get_snapshot()
            .map(|snapshot| *snapshot.record())
    }

    /// The payloads of the sequencer records that earlier terms logged from R on, in log order.
    /// The engine's files may already hold any of them. Only the first call returns records.
    pub fn take_recovered_records(
        &self,
    ) -> BoxStream<'static, Result<(CommitSequence, Bytes), TermEnded>> {
        let Some((records, log)) = self.recovered.lock().take() else {
            return stream::empty().boxed();
        };
        let overflow = stream::iter(records.overflow_position)
            .flat_map(move |position| log.stream_records(position))
            .err_into::<anyhow::Error>()
            .try_filter_map(|(position, record)| {
                future::ready(LogRecord::parse(record).map_err(Into::into).map(
                    |record| match record {
                        LogRecord::Sequencer(record) => Some((position, record)),
                        LogRecord::FileFragment(_) => None,
                    },
                ))
            });
        let signal = self.signal().clone();
        let environment = self.volume.0.cluster.context().environment.clone();
        let decode_record = move |(position, record): (_, SequencerRecord)| {
            let environment = environment.clone();
            async move {
                Ok((
                    position,
                    environment.run_blocking(move || record.decode()).await?,
                ))
            }
        };
        stream::iter(records.retained)
            .map(Ok)
            .chain(overflow)
            .map_ok(decode_record)
            .try_buffered(DECODING_CONCURRENCY)
            .map_err(move |error| signal.end(format_args!("log replay: {error:#}")))
            .boxed()
    }

    /// The position that the next record gets. The volume's own records take positions too.
    pub fn get_next_position(&self) -> CommitSequence {
        self.log.next_position()
    }

    /// Assigns `record` its position at once, ahead of file contents that are still uploading.
    /// The caller bounds the bytes that are not yet durable.
    pub fn append_record(&self, record: SequencerRecord) -> Result<CommitSequence, TermEnded> {
        self.signal().check()?;
        metrics::counter!("pagelayer_gateway_logged_bytes_total", "kind" => "sequencer")
            .increment(record.encoded_bytes() as u64);
        let position = self.log.append(record.0);
        self.last_record_position
            .fetch_max(position.0, Ordering::Relaxed);
        Ok(position)
    }

    /// Waits until every record up to and including `position` is durable (I5). For a record of
    /// this term, that also proves that the epoch was current after it was appended.
    pub async fn wait_until_durable(&self, position: CommitSequence) -> Result<(), TermEnded> {
        let environment = &self.volume.0.cluster.context().environment;
        environment.crash_point("commit.before_durable").await;
        self.signal()
            .run_or_end(self.log.wait_durable(position))
            .await?;
        environment.crash_point("commit.after_durable").await;
        Ok(())
    }

    /// Proves that no later term had acknowledged a write when the call started.
    pub async fn confirm_epoch(&self) -> Result<(), TermEnded> {
        self.signal().run_or_end(self.log.confirm_epoch()).await
    }

    /// Logs the engine's files as they are at the call. Resolves once they have entered the log,
    /// so that a record appended afterwards is durable only if they are.
    pub fn log_files(&self) -> Pending<()> {
        let (reply, receiver) = oneshot::channel();
        let mut state = self.volume.0.state.lock();
        // After the end of the term the job is dropped, which the receiver notices.
        let _ = self
            .volume
            .0
            .jobs
            .send(Job::Log(state.files.take_changes(), reply));
        self.wait_for_reply(receiver)
    }

    /// Forks the engine's files as they are at the call. No other seal may commit while it is in use.
    pub fn fork_files(&self) -> VolumeFork {
        self.volume.fork()
    }

    /// Captures the engine's files as they are at the call, without blocking, and commits them as
    /// a seal in the background. Seals commit in call order.
    ///
    /// Resolves to the newest committed snapshot. That is the previous one if neither a page nor a
    /// sequencer record lies between the two cuts.
    ///
    /// The snapshot is the database file of `fork`, or else the engine's. The recovery point always
    /// holds the engine's files, with their WAL. The seal of a fork must resolve before the next call.
    pub fn capture_files(
        &self,
        request: SealRequest,
        fork: Option<VolumeFork>,
    ) -> Pending<SnapshotRecord> {
        let fork_image = fork.map(VolumeFork::into_image);
        let (reply, receiver) = oneshot::channel();
        let mut state = self.volume.0.state.lock();
        let seal = Box::new(SealJob {
            request,
            image: state.files.get_image(),
            fork_image,
            base_snapshot_id: state.snapshot.as_ref().map(|reader| reader.record().id),
            captured_at: Instant::now(),
            last_record_position: CommitSequence(self.last_record_position.load(Ordering::Relaxed)),
            watermark: 0,
            file_position: CommitSequence::default(),
            reply,
        });
        // After the end of the term the job is dropped, which the receiver notices.
        let _ = self
            .volume
            .0
            .jobs
            .send(Job::Seal(state.files.take_changes(), seal));
        self.wait_for_reply(receiver)
    }

    pub async fn wait_until_published(&self, snapshot_id: SnapshotId) -> Result<(), TermEnded> {
        let shared = &self.volume.0;
        let publication = crate::snapshots::wait_until_published(
            &shared.cluster,
            shared.database_id,
            snapshot_id,
        );
        self.signal().run_or_end(publication).await
    }

    /// The retained, published snapshots, oldest first.
    pub async fn list_snapshots(&self) -> Result<Vec<SnapshotRecord>, TermEnded> {
        let (cluster, database_id) = (&self.volume.0.cluster, self.volume.0.database_id);
        let listing = retry_operation("list the snapshots", || {
            cluster.call(ListSnapshots { database_id })
        });
        Ok(self.signal().run_or_end(listing).await?.snapshots)
    }

    pub fn get_space(&self) -> &StorageSpace {
        &self.volume.0.space
    }

    pub fn get_load(&self) -> StoreLoad {
        let (pages, sizes) = (self.page_writer(), self.volume.get_file_sizes());
        StoreLoad {
            wal_bytes: sizes.total_bytes() - sizes[FileId::Database].unwrap_or(0),
            dirty_bytes: self.volume.get_dirty_bytes(),
            is_disk_full: pages.is_disk_full() || self.log.is_disk_full(),
        }
    }
}

async fn close_log_at_end(log: LogWriter, signal: TermSignal) {
    let _ = signal
        .run_or_end(
            log.wait_fenced()
                .map(|_| Err::<(), _>("a later gateway has fenced the log")),
        )
        .await;
    log.close();
}
