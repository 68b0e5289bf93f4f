//! Follows a database under one lease: prepares each staged snapshot before it is published, moves
//! the lease's floor, and retires inodes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_client::{Result, SnapshotReader};
use pagelayer_core::{FileId, LayerRef, PageKey, SnapshotId};
use pagelayer_rpc::protocol::metadata::{DatabaseView, SnapshotView, WatchDatabase};
use pagelayer_rpc::protocol::storage::ReadPriority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::database::Database;
use crate::inode::InodeUse;
use crate::options::KernelCacheMode;
use crate::pool::InodePool;
use crate::services::Services;

const WATCH_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A snapshot stays pinned for this long after a newer one is published, so that a reader that has
/// just resolved `latest` can open it.
const FLOOR_DELAY: Duration = Duration::from_secs(2);
/// Few enough that a demand read waits behind at most 4 MiB of prefetch.
const PREFETCH_CONCURRENCY: usize = 16;

/// Runs until the lease ends.
pub async fn follow_database(database: Arc<Database>, pool: Arc<InodePool>) {
    let (view_sender, view_receiver) = watch::channel(None);
    tokio::select! {
        biased;
        () = pool.lease.wait_until_ended() => {}
        () = watch_database(&database, view_sender) => {}
        () = prepare_snapshots(&database, &pool, view_receiver) => {}
        () = maintain_pool(&database, &pool) => {}
    }
    pool.retire_all();
    database.remove_pool(&pool);
}

async fn watch_database(database: &Database, views: watch::Sender<Option<DatabaseView>>) {
    let mut known_version = None;
    loop {
        let request = WatchDatabase {
            database_id: database.id,
            known_version,
            max_wait: WATCH_TIMEOUT,
        };
        let cluster = &database.services.cluster;
        match cluster.call_long_poll(request, WATCH_TIMEOUT).await {
            Ok(view) => {
                known_version = Some(view.version);
                if let Some(latest) = &view.latest {
                    database.latest.record_published(latest.id);
                }
                views.send_replace(Some(view));
            }
            Err(error) => {
                tracing::debug!(%error, database = database.name, "cannot watch the database");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

async fn maintain_pool(database: &Database, pool: &InodePool) {
    let mut observations = VecDeque::new();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let Some(latest_id) = database.latest.get_known() else {
            continue;
        };
        observations.push_back((Instant::now(), latest_id));
        while let Some((_, id)) =
            observations.pop_front_if(|(time, _)| time.elapsed() >= FLOOR_DELAY)
        {
            pool.lease.raise_floor(id);
        }
        pool.retire_idle_snapshots(latest_id);
    }
}

async fn prepare_snapshots(
    database: &Database,
    pool: &Arc<InodePool>,
    mut views: watch::Receiver<Option<DatabaseView>>,
) {
    let mut prepared_id = SnapshotId(0);
    // Two at most: a prefetch that is slower than two seals is cancelled.
    let mut prefetches = VecDeque::new();
    while views.changed().await.is_ok() {
        let Some(view) = views.borrow_and_update().clone() else {
            continue;
        };
        for (record, layer) in &view.staged {
            if record.id <= prepared_id {
                continue;
            }
            prepared_id = record.id;
            let snapshot = SnapshotView {
                raft_index: view.raft_index,
                record: *record,
                manifest: view.manifest.clone(),
            };
            let reader = SnapshotReader::new(&database.services.cluster, database.id, snapshot);
            let reader = pool.add_reader(reader);
            if !database.has_recent_readers() {
                continue;
            }
            match prepare_snapshot(database, pool, reader, *layer).await {
                Ok(prefetch) => prefetches.push_back(prefetch),
                Err(error) => tracing::debug!(%error, snapshot_id = %record.id, "cannot prefetch"),
            }
            prefetches.drain(..prefetches.len().saturating_sub(2));
        }
    }
}

/// Gives a staged snapshot its inode, and starts to fill the caches with its new pages.
async fn prepare_snapshot(
    database: &Database,
    pool: &Arc<InodePool>,
    reader: SnapshotReader,
    layer: LayerRef,
) -> Result<AbortOnDropHandle<()>> {
    let (services, started_at) = (database.services.clone(), Instant::now());
    let snapshot_id = reader.record().id;
    let new_keys = pool
        .changes
        .load(&services.cluster, snapshot_id, layer)
        .await?;
    let latest_id = database.latest.get_known().unwrap_or_default();
    let previous_id = pool
        .assign_inode(&reader, FileId::Database, latest_id)
        .await;
    // The kernel knows a new inode only after its first lookup, so it cannot be filled in advance.
    let target = previous_id
        .filter(|_| services.options.kernel_cache != KernelCacheMode::Off)
        .and_then(|_| {
            pool.find_inode(snapshot_id, FileId::Database, None)?
                .start_use(None)
        })
        .map(Arc::new);
    // The recycled inode also lacks what the seals in between changed.
    let earlier_keys: Vec<_> = previous_id
        .and_then(|previous_id| pool.changes.list_changed_pages(previous_id, snapshot_id))
        .unwrap_or_default()
        .into_iter()
        .map(|page_number| PageKey {
            file: FileId::Database,
            page_number,
        })
        .filter(|key| new_keys.binary_search(key).is_err())
        .collect();
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let block_bytes = u64::from(reader.record().geometry.block_bytes);
        let max_page_count = (services.options.prefetch_size.as_u64() / block_bytes) as usize;
        let prefetch = Prefetch {
            services,
            reader,
            target,
        };
        tokio::join!(
            prefetch.fill_pages(&new_keys[..new_keys.len().min(max_page_count)], true),
            prefetch.fill_pages(
                &earlier_keys[..earlier_keys.len().min(max_page_count)],
                false
            ),
        );
        metrics::histogram!("pagelayer_mount_prefetch_duration_seconds")
            .record(started_at.elapsed());
        metrics::gauge!("pagelayer_mount_prefetched_snapshot_id").set(snapshot_id.0 as f64);
        let (page_count, duration) = (new_keys.len(), started_at.elapsed());
        tracing::debug!(%snapshot_id, page_count, ?previous_id, ?duration, "prefetch finished");
    })))
}

