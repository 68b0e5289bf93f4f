//! A scan that computes the partial rows of many templates (docs/internals/incremental-refresh.md).
//!
//! I27: DuckDB evaluates each of these SQL texts. Equal texts have equal values.

use std::sync::Arc;

use pagelayer_aggregate::{AggregateError, MergeFunction};
use serde::{Deserialize, Serialize};

use crate::types::{EngineError, TableName};

impl From<AggregateError> for EngineError {
    fn from(error: AggregateError) -> Self {
        Self::invalid(error.to_string())
    }
}

/// The alias of a lookup's input, whose column `c0` has the distinct values.
pub const LOOKUP_ALIAS: &str = "__pl_input";

#[derive(Debug, Serialize, Deserialize)]
pub struct SharedScan {
    /// What follows `FROM`: the table, and a `WHERE` clause.
    pub source_sql: String,
    pub row_id_sql: String,
    /// Each [`LookupJoin::table`] that has another name in this database, with that name.
    pub renamed_tables: Vec<(TableName, TableName)>,
    pub first_row_id: u64,
    /// The rowid after each of the selected row groups, in ascending order.
    pub row_group_ends: Vec<u64>,
    pub outputs: Vec<SharedOutput>,
    /// The conditions that all outputs have go into the `WHERE` clause, so the scan skips rows.
    pub applies_common_conditions: bool,
}

/// Its rows have the index of the row group, with a time column the first and the last stored time of
/// the bucket, and then the keys and the states.
#[derive(Debug, Serialize, Deserialize)]
pub struct SharedOutput {
    pub template: Arc<ScanTemplate>,
    pub bucket_shift: u32,
    /// The first and the last selected time. Unless it selects all, `bucket_shift` is 0.
    pub times: (i64, i64),
    pub max_row_count: usize,
}

/// One for each output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputStatus {
    /// The next Arrow stream has its rows.
    Complete,
    TooLarge,
    /// The reply is full. At least one output has another status.
    Postponed,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanTemplate {
    pub time_column_sql: Option<String>,
    pub conditions: Vec<ScanValue>,
    pub keys: Vec<ScanValue>,
    pub states: Vec<ScanState>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanState {
    pub function: ScanFunction,
    pub filter: Option<ScanValue>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ScanFunction {
    /// Counts the rows, or those in which the value is not NULL.
    Count(Option<ScanValue>),
    /// A sum is a DOUBLE, or has 38 digits and the scale of its values.
    Merge(MergeFunction, ScanValue),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanValue {
    /// Computes it for each row of the scan, unless its lookup is required.
    pub row_sql: String,
    pub lookup: Option<Lookup>,
}

/// Computes a value once for each distinct value of the only column that it depends on.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lookup {
    pub column_sql: String,
    pub sql: String,
    /// The column has microseconds, and the value is constant within each granule of this length,
    /// which divides 60.
    pub granule_seconds: Option<u32>,
    /// DuckDB could take one of its constants for another, so no statement may have a second value
    /// with such a constant.
    pub is_isolated: bool,
    pub join: Option<Arc<LookupJoin>>,
}

impl Lookup {
    /// Whether the value cannot be computed for each row instead.
    pub fn is_required(&self) -> bool {
        self.is_isolated || self.join.is_some()
    }
}

/// A left join of a lookup's input. The scan fails if it finds two rows for one value.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LookupJoin {
    pub table: TableName,
    pub select_list: String,
    pub alias: String,
    pub condition_sql: String,
}
