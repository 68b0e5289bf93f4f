//! Follows a database under one lease: prepares each unpublished snapshot before it is published,
//! moves the lease's `min_pinned_id`, and unloads idle snapshots.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::SnapshotReader;
use pagelayer_core::SnapshotId;
use pagelayer_rpc::protocol::metadata::SnapshotView;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::prefetch::Prefetch;
use crate::database::Database;
use crate::pool::InodePool;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A snapshot stays pinned for this long after a newer one is published, so that a reader that has
/// just resolved `latest` can open it.
const UNPIN_DELAY: Duration = Duration::from_secs(2);

/// Runs until the lease ends.
pub async fn follow_database(database: Arc<Database>, pool: Arc<InodePool>) {
    let services = &database.services;
    let prefetched_id = &watch::Sender::new(SnapshotId(0));
    let wait_for_prefetch = |snapshot_id| async move {
        let _ = (prefetched_id.subscribe().wait_for(|id| *id >= snapshot_id)).await;
    };
    let distribution = services.pages.get_distribution(database.id);
    let own_address = (services.pages.peer_address.as_ref()).unwrap_or(&services.options.name);
    tokio::select! {
        biased;
        () = pool.lease.wait_until_ended() => {}
        () = prepare_snapshots(&database, &pool, prefetched_id) => {}
        () = database.follower.run(wait_for_prefetch) => {}
        () = distribution.follow_cluster(own_address), if !services.options.no_peers => {}
        () = maintain_pool(&database, &pool) => {}
    }
    pool.retire_all();
    database.remove_pool(&pool);
}

async fn maintain_pool(database: &Database, pool: &InodePool) {
    let mut observations = VecDeque::new();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let Some(latest_id) = database.follower.get_known_latest() else {
            continue;
        };
        observations.push_back((Instant::now(), latest_id));
        while let Some((_, id)) =
            observations.pop_front_if(|(time, _)| time.elapsed() >= UNPIN_DELAY)
        {
            pool.lease.raise_min_pinned_id(id);
        }
        pool.unload_idle_snapshots(latest_id);
    }
}

async fn prepare_snapshots(
    database: &Arc<Database>,
    pool: &Arc<InodePool>,
    prefetched_id: &watch::Sender<SnapshotId>,
) {
    let mut views = database.follower.watch_views();
    let mut prepared_id = SnapshotId(0);
    // Two at most: a prefetch that is slower than two seals is cancelled.
    let mut prefetches = VecDeque::new();
    while views.changed().await.is_ok() {
        let Some(view) = views.borrow_and_update().clone() else {
            continue;
        };
        pool.offer_manifest(&view);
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
            let cluster = database.services.pages.create_index_client(database.id);
            let reader = SnapshotReader::new(&cluster, database.id, snapshot);
            let reader = pool.add_reader(reader);
            let (prefetched_id, snapshot_id) = (prefetched_id.clone(), record.id);
            let record_completion =
                move || prefetched_id.send_modify(|id| *id = snapshot_id.max(*id));
            if !database.follower.is_active() {
                record_completion();
                continue;
            }
            let (database, pool, layer) = (database.clone(), pool.clone(), *layer);
            prefetches.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let previous_reader = pool.get_reader(SnapshotId(snapshot_id.0 - 1)).await.ok();
                let prefetch = Prefetch {
                    database,
                    reader,
                    previous_reader,
                };
                if let Err(error) = prefetch.run(layer, &record_completion).await {
                    tracing::debug!(%error, %snapshot_id, "cannot prefetch");
                    record_completion();
                }
            })));
            prefetches.drain(..prefetches.len().saturating_sub(2));
        }
    }
}
