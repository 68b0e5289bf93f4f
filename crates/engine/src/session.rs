//! Handles the requests of one connection.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::messages::{Reply, Request};
use pagelayer_engine_protocol::types::*;

use crate::bulk_insert::{BulkInsert, restore_parameter_types};
use crate::cast::Caster;
use crate::database::Database;
use crate::duckdb::StatementType::*;
use crate::duckdb::{Connection, Parameters, QueryResult, TypedName};
use crate::guard::{
    ApprovedStatement, Guard, check_spelling, check_table_is_writable, get_control_kind,
    mark_transaction_as_writing,
};
use crate::interrupt::CallState;
use crate::output::Output;
use crate::reopen::DatabaseUse;
use crate::sql::TokenCursor;
use crate::statement_cache::StatementCache;
use crate::{catalog, partition, staging, tables};

enum OpenResult {
    Streaming(QueryResult),
    Buffered(VecDeque<RecordBatch>),
}

/// A longer INSERT spends its time on its rows, not on its analysis.
const MAX_SHORT_INSERT_BYTES: usize = 4096;

struct CachedStatement {
    approved: ApprovedStatement,
    schemas: OnceCell<[SchemaRef; 2]>,
}

pub struct Session {
    result: Option<OpenResult>,
    cache: StatementCache<CachedStatement>,
    connection: Connection,
    caster: Caster,
    database: &'static Database,
    /// Replaces the database's guard.
    private_guard: Option<Guard>,
    calls: Arc<CallState>,
    /// A request has failed since the last BEGIN, so DuckDB may have aborted the transaction.
    has_failed: bool,
    is_in_transaction: bool,
    has_changed_settings: bool,
    has_temporary_definitions: bool,
    /// The last field, so that it outlives the connection's transaction.
    database_use: Option<DatabaseUse<'static>>,
}

impl Session {
    pub fn new(database: &'static Database, calls: Arc<CallState>) -> EngineResult<Self> {
        let _database_use = database.reopener.start_use();
        let connection = database.instance.connect()?;
        connection.deny_file_references()?;
        calls.set_interrupt_handle(connection.get_interrupt_handle());
        Ok(Self {
            result: None,
            cache: StatementCache::new(),
            connection,
            caster: Caster(database.cast_instance.connect()?),
            database,
            private_guard: None,
            calls,
            has_failed: false,
            is_in_transaction: false,
            has_changed_settings: false,
            has_temporary_definitions: false,
            database_use: None,
        })
    }

    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    pub fn set_private_guard(&mut self, guard: Option<Guard>) {
        self.private_guard = guard;
    }

    pub fn handle(
        &mut self,
        request: Request,
        rows: Option<Rows>,
    ) -> EngineResult<(Reply, Vec<Rows>)> {
        let reopener = &self.database.reopener;
        if self.database_use.is_none()
            && !matches!(request, Request::CastBatch(..) | Request::Checkpoint)
        {
            self.database_use = Some(reopener.start_use());
        }
        let only_counts = matches!(request, Request::Staging(StagingCommand::CountRows { .. }));
        let is_begin = matches!(request, Request::Begin);
        if !self.is_in_transaction {
            self.cache.refresh();
        }
        let _change = match request {
            Request::Commit | Request::Rollback => {
                self.is_in_transaction = false;
                self.cache.end_transaction()
            }
            Request::Split(_)
            | Request::ListSequenceArguments(_)
            | Request::Analyze(_)
            | Request::FetchBatch
            | Request::Begin
            | Request::DescribeTable(_)
            | Request::ResolveTable(_)
            | Request::Append(_)
            | Request::RewriteLastRows(..)
            | Request::CastBatch(..)
            | Request::ListTables
            | Request::CheckFile
            | Request::Checkpoint => None,
            // Their statements decide.
            Request::Execute(_) | Request::ExecuteTrusted(_) => None,
            _ => self.cache.start_change(self.is_in_transaction),
        };
        let _call = (!matches!(request, Request::Checkpoint | Request::CastBatch(..)))
            .then(|| self.database.checkpoint_threads.start_call());
        let result = self.dispatch(request, rows);
        if is_begin && result.is_ok() {
            self.is_in_transaction = true;
            self.cache.confirm_snapshot();
        }
        self.has_failed = result.is_err() || (self.has_failed && !is_begin);
        if let (Ok((Reply::RowCount(row_count), _)), false) = (&result, only_counts) {
            reopener.record_written_rows(*row_count);
        }
        if !self.is_in_transaction && !matches!(self.result, Some(OpenResult::Streaming(_))) {
            self.database_use = None;
        }
        result
    }

