//! The types that the gateway and its engine process share.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The schema of the gateway's own tables. Writers' SQL may read it but not change it.
pub const PROTECTED_SCHEMA: &str = "__pagelayer";
/// Followed by an index's name, it names the view that records that the engine has dropped the index.
pub const DROPPED_INDEX_PREFIX: &str = "pagelayer_dropped_index_";
/// Followed by the quoted path of a table restore's rows, it lets that connection create the indexes
/// that clients may not. The engine then keeps the connection open.
pub const RESTORE_SOURCE_SETTING: &str = "SET VARIABLE pagelayer_restore_source = ";
/// The tables of [`PROTECTED_SCHEMA`]. The suffix is the format version.
pub const PROGRESS_TABLE: &str = "append_progress_v1";
pub const KEY_TABLE: &str = "idempotency_keys_v1";
pub const PROTECTED_TABLES: [&str; 2] = [PROGRESS_TABLE, KEY_TABLE];

/// Between a partitioned table's name and a partition's number. Writers may not change, or create,
/// an object whose name contains [`PROTECTED_SCHEMA`].
pub const PARTITION_INFIX: &str = "__pagelayer_partition_";

/// The start of the name of a table that holds the rows of an unfinished load.
pub const STAGING_PREFIX: &str = "__pagelayer_staging_";

/// The temporary table that collects the rows of a load into a table with triggers.
pub const LOAD_BUFFER_TABLE: &str = "pagelayer_load_buffer";

/// The option of `ALTER TABLE ... SET` that partitions a table, and of `RESET` that reverts it.
pub const PARTITION_OPTION: &str = "partition_max_rows";

/// What the caller should do about an [`EngineError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EngineErrorKind {
    /// Another transaction interfered. Roll back and retry.
    Conflict,
    /// The data violates a key, a check or NOT NULL.
    Constraint,
    /// The SQL or the data is wrong. A retry fails too.
    Invalid,
    /// The table does not exist.
    NotFound,
    /// The table exists already.
    AlreadyExists,
    /// Writers may not run this statement.
    Denied,
    /// The statement was interrupted.
    Interrupted,
    /// The engine ran out of memory or spill space. A retry may succeed.
    ResourceExhausted,
    /// The engine exited or is unusable. End the term: a commit in progress has an unknown outcome.
    Fatal,
}

/// Why a call has failed, where a caller needs more than the [`EngineErrorKind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorCause {
    /// A value does not convert to its type.
    Conversion,
    /// ROLLBACK has found no transaction.
    NoTransaction,
    /// The statement writes to a read-only database.
    ReadOnly,
    /// DuckDB blames this call for an error that can invalidate it.
    Crash,
    /// A `Crash` for lack of memory, as in a checkpoint.
    MemoryCrash,
    /// Another call has invalidated DuckDB.
    EarlierCrash,
    /// The process has started, and has not opened its database.
    Open,
    /// A checkpoint cannot bind an index that has replayed writes.
    UnboundIndex,
    MissingType,
    /// COMMIT has rolled the transaction back.
    FailedCommit,
    /// An allocation would exceed DuckDB's memory limit.
    MemoryLimit,
    /// Indexes fill the memory until the next checkpoint.
    IndexMemory,
    /// A failed DELETE may have left rows marked until the reopen that follows a checkpoint.
    MarkedRows,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct EngineError {
    pub kind: EngineErrorKind,
    pub cause: Option<ErrorCause>,
    pub message: String,
}

impl EngineError {
    pub fn new(kind: EngineErrorKind, message: impl ToString) -> Self {
        Self {
            kind,
            cause: None,
            message: message.to_string(),
        }
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(EngineErrorKind::Invalid, message)
    }

    pub fn denied(message: impl ToString) -> Self {
        Self::new(EngineErrorKind::Denied, message)
    }

    pub fn fatal(message: impl ToString) -> Self {
        Self::new(EngineErrorKind::Fatal, message)
    }

    pub fn has_cause(&self, cause: ErrorCause) -> bool {
        self.cause == Some(cause)
            || (cause, self.cause) == (ErrorCause::Crash, Some(ErrorCause::MemoryCrash))
    }

    pub fn is_fatal(&self) -> bool {
        self.kind == EngineErrorKind::Fatal
    }
}

/// A table or view as a client names it. Missing parts resolve as they do in SQL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableReference {
    pub catalog: Option<String>,
    pub schema: Option<String>,
    pub name: String,
}

