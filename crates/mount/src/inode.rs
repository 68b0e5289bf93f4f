//! A kernel inode of one file of one snapshot.
//!
//! Invariants:
//! - An inode never passes to another snapshot, and its number is never used again (I20). The kernel
//!   can reach it without a lookup, through a bind mount, an `O_PATH` descriptor or a file handle.
//! - An inode belongs to one lease, and its attributes are cached no longer than the lease lasts.
//!   The kernel checks them before each cached read (I11).
//! - Cached pages are dropped only while no file is open on the inode. Dropping waits,
//!   uninterruptibly, for reads in progress, so a process that was killed during such a wait could
//!   neither answer the read nor exit.

use std::sync::Arc;

use fuser::INodeNo;
use pagelayer_client::{Lease, SnapshotReader};
use pagelayer_core::{DatabaseId, FileId, PageKey, SnapshotRecord, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

use crate::services::Services;

/// 64 GiB of default-size blocks, in about 4 MiB. Further pages count as not resident.
const MAX_RESIDENT_PAGE_COUNT: usize = 1 << 18;
const MODIFICATION_TIME_PERIOD_SECONDS: i64 = 60;
const MICROSECONDS_PER_SECOND: i64 = 1_000_000;

/// Returns `sealed_at`, moved back by less than a minute to a second that `ordinal` selects.
///
/// rsync compares whole seconds, and several snapshots of one size can be sealed in a second.
/// Two results share a second only if their ordinals differ by a multiple of 60 and their seals
/// by less than a minute. They ascend while consecutive seals are at least a second apart.
pub fn compute_modification_time(sealed_at: Timestamp, ordinal: u64) -> Timestamp {
    let residue = (ordinal % MODIFICATION_TIME_PERIOD_SECONDS as u64) as i64;
    let seconds = sealed_at.0.div_euclid(MICROSECONDS_PER_SECOND);
    let lag_seconds = (seconds - residue).rem_euclid(MODIFICATION_TIME_PERIOD_SECONDS);
    Timestamp(sealed_at.0 - lag_seconds * MICROSECONDS_PER_SECOND)
}

pub struct FileInode {
    pub number: INodeNo,
    pub database_id: DatabaseId,
    pub record: SnapshotRecord,
    pub file: FileId,
    pub lease: Lease,
    pub modified_at: Timestamp,
    /// Each open file holds a read lock.
    pub open_lock: Arc<RwLock<()>>,
    /// The numbers of the pages that the kernel's cache was given. It may have evicted them since.
    pub resident_pages: Mutex<FxHashSet<u64>>,
}

impl FileInode {
    pub async fn start_use(self: Arc<Self>, reader: SnapshotReader) -> InodeUse {
        InodeUse {
            _open_guard: self.open_lock.clone().read_owned().await,
            inode: self,
            reader,
        }
    }

    pub fn is_open(&self) -> bool {
        self.open_lock.try_write().is_err()
    }

    /// Frees the kernel's cached pages in the background, unless a file is open.
    pub fn drop_cached_pages(&self, services: &Arc<Services>) {
        let Ok(guard) = self.open_lock.clone().try_write_owned() else {
            return;
        };
        *self.resident_pages.lock() = FxHashSet::default();
        let (services, number) = (services.clone(), self.number);
        tokio::task::spawn_blocking(move || {
            let _guard = guard;
            services.get_notifier().inval_inode(number, 0, 0)
        });
    }
}

/// The inode of an open file, with the reader of its snapshot.
pub struct InodeUse {
    pub inode: Arc<FileInode>,
    pub reader: SnapshotReader,
    _open_guard: OwnedRwLockReadGuard<()>,
}

impl InodeUse {
    /// Returns whether the kernel's cache was given the page before.
    pub fn record_resident(&self, key: PageKey) -> bool {
        let mut pages = self.inode.resident_pages.lock();
        if pages.len() == MAX_RESIDENT_PAGE_COUNT {
            return pages.contains(&key.page_number);
        }
        !pages.insert(key.page_number)
    }

    pub fn is_resident(&self, key: PageKey) -> bool {
        self.inode.resident_pages.lock().contains(&key.page_number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_seconds(interval_microseconds: i64, snapshot_count: u64) -> Vec<i64> {
        let compute_seconds = |ordinal| {
            let sealed_at = 1_800_000_000_123_456 + ordinal as i64 * interval_microseconds;
            let modified_at = compute_modification_time(Timestamp(sealed_at), ordinal + 17);
            assert!((0..60_000_000).contains(&(sealed_at - modified_at.0)));
            modified_at.0 / MICROSECONDS_PER_SECOND
        };
        (0..snapshot_count).map(compute_seconds).collect()
    }

    #[test]
    fn sixty_consecutive_snapshots_have_distinct_seconds_at_any_seal_interval() {
        for interval_microseconds in [0, 1, 50_000, 500_000, 999_999] {
            let seconds = list_seconds(interval_microseconds, 60);
            assert_eq!(FxHashSet::from_iter(seconds).len(), 60);
        }
    }

    #[test]
    fn seconds_ascend_if_seals_are_a_second_apart() {
        for interval_microseconds in [1_000_000, 1_700_000, 10_000_000, 3_600_000_000] {
            let seconds = list_seconds(interval_microseconds, 1000);
            assert!(seconds.is_sorted_by(|earlier, later| earlier < later));
        }
    }
}
