//! The interface of gateways and query services to DuckDB, which runs in a child process.
//!
//! - Every method that takes a writer's SQL applies the guard and fails with `Denied`. Only
//!   [`EngineConnection::execute_trusted`] does not.
//! - The engine never checkpoints unless [`EngineConnection::checkpoint`] is called.
//! - Dropping a connection interrupts its statement and rolls its transaction back.
//! - Dropping the future of a call leaves its outcome unknown, and every later call on that
//!   connection fails. To cancel a call and keep the connection, use its [`Interrupter`].

mod connection;
mod control;
mod exit;
mod file_reader;
mod launcher;
mod local_cast;
mod process;
mod quarantine;
mod reader_connection;
mod template;

use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
pub use exit::EngineExit;
pub use file_reader::{FileReaders, FileRows, Upload};
use futures::StreamExt;
use futures::stream::BoxStream;
pub use launcher::{EngineFiles, EngineRole, ProcessLauncher, StartingEngine, get_memory_bytes};
pub use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
pub use pagelayer_engine_protocol::files::*;
pub use pagelayer_engine_protocol::search_path::{
    format_dependency_schemas_query, format_search_path_setting,
};
pub use pagelayer_engine_protocol::types::*;
pub use process::EngineProcess;
pub use quarantine::Quarantine;
pub use reader_connection::ReaderConnection;
pub use template::format_template;

/// Whether a failed engine has reported its own error, as opposed to being killed or stalled.
pub async fn has_reported_failure(engine: &dyn Engine) -> bool {
    const TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);
    let check =
        async { engine.ping().await.is_ok() || engine.wait_for_exit().await.is_reported_error() };
    tokio::time::timeout(TIMEOUT, check).await.unwrap_or(false)
}

/// Marks `error` as a failure to open the database. It stays fatal unless the files are its likely cause.
pub async fn convert_open_error(
    engine: &dyn Engine,
    error: EngineError,
    is_writer: bool,
) -> EngineError {
    // The caller of a read-only engine makes a fatal error retryable.
    let is_fatal = error.is_fatal() && !(is_writer && has_reported_failure(engine).await);
    EngineError {
        kind: match is_fatal {
            true => EngineErrorKind::Fatal,
            false => EngineErrorKind::Invalid,
        },
        cause: Some(ErrorCause::Open),
        message: format!("the engine cannot open the database: {error}"),
    }
}

/// The operator's settings for the engine.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct EngineOptions {
    /// DuckDB's memory limit; it spills to disk beyond that [default: a quarter of the memory].
    #[arg(long, value_name = "SIZE")]
    pub engine_memory_limit: Option<bytesize::ByteSize>,
    /// DuckDB's thread count [default: the core count].
    #[arg(long, value_name = "COUNT")]
    pub engine_threads: Option<usize>,
    /// The oldest DuckDB release that can read a new database, such as v1.5.0 [default: v2.0.0].
    /// DuckDB 1.5 cannot open a database of the default version, which triggers need.
    /// An existing or imported database keeps its version.
    #[arg(long, value_name = "VERSION")]
    pub storage_version: Option<String>,
    /// The percentage of the time that checkpoints may spend merging small or partly deleted row
    /// groups. It delays snapshots by that share of the seal interval; 0 turns it off [default: 2].
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(0..=100))]
    pub vacuum_percent: Option<u8>,
    /// The engine reopens the database after writing this many rows, which frees about 0.4 bytes
    /// for each outside its memory limit [default: 2000000000].
    #[arg(long, value_name = "COUNT")]
    pub engine_reopen_rows: Option<u64>,
}

/// Dropping it kills the engine, and then frees `resources`.
pub struct SecondEngine {
    pub engine: Arc<dyn Engine>,
    pub resources: Box<dyn Send + Sync>,
}

impl Drop for SecondEngine {
    fn drop(&mut self) {
        self.engine.kill();
    }
}

/// The table of a [`QueryResult`].
pub const RESULT_TABLE: &str = "result";

/// A DuckDB file that the main engine can attach. Dropping it removes the file's directory.
pub struct QueryResult {
    pub path: PathBuf,
}

impl Drop for QueryResult {
    fn drop(&mut self) {
        if let Some(directory) = self.path.parent().map(PathBuf::from) {
            // The next engine start removes whatever this leaves, also if no thread can start.
            let _ = std::thread::Builder::new().spawn(move || std::fs::remove_dir_all(directory));
        }
    }
}

/// Dropping it restores the limit, as soon as the statements use less than that.
pub struct RaisedMemoryLimit {
    _connection: connection::ProcessConnection,
}

