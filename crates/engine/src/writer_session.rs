//! Handles a gateway's requests on one connection.

use std::sync::Arc;

use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::messages::{Reply, Request};
use pagelayer_engine_protocol::types::*;

use crate::catalog;
use crate::database::spill_limit::SpillSuspension;
use crate::database::{Database, WriterState};
use crate::duckdb::StatementType::*;
use crate::executor::{MAX_SHORT_INSERT_BYTES, StatementExecutor};
use crate::guard::{check_spelling, check_table_is_writable, get_control_kind};
use crate::interrupt::CallState;
use crate::memory::memory_ceiling::run_planning;
use crate::output::Output;
use crate::sql::TokenCursor;
use crate::statement_cache::get_catalog_version;
use crate::writer::index_records::check_unique_indexes;
use crate::writer::indexes::{is_table_restore, retain_connection};
use crate::writer::new_views::NewViews;
use crate::writer::partition;
use crate::writer::reopen::DatabaseUse;
use crate::writer::staging;
use crate::writer::tables;
use crate::writer::uncommitted_rows;

const MAX_LOOKUP_RETRY_COUNT: usize = 8;

pub struct Session {
    executor: StatementExecutor,
    database: &'static Database,
    /// Whether it may have created an index that keeps a pointer to its connection.
    is_table_restore: bool,
    /// Follows `executor`, so that it outlives the running statement.
    spill_suspension: Option<SpillSuspension<'static>>,
    /// The last field, so that it outlives the connection's transaction.
    database_use: Option<DatabaseUse<'static>>,
}

impl Drop for Session {
    fn drop(&mut self) {
        if !self.is_table_restore {
            return;
        }
        self.executor.discard_result();
        // Closing the connection ends an open transaction, and its indexes with it.
        if self.executor.is_in_transaction {
            return;
        }
        let _database_use = (self.database_use.take())
            .or_else(|| Some(self.database.writer.as_ref()?.reopener.start_use()));
        if let Ok(replacement) = self.database.instance.connect() {
            retain_connection(std::mem::replace(
                &mut self.executor.connection,
                replacement,
            ));
        }
    }
}

impl Session {
    pub fn new(database: &'static Database, calls: Arc<CallState>) -> EngineResult<Self> {
        let _database_use = (database.writer.as_ref()).map(|writer| writer.reopener.start_use());
        Ok(Self {
            executor: StatementExecutor::new(database, calls)?,
            database,
            is_table_restore: false,
            spill_suspension: None,
            database_use: None,
        })
    }

