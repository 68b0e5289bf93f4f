//! Gives the partial rows of a window from cached cells (docs/internals/incremental-refresh.md).
//!
//! - I25: the caller has authorized the query on the snapshot, and has checked its lease.
//! - I26: after any error, the caller runs the query without cells.
//! - I23: a merge has at most `MAX_MERGED_ROW_COUNT` input rows.

mod filling;
mod first_views;
mod job;
mod maintenance;
mod requests;
mod stability;
mod tables;

use std::sync::Arc;

use arrow::array::RecordBatch;
use pagelayer_analysis::{FactScan, Result, Unsupported, get_partitioned_name};
use pagelayer_core::Environment;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{Cover, PartialStore, TableVersion, Template, TemplateKey, get_table_times};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use self::filling::{Filler, Target};
use self::first_views::FirstViews;
use self::maintenance::Maintainer;
use self::requests::WaitingRequests;
use self::stability::DimensionHistory;
pub use self::tables::{get_layout, wait_for_read};
use self::tables::{list_dimension_digests, prefetch_row_groups};
use crate::engines::Settings;
use crate::execute::{Executor, SharedWork};
use crate::options::Options;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, get_current_instant};

const MAX_MERGED_ROW_COUNT: usize = 2_000_000;
/// A larger merge takes over 0.2 ms, and leaves the runtime's threads.
const MAX_INLINE_ROW_COUNT: usize = 32_768;
/// Merging a partial row costs as much as scanning this many stored rows.
const PARTIAL_ROW_COST: u64 = 3;
/// So does joining a row of a dimension, once for the new rows and once for the edge.
const JOINED_ROW_COST: u64 = 4;

/// The request for which partial rows are computed.
#[derive(Clone, Copy)]
pub struct CellRequest<'a> {
    /// The clients' requests that it stands for: none for a warm-up.
    pub request_count: u32,
    /// Equal for texts that differ only in literals.
    pub text_hash: u64,
    pub shared_work: Option<&'a dyn SharedWork>,
}

pub struct Cells {
    filler: Arc<Filler>,
    maintainer: Arc<Maintainer>,
    waiting_requests: WaitingRequests,
    first_views: FirstViews,
    /// Cancelled once the last snapshot is prepared.
    preparation_end: Mutex<Option<CancellationToken>>,
    /// A smaller window is refused. With 0, no cost is considered.
    min_row_count: u64,
    dimensions: DimensionHistory,
}

fn count_window_rows(tables: &[TableVersion], scan: &FactScan, max_row_count: u64) -> u64 {
    let count_rows =
        |table: &TableVersion| table.tree.count_rows(scan.window.get_hull(), max_row_count);
    tables.iter().map(count_rows).sum()
}

/// Each scan of a template, also of a few new rows, reads all rows of the tables that it joins.
async fn check_join_cost(
    snapshot: &Snapshot,
    tables: &[TableVersion],
    scan: &FactScan,
) -> Result<()> {
    let mut cost = 0;
    for read in scan.query.get_dimensions() {
        let catalog = snapshot.get_catalog().await.map_err(convert_error)?;
        let table = catalog.find_table(&read.table.schema, &read.table.name);
        cost += table.map_or(0, |table| table.row_count) * JOINED_ROW_COST;
    }
    match cost > 0 && count_window_rows(tables, scan, cost) < cost {
        true => Err(Unsupported(format!(
            "its joined tables have more than 1 row for each {JOINED_ROW_COST} of the window"
        ))),
        false => Ok(()),
    }
}

impl Cells {
    pub fn new(executor: Arc<Executor>, options: &Options, environment: Environment) -> Self {
        let filler = Arc::new(Filler::new(executor.clone(), options, environment));
        Self {
            maintainer: Arc::new(Maintainer::new(filler.clone(), executor)),
            filler,
            waiting_requests: WaitingRequests::default(),
            first_views: FirstViews::default(),
            preparation_end: Mutex::default(),
            min_row_count: options.reuse_min_rows,
            dimensions: DimensionHistory::default(),
        }
    }

    pub fn get_store(&self) -> &PartialStore {
        &self.filler.store
    }

    /// Never returns.
    pub async fn run_maintenance(&self) {
        self.maintainer.run_background_rounds().await;
    }

    /// Prepares the recently requested windows for `snapshot`. The work continues if the future is dropped.
    pub async fn prepare_snapshot(&self, snapshot: &Arc<Snapshot>) {
        let end = CancellationToken::new();
        *self.preparation_end.lock() = Some(end.clone());
        let (preparation, guard) = (
            self.maintainer.clone().prepare_snapshot(snapshot.clone()),
            end.drop_guard(),
        );
        let _ = tokio::spawn(async move {
            let _guard = guard;
            preparation.await;
        })
        .await;
    }

    /// Whether `table` changes rarely enough to be part of a template's key.
    pub fn is_dimension_stable(&self, table: &TableName) -> bool {
        self.dimensions.is_stable(table)
    }

