//! Converts tables, and adds and drops partitions.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;

use super::registry::{PartitionedTable, list_tables};
use super::sizes::TableSizes;
use crate::catalog::{
    CATALOG_FILTER, copy_comments, query_catalog, read_column_definitions, read_definition,
};
use crate::duckdb::Connection;
use crate::sql::TokenCursor;

/// Makes a plain table the first partition. `path` is its catalog, schema and name.
pub fn convert_table(
    connection: &Connection,
    path: &[String],
    max_row_count: u64,
) -> EngineResult<PartitionedTable> {
    let [catalog, schema, name] = [0, 1, 2].map(|index| path[index].clone());
    let definition = read_definition(connection, path)?;
    let unsupported_reasons = [
        (definition.name.is_temporary(), "is temporary"),
        (
            definition.has_keys,
            "has a key, which DuckDB cannot enforce across tables",
        ),
        (
            definition
                .columns
                .iter()
                .any(|column| column.name.eq_ignore_ascii_case("rowid")),
            "has a column named rowid",
        ),
        (definition.has_indexes, "has an index"),
        (definition.has_triggers, "has a trigger"),
    ];
    let refuse = |reason: &str| {
        Err(EngineError::invalid(format!(
            "table {name} cannot be partitioned: it {reason}"
        )))
    };
    if let Some((_, reason)) = unsupported_reasons.iter().find(|(applies, _)| *applies) {
        return refuse(reason);
    }
    let type_names = list_type_names(connection, path)?;
    let columns = read_copy_columns(connection, path)?;
    if owns_sequence(connection, path, &definition)? {
        return refuse("owns a sequence");
    }
    let mut table = PartitionedTable {
        catalog,
        schema,
        stem: name.clone(),
        name,
        max_row_count,
        numbers: vec![1],
    };
    // A renamed table keeps its stem.
    let tables = list_tables(connection, "true")?;
    for attempt in 2.. {
        let partition = TableName::new(&table.catalog, &table.schema, &table.get_partition_name(1));
        if !tables.iter().any(|other| other.has_partition(&partition)) {
            break;
        }
        table.stem = format!("{}_{attempt}", table.name);
    }
    connection.run(&format!(
        "ALTER TABLE {} RENAME TO {}",
        table.get_view_sql(),
        quote_identifier(&table.get_partition_name(1))
    ))?;
    // An empty partition keeps the dependencies on types that `owns_sequence` has removed.
    if list_type_names(connection, &table.get_newest_path())? != type_names {
        connection.run(&format!(
            "CREATE TABLE {} {columns}",
            table.get_partition_sql(2)
        ))?;
        add_next_partition(connection, &mut table)?;
    }
    Ok(table)
}

/// DuckDB lists the ownership of a sequence and its use in a default as one dependency, so the
/// defaults are dropped meanwhile. As after any ALTER of a column, DROP TYPE then ignores the table.
fn owns_sequence(
    connection: &Connection,
    path: &[String],
    definition: &TableDefinition,
) -> EngineResult<bool> {
    let sql = format!(
        "SELECT 1 FROM system.main.duckdb_tables() JOIN system.main.duckdb_dependencies() ON refobjid = table_oid
         {CATALOG_FILTER} AND objid IN (SELECT sequence_oid FROM system.main.duckdb_sequences())"
    );
    let has_dependency = || Ok(!query_catalog(connection, &sql, path)?.is_empty());
    if !has_dependency()? {
        return Ok(false);
    }
    let (mut drop_sql, mut restore_sql) = (String::new(), String::new());
    for column in &definition.columns {
        let expression = column.default_expression.as_ref();
        if let Some(expression) = expression.filter(|expression| expression.contains('(')) {
            let (table, column) = (definition.name.to_sql(), quote_identifier(&column.name));
            drop_sql += &format!("ALTER TABLE {table} ALTER {column} DROP DEFAULT;");
            restore_sql += &format!("ALTER TABLE {table} ALTER {column} SET DEFAULT {expression};");
        }
    }
    if drop_sql.is_empty() {
        return Ok(true);
    }
    connection.run(&drop_sql)?;
    let is_owner = has_dependency();
    connection.run(&restore_sql).and(is_owner)
}

