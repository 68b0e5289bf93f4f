//! The two things that a client's transaction does: run a statement, and load spooled rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};

use super::admission::AdmissionTicket;
use crate::engine::{
    AnalyzedStatement, CreateMode, EngineConnection, ObjectType, RowInsert, StatementAnalysis,
    StatementKind, TableDescription, TableName, TableReference, quote_identifier, quote_string,
};
use crate::sequencer::activity;
use crate::sequencer::api::{IngestMode, Outcome};
use crate::sequencer::append::Load;
use crate::sequencer::catalog::{Catalog, CatalogVersion, Footprint, Grant, TableSet};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{ResultSender, Spool, SpoolSpace, combine_hashes, hash_parameters};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::session::ConnectionLease;

const UNUSED_TABLE_NAME: &str = "__pagelayer_unused_name";

#[derive(Clone)]
pub enum Operation {
    Statement(Statement),
    Load(Load),
}

#[derive(Clone)]
pub struct Statement {
    pub sql: String,
    /// The client's text, which a commit's key covers, if the engine has numbered the markers of `sql`.
    pub keyed_sql: Option<String>,
    /// The statement runs once for each row.
    pub parameters: Vec<RecordBatch>,
    /// Set if the request's reply may leave before the statement has ended, provided that it only reads.
    pub result_sender: Option<ResultSender>,
    pub grant: Grant,
    /// Set if its syntax allows the append path.
    pub row_insert: Option<RowInsert>,
    /// Its transaction is READ ONLY.
    pub is_read_only: bool,
}

impl Statement {
    pub fn new(sql: String, grant: Grant) -> Self {
        Self {
            sql,
            keyed_sql: None,
            parameters: Vec::new(),
            result_sender: None,
            grant,
            row_insert: None,
            is_read_only: false,
        }
    }
}

/// What an operation will do, as of the catalog that its connection saw.
#[derive(Clone)]
pub struct Plan {
    pub footprint: Footprint,
    /// `None` for a load.
    pub analysis: Option<StatementAnalysis>,
    /// The table of a load.
    pub table: Option<TableName>,
    /// Whether it is a load that may fire a trigger.
    has_triggers: bool,
    /// The committed catalog from before it was made, if that is known.
    pub version: Option<CatalogVersion>,
}

impl Plan {
    pub fn get_kind(&self) -> Option<StatementKind> {
        self.analysis.as_ref().map(|analysis| analysis.kind)
    }

    pub fn is_read_only(&self) -> bool {
        self.get_kind() == Some(StatementKind::Query)
            && !(self.footprint.writes_database || self.footprint.uses_sequences)
    }
}

impl Operation {
    /// Whether it may write to one table more than once.
    pub fn repeats_write(&self, plan: &Plan) -> bool {
        let (Self::Statement(statement), Some(analysis)) = (self, &plan.analysis) else {
            return true;
        };
        let row_counts = statement.parameters.iter().map(RecordBatch::num_rows);
        analysis.repeats_write || row_counts.sum::<usize>() > 1
    }

    /// Plans outside a transaction.
    pub async fn plan(&self, lease: &mut ConnectionLease, catalog: &Catalog) -> Result<Plan> {
        self.plan_with_cache(lease, Some(catalog)).await
    }

    /// `catalog` must be `None` unless the connection sees exactly the committed catalog.
    pub async fn plan_with_cache(
        &self,
        lease: &mut ConnectionLease,
        catalog: Option<&Catalog>,
    ) -> Result<Plan> {
        let version = catalog.and_then(Catalog::get_version);
        let plan = match self {
            Self::Statement(statement) => statement.plan(&mut **lease, version).await?,
            Self::Load(load) => {
                let (table, footprint, has_triggers) = load.plan(lease, catalog).await?;
                Plan {
                    footprint,
                    analysis: None,
                    table: Some(table),
                    has_triggers,
                    version,
                }
            }
        };
        activity::record_tables(&plan.footprint.get_used());
        if plan.footprint.changes_catalog {
            activity::record_definition();
        }
        Ok(plan)
    }