    pub fn handle(
        &mut self,
        request: Request,
        rows: Option<Rows>,
    ) -> EngineResult<(Reply, Vec<Rows>)> {
        let writer = self.database.writer.as_ref();
        if self.database_use.is_none()
            && !matches!(request, Request::CastBatch(..) | Request::Checkpoint(_))
        {
            self.database_use = writer.map(|writer| writer.reopener.start_use());
        }
        let only_counts = matches!(
            request,
            Request::Staging(StagingCommand::CountRows { .. })
                | Request::CountUncommittedRows(_)
                | Request::FindNextUncommittedRowId(_)
        );
        let is_begin = matches!(request, Request::Begin);
        let may_load_index = matches!(
            request,
            Request::Execute(_) | Request::Append(_) | Request::Staging(_)
        );
        self.executor.refresh_cache();
        let _change = match request {
            Request::Commit | Request::Rollback => {
                self.executor.is_in_transaction = false;
                self.executor.new_views = NewViews::default();
                self.executor.cache.end_transaction()
            }
            Request::Split(_)
            | Request::ListSequenceArguments(_)
            | Request::Analyze(_)
            | Request::FetchBatch
            | Request::Begin
            | Request::DescribeTable(_)
            | Request::ResolveTable(_)
            | Request::CheckUniqueIndexes(_)
            | Request::Append(_)
            | Request::RewriteLastRows(..)
            | Request::CountUncommittedRows(_)
            | Request::FindNextUncommittedRowId(_)
            | Request::DeleteUncommittedRows(..)
            | Request::CastBatch(..)
            | Request::ListTables
            | Request::CheckFile
            | Request::SuspendSpilling
            | Request::ResumeSpilling
            | Request::Checkpoint(_) => None,
            // Their statements decide.
            Request::Execute(_) | Request::ExecuteTrusted(_) => None,
            _ => self
                .executor
                .cache
                .start_change(self.executor.is_in_transaction),
        };
        let _call = writer
            .filter(|_| !matches!(request, Request::Checkpoint(_) | Request::CastBatch(..)))
            .map(|writer| writer.checkpoint_threads.start_call());
        let mut result = self.dispatch_with_retries(request, rows);
        if let (Err(error), Some(writer)) = (&mut result, writer) {
            writer.reopener.record_error(error);
        }
        if is_begin && result.is_ok() {
            self.executor.is_in_transaction = true;
            self.executor.cache.confirm_snapshot();
        }
        self.executor.has_failed = result.is_err() || (self.executor.has_failed && !is_begin);
        if let (Ok((Reply::RowCount(row_count), _)), false, Some(writer)) =
            (&result, only_counts, writer)
        {
            writer.reopener.record_written_rows(*row_count);
            if self.executor.is_in_transaction {
                self.executor.writes.get_mut().row_count += row_count;
            }
        }
        let is_out_of_memory =
            (result.as_ref()).is_err_and(|error| error.kind == EngineErrorKind::ResourceExhausted);
        if let Some(writer) = writer.filter(|_| may_load_index || is_out_of_memory) {
            writer.memory_limit.update(is_out_of_memory);
        }
        if !self.executor.is_in_transaction && !self.executor.has_running_query() {
            self.database_use = None;
        }
        result
    }

    /// Outside a transaction, each query of a lookup has its own snapshot. A change of a table's
    /// partitions between two of them makes a valid name look invalid.
    fn dispatch_with_retries(
        &mut self,
        request: Request,
        rows: Option<Rows>,
    ) -> EngineResult<(Reply, Vec<Rows>)> {
        for _ in 0..MAX_LOOKUP_RETRY_COUNT {
            let lookup = match &request {
                _ if self.executor.is_in_transaction => break,
                Request::Analyze(sql) => Request::Analyze(sql.clone()),
                Request::DescribeTable(table) => Request::DescribeTable(table.clone()),
                _ => break,
            };
            let version = get_catalog_version();
            let result = self.dispatch(lookup, None);
            let may_be_stale = match &result {
                Ok((reply, _)) => matches!(reply, Reply::Table(None)),
                Err(error) => matches!(
                    error.kind,
                    EngineErrorKind::Invalid | EngineErrorKind::NotFound
                ),
            };
            if !may_be_stale || (version.is_some() && version == get_catalog_version()) {
                return result;
            }
            self.executor.refresh_cache();
        }
        self.dispatch(request, rows)
    }

