//! Lets a column of a referenced table get a comment if the table's CHECK or default calls a macro.
//!
//! DuckDB 2.0.1 stores a referenced table without its dependencies. COMMENT ON COLUMN adds them to the
//! table's entry, but not to the graph that orders a checkpoint. The file then has the table before the
//! macro, and does not open. An ALTER of a default adds them to both.

use pagelayer_engine_protocol::types::*;

use crate::catalog::{CATALOG_FILTER, query_catalog, read_column_definitions, read_definition};
use crate::duckdb::Connection;
use crate::sql::{TokenCursor, unquote};
use crate::writer::replay::may_call_functions;

/// Changes no definition. Call it in the transaction of the comment, which needs a checkpoint anyway.
pub fn restore_macro_dependencies(connection: &Connection, table: &TableName) -> EngineResult<()> {
    let Some(path) = connection.find_table(&table.to_reference())? else {
        return Ok(());
    };
    if table.is_temporary() || !may_call_functions(connection, &[&path[0], &path[1], &path[2]])? {
        return Ok(());
    }
    let sql = format!(
        "SELECT function_name FROM system.main.duckdb_functions() WHERE NOT internal AND function_oid NOT IN (
            SELECT objid FROM system.main.duckdb_tables() JOIN system.main.duckdb_dependencies() ON refobjid = table_oid {CATALOG_FILTER})"
    );
    let other_macros = query_catalog(connection, &sql, &path)?.concat();
    let definitions = read_column_definitions(connection, &path)?;
    let cursor = TokenCursor::new(connection, &definitions)?;
    let calls_other_macro = cursor.windows(2).any(|pair| {
        pair[1].is("(")
            && (other_macros.iter().flatten())
                .any(|name| name.eq_ignore_ascii_case(&unquote(&pair[0])))
    });
    if !calls_other_macro {
        return Ok(());
    }
    let columns = read_definition(connection, &path)?.columns;
    let Some(column) = columns
        .iter()
        .min_by_key(|column| column.default_expression.is_some())
    else {
        return Ok(());
    };
    let action = (column.default_expression.as_ref())
        .map_or("DROP DEFAULT".to_owned(), |expression| {
            format!("SET DEFAULT {expression}")
        });
    let column = quote_identifier(&column.name);
    connection
        .run(&format!(
            "ALTER TABLE {} ALTER {column} {action}",
            table.to_sql()
        ))
        .map(drop)
}
