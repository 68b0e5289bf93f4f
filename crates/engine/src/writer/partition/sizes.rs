//! Row counts from the catalog, which cost nothing for each row group.

use std::collections::BTreeMap;

use pagelayer_core::TableSummary;
use pagelayer_engine_protocol::types::*;

use super::registry::{PartitionedTable, list_tables};
use crate::duckdb::Connection;

/// Every stored table, partitions too, by schema and name.
pub struct TableSizes(BTreeMap<(String, String), TableSummary>);

impl TableSizes {
    pub fn read(connection: &Connection) -> EngineResult<Self> {
        let sql = "SELECT schema_name, table_name, estimated_size,
                index_count > 0 OR (schema_name, table_name) IN
                    (SELECT (schema_name, table_name) FROM system.main.duckdb_triggers() WHERE database_name = $1)
            FROM system.main.duckdb_tables() WHERE database_name = $1 AND schema_name <> $2";
        let rows = connection.query_strings(sql, &[connection.get_catalog(), PROTECTED_SCHEMA])?;
        let entries = rows
            .into_iter()
            .map(|[schema, name, row_count, is_unsupported]| {
                let summary = TableSummary {
                    schema: schema.clone(),
                    name: name.clone(),
                    estimated_row_count: row_count.parse().unwrap_or(0),
                    partition_count: 0,
                    partition_max_rows: None,
                    is_partitioning_unsupported: is_unsupported == "true",
                };
                ((schema, name), summary)
            });
        Ok(Self(entries.collect()))
    }

    /// Includes deleted rows that are not yet vacuumed.
    pub fn get_row_count(&self, table: &PartitionedTable, number: u64) -> u64 {
        let key = (table.schema.clone(), table.get_partition_name(number));
        self.0
            .get(&key)
            .map_or(0, |summary| summary.estimated_row_count)
    }

    pub fn is_newest_full(&self, table: &PartitionedTable) -> bool {
        self.get_row_count(table, table.get_newest_number()) >= table.max_row_count
    }
}

/// The tables as writers see them.
pub fn summarize_tables(connection: &Connection) -> EngineResult<Vec<TableSummary>> {
    let sizes = TableSizes::read(connection)?;
    let summarize = |table: PartitionedTable| TableSummary {
        estimated_row_count: table
            .numbers
            .iter()
            .map(|&number| sizes.get_row_count(&table, number))
            .sum(),
        partition_count: table.numbers.len() as u64,
        partition_max_rows: Some(table.max_row_count),
        is_partitioning_unsupported: false,
        schema: table.schema,
        name: table.name,
    };
    let mut summaries = Vec::from_iter(list_tables(connection, "true")?.into_iter().map(summarize));
    summaries.extend(sizes.0.into_values().filter(|table| {
        !table.name.contains(PARTITION_INFIX) && !table.name.starts_with(STAGING_PREFIX)
    }));
    summaries.sort_by(|left, right| (&left.schema, &left.name).cmp(&(&right.schema, &right.name)));
    Ok(summaries)
}