    fn dispatch(
        &mut self,
        request: Request,
        rows: Option<Rows>,
    ) -> EngineResult<(Reply, Vec<Rows>)> {
        if !matches!(request, Request::FetchBatch) {
            self.executor.discard_result();
        }
        if matches!(request, Request::Commit | Request::Rollback) {
            self.spill_suspension = None;
        }
        // These precede each client's statement. BEGIN does too, so that no rollback restores a type.
        if matches!(
            request,
            Request::Begin | Request::Analyze(_) | Request::Execute(_)
        ) {
            self.executor.drop_pivot_types()?;
            (self.executor.variable_charge).remove_previous_copy(&self.executor.connection)?;
        }
        let connection = &self.executor.connection;
        let require_rows = |rows: Option<Rows>| {
            rows.ok_or_else(|| EngineError::invalid("the request has no rows"))
        };
        let get_batch = |rows: Option<Rows>| rows.and_then(|mut rows| rows.batches.pop());
        let mut streams = Vec::new();
        let reply = match request {
            Request::Initialize(_)
            | Request::Open(_)
            | Request::OpenWorker { .. }
            | Request::Ping
            | Request::RaiseMemoryLimit
            | Request::ReadFile(_)
            | Request::Reader(_) => {
                return Err(EngineError::fatal(
                    "the request does not belong to a session",
                ));
            }
            Request::Split(sql) => Reply::Statements(run_planning(|| self.split_script(&sql))?),
            Request::ListSequenceArguments(sql) => {
                let guard = self.executor.get_guard();
                Reply::SequenceArguments(run_planning(|| {
                    guard.list_sequence_arguments(connection, &sql)
                })?)
            }
            Request::Analyze(sql) => {
                let analysis;
                (analysis, streams) = self.executor.analyze_sql(&sql)?;
                Reply::Analysis(analysis)
            }
            Request::Execute(sql) => {
                let (changed_row_count, schema) =
                    self.executor.execute_sql(&sql, get_batch(rows))?;
                if sql.starts_with(RESTORE_SOURCE_SETTING) {
                    self.is_table_restore |= is_table_restore(&self.executor.connection)?;
                }
                streams.extend(schema.map(Rows::empty));
                Reply::RowCount(changed_row_count)
            }
            Request::FetchBatch => {
                streams.extend(self.executor.fetch_batch()?.map(Rows::from));
                Reply::Done
            }
            Request::ExecuteTrusted(sql) => {
                let parameters = get_batch(rows);
                for statement in connection.parse(&sql)? {
                    let keeps_catalog = matches!(
                        statement.get_type()?,
                        DUCKDB_V2_STATEMENT_TYPE_SELECT
                            | DUCKDB_V2_STATEMENT_TYPE_INSERT
                            | DUCKDB_V2_STATEMENT_TYPE_UPDATE
                            | DUCKDB_V2_STATEMENT_TYPE_DELETE
                    );
                    let _change = (!keeps_catalog).then(|| {
                        self.executor
                            .cache
                            .start_change(self.executor.is_in_transaction)
                    });
                    let mut output = Output::new(
                        &self.database.instance,
                        connection,
                        &self.executor.calls,
                        None,
                    );
                    for parameters in
                        connection.convert_parameters(&statement, parameters.clone())?
                    {
                        output.run(&statement, &parameters)?;
                    }
                    streams = Vec::from_iter(output.rows);
                }
                // The gateway has restored the variables of a failed script.
                if sql.starts_with("RESET VARIABLE") {
                    self.executor.variable_charge.update(connection)?;
                }
                Reply::Done
            }
            Request::SuspendSpilling => {
                let database = self.database;
                self.spill_suspension = None;
                self.spill_suspension =
                    (database.spill_limit).suspend(&database.instance, &self.executor.calls)?;
                let suspension = self.spill_suspension.as_ref();
                Reply::SpillGeneration(suspension.map(|suspension| suspension.generation))
            }
            Request::ResumeSpilling => Reply::SpillingResumed {
                has_failed_call: (self.spill_suspension.take())
                    .is_some_and(|suspension| suspension.has_failed_call()),
            },
            Request::StoreQuery(table_sql, query) => {
                (self.executor.store_query(&table_sql, &query)).map(|()| Reply::Done)?
            }
            Request::Begin => self.executor.begin().map(|()| Reply::Done)?,
            Request::Commit => self.executor.commit().map(|()| Reply::Done)?,
            Request::Rollback => self.executor.rollback().map(|()| Reply::Done)?,
            Request::DescribeTable(table) => self.describe_table(&table, &mut streams)?,
            Request::ResolveTable(table) => Reply::Name(tables::resolve_table(connection, &table)?),
            Request::CheckUniqueIndexes(table) => {
                check_unique_indexes(connection, &[table]).map(|()| Reply::Done)?
            }
            Request::Append(table) => {
                (self.executor).admit_write(std::slice::from_ref(&table), false)?;
                Reply::RowCount(self.append_rows(&table, require_rows(rows)?)?)
            }
            Request::RewriteLastRows(table, row_count) => {
                Reply::RowCount(self.executor.run_atomically(|| {
                    self.database
                        .get_writer()?
                        .vacuum
                        .rewrite_last_rows(connection, &table, row_count)
                })?)
            }
            Request::CountUncommittedRows(table) => Reply::RowCount(
                crate::writer::replay::count_uncommitted_rows(connection, &table)?,
            ),
            Request::FindNextUncommittedRowId(table) => {
                Reply::RowCount(uncommitted_rows::find_next_row_id(connection, &table)?)
            }
            Request::DeleteUncommittedRows(table, row_ids) => {
                Reply::RowCount(uncommitted_rows::delete_rows(connection, &table, row_ids)?)
            }
            Request::CreateTable(table, mode) => {
                let schema = require_rows(rows)?.schema;
                check_table_is_writable(&catalog::resolve_new_table(connection, &table)?)?;
                self.executor
                    .run_atomically(|| tables::create_table(connection, &table, schema, mode))?;
                Reply::Done
            }
            Request::CastBatch(table, settings) => {
                for batch in require_rows(rows)?.batches {
                    let batch =
                        self.executor
                            .caster
                            .cast_for_log(&table, settings.as_ref(), batch)?;
                    streams.push(batch.into());
                }
                Reply::Done
            }
            Request::RollPartitions => {
                // One table's failure must not keep the others from rolling.
                let results =
                    Vec::from_iter(partition::list_full_tables(connection)?.into_iter().map(
                        |table| {
                            self.run_maintenance(&table.get_name(), || {
                                partition::roll_table(connection, table)
                            })
                        },
                    ));
                Reply::RowCount(results.into_iter().collect::<EngineResult<Vec<_>>>()?.len() as u64)
            }
            Request::CompactPartitions {
                table,
                max_partition_count,
                row_count,
            } => self
                .run_maintenance(&table, || {
                    partition::compact_partitions(
                        connection,
                        &table,
                        max_partition_count,
                        row_count,
                    )
                })?
                .map_or(Reply::Done, Reply::RowCount),
            Request::ListTables => Reply::Tables(partition::summarize_tables(connection)?),
            Request::Staging(command) => self
                .executor
                .run_atomically(|| {
                    let schema = rows.map(|rows| rows.schema);
                    staging::run_command(connection, &self.executor.caster, &command, schema)
                })?
                .map_or(Reply::Done, Reply::RowCount),
            Request::Checkpoint(vacuum_mode) => self.checkpoint(vacuum_mode)?,
            Request::CheckFile => self
                .database
                .get_writer()?
                .file_check
                .run()
                .map(|()| Reply::Done)?,
        };
        Ok((reply, streams))
    }

