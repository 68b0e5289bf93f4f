//! Creates, attaches and drops the staging tables of large loads (journal/staged-loads.md).
//!
//! A staging table takes the place of a plain table only if both have the same definition, and no
//! other object depends on the table or is used by it.

use std::ops::Range;

use arrow::datatypes::SchemaRef;
use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;

use crate::cast::Caster;
use crate::catalog::{self, CATALOG_FILTER, query_number};
use crate::duckdb::Connection;
use crate::writer::partition;
use crate::writer::tables;

/// Runs in the caller's transaction.
pub fn run_command(
    connection: &Connection,
    caster: &Caster,
    command: &StagingCommand,
    schema: Option<SchemaRef>,
) -> EngineResult<Option<u64>> {
    match command {
        StagingCommand::CountRows { table } => count_needed_rows(connection, caster, table),
        StagingCommand::CreateFromSchema { staging } => {
            let schema = schema.ok_or_else(|| EngineError::invalid("the request has no schema"))?;
            tables::create_table(
                connection,
                &staging.to_reference(),
                schema,
                CreateMode::Create,
            )?;
            Ok(Some(0))
        }
        StagingCommand::CreateLike { table, staging } => create_like(connection, table, staging),
        StagingCommand::CopyRows {
            table,
            staging,
            positions,
        } => copy_rows(connection, table, staging, positions.clone()),
        StagingCommand::Attach {
            table,
            staging,
            copied_row_count,
        } => attach_table(connection, table, staging, *copied_row_count),
        StagingCommand::DropUnused { used_tables } => {
            drop_unused(connection, used_tables).map(Some)
        }
    }
}

/// The path of the table itself, or of its newest partition.
fn find_path(connection: &Connection, table: &TableName) -> EngineResult<Option<Vec<String>>> {
    Ok(tables::find_table(connection, &table.to_reference())?.map(|(_, path)| path))
}

fn count_rows(connection: &Connection, table: &TableName) -> EngineResult<u64> {
    query_number(
        connection,
        &format!("SELECT system.main.count(*) FROM {}", table.to_sql()),
    )
}

fn count_needed_rows(
    connection: &Connection,
    caster: &Caster,
    table: &TableName,
) -> EngineResult<Option<u64>> {
    let Some((definition, _)) = tables::describe_table(connection, caster, &table.to_reference())?
    else {
        return Ok(None);
    };
    if partition::find_table(connection, table)?.is_some() {
        // A default such as now() would have another value in each transaction.
        return Ok((!definition.has_non_constant_defaults).then_some(0));
    }
    let hides_row_id = |column: &ColumnDescription| column.name.eq_ignore_ascii_case("rowid");
    let can_copy_keys = !definition.has_keys || can_copy_from_sql(connection, &definition)?;
    let definition = TableDefinition {
        has_keys: !can_copy_keys,
        ..definition
    };
    if !definition.has_only_columns()
        || definition.inserts_need_checkpoint
        || definition.columns.iter().any(hides_row_id)
        || has_dependencies(connection, table)?
    {
        return Ok(None);
    }
    count_rows(connection, table).map(Some)
}

/// Whether the table's SQL creates an equal table under another name. It loses the collations inside
/// nested types, and a foreign key to the table itself would refer to the original.
fn can_copy_from_sql(connection: &Connection, definition: &TableDefinition) -> EngineResult<bool> {
    let Some(path) = find_path(connection, &definition.name)? else {
        return Ok(false);
    };
    let may_hide_collation = |column: &ColumnDescription| {
        column.duckdb_type.contains("VARCHAR") && column.duckdb_type != "VARCHAR"
    };
    let sql = format!(
        "SELECT 1 FROM {CONSTRAINTS_SQL} {CATALOG_FILTER} AND constraint_type = 'FOREIGN KEY'"
    );
    Ok(!definition.columns.iter().any(may_hide_collation)
        && catalog::query_catalog(connection, &sql, &path)?.is_empty())
}

/// Such as a named type, an owned sequence, or a trigger of another table that writes to it.
fn has_dependencies(connection: &Connection, table: &TableName) -> EngineResult<bool> {
    let Some(path) = find_path(connection, table)? else {
        return Ok(false);
    };
    let sql = format!(
        "SELECT 1 FROM system.main.duckdb_tables() JOIN system.main.duckdb_dependencies()
         ON table_oid IN (objid, refobjid) {CATALOG_FILTER}"
    );
    Ok(!catalog::query_catalog(connection, &sql, &path)?.is_empty())
}

