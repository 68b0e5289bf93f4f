//! Binds expression indexes to the types that they were created with.
//!
//! DuckDB stores an index expression by name, and binds it at its first use under the search path
//! of that connection. A checkpoint has only `main`: it fails if it cannot bind an index with
//! replayed writes, and would use another type of the same name (journal/named-types.md).

pub mod keys;

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;
use parking_lot::Mutex;

use crate::duckdb::{Connection, Instance};
use crate::writer::index_listing::list_index_types;

/// Some bound expressions keep a pointer to the connection that bound them. The process has one database.
static BINDING_CONNECTIONS: Mutex<Vec<Connection>> = Mutex::new(Vec::new());

/// Keeps `connection` open until the database is attached again.
pub fn retain_connection(connection: Connection) {
    BINDING_CONNECTIONS.lock().push(connection);
}

/// Whether the gateway runs a table restore on `connection`. No client knows the random name of the
/// hidden catalog that has its rows.
pub fn is_table_restore(connection: &Connection) -> EngineResult<bool> {
    let sql = "SELECT system.main.getvariable('pagelayer_restore_source')::VARCHAR";
    let source = connection.query_value(sql, &[])?.unwrap_or_default();
    let parts = Vec::from_iter(source.split('.'));
    let [catalog, schema, name] = parts[..] else {
        return Ok(false);
    };
    if !catalog.starts_with("table_restore_")
        || catalog.eq_ignore_ascii_case(connection.get_catalog())
    {
        return Ok(false);
    }
    let path = connection.find_table(&TableName::new(catalog, schema, name).to_reference())?;
    Ok(path.is_some_and(|path| path[0] == catalog))
}

/// Call it after the database is detached and attached again, before any other statement.
pub fn rebind_indexes(instance: &Instance) -> EngineResult<()> {
    BINDING_CONNECTIONS.lock().clear();
    bind_indexes(instance)
}

/// Call it after the first attach, before any client's statement.
pub fn bind_indexes(instance: &Instance) -> EngineResult<()> {
    let sql = "SELECT schema_name, table_name FROM system.main.duckdb_indexes()
        WHERE system.main.contains(expressions, '(')";
    for [schema, table] in BTreeSet::from_iter(instance.connect()?.query_strings(sql, &[])?) {
        // A scan with one filter binds the table's indexes. Statistics cannot remove this filter.
        let result =
            connect_to_table(instance, &schema, &table).and_then(|(connection, table_sql)| {
                let result = connection.run(&format!(
                    "SELECT 1 FROM {table_sql} WHERE system.main.hash(rowid) <> 0 LIMIT 1"
                ));
                retain_connection(connection);
                result
            });
        match result {
            Err(error) if error.is_fatal() => return Err(error),
            // The statements that use the index report the error.
            _ => {}
        }
    }
    Ok(())
}

/// A connection on which names resolve as at the creation of the table's indexes, and the table's SQL name.
pub fn connect_to_table(
    instance: &Instance,
    schema: &str,
    table: &str,
) -> EngineResult<(Connection, String)> {
    let connection = instance.connect()?;
    let catalog = quote_identifier(connection.get_catalog());
    for path in list_index_types(&connection, &[connection.get_catalog(), schema, table])? {
        // Temporary types come first on every search path.
        let [schema, name] = path.map(|part| quote_identifier(&part));
        connection.run(&format!(
            "CREATE OR REPLACE TEMPORARY TYPE {name} AS {catalog}.{schema}.{name}"
        ))?;
    }
    // An imported index can call macros, and can lack recorded dependencies.
    let schema = format!("{catalog}.{}", quote_identifier(schema));
    connection.run(&format!("USE {schema}"))?;
    Ok((connection, format!("{schema}.{}", quote_identifier(table))))
}