    /// Runs in the connection's open transaction.
    pub async fn run(
        &self,
        plan: &Plan,
        connection: &mut dyn EngineConnection,
        runtime: &Runtime,
        ticket: &AdmissionTicket,
    ) -> Result<Outcome> {
        match self {
            Self::Statement(statement) => {
                // A restart would repeat the rows that the client has.
                let before_reply = || {
                    ticket.forbid_restart();
                    ticket.cancellation.check()
                };
                statement
                    .run(plan, connection, &runtime.spool_space, before_reply)
                    .await
            }
            Self::Load(load) => load.run(plan, connection, runtime).await,
        }
    }
}

impl Statement {
    pub async fn plan(
        &self,
        connection: &mut dyn EngineConnection,
        version: Option<CatalogVersion>,
    ) -> Result<Plan> {
        self.grant.check_text(&self.sql)?;
        let analysis = analyze_within_grant(connection, &self.grant, &self.sql)
            .await?
            .analysis;
        if self.is_read_only && self.changes_stored_objects(&analysis) {
            return Err(SequencerError::Invalid(
                "a transaction that begins as READ ONLY cannot write to the database or advance a sequence".to_owned(),
            ));
        }
        Ok(Plan {
            footprint: Footprint::from_analysis(&analysis),
            analysis: Some(analysis),
            table: None,
            has_triggers: false,
            version,
        })
    }

    /// `analysis.writes_database` is also true for some statements that only read.
    fn changes_stored_objects(&self, analysis: &StatementAnalysis) -> bool {
        let is_stored = |name: &TableName| !name.is_temporary();
        let defined_names = analysis.defined_objects.iter().map(|(_, name)| name);
        let sql = self.sql.to_ascii_lowercase();
        // A computed table name reaches the sequences of all views.
        let advances_sequence = analysis.uses_sequences
            && (analysis.used_sequences.as_ref()).is_none_or(|names| names.iter().any(is_stored))
            && (analysis.sets_sequences
                || sql.contains("nextval")
                || !(analysis.reads_unknown_tables || sql.contains("currval")));
        advances_sequence
            || analysis.writes_unknown_tables
            || (analysis.written_tables.iter().chain(defined_names)).any(is_stored)
    }

    /// Calls `before_reply` before the client receives the first rows of a streamed result.
    pub async fn run(
        &self,
        plan: &Plan,
        connection: &mut dyn EngineConnection,
        spool_space: &Arc<SpoolSpace>,
        before_reply: impl Fn() -> Result<()>,
    ) -> Result<Outcome> {
        let mut parameter_batches: Vec<_> = self.parameters.iter().cloned().map(Some).collect();
        if parameter_batches.is_empty() {
            parameter_batches.push(None);
        }
        let sender = (self.result_sender.as_ref())
            .filter(|_| plan.is_read_only() && parameter_batches.len() == 1);
        let mut changed_row_count = 0;
        let mut result: Option<Spool> = None;
        for parameters in parameter_batches {
            let execution = connection.execute(&self.sql, parameters).await?;
            changed_row_count += execution.changed_row_count;
            if let Some(schema) = execution.result_schema {
                if let Some(sender) = sender {
                    return Ok(Outcome {
                        rows: sender
                            .fetch_rows(connection, spool_space, schema, before_reply)
                            .await?,
                        ..Outcome::default()
                    });
                }
                let spool = result.get_or_insert_with(|| Spool::new(spool_space, schema));
                while let Some(batch) = connection.fetch_batch().await? {
                    spool.push(batch).await?;
                }
            }
        }
        if let Some(analysis) = plan.analysis.as_ref().filter(|_| self.grant.is_limited()) {
            check_defined_views(&self.grant, analysis, connection).await?;
        }
        Ok(Outcome {
            rows: result.map(Spool::into_rows),
            row_count: (plan.get_kind() != Some(StatementKind::Query)).then_some(changed_row_count),
            ..Outcome::default()
        })
    }
}

/// Checks the sequences before `sql` is bound, because binding can advance one.
pub async fn analyze_within_grant(
    connection: &mut dyn EngineConnection,
    grant: &Grant,
    sql: &str,
) -> Result<AnalyzedStatement> {
    if grant.is_limited() {
        grant.check_sequence_arguments(&connection.list_sequence_arguments(sql).await?)?;
    }
    let statement = connection.analyze(sql).await?;
    grant.check_analysis(&statement.analysis)?;
    Ok(statement)
}

