//! The snapshots that one lease has loaded, and their inodes.
//!
//! A snapshot is loaded only from a view read while this lease existed, so one that the lease
//! covers is still retained. An inode lasts until the kernel forgets it or the lease ends, also if
//! its snapshot is unloaded meanwhile: a bind mount can open it at any time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use pagelayer_client::{Lease, Result, SnapshotReader};
use pagelayer_core::{
    Checksum, DatabaseId, FileId, SnapshotId, SnapshotRecord, SnapshotSelector, Timestamp,
};
use pagelayer_rpc::protocol::metadata::{DatabaseView, GetSnapshot};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

use crate::inode::{FileInode, compute_modification_time};
use crate::resume_table::{HandleRecord, RecordSlot};
use crate::services::Services;

/// A closed snapshot that is not the latest keeps its reader and its cached pages for this long.
const UNLOAD_DELAY: Duration = Duration::from_secs(30);
/// The lookups of an earlier process are unknown, so an inherited inode lasts as long as its lease.
const INHERITED_LOOKUP_COUNT: u64 = u64::MAX / 2;

/// Every file inode of the mount that may be opened or read.
pub type InodeDirectory = Arc<RwLock<FxHashMap<INodeNo, Arc<FileInode>>>>;

/// An inode, and the kernel's lookup count of it.
type CountedInode = (Arc<FileInode>, u64);

struct LoadedSnapshot {
    reader: SnapshotReader,
    /// Boot time.
    used_at: Duration,
}