impl TableReference {
    /// Splits `table` at the dots outside double quotes.
    pub fn parse(table: &str, schema: Option<String>) -> Result<Self, EngineError> {
        let mut is_quoted = false;
        let parts = table.split(|character| {
            is_quoted ^= character == '"';
            character == '.' && !is_quoted
        });
        let names = parts.map(|part| {
            let name = match part.trim().strip_prefix('"') {
                Some(rest) => rest
                    .strip_suffix('"')
                    .filter(|name| !name.replace("\"\"", "").contains('"'))?,
                None => Some(part.trim()).filter(|name| !name.contains('"'))?,
            };
            (!name.is_empty()).then(|| name.replace("\"\"", "\""))
        });
        let (catalog, schema, name) = match (names.collect::<Option<Vec<_>>>().as_deref(), schema) {
            (Some([name]), schema) => (None, schema, name.clone()),
            (Some([schema, name]), None) => (None, Some(schema.clone()), name.clone()),
            (Some([catalog, schema, name]), None) => {
                (Some(catalog.clone()), Some(schema.clone()), name.clone())
            }
            _ => {
                return Err(EngineError::invalid(format!(
                    "table is {table:?}: expected NAME, or SCHEMA.NAME without the option `schema`; put a name that has a dot or a quote in double quotes, as in SQL"
                )));
            }
        };
        Ok(Self {
            catalog,
            schema,
            name,
        })
    }

    pub fn unqualified(name: impl Into<String>) -> Self {
        Self {
            catalog: None,
            schema: None,
            name: name.into(),
        }
    }

    /// The quoted name, for use in SQL.
    pub fn to_sql(&self) -> String {
        let parts = [
            self.catalog.as_ref(),
            self.schema.as_ref(),
            Some(&self.name),
        ];
        let parts: Vec<_> = parts
            .into_iter()
            .flatten()
            .map(|part| quote_identifier(part))
            .collect();
        parts.join(".")
    }
}

/// A resolved table or view. The parts are ASCII-lowercased, as DuckDB compares them, so equal
/// values name the same object.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    /// The database's name, or `temp`.
    pub catalog: String,
    pub schema: String,
    pub name: String,
}

impl TableName {
    pub fn new(catalog: &str, schema: &str, name: &str) -> Self {
        Self {
            catalog: catalog.to_ascii_lowercase(),
            schema: schema.to_ascii_lowercase(),
            name: name.to_ascii_lowercase(),
        }
    }

    /// Whether the object belongs to one connection and is never stored.
    pub fn is_temporary(&self) -> bool {
        self.catalog.eq_ignore_ascii_case("temp")
    }

    pub fn to_reference(&self) -> TableReference {
        TableReference {
            catalog: Some(self.catalog.clone()),
            schema: Some(self.schema.clone()),
            name: self.name.clone(),
        }
    }

    /// The quoted and fully qualified name, for use in SQL.
    pub fn to_sql(&self) -> String {
        self.to_reference().to_sql()
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.name)
    }
}

/// A database file's catalog name is its stem, after this character if the stem has one.
pub const CATALOG_NAME_SEPARATOR: char = '~';

pub fn quote_identifier(identifier: &str) -> String {
    format!("\"{}\"", identifier.replace('"', "\"\""))
}

pub fn quote_string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementKind {
    /// SELECT, DESCRIBE, SHOW, EXPLAIN and the like. May still advance a sequence.
    Query,
    /// Only adds rows: INSERT without a conflict clause.
    Insert,
    /// UPDATE, DELETE, TRUNCATE, MERGE, or INSERT with a conflict clause.
    Modify,
    /// CREATE TABLE ... AS.
    CreateTableAs,
    /// Every other CREATE, ALTER, DROP and COMMENT, and ANALYZE.
    Definition,
    /// Changes only the connection: SET VARIABLE, USE, SET TimeZone.
    Session,
    Begin,
    Commit,
    Rollback,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectType {
    Schema,
    View,
    Macro,
    Sequence,
    Type,
    Index,
    Trigger,
}

/// What the syntax alone says of a statement, which may not bind before its turn in its script.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptStatement {
    pub sql: String,
    /// `Begin`, `Commit` or `Rollback`.
    pub control_kind: Option<StatementKind>,
    /// It changes a setting or a variable, or creates a temporary object.
    pub creates_session_state: bool,
    pub sets_search_path: bool,
    /// False only if its keywords show that it returns no rows.
    pub may_return_rows: bool,
    /// It begins a READ ONLY transaction.
    pub begins_read_only: bool,
    pub row_insert: Option<RowInsert>,
}

