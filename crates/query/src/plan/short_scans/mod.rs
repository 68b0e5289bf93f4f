//! Answers queries that read few row groups, on slices in the request worker (journal/short-scans.md).
//!
//! - I24: a slice has every row that its scan's filter does not exclude. After any error, the caller
//!   runs the client's SQL.
//! - I25, I29: the caller has authorized the plan on the snapshot, and has checked its lease.
//! - I23: the caller holds an execution slot. A short scan runs on one thread, for a limited time.

mod recurring;
mod selection;
mod top_rows;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use pagelayer_analysis::{Plan, Result, ScanFilter, TimeRange, TimeSet, TopRows, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::GeneratedOutput;
use tokio::time::timeout;

use self::recurring::{Preparation, Shape, Shapes, Work};
pub use self::selection::ScanCost;
use self::selection::select_row_groups;
use self::top_rows::{KeyDistribution, remove_idle_ends};
use super::analyser::Analysis;
use crate::cache::{ResultCache, is_small_enough};
use crate::engines::{Settings, Worker};
use crate::execute::{CrashSuspect, Execution, Executor, Query};
use crate::slices::{AttachedSlice, SliceCache, SliceTable};
use crate::snapshot::Snapshot;
use crate::statements::convert_error;

/// A longer statement, such as a cross join, gains from the threads of the snapshot's engine.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// Also covers the first read of a large table's layout, which continues afterwards (I26). The
/// snapshot's engine would have to read the same metadata.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Each scan of a plan may attach a slice.
const MAX_SLICE_COUNT: usize = 16;
/// For the smaller input of a join, whose hash table then takes about 10 ms to build.
const MAX_JOINED_ROW_COUNT: u64 = 250_000;
/// DuckDB reads a vector of rows for the price of a few.
const MIN_PREFIX_ROW_COUNT: u64 = 2048;
/// A part of a window that has too few rows grows by this factor.
const WIDENING_FACTOR: f64 = 8.0;
/// Bounds the memory of the plans that are kept for preparations.
const MAX_PREPARED_SQL_BYTES: usize = 32 << 10;

pub struct ShortScans {
    executor: Arc<Executor>,
    slices: SliceCache,
    shapes: Shapes,
    core_count: usize,
}

pub struct ShortScanRequest<'a> {
    pub query: &'a Query,
    /// On the requested snapshot.
    pub analysis: &'a Analysis,
    pub cost: ScanCost,
    /// Otherwise it is a warm-up, which predicts no request.
    pub is_client: bool,
}

pub struct ShortAnswer {
    pub rows: Rows,
    /// No statement has run.
    pub is_cached: bool,
    /// [`ShortScans::prepare_snapshot`] covers the next query of its shape.
    pub is_prepared: bool,
}

/// What the statements of one query have in common.
#[derive(Clone)]
struct StatementOptions {
    settings: Settings,
    column_types: Vec<String>,
    /// For the crash quarantine.
    client_sql: Arc<str>,
    cost: ScanCost,
}

#[derive(Clone, Copy)]
struct Context<'a> {
    snapshot: &'a Arc<Snapshot>,
    options: &'a StatementOptions,
    shape: &'a Shape,
    results: &'a ResultCache,
}

/// Whether `plan` is a row list or a lookup: it has no aggregation, and needs few of its rows.
pub fn is_row_query(plan: &Plan) -> bool {
    let is_lookup = || {
        plan.list_scan_filters()
            .iter()
            .any(|filter| filter.key_column.is_some())
    };
    !plan.has_aggregation() && (plan.has_sorted_limit() || is_lookup())
}

