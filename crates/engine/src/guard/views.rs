//! Refreshes the column lists of views after a recovery.
//!
//! DuckDB updates a view's columns whenever a query binds it, and does not log that. Without this
//! the catalog would list a dropped column and its comment again after a failover.

use pagelayer_engine_protocol::types::*;

use super::Guard;
use super::builtins::SEQUENCE_FUNCTIONS;
use crate::duckdb::{Connection, Instance};
use crate::sql::TokenCursor;

impl Guard {
    /// Call it before the catalog is read or checkpointed. A failover does not wait for it.
    pub fn bind_views_once(&self, instance: &Instance) -> EngineResult<()> {
        let mut has_bound_views = self.has_bound_views.lock();
        if *has_bound_views {
            return Ok(());
        }
        let connection = instance.connect()?;
        connection.deny_file_references()?;
        let sql = "SELECT database_name, schema_name, view_name FROM system.main.duckdb_views() WHERE NOT internal";
        for path in connection.query_strings::<3>(sql, &[])? {
            let sql = format!(
                "FROM {}",
                path.map(|part| quote_identifier(&part)).join(".")
            );
            // A view that cannot be bound keeps its columns.
            match self.bind_query(&connection, &sql) {
                Err(error) if error.is_fatal() => return Err(error),
                _ => {}
            }
        }
        *has_bound_views = true;
        Ok(())
    }

    /// Skips a query whose binding could read a file or advance a sequence.
    fn bind_query(&self, connection: &Connection, sql: &str) -> EngineResult<()> {
        let cursor = TokenCursor::new(connection, sql)?;
        let reached = self.expand(connection, &self.scanner.scan(connection, &cursor)?)?;
        reached.check_is_allowed()?;
        if !reached.calls_any(SEQUENCE_FUNCTIONS) {
            connection.bind(&connection.parse_one(sql)?)?;
        }
        Ok(())
    }
}