/// Copies the rows of the other partitions into the oldest, which becomes the plain table.
pub fn revert_table(connection: &Connection, table: &PartitionedTable) -> EngineResult<()> {
    let mut oldest = table.get_partition_sql(table.numbers[0]);
    let mut copied_numbers = &table.numbers[1..];
    let newest_path = table.get_newest_path();
    let mut oldest_path = newest_path.clone();
    oldest_path[2] = table.get_partition_name(table.numbers[0]);
    // The plain table must keep the dependencies on types, so it then copies the oldest too.
    if !list_type_names(connection, &newest_path)?
        .is_subset(&list_type_names(connection, &oldest_path)?)
    {
        (oldest, copied_numbers) = (table.get_partition_sql("replacement"), &table.numbers);
        create_empty_copy(connection, table, &oldest)?;
        copy_comments(connection, &newest_path, "TABLE", &oldest)?;
    }
    let columns = get_column_list(connection, table)?;
    table.delete_row(connection)?;
    connection.run(&format!("DROP VIEW {}", table.get_view_sql()))?;
    for number in copied_numbers {
        let partition = table.get_partition_sql(number);
        connection.run(&format!("INSERT INTO {oldest} ({columns}) SELECT {columns} FROM {partition}; DROP TABLE {partition}"))?;
    }
    connection
        .run(&format!(
            "ALTER TABLE {oldest} RENAME TO {}",
            quote_identifier(&table.name)
        ))
        .map(drop)
}

pub fn drop_table(connection: &Connection, table: &PartitionedTable) -> EngineResult<()> {
    table.delete_row(connection)?;
    connection.run(&format!("DROP VIEW {}", table.get_view_sql()))?;
    for number in &table.numbers {
        connection.run(&format!("DROP TABLE {}", table.get_partition_sql(number)))?;
    }
    Ok(())
}

/// The quoted names of the stored columns.
pub fn get_column_list(connection: &Connection, table: &PartitionedTable) -> EngineResult<String> {
    let columns = read_definition(connection, &table.get_newest_path())?.columns;
    Ok(Vec::from_iter(columns.iter().map(|column| quote_identifier(&column.name))).join(", "))
}

/// Creates the empty table `name_sql` with the partitions' columns, defaults and constraints.
pub fn create_empty_copy(
    connection: &Connection,
    table: &PartitionedTable,
    name_sql: &str,
) -> EngineResult<()> {
    let columns = read_copy_columns(connection, &table.get_newest_path())?;
    connection
        .run(&format!("CREATE TABLE {name_sql} {columns}"))
        .map(drop)
}

fn read_copy_columns(connection: &Connection, path: &[String]) -> EngineResult<String> {
    let columns = read_column_definitions(connection, path)?;
    qualify_json_type(connection, &restore_type_names(connection, path, columns)?)
}

/// The quoted names of the user's types on which the table at `path` depends.
fn list_type_names(connection: &Connection, path: &[String]) -> EngineResult<BTreeSet<String>> {
    let sql = format!(
        "SELECT database_name, type_schema, type_name FROM system.main.duckdb_tables()
         JOIN system.main.duckdb_dependencies() ON refobjid = table_oid
         JOIN (SELECT type_oid, schema_name AS type_schema, type_name FROM system.main.duckdb_types()) ON objid = type_oid
         {CATALOG_FILTER}"
    );
    let rows = query_catalog(connection, &sql, path)?.into_iter();
    Ok(rows
        .map(|row| {
            Vec::from_iter(row.iter().flatten().map(|part| quote_identifier(part))).join(".")
        })
        .collect())
}

/// JSON is the only built-in type that a user's type can shadow. DuckDB quotes a column of that name.
fn qualify_json_type(connection: &Connection, columns: &str) -> EngineResult<String> {
    let mut qualified_columns = columns.to_owned();
    let tokens = connection.tokenize(columns)?;
    for pair in tokens.windows(2).rev() {
        if pair[1].text == "JSON" && !pair[0].is(".") {
            qualified_columns.insert_str(pair[1].range.start, "system.main.");
        }
    }
    Ok(qualified_columns)
}