impl ShortScans {
    pub fn new(executor: Arc<Executor>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            executor,
            slices: SliceCache::default(),
            shapes: Shapes::default(),
            core_count,
        }
    }

    /// Call it regularly.
    pub fn remove_idle_slices(&self) {
        (self.slices).remove_idle_slices(self.executor.snapshots.follower.get_known_latest());
    }

    /// Returns the whole result of the query.
    pub async fn try_short_scan(
        &self,
        snapshot: &Arc<Snapshot>,
        request: ShortScanRequest<'_>,
        results: &ResultCache,
    ) -> Result<ShortAnswer> {
        let ShortScanRequest {
            query,
            analysis,
            cost,
            is_client,
        } = request;
        let options = StatementOptions {
            settings: analysis.settings.clone(),
            column_types: analysis.column_types.clone(),
            client_sql: query.key.sql.as_str().into(),
            cost,
        };
        let top_rows = analysis.plan.find_top_rows();
        let shape_text = match &top_rows {
            Some(top_rows) => top_rows.get_plan_without_window().to_sql()?,
            None => query.template_hash.to_string(),
        };
        let texts = (options.settings.iter().chain(&options.column_types)).chain([&shape_text]);
        let shape = (self.shapes).get_shape(Fingerprint::combine(
            texts.map(|text| Fingerprint::compute(text.as_bytes())),
        ));
        shape.check_suspension()?;
        let context = Context {
            snapshot,
            options: &options,
            shape: &shape,
            results,
        };
        let answer = async {
            if let Some(mut top_rows) = top_rows
                && let Some((rows, is_cached)) =
                    self.answer_top_rows(context, &mut top_rows).await?
            {
                return Ok((rows, is_cached, Some(Work::TopRows(top_rows.into()))));
            }
            let filters = analysis.plan.list_scan_filters();
            let rows = (self.run_plan(context, analysis.plan.clone(), &filters)).await?;
            // Without a window or a key, a warm-up with the same text prepares as much.
            let is_selective =
                |filter: &ScanFilter| !filter.values.is_empty() || filter.key_column.is_some();
            Ok((
                rows,
                false,
                (filters.iter().any(is_selective)).then_some(Work::Scans(filters)),
            ))
        };
        let (rows, is_cached, work) = (timeout(TOTAL_TIMEOUT, answer).await)
            .unwrap_or_else(|_| Err(shape.record_failure("a short scan timed out")))?;
        let work =
            work.filter(|_| shape_text.len() + options.client_sql.len() <= MAX_PREPARED_SQL_BYTES);
        let answer = ShortAnswer {
            rows,
            is_cached,
            is_prepared: work.is_some(),
        };
        if is_client {
            shape.record_answer(work, options);
        }
        metrics::counter!("pagelayer_query_short_scans_total").increment(1);
        Ok(answer)
    }

    /// Returns the rows and whether they were cached, or `None` if the whole window must be read.
    /// A window that has the newest row loses its upper end, so that it has those of later snapshots.
    async fn answer_top_rows(
        &self,
        context: Context<'_>,
        top_rows: &mut TopRows,
    ) -> Result<Option<(Rows, bool)>> {
        let keys = KeyDistribution::read(context.snapshot, top_rows).await?;
        let may_start_with_null = top_rows.window.is_none() && top_rows.has_nulls_first;
        let Some(bounds) = keys
            .bounds
            .filter(|bounds| !(may_start_with_null && bounds.may_have_null))
        else {
            return Ok(None);
        };
        let window = top_rows.window.clone().unwrap_or(TimeRange::ALL.into());
        let min_row_count =
            MIN_PREFIX_ROW_COUNT.max(top_rows.count.saturating_add(top_rows.offset));
        for widening_count in context.shape.get_widening_count().. {
            context.shape.record_widening(widening_count);
            let row_count = min_row_count as f64 * WIDENING_FACTOR.powf(widening_count.into());
            let Some(prefix) = keys.find_prefix(&window, row_count) else {
                break;
            };
            let values = remove_idle_ends(&window.intersect(&prefix.into()), bounds);
            let key = compute_result_key(context, &values);
            let answer = match context.results.get_by_content(&key) {
                Some(rows) => (Rows::clone(&rows), true),
                None => {
                    let plan = top_rows.create_plan(values);
                    let filters = plan.list_scan_filters();
                    let rows = self.run_plan(context, plan, &filters).await?;
                    if rows
                        .batches
                        .iter()
                        .map(|batch| batch.num_rows() as u64)
                        .sum::<u64>()
                        < top_rows.count
                    {
                        continue;
                    }
                    context
                        .results
                        .insert_by_content(key, Arc::new(rows.clone()));
                    (rows, false)
                }
            };
            if let Some(window) = top_rows
                .window
                .as_mut()
                .filter(|window| window.get_hull().max >= bounds.max)
            {
                remove_upper_end(window);
            }
            return Ok(Some(answer));
        }
        Ok(None)
    }

    async fn start_execution(&self, options: &StatementOptions) -> Result<Execution> {
        let suspect = CrashSuspect::Rewrite(&options.client_sql);
        (self
            .executor
            .start_worker_execution(Worker::Request, &options.settings, suspect)
            .await)
            .map_err(convert_error)
    }

    async fn get_slice(
        &self,
        snapshot: &Arc<Snapshot>,
        selection: SliceTable,
        execution: &Execution,
    ) -> Result<AttachedSlice> {
        (self.slices.get_or_open(
            &self.executor.slices,
            snapshot,
            selection,
            execution.get_instance(),
        ))
        .await
    }

    /// `filters` are those of `plan`.
    async fn run_plan(
        &self,
        context: Context<'_>,
        mut plan: Plan,
        filters: &[ScanFilter],
    ) -> Result<Rows> {
        let Context {
            snapshot,
            options,
            shape,
            ..
        } = context;
        let selections = select_row_groups(snapshot, filters, options.cost).await?;
        let row_counts = selections.iter().map(|(_, row_count)| *row_count);
        if plan.count_joined_rows(row_counts) > MAX_JOINED_ROW_COUNT {
            return Err(Unsupported("both inputs of a join are large".to_owned()));
        }
        let selections = plan.remove_empty_scans(
            selections
                .into_iter()
                .map(|(selection, _)| (selection.row_groups.is_empty(), selection)),
        );
        if selections.len() > MAX_SLICE_COUNT {
            return Err(Unsupported(format!(
                "the query reads more than {MAX_SLICE_COUNT} tables"
            )));
        }
        let mut execution = self.start_execution(options).await?;
        let (mut slices, mut names) = (Vec::new(), Vec::new());
        for selection in selections {
            let table = selection.table.clone();
            let slice = self.get_slice(snapshot, selection, &execution).await?;
            names.push(slice.get_table_name(&table));
            slices.push(slice);
        }
        plan.replace_tables(names);
        let sql = plan.to_sql()?;
        tracing::trace!(sql, "running a short scan");
        let output = GeneratedOutput::Final {
            expected_types: Some(options.column_types.clone()),
        };
        let run = execution.run_generated_query(sql, Vec::new(), output, is_small_enough);
        let result = (timeout(STATEMENT_TIMEOUT, run).await)
            .map_err(|_| shape.record_failure("a short scan timed out"))?;
        match result {
            Ok(Some(rows)) if !execution.has_open_result() => {
                execution.release();
                Ok(rows)
            }
            Ok(_) => Err(shape.record_failure("the result is too large for a short scan")),
            Err(error) => {
                // The message can have a slice's secret path.
                tracing::debug!(%error, "a short scan failed");
                metrics::counter!("pagelayer_query_short_scan_failures_total").increment(1);
                self.slices.remove_slices(&slices);
                Err(shape.record_failure("a short scan failed"))
            }
        }
    }

    /// Does on `snapshot`, which may be unpublished, what its first requests would wait for.
    pub async fn prepare_snapshot(&self, snapshot: &Arc<Snapshot>, results: &ResultCache) {
        let preparations = self.shapes.start_preparations().into_iter();
        let runs = Vec::from_iter(
            preparations.map(|preparation| self.run_preparation(snapshot, preparation, results)),
        );
        // After a failure, the first request does the work.
        futures::stream::iter(runs)
            .buffer_unordered(self.core_count)
            .count()
            .await;
    }

    async fn run_preparation(
        &self,
        snapshot: &Arc<Snapshot>,
        preparation: Preparation,
        results: &ResultCache,
    ) -> Result<()> {
        let Preparation {
            shape,
            work,
            options,
            is_expected,
        } = preparation;
        match work {
            Work::TopRows(mut top_rows) if is_expected => {
                let context = Context {
                    snapshot,
                    options: &options,
                    shape: &shape,
                    results,
                };
                self.answer_top_rows(context, &mut top_rows).await?;
            }
            Work::TopRows(top_rows) => drop(KeyDistribution::read(snapshot, &top_rows).await?),
            Work::Scans(mut filters) => {
                for filter in filters
                    .iter_mut()
                    .filter(|filter| filter.key_column.is_none())
                {
                    filter.values.values_mut().for_each(remove_upper_end);
                }
                let mut selections = select_row_groups(snapshot, &filters, options.cost).await?;
                selections.retain(|(selection, _)| is_expected && !selection.row_groups.is_empty());
                for (selection, _) in selections.into_iter().take(MAX_SLICE_COUNT) {
                    let execution = self.start_execution(&options).await?;
                    self.get_slice(snapshot, selection, &execution).await?;
                    execution.release();
                }
            }
        }
        Ok(())
    }
}

fn remove_upper_end(values: &mut TimeSet) {
    let tail = (values.get_ranges().last()).map(|last| TimeRange::new(last.max, i64::MAX));
    *values = TimeSet::from_iter(values.get_ranges().iter().copied().chain(tail));
}

/// I24: the shape of a row list has its settings, and its SQL apart from `values`.
fn compute_result_key(context: Context, values: &TimeSet) -> Fingerprint {
    let ends = (values.get_ranges().iter()).flat_map(|range| [range.min, range.max]);
    let mut bytes = Vec::from_iter(ends.flat_map(i64::to_le_bytes));
    bytes.extend(context.snapshot.id.0.to_le_bytes());
    Fingerprint::combine([context.shape.key, Fingerprint::compute(&bytes)])
}
