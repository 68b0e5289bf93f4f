//! The engine's files: dirty pages over the newest committed snapshot.
//!
//! Writes change only memory. A *capture* takes the difference from the previous capture, and
//! three stages handle captures in order: [`upload`] gives pages their ids, [`logger`] appends a
//! file record once its pages are durable, and [`seal`] commits a snapshot once that record is.
//!
//! Invariants:
//! - A page changes atomically: a capture sees it before or after a write.
//! - Memory is bounded: by `MAX_QUEUED_PAGE_COUNT` pages that wait for upload, by the first
//!   `RESIDENT_WAL_BYTES` of each WAL file, and by a reference for each page written since the
//!   last seal.

mod files;
mod fork;
mod fuse;
mod logger;
mod page;
pub(crate) mod record;
mod recovery;
mod seal;
pub(crate) mod sequencer_record;
mod snapshot_files;
mod space;
mod standby;
mod start_pages;
pub mod store;
#[cfg(test)]
mod tests;
pub mod unsealed;
mod upload;

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
pub use files::Inode;
use files::{File, Files};
pub use fork::VolumeFork;
pub use fuse::VolumeMount;
use page::{Content, Location, PageVersion, patch_page};
use pagelayer_client::{ClientError, Cluster, PageCache, PageWriter, SnapshotReader};
use pagelayer_core::{DatabaseId, Epoch, FileId, FileSizes, Geometry, PageKey, PageRef};
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::Mutex;
pub use space::LARGE_WRITE_BYTES;
pub use standby::Standby;
pub use store::VolumeStore;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use upload::{Job, PageUpload};

use crate::term_signal::TermEnded;
use crate::term_signal::{EndCause, TermSignal, retry_operation};

/// Writes wait while this many pages wait for the page writer: 256 MiB.
const MAX_QUEUED_PAGE_COUNT: usize = 1024;
/// WAL pages below this offset stay in memory, since a checkpoint usually makes them unnecessary.
const RESIDENT_WAL_BYTES: u64 = if cfg!(test) { 1 << 19 } else { 1 << 29 };

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("the file does not exist")]
    NotFound,
    #[error("the database file cannot be renamed, replaced or removed")]
    NotPermitted,
    #[error(transparent)]
    TermEnded(#[from] TermEnded),
}

struct VolumeState {
    files: Files,
    /// `None` until the first seal of a new database.
    snapshot: Option<SnapshotReader>,
}

struct SharedVolume {
    cluster: Cluster,
    database_id: DatabaseId,
    epoch: Epoch,
    geometry: Geometry,
    signal: TermSignal,
    page_writer: PageWriter,
    state: Mutex<VolumeState>,
    /// One for the database file and one for the WAL files, held across a read-modify-write.
    write_locks: [tokio::sync::Mutex<()>; 2],
    /// Sent to under `state`, so jobs are in the order of the operations that caused them. Each
    /// page job holds one of `upload_permits`, and each capture has a waiting caller.
    jobs: mpsc::UnboundedSender<Job>,
    upload_permits: Arc<Semaphore>,
    /// Held while a seal commits. Once false, seals no longer reach Raft.
    is_sealing: tokio::sync::Mutex<bool>,
    cache: PageCache,
    space: Arc<space::StorageSpace>,
    mounted_snapshots: Mutex<snapshot_files::MountedSnapshots>,
}

/// The file operations that the engine needs.
#[derive(Clone)]
pub struct Volume(Arc<SharedVolume>);

impl Volume {
    pub fn find_file(&self, name: FileId) -> Option<Inode> {
        self.0.state.lock().files.find(name)
    }

    /// Returns the file with this name, which is created if it is missing.
    pub fn create_file(&self, name: FileId) -> Inode {
        self.0.state.lock().files.create(name)
    }

    /// Keeps the file's contents after an unlink, until the matching [`Self::close_file`].
    pub fn open_file(&self, inode: Inode) -> Result<(), FileError> {
        if inode.is_snapshot_file() {
            return self.get_snapshot_file(inode).map(drop);
        }
        self.0.state.lock().files.open(inode)
    }

    pub fn is_wal_file(&self, inode: Inode) -> bool {
        self.with_file(inode, |file| file.kind() != FileId::Database) == Ok(true)
    }

    pub fn close_file(&self, inode: Inode) {
        self.0.state.lock().files.close(inode);
    }

    pub fn unlink_file(&self, name: FileId) -> Result<(), FileError> {
        self.0.state.lock().files.unlink(name)
    }

    pub fn rename_file(&self, source: FileId, target: FileId) -> Result<(), FileError> {
        self.0.state.lock().files.rename(source, target)
    }

