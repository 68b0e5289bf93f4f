//! A connection to the model engine. It runs the statements of [`super::statements`], and the
//! sequencer's CREATE, SELECT and DELETE statements on its protected tables.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use pagelayer_gateway::engine::*;

use super::Database;
use super::files::{Change, Row, Tables, Value};
use super::rows::{convert_to_batch, convert_to_rows, create_id_batch};
use super::staging::plan_staging_command;
use super::statements::{Statement, create_name, matches_condition, parse_name_after};

/// It reports a key, so that its ingests take the statement path. The key is not enforced, so a
/// write that is applied twice shows as a duplicate row.
pub const KEYED_TABLE: &str = "ledger";
const MAX_SCAN_MS: u64 = 512;
const MAX_STAGING_STEP_MS: u64 = 256;

struct Transaction {
    database: Arc<Database>,
    /// Taken at BEGIN, and includes `changes`.
    snapshot: Option<Tables>,
    changes: Vec<Change>,
    blocks_checkpoints: bool,
}

impl Drop for Transaction {
    fn drop(&mut self) {
        (self.database.blocking_transaction_count)
            .fetch_sub(usize::from(self.blocks_checkpoints), Ordering::Relaxed);
    }
}

pub(super) struct ModelConnection {
    database: Arc<Database>,
    transaction: Option<Transaction>,
    result: Option<RecordBatch>,
}

impl ModelConnection {
    pub fn new(database: Arc<Database>) -> Self {
        Self {
            database,
            transaction: None,
            result: None,
        }
    }

    fn get_tables(&mut self) -> Tables {
        let get_committed = || self.database.committed.lock().clone();
        match &mut self.transaction {
            Some(transaction) => transaction
                .snapshot
                .get_or_insert_with(get_committed)
                .clone(),
            None => get_committed(),
        }
    }

    fn get_rows(&mut self, name: &str) -> EngineResult<Arc<Vec<Row>>> {
        let rows = self.get_tables().remove(name);
        rows.ok_or_else(|| EngineError::new(EngineErrorKind::NotFound, format!("no table {name}")))
    }

    async fn make_change(&mut self, change: Change) -> EngineResult<()> {
        let mut tables = self.get_tables();
        let Some(transaction) = &mut self.transaction else {
            return self.commit_changes(vec![change]).await;
        };
        if !matches!(change, Change::Insert(..) | Change::CreateTable(_))
            && !transaction.blocks_checkpoints
        {
            transaction.blocks_checkpoints = true;
            (self.database.blocking_transaction_count).fetch_add(1, Ordering::Relaxed);
        }
        change.apply(&mut tables);
        transaction.snapshot = Some(tables);
        transaction.changes.push(change);
        Ok(())
    }

