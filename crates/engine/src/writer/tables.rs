//! Describes, creates and fills tables.

use arrow::datatypes::{Schema, SchemaRef};
use pagelayer_engine_protocol::columns::create_duplicate_error;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::search_path::{
    format_dependency_schemas_query, format_search_path_setting,
};
use pagelayer_engine_protocol::types::*;

use crate::cast::Caster;
use crate::catalog::{
    CATALOG_FILTER, create_table_name, query_catalog, read_definition, resolve_new_table,
    resolve_view,
};
use crate::duckdb::map_extensions::{find_field, has_map, restore_map_extensions};
use crate::duckdb::{Connection, Input};
use crate::writer::append_types::get_max_row_bytes;
use crate::writer::partition::{self, find_partitioned_table};
use crate::writer::replay::{inserts_need_checkpoint, may_call_functions};
use crate::writer::stored_types::check_stored_fields;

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
            // Otherwise a caller would take the name for that of the stored table which the view shadows.
            if table.catalog.is_none()
                && resolve_view(connection, table)?.is_some_and(|view| view.is_temporary())
            {
                return Err(EngineError::invalid(format!(
                    "{} is a temporary view, not a table",
                    table.to_sql()
                )));
            }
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

/// The SET statement under which the expressions of `table` bind. `None` if it has none.
pub fn find_search_path_setting(
    connection: &Connection,
    table: &TableName,
) -> EngineResult<Option<String>> {
    let Some((_, path)) = find_table(connection, &table.to_reference())? else {
        return Ok(None);
    };
    if !may_call_functions(connection, &[&path[0], &path[1], &path[2]])? {
        return Ok(None);
    }
    let sql = format_dependency_schemas_query(CATALOG_FILTER);
    let rows = query_catalog(connection, &sql, &path)?;
    let schemas = Vec::from_iter(rows.into_iter().flatten().flatten());
    Ok(Some(format_search_path_setting(
        &path[0], &schemas, &path[1],
    )))
}

pub fn describe_table(
    connection: &Connection,
    caster: &Caster,
    table: &TableReference,
) -> EngineResult<Option<(TableDefinition, SchemaRef)>> {
    describe_table_with(connection, caster, table, |_| Ok(None))
}

/// The catalog is scanned only if `read_plain_table` has no result for the base table's path.
pub fn describe_table_with(
    connection: &Connection,
    caster: &Caster,
    table: &TableReference,
    read_plain_table: impl FnOnce(&[String]) -> EngineResult<Option<TableDefinition>>,
) -> EngineResult<Option<(TableDefinition, SchemaRef)>> {
    let Some((name, path)) = find_table(connection, table)? else {
        return Ok(None);
    };
    let definition = match read_plain_table(&path)? {
        Some(definition) => definition,
        None => read_definition(connection, &path)?,
    };
    let mut definition = TableDefinition { name, ..definition };
    if definition.columns.is_empty() {
        return Ok(None);
    }
    definition.has_non_constant_defaults = !definition
        .columns
        .iter()
        .all(|column| caster.has_constant_default(column));
    // Neither the append path nor a staged load checks for the record.
    definition.has_indexes |= crate::writer::index_records::find_record(
        connection,
        std::slice::from_ref(&definition.name),
    )?
    .is_some();
    definition.inserts_need_checkpoint = (definition.has_keys || definition.has_indexes)
        && inserts_need_checkpoint(connection, &[&path[0], &path[1], &path[2]])?;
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
    let is_kept = mode == CreateMode::CreateIfMissing && find_table(connection, table)?.is_some();
    if !name.is_temporary() && !is_kept {
        check_stored_fields(connection, &schema)?;
    }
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
    let sql = format!(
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
    );
    crate::writer::index_records::run_definition(connection, &[name], || {
        connection.run(&sql).map(drop)
    })?;
    if find_table(connection, &reference)?.is_none() {
        return Err(EngineError::new(
            EngineErrorKind::AlreadyExists,
            format!("{} exists and is not a table", table.to_sql()),
        ));
    }
    Ok(())
}