/// Runs after the statement, in its transaction: the plan of CREATE VIEW does not show what the view
/// reads.
async fn check_defined_views(
    grant: &Grant,
    analysis: &StatementAnalysis,
    connection: &mut dyn EngineConnection,
) -> Result<()> {
    let objects = analysis.defined_objects.iter();
    for (_, view) in objects.filter(|(object_type, _)| *object_type == ObjectType::View) {
        let [catalog, schema, name] =
            [&view.catalog, &view.schema, &view.name].map(|part| quote_string(part));
        let sql = format!(
            "SELECT 1 FROM system.main.duckdb_views() WHERE (lower(database_name), lower(schema_name), lower(view_name))
                = (lower({catalog}), lower({schema}), lower({name}))"
        );
        if !connection.query_strings::<1>(&sql).await?.is_empty() {
            let query = format!("FROM {}", view.to_sql());
            analyze_within_grant(connection, grant, &query).await?;
        }
    }
    Ok(())
}

impl Load {
    /// Also returns whether the table has triggers.
    async fn plan(
        &self,
        lease: &mut ConnectionLease,
        catalog: Option<&Catalog>,
    ) -> Result<(TableName, Footprint, bool)> {
        let description = self.find_table(lease, catalog).await?;
        let has_triggers = (description.iter()).any(|table| table.definition.has_triggers);
        let (table, mut footprint, equivalent_sql) = match description {
            Some(description) => {
                let definition = &description.definition;
                let table = definition.name.clone();
                let mut footprint = Footprint::from_load(&table, false);
                footprint.needs_checkpoint = definition.inserts_need_checkpoint;
                footprint.uses_sequences = definition.has_non_constant_defaults;
                // A temporary table's default may advance a stored sequence.
                footprint.writes_database |= footprint.uses_sequences;
                let sql = format!("INSERT INTO {} DEFAULT VALUES", table.to_sql());
                if footprint.uses_sequences {
                    footprint.sequences = match lease.analyze(&sql).await {
                        Ok(statement) => Footprint::from_analysis(&statement.analysis).sequences,
                        Err(error) if error.is_fatal() => return Err(error.into()),
                        // The load reports the error, if it needs the expression.
                        Err(_) => TableSet::all(),
                    };
                }
                // The check of a foreign key reads another table.
                let needs_analysis =
                    has_triggers || (definition.has_keys && self.grant.is_limited());
                (table, footprint, needs_analysis.then_some(sql))
            }
            None => {
                let table = self.resolve_new_table(lease).await?;
                // No stored object can depend on a temporary table.
                let replaces_table = self.mode == IngestMode::Replace
                    && !table.is_temporary()
                    && lease.describe_table(&table.to_reference()).await?.is_some();
                let sql = replaces_table.then(|| format!("DROP TABLE {}", table.to_sql()));
                (table.clone(), Footprint::from_load(&table, true), sql)
            }
        };
        self.grant.check_tables([&table])?;
        if let Some(sql) = equivalent_sql {
            let statement = analyze_within_grant(&mut **lease, &self.grant, &sql).await?;
            footprint.extend(&Footprint::from_analysis(&statement.analysis));
        }
        Ok((table, footprint, has_triggers))
    }

    /// Returns `None` if the load creates its table.
    async fn find_table(
        &self,
        lease: &mut ConnectionLease,
        catalog: Option<&Catalog>,
    ) -> Result<Option<Arc<TableDescription>>> {
        if !self.is_append() {
            return Ok(None);
        }
        let catalog = catalog.filter(|_| !lease.has_state());
        if let Some(table) = catalog.and_then(|catalog| catalog.get_description(&self.table)) {
            return Ok(Some(table));
        }
        match lease.describe_table(&self.table).await? {
            None if self.mode == IngestMode::Append => Err(SequencerError::Invalid(format!(
                "table {} does not exist: create it, or ingest in mode create or create_append",
                self.table.to_sql()
            ))),
            table => Ok(table.map(Arc::new)),
        }
    }

    async fn resolve_new_table(&self, lease: &mut ConnectionLease) -> Result<TableName> {
        if let (Some(catalog), Some(schema)) = (&self.table.catalog, &self.table.schema) {
            return Ok(TableName::new(catalog, schema, &self.table.name));
        }
        // The table's own name could resolve to a temporary table that shadows the new one.
        let unused_name = TableReference {
            name: UNUSED_TABLE_NAME.to_owned(),
            ..self.table.clone()
        };
        let location = lease.resolve_table(&unused_name).await?;
        Ok(TableName::new(
            &location.catalog,
            &location.schema,
            &self.table.name,
        ))
    }

