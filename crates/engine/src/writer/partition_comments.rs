//! Gives the partitions the column comments of their table's view.
//!
//! A roll or a staged load copies the comments to a new partition without a checkpoint. DuckDB cannot
//! replay each such comment, so [`crate::writer::wal_rewrite`] removes them from the WAL (I13).

use pagelayer_engine_protocol::types::*;

use crate::duckdb::Instance;
use crate::writer::partition::{PartitionedTable, list_tables};
use crate::writer::tables::find_search_path_setting;

/// The partition, the column and the view's comment, where the partition has another.
const MISSING_COMMENTS_SQL: &str = "WITH columns AS MATERIALIZED (
        SELECT table_name, column_name, comment FROM system.main.duckdb_columns()
        WHERE database_name = $1 AND system.main.lower(schema_name) = system.main.lower($2)
    ) SELECT target.table_name, column_name, source.comment
    FROM columns AS source JOIN columns AS target USING (column_name)
    WHERE system.main.lower(source.table_name) = system.main.lower($3)
        AND system.main.starts_with(system.main.lower(target.table_name), system.main.lower($4))
        AND source.comment IS DISTINCT FROM target.comment";

/// Call it after a replay without those comments, before any client's statement.
pub fn restore_column_comments(instance: &Instance) -> EngineResult<()> {
    for table in list_tables(&instance.connect()?, "true")? {
        match copy_view_comments(instance, &table) {
            Err(error) if !error.is_fatal() => crate::print_error(&format!(
                "cannot restore the column comments of table {}: {error}",
                table.get_name()
            )),
            result => result?,
        }
    }
    Ok(())
}

fn copy_view_comments(instance: &Instance, table: &PartitionedTable) -> EngineResult<()> {
    let connection = instance.connect()?;
    connection.deny_file_references()?;
    if let Some(setting) = find_search_path_setting(&connection, &table.get_name())? {
        connection.run(&setting)?;
    }
    let prefix = table.get_partition_name("");
    let parameters = [&table.catalog, &table.schema, &table.name, &prefix].map(String::as_str);
    for row in connection.query_text(MISSING_COMMENTS_SQL, &parameters)? {
        let [partition, column] = [0, 1].map(|index| row[index].clone().unwrap_or_default());
        connection.run(&format!(
            "COMMENT ON COLUMN {}.{} IS {}",
            table.get_reference(partition).to_sql(),
            quote_identifier(&column),
            row[2].as_deref().map_or("NULL".to_owned(), quote_string)
        ))?;
    }
    Ok(())
}
