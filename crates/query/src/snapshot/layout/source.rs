//! The parser's input: metadata blocks from the mount, and checksums from the page index.
//!
//! Every method blocks, so call them outside the runtime's worker threads.

use std::fs::File;
use std::num::NonZero;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_client::{Cluster, SnapshotReader};
use pagelayer_core::{
    Checksum, DatabaseId, FileId, Geometry, PageRef, SnapshotId, SnapshotSelector,
};
use pagelayer_duckdb_format::{BlockSource, ChangedBlocks, ChecksumSource, FormatError, Result};
use pagelayer_rpc::protocol::metadata::GetSnapshot;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use rustix::fs::{Advice, OFlags, fadvise};

/// A query can run without a layout, so it does not wait out an outage of the storage nodes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub struct BlockWeighter;

impl Weighter<u64, (Checksum, Bytes)> for BlockWeighter {
    fn weight(&self, _: &u64, (_, block): &(Checksum, Bytes)) -> u64 {
        block.len() as u64
    }
}

/// The last version of each metadata block, by id. A seal rewrites many of them, so older versions
/// would displace the current ones (journal/partial-results.md).
pub type BlockCache = Mutex<Cache<u64, (Checksum, Bytes), BlockWeighter>>;

pub struct SnapshotSource {
    pub header_pages: Bytes,
    file: File,
    reader: SnapshotReader,
    blocks: Arc<BlockCache>,
}

pub fn create_unavailable_error(error: impl std::fmt::Display) -> FormatError {
    FormatError::Unavailable(format!("cannot read the snapshot's metadata: {error}"))
}

/// Uses a task, because `Handle::block_on` panics if the runtime shuts down meanwhile.
fn wait_for_request<T: Send + 'static>(
    request: impl Future<Output = pagelayer_client::Result<T>> + Send + 'static,
) -> Result<T> {
    let task = tokio::spawn(async { tokio::time::timeout(REQUEST_TIMEOUT, request).await });
    (futures::executor::block_on(task).map_err(create_unavailable_error)?)
        .map_err(create_unavailable_error)?
        .map_err(create_unavailable_error)
}

impl SnapshotSource {
    /// Also opens an unpublished snapshot. `path` is its file in the mount.
    pub fn open(
        cluster: Cluster,
        database_id: DatabaseId,
        snapshot_id: SnapshotId,
        path: &Path,
        blocks: Arc<BlockCache>,
    ) -> Result<Self> {
        let request = GetSnapshot {
            database_id,
            selector: SnapshotSelector::Id(snapshot_id),
            allow_staged: true,
        };
        let reader = wait_for_request(async move {
            Ok(SnapshotReader::new(
                &cluster,
                database_id,
                cluster.call(request).await?,
            ))
        })?;
        let sizes = reader.record().file_sizes;
        if Some(sizes.total_bytes()) != sizes[FileId::Database] {
            return Err(FormatError::Unsupported(format!(
                "snapshot {snapshot_id} has a WAL"
            )));
        }
        // After buffered reads, the mount would preload the same blocks for each later snapshot.
        let file = File::options()
            .read(true)
            .custom_flags(OFlags::DIRECT.bits() as i32)
            .open(path);
        let mut source = Self {
            header_pages: Bytes::new(),
            file: file.map_err(create_unavailable_error)?,
            reader,
            blocks,
        };
        source.header_pages = source.read_range(0, Geometry::HEADER_BYTES as usize)?;
        Ok(source)
    }

    pub fn get_geometry(&self) -> Geometry {
        self.reader.record().geometry
    }

    /// Returns `None` if that would read more than `max_entry_count` index entries.
    pub fn list_changed_blocks(
        &self,
        old_id: SnapshotId,
        max_entry_count: u64,
    ) -> Result<Option<ChangedBlocks>> {
        let reader = self.reader.clone();
        let keys =
            wait_for_request(
                async move { reader.list_changed_pages(old_id, max_entry_count).await },
            )?;
        Ok(keys.map(|keys| {
            (keys.iter().filter(|key| key.file == FileId::Database))
                .filter_map(|key| key.page_number.checked_sub(Geometry::HEADER_PAGE_COUNT))
                .collect()
        }))
    }

    /// Returns once the kernel has asked the mount for the start of each block, which makes the mount
    /// load all of it. A failure costs only time.
    pub fn prefetch_blocks(&self, block_ids: &[u32]) {
        let geometry = self.reader.record().geometry;
        for &block_id in block_ids {
            let offset = geometry.page_offset(Geometry::block_key(block_id.into()));
            let _ = fadvise(
                &self.file,
                offset,
                Some(NonZero::<u64>::MIN),
                Advice::WillNeed,
            );
        }
    }

    fn read_range(&self, offset: u64, length: usize) -> Result<Bytes> {
        const DIRECT_IO_ALIGNMENT: usize = 4096;
        let mut buffer = vec![0; length + DIRECT_IO_ALIGNMENT];
        let start = buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
        (self
            .file
            .read_exact_at(&mut buffer[start..start + length], offset))
        .map_err(create_unavailable_error)?;
        Ok(Bytes::from(buffer).slice(start..start + length))
    }

    fn look_up_block(&self, block_id: u64) -> Result<PageRef> {
        let key = Geometry::block_key(block_id);
        let page = match self.reader.try_lookup(key) {
            Some(page) => page,
            None => {
                let reader = self.reader.clone();
                wait_for_request(async move { reader.lookup(key).await })?
            }
        };
        page.ok_or_else(|| {
            FormatError::Unsupported(format!("block {block_id} is used, but was never written"))
        })
    }
}

impl BlockSource for SnapshotSource {
    fn read_block(&self, block_id: u64) -> Result<Bytes> {
        let checksum = self.look_up_block(block_id)?.checksum;
        if let Some((cached_checksum, block)) = self.blocks.lock().get(&block_id)
            && *cached_checksum == checksum
        {
            return Ok(block.clone());
        }
        let (geometry, key) = (self.reader.record().geometry, Geometry::block_key(block_id));
        let block = self.read_range(geometry.page_offset(key), geometry.page_bytes(key))?;
        metrics::counter!("pagelayer_query_layout_blocks_read_total").increment(1);
        self.blocks
            .lock()
            .insert(block_id, (checksum, block.clone()));
        Ok(block)
    }
}

impl ChecksumSource for SnapshotSource {
    fn get_block_checksum(&self, block_id: u64) -> Result<[u8; 16]> {
        Ok(self.look_up_block(block_id)?.checksum.0)
    }
}
