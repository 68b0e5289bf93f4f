//! Approves and runs the statements of one DuckDB connection, for writers and for readers.

mod bulk_insert;
mod commit;
mod macro_dependencies;
pub mod variables;

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::*;

use self::commit::TransactionWrites;
use crate::cast::Caster;
use crate::database::Database;
use crate::duckdb::{Connection, Parameters, QueryResult, StatementType, TypedName};
use crate::executor::bulk_insert::{BulkInsert, restore_parameter_types};
use crate::executor::variables::VariableCharge;
use crate::guard::planner_faults::Workarounds;
use crate::guard::suspected_faults::Fault;
use crate::guard::{ApprovedStatement, Guard, mark_transaction_as_writing};
use crate::interrupt::CallState;
use crate::memory::memory_ceiling::{AllocationCheck, run_planning};
use crate::output::Output;
use crate::sql::TokenCursor;
use crate::statement_cache::StatementCache;
use crate::writer::index_records::run_definition;
use crate::writer::new_views::{NewViews, ViewChange};
use crate::writer::partition;

enum OpenResult {
    Streaming(QueryResult),
    Buffered(VecDeque<RecordBatch>),
}

/// A longer INSERT spends its time on its rows, not on its analysis.
pub const MAX_SHORT_INSERT_BYTES: usize = 4096;

pub struct CachedStatement {
    approved: ApprovedStatement,
    schemas: OnceCell<[SchemaRef; 2]>,
}

pub struct StatementExecutor {
    result: Option<OpenResult>,
    pub cache: StatementCache<CachedStatement>,
    pub connection: Connection,
    pub caster: Caster,
    pub database: &'static Database,
    /// Replaces the database's guard.
    pub private_guard: Option<Guard>,
    pub calls: Arc<CallState>,
    /// A request has failed since the last BEGIN, so DuckDB may have aborted the transaction.
    pub has_failed: bool,
    pub is_in_transaction: bool,
    pub new_views: NewViews,
    pub writes: RefCell<TransactionWrites>,
    pub variable_charge: VariableCharge,
    has_changed_settings: bool,
    has_temporary_definitions: bool,
    may_have_pivot_types: bool,
    workarounds: Workarounds,
    /// For the current statement, if it needs one.
    allocation_check: Option<AllocationCheck>,
}

