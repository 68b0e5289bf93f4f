//! Describes, creates and fills tables.

use arrow::datatypes::{Schema, SchemaRef};
use pagelayer_engine_protocol::columns::create_duplicate_error;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::*;

use crate::append_types::get_max_row_bytes;
use crate::cast::Caster;
use crate::duckdb::map_extensions::{find_field, has_map, restore_map_extensions};
use crate::duckdb::{Connection, Input};
use crate::guard::{create_table_name, resolve_view};
use crate::partition::{self, PartitionedTable};

/// Selects one table in a catalog function. The parameters are the parts of its path.
pub const CATALOG_FILTER: &str =
    "WHERE database_name = $1 AND schema_name = $2 AND table_name = $3";

/// The partitioned table that `table` names, given that it names no plain table.
pub fn find_partitioned_table(
    connection: &Connection,
    table: &TableReference,
) -> EngineResult<Option<PartitionedTable>> {
    match resolve_view(connection, table)? {
        Some(name) => partition::find_table(connection, &name),
        None => Ok(None),
    }
}

/// The table's name, and the path of the base table that has its definition.
pub fn find_table(
    connection: &Connection,
    table: &TableReference,
) -> EngineResult<Option<(TableName, Vec<String>)>> {
    if table.name.is_empty() {
        return Err(EngineError::invalid("the table name is empty"));
    }
    let Some(path) = connection.find_table(table)? else {
        let Some(table) = find_partitioned_table(connection, table)? else {
            return Ok(None);
        };
        return Ok(connection
            .find_table(&table.get_newest_reference())?
            .map(|path| (table.get_name(), path)));
    };
    let name = create_table_name(&path).ok_or_else(|| {
        EngineError::invalid(format!(
            "table {} is in a nested schema, which is not supported",
            path.join(".")
        ))
    })?;
    Ok(Some((name, path)))
}

pub fn resolve_table(connection: &Connection, table: &TableReference) -> EngineResult<TableName> {
    match find_table(connection, table)? {
        Some((name, _)) => Ok(name),
        None => resolve_new_table(connection, table),
    }
}

pub fn resolve_new_table(
    connection: &Connection,
    table: &TableReference,
) -> EngineResult<TableName> {
    if let Some(catalog) = &table.catalog {
        let schema = table.schema.as_deref().unwrap_or("main");
        return Ok(TableName::new(catalog, schema, &table.name));
    }
    let defaults = connection.query_text(
        "SELECT system.main.current_database(), system.main.current_schema()",
        &[],
    )?;
    let [default_catalog, default_schema] =
        [0, 1].map(|index| defaults[0][index].as_deref().unwrap_or_default());
    let (catalog, schema) = match table.schema.as_deref() {
        // As in SQL, a single qualifier may name a catalog.
        Some(name)
            if name.eq_ignore_ascii_case("temp") || name.eq_ignore_ascii_case(default_catalog) =>
        {
            (name, "main")
        }
        schema => (default_catalog, schema.unwrap_or(default_schema)),
    };
    Ok(TableName::new(catalog, schema, &table.name))
}

pub fn describe_table(
    connection: &Connection,
    caster: &Caster,
    table: &TableReference,
) -> EngineResult<Option<(TableDefinition, SchemaRef)>> {
    let Some((name, path)) = find_table(connection, table)? else {
        return Ok(None);
    };
    let mut definition = TableDefinition {
        name,
        ..read_definition(connection, &path)?
    };
    if definition.columns.is_empty() {
        return Ok(None);
    }
    definition.has_non_constant_defaults = !definition
        .columns
        .iter()
        .all(|column| caster.has_constant_default(column));
    let base_table = TableName::new(&path[0], &path[1], &path[2]).to_reference();
    definition.max_append_row_bytes = get_max_row_bytes(
        &connection.get_column_types(&base_table)?,
        caster.get_memory_limit_bytes()?,
    );
    let schema = match caster.get_schema(&definition) {
        // The name of a user type means nothing outside its database.
        Err(_) if definition.max_append_row_bytes == 0 => {
            let names = definition
                .columns
                .iter()
                .map(|column| quote_identifier(&column.name));
            let names = Vec::from_iter(names).join(", ");
            connection
                .query(&format!(
                    "SELECT {names} FROM {} LIMIT 0",
                    base_table.to_sql()
                ))?
                .schema
        }
        schema => schema?,
    };
    Ok(Some((definition, schema)))
}

