//! The tasks of the scanner, and their results.

use std::sync::Arc;

use pagelayer_analysis::{PartialQuery, TimeRange};
use pagelayer_engine_protocol::types::TableName;

use crate::engines::Settings;
use crate::snapshot::Snapshot;

/// Asks for the partial rows of some templates in some row groups of one stored table.
pub struct ScanTask {
    pub snapshot: Arc<Snapshot>,
    pub table: TableName,
    /// Ascending indexes in the table's layout.
    pub row_groups: Vec<usize>,
    /// The statements that set the time zone and the calendar.
    pub settings: Settings,
    pub outputs: Vec<ScanOutput>,
    pub priority: ScanPriority,
}

/// Its result has these columns, without names:
///
/// 1. The index into [`ScanTask::row_groups`], as Int64.
/// 2. If `query` has a time column, a first and a last stored time, as Int64. They lie in one bucket,
///    and enclose the times of the stored rows. No stored row with a NULL time counts.
/// 3. The keys and the states, as [`PartialQuery::get_scan_sql`] returns them.
#[derive(Clone)]
pub struct ScanOutput {
    pub query: Arc<PartialQuery>,
    pub grain: Grain,
    /// For all row groups together.
    pub max_row_count: usize,
}

/// The stored rows of a row group that share a partial row if their keys are equal. A query without
/// a time column ignores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    /// Those in a bucket of `2 ^ shift` stored times.
    Buckets { shift: u32 },
    /// Those with equal times. Only the rows in `times` count.
    Rows { times: TimeRange },
}

impl ScanOutput {
    pub(super) fn get_bucket_shift(&self) -> u32 {
        match self.grain {
            Grain::Buckets { shift } => shift,
            Grain::Rows { .. } => 0,
        }
    }

    pub(super) fn get_times(&self) -> TimeRange {
        match self.grain {
            Grain::Rows { times } if self.query.has_time_column() => times,
            _ => TimeRange::ALL,
        }
    }
}

/// The most urgent is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ScanPriority {
    /// A client waits for it.
    Request,
    /// A snapshot's publication waits for it.
    Publication,
    Background,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScanError {
    #[error("a partial result has too many rows or bytes")]
    TooManyRows,
    /// Only for [`ScanPriority::Publication`]. Another priority scans it.
    #[error("the template is costly or has crashed the engine, so no publication waits for it")]
    Deferred,
    /// The template's own SQL has failed. DuckDB's message can quote a row that the template's
    /// readers never select, so it is only logged.
    #[error("computing a partial result failed")]
    Failed,
    #[error("computing its partial results has crashed the engine")]
    Quarantined,
    /// No fault of the template.
    #[error("{0}")]
    Unavailable(String),
}