pub struct InodePool {
    pub lease: Lease,
    services: Arc<Services>,
    database_id: DatabaseId,
    directory: InodeDirectory,
    snapshots: Mutex<BTreeMap<SnapshotId, LoadedSnapshot>>,
    inodes: Mutex<BTreeMap<(SnapshotId, FileId), CountedInode>>,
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
            services,
            database_id,
            directory,
            snapshots: Mutex::default(),
            inodes: Mutex::default(),
            _lease_record: lease_record,
        }
    }

    /// Returns the reader of a retained snapshot. It may be unpublished: the caller keeps I12.
    pub async fn get_reader(&self, snapshot_id: SnapshotId) -> Result<SnapshotReader> {
        if self.lease.is_pinned(snapshot_id)
            && let Some(snapshot) = self.snapshots.lock().get_mut(&snapshot_id)
        {
            snapshot.used_at = self.services.get_boot_time();
            return Ok(snapshot.reader.clone());
        }
        let request = GetSnapshot {
            database_id: self.database_id,
            selector: SnapshotSelector::Id(snapshot_id),
            allow_staged: true,
        };
        let cluster = self.services.pages.create_index_client(self.database_id);
        let view = cluster.call(request).await?;
        Ok(self.add_reader(SnapshotReader::new(&cluster, self.database_id, view)))
    }

    /// Loads a snapshot, and returns the reader that it already had, if any.
    pub fn add_reader(&self, reader: SnapshotReader) -> SnapshotReader {
        let used_at = self.services.get_boot_time();
        let mut snapshots = self.snapshots.lock();
        let entry = snapshots.entry(reader.record().id);
        let snapshot = entry.or_insert(LoadedSnapshot { reader, used_at });
        snapshot.used_at = used_at;
        snapshot.reader.clone()
    }

    /// Lets the readers of pinned snapshots survive a compaction without the metadata leader.
    pub fn offer_manifest(&self, view: &DatabaseView) {
        let manifest = Arc::new(view.manifest.clone());
        for (snapshot_id, snapshot) in self.snapshots.lock().iter() {
            // A snapshot that is retained now was retained when the view was read (I3).
            if self.lease.is_pinned(*snapshot_id) && self.lease.get_remaining_time().is_ok() {
                (snapshot.reader).offer_manifest(view.raft_index, manifest.clone());
            }
        }
    }

    /// Returns the inode of a file of a snapshot, and counts one lookup of it.
    pub async fn look_up_inode(
        &self,
        snapshot_id: SnapshotId,
        file: FileId,
    ) -> Result<Arc<FileInode>> {
        if let Some((inode, lookup_count)) = self.inodes.lock().get_mut(&(snapshot_id, file)) {
            *lookup_count += 1;
            return Ok(inode.clone());
        }
        let record = *self.get_reader(snapshot_id).await?.record();
        // Branches and restored clusters repeat snapshot ids, so each database has its own offset.
        let cluster_id = &self.services.cluster.context().config.cluster_id;
        let offset = Checksum::compute(format!("{cluster_id} {}", self.database_id).as_bytes());
        let ordinal = record.id.0 + u64::from(offset.0[0]);
        let modified_at = compute_modification_time(record.sealed_at, ordinal);
        let number = self.services.allocate_inode_number();
        Ok(self.insert_inode(self.create_inode(number, record, file, modified_at), 1))
    }

    /// Returns the inode of a file that an earlier process had open.
    pub fn inherit_inode(&self, record: SnapshotRecord, handle: &HandleRecord) -> Arc<FileInode> {
        let number = INodeNo(handle.inode_number);
        let inode = self.create_inode(number, record, handle.file, handle.modified_at);
        self.insert_inode(inode, INHERITED_LOOKUP_COUNT)
    }

    fn create_inode(
        &self,
        number: INodeNo,
        record: SnapshotRecord,
        file: FileId,
        modified_at: Timestamp,
    ) -> FileInode {
        FileInode {
            number,
            database_id: self.database_id,
            record,
            file,
            lease: self.lease.clone(),
            modified_at,
            open_lock: Arc::default(),
            resident_pages: Mutex::default(),
        }
    }

    /// Returns the inode that the file already had, if any.
    fn insert_inode(&self, inode: FileInode, lookup_count: u64) -> Arc<FileInode> {
        let mut inodes = self.inodes.lock();
        let entry = inodes.entry((inode.record.id, inode.file));
        let (inode, total_count) = entry.or_insert_with(|| (Arc::new(inode), 0));
        *total_count = INHERITED_LOOKUP_COUNT.min(*total_count + lookup_count);
        self.directory.write().insert(inode.number, inode.clone());
        inode.clone()
    }

    pub fn forget_inode(&self, inode: &FileInode, forgotten_count: u64) {
        let (mut inodes, key) = (self.inodes.lock(), (inode.record.id, inode.file));
        if let Some((_, lookup_count)) = inodes.get_mut(&key) {
            *lookup_count = lookup_count.saturating_sub(forgotten_count);
            if *lookup_count == 0 {
                inodes.remove(&key);
                self.directory.write().remove(&inode.number);
            }
        }
    }

    /// Unloads the snapshots below `latest_id` that have been closed for `UNLOAD_DELAY`.
    pub fn unload_idle_snapshots(&self, latest_id: SnapshotId) {
        let now = self.services.get_boot_time();
        let inodes = self.inodes.lock();
        self.snapshots.lock().retain(|id, snapshot| {
            let entries = FileId::ALL
                .iter()
                .filter_map(|file| inodes.get(&(*id, *file)));
            if entries.clone().any(|(inode, _)| inode.is_open()) {
                snapshot.used_at = now;
            }
            let is_kept = *id >= latest_id || now < snapshot.used_at + UNLOAD_DELAY;
            if !is_kept {
                entries.for_each(|(inode, _)| inode.drop_cached_pages(&self.services));
            }
            is_kept
        });
    }

    /// Retires every inode, so that the kernel's next read of each fails with `ESTALE`.
    pub fn retire_all(&self) {
        let inodes = std::mem::take(&mut *self.inodes.lock());
        for (inode, _) in inodes.into_values() {
            if inode.is_open() {
                self.services
                    .record_stale_file(inode.record.id, self.lease.id());
            }
            self.directory.write().remove(&inode.number);
            self.services.invalidate_attributes(inode.number);
            if !inode.resident_pages.lock().is_empty() {
                inode.drop_cached_pages(&self.services);
            }
        }
    }
}

impl Drop for InodePool {
    fn drop(&mut self) {
        // A lookup may have added an inode while the lease ended.
        let mut directory = self.directory.write();
        directory.retain(|_, inode| inode.lease.id() != self.lease.id());
    }
}
