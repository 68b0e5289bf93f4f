//! Begins and ends a connection's transaction, with an exact outcome.
//!
//! DuckDB runs BEGIN, COMMIT and ROLLBACK as queries, which can run out of memory before or after
//! they take effect. Callers repeat a write whose commit has failed, so an error that is not fatal
//! must prove that the transaction is rolled back.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;

use super::macro_dependencies::restore_macro_dependencies;
use crate::catalog::query_number;
use crate::database::memory_limit::{MemoryLimit, ReserveKind};
use crate::duckdb::Connection;
use crate::executor::StatementExecutor;
use crate::guard::check_index_after_update;
use crate::memory::memory_ceiling::{Activity, run_activity, run_write};
use crate::sql::TokenCursor;
use crate::statement_cache::count_finished_changes;
use crate::writer::view_comments::{CommentedColumns, list_commented_columns};

/// Up to this many rows in all, a connection's indexed temporary tables have the limit of stored tables.
const MAX_SMALL_INDEX_ROWS: u64 = 10_000;

/// What the open transaction has written.
#[derive(Default)]
pub struct TransactionWrites {
    tables: BTreeSet<TableName>,
    has_unknown_tables: bool,
    pub row_count: u64,
    /// The commit's checkpoint stores the columns of their views.
    altered_tables: Vec<TableName>,
    /// The tables that it may have updated in place.
    updated_tables: BTreeSet<TableName>,
    commented_columns: CommentedColumns,
    /// [`count_finished_changes`] from before its snapshot.
    initial_change_count: u64,
    /// The tables in which it may have deleted rows.
    modified_tables: BTreeSet<TableName>,
    /// It may have replaced a key, and then made a definition whose conflict only COMMIT finds.
    has_late_conflict: bool,
}

impl TransactionWrites {
    /// Call it after each statement that has succeeded in the transaction.
    pub fn record_statement(&mut self, analysis: &StatementAnalysis) {
        if analysis.kind == StatementKind::Modify {
            (self.modified_tables).extend(analysis.written_tables.iter().cloned());
        }
        if analysis.updates_in_place {
            (self.updated_tables).extend(analysis.written_tables.iter().cloned());
        }
        let defines_only_tables =
            analysis.kind == StatementKind::Definition && analysis.defined_objects.is_empty();
        if defines_only_tables && analysis.needs_checkpoint && analysis.writes_database {
            (self.altered_tables).extend(analysis.written_tables.iter().cloned());
        }
    }
}

/// Whether one of `tables` has a key or an index.
fn has_index<'a>(
    connection: &Connection,
    tables: impl IntoIterator<Item = &'a TableName>,
) -> EngineResult<bool> {
    let sql = "SELECT database_name, schema_name, table_name FROM system.main.duckdb_tables() WHERE index_count > 0";
    let paths = connection.query_strings(sql, &[])?;
    let indexed_tables = BTreeSet::from_iter(
        (paths.iter()).map(|[catalog, schema, name]| TableName::new(catalog, schema, name)),
    );
    Ok((tables.into_iter()).any(|table| indexed_tables.contains(table)))
}

/// DuckDB reports only the total size of all indexes, so this counts rows, also uncommitted ones.
fn has_large_temporary_indexes(connection: &Connection) -> EngineResult<bool> {
    let sql = "SELECT schema_name, table_name FROM system.main.duckdb_tables() WHERE temporary AND index_count > 0";
    let mut row_count = 0;
    for [schema, name] in connection.query_strings(sql, &[])? {
        let table = TableName::new("temp", &schema, &name).to_sql();
        row_count += query_number(
            connection,
            &format!("SELECT system.main.count(*) FROM {table}"),
        )?;
    }
    Ok(row_count > MAX_SMALL_INDEX_ROWS)
}

