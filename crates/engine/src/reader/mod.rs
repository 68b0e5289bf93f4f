//! Handles a query service's requests on one connection to a read-only database.

mod decimal_rounding;
mod decimal_widening;
mod markers;
mod plan;
mod plan_size;
mod settings;
mod shared_scan;
mod slices;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::*;
use pagelayer_engine_protocol::types::*;

pub use self::slices::contain_slice_error;
use crate::database::{Database, PooledQuery};
use crate::duckdb::StatementType::*;
use crate::duckdb::{Input, Signature, Statement, set_request_inputs, set_thread_inputs};
use crate::executor::StatementExecutor;
use crate::guard::{ApprovedStatement, VolatileTables, get_control_kind};
use crate::interrupt::CallState;
use crate::sql::TokenCursor;

/// A reply ends with the batch that reaches this size.
const REPLY_BYTES: usize = 1 << 20;

struct ClassifiedStatement {
    sql: String,
    kind: ReaderStatementKind,
    /// `None` if the executor approves it by its plan.
    approved: Option<ApprovedStatement>,
}

pub struct ReaderSession {
    executor: StatementExecutor,
    database: &'static Database,
    /// Saves the `Execute` that follows a `Classify` from parsing again.
    classified: Option<ClassifiedStatement>,
    result_schema: Option<SchemaRef>,
    has_temporary_objects: bool,
    /// The statements of `RestoreSettings`.
    restored_settings: Arc<[String]>,
    /// The query whose result is open.
    prepared_query: Option<PooledQuery>,
    calls: Arc<CallState>,
}

impl ReaderSession {
    pub fn new(database: &'static Database, calls: Arc<CallState>) -> EngineResult<Self> {
        Ok(Self {
            executor: StatementExecutor::new(database, calls.clone())?,
            database,
            classified: None,
            result_schema: None,
            has_temporary_objects: false,
            restored_settings: Arc::default(),
            prepared_query: None,
            calls,
        })
    }

    pub fn handle(
        &mut self,
        request: ReaderRequest,
        streams: Vec<Rows>,
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        if !matches!(request, ReaderRequest::Fetch) {
            self.executor.discard_result();
            self.end_prepared_query(false);
        }
        let mut streams = streams.into_iter();
        let precedes_execution = matches!(request, ReaderRequest::Classify { .. });
        if precedes_execution {
            set_request_inputs(Vec::new());
            set_request_inputs(Result::from_iter(streams.by_ref().map(Input::register))?);
        }
        let result = self.dispatch(request, streams);
        if !self.executor.has_running_query() {
            self.end_prepared_query(result.is_ok());
            set_thread_inputs(Vec::new());
            if !precedes_execution || result.is_err() {
                set_request_inputs(Vec::new());
            }
        }
        result
    }