    pub fn get_file_size(&self, inode: Inode) -> Result<u64, FileError> {
        Ok(self.get_kind_and_size(inode)?.1)
    }

    fn get_kind_and_size(&self, inode: Inode) -> Result<(FileId, u64), FileError> {
        if inode.is_snapshot_file() {
            let (_, file, size_bytes) = self.get_snapshot_file(inode)?;
            return Ok((file, size_bytes));
        }
        self.with_file(inode, |file| (file.kind(), file.size_bytes()))
    }

    pub fn get_geometry(&self) -> Geometry {
        self.0.geometry
    }

    pub fn get_file_sizes(&self) -> FileSizes {
        self.0.state.lock().files.get_sizes()
    }

    /// Returns `length` bytes at `offset`, or fewer at the end of the file.
    pub async fn read(&self, inode: Inode, offset: u64, length: usize) -> Result<Bytes, FileError> {
        let (kind, size_bytes) = self.get_kind_and_size(inode)?;
        let length = size_bytes.saturating_sub(offset).min(length as u64) as usize;
        // A snapshot of another lineage may have another block size.
        let geometry = match inode.is_snapshot_file() {
            true => self.get_snapshot_file(inode)?.0.record().geometry,
            false => self.0.geometry,
        };
        let mut output = BytesMut::new();
        for span in geometry.split_range(kind, offset, length) {
            let page = self.load_page(inode, span.key.page_number).await?;
            let end = page.len().min(span.offset_in_page + span.length);
            let part = page.slice(span.offset_in_page.min(end)..end);
            if part.len() == length {
                return Ok(part);
            }
            output.extend_from_slice(&part);
            output.resize(output.len() + span.length - part.len(), 0);
        }
        Ok(output.freeze())
    }

    pub async fn write(&self, inode: Inode, offset: u64, mut data: Bytes) -> Result<(), FileError> {
        let geometry = self.0.geometry;
        let kind = self.with_file(inode, |file| file.kind())?;
        let _write_lock = self.0.write_locks[kind as usize].lock().await;
        if kind == FileId::Database {
            self.0.space.record_write(data.len());
        }
        for span in geometry.split_range(kind, offset, data.len()) {
            let part = data.split_to(span.length);
            let page_bytes = geometry.page_bytes(span.key);
            let page_offset = geometry.page_offset(span.key);
            let end_in_page = span.offset_in_page + span.length;
            let is_upload_due = kind == FileId::Database
                || (end_in_page == page_bytes && page_offset >= RESIDENT_WAL_BYTES);
            let permit = self.acquire_upload_permit(is_upload_due).await?;
            let old_page = if span.length == page_bytes {
                None
            } else {
                Some(self.load_page(inode, span.key.page_number).await?)
            };
            self.with_file(inode, |file| {
                self.replace_page(
                    file,
                    span.key,
                    span.offset_in_page,
                    permit,
                    || match old_page {
                        Some(old_page) => patch_page(old_page, span.offset_in_page, &part),
                        None => part,
                    },
                );
                let end_offset = page_offset + end_in_page as u64;
                file.set_size(geometry, end_offset.max(file.size_bytes()));
            })?;
        }
        Ok(())
    }

    pub async fn set_file_size(&self, inode: Inode, size_bytes: u64) -> Result<(), FileError> {
        let geometry = self.0.geometry;
        let kind = self.with_file(inode, |file| file.kind())?;
        let _write_lock = self.0.write_locks[kind as usize].lock().await;
        let key = geometry.key_at(kind, size_bytes);
        let kept_bytes = (size_bytes - geometry.page_offset(key)) as usize;
        let mut last_page = Bytes::new();
        if kept_bytes > 0 && size_bytes < self.get_file_size(inode)? {
            last_page = self.load_page(inode, key.page_number).await?;
        }
        let is_page_cut = last_page.len() > kept_bytes;
        let is_upload_due = is_page_cut && kind == FileId::Database;
        let permit = self.acquire_upload_permit(is_upload_due).await?;
        self.with_file(inode, |file| {
            if is_page_cut {
                self.replace_page(file, key, kept_bytes, permit, || {
                    last_page.slice(..kept_bytes)
                });
            }
            file.set_size(geometry, size_bytes);
        })
    }

    /// The database blocks that the engine has written and that are not yet durable.
    fn get_dirty_bytes(&self) -> u64 {
        let pages = &self.0.page_writer;
        let queued_count = MAX_QUEUED_PAGE_COUNT - self.0.upload_permits.available_permits();
        let uploading_count = (pages.next_sequence()).saturating_sub(pages.durable_sequence());
        (queued_count as u64 + uploading_count) * u64::from(self.0.geometry.block_bytes)
    }

