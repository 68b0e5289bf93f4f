//! The choice among the ways to commit a write.

use crate::sequencer::options::Options;
use crate::sequencer::transaction::{Operation, get_loads_of_one_table};

/// A larger ingest takes the statement path, where it does not delay the log's other records.
const MAX_APPEND_BYTES: u64 = 8 << 20;

/// `Append` and `StagedLoad` may find that the table does not allow them. They then have no effect,
/// and the write runs as a `Transaction`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePath {
    /// Logged and acknowledged, and applied later.
    Append,
    /// Written to a staging table in steps, which one transaction attaches.
    StagedLoad,
    /// One engine transaction, which short writes to one table share.
    Transaction,
}

pub fn choose_write_path(operations: &[Operation], options: &Options) -> WritePath {
    let Some(loads) = get_loads_of_one_table(operations) else {
        return WritePath::Transaction;
    };
    let size_bytes: u64 = loads.iter().map(|load| load.rows.size_bytes()).sum();
    if size_bytes > options.staging_threshold.as_u64() {
        WritePath::StagedLoad
    } else if size_bytes <= MAX_APPEND_BYTES
        && loads[0].is_append()
        && !options.force_statement_path
    {
        WritePath::Append
    } else {
        WritePath::Transaction
    }
}