    /// Returns the partial rows of `scan.window`, in the columns and types of `get_scan_sql`: one row
    /// for each distinct key, and none if no stored row qualifies. `settings` are those on which the
    /// query's result depends.
    pub async fn get_partial_rows(
        &self,
        snapshot: &Arc<Snapshot>,
        scan: &FactScan,
        settings: &Settings,
        request: CellRequest<'_>,
    ) -> Result<RecordBatch> {
        if !self.filler.store.is_enabled() {
            return Err(Unsupported("--partial-cache-size is 0".to_owned()));
        }
        if request.request_count == 0 {
            // A warm-up would scan for one template what the preparation scans for all.
            let end = self.preparation_end.lock().clone();
            futures::future::OptionFuture::from(end.map(CancellationToken::cancelled_owned)).await;
        }
        let (query, times) = (&scan.query, scan.window.get_hull());
        let tables = (self.filler.trees)
            .list_versions(snapshot, &scan.tables, query, times)
            .await?;
        if count_window_rows(&tables, scan, self.min_row_count) < self.min_row_count {
            for TableVersion { table, tree } in &tables {
                prefetch_row_groups(snapshot, table, query, &tree.list_leaves(times)).await?;
            }
            return Err(Unsupported(
                "the window has fewer rows than --reuse-min-rows".to_owned(),
            ));
        }
        if self.min_row_count > 0 {
            check_join_cost(snapshot, &tables, scan).await?;
        }
        let template = self.find_template(snapshot, scan, settings).await?;
        let now = get_current_instant();
        if count_window_rows(&tables, scan, 1) == 0 {
            let demand = template.demand.lock();
            let reason = demand.check_suspension(now).err();
            return Err(Unsupported(
                reason
                    .unwrap_or("no row group has a time in the window")
                    .to_owned(),
            ));
        }
        let earlier_count = template.demand.lock().get_request_count();
        if request.request_count > 0 {
            if earlier_count == 1 {
                self.first_views.record_recurrence(request.text_hash);
            }
            let (newest_time, wall_time) = (
                get_table_times(&tables).max,
                self.filler.get_wall_time(query),
            );
            (template.demand.lock()).record_requests(
                request.request_count,
                &scan.window,
                newest_time,
                (now, wall_time),
            );
        }
        if let Some(shared_work) = request.shared_work {
            shared_work.copy_partials(&template, &tables, times).await;
        }
        let mut cover = template.cells.cover_window(&tables, &scan.window, now);
        let target = Arc::new(Target {
            snapshot: snapshot.clone(),
            template,
            tables,
        });
        let is_first_view = earlier_count == 0 && !target.template.cells.has_partials();
        if is_first_view {
            self.first_views.admit_fill(request.text_hash)?;
        }
        let kind = match (cover.gaps.is_empty(), cover.has_interior) {
            (true, true) => "interior",
            (true, false) => "cells",
            (false, _) if cover.gaps.iter().all(|gap| gap.is_edge()) => "edge_scan",
            (false, _) => "fill",
        };
        metrics::counter!("pagelayer_query_cell_requests_total", "source" => kind).increment(1);
        if !cover.gaps.is_empty() {
            let fill = self
                .waiting_requests
                .fill_window(&self.filler, &target, &scan.window);
            cover = Box::pin(fill).await.inspect_err(|_| {
                if is_first_view {
                    self.first_views.record_failure(request.text_hash);
                }
            })?;
        }
        self.merge_cover(&target, scan, cover).await
    }

    async fn find_template(
        &self,
        snapshot: &Snapshot,
        scan: &FactScan,
        settings: &Settings,
    ) -> Result<Arc<Template>> {
        let dimension_digests = list_dimension_digests(snapshot, &scan.query).await?;
        for (read, digest) in scan.query.get_dimensions().iter().zip(&dimension_digests) {
            self.dimensions.record_digest(read, *digest);
        }
        let key = TemplateKey {
            table: get_partitioned_name(&scan.tables[0]),
            query: Arc::new(scan.query.clone()),
            dimension_digests,
            settings: settings.clone(),
        };
        Ok(self.filler.store.get_template(key, get_current_instant()))
    }

    async fn merge_cover(
        &self,
        target: &Target,
        scan: &FactScan,
        cover: Cover,
    ) -> Result<RecordBatch> {
        let (cells, row_count) = (&target.template.cells, cover.count_rows());
        if row_count <= MAX_INLINE_ROW_COUNT {
            return cells.merge_cover(&cover);
        }
        let cost = row_count as u64 * PARTIAL_ROW_COST;
        if row_count > MAX_MERGED_ROW_COUNT
            || (self.min_row_count > 0 && count_window_rows(&target.tables, scan, cost) < cost)
        {
            return Err(Unsupported(
                "merging its partial results would cost as much as scanning the window".to_owned(),
            ));
        }
        let cells = cells.clone();
        (tokio::task::spawn_blocking(move || cells.merge_cover(&cover)).await)
            .map_err(convert_error)?
    }
}