    async fn commit_changes(&mut self, changes: Vec<Change>) -> EngineResult<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let database = self.database.clone();
        let commit = async move {
            let mut files = database.files.lock().await;
            (files.commit(&database.volume, &database.random, &changes)).await?;
            *database.committed.lock() = files.tables.clone();
            Ok(())
        };
        self.database.run_file_operation(commit).await
    }

    async fn insert_rows(&mut self, table: &str, rows: Vec<Row>) -> EngineResult<u64> {
        self.get_rows(table)?;
        let row_count = rows.len() as u64;
        self.make_change(Change::Insert(table.to_owned(), rows))
            .await?;
        Ok(row_count)
    }

    async fn replace_table(&mut self, table: &str) -> EngineResult<()> {
        self.make_change(Change::DropTable(table.to_owned()))
            .await?;
        self.make_change(Change::CreateTable(table.to_owned()))
            .await
    }

    /// Returns the number of changed rows, and leaves the rows of a query in `result`.
    async fn run_statement(&mut self, sql: &str) -> EngineResult<u64> {
        self.result = None;
        match Statement::parse(sql) {
            Some(Statement::Rebuild(table)) => {
                let rows = self.get_rows(table)?.to_vec();
                self.database.random.sleep_up_to(MAX_SCAN_MS).await;
                self.replace_table(table).await?;
                return self.insert_rows(table, rows).await;
            }
            Some(Statement::Select(tables)) => {
                let rows = [self.get_rows(tables[0])?, self.get_rows(tables[1])?];
                self.result = convert_to_batch(&rows.map(|rows| rows.to_vec()).concat());
                return Ok(0);
            }
            Some(Statement::InsertValue { table, id }) => {
                return self
                    .insert_rows(table, vec![vec![Value::Integer(id)]])
                    .await;
            }
            Some(Statement::Copy { source, target }) => {
                let rows = self.get_rows(source)?.to_vec();
                self.database.random.sleep_up_to(MAX_SCAN_MS).await;
                return self.insert_rows(target, rows).await;
            }
            Some(Statement::Rename { old_name, new_name }) => {
                let change = Change::RenameTable(old_name.to_owned(), new_name.to_owned());
                return self.make_change(change).await.map(|()| 0);
            }
            _ => {}
        }
        if sql.starts_with("CREATE TABLE") {
            let name = parse_name_after(sql, "EXISTS");
            self.make_change(Change::CreateTable(name)).await?;
        } else if sql.contains("duckdb_tables()") {
            let names = self.get_tables().into_keys();
            let rows: Vec<_> = names.map(|name| vec![Value::Text(name)]).collect();
            self.result = convert_to_batch(&rows);
        } else if sql.contains("duckdb_memory()") {
            // The model reports no memory.
        } else if sql.contains("duckdb_sequences()") {
            // The model has no sequences.
        } else if sql.contains("current_schemas(") {
            // The model has no search path.
        } else if sql.starts_with("SELECT") {
            let rows = self.get_rows(&parse_name_after(sql, "FROM"))?;
            self.result = convert_to_batch(&rows);
        } else if let Some((_, condition)) = sql.split_once(" WHERE ") {
            let name = parse_name_after(sql, "FROM");
            let mut rows = self.get_rows(&name)?.to_vec();
            rows.retain(|row| matches_condition(condition, row));
            let row_count = rows.len() as u64;
            if row_count > 0 {
                self.make_change(Change::Delete(name, rows)).await?;
            }
            return Ok(row_count);
        } else {
            assert!(
                sql.starts_with("CREATE SCHEMA"),
                "the model engine cannot run {sql:?}"
            );
        }
        Ok(0)
    }
}

fn describe_table(name: &str) -> TableDescription {
    let column = ColumnDescription {
        name: "id".to_owned(),
        duckdb_type: "UBIGINT".to_owned(),
        is_nullable: false,
        default_expression: None,
    };
    TableDescription {
        definition: TableDefinition {
            name: create_name(name),
            columns: vec![column],
            has_keys: name == KEYED_TABLE,
            has_checks: false,
            has_indexes: false,
            has_generated_columns: false,
            has_non_constant_defaults: false,
            has_triggers: false,
            inserts_need_checkpoint: false,
            max_append_row_bytes: u64::MAX,
        },
        schema: create_id_batch(&[]).schema(),
    }
}

#[async_trait]
impl EngineConnection for ModelConnection {
    async fn split(&mut self, sql: &str) -> EngineResult<Vec<ScriptStatement>> {
        self.database.begin_call().await?;
        let create_statement = |sql: &str| ScriptStatement {
            row_insert: None,
            sql: sql.trim().to_owned(),
            control_kind: Statement::parse(sql.trim())
                .map(|statement| statement.analyze().kind)
                .filter(|kind| {
                    matches!(
                        kind,
                        StatementKind::Begin | StatementKind::Commit | StatementKind::Rollback
                    )
                }),
            creates_session_state: false,
            sets_search_path: false,
            may_return_rows: false,
            begins_read_only: false,
        };
        Ok(sql.split(';').map(create_statement).collect())
    }

    async fn list_sequence_arguments(&mut self, _statement: &str) -> EngineResult<Vec<String>> {
        Ok(Vec::new())
    }