/// One DuckDB instance. Dropping it kills the process.
#[async_trait]
pub trait Engine: Send + Sync + 'static {
    async fn connect(&self) -> EngineResult<Box<dyn EngineConnection>>;

    /// Converts `batch` to exactly `table.schema`: matches columns by name, casts them, fills in
    /// constant defaults and checks NOT NULL. If the table supports the append path, appending
    /// the result cannot fail. Never waits for a checkpoint, a commit or the database file.
    /// Fails with `ResourceExhausted` if the values are valid, but the schema cannot hold them.
    async fn cast_batch(
        &self,
        table: &TableDescription,
        settings: Option<&CastSettings>,
        batch: RecordBatch,
    ) -> EngineResult<RecordBatch>;

    /// Makes later connections report writers' statements to `quarantine`, and obey its refusals.
    fn set_quarantine(&self, _quarantine: Arc<Quarantine>) {}

    /// Gives the engine memory beyond its limit. Open transactions may have filled it.
    async fn raise_memory_limit(&self) -> Option<RaisedMemoryLimit> {
        None
    }

    /// Whether the engine refuses writes until its next checkpoint.
    fn is_checkpoint_due(&self) -> bool {
        false
    }

    /// Returns once the process has answered. Never waits for a statement or a checkpoint.
    async fn ping(&self) -> EngineResult<()>;

    /// The process exits after any fatal error.
    async fn wait_for_exit(&self) -> EngineExit;

    /// Sends SIGKILL, so nothing more is written. The process exits only once its pending file
    /// operations are answered or aborted.
    fn kill(&self);
}

/// Interrupts the call in progress on one connection, which then fails with `Interrupted` unless
/// it completes first. Has no effect on later calls.
pub type Interrupter = Arc<dyn Fn() + Send + Sync>;

