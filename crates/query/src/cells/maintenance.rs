//! Fills the partial results of recurring queries in the background, and keeps them near the
//! latest snapshot, so that a rarely opened dashboard also has few new rows to scan.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pagelayer_analysis::{Result, TimeRange, Unsupported, get_partitioned_name};
use pagelayer_duckdb_format::Catalog;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_reuse::{TableVersion, Template};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};

use super::Cells;
use super::filling::{plan_step, run_fill_step};
use super::tables::list_dimension_digests;
use crate::execute::Executor;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, get_current_instant};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A statement costs as much as scanning a row group, so new rows are filled in batches.
const BATCH_ROW_COUNT: u64 = 500_000;
/// Just over one row group. The next seal rewrites a table's last one, so its partial result is lost.
const MIN_SCAN_ROW_COUNT: u64 = 125_000;
/// Updates and deletes do not change a table's row count, so they are found after this long.
const MAX_AGE: Duration = Duration::from_secs(120);
/// Then the templates are listed again, so that a long fill delays no other.
const ROUND_DURATION: Duration = Duration::from_secs(2);
const MAX_LAYOUT_DURATION: Duration = Duration::from_secs(2);

/// The stored tables of each table, by schema and name, and the sum of their rows.
type StoredTables = FxHashMap<(String, String), (Vec<String>, u64)>;

fn list_stored_tables(catalog: &Catalog) -> StoredTables {
    let mut tables = StoredTables::default();
    for table in catalog
        .tables
        .iter()
        .filter(|table| table.schema_path.len() == 1)
    {
        let owner = get_partitioned_name(&TableName::new("", &table.schema_path[0], &table.name));
        let (names, row_count) = tables.entry((owner.schema, owner.name)).or_default();
        names.push(table.name.clone());
        *row_count += table.row_count;
    }
    tables
}

struct Task<'a> {
    template: Arc<Template>,
    table_names: &'a [String],
    table_row_count: u64,
}

/// Never returns.
pub async fn maintain_partial_results(cells: &Arc<Cells>, executor: &Executor) {
    loop {
        let evicted_cells = cells.clone();
        let evict = move || evicted_cells.store.enforce_capacity(get_current_instant());
        if let Ok(size_bytes) = tokio::task::spawn_blocking(evict).await {
            metrics::gauge!("pagelayer_query_partial_cache_bytes").set(size_bytes as f64);
        }
        let deadline = Instant::now() + ROUND_DURATION;
        if let Err(error) = run_round(cells, executor, deadline).await {
            tracing::debug!(%error, "cannot maintain partial results");
        }
        if Instant::now() < deadline {
            let _ = timeout(POLL_INTERVAL, cells.fill_request.notified()).await;
        }
    }
}

fn list_active_templates(cells: &Cells) -> Vec<Arc<Template>> {
    let (mut templates, now) = (cells.store.list_templates(), get_current_instant());
    templates.retain(|template| template.demand.lock().check_active(now).is_ok());
    templates
}

/// Omits the templates whose table does not exist.
fn list_tasks(templates: Vec<Arc<Template>>, tables: &StoredTables) -> Vec<Task<'_>> {
    Vec::from_iter(templates.into_iter().filter_map(|template| {
        let table = &template.key.table;
        let (table_names, row_count) = tables.get(&(table.schema.clone(), table.name.clone()))?;
        Some(Task {
            template,
            table_names,
            table_row_count: *row_count,
        })
    }))
}

/// Reads the fingerprints that the templates need in a new snapshot, those of the latest requests
/// first. A request would otherwise read them, and the index of each snapshot that it has skipped.
pub async fn prepare_layouts(cells: Arc<Cells>, snapshot: Arc<Snapshot>) {
    let mut templates = list_active_templates(&cells);
    templates.sort_by_cached_key(|template| Reverse(template.demand.lock().last_request_at));
    let read_layouts = async {
        let tables = list_stored_tables(&*snapshot.get_catalog().await.ok()?);
        for task in list_tasks(templates, &tables) {
            drop(list_versions(&cells, &snapshot, &task).await);
            tokio::task::yield_now().await;
        }
        Some(())
    };
    let _ = timeout(MAX_LAYOUT_DURATION, read_layouts).await;
}

