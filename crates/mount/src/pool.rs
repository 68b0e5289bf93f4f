//! The snapshots that one lease has loaded, and their inodes.
//!
//! A snapshot is loaded only from a view read while this lease existed, so one that the lease
//! covers is still retained. A new snapshot takes the inode of a closed one if it can, and with it
//! the kernel's cached pages; in steady state two inodes alternate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use pagelayer_client::{Lease, Result, SnapshotReader};
use pagelayer_core::{DatabaseId, FileId, SnapshotId, SnapshotRecord, SnapshotSelector};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use crate::changes::ChangeHistory;
use crate::inode::FileInode;
use crate::options::KernelCacheMode;
use crate::resume_table::{HandleRecord, RecordSlot};
use crate::services::Services;

/// A thread that stalls this long between its lookup and its open costs the kernel's one retry.
const MIN_IDLE_TIME: Duration = Duration::from_millis(500);
/// A closed snapshot keeps its inodes, and their cached pages, for this long.
const RETIREMENT_DELAY: Duration = Duration::from_secs(30);
/// The newest closed snapshots are kept regardless, to be recycled.
const SPARE_SNAPSHOT_COUNT: usize = 2;
const MAX_IDLE_SNAPSHOT_COUNT: usize = 64;

/// Every file inode of the mount that may be opened or read.
pub type InodeDirectory = Arc<RwLock<FxHashMap<INodeNo, Arc<FileInode>>>>;

struct LoadedSnapshot {
    reader: SnapshotReader,
    inodes: BTreeMap<FileId, Arc<FileInode>>,
}

impl LoadedSnapshot {
    fn get_idle_time(&self, now: Duration) -> Option<Duration> {
        let mut idle_times = self.inodes.values().map(|inode| inode.get_idle_time(now));
        idle_times.try_fold(Duration::MAX, |minimum, time| Some(minimum.min(time?)))
    }
}

pub struct InodePool {
    pub lease: Lease,
    pub changes: ChangeHistory,
    services: Arc<Services>,
    database_id: DatabaseId,
    directory: InodeDirectory,
    snapshots: Mutex<BTreeMap<SnapshotId, LoadedSnapshot>>,
    /// Held while a new snapshot gets its inode, so that lookups wait for the recycled one.
    recycling_lock: tokio::sync::Mutex<()>,
    _lease_record: RecordSlot,
}

impl InodePool {
    pub fn new(
        services: Arc<Services>,
        directory: InodeDirectory,
        database_id: DatabaseId,
        lease: Lease,
        lease_record: RecordSlot,
    ) -> Self {
        Self {
            lease,
            changes: ChangeHistory::default(),
            services,
            database_id,
            directory,
            snapshots: Mutex::default(),
            recycling_lock: tokio::sync::Mutex::default(),
            _lease_record: lease_record,
        }
    }

    /// Returns the reader of a snapshot that the caller knows to be published, if it is retained.
    pub async fn get_reader(&self, snapshot_id: SnapshotId) -> Result<SnapshotReader> {
        if self.lease.is_pinned(snapshot_id)
            && let Some(snapshot) = self.snapshots.lock().get(&snapshot_id)
        {
            return Ok(snapshot.reader.clone());
        }
        let selector = SnapshotSelector::Id(snapshot_id);
        let cluster = self.services.pages.create_index_client(self.database_id);
        let reader = SnapshotReader::open(&cluster, self.database_id, selector);
        Ok(self.add_reader(reader.await?))
    }

    /// Loads a snapshot, and returns the reader that it already had, if any.
    pub fn add_reader(&self, reader: SnapshotReader) -> SnapshotReader {
        let mut snapshots = self.snapshots.lock();
        get_or_insert(&mut snapshots, &reader).reader.clone()
    }

    /// Returns the inode of a file if it has one, and allows `thread_id` to open it.
    pub fn find_inode(
        &self,
        snapshot_id: SnapshotId,
        file: FileId,
        thread_id: Option<u32>,
    ) -> Option<Arc<FileInode>> {
        // The lock orders the lookup before or after a retarget.
        let snapshots = self.snapshots.lock();
        let inode = snapshots.get(&snapshot_id)?.inodes.get(&file)?;
        if let Some(thread_id) = thread_id {
            inode.record_lookup(thread_id, self.services.get_boot_time());
        }
        Some(inode.clone())
    }

    /// Gives a file an inode if it has none. The snapshots from `latest_id` on take the inode of an
    /// older one; then the result is that snapshot's id.
    pub async fn assign_inode(
        &self,
        reader: &SnapshotReader,
        file: FileId,
        latest_id: SnapshotId,
    ) -> Option<SnapshotId> {
        let record = reader.record();
        let is_recyclable = file == FileId::Database
            && self.services.options.kernel_cache == KernelCacheMode::Recycled;
        if !is_recyclable || record.id < latest_id {
            self.add_new_inode(reader, file, is_recyclable);
            return None;
        }
        let _recycling_guard = self.recycling_lock.lock().await;
        if self.find_inode(record.id, file, None).is_some() {
            return None;
        }
        if let Some((inode, previous)) = self.detach_spare_inode(record, latest_id) {
            let changed_pages = self.changes.list_changed_pages(previous.id, record.id);
            let retarget =
                inode.retarget(&self.services, &previous, reader, changed_pages.as_deref());
            match retarget.await {
                Ok(()) if self.insert_inode(reader, &inode) => {
                    metrics::counter!("pagelayer_mount_recycled_inodes_total").increment(1);
                    return Some(previous.id);
                }
                Ok(()) => {}
                Err(error) => tracing::warn!(%error, "cannot recycle an inode"),
            }
            self.retire_inode(&inode);
        }
        self.add_new_inode(reader, file, true);
        None
    }

