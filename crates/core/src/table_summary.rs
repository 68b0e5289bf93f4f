//! The size and partitioning of a user's table.

use serde::{Deserialize, Serialize};

/// Above about 4,000 row groups, loading a table's metadata dominates a reader's first query.
const PARTITIONING_THRESHOLD_ROWS: u64 = 500_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    pub schema: String,
    pub name: String,
    /// Includes deleted rows that are not yet vacuumed, and excludes appends not yet applied.
    pub estimated_row_count: u64,
    /// 0 for a plain table.
    pub partition_count: u64,
    pub partition_max_rows: Option<u64>,
    /// It has a key, an index or a trigger, so it cannot be partitioned.
    #[serde(rename = "has_partitioning_obstacle")] // The name in `table list --json`.
    pub is_partitioning_unsupported: bool,
}

impl TableSummary {
    pub fn gains_from_partitioning(&self) -> bool {
        self.partition_count == 0
            && !self.is_partitioning_unsupported
            && self.estimated_row_count >= PARTITIONING_THRESHOLD_ROWS
    }
}