/// All but `has_non_constant_defaults` and `max_append_row_bytes`. It has no columns if the table was dropped meanwhile.
pub fn read_definition(connection: &Connection, path: &[String]) -> EngineResult<TableDefinition> {
    let name = TableName::new(&path[0], &path[1], &path[2]);
    // One statement, so that all parts come from one version of the catalog.
    let sql = format!(
        "SELECT 'COLUMN', column_name, data_type, is_nullable, column_default, is_generated, column_index
             FROM system.main.duckdb_columns() {CATALOG_FILTER}
         UNION ALL SELECT constraint_type, NULL, NULL, NULL, NULL, NULL, 0 FROM system.main.duckdb_constraints() {CATALOG_FILTER}
         UNION ALL SELECT 'INDEX', NULL, NULL, NULL, NULL, NULL, 0 FROM system.main.duckdb_indexes() {CATALOG_FILTER}
         UNION ALL SELECT 'TRIGGER', NULL, NULL, NULL, NULL, NULL, 0 FROM system.main.duckdb_triggers() {CATALOG_FILTER}
         ORDER BY 7"
    );
    let mut definition = TableDefinition::new(name, Vec::new());
    for row in query_catalog(connection, &sql, path)? {
        let get_text = |index: usize| row[index].as_deref().unwrap_or_default();
        match get_text(0) {
            "COLUMN" if get_text(5) == "true" => definition.has_generated_columns = true,
            "COLUMN" => definition.columns.push(ColumnDescription {
                name: get_text(1).to_owned(),
                duckdb_type: get_text(2).to_owned(),
                is_nullable: get_text(3) == "true",
                default_expression: row[4].clone(),
            }),
            "NOT NULL" => {}
            "CHECK" => definition.has_checks = true,
            "INDEX" => definition.has_indexes = true,
            "TRIGGER" => definition.has_triggers = true,
            _ => definition.has_keys = true,
        }
    }
    Ok(definition)
}

/// 0 if the query has no row.
pub fn query_number(connection: &Connection, sql: &str) -> EngineResult<u64> {
    let text = connection.query_text(sql, &[])?.concat().pop().flatten();
    Ok(text.and_then(|text| text.parse().ok()).unwrap_or(0))
}

/// Runs a query that has `CATALOG_FILTER`.
pub fn query_catalog(
    connection: &Connection,
    sql: &str,
    path: &[String],
) -> EngineResult<Vec<Vec<Option<String>>>> {
    connection.query_text(sql, &Vec::from_iter(path.iter().map(String::as_str)))
}

/// The table's CREATE statement from its first parenthesis on: columns, defaults and constraints.
pub fn read_column_definitions(connection: &Connection, path: &[String]) -> EngineResult<String> {
    let sql = format!("SELECT sql FROM system.main.duckdb_tables() {CATALOG_FILTER}");
    let statement = query_catalog(connection, &sql, path)?.concat().pop();
    let statement = statement.flatten().unwrap_or_default();
    let tokens = connection.tokenize(&statement)?;
    let parenthesis = tokens.iter().find(|token| token.is("("));
    Ok(statement[parenthesis.map_or(0, |token| token.range.start)..].to_owned())
}

