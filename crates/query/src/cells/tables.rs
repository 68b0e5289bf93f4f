//! The fingerprints and tiers of the tables that a query reads.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_analysis::{PartialQuery, Result, TimeRange, Unsupported};
use pagelayer_duckdb_format::{Fingerprint, Result as FormatResult, TableLayout};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{TableVersion, Tree};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use rustc_hash::FxHashSet;
use tokio::sync::Semaphore;

use crate::snapshot::Snapshot;
use crate::statements::convert_error;

/// I26. The read continues, so a later query finds the layout.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(1);
/// The trees of a table that are kept: those of the last few snapshots with a change.
const MAX_VERSION_COUNT: usize = 4;
/// A larger tree takes over a millisecond to build.
const MAX_INLINE_LEAF_COUNT: usize = 4096;
/// About what a tree does not share with its predecessor.
const ROOT_BYTES: usize = 1024;
const MAX_PREFETCHED_LEAF_COUNT: usize = 64;
/// 64 MiB of default-size blocks.
const MAX_PREFETCHED_BLOCK_COUNT: usize = 256;

/// A stored table, the columns that are read, and whether the first is a time column.
type TreeKey = (TableName, Vec<String>, bool);

struct TreeVersions {
    /// That of the first tree, from which the next one is derived.
    layout: TableLayout,
    /// By the digest of their layouts. They share most nodes.
    trees: Vec<(Fingerprint, Arc<Tree>)>,
}

#[derive(Clone)]
struct TreeWeighter;

impl Weighter<TreeKey, Arc<TreeVersions>> for TreeWeighter {
    fn weight(&self, _: &TreeKey, versions: &Arc<TreeVersions>) -> u64 {
        // The layout is shared with other caches while it is current.
        let root_bytes = MAX_VERSION_COUNT * ROOT_BYTES;
        (versions.trees[0].1.get_size_bytes() + root_bytes) as u64
    }
}

pub struct TreeCache {
    versions: Mutex<Cache<TreeKey, Arc<TreeVersions>, TreeWeighter>>,
    /// Bounds the threads that build large trees, and lets concurrent requests find one build's result.
    builds: Semaphore,
}

pub async fn get_layout(
    snapshot: &Snapshot,
    table: &TableName,
    columns: &[String],
) -> Result<TableLayout> {
    wait_for_read(
        table,
        snapshot.get_table_layout(&table.schema, &table.name, columns),
    )
    .await
}

/// Whether `table` may have rows in `times`. It reads no row group, so old partitions cost little.
async fn is_table_needed(
    snapshot: &Snapshot,
    name: &TableName,
    query: &PartialQuery,
    times: TimeRange,
) -> FormatResult<bool> {
    let catalog = snapshot.get_catalog().await?;
    let Some(table) = catalog.find_table(&name.schema, &name.name) else {
        return Ok(true);
    };
    let Some(time_column) = query
        .get_columns()
        .first()
        .filter(|_| query.has_time_column())
    else {
        return Ok(true);
    };
    let summary = snapshot.get_table_summary(table.clone()).await?;
    let bounds = summary.column_bounds[table.find_stored_column(time_column)?.0];
    Ok(bounds.is_none_or(|bounds| {
        !times
            .intersect(TimeRange::new(bounds.min, bounds.max))
            .is_empty()
    }))
}

pub async fn wait_for_read<T>(
    table: &TableName,
    layout: impl Future<Output = FormatResult<T>>,
) -> Result<T> {
    let create_error = |_| {
        Unsupported(format!(
            "the fingerprints of table {} are still being computed",
            table.name
        ))
    };
    (tokio::time::timeout(LAYOUT_TIMEOUT, layout)
        .await
        .map_err(create_error)?)
    .map_err(convert_error)
}

/// DuckDB reads a row group's blocks one after another, so each cold one would cost a round trip.
/// `leaves` are indexes of row groups. A larger scan is left to the mount's read-ahead.
pub async fn prefetch_row_groups(
    snapshot: &Snapshot,
    table: &TableName,
    query: &PartialQuery,
    leaves: &[usize],
) -> Result<()> {
    if (1..=MAX_PREFETCHED_LEAF_COUNT).contains(&leaves.len()) {
        let (layout, leaves) = (
            get_layout(snapshot, table, query.get_columns()).await?,
            FxHashSet::from_iter(leaves),
        );
        let block_ids = (layout.columns.iter())
            .flat_map(|column| column.list_blocks(|index| leaves.contains(&index)));
        snapshot.prefetch_blocks(block_ids.take(MAX_PREFETCHED_BLOCK_COUNT).collect());
    }
    Ok(())
}

pub async fn list_dimension_digests(
    snapshot: &Snapshot,
    query: &PartialQuery,
) -> Result<Vec<Fingerprint>> {
    let mut digests = Vec::new();
    for read in query.get_dimensions() {
        digests.push(
            get_layout(snapshot, &read.table, &read.columns)
                .await?
                .get_digest(),
        );
    }
    Ok(digests)
}

impl TreeCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            versions: Mutex::new(Cache::with_weighter(capacity_bytes, TreeWeighter)),
            builds: Semaphore::new(1),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.versions.lock().weight()
    }

    /// Omits the tables without rows in `times`.
    pub async fn list_versions(
        &self,
        snapshot: &Snapshot,
        tables: &[TableName],
        query: &PartialQuery,
        times: TimeRange,
    ) -> Result<Vec<TableVersion>> {
        let mut versions = Vec::with_capacity(tables.len());
        for table in tables {
            if !wait_for_read(table, is_table_needed(snapshot, table, query, times)).await? {
                continue;
            }
            let layout = get_layout(snapshot, table, query.get_columns()).await?;
            if layout.table.find_column("rowid").is_some() {
                return Err(Unsupported(format!(
                    "table {} has a column named rowid",
                    table.name
                )));
            }
            let key = (
                table.clone(),
                query.get_columns().to_vec(),
                query.has_time_column(),
            );
            versions.push(TableVersion {
                table: table.clone(),
                tree: self.get_tree(key, layout).await?,
            });
        }
        Ok(versions)
    }

    async fn get_tree(&self, key: TreeKey, layout: TableLayout) -> Result<Arc<Tree>> {
        let (digest, is_large) = (
            layout.get_digest(),
            layout.row_groups.len() > MAX_INLINE_LEAF_COUNT,
        );
        let mut permit = None;
        let old = loop {
            let old = self.versions.lock().get(&key).cloned();
            let mut trees = old.iter().flat_map(|old| &old.trees);
            if let Some((_, tree)) = trees.find(|(other, _)| *other == digest) {
                return Ok(tree.clone());
            }
            if !is_large || permit.is_some() {
                break old;
            }
            permit = Some(self.builds.acquire().await);
        };
        let has_time_column = key.2;
        let build = move || {
            let previous = old.as_ref().map(|old| (&old.layout, &*old.trees[0].1));
            let mut trees = vec![(
                digest,
                Arc::new(Tree::new(&layout, has_time_column, previous)),
            )];
            trees.extend(
                old.iter()
                    .flat_map(|old| &old.trees)
                    .take(MAX_VERSION_COUNT - 1)
                    .cloned(),
            );
            TreeVersions { layout, trees }
        };
        let versions = match is_large {
            true => (tokio::task::spawn_blocking(build).await).map_err(convert_error)?,
            false => build(),
        };
        let tree = versions.trees[0].1.clone();
        self.versions.lock().insert(key, Arc::new(versions));
        Ok(tree)
    }
}
