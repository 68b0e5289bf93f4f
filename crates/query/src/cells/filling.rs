//! Runs the statements that compute partial results.

use std::sync::Arc;

use pagelayer_analysis::{Result, TimeRange, TimeSet};
use pagelayer_reuse::{Cover, FillStep, TableVersion, Template};
use tokio::sync::Notify;

use crate::execute::Execution;
use crate::statements::{get_current_instant, query_batch};

/// With more missing rows, a template is incomplete, and so the background fills it at once.
const MAX_INLINE_ROW_COUNT: u64 = 2_000_000;
const MAX_INLINE_STEP_COUNT: usize = 4;

pub fn list_covers(template: &Template, tables: &[TableVersion], window: &TimeSet) -> Vec<Cover> {
    let now = get_current_instant();
    Vec::from_iter(
        tables
            .iter()
            .map(|table| template.cover_window(table, window, now)),
    )
}

/// Which missing rows a query fills itself (journal/partial-results.md).
#[derive(Clone, Copy)]
pub struct FillPolicy {
    /// For a warm-up. A client scans them instead, which takes a third of the time.
    pub fills_few_rows: bool,
    /// For a busy host. Each request would otherwise scan them again, and those scans would leave
    /// the background almost no CPU.
    pub fills_many_rows: bool,
}

/// Returns a cover for each table. What `policy` does not fill is left to the background.
pub async fn fill_and_cover(
    execution: &mut Execution,
    template: &Arc<Template>,
    tables: &[TableVersion],
    window: &TimeSet,
    policy: FillPolicy,
    fill_request: &Notify,
) -> Vec<Cover> {
    let (times, mut step_count, mut row_budget) = (window.get_hull(), 0, None);
    loop {
        let covers = list_covers(template, tables, window);
        let missing_row_count: u64 = covers.iter().map(|cover| cover.missing_row_count).sum();
        // Eviction can undo the steps.
        let row_budget = row_budget.get_or_insert(missing_row_count);
        let is_small =
            missing_row_count <= MAX_INLINE_ROW_COUNT && step_count < MAX_INLINE_STEP_COUNT;
        let step = if *row_budget == 0 || missing_row_count == 0 {
            None
        } else if is_small {
            step_count += 1;
            let mut tables = tables.iter().rev().filter(|_| policy.fills_few_rows);
            tables.find_map(|table| template.plan_scan(table, times))
        } else {
            template.demand.lock().mark_incomplete();
            fill_request.notify_one();
            let should_fill = policy.fills_many_rows && missing_row_count > MAX_INLINE_ROW_COUNT;
            should_fill
                .then(|| plan_step(template, tables, times, 0).ok().flatten())
                .flatten()
        };
        let Some(step) = step else { return covers };
        *row_budget = row_budget.saturating_sub(step.scanned_row_count.max(1));
        if run_fill_step(execution, template, step).await.is_err() {
            return covers;
        }
    }
}

/// Merges come first, because eviction can remove the leaves once their parent exists.
/// Fewer than `min_row_count` missing rows are not scanned.
pub fn plan_step(
    template: &Arc<Template>,
    tables: &[TableVersion],
    times: TimeRange,
    min_row_count: u64,
) -> Result<Option<FillStep>> {
    let needs_scan = template.count_missing_rows(tables, times) >= min_row_count;
    for table in tables {
        if let Some(step) = template
            .plan_merge(table, times)?
            .or_else(|| needs_scan.then(|| template.plan_scan(table, times))?)
        {
            return Ok(Some(step));
        }
    }
    Ok(None)
}

/// A failure suspends the filling of `template`, since a row outside the window can cause it.
pub async fn run_fill_step(
    execution: &mut Execution,
    template: &Template,
    mut step: FillStep,
) -> Result<()> {
    let (sql, row_count) = (std::mem::take(&mut step.sql), step.scanned_row_count);
    let output = query_batch(execution, sql, step.input.take(), step.max_output_row_count).await;
    let now = get_current_instant();
    let output = output.inspect_err(|error| {
        tracing::debug!(%error, "cannot compute a partial result");
        // The error can quote a row that another reader of this template never selects.
        template
            .demand
            .lock()
            .record_failure("computing a partial result failed".to_owned(), now);
    })?;
    (step.store_output(&output, now)).inspect_err(|error| {
        template
            .demand
            .lock()
            .record_rejection(error.to_string(), now)
    })?;
    template.demand.lock().record_fill(row_count);
    metrics::counter!("pagelayer_query_filled_rows_total").increment(row_count);
    Ok(())
}
