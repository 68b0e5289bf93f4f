//! Refreshes the column lists of views after a recovery, and before the checkpoint of an `ALTER TABLE`.
//!
//! DuckDB updates a view's columns whenever a query binds it, and does not log that. Without this
//! the catalog would list a dropped column and its comment again after a failover, or in a snapshot.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use pagelayer_engine_protocol::types::*;

use super::Guard;
use super::builtins::{GENERATING_FUNCTIONS, SEQUENCE_FUNCTIONS};
use super::references::{Reference, References, normalize_name};
use crate::duckdb::{Connection, Instance};
use crate::memory::data_limit::raise_data_limit;
use crate::sql::TokenCursor;
use crate::writer::view_comments::{COMMENTS_SQL, stores_comments_by_position};

/// Binding evaluates the arguments of table functions and expands nested views, so it has no bound.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

impl Guard {
    /// Makes the next [`Self::bind_views_once`] bind the views of `tables`. Call it after their commit.
    pub fn record_altered_tables(&self, tables: Vec<TableName>) {
        self.altered_tables.lock().extend(tables);
    }

    /// Call it before the catalog is read or checkpointed. A failover does not wait for it. Once
    /// `should_stop` is true, it leaves the remaining views of a recovery to the next call. The views of
    /// altered tables share one `BIND_TIMEOUT`, and the remaining ones keep their columns.
    #[expect(clippy::disallowed_methods, reason = "the engine is not simulated")]
    pub fn bind_views_once(
        &self,
        instance: &Instance,
        should_stop: impl Fn() -> bool,
    ) -> EngineResult<()> {
        let mut slot = loop {
            match self.unbound_views.try_lock_for(LOCK_TIMEOUT) {
                Some(slot) => break slot,
                None if should_stop() => return Ok(()),
                None => {}
            }
        };
        let altered_tables = std::mem::take(&mut *self.altered_tables.lock());
        if altered_tables.is_empty() && slot.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        let connection = instance.connect()?;
        connection.deny_file_references()?;
        let views = match &mut *slot {
            Some(views) => views,
            None => slot.insert(list_views(&connection)?),
        };
        if !altered_tables.is_empty() {
            match self.list_dependent_views(&connection, &altered_tables) {
                Ok(dependent_views) => {
                    views.retain(|path| !dependent_views.contains(path));
                    let deadline = Instant::now() + BIND_TIMEOUT;
                    (dependent_views.into_iter())
                        .take_while(|_| Instant::now() < deadline)
                        .try_for_each(|path| self.bind_view(&connection, path))?;
                }
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => crate::print_error(&format!(
                    "cannot list the views of an altered table, so they keep their columns: {error}"
                )),
            }
        }
        while let Some(path) = views.pop_if(|_| !should_stop()) {
            self.bind_view(&connection, path)?;
        }
        Ok(())
    }

    /// A view that cannot be bound in time keeps its columns.
    fn bind_view(&self, connection: &Connection, path: [String; 3]) -> EngineResult<()> {
        let name = path.map(|part| quote_identifier(&part)).join(".");
        match self.bind_query(connection, &format!("FROM {name}")) {
            Err(error) if error.is_fatal() => Err(error),
            _ => Ok(()),
        }
    }

    /// The views that may read one of `tables`, directly or through other views and macros. Omits each
    /// that may read a view which [`list_views`] omits, because its binding would bind that view too.
    fn list_dependent_views(
        &self,
        connection: &Connection,
        tables: &[TableName],
    ) -> EngineResult<Vec<[String; 3]>> {
        let create_reference = |name: &str| Reference::Name(normalize_name(name));
        let commented_views = match stores_comments_by_position(connection)? {
            true => connection.query_strings(COMMENTS_SQL, &[])?,
            false => Vec::new(),
        };
        let mut dependent_views = Vec::new();
        for path in list_views(connection)? {
            let [_, schema, view] = &path;
            let references = [
                create_reference(view),
                Reference::Schema(normalize_name(schema)),
            ];
            let reached = self.expand_shared(connection, &References(references.into()))?;
            let may_read = |name: &str| {
                reached.has(&create_reference(name)) || reached.has(&Reference::ComputedTable)
            };
            if tables.iter().any(|table| may_read(&table.name))
                && !(commented_views.iter()).any(|[_, name, _, _]| may_read(name))
            {
                dependent_views.push(path);
            }
        }
        Ok(dependent_views)
    }

    /// Skips a query whose binding could read a file, advance a sequence, or ignore the interrupt.
    fn bind_query(&self, connection: &Connection, sql: &str) -> EngineResult<()> {
        let cursor = TokenCursor::new(connection, sql)?;
        let reached = self.expand(connection, &self.scanner.scan(connection, &cursor)?)?;
        reached.check_is_allowed()?;
        if reached.calls_any(SEQUENCE_FUNCTIONS) || reached.calls_any(GENERATING_FUNCTIONS) {
            return Ok(());
        }
        let (statement, handle) = (
            connection.parse_one(sql)?,
            connection.get_interrupt_handle(),
        );
        std::thread::scope(|scope| {
            let (_sender, receiver) = mpsc::channel::<()>();
            let interrupt_at_timeout = move || {
                while receiver.recv_timeout(BIND_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
                    handle.interrupt();
                }
            };
            raise_data_limit();
            (std::thread::Builder::new().spawn_scoped(scope, interrupt_at_timeout))
                .map_err(|error| EngineError::new(EngineErrorKind::ResourceExhausted, error))?;
            connection.bind(&statement).map(drop)
        })
    }
}

/// Before storage version 1.5, a checkpoint fails if a view has lost a column with a comment. So that
/// such a database does not halt, this omits its views with column comments (journal/dbt-threads.md).
fn list_views(connection: &Connection) -> EngineResult<Vec<[String; 3]>> {
    let filter = match stores_comments_by_position(connection)? {
        true => {
            "AND view_oid NOT IN (SELECT table_oid FROM system.main.duckdb_columns() WHERE comment IS NOT NULL)"
        }
        false => "",
    };
    let sql = format!(
        "SELECT database_name, schema_name, view_name FROM system.main.duckdb_views() WHERE NOT internal {filter}"
    );
    connection.query_strings(&sql, &[])
}
