//! Merges layers to bound the chain depth (I10) and to release the pages of deleted snapshots.
//!
//! Invariants:
//! - The manifest and the retained snapshots are read at one Raft index. Later, snapshots are only
//!   deleted (I9) or added above the merged layers, so the output serves every retained one (I3).
//! - The output is durable before the compare-and-set that names it. A crash at any step leaves
//!   only unreferenced chunks of an epoch that expires (I7). Any number of compactors may run.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use pagelayer_core::{DatabaseId, FileId, LayerRef, SnapshotId, SnapshotSelector};
use pagelayer_index::{
    IndexEntry, get_merged_range, retain_visible_versions, select_layers_to_merge,
};
use pagelayer_rpc::protocol::metadata::{
    CommitCompaction, DatabaseRoots, GetLiveRoots, GetSnapshot, MetadataError,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::layers::VersionCursor;
use crate::{ClientError, Cluster, LayerWriter, PageWriter, Result, Upload};

/// The whole chain is merged once invisible pages exceed this fraction of the visible ones.
const MAX_GARBAGE_DIVISOR: u64 = 10;
/// Less garbage than this does not pay for the chunks that readers must load again.
const MIN_GARBAGE_BYTES: u64 = 4 * 1024 * 1024;
/// The pause between scans for garbage, which keeps them at a few percent of one core.
const SCAN_PAUSE_PER_ENTRY: Duration = Duration::from_micros(8);
const MIN_SCAN_PAUSE: Duration = Duration::from_secs(2);
const THIRD_COPY_TIMEOUT: Duration = Duration::from_millis(100);

/// The last scan for garbage of each database.
#[derive(Default)]
pub(crate) struct GarbageScans(Mutex<BTreeMap<DatabaseId, GarbageScan>>);

struct GarbageScan {
    retained_snapshot_ids: Vec<SnapshotId>,
    next_scan_at: Instant,
}

/// Whether the chain's depth needs a merge.
pub fn is_merge_due(roots: &DatabaseRoots) -> bool {
    select_layers_to_merge(&roots.manifest.layers).is_some()
}

/// Whether [`compact_database`] would have any work with these roots. Sends no request.
pub fn is_compaction_due(cluster: &Cluster, roots: &DatabaseRoots) -> bool {
    is_merge_due(roots) || is_garbage_scan_due(cluster, roots)
}

/// Runs one merge if the chain needs one. Returns whether the manifest has changed.
pub async fn compact_database(cluster: &Cluster, database_id: DatabaseId) -> Result<bool> {
    let roots = get_database_roots(cluster, database_id).await?;
    match compact_chain(cluster, &roots).await {
        Err(ClientError::Metadata(MetadataError::Conflict(_))) => Ok(true),
        // Another compactor may have replaced the input, and its chunks may have been freed.
        Err(error @ (ClientError::PageNotFound(_) | ClientError::Unavailable(_))) => {
            let current = get_database_roots(cluster, database_id).await?.manifest;
            let mut layers = roots.manifest.layers.iter();
            if layers.all(|layer| current.layers.contains(layer)) {
                return Err(error);
            }
            Ok(true)
        }
        result => result,
    }
}

pub(crate) async fn get_database_roots(
    cluster: &Cluster,
    database_id: DatabaseId,
) -> Result<DatabaseRoots> {
    let mut databases = cluster.call(GetLiveRoots).await?.databases.into_iter();
    databases
        .find(|roots| roots.database_id == database_id)
        .ok_or_else(|| MetadataError::NotFound(format!("database {database_id}")).into())
}

async fn compact_chain(cluster: &Cluster, roots: &DatabaseRoots) -> Result<bool> {
    let layers = &roots.manifest.layers;
    let layer_count = match select_layers_to_merge(layers) {
        Some(layer_count) => layer_count,
        None if has_excess_garbage(cluster, roots).await? => layers.len(),
        None => return Ok(false),
    };
    replace_layers(cluster, roots, layer_count).await?;
    Ok(true)
}

/// Merges the whole chain, also if no merge is due. Fails if another compactor replaces a layer.
pub async fn merge_all_layers(cluster: &Cluster, database_id: DatabaseId) -> Result<()> {
    let roots = get_database_roots(cluster, database_id).await?;
    replace_layers(cluster, &roots, roots.manifest.layers.len()).await
}

async fn replace_layers(
    cluster: &Cluster,
    roots: &DatabaseRoots,
    layer_count: usize,
) -> Result<()> {
    let description = format!("compaction of database {}", roots.database_id);
    let upload = Upload::begin(cluster, description).await?;
    upload.writer().allow_reserved_space();
    let result = merge_and_commit(cluster, &upload, roots, layer_count).await;
    if result.is_err() {
        upload.end().await;
    }
    result
}

async fn merge_and_commit(
    cluster: &Cluster,
    upload: &Upload,
    roots: &DatabaseRoots,
    layer_count: usize,
) -> Result<()> {
    let environment = &cluster.context().environment;
    environment.crash_point("compaction.before_merge").await;
    let merge = merge_layers(cluster, upload.writer(), roots, layer_count);
    let output_layer = upload.run(merge).await?;
    upload.writer().wait_replicated(THIRD_COPY_TIMEOUT).await;
    environment.crash_point("compaction.before_commit").await;
    let request = CommitCompaction {
        database_id: roots.database_id,
        epoch: upload.epoch(),
        input_layers: roots.manifest.layers[..layer_count].to_vec(),
        output_layer,
    };
    cluster.call(request).await?;
    environment.crash_point("compaction.after_commit").await;
    metrics::counter!("pagelayer_compaction_merges_total").increment(1);
    metrics::counter!("pagelayer_compaction_written_entries_total")
        .increment(output_layer.entry_count);
    tracing::debug!(database_id = %roots.database_id, layer_count, output_layer.entry_count, "layers merged");
    Ok(())
}

/// Writes the merge of the newest `layer_count` layers.
async fn merge_layers(
    cluster: &Cluster,
    pages: &PageWriter,
    roots: &DatabaseRoots,
    layer_count: usize,
) -> Result<LayerRef> {
    let layers = &roots.manifest.layers[..layer_count];
    let includes_oldest_layer = layer_count == roots.manifest.layers.len();
    let mut cursor = VersionCursor::new(cluster, layers, None);
    let mut writer = LayerWriter::new(pages);
    while let Some(versions) = cursor.next_versions().await? {
        retain_visible_versions(
            versions,
            &roots.retained_snapshot_ids,
            includes_oldest_layer,
        );
        for entry in versions.iter() {
            writer.push(*entry).await?;
        }
    }
    let (first_snapshot_id, last_snapshot_id) = get_merged_range(layers);
    writer.finish(first_snapshot_id, last_snapshot_id).await
}

/// Only the deletion of a snapshot makes garbage.
fn is_garbage_scan_due(cluster: &Cluster, roots: &DatabaseRoots) -> bool {
    match cluster.garbage_scans().0.lock().get(&roots.database_id) {
        Some(scan) => {
            let scanned_ids = &scan.retained_snapshot_ids;
            let first_new_id = scanned_ids.last().copied().unwrap_or_default().next();
            let new_ids = (first_new_id.0..).map(SnapshotId);
            let expected_ids = scanned_ids.iter().copied().chain(new_ids);
            let is_complete = expected_ids
                .zip(&roots.retained_snapshot_ids)
                .all(|(a, b)| a == *b);
            !is_complete && Instant::now() >= scan.next_scan_at
        }
        None => !roots.manifest.layers.is_empty(),
    }
}

/// Whether a merge of the whole chain would release enough pages to pay for itself.
async fn has_excess_garbage(cluster: &Cluster, roots: &DatabaseRoots) -> Result<bool> {
    if !is_garbage_scan_due(cluster, roots) {
        return Ok(false);
    }
    let (layers, retained_ids) = (&roots.manifest.layers, &roots.retained_snapshot_ids);
    let entry_count: u64 = layers.iter().map(|layer| layer.entry_count).sum();
    let page_count = count_latest_pages(cluster, roots.database_id).await?;
    if entry_count > page_count + page_count / MAX_GARBAGE_DIVISOR {
        let (visible_bytes, garbage_bytes) = measure_garbage(cluster, roots).await?;
        if garbage_bytes > MIN_GARBAGE_BYTES.max(visible_bytes / MAX_GARBAGE_DIVISOR) {
            return Ok(true);
        }
    }
    let pause = MIN_SCAN_PAUSE.max(SCAN_PAUSE_PER_ENTRY.mul_f64(entry_count as f64));
    let scan = GarbageScan {
        retained_snapshot_ids: retained_ids.clone(),
        next_scan_at: Instant::now() + pause,
    };
    let mut scans = cluster.garbage_scans().0.lock();
    scans.insert(roots.database_id, scan);
    Ok(false)
}

async fn count_latest_pages(cluster: &Cluster, database_id: DatabaseId) -> Result<u64> {
    let request = GetSnapshot {
        database_id,
        selector: SnapshotSelector::Latest,
        allow_staged: false,
    };
    let record = match cluster.call(request).await {
        Err(ClientError::Metadata(MetadataError::NotFound(_))) => return Ok(0),
        result => result?.record,
    };
    let count_pages = |file| {
        let file_bytes = record.file_sizes[file].unwrap_or(0);
        record.geometry.page_count(file, file_bytes)
    };
    Ok(FileId::ALL.into_iter().map(count_pages).sum())
}

/// Returns the bytes of the pages that a retained snapshot sees, and of the other pages in the chain.
async fn measure_garbage(cluster: &Cluster, roots: &DatabaseRoots) -> Result<(u64, u64)> {
    let sum_bytes = |versions: &[IndexEntry]| -> u64 {
        let pages = versions.iter().filter_map(|entry| entry.page);
        pages.map(|page| u64::from(page.length)).sum()
    };
    let mut cursor = VersionCursor::new(cluster, &roots.manifest.layers, None);
    let (mut total_bytes, mut visible_bytes) = (0, 0);
    while let Some(versions) = cursor.next_versions().await? {
        total_bytes += sum_bytes(versions);
        retain_visible_versions(versions, &roots.retained_snapshot_ids, true);
        visible_bytes += sum_bytes(versions);
    }
    // Storage nodes keep every page that a layer names, also above its ceiling.
    for layer in &roots.manifest.layers {
        let Some(ceiling) = layer.ceiling else {
            continue;
        };
        let mut entries = cluster.stream_layer(LayerRef {
            ceiling: None,
            ..*layer
        });
        while let Some(entry) = entries.try_next().await? {
            if entry.snapshot_id > ceiling {
                total_bytes += sum_bytes(&[entry]);
            }
        }
    }
    Ok((visible_bytes, total_bytes - visible_bytes))
}
