//! Checks the retained snapshots of a database against their digests, and every copy of their pages
//! and layer chunks against its checksum. Also checks that each log replica has its records.
//!
//! One scan of the index serves all snapshots, and a page that several of them share is read once
//! on each replica. The storage nodes hash their own copies, so no page crosses the network.

mod copies;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use pagelayer_core::{
    DatabaseId, PageId, SnapshotId, SnapshotRecord, SnapshotSelector, TableDigest,
};
use pagelayer_index::list_visible_pages;
use pagelayer_rpc::protocol::metadata::{ListLogs, ListSnapshots};
use serde::Serialize;

use self::copies::CopyChecker;
pub use self::copies::CopyCounts;
use crate::compaction::get_database_roots;
use crate::{
    ClientError, Cluster, LayerItem, Lease, Result, SnapshotPin, SnapshotReader, inspect_log,
};

const LOG_ATTEMPT_COUNT: u32 = 4;
const LOG_RETRY_DELAY: Duration = Duration::from_millis(500);
const LOG_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verification {
    pub snapshot_count: u64,
    /// Distinct page versions and layer chunks.
    pub page_count: u64,
    pub page_bytes: u64,
    /// The snapshots whose page table differs from the digest that their seal recorded.
    pub digest_mismatch_snapshot_ids: Vec<SnapshotId>,
    /// Pages without a valid copy on any node that answered.
    pub unreadable_page_count: u64,
    /// The snapshots that contain such a page.
    pub unreadable_snapshot_ids: BTreeSet<SnapshotId>,
    /// By storage node name; only nodes with a copy that is not valid.
    pub invalid_copies: BTreeMap<String, CopyCounts>,
    /// The copies of log segments that lack records, or whose node did not answer.
    pub invalid_log_copy_count: u64,
    /// The log segments whose acknowledged records may be on no node.
    pub lost_log_segment_count: u64,
}

impl Verification {
    pub fn is_successful(&self) -> bool {
        self.digest_mismatch_snapshot_ids.is_empty()
            && self.unreadable_page_count == 0
            && self.invalid_copies.is_empty()
            && self.invalid_log_copy_count == 0
            && self.lost_log_segment_count == 0
    }
}

/// Pins the retained snapshots under `lease` and verifies them. `report_progress` receives byte counts.
pub async fn verify_database(
    cluster: &Cluster,
    database_id: DatabaseId,
    lease: &Lease,
    report_progress: &(dyn Fn(u64) + Sync),
) -> Result<Verification> {
    let (records, pins) = pin_retained_snapshots(cluster, database_id, lease).await?;
    let Some(newest) = records.last() else {
        return Ok(Verification::default());
    };
    cluster.refresh_view().await?;
    let snapshot_ids: Vec<_> = records.iter().map(|record| record.id).collect();
    let mut checker = CopyChecker::new(cluster, &snapshot_ids, report_progress);
    let reader =
        SnapshotReader::open(cluster, database_id, SnapshotSelector::Id(newest.id)).await?;

    // Element i is the digest of snapshot i minus that of snapshot i - 1.
    let mut digest_changes = vec![TableDigest::default(); records.len() + 1];
    let mut scan = reader.scan_versions();
    while let Some(versions) = scan.next_versions().await? {
        let key = versions[0].key;
        for (page, indexes) in list_visible_pages(versions, &snapshot_ids) {
            digest_changes[indexes.start].add(key, page.checksum);
            digest_changes[indexes.end].remove(key, page.checksum);
            checker.add_page(page, indexes).await;
        }
    }
    checker.flush().await;
    check_layer_chunks(cluster, database_id, &mut checker).await?;
    let mut verification = checker.verification;
    // Without its pins, the scan may have raced with collection.
    pins.iter().try_for_each(SnapshotPin::check)?;

    verification.snapshot_count = records.len() as u64;
    check_log(cluster, database_id, &mut verification).await?;
    let mut digest = TableDigest::default();
    for (record, change) in records.iter().zip(digest_changes) {
        digest.0 = digest.0.wrapping_add(change.0);
        if digest != record.digest {
            verification.digest_mismatch_snapshot_ids.push(record.id);
        }
    }
    Ok(verification)
}

/// A replica may be catching up, and a seal may trim a segment, so a failed check is repeated.
async fn check_log(
    cluster: &Cluster,
    database_id: DatabaseId,
    verification: &mut Verification,
) -> Result<()> {
    for _ in 0..LOG_ATTEMPT_COUNT {
        let mut logs = cluster.call(ListLogs).await?.into_iter();
        let log = logs.find(|log| log.database_id == database_id);
        let segments = log.map(|log| log.segments).unwrap_or_default();
        let segments = inspect_log(cluster, &segments, LOG_TIMEOUT).await;
        verification.invalid_log_copy_count = (segments.iter())
            .map(|health| (health.incomplete_nodes.len() + health.unchecked_nodes.len()) as u64)
            .sum();
        verification.lost_log_segment_count =
            segments.iter().filter(|health| health.is_lost).count() as u64;
        if verification.invalid_log_copy_count + verification.lost_log_segment_count == 0 {
            break;
        }
        tokio::time::sleep(LOG_RETRY_DELAY).await;
    }
    Ok(())
}

/// Returns the snapshots, oldest first, without those that were deleted before their pin.
async fn pin_retained_snapshots(
    cluster: &Cluster,
    database_id: DatabaseId,
    lease: &Lease,
) -> Result<(Vec<SnapshotRecord>, Vec<SnapshotPin>)> {
    loop {
        let listed = cluster.call(ListSnapshots { database_id }).await?.snapshots;
        let results = join_all(listed.iter().map(|record| lease.pin(record.id))).await;
        let (mut records, mut pins) = (Vec::new(), Vec::new());
        for (record, result) in listed.iter().zip(results) {
            match result {
                Err(ClientError::SnapshotGone(_)) => continue,
                result => pins.push(result?),
            }
            records.push(*record);
        }
        if listed.is_empty() || !records.is_empty() {
            return Ok((records, pins));
        }
    }
}

/// No pin protects a layer, so the result for one that compaction has replaced is discarded.
async fn check_layer_chunks(
    cluster: &Cluster,
    database_id: DatabaseId,
    checker: &mut CopyChecker<'_>,
) -> Result<()> {
    let mut roots = get_database_roots(cluster, database_id).await?;
    let last_id = checker.get_last_snapshot_id();
    let mut checked_root_ids = BTreeSet::<PageId>::new();
    while let Some(layer) = (roots.manifest.layers.iter().rev().copied())
        .find(|layer| layer.first_snapshot_id <= last_id && checked_root_ids.insert(layer.root.id))
    {
        let previous_verification = checker.verification.clone();
        let mut items = cluster.walk_layer(layer);
        let result = async {
            while let Some(item) = items.try_next().await? {
                if let LayerItem::Chunk(chunk) = item {
                    checker.add_page(chunk, 0..0).await;
                }
            }
            Ok::<_, ClientError>(())
        }
        .await;
        checker.flush().await;
        if result.is_err() || !checker.verification.is_successful() {
            roots = get_database_roots(cluster, database_id).await?;
            if roots.manifest.layers.contains(&layer) {
                result?;
            } else {
                checker.verification = previous_verification;
            }
        }
    }
    Ok(())
}
