//! A kernel inode of a snapshot's file, and the transfer of its cached pages to another snapshot.
//!
//! Invariants:
//! - `resident` lists every page whose bytes were ever handed to the kernel for this inode, with
//!   their checksum, or is `None`. An inode is retargeted only if it has the list.
//! - An inode is retargeted only while it has no [`InodeUse`]; every read and store holds one.
//! - After a retarget, only a thread that has looked the inode up since may open it. Any other
//!   thread may have reached it by the old snapshot's path, and gets `ESTALE`, which makes the
//!   kernel repeat the path walk.
//! - An inode belongs to one lease, and its attributes are cached no longer than the lease lasts.
//!   The kernel checks them before each cached read (I11).
//! - Pages are stored in the kernel's cache only while no file is open on the inode. A store waits,
//!   uninterruptibly, for any read of the same range, so a process that was killed during such a
//!   wait could neither answer the read nor exit.
//! - The modification time never changes, because the kernel would drop every cached page.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::INodeNo;
use pagelayer_client::{Lease, SnapshotReader};
use pagelayer_core::{Checksum, DatabaseId, FileId, PageKey, PageRef, SnapshotRecord, Timestamp};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::process::UNKNOWN_THREAD_ID;
use crate::services::Services;

/// 64 GiB of default-size blocks, in about 8 MiB. Past it, the inode is not recycled.
const MAX_RESIDENT_PAGE_COUNT: usize = 1 << 18;
const MAX_LOOKUP_THREAD_COUNT: usize = 1 << 16;

pub struct FileInode {
    pub number: INodeNo,
    pub database_id: DatabaseId,
    pub file: FileId,
    pub lease: Lease,
    pub modified_at: Timestamp,
    state: Mutex<State>,
    /// Each store holds a read lock.
    open_count: RwLock<usize>,
}

struct State {
    /// `None` during a retarget and after retirement.
    reader: Option<SnapshotReader>,
    use_count: usize,
    /// Boot time.
    looked_up_at: Duration,
    /// The threads that may open the inode; `None` means all.
    lookup_threads: Option<FxHashSet<u32>>,
    /// By page number. A page without a checksum reads as zeros.
    resident: Option<FxHashMap<u64, Option<Checksum>>>,
}

impl FileInode {
    pub fn new(
        number: INodeNo,
        database_id: DatabaseId,
        file: FileId,
        lease: Lease,
        reader: SnapshotReader,
        is_recyclable: bool,
    ) -> Self {
        Self {
            number,
            database_id,
            file,
            lease,
            modified_at: reader.record().sealed_at,
            open_count: RwLock::default(),
            state: Mutex::new(State {
                reader: Some(reader),
                use_count: 0,
                looked_up_at: Duration::ZERO,
                lookup_threads: None,
                resident: is_recyclable.then(FxHashMap::default),
            }),
        }
    }

    /// Marks an inode that an earlier process created, and may have retargeted.
    pub fn into_inherited(mut self, modified_at: Timestamp) -> Self {
        self.modified_at = modified_at;
        self.state.get_mut().lookup_threads = Some(FxHashSet::default());
        self
    }

    pub fn get_record(&self) -> Option<SnapshotRecord> {
        let state = self.state.lock();
        state.reader.as_ref().map(|reader| *reader.record())
    }

    pub fn record_lookup(&self, thread_id: u32, now: Duration) {
        let mut state = self.state.lock();
        state.looked_up_at = now;
        if thread_id == UNKNOWN_THREAD_ID {
            // Such callers cannot be told apart, so their lookups cannot be matched to their opens.
            state.resident = None;
        }
        if let Some(threads) = &mut state.lookup_threads {
            if threads.len() == MAX_LOOKUP_THREAD_COUNT {
                threads.clear();
            }
            threads.insert(thread_id);
        }
    }

    /// Starts a use for an open by `thread_id`, or for the mount itself if that is `None`.
    pub fn start_use(self: &Arc<Self>, thread_id: Option<u32>) -> Option<InodeUse> {
        let mut state = self.state.lock();
        if let (Some(thread_id), Some(threads)) = (thread_id, &state.lookup_threads)
            && !threads.contains(&thread_id)
        {
            return None;
        }
        let reader = state.reader.clone()?;
        state.use_count += 1;
        drop(state);
        let (inode, is_open) = (self.clone(), thread_id.is_some());
        if is_open {
            *self.open_count.write() += 1;
        }
        Some(InodeUse {
            inode,
            reader,
            is_open,
        })
    }

    /// The time since the last lookup, or `None` while the inode is in use.
    pub fn get_idle_time(&self, now: Duration) -> Option<Duration> {
        let state = self.state.lock();
        (state.use_count == 0).then(|| now.saturating_sub(state.looked_up_at))
    }