    async fn analyze(&mut self, statement: &str) -> EngineResult<AnalyzedStatement> {
        self.database.begin_call().await?;
        let statement = Statement::parse(statement).expect("the workload sends known statements");
        let analysis = statement.analyze();
        for table in &analysis.read_tables {
            self.get_rows(&table.name)?;
        }
        Ok(AnalyzedStatement {
            analysis,
            parameter_schema: Arc::new(Schema::empty()),
            result_schema: Arc::new(Schema::empty()),
        })
    }

    async fn execute(
        &mut self,
        statement: &str,
        _: Option<RecordBatch>,
    ) -> EngineResult<Execution> {
        self.database.begin_call().await?;
        Ok(Execution {
            changed_row_count: self.run_statement(statement).await?,
            result_schema: self.result.as_ref().map(RecordBatch::schema),
        })
    }

    async fn fetch_batch(&mut self) -> EngineResult<Option<RecordBatch>> {
        self.database.begin_call().await?;
        Ok(self.result.take())
    }

    async fn execute_trusted(
        &mut self,
        sql: &str,
        _: Option<RecordBatch>,
    ) -> EngineResult<Vec<RecordBatch>> {
        self.database.begin_call().await?;
        for statement in sql.split(';') {
            self.run_statement(statement.trim()).await?;
        }
        Ok(Vec::from_iter(self.result.take()))
    }

    async fn begin(&mut self) -> EngineResult<()> {
        self.database.begin_call().await?;
        assert!(self.transaction.is_none(), "BEGIN inside a transaction");
        self.transaction = Some(Transaction {
            database: self.database.clone(),
            snapshot: Some(self.database.committed.lock().clone()),
            changes: Vec::new(),
            blocks_checkpoints: false,
        });
        Ok(())
    }

    async fn commit(&mut self) -> EngineResult<()> {
        self.database.begin_call().await?;
        let mut transaction = self
            .transaction
            .take()
            .expect("COMMIT inside a transaction");
        (self.commit_changes(std::mem::take(&mut transaction.changes))).await
    }

    async fn rollback(&mut self) -> EngineResult<()> {
        self.transaction = None;
        self.database.begin_call().await
    }

    async fn describe_table(
        &mut self,
        table: &TableReference,
    ) -> EngineResult<Option<TableDescription>> {
        self.database.begin_call().await?;
        Ok((self.get_rows(&table.name).ok()).map(|_| describe_table(&table.name)))
    }

    async fn append(&mut self, table: &TableName, batches: Vec<RecordBatch>) -> EngineResult<u64> {
        self.database.begin_call().await?;
        let rows = batches.iter().flat_map(convert_to_rows).collect();
        self.insert_rows(&table.name, rows).await?;
        Ok(batches.iter().map(|batch| batch.num_rows() as u64).sum())
    }

    async fn count_uncommitted_rows(&mut self, table: &TableName) -> EngineResult<u64> {
        self.database.begin_call().await?;
        let changes = (self.transaction.iter()).flat_map(|transaction| &transaction.changes);
        let row_counts = changes.map(|change| match change {
            Change::Insert(name, rows) if *name == table.name => rows.len() as u64,
            _ => 0,
        });
        Ok(row_counts.sum())
    }

    /// As in DuckDB, the rows end up behind those of any transaction that commits meanwhile.
    async fn find_next_uncommitted_row_id(&mut self, table: &TableName) -> EngineResult<u64> {
        self.database.begin_call().await?;
        Ok(self.get_rows(&table.name)?.len() as u64)
    }

    async fn delete_uncommitted_rows(
        &mut self,
        table: &TableName,
        row_ids: std::ops::Range<u64>,
    ) -> EngineResult<u64> {
        self.database.begin_call().await?;
        let positions = row_ids.start as usize..row_ids.end as usize;
        let rows = self.get_rows(&table.name)?[positions].to_vec();
        let transaction = self.transaction.as_mut().expect("it has inserted the rows");
        for change in &mut transaction.changes {
            if let Change::Insert(name, inserted_rows) = change
                && *name == table.name
            {
                inserted_rows.retain(|row| !rows.contains(row));
            }
        }
        Ok(rows.len() as u64)
    }

