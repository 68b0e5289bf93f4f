//! Sizes the steps of work that holds the commit lock.

use std::time::Duration;

use super::row_groups::ROW_GROUP_ROWS;

/// An exclusive lock or a seal waits for the step in progress.
pub const TARGET_STEP_DURATION: Duration = Duration::from_millis(250);
const MAX_STEP_ROWS: u64 = 32 * ROW_GROUP_ROWS;

/// The whole row groups of the step after one that wrote `row_count` rows in `duration`.
pub fn compute_step_rows(row_count: u64, duration: Duration) -> u64 {
    let factor = TARGET_STEP_DURATION.div_duration_f64(duration).min(2.0);
    let row_group_count = (row_count as f64 * factor) as u64 / ROW_GROUP_ROWS;
    let is_fast = factor > 1.0;
    ((row_group_count + u64::from(is_fast)) * ROW_GROUP_ROWS).clamp(ROW_GROUP_ROWS, MAX_STEP_ROWS)
}
