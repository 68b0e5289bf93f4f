//! The catalog and the table layouts of a snapshot (journal/row-group-fingerprints.md).
//!
//! Each is read on first use. A layout starts from that of an earlier snapshot, and reads only what
//! depends on a block that the page index lists as written since.

mod source;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::BTreeMap;
use std::hash::Hash;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_client::slice_file::SliceName;
use pagelayer_core::{DatabaseId, SnapshotId};
use pagelayer_duckdb_format::{
    Catalog, ChangedBlocks, ColumnLayout, Fingerprint, FormatError, Header, Result, RowGroupList,
    Table, TableLayout, TableSummary,
};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::time::Instant;

pub use self::source::SnapshotSource;
use self::source::{BlockCache, BlockWeighter, create_unavailable_error};
use self::versions::VersionCache;

/// Also bounds the threads that a paused mount can block.
const MAX_THREAD_COUNT: usize = 8;
/// After a failed read, requests that need another fail at once for this long.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Listing the changed blocks may read this many index entries, and one for each few bytes of the
/// earlier layout. Beyond that, parsing everything again is cheaper.
const BASE_ENTRY_LIMIT: u64 = 16_384;
const LAYOUT_BYTES_PER_ENTRY: u64 = 4;

/// What the snapshots of one database share.
pub struct LayoutCache {
    cluster: Cluster,
    database_id: DatabaseId,
    blocks: Arc<BlockCache>,
    /// By the digest of the table's definition.
    lists: VersionCache<Fingerprint, RowGroupList>,
    /// By the digests of the table's and the column's definitions.
    columns: VersionCache<[Fingerprint; 2], ColumnLayout>,
    threads: Arc<Semaphore>,
}

impl LayoutCache {
    /// `memory_bytes` also covers the cached parts of the page index.
    pub fn new(cluster: Cluster, database_id: DatabaseId, memory_bytes: u64) -> Self {
        let share_bytes = memory_bytes / 16;
        cluster.limit_chunk_cache(share_bytes as usize);
        Self {
            cluster,
            database_id,
            blocks: Arc::new(
                quick_cache::unsync::Cache::with_weighter(4 * share_bytes, BlockWeighter).into(),
            ),
            lists: VersionCache::new(4 * share_bytes, RowGroupList::get_memory_bytes),
            columns: VersionCache::new(7 * share_bytes, ColumnLayout::get_memory_bytes),
            threads: Arc::new(Semaphore::new(MAX_THREAD_COUNT)),
        }
    }
}

type SharedLock = Arc<tokio::sync::Mutex<()>>;

/// The blocks that changed since one snapshot, once a limit has been large enough to list them.
#[derive(Default)]
struct ChangeListing {
    max_entry_count: u64,
    blocks: Option<Arc<ChangedBlocks>>,
}

pub struct SnapshotLayout {
    cache: Arc<LayoutCache>,
    snapshot_id: SnapshotId,
    path: PathBuf,
    opened: OnceLock<Result<(SnapshotSource, Arc<Catalog>)>>,
    /// By table digest, or `None` for the catalog. Concurrent callers wait for one read.
    locks: Mutex<BTreeMap<Option<Fingerprint>, SharedLock>>,
    changes: Mutex<BTreeMap<SnapshotId, Arc<Mutex<ChangeListing>>>>,
    /// By table digest.
    summaries: Mutex<BTreeMap<Fingerprint, Arc<TableSummary>>>,
    /// By table digest.
    indexed_keys: Mutex<BTreeMap<Fingerprint, Arc<[String]>>>,
    last_failure: Mutex<Option<(Instant, FormatError)>>,
}

