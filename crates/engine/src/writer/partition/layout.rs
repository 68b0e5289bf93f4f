//! Converts tables, and adds and drops partitions.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;

use super::registry::{PartitionedTable, list_tables};
use super::sizes::TableSizes;
use crate::catalog::{
    CATALOG_FILTER, copy_comments, get_items, get_plan, list_columns, query_catalog,
    read_column_definitions, read_definition, visit_nodes,
};
use crate::duckdb::Connection;
use crate::sql::{TokenCursor, unquote};

pub const NESTED_COLLATION_REASON: &str = "has a collation inside a struct, list or map, which a new partition would lack; cast that column to its type without the collation";

/// Whether a column of the table `name_sql` has a collation inside a nested type. The table's SQL,
/// from which each partition is created, omits it.
pub fn has_nested_collation(connection: &Connection, name_sql: &str) -> EngineResult<bool> {
    let plan = get_plan(connection, &format!("SELECT 1 FROM {name_sql}"))?.unwrap_or_default();
    let mut has_collation = false;
    visit_nodes(&plan, &mut |node| {
        let column_types = get_items(&node["returned_types"]).iter();
        for column_type in column_types.filter(|column_type| column_type["id"] != "VARCHAR") {
            visit_nodes(column_type, &mut |info| {
                has_collation |= info["collation"].is_string()
            });
        }
    });
    Ok(has_collation)
}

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
        (
            has_nested_collation(connection, &definition.name.to_sql())?,
            NESTED_COLLATION_REASON,
        ),
    ];
    let refuse = |reason: &str| {
        Err(EngineError::invalid(format!(
            "table {name} cannot be partitioned: it {reason}"
        )))
    };
    if let Some((_, reason)) = unsupported_reasons.iter().find(|(applies, _)| *applies) {
        return refuse(reason);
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
    Ok(table)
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

/// The names of all columns, including the generated ones.
pub fn get_column_names(
    connection: &Connection,
    table: &PartitionedTable,
) -> EngineResult<Vec<String>> {
    let name = table.get_newest_reference().name;
    list_columns(
        connection,
        &TableName::new(&table.catalog, &table.schema, &name),
    )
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

/// Like [`create_empty_copy`], without the CHECK constraints. A stored row may no longer pass one that
/// depends on the time.
pub fn create_unchecked_copy(
    connection: &Connection,
    table: &PartitionedTable,
    name_sql: &str,
) -> EngineResult<()> {
    let columns = read_copy_columns(connection, &table.get_newest_path())?;
    let cursor = TokenCursor::new(connection, &columns)?;
    let mut items = cursor.split_list(1..cursor.skip_group(0) - 1);
    items.retain(|item| !cursor.is_at(item.start, &["check", "("]));
    let columns = Vec::from_iter(items.into_iter().map(|item| cursor.get_text(item))).join(", ");
    connection
        .run(&format!("CREATE TABLE {name_sql} ({columns})"))
        .map(drop)
}

fn read_copy_columns(connection: &Connection, path: &[String]) -> EngineResult<String> {
    let columns = read_column_definitions(connection, path)?;
    let columns = remove_qualifiers(connection, &columns, &path[2])?;
    qualify_json_type(connection, &restore_type_names(connection, path, columns)?)
}

/// Removes the name of `table` before each column in a CHECK, so that it binds in a copy.
fn remove_qualifiers(connection: &Connection, columns: &str, table: &str) -> EngineResult<String> {
    let cursor = TokenCursor::new(connection, columns)?;
    let is_name = |index: usize, name: &str| {
        (cursor.get(index)).is_some_and(|token| unquote(token).eq_ignore_ascii_case(name))
    };
    let name_indexes =
        (cursor.iterate_level(1)).filter(|&index| cursor.is_any_at(index - 1, &["(", ","]));
    let column_names = Vec::from_iter(name_indexes.map(|index| unquote(&cursor[index])));
    let check_indexes = (cursor.iterate_level(1))
        .filter(|&index| cursor.is_at(index, &["check", "("]))
        .flat_map(|index| index + 2..cursor.skip_group(index + 1));
    let qualifier_indexes = Vec::from_iter(check_indexes.filter(|&index| {
        is_name(index, table)
            && !cursor.is_any_at(index - 1, &[".", "as"])
            && cursor.is_at(index + 1, &["."])
            && column_names.iter().any(|name| is_name(index + 2, name))
            && !cursor.is_at(index + 3, &["("])
    }));
    let mut columns = columns.to_owned();
    for index in qualifier_indexes.into_iter().rev() {
        columns.replace_range(cursor[index].range.start..cursor[index + 2].range.start, "");
    }
    Ok(columns)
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
    // A view searches its own schema first. A clone or an export renames the catalog, and a schema's
    // name is ambiguous in a catalog of that name.
    let create_branch = |number| {
        format!(
            "SELECT * FROM {}",
            quote_identifier(&table.get_partition_name(number))
        )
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
    drop_partitions(
        connection,
        table,
        &list_empty_partitions(connection, table, numbers)?,
    )
}

/// Those of `numbers` that are empty, except the newest partition.
pub fn list_empty_partitions(
    connection: &Connection,
    table: &PartitionedTable,
    numbers: impl IntoIterator<Item = u64>,
) -> EngineResult<BTreeSet<u64>> {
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
    Ok(empty_numbers)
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