    /// Runs `work` in its own transaction, under the search path that the expressions of `table` need.
    fn run_maintenance<T>(
        &self,
        table: &TableName,
        work: impl FnOnce() -> EngineResult<T>,
    ) -> EngineResult<T> {
        let connection = &self.executor.connection;
        let Some(setting) = tables::find_search_path_setting(connection, table)? else {
            return self.executor.run_atomically(work);
        };
        connection.run(&setting)?;
        let result = self.executor.run_atomically(work);
        // The connection returns to a pool, where a client's names would resolve to other tables.
        (connection.run("RESET search_path")).map_err(EngineError::fatal)?;
        result
    }

    fn checkpoint(&self, vacuum_mode: VacuumMode) -> EngineResult<Reply> {
        let WriterState {
            reopener,
            memory_limit,
            ..
        } = self.database.get_writer()?;
        let _reserve = memory_limit.reserve_for_checkpoint();
        match (self.database).run_checkpoint(&self.executor.connection, vacuum_mode) {
            Ok(()) => {
                memory_limit.record_checkpoint();
                let instance = &self.database.instance;
                let has_reopened =
                    reopener.reopen_if_due(instance, memory_limit.is_reopen_due())?;
                if has_reopened {
                    memory_limit.measure_indexes();
                }
                Ok(Reply::Checkpoint(CheckpointOutcome::Done, has_reopened))
            }
            Err(EngineError {
                kind: EngineErrorKind::Conflict,
                message: reason,
                ..
            }) => Ok(Reply::Checkpoint(
                CheckpointOutcome::Refused { reason },
                false,
            )),
            Err(error) => Err(error),
        }
    }