    async fn run(
        &self,
        plan: &Plan,
        connection: &mut dyn EngineConnection,
        runtime: &Runtime,
    ) -> Result<Outcome> {
        let table = plan.table.as_ref().expect("the plan of a load has a table");
        let create_mode = match self.mode {
            IngestMode::Create => Some(CreateMode::Create),
            IngestMode::Replace => Some(CreateMode::Replace),
            IngestMode::CreateAppend
                if !plan.footprint.redefined.is_empty() || table.is_temporary() =>
            {
                Some(CreateMode::CreateIfMissing)
            }
            IngestMode::CreateAppend | IngestMode::Append => None,
        };
        if self.is_append()
            && self.expected_schema.is_some()
            && let Some(description) = connection.describe_table(&table.to_reference()).await?
        {
            self.check_column_types(&description)?;
        }
        let schema = self.rows.schema();
        if let Some(mode) = create_mode {
            let reference = TableReference {
                name: self.table.name.clone(),
                ..table.to_reference()
            };
            connection
                .create_table(&reference, self.rows.get_table_schema(), mode)
                .await?;
        }
        connection.check_unique_indexes(table).await?;
        // The columns of an empty load must fit too.
        let empty_chunk =
            (self.rows.row_count() == 0).then(|| Ok(vec![RecordBatch::new_empty(schema.clone())]));
        let chunks = self.rows.read_chunks().chain(stream::iter(empty_chunk));
        let writer = &runtime.row_group_writer;
        let rows_hash = self.rows.compute_hash().await?;
        // Each call of `writer` is a statement, and would fire the statement triggers. It would also run
        // them without the workarounds for DuckDB's planner.
        if plan.has_triggers {
            let buffer = TableName::new("temp", "main", crate::engine::LOAD_BUFFER_TABLE);
            let names = (schema.fields().iter()).map(|field| quote_identifier(field.name()));
            let names = Vec::from_iter(names).join(", ");
            let (target, source) = (table.to_sql(), buffer.to_sql());
            let sql =
                format!("CREATE TEMPORARY TABLE {source} AS SELECT {names} FROM {target} LIMIT 0");
            connection.execute_trusted(&sql, None).await?;
            writer
                .append(connection, &buffer, 0, chunks.boxed())
                .await?;
            // Unlike a trusted statement, it is refused if the table's indexes exceed the memory.
            let sql = format!("INSERT INTO {target} ({names}) FROM {source} /* {rows_hash} */");
            connection.execute(&sql, None).await?;
            (connection.execute_trusted(&format!("DROP TABLE {source}"), None)).await?;
        } else {
            connection.start_ingest(table, rows_hash)?;
            writer.append(connection, table, 0, chunks.boxed()).await?;
        }
        Ok(Outcome {
            row_count: Some(self.rows.row_count()),
            ..Outcome::default()
        })
    }
}

/// The hash of a transaction that runs `operation` after the operations that `previous` covers.
pub fn hash_operation(previous: Option<u64>, operation: &Operation) -> Result<u64> {
    let (text, values) = match operation {
        Operation::Statement(statement) => (
            statement
                .keyed_sql
                .as_ref()
                .unwrap_or(&statement.sql)
                .clone(),
            hash_parameters(&statement.parameters)?,
        ),
        Operation::Load(load) => (
            format!(
                "{} {}",
                load.mode == IngestMode::Replace,
                load.table.to_sql()
            ),
            load.rows.get_hash(),
        ),
    };
    Ok(combine_hashes(&text, previous.into_iter().chain([values])))
}

/// Returns the loads if `operations` are one load, and any number of appends to its table.
pub fn get_loads_of_one_table(operations: &[Operation]) -> Option<Vec<&Load>> {
    let loads = operations.iter().map(|operation| match operation {
        Operation::Load(load) => Some(load),
        Operation::Statement(_) => None,
    });
    let loads: Vec<_> = loads.collect::<Option<_>>()?;
    let continues_first = |load: &&Load| load.is_append() && load.table == loads[0].table;
    loads[1..].iter().all(continues_first).then_some(loads)
}
