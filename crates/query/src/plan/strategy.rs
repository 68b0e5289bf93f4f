//! Looks up cached work, and generates the queries between which `decision` chooses.

use std::sync::Arc;

use pagelayer_analysis::{
    Decomposition, FactScan, Plan, Result, TableStatistics, Unsupported, get_partitioned_name,
};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{GeneratedOutput, format_input_table};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{
    Cover, PartialStore, TableVersion, Template, TemplateKey, concatenate_cells,
};
use tokio::sync::Notify;

use super::analyser::{Analyser, Analysis};
use super::decision::{
    Decision, GeneratedQuery, MergeEstimate, check_merge_cost, check_window_size,
};
use super::filling::{FillPolicy, fill_and_cover, list_covers};
use super::stability::DimensionHistory;
use super::statements::{convert_error, get_current_instant};
use super::tables::{TreeCache, get_layout, list_dimension_digests, prefetch_row_groups};
use super::unique_keys::UniqueKeys;
use crate::cache::ResultCache;
use crate::execute::{Execution, Query};
use crate::options::Options;
use crate::snapshot::Snapshot;

/// The key of a whole result needs the fingerprints of all rows, also of those that a query skips.
const MAX_KEYED_ROW_COUNT: u64 = 500_000_000;
const TREE_CACHE_SHARE_DIVISOR: u64 = 32;

/// One query on one snapshot.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub snapshot: &'a Snapshot,
    pub query: &'a Query,
    pub results: &'a ResultCache,
    /// The clients' requests that it stands for: none for a warm-up.
    pub request_count: u32,
    pub is_host_busy: bool,
}

pub struct Reuse {
    pub store: PartialStore,
    pub trees: TreeCache,
    /// Wakes the background filling.
    pub fill_request: Notify,
    /// A smaller window is scanned. With 0, no cost is considered.
    pub min_row_count: u64,
    analyser: Analyser,
    dimensions: DimensionHistory,
    unique_keys: UniqueKeys,
}

/// One fact scan, with its tables in the requested snapshot.
struct Source<'a> {
    scan: &'a FactScan,
    tables: Vec<TableVersion>,
    dimension_digests: Vec<Fingerprint>,
}

impl Reuse {
    pub fn new(options: &Options) -> Self {
        let tree_bytes = options.get_partial_cache_bytes() / TREE_CACHE_SHARE_DIVISOR;
        Self {
            store: PartialStore::new(options.get_partial_cache_bytes() - tree_bytes),
            trees: TreeCache::new(tree_bytes),
            fill_request: Notify::new(),
            min_row_count: options.reuse_min_rows,
            analyser: Analyser::new(),
            dimensions: DimensionHistory::default(),
            unique_keys: UniqueKeys::default(),
        }
    }

    /// I25: the caller has authorized the query on the snapshot, and has checked its lease.
    pub async fn choose_strategy(
        &self,
        execution: &mut Execution,
        subject: Subject<'_>,
    ) -> Result<Decision> {
        let mut analysis = self
            .analyser
            .analyse_query(execution, subject.query)
            .await?;
        (self.unique_keys)
            .remove_unused_joins(execution, subject.snapshot, &mut analysis.plan)
            .await;
        let sql = analysis.plan.to_sql()?;
        let result_key = compute_result_key(subject.snapshot, &analysis, &sql).await;
        if let Some(rows) = result_key.and_then(|key| subject.results.get_by_content(&key)) {
            return Ok(Decision::from_cached_result(rows));
        }
        let create_query = |sql, inputs| GeneratedQuery {
            sql,
            inputs,
            output: GeneratedOutput::Final {
                expected_types: Some(analysis.column_types.clone()),
            },
        };
        let catalog = subject
            .snapshot
            .get_catalog()
            .await
            .map_err(convert_error)?;
        let get_statistics = |name: &TableName| TableStatistics {
            row_count: catalog
                .find_table(&name.schema, &name.name)
                .map_or(0, |table| table.row_count),
            is_stable: self.dimensions.is_stable(name),
        };
        let (mut full_sql, mut is_filling) = (analysis.has_converted_bounds.then_some(sql), false);
        let decomposition = analysis.plan.decompose(&get_statistics);
        let merge = match &decomposition {
            Ok(decomposition) => {
                self.plan_merge(
                    execution,
                    subject,
                    &analysis,
                    decomposition,
                    &mut is_filling,
                )
                .await
            }
            Err(reason) => Err(reason.clone()),
        };
        if merge.is_err()
            && let Ok(decomposition) = decomposition
            && (decomposition.scans.iter()).any(|scan| scan.query.groups_by_minute())
        {
            let scans = Vec::from_iter(decomposition.scans.iter().map(list_full_scans));
            full_sql = Some(decomposition.to_sql(&scans)?);
        }
        Ok(Decision::from_candidates(
            merge.map(|(sql, inputs)| create_query(sql, inputs)),
            full_sql.map(|sql| create_query(sql, Vec::new())),
            result_key,
            is_filling,
        ))
    }

