//! The slices that query services have given to the mount; see [`pagelayer_client::slice_file`].
//!
//! Invariants:
//! - A slice reads every page that it does not replace through the open file that it was sent on.
//!   So it has that snapshot's page versions, and fails once that lease has ended (I29).
//! - Only a holder of the snapshot's private nonce can add a slice, and only its name finds it.
//! - A slice loses its name when that file is closed. Its own open files keep it, because a cancelled
//!   statement can still read. After this process has exited, their reads fail with `ESTALE`.

use std::sync::Arc;

use fuser::{Errno, INodeNo};
use pagelayer_client::slice_file::{SliceChunk, SliceFile, SliceName};
use pagelayer_core::{DatabaseId, FileId, encoding};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::open_file::OpenFile;
use crate::overlay::{Overlay, ScanOrder};

/// All slices together take at most this share of `--memory-cache-size`, or `MIN_CAPACITY_BYTES`.
const CAPACITY_DIVISOR: u64 = 16;
const MIN_CAPACITY_BYTES: u64 = 16 << 20;

pub struct Slice {
    pub number: INodeNo,
    pub source: Arc<OpenFile>,
    pub overlay: Overlay,
    name: SliceName,
    _memory: OwnedSemaphorePermit,
}

/// The chunks of a slice so far.
struct Upload {
    bytes: Vec<u8>,
    total_bytes: usize,
    memory: OwnedSemaphorePermit,
}

#[derive(Default)]
struct Tables {
    /// By the handle of the file that they are sent on, like `by_source`.
    uploads: FxHashMap<u64, Upload>,
    by_source: FxHashMap<u64, Arc<Slice>>,
    by_name: FxHashMap<SliceName, Arc<Slice>>,
    by_number: FxHashMap<INodeNo, Arc<Slice>>,
    /// By the handles of their own open files.
    by_handle: FxHashMap<u64, Arc<Slice>>,
}

pub struct SliceDirectory {
    tables: RwLock<Tables>,
    free_bytes: Arc<Semaphore>,
}

impl SliceDirectory {
    pub fn new(memory_cache_bytes: u64) -> Self {
        let capacity_bytes = MIN_CAPACITY_BYTES.max(memory_cache_bytes / CAPACITY_DIVISOR);
        Self {
            tables: RwLock::default(),
            free_bytes: Arc::new(Semaphore::new(capacity_bytes as usize)),
        }
    }

    /// Takes the argument of an `ioctl` on `source`, which is open as `handle`. The last chunk adds
    /// the slice. An error discards the earlier chunks.
    pub fn add_chunk(
        &self,
        handle: u64,
        source: Arc<OpenFile>,
        argument: &[u8],
    ) -> Result<(), Errno> {
        let chunk = SliceChunk::decode(argument).map_err(|_| Errno::EINVAL)?;
        let follower = &source.database.follower;
        if source.target.inode.file != FileId::Database
            || !follower.is_private_nonce(source.pin.snapshot_id(), chunk.nonce)
        {
            return Err(Errno::EACCES);
        }
        let mut tables = self.tables.write();
        let mut upload = match tables.uploads.remove(&handle) {
            Some(upload) => upload,
            None => self.start_upload(chunk.total_bytes)?,
        };
        if chunk.offset != upload.bytes.len()
            || chunk.bytes.len() > upload.total_bytes - chunk.offset
        {
            return Err(Errno::EINVAL);
        }
        upload.bytes.extend_from_slice(chunk.bytes);
        if upload.bytes.len() < upload.total_bytes {
            tables.uploads.insert(handle, upload);
            return Ok(());
        }
        let file: SliceFile = encoding::decode(&upload.bytes).map_err(|_| Errno::EINVAL)?;
        if tables.by_source.contains_key(&handle) || tables.by_name.contains_key(&file.name) {
            return Err(Errno::EEXIST);
        }
        let slice = Arc::new(Slice {
            number: source.database.services.allocate_inode_number(),
            source,
            overlay: Overlay {
                size_bytes: file.size_bytes,
                pages: file.pages.into_iter().collect(),
                read_ahead: ScanOrder::new(file.read_ahead_block_ids),
            },
            name: file.name,
            _memory: upload.memory,
        });
        tables.by_name.insert(slice.name, slice.clone());
        tables.by_number.insert(slice.number, slice.clone());
        tables.by_source.insert(handle, slice);
        metrics::gauge!("pagelayer_mount_slices").set(tables.by_source.len() as f64);
        Ok(())
    }

    fn start_upload(&self, total_bytes: usize) -> Result<Upload, Errno> {
        let permit_count = u32::try_from(total_bytes).map_err(|_| Errno::ENOSPC)?;
        let memory = self.free_bytes.clone().try_acquire_many_owned(permit_count);
        Ok(Upload {
            memory: memory.map_err(|_| Errno::ENOSPC)?,
            bytes: Vec::with_capacity(total_bytes),
            total_bytes,
        })
    }

    pub fn find_by_name(&self, database_id: DatabaseId, name: &str) -> Option<Arc<Slice>> {
        let slice = self
            .tables
            .read()
            .by_name
            .get(&SliceName::parse(name)?)
            .cloned();
        slice.filter(|slice| slice.source.database.id == database_id)
    }

    pub fn find_by_number(&self, number: INodeNo) -> Option<Arc<Slice>> {
        self.tables.read().by_number.get(&number).cloned()
    }

    /// Returns false unless `number` is a slice that has its name.
    pub fn open_slice(&self, number: INodeNo, handle: u64) -> bool {
        let slice = self.find_by_number(number);
        slice
            .map(|slice| self.tables.write().by_handle.insert(handle, slice))
            .is_some()
    }

    pub fn find_by_handle(&self, handle: u64) -> Option<Arc<Slice>> {
        self.tables.read().by_handle.get(&handle).cloned()
    }

    /// Takes the handle of any file. Removes the name of a slice that was sent on it, or its upload.
    pub fn close_handle(&self, handle: u64) {
        let mut tables = self.tables.write();
        tables.by_handle.remove(&handle);
        tables.uploads.remove(&handle);
        if let Some(slice) = tables.by_source.remove(&handle) {
            tables.by_name.remove(&slice.name);
            tables.by_number.remove(&slice.number);
            metrics::gauge!("pagelayer_mount_slices").set(tables.by_source.len() as f64);
        }
    }
}
