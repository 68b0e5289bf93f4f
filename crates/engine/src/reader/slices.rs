//! Attaches and detaches slices. Only a worker may open their files, and it runs no SQL of a client (I29).

use std::path::Path;

use pagelayer_engine_protocol::types::{
    EngineError, EngineErrorKind, EngineResult, quote_identifier, quote_string,
};

use crate::database::Database;
use crate::duckdb::{Connection, convert_path};

/// Every connection of the process can then read the catalog `catalog_name`.
pub fn attach_slice(connection: &Connection, catalog_name: &str, path: &Path) -> EngineResult<()> {
    let (name, path) = (
        quote_identifier(catalog_name),
        quote_string(convert_path(path)?),
    );
    connection
        .run(&format!("ATTACH {path} AS {name} (TYPE duckdb, READ_ONLY)"))
        .map(drop)
}

/// A failed read of a file ends any other engine. It leaves DuckDB valid, and a worker's files are
/// disposable slices, so there it fails only its statement.
pub fn contain_slice_error(database: &Database, mut error: EngineError) -> EngineError {
    let is_file_error = error.cause.is_none() && error.message.starts_with("IO Error: ");
    if database.reader.is_worker && error.is_fatal() && is_file_error {
        error.kind = EngineErrorKind::Invalid;
    }
    error
}

/// A statement that reads the slice keeps it until its end.
pub fn detach_slice(connection: &Connection, catalog_name: &str) -> EngineResult<()> {
    let name = quote_identifier(catalog_name);
    connection
        .run(&format!("DETACH DATABASE IF EXISTS {name}"))
        .map(drop)
}