/// `INSERT INTO table [(column, ...)] VALUES (...)` with one row, and no other clause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowInsert {
    pub table: TableReference,
    /// Empty without a column list. Otherwise there is one for each value.
    pub columns: Vec<String>,
    pub values: RowValues,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowValues {
    /// The statement's parameters, each once and in order.
    Parameters {
        count: usize,
    },
    Literals(Vec<Literal>),
}

/// A constant with the type that DuckDB's parser gives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Literal {
    Null,
    Boolean(bool),
    Integer(i64),
    Decimal {
        value: i64,
        precision: u8,
        scale: i8,
    },
    Text(String),
}

/// What one statement would do on the connection that analyzed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementAnalysis {
    pub kind: StatementKind,
    /// The tables and views that it inserts into, modifies, creates, alters or drops. A rename
    /// lists the old and the new name.
    pub written_tables: Vec<TableName>,
    /// It may change tables beyond `written_tables`, as one in a nested schema.
    pub writes_unknown_tables: bool,
    /// The tables with a foreign key to rows that it may delete.
    pub referencing_tables: Vec<TableName>,
    /// The objects other than tables that it creates, alters or drops. A schema's `name` is empty.
    pub defined_objects: Vec<(ObjectType, TableName)>,
    /// The base tables that it reads, also through views, macros, triggers and foreign keys, and the
    /// views that hold rows themselves.
    pub read_tables: Vec<TableName>,
    /// The unqualified names of the views and functions that it may use, in any spelling.
    pub used_definitions: Vec<String>,
    /// For a stored view that it creates, the tables that its names without a schema can come to mean.
    pub fallback_tables: Vec<TableName>,
    /// It may read tables or the catalog beyond `read_tables`.
    pub reads_unknown_tables: bool,
    /// The part of `reads_unknown_tables` that reads tables, and not only the catalog.
    pub reads_unknown_rows: bool,
    /// It may write to the database file or the WAL. False if it changes only temporary objects.
    pub writes_database: bool,
    /// Its WAL entries are not known to replay exactly, so only a checkpoint makes it durable (I13).
    pub needs_checkpoint: bool,
    /// It is a definition that `IF EXISTS` or `IF NOT EXISTS` skips.
    pub is_skipped: bool,
    /// It may change values of rows without deleting and inserting them.
    pub updates_in_place: bool,
    /// It may write to one table more than once, as through a trigger.
    pub repeats_write: bool,
    pub uses_temporary_objects: bool,
    pub uses_sequences: bool,
    /// The sequences that it may use. `None` stands for all.
    pub used_sequences: Option<Vec<TableName>>,
    /// It may call `setval`, which can move a counter back.
    pub sets_sequences: bool,
    /// The first argument of each sequence function that it reaches, except through a column's
    /// default. A computed argument is empty.
    pub sequence_arguments: Vec<String>,
    /// Its result depends on the connection's variables, search path or time zone, or changes them.
    pub uses_connection_state: bool,
    /// Two writes with the same text and this hash mean the same, whatever their search paths are.
    pub binding_hash: u64,
    /// It returns rows, and not only a count: a query, or RETURNING.
    pub returns_rows: bool,
    pub source_query: Option<SourceQuery>,
}

/// The query of a `CREATE TABLE AS` or an `INSERT ... SELECT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceQuery {
    /// With the statement's common table expressions, so that it can run alone.
    pub sql: String,
    /// Its bytes in the statement.
    pub range: std::ops::Range<usize>,
    /// `None` if a clause follows the query.
    pub target: Option<QueryTarget>,
}

/// How a statement stores the rows of its [`SourceQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryTarget {
    /// The text between the table's name and the query, such as a column list.
    pub clauses: String,
    /// The statement is a `CREATE OR REPLACE TABLE`.
    pub replaces_table: bool,
}