    fn with_file<T>(
        &self,
        inode: Inode,
        operation: impl FnOnce(&mut File) -> T,
    ) -> Result<T, FileError> {
        self.0.signal.check()?;
        self.0.state.lock().files.get_mut(inode).map(operation)
    }

    async fn acquire_upload_permit(
        &self,
        is_needed: bool,
    ) -> Result<Option<OwnedSemaphorePermit>, TermEnded> {
        if !is_needed {
            return Ok(None);
        }
        let permit = self.0.upload_permits.clone().acquire_owned();
        self.0.signal.run_or_end(permit).await.map(Some)
    }

    /// Installs a new version, and queues its upload if there is a `permit`. `build_page` runs
    /// after the old version is dropped, so it can reuse that buffer.
    fn replace_page(
        &self,
        file: &mut File,
        key: PageKey,
        first_changed_offset: usize,
        permit: Option<OwnedSemaphorePermit>,
        build_page: impl FnOnce() -> Bytes,
    ) {
        let captured = file.mark_dirty(self.0.geometry, key.page_number, first_changed_offset);
        let version = PageVersion::from_bytes(build_page());
        if let Some(permit) = permit {
            let upload = PageUpload {
                key,
                version: Arc::downgrade(&version),
                captured,
                _permit: permit,
            };
            // The receiver is gone only after the term has ended.
            let _ = self.0.jobs.send(Job::Page(upload));
        }
        file.set_page(key.page_number, version);
    }

    /// Returns the current bytes of a page, which may be shorter than a full page.
    async fn load_page(&self, inode: Inode, page_number: u64) -> Result<Bytes, FileError> {
        if inode.is_snapshot_file() {
            return self.load_snapshot_page(inode, page_number).await;
        }
        // Each attempt starts from the current state: a seal may have retired the previous one's.
        let load = retry_operation("read a page", || self.try_load_page(inode, page_number));
        self.0.signal.run(load).await?.map_err(|error| {
            let cause = match error {
                ClientError::PageNotFound(_) | ClientError::Corrupt(_) => EndCause::LostPage,
                _ => EndCause::Other,
            };
            let reason = error.to_string();
            self.0.signal.cancel(TermEnded { cause, reason })
        })?
    }

    /// One attempt of [`Self::load_page`], whose failure does not end the term.
    async fn try_load_page(
        &self,
        inode: Inode,
        page_number: u64,
    ) -> Result<Result<Bytes, FileError>, ClientError> {
        let get_snapshot_id =
            || (self.0.state.lock().snapshot.as_ref()).map(|reader| reader.record().id);
        let content = loop {
            let snapshot_id = get_snapshot_id();
            match self.with_file(inode, |file| file.locate_page(self.0.geometry, page_number)) {
                Err(error) => return Ok(Err(error)),
                Ok(Location::Unwritten) => break Content::default(),
                Ok(Location::Version(version)) => break version.get_content(),
                Ok(Location::Snapshot) => {}
            }
            let file = FileId::Database;
            let page = self
                .lookup_in_snapshot(PageKey { file, page_number })
                .await?;
            // A newer snapshot may be that of a fork, whose pages differ from these files'.
            if snapshot_id == get_snapshot_id() {
                break Content { bytes: None, page };
            }
        };
        Ok(Ok(match (content.bytes, content.page) {
            (Some(bytes), _) => bytes,
            (None, Some(page)) => self.fetch_page(page).await?,
            (None, None) => Bytes::new(),
        }))
    }

    async fn fetch_page(&self, page: PageRef) -> Result<Bytes, ClientError> {
        if let Some(bytes) = self.0.page_writer.get_pending(page.id) {
            return Ok(bytes);
        }
        let fetch = async {
            metrics::counter!("pagelayer_gateway_fetched_pages_total").increment(1);
            self.0.cluster.read_page(page, ReadPriority::Demand).await
        };
        self.0.cache.get_or_fetch(&page, fetch).await
    }

    fn get_snapshot(&self) -> Option<SnapshotReader> {
        self.0.state.lock().snapshot.clone()
    }

    /// Looks `key` up in the newest committed snapshot.
    async fn lookup_in_snapshot(&self, key: PageKey) -> Result<Option<PageRef>, ClientError> {
        loop {
            let Some(snapshot) = self.get_snapshot() else {
                return Ok(None);
            };
            let file_bytes = snapshot.record().file_sizes[key.file].unwrap_or(0);
            if key.page_number >= self.0.geometry.page_count(key.file, file_bytes) {
                return Ok(None);
            }
            match retry_operation("look up a page", || snapshot.lookup(key)).await {
                // Only a newer snapshot lets this one be deleted, and the seal stage installs it.
                Err(ClientError::SnapshotGone(_)) => {
                    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
                }
                result => return result,
            }
        }
    }
}