struct Prefetch {
    services: Arc<Services>,
    reader: SnapshotReader,
    /// The inode whose kernel cache receives the pages.
    target: Option<Arc<InodeUse>>,
}

impl Prefetch {
    async fn fill_pages(&self, keys: &[PageKey], may_fetch: bool) {
        let mut remaining_keys = keys.iter();
        let mut fills = FuturesUnordered::new();
        loop {
            while fills.len() < if may_fetch { PREFETCH_CONCURRENCY } else { 2 }
                && let Some(key) = remaining_keys.next()
            {
                fills.push(self.fill_page(*key, may_fetch));
            }
            match fills.next().await {
                None => return,
                Some(Ok(())) => {}
                Some(Err(error)) => {
                    metrics::counter!("pagelayer_mount_prefetch_errors_total").increment(1);
                    tracing::debug!(%error, "cannot prefetch a page");
                }
            }
        }
    }

    async fn fill_page(&self, key: PageKey, may_fetch: bool) -> Result<()> {
        let Some(page) = self.reader.lookup(key).await? else {
            return Ok(());
        };
        let plain = match self.services.pages.cache.peek(&page) {
            Some(plain) => plain,
            None if may_fetch => {
                self.services
                    .pages
                    .load(page, ReadPriority::Prefetch)
                    .await?
            }
            None => return Ok(()),
        };
        if let Some(target) = self.target.clone() {
            let services = self.services.clone();
            let store = move || target.store_page(&services, key, &page, &plain);
            self.services.environment().run_blocking(store).await;
        }
        Ok(())
    }
}
