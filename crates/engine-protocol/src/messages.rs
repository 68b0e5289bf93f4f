//! The engine's standard input is a Unix packet socket that carries [`ControlMessage`]s. Each
//! connection is a Unix stream socket on which a [`Request`] frame and a `Result<Reply>` frame
//! alternate. The comments name the Arrow streams that follow the header.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::files::{FileFormat, TextOptions, UploadedFile};
use crate::reader::{ReaderReply, ReaderRequest};
use crate::types::*;

/// The gateway passes this as the engine's only argument.
pub const PROTOCOL_VERSION: u32 = 4;
/// The engine exits with this status after it has printed a fatal error.
pub const ERROR_EXIT_STATUS: i32 = 1;
pub const HOST_FAILURE_EXIT_STATUS: i32 = 75;
pub const SEAL_MEMORY_FACTOR: u64 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// Carries the descriptor of a new connection.
    Connect { connection_id: u64 },
    /// Interrupts the calls up to `call_number`. A connection numbers its calls from 1.
    Interrupt {
        connection_id: u64,
        call_number: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstanceSettings {
    pub spill_directory: PathBuf,
    pub memory_limit_bytes: u64,
    pub thread_count: Option<usize>,
    /// Reads the database file with `O_DIRECT`.
    pub uses_direct_io: bool,
    /// Further DuckDB settings, as names and values.
    pub options: Vec<(String, String)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OpenOptions {
    pub database_file: PathBuf,
    /// `None` opens the database read-only.
    pub writer: Option<WriterOptions>,
    /// Once the database is open, statements fail rather than take the process above this size.
    pub memory_ceiling_bytes: Option<u64>,
    pub settings: InstanceSettings,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WriterOptions {
    pub storage_version: Option<String>,
    /// `None` for DuckDB's default.
    pub row_group_rows: Option<u64>,
    pub vacuum_share: f64,
    /// The WAL may be rewritten so that it replays faster.
    pub is_fork: bool,
    pub reopen_row_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Creates the DuckDB instances and the guard for a later `Open` with equal settings.
    Initialize(InstanceSettings),
    Open(OpenOptions),
    /// Opens an empty database in memory, for the generated statements of a query service.
    OpenWorker {
        settings: InstanceSettings,
        memory_ceiling_bytes: u64,
        /// It can open no other files.
        slice_directory: PathBuf,
    },
    Ping,
    Split(String),
    ListSequenceArguments(String),
    Analyze(String),
    /// Optionally the parameters.
    Execute(String),
    FetchBatch,
    /// Optionally the parameters.
    ExecuteTrusted(String),
    /// The SQL name of a new table, and a client's query for its rows.
    StoreQuery(String, String),
    Begin,
    Commit,
    Rollback,
    DescribeTable(TableReference),
    ResolveTable(TableReference),
    CheckUniqueIndexes(TableName),
    /// The rows.
    Append(TableName),
    RewriteLastRows(TableName, u64),
    CountUncommittedRows(TableName),
    FindNextUncommittedRowId(TableName),
    DeleteUncommittedRows(TableName, std::ops::Range<u64>),
    /// The schema.
    CreateTable(TableReference, CreateMode),
    /// One batch.
    CastBatch(TableDefinition, Option<CastSettings>),
    Checkpoint(VacuumMode),
    CheckFile,
    RollPartitions,
    CompactPartitions {
        table: TableName,
        max_partition_count: u64,
        row_count: u64,
    },
    ListTables,
    /// For `CreateFromSchema`, the schema.
    Staging(StagingCommand),
    /// Only for a process without a database. `FetchBatch` then returns the rows in groups.
    ReadFile(Box<ReadFile>),
    Reader(ReaderRequest),
    /// Multiplies a writer's memory limit by [`SEAL_MEMORY_FACTOR`] until this connection closes.
    RaiseMemoryLimit,
    SuspendSpilling,
    ResumeSpilling,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFile {
    pub settings: InstanceSettings,
    /// Not empty. The rows of the later files are converted to the columns of the first.
    pub files: Vec<UploadedFile>,
    /// `None` derives it from the file's first bytes.
    pub format: Option<FileFormat>,
    pub options: TextOptions,
    /// The table whose types the text is converted to. `None` infers the types.
    pub table: Option<TableDefinition>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The rows, if the request yields any.
    Done,
    Statements(Vec<ScriptStatement>),
    SequenceArguments(Vec<String>),
    /// The parameter schema and the result schema.
    Analysis(StatementAnalysis),
    /// The result schema, if the statement returns rows.
    RowCount(u64),
    /// The schema, if the table exists.
    Table(Option<TableDefinition>),
    Name(TableName),
    Tables(Vec<pagelayer_core::TableSummary>),
    /// With whether the engine then reopened the database.
    Checkpoint(CheckpointOutcome, bool),
    /// The schema of the rows.
    FileOpened {
        header_line: Option<u64>,
    },
    Reader(ReaderReply),
    SpillGeneration(Option<u64>),
    SpillingResumed {
        has_failed_call: bool,
    },
}
