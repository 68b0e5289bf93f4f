//! The choice among the ways to commit a write.

use crate::sequencer::options::Options;
use crate::sequencer::rows::get_decoded_bytes;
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
    let may_append = |size_bytes| size_bytes <= MAX_APPEND_BYTES && !options.force_statement_path;
    if let [Operation::Statement(statement)] = operations
        && statement.row_insert.is_some()
        && may_append(
            statement
                .parameters
                .iter()
                .map(get_decoded_bytes)
                .sum::<usize>() as u64,
        )
    {
        return WritePath::Append;
    }
    let Some(loads) = get_loads_of_one_table(operations) else {
        return WritePath::Transaction;
    };
    let size_bytes: u64 = loads.iter().map(|load| load.rows.size_bytes()).sum();
    if size_bytes > options.staging_threshold.as_u64() {
        WritePath::StagedLoad
    } else if loads[0].is_append() && may_append(size_bytes) {
        WritePath::Append
    } else {
        WritePath::Transaction
    }
}
