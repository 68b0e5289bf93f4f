//! The fingerprints and tiers of the tables that a query reads.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_analysis::{PartialQuery, Result, TimeRange, Unsupported};
use pagelayer_duckdb_format::{Fingerprint, FormatError, Result as FormatResult, TableLayout};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{TableVersion, Tree};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use rustc_hash::FxHashSet;

use crate::snapshot::Snapshot;
use crate::statements::convert_error;

/// I26. The read continues, so a later query finds the layout.
const LAYOUT_TIMEOUT: Duration = Duration::from_secs(1);
/// About 8 billion rows. Each scan by rowid walks all row groups of its table.
const MAX_ROW_GROUP_COUNT: u64 = 65_536;
/// A larger tree takes over a millisecond to build.
const MAX_INLINE_LEAF_COUNT: usize = 4096;
const MAX_PREFETCHED_LEAF_COUNT: usize = 64;
/// 64 MiB of default-size blocks.
const MAX_PREFETCHED_BLOCK_COUNT: usize = 256;

#[derive(Clone)]
struct TreeWeighter;

/// The layout's digest, and whether its first column is a time column.
type TreeKey = (Fingerprint, bool);

impl Weighter<TreeKey, Arc<Tree>> for TreeWeighter {
    fn weight(&self, _: &TreeKey, tree: &Arc<Tree>) -> u64 {
        tree.get_size_bytes() as u64
    }
}

pub struct TreeCache(Mutex<Cache<TreeKey, Arc<Tree>, TreeWeighter>>);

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
    let summary = snapshot.get_table_summary(table.clone()).await?;
    if let Some(time_column) = query
        .get_columns()
        .first()
        .filter(|_| query.has_time_column())
        && let Some(bounds) = summary.column_bounds[table.find_stored_column(time_column)?.0]
        && times
            .intersect(TimeRange::new(bounds.min, bounds.max))
            .is_empty()
    {
        return Ok(false);
    }
    match summary.row_group_count {
        ..=MAX_ROW_GROUP_COUNT => Ok(true),
        _ => Err(FormatError::Unsupported(format!(
            "table {} has more than {MAX_ROW_GROUP_COUNT} row groups",
            name.name
        ))),
    }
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
        Self(Mutex::new(Cache::with_weighter(
            capacity_bytes,
            TreeWeighter,
        )))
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
            let (key, row_groups) = (
                (layout.get_digest(), query.has_time_column()),
                layout.row_groups.clone(),
            );
            let cached_tree = self.0.lock().get(&key).cloned();
            let tree = match cached_tree {
                Some(tree) => tree,
                None => {
                    let build = move || Arc::new(Tree::new(&layout, key.1));
                    let tree = match row_groups.len() > MAX_INLINE_LEAF_COUNT {
                        true => tokio::task::spawn_blocking(build)
                            .await
                            .map_err(convert_error)?,
                        false => build(),
                    };
                    self.0.lock().insert(key, tree.clone());
                    tree
                }
            };
            versions.push(TableVersion {
                table: table.clone(),
                row_groups,
                tree,
            });
        }
        Ok(versions)
    }
}
