//! Requests to a storage node.

use bytes::Bytes;
use pagelayer_core::{
    BootId, CommitSequence, DatabaseId, EncodedPage, Epoch, PageId, PageRef, SegmentId,
};
use serde::{Deserialize, Serialize};

use crate::define_request;

/// The most pages in one [`PutPages`], [`GetPages`] or [`CheckPages`] request.
pub const MAX_REQUEST_PAGE_COUNT: usize = 65_536;
/// The most stored bytes that one [`GetPages`] request may name.
pub const MAX_READ_BYTES: usize = 128 * 1024 * 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StorageError {
    /// Stop writing: a later gateway has fenced the segment.
    #[error("log segment {segment_id} is fenced by epoch {epoch}")]
    Fenced { segment_id: SegmentId, epoch: Epoch },
    /// Start a new segment: the node has restarted since this one was created (I8).
    #[error("the storage node has restarted since log segment {0} was created")]
    Restarted(SegmentId),
    /// Stop using the segment: Raft no longer lists it. For a writer's open segment this means
    /// the same as `Fenced`.
    #[error("log segment {0} has been trimmed")]
    Trimmed(SegmentId),
    /// Resend from `expected_position`.
    #[error("the log replica expects position {expected_position}")]
    Gap { expected_position: CommitSequence },
    /// Use another node, or retry once space has returned.
    #[error("the storage node's disk is full")]
    DiskFull,
    /// Use another node.
    #[error("the storage node failed: {0}")]
    Failed(String),
    /// A retry fails too.
    #[error("invalid storage request: {0}")]
    Invalid(String),
}

/// Stores pages, and replies after `fsync`. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutPages {
    pub pages: Vec<(PageRef, EncodedPage)>,
    /// Set by compaction, which must be able to write on a full disk in order to free it.
    pub may_use_reserve: bool,
}
define_request!(PutPages => Result<(), StorageError>, "storage.put_pages", Administrator, Bulk);

/// Who waits for a read. A node serves higher priorities first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadPriority {
    Background,
    Prefetch,
    Demand,
}

impl ReadPriority {
    pub fn get_lane(self) -> crate::Lane {
        match self {
            Self::Demand => crate::Lane::Demand,
            Self::Prefetch | Self::Background => crate::Lane::Bulk,
        }
    }
}

/// Returns one element for each id; `None` means try another replica (I1).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPages {
    pub page_ids: Vec<PageId>,
    pub priority: ReadPriority,
}

impl crate::Request for GetPages {
    type Response = Result<Vec<Option<EncodedPage>>, StorageError>;
    const METHOD: &'static str = "storage.get_pages";
    const REQUIRED_ROLE: pagelayer_core::Role = pagelayer_core::Role::Reader;

    fn lane(&self) -> crate::Lane {
        self.priority.get_lane()
    }
}

/// Further bases of a request are ignored.
pub const MAX_BASE_COUNT: usize = 12;

/// A byte range of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageSlice {
    pub page: PageRef,
    pub start: u32,
    pub end: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageDelta {
    pub bases: Vec<PageSlice>,
    /// If shorter than the page, a zstd frame whose prefix is `bases`. Otherwise the plain bytes.
    pub bytes: Bytes,
}

/// Returns the page as a delta against those of `bases` that the node holds, if it holds the page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPageDelta {
    pub page_id: PageId,
    pub bases: Vec<PageSlice>,
}
define_request!(GetPageDelta => Option<PageDelta>, "storage.get_page_delta", Reader, Bulk);

/// Like [`GetPages`] for one page, from a mount that can also get it from its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUnpopularPage {
    pub page_id: PageId,
    pub priority: ReadPriority,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UnpopularPageReply {
    /// `None` means try another replica (I1).
    Page(Option<EncodedPage>),
    /// Other mounts have just read the page: ask the peers.
    Popular,
}

impl crate::Request for GetUnpopularPage {
    type Response = Result<UnpopularPageReply, StorageError>;
    const METHOD: &'static str = "storage.get_unpopular_page";
    const REQUIRED_ROLE: pagelayer_core::Role = pagelayer_core::Role::Reader;

    fn lane(&self) -> crate::Lane {
        self.priority.get_lane()
    }
}

/// Identifies a log segment to a replica, which creates its copy on first use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentHeader {
    pub segment_id: SegmentId,
    pub database_id: DatabaseId,
    /// The epoch of the segment's only writer.
    pub epoch: Epoch,
    pub first_position: CommitSequence,
}

/// Appends records, and returns the replica's durable end position (exclusive) after `fsync`.
///
/// Records that the replica already holds are skipped. An empty append confirms that the segment
/// is not fenced. Requests may be handled out of order: one that starts beyond the replica's end
/// waits up to 250 ms for its predecessors, and then fails with `Gap`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendLog {
    pub segment: SegmentHeader,
    /// The replica's boot id in the segment's Raft record.
    pub boot_id: BootId,
    pub position: CommitSequence,
    pub records: Vec<Bytes>,
}
define_request!(AppendLog => Result<CommitSequence, StorageError>, "storage.append_log", Administrator, Log);

/// Durably refuses all later [`AppendLog`] requests, also for a segment that the node has not seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceLog {
    pub segment: SegmentHeader,
    pub fencing_epoch: Epoch,
}
define_request!(FenceLog => Result<ReplicaState, StorageError>, "storage.fence_log", Administrator, Control);

/// Like [`FenceLog`], but changes nothing: a live writer may still extend the segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectLog {
    pub segment: SegmentHeader,
}
define_request!(InspectLog => Result<ReplicaState, StorageError>, "storage.inspect_log", Reader, Control);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    /// The node's current boot id.
    pub boot_id: BootId,
    /// The end (exclusive) of the contiguous, durable records.
    pub end_position: CommitSequence,
    /// The replica may have lost records from `end_position` on: a frame is unreadable, or the disk
    /// is newer than the segment and has not caught up. Its records are valid, but it is no
    /// evidence that a record is absent: it counts as the one rolled-back disk that I8 allows.
    pub is_damaged: bool,
}

/// Returns consecutive verified records from `position`: at least one if the replica has it, and
/// then up to `max_bytes` and `max_count`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLog {
    pub segment_id: SegmentId,
    pub position: CommitSequence,
    pub max_bytes: u32,
    pub max_count: u64,
}
define_request!(ReadLog => Result<Vec<Bytes>, StorageError>, "storage.read_log", Administrator, Log);

/// Like [`AppendLog`], for re-replicating a segment: no fence or boot id applies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairLog {
    pub segment: SegmentHeader,
    pub position: CommitSequence,
    pub records: Vec<Bytes>,
}
define_request!(RepairLog => Result<CommitSequence, StorageError>, "storage.repair_log", Administrator, Log);

/// Returns whether the node durably holds each page. It reads none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckPages {
    pub page_ids: Vec<PageId>,
}
define_request!(CheckPages => Result<Vec<bool>, StorageError>, "storage.check_pages", Administrator, Bulk);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    Valid,
    Missing,
    Damaged,
}

/// Reads each page on the node, and compares its plain bytes with the reference's checksum.
/// The node repairs a copy that it finds damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyPages {
    pub pages: Vec<PageRef>,
}
define_request!(VerifyPages => Result<Vec<CopyState>, StorageError>, "storage.verify_pages", Administrator, Bulk);