impl StatementExecutor {
    fn get_memory_limit(&self) -> Option<&'static MemoryLimit> {
        (self.database.writer.as_ref()).map(|writer| &writer.memory_limit)
    }

    /// Call it before a statement changes rows of `tables`, or of others if `has_unknown_tables`.
    pub fn admit_write(&self, tables: &[TableName], has_unknown_tables: bool) -> EngineResult<()> {
        let mut writes = self.writes.borrow_mut();
        writes.tables.extend(tables.iter().cloned());
        writes.has_unknown_tables |= has_unknown_tables;
        self.admit_temporary_write(tables)?;
        self.get_memory_limit().map_or(Ok(()), |limit| {
            limit.admit_write(|| Ok(has_unknown_tables || has_index(&self.connection, tables)?))
        })
    }

    /// Call it before a definition. The commit checks the size of a temporary index that it builds.
    pub fn admit_definition(&self, sql: &str, analysis: &StatementAnalysis) -> EngineResult<()> {
        let (tables, mut writes) = (&analysis.written_tables, self.writes.borrow_mut());
        let cursor = TokenCursor::new(&self.connection, sql)?;
        let defines = |expected| {
            (analysis.defined_objects.iter()).any(|(object_type, _)| *object_type == expected)
        };
        if defines(ObjectType::Index)
            && tables
                .iter()
                .any(|table| writes.updated_tables.contains(table))
        {
            check_index_after_update(&self.connection, sql)?;
        }
        // The other side of any other such conflict needs a checkpoint, which waits for this transaction.
        let may_conflict_late = (defines(ObjectType::Schema) && cursor.is_at(0, &["drop"]))
            || (defines(ObjectType::Trigger)
                && cursor.is_at(0, &["create"])
                && cursor.is_at(cursor.find_object_type(), &["trigger"]));
        if may_conflict_late && !writes.modified_tables.is_empty() {
            writes.has_late_conflict |= has_index(&self.connection, &writes.modified_tables)?;
        }
        if self.is_in_transaction && cursor.is_at(0, &["comment", "on", "column"]) {
            (tables.iter())
                .try_for_each(|table| restore_macro_dependencies(&self.connection, table))?;
        }
        if tables.iter().any(TableName::is_temporary) && !cursor.is_any_at(0, &["drop", "comment"])
        {
            (writes.tables).extend(tables.iter().filter(|table| table.is_temporary()).cloned());
        }
        Ok(())
    }

    /// Call it after a statement that may have commented on a view's column, or renamed a view.
    pub fn record_view_comments(&self) -> EngineResult<()> {
        let Some(writer) = &self.database.writer else {
            return Ok(());
        };
        let columns = list_commented_columns(&self.connection)?;
        match self.is_in_transaction {
            true => self.writes.borrow_mut().commented_columns.extend(columns),
            false => writer.view_comments.record_columns(columns),
        }
        Ok(())
    }

    fn admit_temporary_write<'a>(
        &self,
        tables: impl IntoIterator<Item = &'a TableName>,
    ) -> EngineResult<()> {
        let tables = Vec::from_iter(tables.into_iter().filter(|table| table.is_temporary()));
        match self.get_memory_limit().filter(|_| !tables.is_empty()) {
            Some(limit) => limit.admit_temporary_write(|| {
                Ok(has_index(&self.connection, tables)?
                    && has_large_temporary_indexes(&self.connection)?)
            }),
            None => Ok(()),
        }
    }

    /// Runs several statements in the open transaction, or in a new one.
    pub fn run_atomically<T>(&self, work: impl FnOnce() -> EngineResult<T>) -> EngineResult<T> {
        if self.is_in_transaction {
            return work();
        }
        self.begin()?;
        match work() {
            Ok(value) => self.commit().map(|()| value),
            Err(error) => self.rollback().and(Err(error)),
        }
    }

    pub fn begin(&self) -> EngineResult<()> {
        if !self.is_in_transaction {
            self.writes.borrow_mut().initial_change_count = count_finished_changes();
        }
        match self.connection.run("BEGIN") {
            Err(error) if !error.is_fatal() && !self.is_in_transaction => {
                self.rollback().and(Err(error))
            }
            result => result.map(drop),
        }
    }

    /// After an error that is not fatal, the transaction has not changed the database.
    pub fn commit(&self) -> EngineResult<()> {
        let writes = self.writes.take();
        let prepare = || {
            if self.has_failed {
                // COMMIT of an aborted transaction would roll it back and report success.
                self.connection.run("SELECT 1")?;
            }
            // DuckDB invalidates the database if it must revert the commit of a replaced key.
            if writes.has_late_conflict && writes.initial_change_count != count_finished_changes() {
                return Err(EngineError::new(
                    EngineErrorKind::Conflict,
                    "the catalog has changed since this transaction began, so its DROP SCHEMA or CREATE TRIGGER may conflict: retry it, or run that statement before the transaction changes a table with a key or an index",
                ));
            }
            let Some(limit) = self.get_memory_limit() else {
                return Ok(None);
            };
            self.admit_temporary_write(&writes.tables)?;
            limit.reserve_for_commit(writes.row_count, || {
                Ok(writes.has_unknown_tables || has_index(&self.connection, &writes.tables)?)
            })
        };
        let _reserve = match run_activity(Activity::Exempt, prepare) {
            Ok(reserve) => reserve,
            Err(error) if error.is_fatal() => return Err(error),
            Err(error) => return self.rollback().and(Err(error)),
        };
        match run_write(|| self.run_uninterrupted("COMMIT")) {
            Ok(()) => Ok(()),
            Err(error) if error.is_fatal() => Err(error),
            Err(error) => self.resolve_commit(error),
        }?;
        (self.database.guard).record_altered_tables(writes.altered_tables);
        if let Some(writer) = self
            .database
            .writer
            .as_ref()
            .filter(|_| !writes.commented_columns.is_empty())
        {
            writer
                .view_comments
                .record_columns(writes.commented_columns);
        }
        Ok(())
    }

    /// Returns the outcome of a COMMIT that has returned `error`.
    fn resolve_commit(&self, error: EngineError) -> EngineResult<()> {
        let Some(limit) = self.get_memory_limit() else {
            return self.rollback().and(Err(error));
        };
        if error.has_cause(ErrorCause::FailedCommit) || error.has_cause(ErrorCause::NoTransaction) {
            return Err(error);
        }
        // Only the first ROLLBACK shows whether the transaction was still open.
        let _reserve = limit.reserve(ReserveKind::ControlStatement);
        match self.run_rollback() {
            Ok(()) => Err(error),
            // COMMIT has ended the transaction without "Failed to commit", so it has committed, and
            // could not allocate its result.
            Err(rollback_error)
                if rollback_error.has_cause(ErrorCause::NoTransaction)
                    && error.has_cause(ErrorCause::MemoryLimit) =>
            {
                Ok(())
            }
            Err(rollback_error) => Err(EngineError {
                kind: EngineErrorKind::Fatal,
                cause: error.cause,
                message: format!(
                    "the outcome of COMMIT is unknown: {error}; ROLLBACK then returned: {rollback_error}"
                ),
            }),
        }
    }

    /// A writer's connection has no transaction afterwards, unless the error is fatal.
    pub fn rollback(&self) -> EngineResult<()> {
        let writes = self.writes.take();
        // Undoing changes loads their undo data, and a failure of that invalidates the database.
        let _reserve = (self.get_memory_limit())
            .filter(|_| writes.has_unknown_tables || !writes.tables.is_empty())
            .map(|limit| limit.reserve(ReserveKind::Headroom));
        let end_transaction = || match self.run_rollback() {
            Err(error) if error.has_cause(ErrorCause::NoTransaction) => Ok(()),
            result => result,
        };
        match (end_transaction(), self.get_memory_limit()) {
            (Err(error), Some(limit)) if !error.is_fatal() => {
                let _reserve = limit.reserve(ReserveKind::ControlStatement);
                end_transaction().map_err(|error| EngineError {
                    kind: EngineErrorKind::Fatal,
                    ..error
                })
            }
            (result, _) => result,
        }
    }

    fn run_rollback(&self) -> EngineResult<()> {
        run_activity(Activity::Exempt, || self.run_uninterrupted("ROLLBACK"))
    }

    fn run_uninterrupted(&self, sql: &str) -> EngineResult<()> {
        (self.calls).run_uninterrupted(|| self.connection.run(sql).map(drop))
    }
}