/// Copies the comments of the table at `path` to another table or a view.
pub fn copy_comments(
    connection: &Connection,
    path: &[String],
    object_type: &str,
    name_sql: &str,
) -> EngineResult<()> {
    let sql = format!(
        "SELECT NULL, comment FROM system.main.duckdb_tables() {CATALOG_FILTER} AND comment IS NOT NULL
         UNION ALL SELECT column_name, comment FROM system.main.duckdb_columns() {CATALOG_FILTER} AND comment IS NOT NULL"
    );
    for row in query_catalog(connection, &sql, path)? {
        let target = match &row[0] {
            Some(column) => format!("COLUMN {name_sql}.{}", quote_identifier(column)),
            None => format!("{object_type} {name_sql}"),
        };
        connection.run(&format!(
            "COMMENT ON {target} IS {}",
            quote_string(row[1].as_deref().unwrap_or_default())
        ))?;
    }
    Ok(())
}

fn get_column_names(schema: &Schema) -> EngineResult<Vec<String>> {
    let mut seen_names = std::collections::BTreeSet::new();
    let names = schema.fields().iter().enumerate().map(|(index, field)| {
        if field.name().is_empty() {
            return Err(EngineError::invalid(format!(
                "column {} of the input has no name",
                index + 1
            )));
        }
        if !seen_names.insert(field.name().to_ascii_lowercase()) {
            return Err(create_duplicate_error(field.name()));
        }
        Ok(quote_identifier(field.name()))
    });
    names.collect()
}

/// The table itself, or its newest partition.
pub fn find_insert_target(
    connection: &Connection,
    name: &TableName,
) -> EngineResult<TableReference> {
    let table = name.to_reference();
    if connection.find_table(&table)?.is_none()
        && let Some(partitioned) = partition::find_table(connection, name)?
    {
        return Ok(partitioned.get_newest_reference());
    }
    Ok(table)
}

pub fn append_rows(
    connection: &Connection,
    caster: &Caster,
    name: &TableName,
    mut rows: Rows,
) -> EngineResult<u64> {
    if has_map(&rows.schema)
        && let Some((_, schema)) = describe_table(connection, caster, &name.to_reference())?
    {
        let fields = rows.schema.fields().iter();
        let targets =
            Vec::from_iter(fields.map(|field| find_field(schema.fields(), field).cloned()));
        rows = restore_map_extensions(rows, &targets)?;
    }
    let column_list = get_column_names(&rows.schema)?.join(", ");
    let input = Input::register(rows)?;
    let table = find_insert_target(connection, name)?;
    connection.run(&format!(
        "INSERT INTO {} ({column_list}) FROM {}",
        table.to_sql(),
        input.to_sql()
    ))
}

pub fn create_table(
    connection: &Connection,
    table: &TableReference,
    schema: SchemaRef,
    mode: CreateMode,
) -> EngineResult<()> {
    let name = resolve_new_table(connection, table)?;
    let columns: Vec<_> = get_column_names(&schema)?
        .iter()
        .enumerate()
        .map(|(index, name)| format!("c{index} AS {name}"))
        .collect();
    let reference = TableReference {
        name: table.name.clone(),
        ..name.to_reference()
    };
    let input = Input::register(Rows::empty(schema))?;
    if mode == CreateMode::Replace
        && let Some(partitioned) = partition::find_table(connection, &name)?
    {
        partition::drop_table(connection, &partitioned)?;
    }
    connection.run(&format!(
        "CREATE {} {} TABLE {} {} AS SELECT {} FROM {}",
        if mode == CreateMode::Replace {
            "OR REPLACE"
        } else {
            ""
        },
        if name.is_temporary() { "TEMPORARY" } else { "" },
        if mode == CreateMode::CreateIfMissing {
            "IF NOT EXISTS"
        } else {
            ""
        },
        reference.to_sql(),
        columns.join(", "),
        input.to_sql()
    ))?;
    if find_table(connection, &reference)?.is_none() {
        return Err(EngineError::new(
            EngineErrorKind::AlreadyExists,
            format!("{} exists and is not a table", table.to_sql()),
        ));
    }
    Ok(())
}