    fn dispatch(
        &mut self,
        request: Request,
        rows: Option<Rows>,
    ) -> EngineResult<(Reply, Vec<Rows>)> {
        let result = self.result.take();
        // Abandoning a running query interrupts it.
        self.has_failed |= !matches!(request, Request::FetchBatch)
            && matches!(result, Some(OpenResult::Streaming(_)));
        let result = result.filter(|_| matches!(request, Request::FetchBatch));
        let connection = &self.connection;
        let require_rows = |rows: Option<Rows>| {
            rows.ok_or_else(|| EngineError::invalid("the request has no rows"))
        };
        let get_batch = |rows: Option<Rows>| rows.and_then(|mut rows| rows.batches.pop());
        let mut streams = Vec::new();
        let reply = match request {
            Request::Open(_) | Request::Ping | Request::ReadFile(_) | Request::Reader(_) => {
                return Err(EngineError::fatal(
                    "the request does not belong to a session",
                ));
            }
            Request::Split(sql) => Reply::Statements(self.split_script(&sql)?),
            Request::ListSequenceArguments(sql) => {
                let guard = self.private_guard.as_ref().unwrap_or(&self.database.guard);
                Reply::SequenceArguments(guard.list_sequence_arguments(connection, &sql)?)
            }
            Request::Analyze(sql) => {
                let statement = self.approve(&sql)?;
                let schemas = match statement.schemas.get() {
                    Some(schemas) => schemas.clone(),
                    None => self.get_schemas(&statement.approved)?,
                };
                streams = statement
                    .schemas
                    .get_or_init(|| schemas)
                    .clone()
                    .map(Rows::empty)
                    .into();
                Reply::Analysis(statement.approved.analysis.clone())
            }
            Request::Execute(sql) => {
                let approved = &self.approve(&sql)?.approved;
                let _change = approved
                    .may_change_catalog()
                    .then(|| self.cache.start_change(self.is_in_transaction));
                let (changed_row_count, schema) = self.execute(approved, get_batch(rows))?;
                streams.extend(schema.map(Rows::empty));
                Reply::RowCount(changed_row_count)
            }
            Request::FetchBatch => {
                streams.extend(self.fetch_batch(result)?.map(Rows::from));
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
                    let _change =
                        (!keeps_catalog).then(|| self.cache.start_change(self.is_in_transaction));
                    let mut output =
                        Output::new(&self.database.instance, connection, &self.calls, None);
                    for parameters in
                        connection.convert_parameters(&statement, parameters.clone())?
                    {
                        output.run(&statement, &parameters)?;
                    }
                    streams = Vec::from_iter(output.rows);
                }
                Reply::Done
            }
            Request::Begin => connection.run("BEGIN").map(|_| Reply::Done)?,
            Request::Commit => self.commit().map(|()| Reply::Done)?,
            Request::Rollback => self.rollback().map(|()| Reply::Done)?,
            Request::DescribeTable(table) => self.describe_table(&table, &mut streams)?,
            Request::ResolveTable(table) => Reply::Name(tables::resolve_table(connection, &table)?),
            Request::Append(table) => {
                Reply::RowCount(self.append_rows(&table, require_rows(rows)?)?)
            }
            Request::RewriteLastRows(table, row_count) => {
                Reply::RowCount(self.run_atomically(|| {
                    self.database
                        .vacuum
                        .rewrite_last_rows(connection, &table, row_count)
                })?)
            }
            Request::CreateTable(table, mode) => {
                let schema = require_rows(rows)?.schema;
                check_table_is_writable(&catalog::resolve_new_table(connection, &table)?)?;
                self.run_atomically(|| tables::create_table(connection, &table, schema, mode))?;
                Reply::Done
            }
            Request::CastBatch(table, settings) => {
                for batch in require_rows(rows)?.batches {
                    let batch = self.caster.cast_for_log(&table, settings.as_ref(), batch)?;
                    streams.push(batch.into());
                }
                Reply::Done
            }
            Request::RollPartitions => {
                // One table's failure must not keep the others from rolling.
                let results =
                    Vec::from_iter(partition::list_full_tables(connection)?.into_iter().map(
                        |table| self.run_atomically(|| partition::roll_table(connection, table)),
                    ));
                Reply::RowCount(results.into_iter().collect::<EngineResult<Vec<_>>>()?.len() as u64)
            }
            Request::CompactPartitions {
                table,
                max_partition_count,
                row_count,
            } => self
                .run_atomically(|| {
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
                .run_atomically(|| {
                    let schema = rows.map(|rows| rows.schema);
                    staging::run_command(connection, &self.caster, &command, schema)
                })?
                .map_or(Reply::Done, Reply::RowCount),
            Request::Checkpoint => self.checkpoint()?,
            Request::CheckFile => self.database.file_check.run().map(|()| Reply::Done)?,
        };
        Ok((reply, streams))
    }

    fn checkpoint(&self) -> EngineResult<Reply> {
        let Database {
            instance, reopener, ..
        } = self.database;
        match self.database.run_checkpoint(&self.connection) {
            Ok(()) => Ok(Reply::Checkpoint(
                CheckpointOutcome::Done,
                reopener.reopen_if_due(instance)?,
            )),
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
        let statements = self.connection.parse(sql)?.into_iter().map(|statement| {
            let sql = statement.get_text()?;
            let statement_type = statement.get_type()?;
            let is_insert = statement_type == DUCKDB_V2_STATEMENT_TYPE_INSERT;
            let is_long_insert = is_insert && sql.len() > MAX_SHORT_INSERT_BYTES;
            let cursor =
                TokenCursor::new(&self.connection, if is_long_insert { "" } else { &sql })?;
            let is_plain_insert =
                is_insert && cursor.iter().all(|token| check_spelling(token).is_ok());
            Ok(ScriptStatement {
                control_kind: get_control_kind(statement_type, &cursor),
                creates_session_state: cursor.creates_session_state(),
                row_insert: is_plain_insert.then(|| cursor.find_row_insert()).flatten(),
                sql,
            })
        });
        statements.collect()
    }

    /// Approves an INSERT of literal rows by its cached template, which needs no plan.
    fn approve_by_template(&mut self, sql: &str) -> Option<ApprovedStatement> {
        let sql = Some(sql).filter(|sql| sql.len() <= MAX_SHORT_INSERT_BYTES)?;
        let template = TokenCursor::new(&self.connection, sql)
            .ok()?
            .get_literal_insert_template()?;
        self.approve(&template)
            .ok()?
            .approved
            .substitute(&self.connection, sql)
    }

    fn approve(&mut self, sql: &str) -> EngineResult<Rc<CachedStatement>> {
        if let Some(statement) = self.cache.get(sql) {
            return Ok(statement);
        }
        let mut approved = match self.approve_by_template(sql) {
            Some(approved) => approved,
            None => (self.private_guard.as_ref().unwrap_or(&self.database.guard)).approve(
                &self.connection,
                sql,
                self.is_in_transaction,
            )?,
        };
        let analysis = &approved.analysis;
        if analysis.reads_unknown_tables || analysis.kind == StatementKind::Definition {
            let is_interrupted = || self.calls.check_interrupt().is_err();
            (self.database.guard).bind_views_once(&self.database.instance, is_interrupted)?;
            self.calls.check_interrupt()?;
        }
        approved.analysis.uses_connection_state |= self.has_changed_settings;
        approved.analysis.uses_temporary_objects |= self.has_temporary_definitions;
        let statement = Rc::new(CachedStatement {
            approved,
            schemas: OnceCell::new(),
        });
        self.cache.insert(sql, statement.clone());
        Ok(statement)
    }

    /// The parameter schema and the result schema.
    fn get_schemas(&self, approved: &ApprovedStatement) -> EngineResult<[SchemaRef; 2]> {
        let signature = approved.signature.as_ref();
        let parameter_types = signature.map_or(&[][..], |signature| &signature.parameters);
        let parameter_types = self.convert_fields(parameter_types)?;
        let parameters = approved
            .statement
            .get_parameter_names()?
            .into_iter()
            .map(|name| {
                let field = parameter_types.iter().find(|field| *field.name() == name);
                field
                    .cloned()
                    .unwrap_or_else(|| Field::new(name, DataType::Null, true))
            });
        let columns = match signature.filter(|_| approved.analysis.returns_rows) {
            Some(signature) => self.convert_fields(&signature.columns)?,
            None => Vec::new(),
        };
        Ok([
            Arc::new(Schema::new(Vec::from_iter(parameters))),
            Arc::new(Schema::new(columns)),
        ])
    }

    /// The Arrow fields that a result with these columns has on this connection.
    fn convert_fields(&self, columns: &[TypedName]) -> EngineResult<Vec<Field>> {
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let is_undetermined = |column: &TypedName| {
            ["UNKNOWN", "INVALID", "ANY", "\"NULL\""].contains(&column.duckdb_type.as_str())
        };
        let expressions: Vec<_> = columns
            .iter()
            .map(|column| {
                if is_undetermined(column) {
                    "NULL".to_owned()
                } else {
                    format!("CAST(NULL AS {})", column.duckdb_type)
                }
            })
            .collect();
        let statement = match self
            .connection
            .parse_one(&format!("SELECT {}", expressions.join(", ")))
        {
            Ok(statement) if self.connection.bind(&statement).is_ok() => statement,
            // Some types have no SQL spelling. The schema is then known only at execution.
            _ => return Ok(Vec::new()),
        };
        let schema = self
            .connection
            .start(&statement, &Parameters::default())?
            .collect_rows()?
            .schema;
        let fields =
            columns.iter().zip(schema.fields()).map(|(column, field)| {
                match is_undetermined(column) {
                    true if column.duckdb_type != "\"NULL\"" => {
                        Field::new(&column.name, DataType::Null, true)
                    }
                    _ => field.as_ref().clone().with_name(&column.name),
                }
            });
        Ok(fields.collect())
    }

    pub fn execute(
        &mut self,
        approved: &ApprovedStatement,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<(u64, Option<SchemaRef>)> {
        let analysis = &approved.analysis;
        if matches!(
            analysis.kind,
            StatementKind::Begin | StatementKind::Commit | StatementKind::Rollback
        ) {
            return Err(EngineError::invalid(
                "a transaction statement cannot run here",
            ));
        }
        self.has_changed_settings |= analysis.kind == StatementKind::Session;
        self.has_temporary_definitions |= analysis.defines_temporary_object();
        let restore_types = |batch| restore_parameter_types(&self.caster, approved, batch);
        let parameters = parameters.map(restore_types).transpose()?;
        if let Some(batch) = &parameters
            && let Some(insert) = BulkInsert::prepare(&self.connection, approved, batch)?
        {
            return Ok((
                self.run_atomically(|| insert.run(&self.connection, batch))?,
                None,
            ));
        }
        let parameter_rows = self
            .connection
            .convert_parameters(&approved.statement, parameters)?;
        if let ([parameters], false) = (&parameter_rows[..], analysis.writes_or_changes_state()) {
            let mut result = self.connection.start_checked(
                &self.database.instance,
                &approved.statement,
                approved.signature.as_ref(),
                parameters,
            )?;
            let schema = result.get_schema()?;
            self.result = Some(OpenResult::Streaming(result));
            return Ok((0, Some(schema)));
        }
        let mut output = Output::new(
            &self.database.instance,
            &self.connection,
            &self.calls,
            Some((analysis, approved.signature.as_ref())),
        );
        self.run_atomically(|| {
            if approved.names_sequence_function {
                mark_transaction_as_writing(&self.connection)?;
            }
            match &approved.partition_statement {
                Some(statement) => {
                    partition::execute(&self.connection, statement, &parameter_rows, &mut output)
                }
                None => (parameter_rows.iter()).try_for_each(|parameters| {
                    output.run(&approved.statement, parameters).map(drop)
                }),
            }
        })?;
        let changed_row_count = if analysis.kind == StatementKind::Query {
            0
        } else {
            output.row_count
        };
        let (schema, batches) = output.rows.map(|rows| (rows.schema, rows.batches)).unzip();
        self.result = batches.map(|batches| OpenResult::Buffered(batches.into()));
        Ok((changed_row_count, schema))
    }

    fn append_rows(&self, table: &TableName, rows: Rows) -> EngineResult<u64> {
        let batches = rows.batches.clone();
        tables::append_rows(&self.connection, &self.caster, table, rows).map_err(|error| {
            // DuckDB's error names no column, and it has aborted this connection's transaction.
            let find_invalid_value = || {
                let connection = self.database.instance.connect().ok()?;
                let (definition, _) =
                    tables::describe_table(&connection, &self.caster, &table.to_reference())
                        .ok()??;
                let mut row_count = 0;
                batches.iter().find_map(|batch| {
                    row_count += batch.num_rows();
                    self.caster
                        .find_invalid_value(&definition, batch, row_count - batch.num_rows())
                })
            };
            error
                .has_cause(ErrorCause::Conversion)
                .then(find_invalid_value)
                .flatten()
                .unwrap_or(error)
        })
    }

    /// Runs several statements in the open transaction, or in a new one.
    fn run_atomically<T>(&self, work: impl FnOnce() -> EngineResult<T>) -> EngineResult<T> {
        if self.is_in_transaction {
            return work();
        }
        self.connection.run("BEGIN")?;
        match work() {
            Ok(value) => self.commit().map(|()| value),
            Err(error) => self.rollback().and(Err(error)),
        }
    }

    fn fetch_batch(&mut self, mut result: Option<OpenResult>) -> EngineResult<Option<RecordBatch>> {
        let batch = match &mut result {
            Some(OpenResult::Streaming(result)) => result.fetch_batch()?,
            Some(OpenResult::Buffered(batches)) => batches.pop_front(),
            None => None,
        };
        self.result = result.filter(|_| batch.is_some());
        Ok(batch)
    }

    fn describe_table(
        &self,
        table: &TableReference,
        streams: &mut Vec<Rows>,
    ) -> EngineResult<Reply> {
        let (definition, schema) =
            tables::describe_table(&self.connection, &self.caster, table)?.unzip();
        if let Some(definition) = &definition {
            check_table_is_writable(&definition.name)?;
        }
        streams.extend(schema.map(Rows::empty));
        Ok(Reply::Table(definition))
    }

    fn commit(&self) -> EngineResult<()> {
        // COMMIT of an aborted transaction would roll it back and report success.
        let result = self.connection.run(if self.has_failed {
            "SELECT 1; COMMIT"
        } else {
            "COMMIT"
        });
        if result.as_ref().is_err_and(|error| !error.is_fatal()) {
            self.rollback()?;
        }
        result.map(drop)
    }

    fn rollback(&self) -> EngineResult<()> {
        match self.connection.run("ROLLBACK") {
            Err(error) if !error.has_cause(ErrorCause::NoTransaction) => Err(error),
            _ => Ok(()),
        }
    }
}
