//! The durable state of one gateway term, as the sequencer uses it.
//!
//! The engine's writes and `fsync` calls return before anything is durable. File contents enter
//! the log only through [`Store::log_files`] and [`Store::capture_files`], so a WAL that a
//! checkpoint removes before either call is never sent to a storage node.

use std::path::Path;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use pagelayer_core::{CommitSequence, Epoch, SnapshotId, SnapshotRecord};

use super::fork::VolumeFork;
pub use super::record::SequencerRecord;
pub use super::seal::SealRequest;
pub use crate::term_signal::TermEnded;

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

#[async_trait]
pub trait Store: Send + Sync + 'static {
    fn epoch(&self) -> Epoch;

    /// Changes with each import, clone and restore.
    fn lineage(&self) -> u64;

    /// The database file that the engine opens.
    fn database_path(&self) -> &Path;

    /// The newest committed snapshot, published or not. `None` until a new database's first seal.
    fn get_newest_snapshot(&self) -> Option<SnapshotRecord>;

    /// The payloads of the sequencer records that earlier terms logged from R on, in log order.
    /// The engine's files may already hold any of them. Only the first call returns records.
    fn take_recovered_records(
        &self,
    ) -> BoxStream<'static, Result<(CommitSequence, Bytes), TermEnded>>;

    /// The position that the next record gets. The volume's own records take positions too.
    fn get_next_position(&self) -> CommitSequence;

    /// Assigns `record` its position at once, ahead of file contents that are still uploading.
    /// The caller bounds the bytes that are not yet durable.
    fn append_record(&self, record: SequencerRecord) -> Result<CommitSequence, TermEnded>;

    /// Waits until every record up to and including `position` is durable (I5). For a record of
    /// this term, that also proves that the epoch was current after it was appended.
    async fn wait_until_durable(&self, position: CommitSequence) -> Result<(), TermEnded>;

    /// Proves that no later term had acknowledged a write when the call started.
    async fn confirm_epoch(&self) -> Result<(), TermEnded>;

    /// Logs the engine's files as they are at the call. Resolves once they have entered the log,
    /// so that a record appended afterwards is durable only if they are.
    fn log_files(&self) -> Pending<()>;

    /// Captures the engine's files as they are at the call, without blocking, and commits them as
    /// a seal in the background. Seals commit in call order.
    ///
    /// Resolves to the newest committed snapshot. That is the previous one if neither a page nor a
    /// sequencer record lies between the two cuts.
    ///
    /// The snapshot is the database file of `fork`, or else the engine's. The recovery point always
    /// holds the engine's files, with their WAL. The seal of a fork must resolve before the next call.
    fn capture_files(
        &self,
        request: SealRequest,
        fork: Option<VolumeFork>,
    ) -> Pending<SnapshotRecord>;

    /// Forks the engine's files as they are at the call. No other seal may commit while it is in use.
    fn fork_files(&self) -> VolumeFork;

    async fn wait_until_published(&self, snapshot_id: SnapshotId) -> Result<(), TermEnded>;

    fn get_load(&self) -> StoreLoad;
}