    pub fn is_recyclable(&self) -> bool {
        self.state.lock().resident.is_some()
    }

    /// Takes the inode from its snapshot, unless it is in use.
    pub fn try_detach(&self) -> bool {
        let mut state = self.state.lock();
        if state.use_count == 0 {
            state.reader = None;
        }
        state.use_count == 0
    }

    /// Gives a detached inode, which last held `previous`, to the snapshot of `reader`.
    ///
    /// `changed_pages`, if known, includes every page that differs between the two.
    pub async fn retarget(
        &self,
        services: &Arc<Services>,
        previous: &SnapshotRecord,
        reader: &SnapshotReader,
        changed_pages: Option<&[u64]>,
    ) -> anyhow::Result<()> {
        let resident = self.state.lock().resident.take();
        let mut resident = resident.ok_or_else(|| anyhow::anyhow!("its contents are unknown"))?;
        let candidates =
            changed_pages.map_or_else(|| resident.keys().copied().collect(), Vec::from);
        let (file, geometry) = (self.file, reader.record().geometry);
        let size = reader.record().file_sizes[file].unwrap_or(0);
        let previous_size = previous.file_sizes[file].unwrap_or(0);
        let mut stale_ranges: Vec<std::ops::Range<u64>> = Vec::new();
        for page_number in candidates {
            let key = PageKey { file, page_number };
            let Some(&cached) = resident.get(&page_number) else {
                continue;
            };
            if reader.lookup(key).await?.map(|page| page.checksum) != cached {
                resident.remove(&page_number);
                let start = geometry.page_offset(key);
                let end = start + geometry.page_bytes(key) as u64;
                match stale_ranges.last_mut() {
                    Some(range) if range.end == start => range.end = end,
                    _ => stale_ranges.push(start..end),
                }
            }
        }
        let (notifier, number) = (services.get_notifier().clone(), self.number);
        let update_kernel = move || -> io::Result<()> {
            if size > previous_size {
                // A size change in the attributes would drop every cached page; a store does not.
                notifier.store(number, size - 1, &[0])?;
                stale_ranges.extend([
                    previous_size.saturating_sub(1)..previous_size,
                    size - 1..size,
                ]);
            } else if size < previous_size {
                metrics::counter!("pagelayer_mount_truncated_inodes_total").increment(1);
                stale_ranges.push(size..previous_size);
            }
            for range in stale_ranges {
                let length = (range.end - range.start) as i64;
                notifier.inval_inode(number, range.start as i64, length)?;
            }
            notifier.inval_inode(number, -1, 0)
        };
        services.environment().run_blocking(update_kernel).await?;
        let mut state = self.state.lock();
        state.resident = Some(resident);
        state.lookup_threads = Some(FxHashSet::default());
        state.reader = Some(reader.clone());
        Ok(())
    }
}

/// Keeps an inode on its snapshot.
pub struct InodeUse {
    pub inode: Arc<FileInode>,
    pub reader: SnapshotReader,
    is_open: bool,
}

impl InodeUse {
    /// Must precede handing any bytes of the page to the kernel. Returns whether it had some before.
    pub fn record_resident(&self, key: PageKey, page: Option<&PageRef>) -> bool {
        let mut state = self.inode.state.lock();
        let Some(resident) = &mut state.resident else {
            return false;
        };
        let previous = resident.insert(key.page_number, page.map(|page| page.checksum));
        if resident.len() > MAX_RESIDENT_PAGE_COUNT {
            state.resident = None;
        }
        previous.is_some()
    }

    /// Whether the kernel was given the page. It may have evicted it since.
    pub fn is_resident(&self, key: PageKey) -> bool {
        let state = self.inode.state.lock();
        (state.resident.as_ref()).is_some_and(|resident| resident.contains_key(&key.page_number))
    }

    /// Copies a page into the kernel's cache, unless a file is open on the inode.
    pub fn store_page(&self, services: &Services, key: PageKey, page: &PageRef, plain: &Bytes) {
        let record = self.reader.record();
        let offset = record.geometry.page_offset(key);
        // A store past the end would grow the file.
        let size = record.file_sizes[key.file].unwrap_or(0);
        let open_count = self.inode.open_count.read();
        if *open_count > 0 || key.file != self.inode.file || offset + plain.len() as u64 > size {
            return;
        }
        self.record_resident(key, Some(page));
        match services
            .get_notifier()
            .store(self.inode.number, offset, plain)
        {
            Ok(()) => metrics::counter!("pagelayer_mount_kernel_stores_total").increment(1),
            Err(error) => tracing::debug!(%error, "cannot store a page in the kernel's cache"),
        }
    }
}

impl Drop for InodeUse {
    fn drop(&mut self) {
        if self.is_open {
            *self.inode.open_count.write() -= 1;
        }
        self.inode.state.lock().use_count -= 1;
    }
}
