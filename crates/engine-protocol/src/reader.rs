//! The requests of a query service to an engine whose database is read-only.

use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::shared_scan::{OutputStatus, SharedScan};
use crate::types::StatementAnalysis;

/// The setting that selects a session's snapshot. DuckDB never sees it.
pub const SNAPSHOT_SETTING: &str = "snapshot";

/// A statement that ends with this comment fails if an implicit cast would drop decimal places. As a
/// part of the text, it is in every cache key, and reaches the peer that runs the statement.
pub const EXACT_DECIMALS_COMMENT: &str = "\n/* pagelayer: exact decimals */";

/// The table expression by which the SQL of [`ReaderRequest::Run`] reads its input `index`. The
/// columns are named `c0`, `c1` and so on. The guard refuses this function in a client's SQL.
pub fn format_input_table(index: usize) -> String {
    format!("system.main.pagelayer_input(-{})", index + 1)
}

/// The table expression by which a statement reads the input `index` of its own
/// [`ReaderRequest::Classify`]. It reaches no other rows, so the guard allows it.
pub fn format_request_table(index: usize) -> String {
    format!("system.main.pagelayer_request_input({index})")
}

/// The comments name the Arrow streams that follow the header.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReaderRequest {
    /// Applies the guard to a single statement, or splits a script. The inputs, which last until
    /// the statement has run or the next one is classified.
    Classify {
        sql: String,
        needs_analysis: bool,
    },
    /// Like `Classify` of a single statement, with its analysis and its schemas.
    Describe(String),
    /// Applies the guard and runs one statement of a client. Optionally the parameters.
    Execute(String),
    /// Runs one SELECT that the service has generated, without the guard. The inputs.
    Run {
        sql: String,
        input_count: usize,
        output: GeneratedOutput,
    },
    /// Like `Run`, for a SELECT that reads only its inputs. A worker keeps its plan.
    RunPrepared {
        sql: String,
        output: GeneratedOutput,
    },
    /// Applies the guard to a query that is not volatile, and binds it. Optionally the parameters.
    SerializePlan {
        sql: String,
        is_optimized: bool,
        /// Requests [`SerializedPlan::marked_query`].
        candidates: Option<Vec<HoleCandidate>>,
    },
    /// Binds a [`SerializedPlan::marked_query`] of this connection, without the guard.
    SerializeMarkedPlan {
        query: MarkedQuery,
        is_optimized: bool,
    },
    Fetch,
    RunSharedScan(SharedScan),
    GetSettings,
    /// Takes the reply to `GetSettings` of another connection.
    RestoreSettings(Vec<String>),
    SetMemoryLimit {
        limit_bytes: u64,
    },
    /// Only for a worker. `path` is in its slice directory.
    AttachSlice {
        catalog_name: String,
        path: PathBuf,
    },
    DetachSlice {
        catalog_name: String,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ReaderReply {
    Done,
    /// After `Describe`, the parameter schema and the result schema, if DuckDB runs the statement.
    Statement(Box<ReaderStatement>),
    /// The statements of a text that does not have exactly one.
    Script(Vec<String>),
    /// The next rows, if the statement returns rows.
    Rows {
        is_complete: bool,
    },
    /// Statements without any volatile expression. Equal lists give equal settings and variables.
    Settings(Vec<String>),
    Plan(SerializedPlan),
    /// The result of `json_serialize_plan`, which describes the error if the query does not bind.
    MarkedPlan(String),
    /// The rows of each complete output.
    SharedScan(Vec<OutputStatus>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GeneratedOutput {
    /// DuckDB's lossless Arrow types, for a later call's input. No column has an INTERVAL.
    Intermediate,
    /// The types that clients get. The query fails unless its columns have `expected_types`, which
    /// are the [`SerializedPlan::column_types`] of the client's query.
    Final { expected_types: Option<Vec<String>> },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SerializedPlan {
    /// The value of `now()`. DuckDB has put it into the plan wherever it is an argument of a function.
    pub now_microseconds: i64,
    /// The result of `json_serialize_plan`.
    pub json: String,
    pub column_names: Vec<String>,
    /// As SQL.
    pub column_types: Vec<String>,
    pub reads_clock: bool,
    /// DuckDB may have folded a conversion to TIMETZ, which uses the zone's present offset.
    pub may_use_present_offset: bool,
    /// `None` unless it was requested, and every read of the clock can be marked.
    pub marked_query: Option<MarkedQuery>,
}

/// A constant of a query that may differ between requests with one plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoleCandidate {
    /// Identifies it in its marker.
    pub index: usize,
    pub source: HoleSource,
    /// It looks like a time, so it may also be the argument of a function.
    pub is_time: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HoleSource {
    /// The bytes of a string literal with its quotes, or of an integer literal.
    Literal(Range<usize>),
    /// The index of a column of the parameters.
    Parameter(usize),
}

/// A query in which a volatile marker encloses each hole, so that DuckDB cannot fold it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkedQuery {
    /// `None` if the query has no hole.
    pub sql: Option<String>,
    /// A view or a macro reads the clock, so temporary macros mark all reads instead of `sql`.
    pub shadows_clock: bool,
    /// The indexes of the candidates that it marks, besides the clock.
    pub candidate_indexes: Vec<usize>,
}

/// What determines a query's valid results, besides the snapshot, the settings and the parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Determinism {
    Deterministic,
    /// Only the value of `now()`.
    ReadsClock,
    Volatile,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReaderStatement {
    pub kind: ReaderStatementKind,
    /// Present if it was requested, unless the statement uses no table.
    pub analysis: Option<StatementAnalysis>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReaderStatementKind {
    /// Changes nothing that a later statement could observe.
    Query(Determinism),
    /// A query that leaves internal objects on its connection, as a PIVOT does.
    ExpandedQuery,
    /// Changes a setting or a variable.
    Setting {
        /// The new value may depend on the snapshot's rows.
        reads_tables: bool,
    },
    /// Changes a temporary object or the random seed, which cannot move to another connection.
    Temporary,
    /// `SET snapshot = 'TEXT'`, or without a text `RESET snapshot`.
    SelectSnapshot(Option<String>),
    Begin,
    /// COMMIT or ROLLBACK.
    End,
}

/// Starts the captured statement that restores a session's search path.
pub const SEARCH_PATH_PREFIX: &str = "SET search_path";
/// Starts the error of that statement.
pub const MISSING_SCHEMA_MESSAGE: &str = "this snapshot lacks a schema of the session's";