    fn dispatch(
        &mut self,
        request: ReaderRequest,
        mut streams: impl Iterator<Item = Rows>,
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        let get_batch = |rows: Option<Rows>| rows.and_then(|mut rows| rows.batches.pop());
        let (classified, connection) = (self.classified.take(), &self.executor.connection);
        let reply = match request {
            ReaderRequest::Classify {
                sql,
                needs_analysis,
            } => match <[_; 1]>::try_from(connection.parse(&sql)?) {
                Ok([statement]) => self.describe_statement(sql, statement, needs_analysis)?.0,
                Err(statements) => ReaderReply::Script(Result::from_iter(
                    statements.iter().map(Statement::get_text),
                )?),
            },
            ReaderRequest::Describe(sql) => {
                let statement = connection.parse_one(&sql)?;
                return self.describe_statement(sql, statement, true);
            }
            ReaderRequest::Execute(sql) => {
                let classified = self.get_classification(classified, sql)?;
                let (connection, parameters) =
                    (&self.executor.connection, get_batch(streams.next()));
                match decimal_rounding::find_exact_query(
                    connection,
                    &classified.sql,
                    parameters.as_ref(),
                )? {
                    Some(sql) => self.start_replacement(&classified, sql)?,
                    None => self.start_statement(classified, parameters)?,
                }
                return self.fetch_rows();
            }
            ReaderRequest::Run {
                sql,
                input_count,
                output,
            } => {
                let inputs = streams.by_ref().take(input_count).map(Input::register);
                set_thread_inputs(Result::from_iter(inputs)?);
                self.start_generated_query(&sql, output)?;
                return self.fetch_rows();
            }
            ReaderRequest::RunPrepared { sql, output } => {
                self.start_prepared_query(sql, streams.collect(), output)?;
                return self.fetch_rows();
            }
            ReaderRequest::SerializePlan {
                sql,
                is_optimized,
                candidates,
            } => {
                let volatile_tables = self.get_volatile_tables()?;
                let classified = self.get_classification(classified, sql)?;
                let ClassifiedStatement {
                    sql,
                    kind,
                    approved,
                } = self.classified.insert(classified);
                let approved = (approved.as_ref())
                    .filter(|_| *kind != ReaderStatementKind::Query(Determinism::Volatile))
                    .ok_or_else(|| EngineError::invalid("the query is not deterministic"))?;
                let (connection, parameters) =
                    (&self.executor.connection, get_batch(streams.next()));
                if plan_size::has_oversized_plan(self.database, connection, sql)? {
                    return Err(EngineError::invalid(
                        "the column types of its tables exceed 4 MiB",
                    ));
                }
                if !is_optimized
                    && decimal_rounding::find_exact_query(connection, sql, parameters.as_ref())?
                        .is_some()
                {
                    return Err(EngineError::invalid(
                        "the query is rewritten to keep its decimal places",
                    ));
                }
                let (mut plan, bound_query) =
                    plan::serialize_plan(connection, sql, approved, parameters, is_optimized)?;
                plan.reads_clock = *kind == ReaderStatementKind::Query(Determinism::ReadsClock);
                if let Some(candidates) = candidates {
                    let marker = markers::Marker {
                        connection,
                        guard: &self.database.guard,
                        volatile_tables,
                        sql,
                        parameter_names: &approved.statement.get_parameter_names()?,
                    };
                    marker.add_marked_query(&mut plan, bound_query, &candidates)?;
                }
                ReaderReply::Plan(plan)
            }
            ReaderRequest::SerializeMarkedPlan {
                query,
                is_optimized,
            } => {
                let instance = &self.database.instance;
                ReaderReply::MarkedPlan(markers::serialize_marked_plan(
                    instance,
                    connection,
                    &query,
                    is_optimized,
                )?)
            }
            ReaderRequest::RunSharedScan(scan) => return self.run_shared_scan(&scan),
            ReaderRequest::Fetch => return self.fetch_rows(),
            ReaderRequest::GetSettings => {
                ReaderReply::Settings(settings::capture_settings(connection)?)
            }
            ReaderRequest::RestoreSettings(statements) => {
                settings::restore_settings(connection, &statements)?;
                self.restored_settings = statements.into();
                ReaderReply::Done
            }
            ReaderRequest::AttachSlice { catalog_name, path } => {
                slices::attach_slice(connection, &catalog_name, &path)?;
                ReaderReply::Done
            }
            ReaderRequest::DetachSlice { catalog_name } => {
                slices::detach_slice(connection, &catalog_name)?;
                ReaderReply::Done
            }
            ReaderRequest::SetMemoryLimit { limit_bytes } => {
                connection.run(&format!("SET GLOBAL memory_limit = '{limit_bytes} bytes'"))?;
                ReaderReply::Done
            }
        };
        Ok((reply, Vec::new()))
    }

    fn get_classification(
        &mut self,
        last: Option<ClassifiedStatement>,
        sql: String,
    ) -> EngineResult<ClassifiedStatement> {
        match last.filter(|last| last.sql == sql) {
            Some(classified) => Ok(classified),
            None => self.classify_statement(self.executor.connection.parse_one(&sql)?, sql),
        }
    }