/// One DuckDB connection, in autocommit mode outside `begin` and `commit`. After an error in a
/// transaction, call `rollback`.
#[async_trait]
pub trait EngineConnection: Send + 'static {
    /// Splits a writer's SQL into statements. Only parses.
    async fn split(&mut self, sql: &str) -> EngineResult<Vec<ScriptStatement>>;

    /// [`StatementAnalysis::sequence_arguments`] without the binding, which can advance a sequence.
    async fn list_sequence_arguments(&mut self, statement: &str) -> EngineResult<Vec<String>>;

    /// Binds one statement without running it. The result holds until the catalog changes.
    async fn analyze(&mut self, statement: &str) -> EngineResult<AnalyzedStatement>;

    /// Runs one statement of a writer, once for each row of `parameters` if there are any. A write
    /// is complete on return. Rows follow through `fetch_batch`, until any other call discards
    /// them. Refuses BEGIN, COMMIT and ROLLBACK.
    async fn execute(
        &mut self,
        statement: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<Execution>;

    /// Reports the next `append_each`, and the commit, to the quarantine as a client's ingest of the
    /// rows with `rows_hash`. Fails if that is refused. Acknowledged appends never call it.
    fn start_ingest(&mut self, _table: &TableName, _rows_hash: u64) -> EngineResult<()> {
        Ok(())
    }

    /// Keeps the whole engine from spilling until `resume_spilling`, `commit` or `rollback`. Any call
    /// that has to spill meanwhile fails, and interrupts this connection. Returns a number that changes
    /// with each spill. Returns `None`, without an effect, if anything is spilled.
    async fn suspend_spilling(&mut self) -> EngineResult<Option<u64>> {
        Ok(Some(0))
    }

    /// Returns whether any call has had to spill since `suspend_spilling`.
    async fn resume_spilling(&mut self) -> EngineResult<bool> {
        Ok(false)
    }

    /// The next rows of the last `execute`, or `None` at the end.
    async fn fetch_batch(&mut self) -> EngineResult<Option<RecordBatch>>;

    /// Runs the gateway's own statements, and returns the rows of the last. With `parameters`,
    /// `sql` is one statement, which runs once for each row.
    async fn execute_trusted(
        &mut self,
        sql: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<Vec<RecordBatch>>;

    /// Creates the table `table_sql` from a client's `query`, which runs as it would in [`Self::execute`].
    async fn store_query(&mut self, table_sql: &str, query: &str) -> EngineResult<()> {
        let sql = format!("CREATE TABLE {table_sql} AS {query}");
        self.execute_trusted(&sql, None).await.map(drop)
    }

    /// Starts a transaction and takes its snapshot.
    async fn begin(&mut self) -> EngineResult<()>;

    /// After an error the transaction is rolled back.
    async fn commit(&mut self) -> EngineResult<()>;

    /// Succeeds also if no transaction is open.
    async fn rollback(&mut self) -> EngineResult<()>;

    /// `None` if no table has that name. Fails with `Denied` in the protected schema.
    async fn describe_table(
        &mut self,
        table: &TableReference,
    ) -> EngineResult<Option<TableDescription>>;

    /// Inserts `batches`, which share one schema, in order, and returns the row count. Columns are
    /// matched by name and cast; missing ones take their defaults. It works on every table, also
    /// a protected one, so pass a writer's table through `describe_table` first.
    async fn append(&mut self, table: &TableName, batches: Vec<RecordBatch>) -> EngineResult<u64>;

    /// Runs [`Self::append`] for each of `calls`, and may send one while the previous one runs.
    /// Call it in a transaction, and roll that back after an error.
    async fn append_each(
        &mut self,
        table: &TableName,
        mut calls: BoxStream<'_, Vec<RecordBatch>>,
    ) -> EngineResult<()> {
        while let Some(batches) = calls.next().await {
            self.append(table, batches).await?;
        }
        Ok(())
    }

    /// The rows that the open transaction has inserted into `table`, or an upper bound. Of a
    /// partitioned table, those of the partition that has gained the most.
    async fn count_uncommitted_rows(&mut self, table: &TableName) -> EngineResult<u64>;

    /// The row id of the next row that the open transaction appends to `table`, if it has deleted none
    /// there. Fails with `Conflict` if a column hides the row ids.
    async fn find_next_uncommitted_row_id(&mut self, table: &TableName) -> EngineResult<u64>;

    /// Deletes the rows with `row_ids` that the open transaction has appended, and returns their count.
    async fn delete_uncommitted_rows(
        &mut self,
        table: &TableName,
        row_ids: std::ops::Range<u64>,
    ) -> EngineResult<u64>;

    /// Deletes up to `row_count` rows from the end of `table` and inserts them again, so that they
    /// share a row group with the rows that the transaction appends next. Returns their count.
    async fn rewrite_last_rows(&mut self, table: &TableName, row_count: u64) -> EngineResult<u64>;

    /// Creates a writer's table with the DuckDB types of `schema`. Catalog `temp` makes it temporary.
    async fn create_table(
        &mut self,
        table: &TableReference,
        schema: SchemaRef,
        mode: CreateMode,
    ) -> EngineResult<()>;

    /// The name that `table` has if it exists, or would have once created.
    async fn resolve_table(&mut self, table: &TableReference) -> EngineResult<TableName>;

    /// Fails if `table` has lost a UNIQUE index. `append` does not check that, because it also
    /// inserts acknowledged rows.
    async fn check_unique_indexes(&mut self, table: &TableName) -> EngineResult<()>;

    /// `None` if the connection has the default settings.
    async fn get_cast_settings(&mut self) -> EngineResult<Option<CastSettings>>;

    /// Runs CHECKPOINT. The connection must have no open transaction.
    async fn checkpoint(&mut self, vacuum_mode: VacuumMode) -> EngineResult<CheckpointOutcome>;

    /// Fails unless a new instance can open the database file. Nothing may commit meanwhile.
    async fn check_file(&mut self) -> EngineResult<()>;

    /// Starts a new partition for each partitioned table whose newest is full, and returns their
    /// count. No other transaction that writes may be open.
    async fn roll_partitions(&mut self) -> EngineResult<u64>;

    /// If `table` has more than `max_partition_count` partitions, moves up to `row_count` rows
    /// between two of them in one transaction, and returns the number moved.
    async fn compact_partitions(
        &mut self,
        table: &TableName,
        max_partition_count: u64,
        row_count: u64,
    ) -> EngineResult<Option<u64>>;

    /// Runs `command` atomically. Only `CreateFromSchema` takes a `schema`.
    async fn run_staging_command(
        &mut self,
        command: StagingCommand,
        schema: Option<SchemaRef>,
    ) -> EngineResult<Option<u64>>;

    /// The users' stored tables.
    async fn list_tables(&mut self) -> EngineResult<Vec<pagelayer_core::TableSummary>>;

    fn get_interrupter(&self) -> Interrupter;
}

impl dyn EngineConnection {
    /// Runs the gateway's own query, and returns its `N` columns as text. NULL becomes the empty text.
    pub async fn query_strings<const N: usize>(
        &mut self,
        sql: &str,
    ) -> EngineResult<Vec<[String; N]>> {
        let mut rows = Vec::new();
        for batch in self.execute_trusted(sql, None).await? {
            for row_index in 0..batch.num_rows() {
                let mut row = [const { String::new() }; N];
                for (text, column) in row.iter_mut().zip(batch.columns()) {
                    *text = arrow::util::display::array_value_to_string(column, row_index)?;
                }
                rows.push(row);
            }
        }
        Ok(rows)
    }
}

#[derive(Clone, Debug)]
pub struct AnalyzedStatement {
    pub analysis: StatementAnalysis,
    /// One field for each parameter; of the null type where the statement does not determine it.
    pub parameter_schema: SchemaRef,
    /// Has no fields unless the statement returns rows whose types are known before it runs.
    pub result_schema: SchemaRef,
}

#[derive(Clone, Debug)]
pub struct Execution {
    /// The rows inserted, updated or deleted, summed over the parameter rows.
    pub changed_row_count: u64,
    /// The schema of the rows that `fetch_batch` returns, if the statement returns rows.
    pub result_schema: Option<SchemaRef>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableDescription {
    pub definition: TableDefinition,
    /// One field for each stored column, in an Arrow type that holds every value exactly.
    pub schema: SchemaRef,
}

/// The size of the values in `batch`, without the unused parts of shared buffers.
pub fn get_batch_bytes(batch: &RecordBatch) -> usize {
    let sizes = batch.columns().iter().map(|column| {
        let size = column.to_data().get_slice_memory_size();
        size.unwrap_or_else(|_| column.get_array_memory_size())
    });
    sizes.sum()
}
