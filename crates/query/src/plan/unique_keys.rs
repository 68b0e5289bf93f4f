//! Finds the joins that change nothing in a snapshot, because their dimension's key is unique there.

use pagelayer_analysis::{Plan, Result, TableRead};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::types::quote_identifier;
use pagelayer_reuse::read_stored_values;
use quick_cache::sync::Cache;

use crate::cells::get_layout;
use crate::execute::Execution;
use crate::snapshot::Snapshot;
use crate::statements::{convert_error, query_batch};

const MAX_ENTRY_COUNT: usize = 4096;
/// Checking a larger dimension after each of its changes would cost more than its join.
const MAX_ROW_COUNT: u64 = 250_000;
const MAX_CHECK_COUNT: usize = 16;

/// I24: by the digest of the key's column, which covers its values and the table's deletions.
pub struct UniqueKeys(Cache<Fingerprint, bool>);

impl Default for UniqueKeys {
    fn default() -> Self {
        Self(Cache::new(MAX_ENTRY_COUNT))
    }
}

impl UniqueKeys {
    /// `execution` reads `snapshot`. Returns false, and changes nothing, if a check needs it and lacks it.
    pub async fn remove_unused_joins(
        &self,
        mut execution: Option<&mut Execution>,
        snapshot: &Snapshot,
        plan: &mut Plan,
    ) -> bool {
        let mut unique_keys = Vec::new();
        for key in plan
            .list_unused_join_keys()
            .into_iter()
            .take(MAX_CHECK_COUNT)
        {
            match self
                .is_unique(execution.as_deref_mut(), snapshot, &key)
                .await
            {
                Ok(None) => return false,
                Ok(Some(true)) => unique_keys.push(key),
                Ok(Some(false)) | Err(_) => {}
            }
        }
        if !unique_keys.is_empty() {
            plan.remove_unused_joins(&mut |key| unique_keys.contains(&key));
        }
        true
    }

    async fn is_unique(
        &self,
        execution: Option<&mut Execution>,
        snapshot: &Snapshot,
        TableRead { table, columns }: &TableRead,
    ) -> Result<Option<bool>> {
        let catalog = snapshot.get_catalog().await.map_err(convert_error)?;
        if (catalog.find_table(&table.schema, &table.name))
            .is_none_or(|table| table.row_count > MAX_ROW_COUNT)
        {
            return Ok(Some(false));
        }
        let digest = get_layout(snapshot, table, columns).await?.get_digest();
        let known = self.0.get(&digest);
        let Some(execution) = execution.filter(|_| known.is_none()) else {
            return Ok(known);
        };
        let column = format!("dimension.{}", quote_identifier(&columns[0]));
        let sql = format!(
            "SELECT system.main.count({column}), system.main.count(DISTINCT {column}) FROM {} AS dimension",
            table.to_sql()
        );
        let counts = query_batch(execution, sql, None, 1).await?;
        let is_unique =
            read_stored_values(counts.column(0))? == read_stored_values(counts.column(1))?;
        self.0.insert(digest, is_unique);
        Ok(Some(is_unique))
    }
}
