//! Fetches pages before DuckDB asks for them: it reads one block at a time in each thread.
//!
//! A few misses on unmapped blocks make the mount fetch the snapshot's metadata blocks in parallel,
//! which DuckDB would read one after another, and build a [`ColumnMap`] from them. The map is kept
//! for later snapshots, in which most blocks have not moved. See journal/read-ahead.md.

mod column_map;
mod predictor;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use pagelayer_client::SnapshotReader;
use pagelayer_client::duckdb_metadata::load_block_list;
use pagelayer_core::{DatabaseId, FileId, Geometry, PageKey, SnapshotId};
use pagelayer_duckdb_format::{Catalog, MetadataBlocks};
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::inode::InodeUse;
use crate::overlay::ScanOrder;
use crate::services::{MAX_CONCURRENT_FETCH_COUNT, Services};
use column_map::ColumnMap;
use predictor::Predictor;

/// Misses on unmapped blocks that start a new map.
const REBUILD_MISS_COUNT: u32 = 8;
/// The pause after building a map, as a multiple of the time that it took.
const REBUILD_PAUSE_FACTOR: u32 = 10;

/// The read-ahead state of one database.
pub struct DatabaseReadAhead {
    services: Arc<Services>,
    database_id: DatabaseId,
    state: Mutex<MapState>,
}

#[derive(Default)]
struct MapState {
    map: Arc<ColumnMap>,
    /// The snapshot of the map, if all of its metadata was loaded.
    complete_for: Option<SnapshotId>,
    unmapped_miss_count: u32,
    /// Boot time. `Duration::MAX` during a build, and zero before the first.
    next_build_at: Duration,
}

/// The read-ahead state of one open file. Dropping it cancels the fetches that have not started.
pub struct FileReadAhead {
    database: Arc<DatabaseReadAhead>,
    predictor: Mutex<(Predictor, Arc<ColumnMap>)>,
    has_seen_eviction: AtomicBool,
    closed: DropGuard,
}

impl DatabaseReadAhead {
    pub fn new(services: Arc<Services>, database_id: DatabaseId) -> Arc<Self> {
        let state = Mutex::default();
        Arc::new(Self {
            services,
            database_id,
            state,
        })
    }

    pub fn open_file(self: &Arc<Self>) -> FileReadAhead {
        FileReadAhead {
            database: self.clone(),
            predictor: Mutex::default(),
            has_seen_eviction: AtomicBool::new(false),
            closed: CancellationToken::new().drop_guard(),
        }
    }

    async fn rebuild_map(self: Arc<Self>, reader: SnapshotReader) {
        let started_at = self.services.get_boot_time();
        let result = self.build_map(&reader).await;
        let now = self.services.get_boot_time();
        let mut state = self.state.lock();
        state.next_build_at = now + (now - started_at) * REBUILD_PAUSE_FACTOR;
        state.unmapped_miss_count = 0;
        if let Some((map, is_complete)) = result {
            metrics::gauge!("pagelayer_mount_mapped_blocks").set(map.get_block_count() as f64);
            metrics::histogram!("pagelayer_mount_map_duration_seconds").record(now - started_at);
            state.map = Arc::new(map);
            state.complete_for = is_complete.then_some(reader.record().id);
        }
    }

    /// Returns the map, and whether all metadata blocks were loaded for it.
    async fn build_map(&self, reader: &SnapshotReader) -> Option<(ColumnMap, bool)> {
        let (header, block_ids) = load_block_list(|key| self.load_page(reader, key)).await?;
        // Metadata that is too large for the cache is mapped as far as DuckDB has read it.
        let cache = &self.services.pages.cache;
        let metadata_bytes =
            block_ids.len() as u64 * u64::from(reader.record().geometry.block_bytes);
        let fits_in_cache = metadata_bytes <= cache.get_prefetch_capacity() / 2;
        let block_count = block_ids.len();
        let loads = futures::stream::iter(block_ids).map(|id| async move {
            let key = Geometry::block_key(id);
            let plain = match fits_in_cache {
                true => self.load_page(reader, key).await,
                false => cache.peek(&reader.lookup(key).await.ok()??),
            };
            Some((id, plain?))
        });
        let loaded: Vec<_> = loads
            .buffer_unordered(MAX_CONCURRENT_FETCH_COUNT)
            .collect()
            .await;
        let blocks = MetadataBlocks(loaded.into_iter().flatten().collect());
        let is_complete = blocks.0.len() >= block_count;
        let build = move || {
            let catalog = Catalog::read(&blocks, &header).ok()?;
            Some(ColumnMap::build(&blocks, &catalog))
        };
        Some((
            self.services.environment().run_blocking(build).await?,
            is_complete,
        ))
    }