    fn describe_statement(
        &mut self,
        sql: String,
        statement: Statement,
        needs_analysis: bool,
    ) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        use ReaderStatementKind::*;
        let classified = self.classify_statement(statement, sql)?;
        let kind = classified.kind.clone();
        let (analysis, schemas) = (needs_analysis
            && !matches!(kind, SelectSnapshot(_) | Begin | End))
        .then(|| self.analyze_statement(&classified.sql))
        .transpose()?
        .unzip();
        self.classified = Some(classified);
        let reply = ReaderReply::Statement(Box::new(ReaderStatement { kind, analysis }));
        Ok((reply, schemas.unwrap_or_default()))
    }

    /// Fails unless a reader may run the statement.
    fn classify_statement(
        &mut self,
        statement: Statement,
        sql: String,
    ) -> EngineResult<ClassifiedStatement> {
        if self.database.reader.is_worker {
            return Err(EngineError::denied(
                "a worker runs only generated statements",
            ));
        }
        let (statement_type, guard) = (statement.get_type()?, &self.database.guard);
        let is_select = statement_type == DUCKDB_V2_STATEMENT_TYPE_SELECT;
        let connection = &self.executor.connection;
        let cursor = TokenCursor::new(connection, &sql)?;
        let mut approved = None;
        let kind = if let Some(kind) = get_control_kind(statement_type, &cursor) {
            match kind {
                StatementKind::Begin => ReaderStatementKind::Begin,
                _ => ReaderStatementKind::End,
            }
        } else if let Some(selector) = settings::parse_snapshot_setting(&cursor) {
            ReaderStatementKind::SelectSnapshot(selector?)
        } else if is_select
            && !self.has_temporary_objects
            && let Some((mut statement, determinism)) = guard.approve_by_names(
                connection,
                statement,
                &cursor,
                self.get_volatile_tables()?,
            )?
        {
            if let Some(suspected) = &mut statement.suspected_faults
                && plan_size::has_oversized_plan(self.database, connection, &sql)?
            {
                suspected.sql = None;
                if let Some(pattern) = suspected.zoned_type_pattern
                    && !plan_size::reaches_column_type(guard, connection, &sql, pattern)?
                {
                    suspected.zoned_type_pattern = None;
                }
            }
            approved = Some(statement);
            self.executor.private_guard = None;
            ReaderStatementKind::Query(determinism)
        } else {
            if !self.has_temporary_objects {
                self.executor.private_guard = (!is_select).then(|| guard.fork());
            }
            let (analysis, _) = self.analyze_statement(&sql)?;
            match analysis.kind {
                _ if analysis.writes_database || analysis.writes_unknown_tables => {
                    return Err(create_write_error());
                }
                StatementKind::Query if statement_type == DUCKDB_V2_STATEMENT_TYPE_MULTI => {
                    ReaderStatementKind::ExpandedQuery
                }
                StatementKind::Query => ReaderStatementKind::Query(Determinism::Volatile),
                StatementKind::Session if cursor.is_any_at(0, &["use", "set", "reset"]) => {
                    ReaderStatementKind::Setting {
                        reads_tables: analysis.reads_unknown_tables
                            || !analysis.read_tables.is_empty(),
                    }
                }
                _ => ReaderStatementKind::Temporary,
            }
        };
        Ok(ClassifiedStatement {
            sql,
            kind,
            approved,
        })
    }

    fn get_volatile_tables(&self) -> EngineResult<&'static VolatileTables> {
        if let Some(tables) = self.database.reader.volatile_tables.get() {
            return Ok(tables);
        }
        let tables = (self.database.guard).list_volatile_tables(&self.executor.connection)?;
        Ok(self.database.reader.volatile_tables.get_or_init(|| tables))
    }

    /// Also returns the parameter schema and the result schema.
    fn analyze_statement(&mut self, sql: &str) -> EngineResult<(StatementAnalysis, Vec<Rows>)> {
        self.executor.refresh_cache();
        match self.executor.analyze_sql(sql) {
            Err(error) if error.has_cause(ErrorCause::ReadOnly) => Err(create_write_error()),
            result => result,
        }
    }

    fn start_statement(
        &mut self,
        statement: ClassifiedStatement,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<()> {
        self.has_temporary_objects |= statement.kind == ReaderStatementKind::Temporary;
        (_, self.result_schema) = match &statement.approved {
            Some(approved) => self.executor.execute(approved, parameters)?,
            None => {
                self.executor.refresh_cache();
                self.executor.execute_sql(&statement.sql, parameters)?
            }
        };
        Ok(())
    }

    /// Runs the query `sql` under the column names of `original`.
    fn start_replacement(
        &mut self,
        original: &ClassifiedStatement,
        sql: String,
    ) -> EngineResult<()> {
        let connection = &self.executor.connection;
        let signature = connection.bind(&connection.parse_one(&original.sql)?)?;
        let replacement = self.get_classification(None, sql)?;
        self.start_statement(replacement, None)?;
        if let Some((schema, signature)) = self.result_schema.as_mut().zip(signature)
            && signature.columns.len() == schema.fields().len()
        {
            let fields = (schema.fields().iter().zip(signature.columns))
                .map(|(field, column)| field.as_ref().clone().with_name(column.name));
            *schema = Arc::new(Schema::new_with_metadata(
                Vec::from_iter(fields),
                schema.metadata().clone(),
            ));
        }
        Ok(())
    }

    fn start_generated_query(&mut self, sql: &str, output: GeneratedOutput) -> EngineResult<()> {
        let (connection, parameters) = (&self.executor.connection, &Default::default());
        let statement = connection.parse_one(sql)?;
        if statement.get_type()? != DUCKDB_V2_STATEMENT_TYPE_SELECT {
            return Err(EngineError::invalid("a generated query must be a SELECT"));
        }
        let mut result = match &output {
            GeneratedOutput::Final { expected_types } => {
                let (instance, signature) = (&self.database.instance, connection.bind(&statement)?);
                check_column_types(signature.as_ref(), expected_types.as_deref())?;
                connection.start_checked(instance, &statement, signature.as_ref(), parameters)?
            }
            GeneratedOutput::Intermediate => connection.start(&statement, parameters)?,
        };
        if output == GeneratedOutput::Intermediate {
            result.disable_conversion();
        }
        self.result_schema = Some(self.executor.open_result(result)?);
        Ok(())
    }

    fn start_prepared_query(
        &mut self,
        sql: String,
        inputs: Vec<Rows>,
        output: GeneratedOutput,
    ) -> EngineResult<()> {
        let (database, settings) = (self.database, &self.restored_settings);
        let connect = || {
            let connection = database.instance.connect()?;
            settings::restore_settings(&connection, settings).map(|()| connection)
        };
        let queries = &database.reader.prepared_queries;
        let mut pooled = queries.take_or_prepare(sql.clone(), settings, &inputs, connect)?;
        if pooled.query.may_return_interval() {
            queries.release_query(pooled, database.memory_limit_bytes);
            set_thread_inputs(Result::from_iter(inputs.into_iter().map(Input::register))?);
            return self.start_generated_query(&sql, output);
        }
        if let GeneratedOutput::Final { expected_types } = &output {
            check_column_types(Some(&pooled.query.signature), expected_types.as_deref())?;
        }
        self.calls
            .set_interrupt_handle(pooled.query.get_interrupt_handle());
        let result = pooled.query.start(inputs);
        self.prepared_query = Some(pooled);
        let mut result = result?;
        if output == GeneratedOutput::Intermediate {
            result.disable_conversion();
        }
        self.result_schema = Some(self.executor.open_result(result)?);
        Ok(())
    }

    /// Call it once the result is dropped.
    fn end_prepared_query(&mut self, is_reusable: bool) {
        if let Some(pooled) = self.prepared_query.take() {
            // An interrupt of this connection must not reach the query's next user.
            (self.calls).set_interrupt_handle(self.executor.connection.get_interrupt_handle());
            if is_reusable {
                (self.database.reader.prepared_queries)
                    .release_query(pooled, self.database.memory_limit_bytes);
            }
        }
    }

    fn fetch_rows(&mut self) -> EngineResult<(ReaderReply, Vec<Rows>)> {
        let Some(mut rows) = self.result_schema.clone().map(Rows::empty) else {
            return Ok((ReaderReply::Rows { is_complete: true }, Vec::new()));
        };
        let mut size_bytes = 0;
        while size_bytes < REPLY_BYTES {
            let Some(batch) = self.executor.fetch_batch()? else {
                break;
            };
            size_bytes += batch.get_array_memory_size();
            rows.batches.push(match batch.schema_ref() == &rows.schema {
                true => batch,
                false => RecordBatch::try_new(rows.schema.clone(), batch.columns().to_vec())?,
            });
        }
        let is_complete = size_bytes < REPLY_BYTES;
        Ok((ReaderReply::Rows { is_complete }, vec![rows]))
    }
}

fn check_column_types(
    signature: Option<&Signature>,
    expected_types: Option<&[String]>,
) -> EngineResult<()> {
    let types = signature.map(plan::list_column_types);
    match expected_types.is_none() || types.as_deref() == expected_types {
        true => Ok(()),
        false => Err(EngineError::invalid(
            "its result types differ from those of the client's query",
        )),
    }
}

fn create_write_error() -> EngineError {
    EngineError {
        cause: Some(ErrorCause::ReadOnly),
        ..EngineError::denied("a query service is read-only: send writes to a gateway")
    }
}