async fn run_round(cells: &Cells, executor: &Executor, deadline: Instant) -> Result<()> {
    let (templates, now) = (list_active_templates(cells), get_current_instant());
    metrics::gauge!("pagelayer_query_maintained_templates").set(templates.len() as f64);
    let pending_gauge = metrics::gauge!("pagelayer_query_fill_pending_templates");
    let latest_id = executor.snapshots.follower.get_known_latest();
    let Some(snapshot_id) = latest_id.filter(|_| !templates.is_empty()) else {
        pending_gauge.set(0);
        return Ok(());
    };
    let snapshot = &executor
        .snapshots
        .open_snapshot(snapshot_id)
        .await
        .map_err(convert_error)?;
    let tables = list_stored_tables(&*snapshot.get_catalog().await.map_err(convert_error)?);
    let batch_row_count = BATCH_ROW_COUNT.min(cells.min_row_count);
    let mut tasks = list_tasks(templates, &tables);
    tasks.retain(|task| {
        (task.template.demand.lock()).is_due(task.table_row_count, batch_row_count, MAX_AGE, now)
    });
    pending_gauge.set(
        tasks
            .iter()
            .filter(|task| task.template.demand.lock().is_incomplete())
            .count() as f64,
    );
    let mut tasks_by_table = BTreeMap::<_, Vec<_>>::new();
    for task in tasks {
        let is_incomplete = task.template.demand.lock().is_incomplete();
        tasks_by_table
            .entry((is_incomplete, task.template.key.table.clone()))
            .or_default()
            .push(task);
    }
    let mut groups = Vec::from_iter(tasks_by_table.into_values());
    let get_priority = |task: &Task| {
        task.template
            .demand
            .lock()
            .get_priority(task.table_row_count)
    };
    // Among equals, small tables come first, which completes the most dashboards soonest.
    groups.sort_by_cached_key(|tasks| {
        (
            Reverse(tasks.iter().map(get_priority).max()),
            tasks[0].table_row_count,
        )
    });
    // The templates of a table advance together, so each page is read once for all of them.
    let queues = Mutex::new(Vec::from_iter(groups.into_iter().map(VecDeque::from)));
    let take_task = || {
        (queues.lock().iter_mut().enumerate())
            .find_map(|(index, queue)| Some((index, queue.pop_front()?)))
    };
    let run_tasks = |_| async {
        while Instant::now() < deadline
            && let Some((index, task)) = take_task()
        {
            match advance_template(cells, executor, snapshot, &task).await {
                Ok(Progress::Advanced) => queues.lock()[index].push_back(task),
                Ok(Progress::Complete) => {}
                Err(Unsupported(reason)) => {
                    let (mut demand, now) = (task.template.demand.lock(), get_current_instant());
                    if demand.check_active(now).is_ok() {
                        demand.record_failure(reason, now);
                    }
                }
            }
            tokio::task::yield_now().await;
        }
    };
    futures::future::join_all((0..executor.admission.background_slot_count).map(&run_tasks)).await;
    Ok(())
}

/// Also returns the times that the template's requests have selected.
async fn list_versions(
    cells: &Cells,
    snapshot: &Snapshot,
    task: &Task<'_>,
) -> Result<(Vec<TableVersion>, TimeRange)> {
    let (template, key) = (&task.template, &task.template.key);
    let names = Vec::from_iter(
        task.table_names
            .iter()
            .map(|name| TableName::new(&key.table.catalog, &key.table.schema, name)),
    );
    let times = template.demand.lock().get_times();
    let tables = cells
        .trees
        .list_versions(snapshot, &names, &key.query, times)
        .await?;
    Ok((tables, times))
}

enum Progress {
    Advanced,
    Complete,
}

/// Runs at most one statement.
async fn advance_template(
    cells: &Cells,
    executor: &Executor,
    snapshot: &Arc<Snapshot>,
    task: &Task<'_>,
) -> Result<Progress> {
    let (template, key) = (&task.template, &task.template.key);
    if list_dimension_digests(snapshot, &key.query).await? != key.dimension_digests {
        return Err(Unsupported(
            "a dimension of its partial results has changed".to_owned(),
        ));
    }
    let (tables, times) = list_versions(cells, snapshot, task).await?;
    let window_row_count = tables
        .iter()
        .map(|table| table.tree.count_rows(times))
        .sum();
    let (now, mut step) = (get_current_instant(), None);
    if (template.demand.lock()).has_fill_budget(window_row_count, task.table_row_count) {
        let limit_rows = |row_count: u64| row_count.min(cells.min_row_count);
        step = plan_step(template, &tables, times, limit_rows(MIN_SCAN_ROW_COUNT))?
            .or_else(|| template.plan_edge_scan(&tables, limit_rows(BATCH_ROW_COUNT), now));
    }
    if let Some(step) = step {
        let name = format!("{:?}", template.digest);
        let execution = executor.start_background_execution(snapshot, &key.settings, &name);
        let mut execution = execution.await.map_err(convert_error)?;
        run_fill_step(&mut execution, template, step).await?;
        execution.release();
        return Ok(Progress::Advanced);
    }
    template.remove_obsolete(&tables, times, now);
    let mut demand = template.demand.lock();
    // A request can have widened the window meanwhile.
    if demand.get_times() == times {
        demand.record_completion(task.table_row_count, now);
    }
    Ok(Progress::Complete)
}