    /// A failure is left to the demand read, which retries and reports it.
    pub async fn load_page(&self, reader: &SnapshotReader, key: PageKey) -> Option<Bytes> {
        let page = reader.lookup(key).await.ok()??;
        let load = self
            .services
            .pages
            .load(self.database_id, page, ReadPriority::Prefetch);
        load.await.ok()
    }

    async fn fetch_block(
        self: Arc<Self>,
        reader: SnapshotReader,
        key: PageKey,
        closed: CancellationToken,
    ) {
        let permit = closed
            .run_until_cancelled(self.services.read_ahead_permits.acquire())
            .await;
        if permit.is_some() && self.load_page(&reader, key).await.is_some() {
            metrics::counter!("pagelayer_mount_read_ahead_pages_total").increment(1);
        }
    }
}

impl FileReadAhead {
    /// The number of blocks to fetch ahead of one scan. Several must fit where unread pages wait.
    fn get_window_block_count(&self, reader: &SnapshotReader) -> u32 {
        let services = &self.database.services;
        let window_bytes = services
            .options
            .read_ahead_size
            .as_u64()
            .min(services.pages.cache.get_prefetch_capacity() / 4);
        (window_bytes / u64::from(reader.record().geometry.block_bytes)) as u32
    }

    /// Records that the kernel has asked again for a page that it was given.
    pub fn record_kernel_eviction(&self) {
        self.has_seen_eviction.store(true, Ordering::Relaxed);
    }

    /// Starts to build a new map if the current one lacks too many of the missed blocks.
    pub fn record_miss(&self, reader: &SnapshotReader, key: PageKey) {
        let (Some(block_id), 1..) = (get_block_id(key), self.get_window_block_count(reader)) else {
            return;
        };
        let mut state = self.database.state.lock();
        if state.complete_for == Some(reader.record().id)
            || state.map.find_chunks(block_id).next().is_some()
        {
            return;
        }
        state.unmapped_miss_count = state.unmapped_miss_count.saturating_add(1);
        let is_due =
            state.unmapped_miss_count >= REBUILD_MISS_COUNT || state.next_build_at.is_zero();
        if is_due && state.next_build_at <= self.database.services.get_boot_time() {
            state.next_build_at = Duration::MAX;
            tokio::spawn(self.database.clone().rebuild_map(reader.clone()));
        }
    }

    /// Fetches the pages that are likely to be read after `key`.
    pub fn record_read(&self, target: &InodeUse, key: PageKey) {
        let reader = &target.reader;
        let services = &self.database.services;
        let (Some(block_id), window_block_count @ 1..) =
            (get_block_id(key), self.get_window_block_count(reader))
        else {
            return;
        };
        let map = self.database.state.lock().map.clone();
        let block_ids = {
            let (predictor, known_map) = &mut *self.predictor.lock();
            if !Arc::ptr_eq(known_map, &map) {
                predictor.clear_scans();
                *known_map = map;
            }
            predictor.record_read(
                known_map,
                block_id,
                window_block_count,
                services.get_boot_time(),
            )
        };
        let is_kernel_cache_intact = !self.has_seen_eviction.load(Ordering::Relaxed);
        for key in block_ids
            .into_iter()
            .map(|id| Geometry::block_key(id.into()))
        {
            if !(is_kernel_cache_intact && target.is_resident(key)) {
                self.start_fetch(reader, key);
            }
        }
    }

    /// Fetches the pages that a scan of a slice reads after `key`. It needs no map.
    pub fn record_slice_read(&self, reader: &SnapshotReader, order: &ScanOrder, key: PageKey) {
        let Some(block_id) = get_block_id(key) else {
            return;
        };
        for id in order.record_read(block_id, self.get_window_block_count(reader) as usize) {
            if *id != block_id {
                self.start_fetch(reader, Geometry::block_key((*id).into()));
            }
        }
    }

    /// Does nothing if the page is in memory.
    fn start_fetch(&self, reader: &SnapshotReader, key: PageKey) {
        let is_in_memory = |page| self.database.services.pages.cache.peek(&page).is_some();
        if !(reader.try_lookup(key)).is_some_and(|page| page.is_none_or(is_in_memory)) {
            let (database, closed) = (self.database.clone(), self.closed.token().clone());
            tokio::spawn(database.fetch_block(reader.clone(), key, closed));
        }
    }
}

pub fn get_block_id(key: PageKey) -> Option<u32> {
    let block_id = key.page_number.checked_sub(Geometry::HEADER_PAGE_COUNT)?;
    block_id
        .try_into()
        .ok()
        .filter(|_| key.file == FileId::Database)
}
