//! Keeps the rows of the small tables that final statements join, so that those need no snapshot.

use std::sync::Arc;

use pagelayer_analysis::{Result, TableInput, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::cache::measure_rows;
use crate::cells::get_layout;
use crate::execute::Executor;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, query_batch};

/// Each execution copies the rows, and builds a hash table of them.
const MAX_ROW_COUNT: u64 = 20_000;
const MAX_TABLE_BYTES: u64 = 1 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 1024;

/// I24: with the digest of its columns, which covers their values and the table's deletions.
type Key = (TableInput, Fingerprint);

#[derive(Clone)]
struct RowsWeighter;

impl Weighter<Key, Option<Rows>> for RowsWeighter {
    fn weight(&self, _: &Key, rows: &Option<Rows>) -> u64 {
        ENTRY_OVERHEAD_BYTES + rows.as_ref().map_or(0, measure_rows)
    }
}

/// `None` for a table whose values are too large.
pub struct JoinedTables(Cache<Key, Option<Rows>, RowsWeighter>);

impl JoinedTables {
    pub fn new(capacity_bytes: u64) -> Self {
        Self(Cache::with_weighter(64, capacity_bytes, RowsWeighter))
    }

    /// Concurrent calls for equal rows wait for the first.
    pub async fn get_rows(
        &self,
        executor: &Executor,
        snapshot: &Arc<Snapshot>,
        input: TableInput,
    ) -> Result<Rows> {
        let create_error = || Unsupported("a joined table is too large to be copied".to_owned());
        let name = &input.read.table;
        let catalog = snapshot.get_catalog().await.map_err(convert_error)?;
        (catalog.find_table(&name.schema, &name.name))
            .filter(|table| table.row_count <= MAX_ROW_COUNT)
            .ok_or_else(create_error)?;
        let layout = get_layout(snapshot, name, &input.read.columns).await?;
        let key = (input, layout.get_digest());
        let read_rows = async {
            let sql = key.0.to_sql(&key.0.read.table);
            let execution = executor.start_internal_execution(snapshot, &sql);
            let mut execution = execution.await.map_err(convert_error)?;
            let rows = Rows::from(query_batch(&mut execution, sql, None, usize::MAX).await?);
            execution.release();
            Result::Ok(Some(rows).filter(|rows| measure_rows(rows) <= MAX_TABLE_BYTES))
        };
        (self
            .0
            .get_or_insert_async(&key, Box::pin(read_rows))
            .await?)
            .ok_or_else(create_error)
    }
}