    /// Returns the query that merges cached partial results and scans the rest, and its inputs.
    async fn plan_merge(
        &self,
        execution: &mut Execution,
        subject: Subject<'_>,
        analysis: &Analysis,
        decomposition: &Decomposition,
        is_filling: &mut bool,
    ) -> Result<(String, Vec<Rows>)> {
        if !self.store.is_enabled() {
            return Err(Unsupported("--partial-cache-size is 0".to_owned()));
        }
        let (mut sources, mut window_row_count) = (Vec::new(), 0);
        for scan in &decomposition.scans {
            let tables = self
                .trees
                .list_versions(
                    subject.snapshot,
                    &scan.tables,
                    &scan.query,
                    scan.window.get_hull(),
                )
                .await;
            let dimension_digests = list_dimension_digests(subject.snapshot, &scan.query).await?;
            for (read, digest) in scan.query.get_dimensions().iter().zip(&dimension_digests) {
                self.dimensions.record_digest(read, *digest);
            }
            let source = Source {
                scan,
                tables: tables.clone().unwrap_or_default(),
                dimension_digests,
            };
            // A request counts even if its layouts time out, as they can on a new host.
            let tables = tables.inspect_err(|_| {
                drop(self.record_request(&source, analysis, subject.request_count))
            })?;
            window_row_count += tables
                .iter()
                .map(|table| table.tree.count_rows(scan.window.get_hull()))
                .sum::<u64>();
            sources.push(source);
        }
        if let Err(reason) = check_window_size(window_row_count, self.min_row_count) {
            for Source { scan, tables, .. } in &sources {
                for TableVersion { table, tree, .. } in tables {
                    let leaves = tree.list_leaves(scan.window.get_hull());
                    prefetch_row_groups(subject.snapshot, table, &scan.query, &leaves).await?;
                }
            }
            return Err(reason);
        }
        let (mut covers, mut reason) = (Vec::new(), None);
        for source in &sources {
            let template = self.record_request(source, analysis, subject.request_count);
            if let Some(shared_work) = &subject.query.shared_work {
                let times = source.scan.window.get_hull();
                shared_work
                    .copy_partials(&template, &source.tables, times)
                    .await;
            }
            let status = template
                .demand
                .lock()
                .check_active(get_current_instant())
                .map_err(str::to_owned);
            *is_filling |= status.is_ok();
            let (tables, window) = (&source.tables, &source.scan.window);
            covers.push(match status {
                Ok(()) => {
                    fill_and_cover(
                        execution,
                        &template,
                        tables,
                        window,
                        FillPolicy {
                            fills_few_rows: subject.request_count == 0 || self.min_row_count == 0,
                            fills_many_rows: subject.is_host_busy,
                        },
                        &self.fill_request,
                    )
                    .await
                }
                Err(_) => list_covers(&template, tables, window),
            });
            reason = reason.or(status.err());
        }
        let sum_covers =
            |measure: fn(&Cover) -> u64| covers.iter().flatten().map(measure).sum::<u64>();
        let list_scans = |(source, covers): (&Source, &Vec<Cover>)| {
            let pairs = source.tables.iter().zip(covers);
            Vec::from_iter(
                pairs.flat_map(|(table, cover)| cover.list_scans(table, &source.scan.query)),
            )
        };
        let mut queries = Vec::from_iter(sources.iter().zip(&covers).map(list_scans));
        let estimate = MergeEstimate {
            window_row_count,
            scanned_row_count: sum_covers(|cover| cover.scanned_row_count),
            missing_row_count: sum_covers(|cover| cover.missing_row_count),
            merged_row_count: sum_covers(Cover::count_cached_rows),
            scan_count: queries.iter().map(Vec::len).sum(),
        };
        check_merge_cost(estimate, self.min_row_count, reason.as_deref())?;
        for (source, covers) in sources.iter().zip(&covers) {
            for (TableVersion { table, .. }, cover) in source.tables.iter().zip(covers) {
                let leaves = cover.list_scanned_leaves();
                prefetch_row_groups(subject.snapshot, table, &source.scan.query, &leaves).await?;
            }
        }
        let mut inputs = Vec::new();
        for ((Source { scan, .. }, covers), queries) in
            sources.iter().zip(&covers).zip(&mut queries)
        {
            if let Some(batch) = concatenate_cells(covers).map_err(convert_error)? {
                queries.push(format!("FROM {}", format_input_table(inputs.len())));
                inputs.push(batch.into());
            } else if queries.is_empty() {
                queries.push(
                    scan.query
                        .get_scan_sql(&scan.tables[0], Some(&[]), &scan.window),
                );
            }
        }
        Ok((decomposition.to_sql(&queries)?, inputs))
    }

