//! The requests of a query service to an engine whose database is read-only.

use serde::{Deserialize, Serialize};

use crate::types::StatementAnalysis;

/// The setting that selects a session's snapshot. DuckDB never sees it.
pub const SNAPSHOT_SETTING: &str = "snapshot";

/// The comments name the Arrow streams that follow the header.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReaderRequest {
    /// Applies the guard to a single statement, or splits a script.
    Classify {
        sql: String,
        needs_analysis: bool,
    },
    /// Like `Classify` of a single statement, with its analysis and its schemas.
    Describe(String),
    /// Applies the guard and runs one statement. Optionally the parameters.
    Run(String),
    Fetch,
    GetSettings,
    /// Takes the reply to `GetSettings` of another connection.
    RestoreSettings(Vec<String>),
    SetMemoryLimit {
        limit_bytes: u64,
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
    Query {
        /// The snapshot, the settings and the parameters determine its valid results.
        is_deterministic: bool,
        /// Equal for queries that differ only in literals.
        template_hash: u64,
    },
    /// A query that leaves internal objects on its connection, as a PIVOT does.
    ExpandedQuery,
    /// Changes a setting or a variable.
    Setting,
    /// Changes a temporary object or the random seed, which cannot move to another connection.
    Temporary,
    /// `SET snapshot = 'TEXT'`, or without a text `RESET snapshot`.
    SelectSnapshot(Option<String>),
    Begin,
    /// COMMIT or ROLLBACK.
    End,
}
