//! Shows pinned snapshots as read-only files beside the engine's own, for a second engine.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagelayer_client::{ClientError, Lease, SnapshotPin, SnapshotReader};
use pagelayer_core::{FileId, PageKey, SnapshotSelector, Timestamp};
use pagelayer_rpc::protocol::metadata::SnapshotView;
use pagelayer_rpc::protocol::storage::ReadPriority;

use super::{FileError, Inode, Volume};
use crate::engine::CATALOG_NAME_SEPARATOR;
use crate::term_signal::retry_operation;

/// The inodes from here on are snapshot files: `FileId::ALL.len()` for each view.
const FIRST_INODE: u64 = 1 << 62;
const FILE_COUNT: u64 = FileId::ALL.len() as u64;

#[derive(Default)]
pub(super) struct MountedSnapshots {
    next_number: u64,
    readers: BTreeMap<u64, SnapshotReader>,
}

/// Its files exist until it is dropped.
pub struct MountedSnapshot {
    pub sealed_at: Timestamp,
    volume: Volume,
    number: u64,
    _pin: Option<SnapshotPin>,
}

impl MountedSnapshot {
    pub fn get_file_name(&self, database_name: &str) -> String {
        let name = FileId::Database.file_name(database_name);
        format!("{}{CATALOG_NAME_SEPARATOR}{name}", self.number)
    }
}

impl Drop for MountedSnapshot {
    fn drop(&mut self) {
        let mut views = self.volume.0.mounted_snapshots.lock();
        views.readers.remove(&self.number);
    }
}

impl Inode {
    pub(super) fn is_snapshot_file(self) -> bool {
        self.0 >= FIRST_INODE
    }
}

impl Volume {
    pub async fn pin_snapshot(
        &self,
        selector: SnapshotSelector,
    ) -> Result<MountedSnapshot, ClientError> {
        let (cluster, database_id) = (&self.0.cluster, self.0.database_id);
        let holder = format!("long query in gateway epoch {}", self.0.epoch);
        let pin_snapshot = || Lease::pin_snapshot(cluster, database_id, &holder, selector.clone());
        let (pin, view) = retry_operation("pin a snapshot", pin_snapshot).await?;
        Ok(self.mount_snapshot(view, Some(pin)))
    }

    /// Without `pin`, the caller keeps the pages from being collected.
    pub fn mount_snapshot(&self, view: SnapshotView, pin: Option<SnapshotPin>) -> MountedSnapshot {
        let mut views = self.0.mounted_snapshots.lock();
        views.next_number += 1;
        let (number, sealed_at) = (views.next_number, view.record.sealed_at);
        let reader = SnapshotReader::new(&self.0.cluster, self.0.database_id, view);
        views.readers.insert(number, reader);
        MountedSnapshot {
            sealed_at,
            volume: self.clone(),
            number,
            _pin: pin,
        }
    }

    /// The inode that `name` would have as a file of a view. The file may not exist.
    pub(super) fn parse_snapshot_file_name(database_name: &str, name: &str) -> Option<Inode> {
        let (number, name) = name.split_once(CATALOG_NAME_SEPARATOR)?;
        let file = FileId::from_file_name(database_name, name)?;
        let number = u64::from(number.parse::<u32>().ok()?);
        Some(Inode(FIRST_INODE + number * FILE_COUNT + file as u64))
    }

    /// Returns the file's snapshot, name and size.
    pub(super) fn get_snapshot_file(
        &self,
        inode: Inode,
    ) -> Result<(SnapshotReader, FileId, u64), FileError> {
        self.0.signal.check()?;
        let index = inode.0 - FIRST_INODE;
        let file = FileId::ALL[(index % FILE_COUNT) as usize];
        let views = self.0.mounted_snapshots.lock();
        let reader = views
            .readers
            .get(&(index / FILE_COUNT))
            .ok_or(FileError::NotFound)?;
        let size_bytes = reader.record().file_sizes[file].ok_or(FileError::NotFound)?;
        Ok((reader.clone(), file, size_bytes))
    }

    /// A failure ends only the query. Scans do not enter the cache, which checkpoints depend on.
    pub(super) async fn load_snapshot_page(
        &self,
        inode: Inode,
        page_number: u64,
    ) -> Result<Bytes, FileError> {
        let (reader, file, _) = self.get_snapshot_file(inode)?;
        let read_page = || async {
            let Some(page) = reader.lookup(PageKey { file, page_number }).await? else {
                return Ok(Bytes::new());
            };
            match self.0.cache.peek(&page) {
                Some(bytes) => Ok(bytes),
                None => reader.fetch_page(page, ReadPriority::Demand).await,
            }
        };
        let load = async {
            Ok::<_, ClientError>(retry_operation("read a snapshot page", read_page).await)
        };
        self.0.signal.run_or_end(load).await?.map_err(|error| {
            tracing::warn!(%error, page_number, "a long query cannot read its snapshot");
            FileError::NotFound
        })
    }
}
