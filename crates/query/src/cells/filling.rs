//! Scans the claimed row groups of many templates together, and stores the results.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::join_all;
use pagelayer_analysis::{PartialQuery, Result, Unsupported};
use pagelayer_core::Environment;
use pagelayer_reuse::{
    Claim, FillOutput, FillTask, PartialStore, TableVersion, Template, WallTime, plan_tasks,
};

use super::tables::TreeCache;
use crate::execute::Executor;
use crate::options::Options;
use crate::scans::{Grain, ScanError, ScanOutput, ScanPriority, ScanTask, Scanner};
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, get_current_instant};

/// The trees may take this fraction of `--partial-cache-size`.
const TREE_SHARE_DIVISOR: u64 = 4;
/// Edge rows are kept for the bounds of this many further seconds. Later ones are scanned again.
const EDGE_LOOKAHEAD_SECONDS: u64 = 120;

/// I23: once a round of scans has about this many edge rows, it takes no further template. All of
/// them are in memory at once, with about 50 bytes each.
pub const MAX_ROUND_EDGE_ROW_COUNT: u64 = 3_000_000;

pub fn estimate_edge_rows(claims: &[Claim]) -> u64 {
    claims
        .iter()
        .map(|claim| claim.gap.estimate_edge_rows())
        .sum()
}

/// A template with its tables in one snapshot.
pub struct Target {
    pub snapshot: Arc<Snapshot>,
    pub template: Arc<Template>,
    pub tables: Vec<TableVersion>,
}

pub struct Filler {
    pub store: PartialStore,
    pub trees: TreeCache,
    scanner: Scanner,
    environment: Environment,
}

fn create_scan_output(target: &Target, output: &FillOutput) -> ScanOutput {
    let shift = output.bucket_shift;
    ScanOutput {
        query: target.template.key.query.clone(),
        grain: (output.edge_times).map_or(Grain::Buckets { shift }, |times| Grain::Rows { times }),
        max_row_count: output.get_max_row_count(),
    }
}

/// Suspends the template unless the error is no fault of it.
fn store_result(
    template: &Template,
    row_groups: &[usize],
    output: &FillOutput,
    result: std::result::Result<RecordBatch, ScanError>,
) -> Result<()> {
    let now = get_current_instant();
    let record_failure =
        |reason: &Unsupported| template.demand.lock().record_failure(reason.0.clone(), now);
    match result {
        Ok(batch) => {
            let counter_name = match output.edge_times {
                Some(_) => "pagelayer_query_edge_scanned_rows_total",
                None => "pagelayer_query_filled_rows_total",
            };
            metrics::counter!(counter_name).increment(output.count_stored_rows());
            let unit = template.key.query.get_time_values_per_second();
            let lookahead = unit.map_or(u64::MAX, |unit| unit as u64 * EDGE_LOOKAHEAD_SECONDS);
            (output.store_batch(row_groups, &batch, lookahead, now)).inspect_err(record_failure)
        }
        // Another window of the template can have smaller edges.
        Err(ScanError::TooManyRows) if output.edge_times.is_some() => {
            output.widen_buckets().inspect_err(record_failure)
        }
        Err(ScanError::TooManyRows) => (output.widen_buckets()).inspect_err(|reason| {
            template
                .demand
                .lock()
                .record_rejection(reason.0.clone(), now)
        }),
        Err(error @ (ScanError::Deferred | ScanError::Unavailable(_))) => Err(convert_error(error)),
        Err(error) => Err(convert_error(error)).inspect_err(record_failure),
    }
}

impl Filler {
    pub fn new(executor: Arc<Executor>, options: &Options, environment: Environment) -> Self {
        let capacity_bytes = options.get_partial_cache_bytes();
        Self {
            store: PartialStore::new(capacity_bytes),
            trees: TreeCache::new(capacity_bytes / TREE_SHARE_DIVISOR),
            scanner: Scanner::new(executor, options.get_thread_count()),
            environment,
        }
    }

    pub fn get_wall_time(&self, query: &PartialQuery) -> WallTime {
        WallTime {
            microseconds: self.environment.wall_time().0,
            values_per_second: query.get_time_values_per_second(),
        }
    }

    /// Blocks while it evicts.
    pub fn enforce_capacity(&self) {
        let size_bytes =
            (self.store).enforce_capacity(self.trees.get_size_bytes(), get_current_instant());
        metrics::gauge!("pagelayer_query_partial_cache_bytes").set(size_bytes as f64);
    }

    /// `claims` has a list for each of `targets`, which have the same snapshot and settings. Returns
    /// a result for each. Dropping the future cancels the scans, and ends the claims.
    pub async fn scan_claims(
        self: &Arc<Self>,
        targets: &[Arc<Target>],
        claims: Vec<Vec<Claim>>,
        priority: ScanPriority,
    ) -> Vec<Result<()>> {
        let mut claims_by_table = BTreeMap::<_, Vec<_>>::new();
        for ((owner, target), claims) in targets.iter().enumerate().zip(claims) {
            for claim in claims {
                let table = &target.tables[claim.gap.table_index].table;
                claims_by_table
                    .entry(table)
                    .or_default()
                    .push((owner, claim));
            }
        }
        let (mut scans, mut tasks) = (Vec::new(), Vec::new());
        for (table, claims) in claims_by_table {
            for task in plan_tasks(claims) {
                let create_output =
                    |output: &FillOutput| create_scan_output(&targets[output.owner], output);
                scans.push(ScanTask {
                    snapshot: targets[0].snapshot.clone(),
                    table: table.clone(),
                    row_groups: task.row_groups.clone(),
                    settings: targets[0].template.key.settings.clone(),
                    outputs: task.outputs.iter().map(create_output).collect(),
                    priority,
                });
                tasks.push(task);
            }
        }
        let outputs = self.scanner.run_scans(scans).await;
        let store_task = |(task, outputs): (FillTask, Vec<_>)| {
            let (filler, targets) = (self.clone(), targets.to_vec());
            let owners = Vec::from_iter(task.outputs.iter().map(|output| output.owner));
            let store = tokio::task::spawn_blocking(move || {
                let results = task
                    .outputs
                    .into_iter()
                    .zip(outputs)
                    .map(|(output, result)| {
                        store_result(
                            &targets[output.owner].template,
                            &task.row_groups,
                            &output,
                            result,
                        )
                    });
                let results = Vec::from_iter(results);
                filler.enforce_capacity();
                results
            });
            async move {
                let results = (store.await)
                    .unwrap_or_else(|error| vec![Err(convert_error(error)); owners.len()]);
                owners.into_iter().zip(results)
            }
        };
        let mut results = vec![Ok(()); targets.len()];
        let stores = join_all(tasks.into_iter().zip(outputs).map(store_task)).await;
        for (owner, result) in stores
            .into_iter()
            .flatten()
            .filter(|(_, result)| result.is_err())
        {
            results[owner] = result;
        }
        results
    }
}