/// DuckDB prints a user's type as its definition. Names each one again in a column that has this
/// definition, also nested, so that the copy also depends on the type and DROP TYPE fails.
fn restore_type_names(
    connection: &Connection,
    path: &[String],
    mut columns: String,
) -> EngineResult<String> {
    for name in list_type_names(connection, path)? {
        let sql = format!("SELECT system.main.typeof(NULL::{name})");
        let definition = connection.query_value(&sql, &[])?.unwrap_or_default();
        let cursor = TokenCursor::new(connection, &columns)?;
        let mut type_starts = (cursor.iterate_level(1))
            .filter(|&index| cursor.is_any_at(index - 1, &["(", ","]))
            .flat_map(|name_index| {
                // A nested type has its members' types in parentheses.
                let is_nested = cursor.is_at(name_index + 2, &["("])
                    && cursor.is_any_at(name_index + 1, &["struct", "map", "union"]);
                name_index + 1..if is_nested {
                    cursor.skip_group(name_index + 2)
                } else {
                    name_index + 2
                }
            })
            .filter_map(|index| Some(cursor.get(index)?.range.start));
        let start = type_starts.find(|&start| {
            let rest = columns[start..].strip_prefix(&definition);
            [",", ")", "[", " NOT NULL", " DEFAULT"]
                .iter()
                .any(|next| rest.is_some_and(|rest| rest.starts_with(next)))
        });
        drop(type_starts);
        if let Some(start) = start {
            columns.replace_range(start..start + definition.len(), &name);
        }
    }
    Ok(columns)
}

/// Writes the view and the registry row.
pub fn store_layout(connection: &Connection, table: &PartitionedTable) -> EngineResult<()> {
    // Without the catalog, which a clone or an export renames.
    let create_branch = |number| {
        let partition = TableReference {
            catalog: None,
            ..table.get_reference(table.get_partition_name(number))
        };
        format!("SELECT * FROM {}", partition.to_sql())
    };
    let branches: Vec<_> = table.numbers.iter().map(create_branch).collect();
    connection.run(&format!(
        "CREATE OR REPLACE VIEW {} AS {}",
        table.get_view_sql(),
        branches.join(" UNION ALL ")
    ))?;
    copy_comments(
        connection,
        &table.get_newest_path(),
        "VIEW",
        &table.get_view_sql(),
    )?;
    table.insert_row(connection)
}

/// Adds an empty partition, and stores the layout.
pub fn roll_table(connection: &Connection, mut table: PartitionedTable) -> EngineResult<()> {
    let partition = table.get_partition_sql(table.get_newest_number() + 1);
    create_empty_copy(connection, &table, &partition)?;
    add_next_partition(connection, &mut table)
}

/// Makes the table `name_sql`, which has the partitions' definition, the newest partition.
pub fn attach_partition(
    connection: &Connection,
    mut table: PartitionedTable,
    name_sql: &str,
) -> EngineResult<()> {
    let previous_number = table.get_newest_number();
    let name = quote_identifier(&table.get_partition_name(previous_number + 1));
    connection.run(&format!("ALTER TABLE {name_sql} RENAME TO {name}"))?;
    add_next_partition(connection, &mut table)?;
    drop_empty_partitions(connection, &table, [previous_number])
}

fn add_next_partition(connection: &Connection, table: &mut PartitionedTable) -> EngineResult<()> {
    let number = table.get_newest_number() + 1;
    let partition = table.get_partition_sql(number);
    copy_comments(connection, &table.get_newest_path(), "TABLE", &partition)?;
    table.numbers.push(number);
    store_layout(connection, table)
}

/// Drops those of `numbers` that are empty, except the newest partition.
pub fn drop_empty_partitions(
    connection: &Connection,
    table: &PartitionedTable,
    numbers: impl IntoIterator<Item = u64>,
) -> EngineResult<()> {
    let mut empty_numbers = BTreeSet::new();
    for number in numbers
        .into_iter()
        .filter(|number| *number != table.get_newest_number())
    {
        let sql = format!("SELECT 1 FROM {} LIMIT 1", table.get_partition_sql(number));
        if !connection.has_rows(&sql, &[])? {
            empty_numbers.insert(number);
        }
    }
    drop_partitions(connection, table, &empty_numbers)
}

pub fn drop_partitions(
    connection: &Connection,
    table: &PartitionedTable,
    numbers: &BTreeSet<u64>,
) -> EngineResult<()> {
    if numbers.is_empty() {
        return Ok(());
    }
    for number in numbers {
        connection.run(&format!("DROP TABLE {}", table.get_partition_sql(number)))?;
    }
    let mut remainder = table.clone();
    remainder.numbers.retain(|number| !numbers.contains(number));
    store_layout(connection, &remainder)
}

/// The tables whose newest partition is full.
pub fn list_full_tables(connection: &Connection) -> EngineResult<Vec<PartitionedTable>> {
    let mut tables = list_tables(connection, "true")?;
    if !tables.is_empty() {
        let sizes = TableSizes::read(connection)?;
        tables.retain(|table| sizes.is_newest_full(table));
    }
    Ok(tables)
}
