//! What every part of a mount shares.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{Errno, INodeNo, Notifier};
use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::{Environment, LeaseId, SnapshotId};
use pagelayer_rpc::protocol::metadata::MetadataError;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};

use crate::Options;
use crate::aliases::StaleSnapshots;
use crate::pages::PageSource;
use crate::resume_table::{Record, RecordSlot, ResumeTable};

/// For the read-ahead of the whole mount. 6 MiB in flight fill a link of 1.2 GB/s at 5 ms for each page.
pub const MAX_CONCURRENT_FETCH_COUNT: usize = 24;
const CACHE_BYTES_PER_MISS: u64 = 16 << 20;
const MIN_CONCURRENT_MISS_COUNT: usize = 32;

pub struct Services {
    pub options: Options,
    pub cluster: Cluster,
    pub pages: Arc<PageSource>,
    pub resume_table: ResumeTable,
    pub read_ahead_permits: Semaphore,
    /// Pages in flight are outside the cache's budget, so readers' misses are limited too.
    pub miss_permits: Semaphore,
    pub misses: Notify,
    pub stale_snapshots: StaleSnapshots,
    /// Set before the first request is served.
    pub notifier: OnceLock<Notifier>,
    stale_snapshot_records: Mutex<FxHashMap<SnapshotId, RecordSlot>>,
    next_inode_number: AtomicU64,
}

impl Services {
    pub fn new(
        options: Options,
        cluster: Cluster,
        pages: Arc<PageSource>,
        resume_table: ResumeTable,
    ) -> Self {
        // Numbers from an earlier process are all lower: none allocates one for each nanosecond.
        let first_inode_number = cluster.context().environment.boot_time().as_nanos() as u64;
        let miss_count = (options.memory_cache_size.as_u64() / CACHE_BYTES_PER_MISS) as usize;
        Self {
            miss_permits: Semaphore::new(miss_count.max(MIN_CONCURRENT_MISS_COUNT)),
            misses: Notify::new(),
            options,
            cluster,
            pages,
            resume_table,
            read_ahead_permits: Semaphore::new(MAX_CONCURRENT_FETCH_COUNT),
            stale_snapshots: StaleSnapshots::default(),
            stale_snapshot_records: Mutex::default(),
            notifier: OnceLock::new(),
            next_inode_number: AtomicU64::new(first_inode_number),
        }
    }

    pub fn environment(&self) -> &Environment {
        &self.cluster.context().environment
    }

    pub fn get_boot_time(&self) -> Duration {
        self.environment().boot_time()
    }

    pub fn get_notifier(&self) -> &Notifier {
        self.notifier.get().expect("the session has been created")
    }

    pub fn allocate_inode_number(&self) -> INodeNo {
        INodeNo(self.next_inode_number.fetch_add(1, Ordering::Relaxed))
    }

    /// Changes the directory that links give for the snapshot, also after a takeover.
    pub fn record_stale_file(&self, snapshot_id: SnapshotId, lease_id: LeaseId) {
        let mut records = self.stale_snapshot_records.lock();
        let lease_id = self
            .stale_snapshots
            .record_stale_file(snapshot_id, lease_id);
        let record = Record::StaleSnapshot(snapshot_id, lease_id);
        records.insert(snapshot_id, self.resume_table.add_record(record));
    }

    /// Makes the kernel ask for the attributes before its next read, cached or not. Never waits.
    pub fn invalidate_attributes(&self, inode_number: INodeNo) {
        if let Err(error) = self.get_notifier().inval_inode(inode_number, -1, 0) {
            tracing::debug!(%error, "attribute invalidation failed");
        }
    }
}

/// Returns the errno for a request on a path, and logs the cause, which an errno cannot carry.
pub fn report_path_error(error: ClientError) -> Errno {
    let errno = match &error {
        ClientError::Metadata(MetadataError::NotFound(_)) => return Errno::ENOENT,
        ClientError::SnapshotGone(_) => {
            tracing::info!("{error}");
            return Errno::ENOENT;
        }
        // The kernel repeats the path walk, which then takes a new lease.
        ClientError::Metadata(MetadataError::LeaseEnded(_)) => Errno::ESTALE,
        _ if error.is_retryable() => Errno::ETIMEDOUT,
        _ => Errno::EIO,
    };
    tracing::warn!(%error, "request failed");
    errno
}