impl SnapshotLayout {
    /// `path` is the snapshot's file in the mount.
    pub fn new(cache: Arc<LayoutCache>, snapshot_id: SnapshotId, path: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            cache,
            snapshot_id,
            path,
            opened: OnceLock::new(),
            locks: Mutex::default(),
            changes: Mutex::default(),
            summaries: Mutex::default(),
            indexed_keys: Mutex::default(),
            last_failure: Mutex::default(),
        })
    }

    pub async fn get_catalog(self: &Arc<Self>) -> Result<Arc<Catalog>> {
        let read = |layout: &Self| Ok(layout.open_source()?.1.clone());
        match self.opened.get() {
            Some(_) => read(self),
            None => self.run_blocking(None, read).await,
        }
    }

    pub async fn get_table_summary(
        self: &Arc<Self>,
        table: Arc<Table>,
    ) -> Result<Arc<TableSummary>> {
        if let Some(summary) = self.summaries.lock().get(&table.digest) {
            return Ok(summary.clone());
        }
        let read = move |layout: &Self| {
            let summary = Arc::new(TableSummary::read(&layout.open_source()?.0, &table)?);
            layout
                .summaries
                .lock()
                .insert(table.digest, summary.clone());
            Ok(summary)
        };
        self.run_blocking(None, read).await
    }

    pub async fn list_indexed_keys(self: &Arc<Self>, table: Arc<Table>) -> Result<Arc<[String]>> {
        let digest = table.digest;
        if let Some(keys) = self.indexed_keys.lock().get(&digest) {
            return Ok(keys.clone());
        }
        let keys = Arc::<[_]>::from(
            self.read_source(move |source| table.list_indexed_keys(source))
                .await?,
        );
        self.indexed_keys.lock().insert(digest, keys.clone());
        Ok(keys)
    }

    pub async fn get_table_layout(
        self: &Arc<Self>,
        schema: &str,
        table_name: &str,
        column_names: &[impl AsRef<str>],
    ) -> Result<TableLayout> {
        let catalog = self.get_catalog().await?;
        let table = catalog
            .find_table(schema, table_name)
            .cloned()
            .ok_or_else(|| {
                FormatError::Unsupported(format!("schema {schema:?} has no table {table_name:?}"))
            })?;
        if let Some(layout) = self.find_cached(&table, column_names)? {
            return Ok(layout);
        }
        let names = Vec::from_iter(column_names.iter().map(|name| name.as_ref().to_owned()));
        self.run_blocking(Some(table.digest), move |layout| {
            layout.read_table(table, &names)
        })
        .await
    }

    /// Calls `read` on a thread that may block.
    pub(super) async fn read_source<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&SnapshotSource) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_on_thread(None, |layout| read(&layout.open_source()?.0))
            .await
    }

    pub fn generate_slice_name(&self) -> SliceName {
        let generate_half = || u128::from(self.cache.cluster.context().environment.random_u64());
        SliceName(generate_half() << 64 | generate_half())
    }

    /// Returns at once, and does nothing while all threads are busy.
    pub fn prefetch_blocks(self: &Arc<Self>, block_ids: Vec<u32>) {
        let Ok(permit) = self.cache.threads.clone().try_acquire_owned() else {
            return;
        };
        let layout = self.clone();
        tokio::task::spawn_blocking(move || {
            if let Some(Ok((source, _))) = layout.opened.get() {
                source.prefetch_blocks(&block_ids);
                metrics::counter!("pagelayer_query_prefetched_blocks_total")
                    .increment(block_ids.len() as u64);
            }
            drop(permit);
        });
    }

    fn find_cached(
        &self,
        table: &Arc<Table>,
        column_names: &[impl AsRef<str>],
    ) -> Result<Option<TableLayout>> {
        let list = self
            .cache
            .lists
            .get(&table.digest, self.snapshot_id)
            .transpose()?;
        let Some(list) = list else {
            return Ok(None);
        };
        let mut columns = Vec::with_capacity(column_names.len());
        for name in column_names {
            let key = [
                table.digest,
                table.find_stored_column(name.as_ref())?.1.digest,
            ];
            match self.cache.columns.get(&key, self.snapshot_id).transpose()? {
                Some(column) if column.belongs_to(&list) => columns.push(column),
                _ => return Ok(None),
            }
        }
        Ok(Some(TableLayout::new(table.clone(), &list, columns)))
    }

    /// `read` finishes, and caches its result, even if the caller is cancelled.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        lock_key: Option<Fingerprint>,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let lock = self.locks.lock().entry(lock_key).or_default().clone();
        self.run_on_thread(Some(lock.lock_owned().await), read)
            .await
    }

    async fn run_on_thread<T: Send + 'static>(
        self: &Arc<Self>,
        guard: Option<OwnedMutexGuard<()>>,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let guards = (guard, self.cache.threads.clone().acquire_owned().await);
        if let Some((failed_at, error)) = &*self.last_failure.lock()
            && failed_at.elapsed() < RETRY_DELAY
        {
            return Err(error.clone());
        }
        let layout = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let (_guards, started_at) = (guards, Instant::now());
            let result = read(&layout);
            if let Err(error @ FormatError::Unavailable(_)) = &result {
                tracing::warn!(%error, snapshot_id = %layout.snapshot_id, "cannot read a layout");
                *layout.last_failure.lock() = Some((Instant::now(), error.clone()));
            }
            let used_bytes =
                layout.cache.lists.get_used_bytes() + layout.cache.columns.get_used_bytes();
            metrics::gauge!("pagelayer_query_layout_bytes").set(used_bytes as f64);
            metrics::histogram!("pagelayer_query_layout_seconds").record(started_at.elapsed());
            result
        });
        task.await.map_err(create_unavailable_error)?
    }

    /// Blocks unless `opened` is set.
    fn open_source(&self) -> Result<&(SnapshotSource, Arc<Catalog>)> {
        if let Some(result) = self.opened.get() {
            return result.as_ref().map_err(Clone::clone);
        }
        let LayoutCache {
            cluster,
            database_id,
            blocks,
            ..
        } = &*self.cache;
        let source = SnapshotSource::open(
            cluster.clone(),
            *database_id,
            self.snapshot_id,
            &self.path,
            blocks.clone(),
        );
        let result = source.and_then(|source| {
            let catalog = Catalog::read(&source, &Header::parse(&source.header_pages)?)?;
            Ok((source, Arc::new(catalog)))
        });
        match result {
            Err(error @ FormatError::Unavailable(_)) => Err(error),
            result => self
                .opened
                .get_or_init(|| result)
                .as_ref()
                .map_err(Clone::clone),
        }
    }

    fn read_table(&self, table: Arc<Table>, column_names: &[String]) -> Result<TableLayout> {
        let (source, _) = self.open_source()?;
        let list = self.update_version(&self.cache.lists, table.digest, |previous| {
            RowGroupList::read(source, &table, previous)
        })?;
        let columns = column_names.iter().map(|name| {
            let key = [table.digest, table.find_stored_column(name)?.1.digest];
            self.update_version(&self.cache.columns, key, |previous| {
                ColumnLayout::read(source, &list, name, previous)
            })
        });
        let columns = columns.collect::<Result<_>>()?;
        Ok(TableLayout::new(table, &list, columns))
    }

    /// Calls `read` with the nearest earlier value of `key` and the blocks that changed since.
    fn update_version<K: Eq + Hash, T>(
        &self,
        versions: &VersionCache<K, T>,
        key: K,
        read: impl FnOnce(Option<(&Arc<T>, &ChangedBlocks)>) -> Result<Arc<T>>,
    ) -> Result<Arc<T>> {
        versions.get(&key, self.snapshot_id).transpose()?;
        let value = match versions.find_predecessor(&key, self.snapshot_id) {
            Some((old, old_id)) => {
                let entry_count =
                    BASE_ENTRY_LIMIT + versions.measure_value(&old) / LAYOUT_BYTES_PER_ENTRY;
                let changed = self.list_changed_blocks(old_id, entry_count)?;
                read(Some(&old).zip(changed.as_deref()))
            }
            None => read(None),
        };
        versions.insert(key, self.snapshot_id, value)
    }

    fn list_changed_blocks(
        &self,
        old_id: SnapshotId,
        max_entry_count: u64,
    ) -> Result<Option<Arc<ChangedBlocks>>> {
        if old_id == self.snapshot_id {
            return Ok(Some(Arc::default()));
        }
        let listing = self.changes.lock().entry(old_id).or_default().clone();
        let mut listing = listing.lock();
        if listing.blocks.is_none() && listing.max_entry_count < max_entry_count {
            let blocks = self
                .open_source()?
                .0
                .list_changed_blocks(old_id, max_entry_count)?;
            *listing = ChangeListing {
                max_entry_count,
                blocks: blocks.map(Arc::new),
            };
        }
        Ok(listing.blocks.clone())
    }
}
