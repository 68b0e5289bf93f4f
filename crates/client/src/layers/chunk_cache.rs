//! Decoded layer chunks, shared by all snapshots of a process, with CLOCK eviction.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use pagelayer_core::{PageId, PageRef};
use pagelayer_index::Chunk;
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rustc_hash::FxHashMap;

use crate::{ClientError, Cluster, Result};

/// Holds the entries of about 1.8 million pages, or 450 GB of a database.
const MAX_CAPACITY_BYTES: usize = 128 * 1024 * 1024;
const MIN_CAPACITY_BYTES: usize = 8 * 1024 * 1024;
/// The bookkeeping for one chunk.
const SLOT_OVERHEAD_BYTES: usize = 128;

/// Returns the verified bytes of a chunk, in place of a read from the storage nodes.
pub type ChunkSource = Arc<dyn Fn(PageRef) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>;

type ChunkLoad = Shared<BoxFuture<'static, Result<Arc<Chunk>>>>;

#[derive(Default)]
pub(crate) struct ChunkCache {
    chunks: RwLock<CachedChunks>,
    loads: Mutex<FxHashMap<PageId, ChunkLoad>>,
}

#[derive(Default)]
pub(super) struct CachedChunks {
    slots: FxHashMap<PageId, Slot>,
    eviction_queue: VecDeque<PageId>,
    used_bytes: usize,
    /// `None` means `MAX_CAPACITY_BYTES`.
    capacity_bytes: Option<usize>,
}

struct Slot {
    chunk: Arc<Chunk>,
    is_referenced: AtomicBool,
}

impl CachedChunks {
    pub fn get(&self, page_id: PageId) -> Option<&Arc<Chunk>> {
        let slot = self.slots.get(&page_id)?;
        // Loading first keeps the cache line shared between reader threads.
        if !slot.is_referenced.load(Ordering::Relaxed) {
            slot.is_referenced.store(true, Ordering::Relaxed);
        }
        Some(&slot.chunk)
    }

    fn insert(&mut self, page_id: PageId, chunk: Arc<Chunk>) {
        if self.slots.contains_key(&page_id) {
            return;
        }
        self.used_bytes += chunk.memory_bytes() + SLOT_OVERHEAD_BYTES;
        while self.used_bytes > self.capacity_bytes.unwrap_or(MAX_CAPACITY_BYTES)
            && let Some(oldest_id) = self.eviction_queue.pop_front()
        {
            let slot = &self.slots[&oldest_id];
            if slot.is_referenced.swap(false, Ordering::Relaxed) {
                self.eviction_queue.push_back(oldest_id);
            } else {
                self.used_bytes -= slot.chunk.memory_bytes() + SLOT_OVERHEAD_BYTES;
                self.slots.remove(&oldest_id);
            }
        }
        let is_referenced = AtomicBool::new(false);
        let slot = Slot {
            chunk,
            is_referenced,
        };
        self.slots.insert(page_id, slot);
        self.eviction_queue.push_back(page_id);
    }
}

impl ChunkCache {
    pub(super) fn read(&self) -> RwLockReadGuard<'_, CachedChunks> {
        self.chunks.read()
    }
}

impl Cluster {
    /// Sets the chunk cache's capacity to `limit_bytes`, within 8 to 128 MiB.
    pub fn limit_chunk_cache(&self, limit_bytes: usize) {
        let capacity_bytes = limit_bytes.clamp(MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
        self.chunk_cache().chunks.write().capacity_bytes = Some(capacity_bytes);
    }

    /// Returns a chunk through the cache. Concurrent misses make one request, which completes even
    /// if its callers are dropped.
    pub(super) async fn load_chunk(&self, page: PageRef) -> Result<Arc<Chunk>> {
        let cache = self.chunk_cache();
        if let Some(chunk) = cache.read().get(page.id) {
            return Ok(chunk.clone());
        }
        let start_load = || {
            let cluster = self.clone();
            let task = tokio::spawn(async move {
                let result = cluster.fetch_chunk(page, ReadPriority::Demand).await;
                let cache = cluster.chunk_cache();
                if let Ok(chunk) = &result {
                    cache.chunks.write().insert(page.id, chunk.clone());
                }
                cache.loads.lock().remove(&page.id);
                result
            });
            task.map(flatten_task_result).boxed().shared()
        };
        let load = {
            let mut loads = cache.loads.lock();
            loads.entry(page.id).or_insert_with(start_load).clone()
        };
        load.await
    }

    /// Returns a chunk without adding it to the cache.
    pub(super) async fn fetch_chunk(
        &self,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<Arc<Chunk>> {
        if let Some(chunk) = self.chunk_cache().read().get(page.id) {
            return Ok(chunk.clone());
        }
        let bytes = match self.chunk_source() {
            Some(read_chunk) => read_chunk(page).await?,
            None => self.read_page(page, priority).await?,
        };
        Chunk::decode(&bytes)
            .map(Arc::new)
            .map_err(|error| ClientError::Corrupt(format!("layer chunk {}: {error}", page.id)))
    }
}

/// A task is cancelled only when the runtime shuts down.
pub(super) fn flatten_task_result<T>(
    result: Result<Result<T>, tokio::task::JoinError>,
) -> Result<T> {
    result.map_err(|error| ClientError::Unavailable(error.to_string()))?
}