/// An action on staging tables. Its result is a row count, or `None` if `table` does not allow it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StagingCommand {
    /// Counts the rows that a staging table needs from `table`: none from a partitioned one.
    CountRows { table: TableName },
    /// Creates `staging` with the DuckDB types of an Arrow schema.
    CreateFromSchema { staging: TableName },
    /// Creates `staging` with the definition of `table`.
    CreateLike {
        table: TableName,
        staging: TableName,
    },
    /// Appends the rows of `table` at these positions in its scan order to `staging`.
    CopyRows {
        table: TableName,
        staging: TableName,
        positions: std::ops::Range<u64>,
    },
    /// Makes `staging` the newest partition of `table`, or replaces a plain `table` by it, with the
    /// rows from position `copied_row_count` on. Counts the rows that `table` gains.
    Attach {
        table: TableName,
        staging: TableName,
        copied_row_count: u64,
    },
    /// Drops all other staging tables, and counts them.
    DropUnused { used_tables: Vec<TableName> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnDescription {
    pub name: String,
    /// The type as SQL.
    pub duckdb_type: String,
    pub is_nullable: bool,
    /// The DEFAULT expression as SQL.
    pub default_expression: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDefinition {
    pub name: TableName,
    /// The stored columns in order, without generated ones.
    pub columns: Vec<ColumnDescription>,
    /// A primary, unique or foreign key.
    pub has_keys: bool,
    pub has_checks: bool,
    pub has_indexes: bool,
    pub has_generated_columns: bool,
    pub has_non_constant_defaults: bool,
    pub has_triggers: bool,
    /// DuckDB can misread its new rows until a checkpoint holds them (I13).
    pub inserts_need_checkpoint: bool,
    /// The largest mean row size of an append that the engine can apply within its memory limit.
    /// 0 if the table has too many columns for that, or one whose type the log does not preserve.
    pub max_append_row_bytes: u64,
}

/// The settings of a session on which casts depend, if they are not the defaults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CastSettings {
    pub time_zone: String,
    pub calendar: String,
}

impl TableDefinition {
    /// A table with nothing but its columns.
    pub fn new(name: TableName, columns: Vec<ColumnDescription>) -> Self {
        Self {
            name,
            columns,
            has_keys: false,
            has_checks: false,
            has_indexes: false,
            has_generated_columns: false,
            has_non_constant_defaults: false,
            has_triggers: false,
            inserts_need_checkpoint: false,
            max_append_row_bytes: 0,
        }
    }

    pub fn supports_append_path(&self) -> bool {
        self.has_only_columns() && self.max_append_row_bytes > 0
    }

    /// Whether the table is stored, and has no rule for its rows but NOT NULL and constant defaults.
    pub fn has_only_columns(&self) -> bool {
        !(self.name.is_temporary()
            || self.has_keys
            || self.has_checks
            || self.has_indexes
            || self.has_generated_columns
            || self.has_non_constant_defaults
            || self.has_triggers)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CreateMode {
    /// Fails with `AlreadyExists` if the table exists.
    Create,
    CreateIfMissing,
    Replace,
}

/// Whether a checkpoint merges small and partly deleted row groups. Both modes drop empty ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VacuumMode {
    Skip,
    /// Uses the time budget that has accrued since the last such checkpoint.
    Run,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointOutcome {
    Done,
    /// An open transaction prevents it. The WAL still holds the commits.
    Refused {
        reason: String,
    },
}

impl From<arrow::error::ArrowError> for EngineError {
    fn from(error: arrow::error::ArrowError) -> Self {
        Self::invalid(error)
    }
}

pub type EngineResult<T> = Result<T, EngineError>;

impl StatementAnalysis {
    /// A statement that touches nothing.
    pub fn new(kind: StatementKind) -> Self {
        Self {
            kind,
            written_tables: Vec::new(),
            writes_unknown_tables: false,
            referencing_tables: Vec::new(),
            defined_objects: Vec::new(),
            read_tables: Vec::new(),
            used_definitions: Vec::new(),
            fallback_tables: Vec::new(),
            reads_unknown_tables: false,
            reads_unknown_rows: false,
            writes_database: false,
            needs_checkpoint: false,
            is_skipped: false,
            updates_in_place: false,
            repeats_write: false,
            uses_temporary_objects: false,
            uses_sequences: false,
            used_sequences: Some(Vec::new()),
            sets_sequences: false,
            sequence_arguments: Vec::new(),
            uses_connection_state: kind == StatementKind::Session,
            binding_hash: 0,
            returns_rows: false,
            source_query: None,
        }
    }

    /// It creates or drops a temporary object other than a table, whose use no later plan reveals.
    pub fn defines_temporary_object(&self) -> bool {
        self.defined_objects
            .iter()
            .any(|(_, name)| name.is_temporary())
    }

    pub fn writes_or_changes_state(&self) -> bool {
        self.kind != StatementKind::Query || self.writes_database
    }
}