    fn record_request(
        &self,
        Source {
            scan,
            tables,
            dimension_digests,
        }: &Source,
        analysis: &Analysis,
        request_count: u32,
    ) -> Arc<Template> {
        let (table, now) = (get_partitioned_name(&scan.tables[0]), get_current_instant());
        let key = TemplateKey {
            table,
            query: scan.query.clone(),
            dimension_digests: dimension_digests.clone(),
            settings: analysis.settings.clone(),
        };
        let template = self.store.get_template(key, now);
        if request_count > 0 {
            let newest_time = tables
                .iter()
                .filter_map(TableVersion::get_newest_time)
                .max()
                .unwrap_or(i64::MIN);
            template.demand.lock().record_requests(
                request_count,
                scan.window.get_hull(),
                newest_time,
                now,
            );
        }
        template
    }
}

fn list_full_scans(scan: &FactScan) -> Vec<String> {
    Vec::from_iter(
        scan.tables
            .iter()
            .map(|table| scan.query.get_scan_sql(table, None, &scan.window)),
    )
}

/// I24: `sql` has the resolved definitions, the parameters and the evaluated clock.
async fn compute_result_key(
    snapshot: &Snapshot,
    analysis: &Analysis,
    sql: &str,
) -> Option<Fingerprint> {
    let texts = analysis.settings.iter().map(String::as_str).chain([sql]);
    let mut parts = Vec::from_iter(texts.map(|text| Fingerprint::compute(text.as_bytes())));
    let (catalog, mut row_budget) = (snapshot.get_catalog().await.ok()?, MAX_KEYED_ROW_COUNT);
    for table in Plan::list_reads(&analysis.plan).keys() {
        row_budget =
            row_budget.checked_sub(catalog.find_table(&table.schema, &table.name)?.row_count)?;
    }
    for (table, columns) in analysis.plan.list_reads() {
        parts.push(
            get_layout(snapshot, &table, &Vec::from_iter(columns))
                .await
                .ok()?
                .get_digest(),
        );
    }
    Some(Fingerprint::combine(parts))
}