/// The path of `table`, if it has the columns, defaults and constraints of `staging`.
fn find_matching_path(
    connection: &Connection,
    table: &TableName,
    staging: &TableName,
) -> EngineResult<Option<Vec<String>>> {
    let (Some(path), Some(staging_path)) = (
        find_path(connection, table)?,
        find_path(connection, staging)?,
    ) else {
        return Ok(None);
    };
    let is_equal = catalog::read_column_definitions(connection, &path)?
        == catalog::read_column_definitions(connection, &staging_path)?;
    Ok(is_equal.then_some(path))
}

fn create_like(
    connection: &Connection,
    table: &TableName,
    staging: &TableName,
) -> EngineResult<Option<u64>> {
    let staging_sql = staging.to_sql();
    if let Some(partitioned) = partition::find_table(connection, table)? {
        partition::create_empty_copy(connection, &partitioned, &staging_sql)?;
    } else if let Some(path) = find_path(connection, table)? {
        let definition = catalog::read_definition(connection, &path)?;
        if !definition.has_keys {
            copy_columns(connection, definition, &staging_sql)?;
        } else if can_copy_from_sql(connection, &definition)? {
            let columns = catalog::read_column_definitions(connection, &path)?;
            connection.run(&format!("CREATE TABLE {staging_sql} {columns}"))?;
        } else {
            return Ok(None);
        }
    }
    Ok(find_matching_path(connection, table, staging)?.map(|_| 0))
}

/// Unlike the table's SQL, this keeps the collations inside nested types.
fn copy_columns(
    connection: &Connection,
    definition: TableDefinition,
    staging_sql: &str,
) -> EngineResult<()> {
    connection.run(&format!(
        "CREATE TABLE {staging_sql} AS FROM {} LIMIT 0",
        definition.name.to_sql()
    ))?;
    for column in definition.columns {
        let alter = format!(
            "ALTER TABLE {staging_sql} ALTER {}",
            quote_identifier(&column.name)
        );
        if let Some(expression) = column.default_expression {
            connection.run(&format!("{alter} SET DEFAULT {expression}"))?;
        }
        if !column.is_nullable {
            connection.run(&format!("{alter} SET NOT NULL"))?;
        }
    }
    Ok(())
}

/// Returns `None` if `table` has too few rows.
fn copy_rows(
    connection: &Connection,
    table: &TableName,
    staging: &TableName,
    positions: Range<u64>,
) -> EngineResult<Option<u64>> {
    if positions.is_empty() {
        return Ok(Some(0));
    }
    // A checkpoint may change row ids between two calls. OFFSET on the rows would read all columns.
    let table = table.to_sql();
    let find_row_id = |position: u64| {
        query_number(
            connection,
            &format!("SELECT rowid FROM {table} LIMIT 1 OFFSET {position}"),
        )
    };
    let row_count = connection.run(&format!(
        "INSERT INTO {} FROM {table} WHERE rowid BETWEEN {} AND {}",
        staging.to_sql(),
        find_row_id(positions.start)?,
        find_row_id(positions.end - 1)?
    ))?;
    Ok((row_count == positions.end - positions.start).then_some(row_count))
}

fn attach_table(
    connection: &Connection,
    table: &TableName,
    staging: &TableName,
    copied_row_count: u64,
) -> EngineResult<Option<u64>> {
    let Some(path) = find_matching_path(connection, table, staging)? else {
        return Ok(None);
    };
    let (staging_sql, staged_count) = (staging.to_sql(), count_rows(connection, staging)?);
    if let Some(partitioned) = partition::find_table(connection, table)? {
        partition::attach_partition(connection, partitioned, &staging_sql)?;
        return Ok(Some(staged_count));
    }
    let row_count = count_rows(connection, table)?;
    if row_count < copied_row_count || has_dependencies(connection, table)? {
        return Ok(None);
    }
    catalog::copy_comments(connection, &path, "TABLE", &staging_sql)?;
    if copy_rows(connection, table, staging, copied_row_count..row_count)?.is_none() {
        return Ok(None);
    }
    connection.run(&format!(
        "DROP TABLE {}; ALTER TABLE {staging_sql} RENAME TO {}",
        table.to_sql(),
        quote_identifier(&path[2])
    ))?;
    Ok(staged_count.checked_sub(copied_row_count))
}

fn drop_unused(connection: &Connection, used_tables: &[TableName]) -> EngineResult<u64> {
    let catalog = connection.get_catalog();
    let sql = "SELECT schema_name, table_name FROM system.main.duckdb_tables()
        WHERE database_name = $1 AND system.main.starts_with(table_name, $2)";
    let mut dropped_count = 0;
    for [schema, name] in connection.query_strings(sql, &[catalog, STAGING_PREFIX])? {
        let table = TableName::new(catalog, &schema, &name);
        if !used_tables.contains(&table) {
            connection.run(&format!("DROP TABLE {} CASCADE", table.to_sql()))?;
            dropped_count += 1;
        }
    }
    Ok(dropped_count)
}