    fn split_script(&self, sql: &str) -> EngineResult<Vec<ScriptStatement>> {
        let statements = self
            .executor
            .connection
            .parse(sql)?
            .into_iter()
            .map(|statement| {
                let sql = statement.get_text()?;
                let statement_type = statement.get_type()?;
                let is_insert = statement_type == DUCKDB_V2_STATEMENT_TYPE_INSERT;
                let is_long_insert = is_insert && sql.len() > MAX_SHORT_INSERT_BYTES;
                let cursor = TokenCursor::new(
                    &self.executor.connection,
                    if is_long_insert { "" } else { &sql },
                )?;
                let is_plain_insert =
                    is_insert && cursor.iter().all(|token| check_spelling(token).is_ok());
                Ok(ScriptStatement {
                    control_kind: get_control_kind(statement_type, &cursor),
                    creates_session_state: cursor.creates_session_state(),
                    sets_search_path: cursor.sets_search_path(),
                    may_return_rows: cursor.may_return_rows(),
                    begins_read_only: statement_type == DUCKDB_V2_STATEMENT_TYPE_TRANSACTION
                        && cursor.find_clause(0, &["read", "only"]).is_some(),
                    row_insert: is_plain_insert.then(|| cursor.find_row_insert()).flatten(),
                    sql,
                })
            });
        statements.collect()
    }

    fn append_rows(&self, table: &TableName, rows: Rows) -> EngineResult<u64> {
        let batches = rows.batches.clone();
        let describe = |connection: &crate::duckdb::Connection| {
            tables::describe_table(connection, &self.executor.caster, &table.to_reference()).ok()?
        };
        // No other connection sees this table.
        let buffer = (table.name == LOAD_BUFFER_TABLE).then(|| describe(&self.executor.connection));
        tables::append_rows(
            &self.executor.connection,
            &self.executor.caster,
            table,
            rows,
        )
        .map_err(|error| {
            // DuckDB's error names no column, and it has aborted this connection's transaction.
            let find_invalid_value = || {
                let connection = self.database.instance.connect().ok()?;
                let (definition, _) = buffer.unwrap_or_else(|| describe(&connection))?;
                let mut row_count = 0;
                batches.iter().find_map(|batch| {
                    row_count += batch.num_rows();
                    self.executor.caster.find_invalid_value(
                        &definition,
                        batch,
                        row_count - batch.num_rows(),
                    )
                })
            };
            error
                .has_cause(ErrorCause::Conversion)
                .then(find_invalid_value)
                .flatten()
                .unwrap_or(error)
        })
    }

    fn describe_table(
        &self,
        table: &TableReference,
        streams: &mut Vec<Rows>,
    ) -> EngineResult<Reply> {
        let executor = &self.executor;
        let read_plain_table = |path: &[String]| match &self.database.writer {
            Some(writer) if !executor.is_in_transaction => {
                let version = get_catalog_version();
                executor.begin()?;
                let version = version.filter(|_| version == get_catalog_version());
                let definition =
                    writer
                        .plain_tables
                        .read_definition(&executor.connection, path, version);
                executor.rollback().and(definition)
            }
            _ => Ok(None),
        };
        let (connection, caster) = (&executor.connection, &executor.caster);
        let (definition, schema) =
            tables::describe_table_with(connection, caster, table, read_plain_table)?.unzip();
        if let Some(definition) = &definition {
            check_table_is_writable(&definition.name)?;
        }
        streams.extend(schema.map(Rows::empty));
        Ok(Reply::Table(definition))
    }
}
