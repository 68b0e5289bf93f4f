//! What the sessions of a read-only database share. Its catalog never changes.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use pagelayer_engine_protocol::types::TableName;
use parking_lot::Mutex;

use super::PreparedQueries;
use crate::guard::VolatileTables;

#[derive(Default)]
pub struct ReaderState {
    pub volatile_tables: OnceLock<VolatileTables>,
    /// By normalized name.
    pub tables: OnceLock<BTreeMap<String, Vec<TableName>>>,
    /// The serialized size of a table's scan, which has all of its column types, by its schema and
    /// its name without a partition number.
    pub type_bytes: Mutex<BTreeMap<(String, String), usize>>,
    pub prepared_queries: PreparedQueries,
    /// It has no snapshot, and runs only generated statements (I29).
    pub is_worker: bool,
}