    fn add_new_inode(&self, reader: &SnapshotReader, file: FileId, is_recyclable: bool) {
        let (number, lease) = (self.services.allocate_inode_number(), self.lease.clone());
        let inode = FileInode::new(
            number,
            self.database_id,
            file,
            lease,
            reader.clone(),
            is_recyclable,
        );
        if self.insert_inode(reader, &Arc::new(inode)) {
            metrics::counter!("pagelayer_mount_new_inodes_total").increment(1);
        }
    }

    /// Returns the inode of a file that an earlier process had open.
    pub fn inherit_inode(&self, reader: &SnapshotReader, record: &HandleRecord) -> Arc<FileInode> {
        let number = INodeNo(record.inode_number);
        if let Some(inode) = self.directory.read().get(&number) {
            return inode.clone();
        }
        let inode = FileInode::new(
            number,
            self.database_id,
            record.file,
            self.lease.clone(),
            reader.clone(),
            false,
        );
        let inode = Arc::new(inode.into_inherited(record.modified_at));
        self.insert_inode(reader, &inode);
        inode
    }

    /// Returns `false` if the file already has an inode.
    fn insert_inode(&self, reader: &SnapshotReader, inode: &Arc<FileInode>) -> bool {
        let mut snapshots = self.snapshots.lock();
        let inodes = &mut get_or_insert(&mut snapshots, reader).inodes;
        if inodes.contains_key(&inode.file) {
            return false;
        }
        inodes.insert(inode.file, inode.clone());
        self.directory.write().insert(inode.number, inode.clone());
        true
    }

    /// Takes the database inode of the newest closed snapshot below `latest_id`.
    fn detach_spare_inode(
        &self,
        target: &SnapshotRecord,
        latest_id: SnapshotId,
    ) -> Option<(Arc<FileInode>, SnapshotRecord)> {
        let now = self.services.get_boot_time();
        let mut snapshots = self.snapshots.lock();
        snapshots
            .range_mut(..latest_id)
            .rev()
            .find_map(|(_, snapshot)| {
                let record = *snapshot.reader.record();
                let inode = snapshot.inodes.get(&FileId::Database)?;
                let is_detached = record.geometry == target.geometry
                    && inode.get_idle_time(now)? >= MIN_IDLE_TIME
                    && inode.is_recyclable()
                    && inode.try_detach();
                is_detached.then_some(())?;
                Some((snapshot.inodes.remove(&FileId::Database)?, record))
            })
    }

    /// Unloads the snapshots below `latest_id` that have been closed for long enough.
    pub fn retire_idle_snapshots(&self, latest_id: SnapshotId) {
        let now = self.services.get_boot_time();
        let mut snapshots = self.snapshots.lock();
        let mut idle_count = 0;
        let mut retired_ids = Vec::new();
        for (id, snapshot) in snapshots.range_mut(..latest_id).rev() {
            let Some(idle_time) = snapshot.get_idle_time(now) else {
                continue;
            };
            idle_count += usize::from(!snapshot.inodes.is_empty());
            let is_kept = idle_count <= SPARE_SNAPSHOT_COUNT
                || idle_time < MIN_IDLE_TIME
                || (idle_time < RETIREMENT_DELAY && idle_count <= MAX_IDLE_SNAPSHOT_COUNT);
            if !is_kept {
                let retired = snapshot
                    .inodes
                    .extract_if(.., |_, inode| inode.try_detach());
                retired.for_each(|(_, inode)| self.retire_inode(&inode));
            }
            if snapshot.inodes.is_empty() {
                retired_ids.push(*id);
            }
        }
        for id in retired_ids {
            snapshots.remove(&id);
        }
    }

    /// Retires every inode, so that the kernel's next read of each fails with `ESTALE`.
    pub fn retire_all(&self) {
        let snapshots = std::mem::take(&mut *self.snapshots.lock());
        let inodes = snapshots
            .values()
            .flat_map(|snapshot| snapshot.inodes.values());
        inodes.for_each(|inode| self.retire_inode(inode));
    }

    fn retire_inode(&self, inode: &FileInode) {
        let (services, number) = (self.services.clone(), inode.number);
        self.directory.write().remove(&number);
        services.invalidate_attributes(number);
        // Frees the cached pages. This waits for reads in progress.
        tokio::task::spawn_blocking(move || services.get_notifier().inval_inode(number, 0, 0));
    }
}

impl Drop for InodePool {
    fn drop(&mut self) {
        // A lookup may have added an inode while the lease ended.
        let mut directory = self.directory.write();
        directory.retain(|_, inode| inode.lease.id() != self.lease.id());
    }
}

fn get_or_insert<'a>(
    snapshots: &'a mut BTreeMap<SnapshotId, LoadedSnapshot>,
    reader: &SnapshotReader,
) -> &'a mut LoadedSnapshot {
    snapshots
        .entry(reader.record().id)
        .or_insert_with(|| LoadedSnapshot {
            reader: reader.clone(),
            inodes: BTreeMap::new(),
        })
}