    async fn rewrite_last_rows(&mut self, table: &TableName, row_count: u64) -> EngineResult<u64> {
        self.database.begin_call().await?;
        let rows = self.get_rows(&table.name)?;
        let tail = rows[rows.len().saturating_sub(row_count as usize)..].to_vec();
        let duration_ms = self.database.random.draw_in(0..MAX_SCAN_MS);
        tokio::time::sleep(std::time::Duration::from_millis(duration_ms)).await;
        self.database.history.lock().tail_rewrite_count += 1;
        self.make_change(Change::Delete(table.name.clone(), tail.clone()))
            .await?;
        self.insert_rows(&table.name, tail).await
    }

    async fn create_table(
        &mut self,
        table: &TableReference,
        _: SchemaRef,
        mode: CreateMode,
    ) -> EngineResult<()> {
        self.database.begin_call().await?;
        if mode == CreateMode::Replace {
            self.replace_table(&table.name).await?;
        } else {
            (self.make_change(Change::CreateTable(table.name.clone()))).await?;
        }
        Ok(())
    }

    /// The model has no indexes.
    async fn check_unique_indexes(&mut self, _: &TableName) -> EngineResult<()> {
        Ok(())
    }

    async fn resolve_table(&mut self, table: &TableReference) -> EngineResult<TableName> {
        Ok(create_name(&table.name))
    }

    async fn run_staging_command(
        &mut self,
        command: StagingCommand,
        _: Option<SchemaRef>,
    ) -> EngineResult<Option<u64>> {
        self.database.begin_call().await?;
        if let StagingCommand::Attach {
            copied_row_count, ..
        } = command
        {
            let mut events = self.database.history.lock();
            events.attachment_count += 1;
            events.rebuild_count += u64::from(copied_row_count > 0);
        }
        let Some((row_count, changes)) = plan_staging_command(&self.get_tables(), command) else {
            return Ok(None);
        };
        self.database.random.sleep_up_to(MAX_STAGING_STEP_MS).await;
        for change in changes {
            self.make_change(change).await?;
        }
        Ok(Some(row_count))
    }

    async fn checkpoint(&mut self, _: VacuumMode) -> EngineResult<CheckpointOutcome> {
        self.database.begin_call().await?;
        if self
            .database
            .blocking_transaction_count
            .load(Ordering::Relaxed)
            > 0
        {
            let reason = "a transaction has uncommitted changes".to_owned();
            return Ok(CheckpointOutcome::Refused { reason });
        }
        let database = self.database.clone();
        let checkpoint = async move {
            let mut files = database.files.lock().await;
            database.delay_checkpoint().await;
            files.checkpoint(&database.volume, &database.random).await
        };
        self.database.run_file_operation(checkpoint).await?;
        Ok(CheckpointOutcome::Done)
    }

    /// The model has no session settings.
    async fn get_cast_settings(&mut self) -> EngineResult<Option<CastSettings>> {
        Ok(None)
    }

    /// The model writes no catalog that it cannot load, so a failed check is not simulated.
    async fn check_file(&mut self) -> EngineResult<()> {
        Ok(())
    }

    /// The model has no partitioned tables, so rolls and merges are not simulated.
    async fn roll_partitions(&mut self) -> EngineResult<u64> {
        Ok(0)
    }

    async fn compact_partitions(
        &mut self,
        _table: &TableName,
        _max_partition_count: u64,
        _row_count: u64,
    ) -> EngineResult<Option<u64>> {
        Ok(None)
    }

    /// The tables' summaries are not simulated.
    async fn list_tables(&mut self) -> EngineResult<Vec<pagelayer_core::TableSummary>> {
        Ok(Vec::new())
    }

    fn get_interrupter(&self) -> Interrupter {
        Arc::new(|| {})
    }
}
