//! Gives the partial rows of a window from cached cells (docs/internals/incremental-refresh.md).
//!
//! - I25: the caller has authorized the query on the snapshot, and has checked its lease.
//! - I26: after any error, the caller runs the query without cells.

mod cost;
mod filling;
mod maintenance;
mod stability;
mod tables;

use std::sync::Arc;

use arrow::array::RecordBatch;
use pagelayer_analysis::{FactScan, Result, Unsupported, get_partitioned_name};
use pagelayer_engine_protocol::reader::format_input_table;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{
    Cover, PartialStore, TableVersion, Template, TemplateKey, concatenate_cells,
};
use tokio::sync::Notify;

use self::cost::{MergeEstimate, check_merge_cost, check_window_size};
use self::filling::{FillPolicy, fill_and_cover, list_covers};
use self::stability::DimensionHistory;
use self::tables::{TreeCache, list_dimension_digests, prefetch_row_groups};
pub use self::tables::{get_layout, wait_for_read};
use crate::engines::Settings;
use crate::execute::{Executor, SharedWork};
use crate::options::Options;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, get_current_instant, query_batch};

const TREE_CACHE_SHARE_DIVISOR: u64 = 32;

/// The request for which partial rows are computed.
#[derive(Clone, Copy)]
pub struct CellRequest<'a> {
    /// The clients' requests that it stands for: none for a warm-up.
    pub request_count: u32,
    pub shared_work: Option<&'a dyn SharedWork>,
}

pub struct Cells {
    pub store: PartialStore,
    executor: Arc<Executor>,
    trees: TreeCache,
    /// Wakes the background filling.
    fill_request: Notify,
    /// A smaller window is refused. With 0, no cost is considered.
    min_row_count: u64,
    dimensions: DimensionHistory,
}

impl Cells {
    pub fn new(executor: Arc<Executor>, options: &Options) -> Self {
        let tree_bytes = options.get_partial_cache_bytes() / TREE_CACHE_SHARE_DIVISOR;
        Self {
            store: PartialStore::new(options.get_partial_cache_bytes() - tree_bytes),
            executor,
            trees: TreeCache::new(tree_bytes),
            fill_request: Notify::new(),
            min_row_count: options.reuse_min_rows,
            dimensions: DimensionHistory::default(),
        }
    }

    /// Never returns.
    pub async fn run_maintenance(self: &Arc<Self>) {
        maintenance::maintain_partial_results(self, &self.executor).await;
    }

    /// Prepares the active templates for requests on `snapshot`.
    pub async fn prepare_snapshot(self: &Arc<Self>, snapshot: &Arc<Snapshot>) {
        tokio::spawn(maintenance::prepare_layouts(self.clone(), snapshot.clone()));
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
        if !self.store.is_enabled() {
            return Err(Unsupported("--partial-cache-size is 0".to_owned()));
        }
        let (query, window, times) = (&scan.query, &scan.window, scan.window.get_hull());
        let tables = (self.trees)
            .list_versions(snapshot, &scan.tables, query, times)
            .await;
        let dimension_digests = list_dimension_digests(snapshot, query).await?;
        for (read, digest) in query.get_dimensions().iter().zip(&dimension_digests) {
            self.dimensions.record_digest(read, *digest);
        }
        let key = || TemplateKey {
            table: get_partitioned_name(&scan.tables[0]),
            query: query.clone(),
            dimension_digests: dimension_digests.clone(),
            settings: settings.clone(),
        };
        // A request counts even if its layouts time out, as they can on a new host.
        let tables =
            tables.inspect_err(|_| drop(self.record_request(key(), scan, &[], request)))?;
        let window_row_count = (tables.iter())
            .map(|table| table.tree.count_rows(times))
            .sum();
        if let Err(reason) = check_window_size(window_row_count, self.min_row_count) {
            for TableVersion { table, tree, .. } in &tables {
                prefetch_row_groups(snapshot, table, query, &tree.list_leaves(times)).await?;
            }
            return Err(reason);
        }
        let template = self.record_request(key(), scan, &tables, request);
        if let Some(shared_work) = request.shared_work {
            shared_work.copy_partials(&template, &tables, times).await;
        }
        let name = format!("{:?}", template.digest);
        let execution = (self.executor).start_nested_execution(snapshot, settings, &name);
        let mut execution = execution.await.map_err(convert_error)?;
        let status =
            (template.demand.lock().check_active(get_current_instant())).map_err(str::to_owned);
        let policy = FillPolicy {
            fills_few_rows: request.request_count == 0 || self.min_row_count == 0,
            fills_many_rows: request.request_count > 0 && self.executor.admission.is_busy(),
        };
        let covers = match status {
            Ok(()) => {
                fill_and_cover(
                    &mut execution,
                    &template,
                    &tables,
                    window,
                    policy,
                    &self.fill_request,
                )
                .await
            }
            Err(_) => list_covers(&template, &tables, window),
        };
        let sum_covers = |measure: fn(&Cover) -> u64| covers.iter().map(measure).sum::<u64>();
        let pairs = tables.iter().zip(&covers);
        let mut queries = Vec::from_iter(
            (pairs.clone()).flat_map(|(table, cover)| cover.list_scans(table, query)),
        );
        let estimate = MergeEstimate {
            window_row_count,
            scanned_row_count: sum_covers(|cover| cover.scanned_row_count),
            missing_row_count: sum_covers(|cover| cover.missing_row_count),
            merged_row_count: sum_covers(Cover::count_cached_rows),
            scan_count: queries.len(),
        };
        if let Err(reason) = check_merge_cost(estimate, self.min_row_count, status.err().as_deref())
        {
            execution.release();
            return Err(reason);
        }
        for (TableVersion { table, .. }, cover) in pairs {
            prefetch_row_groups(snapshot, table, query, &cover.list_scanned_leaves()).await?;
        }
        let input = concatenate_cells(&covers).map_err(convert_error)?;
        if input.is_some() {
            queries.push(format!("FROM {}", format_input_table(0)));
        } else if queries.is_empty() {
            queries.push(query.get_scan_sql(&scan.tables[0], Some(&[]), window));
        }
        let sql = query.get_merge_sql(&format!(
            "(SELECT 0, * FROM ({}))",
            queries.join(" UNION ALL ")
        ));
        let mut rows = query_batch(&mut execution, sql, input, usize::MAX).await?;
        execution.release();
        rows.remove_column(0);
        Ok(rows)
    }

    fn record_request(
        &self,
        key: TemplateKey,
        scan: &FactScan,
        tables: &[TableVersion],
        request: CellRequest<'_>,
    ) -> Arc<Template> {
        let now = get_current_instant();
        let template = self.store.get_template(key, now);
        if request.request_count > 0 {
            let newest_time = tables
                .iter()
                .filter_map(TableVersion::get_newest_time)
                .max();
            template.demand.lock().record_requests(
                request.request_count,
                scan.window.get_hull(),
                newest_time.unwrap_or(i64::MIN),
                now,
            );
        }
        template
    }
}