impl StatementExecutor {
    pub fn new(database: &'static Database, calls: Arc<CallState>) -> EngineResult<Self> {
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
            new_views: NewViews::default(),
            writes: RefCell::default(),
            variable_charge: VariableCharge::default(),
            has_changed_settings: false,
            has_temporary_definitions: false,
            may_have_pivot_types: false,
            workarounds: Workarounds::default(),
            allocation_check: None,
        })
    }

    pub fn get_guard(&self) -> &Guard {
        self.private_guard.as_ref().unwrap_or(&self.database.guard)
    }

    /// Call it before each request that may approve a statement, and before BEGIN.
    pub fn refresh_cache(&mut self) {
        if !self.is_in_transaction {
            self.cache.refresh();
        }
    }

    pub fn has_running_query(&self) -> bool {
        matches!(self.result, Some(OpenResult::Streaming(_)))
    }

    /// Interrupts the query, if it still runs.
    pub fn discard_result(&mut self) {
        self.has_failed |= self.has_running_query();
        self.result = None;
        self.allocation_check = None;
        self.workarounds.reset(&self.connection);
    }

    /// DuckDB keeps the values of a PIVOT without an IN list in a temporary type, which the
    /// connection's next user could read. Call it after the result has ended.
    pub fn drop_pivot_types(&mut self) -> EngineResult<()> {
        if self.may_have_pivot_types {
            let sql = "SELECT type_name FROM system.main.duckdb_types()
                WHERE database_name = 'temp' AND system.main.starts_with(type_name, '__pivot_enum_')";
            for [name] in self.connection.query_strings(sql, &[])? {
                (self.connection)
                    .run(&format!("DROP TYPE temp.main.{}", quote_identifier(&name)))?;
            }
            self.may_have_pivot_types = false;
        }
        Ok(())
    }

    /// Also returns the parameter schema and the result schema.
    pub fn analyze_sql(&mut self, sql: &str) -> EngineResult<(StatementAnalysis, Vec<Rows>)> {
        let statement = self.approve(sql)?;
        let schemas = match statement.schemas.get() {
            Some(schemas) => schemas.clone(),
            None => self.get_schemas(&statement.approved)?,
        };
        let schemas = statement.schemas.get_or_init(|| schemas).clone();
        let mut analysis = statement.approved.analysis.clone();
        let view_change = statement.approved.view_change.as_ref();
        analysis.needs_checkpoint &= !self.new_views.is_replayable_comment(view_change);
        Ok((analysis, schemas.map(Rows::empty).into()))
    }

    /// Applies the guard to `sql`, and then runs [`Self::execute`].
    pub fn execute_sql(
        &mut self,
        sql: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<(u64, Option<SchemaRef>)> {
        let approved = &self.approve(sql)?.approved;
        let _change = approved
            .may_change_catalog()
            .then(|| self.cache.start_change(self.is_in_transaction));
        let analysis = &approved.analysis;
        if analysis.kind == StatementKind::Definition {
            self.admit_definition(sql, analysis)?;
        } else if analysis.writes_database || !analysis.written_tables.is_empty() {
            self.admit_write(&analysis.written_tables, analysis.writes_unknown_tables)?;
        }
        let result = self.execute(approved, parameters)?;
        if let Some(ViewChange::Comment(_, Some(_)) | ViewChange::Rename(..)) =
            &approved.view_change
        {
            self.record_view_comments()?;
        }
        if self.is_in_transaction {
            self.writes.get_mut().record_statement(analysis);
            let view_change = approved.view_change.as_ref();
            (self.new_views).record_statement(&self.connection, view_change, &approved.analysis)?;
        }
        Ok(result)
    }

    /// Creates the table `table_sql` from a client's `query`, with the workarounds that it needs.
    pub fn store_query(&mut self, table_sql: &str, query: &str) -> EngineResult<()> {
        let approved = &self.approve(query)?.approved;
        let connection = &self.connection;
        let applied = run_planning(|| {
            (self.workarounds).apply(
                &self.database.rule_switch,
                connection,
                approved,
                None,
                self.is_in_transaction,
            )
        })?;
        let query = applied
            .replacement
            .as_ref()
            .map_or(Ok(query.to_owned()), |statement| statement.get_text())?;
        let allocation_check = (approved.catches_allocation_failures).then(AllocationCheck::start);
        let statement = connection.parse_one(&format!("CREATE TABLE {table_sql} AS {query}"))?;
        run_planning(|| connection.start(&statement, &Parameters::default()))?.drain()?;
        allocation_check.map_or(Ok(()), AllocationCheck::verify)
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
        if let Some(writer) = &self.database.writer {
            writer.view_comments.record_once(&self.database.instance)?;
        }
        let mut approved = match self.approve_by_template(sql) {
            Some(approved) => approved,
            None => run_planning(|| {
                self.get_guard()
                    .approve(&self.connection, sql, self.is_in_transaction)
            })?,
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

    /// Returns the changed row count, and the schema of the rows that [`Self::fetch_batch`] returns.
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
        self.may_have_pivot_types |=
            approved.statement.get_type()? == StatementType::DUCKDB_V2_STATEMENT_TYPE_MULTI;
        let restore_types = |batch| restore_parameter_types(&self.caster, approved, batch);
        let parameters = parameters.map(restore_types).transpose()?;
        let applied = run_planning(|| {
            (self.workarounds).apply(
                &self.database.rule_switch,
                &self.connection,
                approved,
                parameters.as_ref(),
                self.is_in_transaction,
            )
        })?;
        let statement = applied.replacement.as_ref().unwrap_or(&approved.statement);
        if let Some(batch) = &parameters
            && applied.replacement.is_none()
            && approved.repeated_key_checks.is_empty()
            && let Some(insert) =
                BulkInsert::prepare(&self.connection, self.get_guard(), approved, batch)?
        {
            return Ok((
                self.run_atomically(|| insert.run(&self.connection, batch))?,
                None,
            ));
        }
        self.allocation_check = (approved.catches_allocation_failures).then(AllocationCheck::start);
        let parameter_rows = self.connection.convert_parameters(statement, parameters)?;
        if let ([parameters], false) = (&parameter_rows[..], analysis.writes_or_changes_state()) {
            let result = run_planning(|| {
                self.connection.start_checked(
                    &self.database.instance,
                    statement,
                    approved.signature.as_ref(),
                    parameters,
                )
            })?;
            return Ok((0, Some(self.open_result(result)?)));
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
            let defined_tables = match analysis.kind {
                StatementKind::Definition | StatementKind::CreateTableAs => {
                    &analysis.written_tables[..]
                }
                _ => &[],
            };
            run_definition(&self.connection, defined_tables, || {
                match &approved.partition_statement {
                    Some(statement) => {
                        (parameter_rows.iter())
                            .try_for_each(|row| self.check_keys(approved, row))?;
                        partition::execute(
                            &self.connection,
                            statement,
                            &parameter_rows,
                            &mut output,
                        )
                    }
                    None => (parameter_rows.iter().enumerate()).try_for_each(|(index, row)| {
                        self.check_keys(approved, row)?;
                        if let Some(update) = &approved.interval_update {
                            update.mark_rows(&self.connection, row, index == 0)?;
                        }
                        let mut run = || output.run(statement, row).map(drop);
                        if analysis.kind != StatementKind::Session || self.database.writer.is_none()
                        {
                            return run();
                        }
                        let sql = approved.statement.get_text()?;
                        let limit_bytes = self.database.memory_limit_bytes;
                        (self.variable_charge).run_statement(
                            &self.connection,
                            &self.calls,
                            &sql,
                            limit_bytes,
                            run,
                        )
                    }),
                }
            })?;
            self.allocation_check
                .map_or(Ok(()), AllocationCheck::verify)?;
            approved.check_effect(&self.connection)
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

    fn check_keys(&self, approved: &ApprovedStatement, row: &Parameters) -> EngineResult<()> {
        for check in &approved.repeated_key_checks {
            if check.run(&self.connection, row)? {
                (self.workarounds).add(&self.connection, Fault::UpdateInPlace)?;
            }
        }
        Ok(())
    }

    /// Makes [`Self::fetch_batch`] return the rows of `result`.
    pub fn open_result(&mut self, mut result: QueryResult) -> EngineResult<SchemaRef> {
        let schema = result.get_schema()?;
        self.result = Some(OpenResult::Streaming(result));
        Ok(schema)
    }

    pub fn fetch_batch(&mut self) -> EngineResult<Option<RecordBatch>> {
        let mut result = self.result.take();
        let batch = match &mut result {
            Some(OpenResult::Streaming(result)) => {
                let batch = result.fetch_batch()?;
                self.allocation_check
                    .map_or(Ok(()), AllocationCheck::verify)?;
                batch
            }
            Some(OpenResult::Buffered(batches)) => batches.pop_front(),
            None => None,
        };
        self.result = result.filter(|_| batch.is_some());
        Ok(batch)
    }
}
