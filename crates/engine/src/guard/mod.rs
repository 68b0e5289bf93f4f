//! Decides whether a writer may run a statement, and what the statement would do.
//!
//! Four independent layers apply, and each is an allow-list:
//! 1. DuckDB's own settings (`database.rs`). They leave the database's files and the spill
//!    directory accessible, and do not stop checkpoints or logging.
//! 2. The statement type that DuckDB's parser reports (this file).
//! 3. Function calls and the protected schema, before binding, since binding can read files
//!    (`syntax.rs`). Every view, macro and trigger that a writer creates passes this too.
//! 4. The bound plan, in which views and macros are expanded (`plan.rs`).

mod plan;
mod source_query;
mod syntax;

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;

use self::plan::Findings;
pub use self::plan::{create_table_name, resolve_view};
use crate::duckdb::StatementType::*;
use crate::duckdb::{Connection, Signature, Statement, Token};
use crate::partition::{self, PartitionStatement};

/// The settings that a writer may change for its own connection.
pub const SESSION_SETTINGS: [&str; 4] = ["timezone", "calendar", "schema", "search_path"];

/// Table functions that read nothing but their arguments.
const PURE_TABLE_FUNCTIONS: &[&str] = &[
    "generate_series",
    "icu_calendar_names",
    "json_each",
    "json_tree",
    "pg_timezone_names",
    "range",
    "repeat",
    "repeat_row",
    "summary",
    "test_all_types",
    "unnest",
];

/// Table functions that read only the database.
const CATALOG_TABLE_FUNCTIONS: &[&str] = &[
    "duckdb_columns",
    "duckdb_constraints",
    "duckdb_databases",
    "duckdb_dependencies",
    "duckdb_functions",
    "duckdb_indexes",
    "duckdb_keywords",
    "duckdb_memory",
    "duckdb_schemas",
    "duckdb_sequences",
    "duckdb_settings",
    "duckdb_table_sample",
    "duckdb_tables",
    "duckdb_triggers",
    "duckdb_types",
    "duckdb_variables",
    "duckdb_views",
    "pragma_collations",
    "pragma_database_size",
    "pragma_metadata_info",
    "pragma_platform",
    "pragma_show",
    "pragma_storage_info",
    "pragma_table_info",
    "pragma_version",
    "query_table",
];

/// Scalar functions that write to the log or bind SQL text.
const DENIED_SCALAR_FUNCTIONS: [&str; 2] = ["json_serialize_plan", "write_log"];

/// The built-in functions whose result differs between two calls in one transaction.
const VOLATILE_FUNCTIONS: &[&str] = &[
    "current_query",
    "current_query_id",
    "currval",
    "gen_random_uuid",
    "nextval",
    "random",
    "setseed",
    "setval",
    "uuid",
    "uuidv4",
    "uuidv7",
];

const READ_ONLY_PRAGMAS: &[&str] = &[
    "collations",
    "database_list",
    "database_size",
    "functions",
    "metadata_info",
    "platform",
    "show",
    "show_databases",
    "show_tables",
    "show_tables_expanded",
    "storage_info",
    "table_info",
    "version",
];

pub struct Guard {
    /// Every built-in table function that is not on an allow-list, and the denied scalar functions.
    denied_functions: BTreeSet<String>,
}

pub struct ApprovedStatement {
    pub statement: Statement,
    pub analysis: StatementAnalysis,
    pub signature: Option<Signature>,
    /// It creates a temporary view, macro, type or sequence, whose use no later plan reveals.
    pub defines_temporary_object: bool,
    /// Runs instead of `statement`.
    pub partition_statement: Option<PartitionStatement>,
}

impl Guard {
    pub fn new(connection: &Connection) -> EngineResult<Self> {
        let sql = "SELECT DISTINCT lower(function_name) FROM duckdb_functions() WHERE function_type = 'table'";
        let mut denied_functions: BTreeSet<String> = connection
            .query_text(sql, &[])?
            .into_iter()
            .flatten()
            .flatten()
            .collect();
        denied_functions.retain(|name| {
            !PURE_TABLE_FUNCTIONS.contains(&name.as_str())
                && !CATALOG_TABLE_FUNCTIONS.contains(&name.as_str())
        });
        denied_functions.extend(DENIED_SCALAR_FUNCTIONS.map(str::to_owned));
        Ok(Self { denied_functions })
    }

    pub fn approve(&self, connection: &Connection, sql: &str) -> EngineResult<ApprovedStatement> {
        let statement = connection.parse_one(sql)?;
        let tokens = connection.tokenize(sql)?;
        syntax::check_calls(connection, sql, &tokens, &self.denied_functions)?;
        let mut approved = ApprovedStatement {
            analysis: create_analysis(self.classify(connection, &statement, sql, &tokens)?),
            statement,
            signature: None,
            defines_temporary_object: false,
            partition_statement: None,
        };
        let analysis = &mut approved.analysis;
        if matches!(
            analysis.kind,
            StatementKind::Begin | StatementKind::Commit | StatementKind::Rollback
        ) {
            return Ok(approved);
        }
        let statement_type = approved.statement.get_type()?;
        if analysis.kind != StatementKind::Query {
            syntax::check_protected_schema(&tokens, analysis.kind)?;
        }
        if analysis.kind != StatementKind::Query {
            approved.partition_statement = partition::find_statement(connection, sql, &tokens)?;
        }
        let source_query = source_query::find_source_query(sql, &tokens);
        partition::check_nested_writes(connection, sql, &tokens)?;
        // A statement on a partitioned table is analyzed as if it named the newest partition.
        let mut target = None;
        let partition_sql = match &approved.partition_statement {
            None => None,
            Some(PartitionStatement::Rewrite(rewrite)) => {
                let newest = target.insert(rewrite.table.get_newest_reference());
                Some(rewrite.get_sql(&newest.to_sql()))
            }
            Some(PartitionStatement::Configure { table, .. }) => {
                let name = crate::tables::resolve_table(connection, table)?;
                check_table_is_writable(&name)?;
                (analysis.read_tables, analysis.written_tables) = (vec![name.clone()], vec![name]);
                analysis.writes_database = true;
                return Ok(approved);
            }
        };
        let sql = partition_sql.as_deref().unwrap_or(sql);
        let tokens = if partition_sql.is_some() {
            connection.tokenize(sql)?
        } else {
            tokens
        };
        // Binding and serializing many literal rows would take longer than inserting them.
        let short_sql = syntax::remove_literal_rows(sql, &tokens)
            .filter(|_| statement_type == DUCKDB_V2_STATEMENT_TYPE_INSERT);
        let sql = short_sql.as_deref().unwrap_or(sql);
        let tokens = if short_sql.is_some() {
            connection.tokenize(sql)?
        } else {
            tokens
        };
        approved.signature = match partition_sql.as_ref().or(short_sql.as_ref()) {
            Some(_) => connection.bind(&connection.parse_one(sql)?)?,
            None => connection.bind(&approved.statement)?,
        };
        analysis.returns_rows =
            analysis.kind == StatementKind::Query || syntax::has_returning_clause(&tokens);
        if matches!(
            statement_type,
            DUCKDB_V2_STATEMENT_TYPE_EXPLAIN | DUCKDB_V2_STATEMENT_TYPE_PRAGMA
        ) {
            analysis.reads_unknown_tables = true;
            return Ok(approved);
        }

        let findings = inspect_plan(connection, sql, &tokens, target.as_ref(), analysis)?;
        if statement_type == DUCKDB_V2_STATEMENT_TYPE_INSERT
            || analysis.kind == StatementKind::CreateTableAs
        {
            analysis.source_query = source_query;
        }
        approved.defines_temporary_object = findings.defines_temporary_object;
        if let Some(PartitionStatement::Rewrite(rewrite)) = &mut approved.partition_statement {
            // UPDATE and DELETE scan their target, so only another partition reveals the view.
            let is_other_partition = |name: &TableName| {
                rewrite.table.has_partition(name)
                    && (rewrite.table.numbers.len() == 1
                        || !target
                            .as_ref()
                            .is_some_and(|target| target.name.eq_ignore_ascii_case(&name.name)))
            };
            rewrite.reads_table = analysis.reads_unknown_tables
                || analysis.read_tables.iter().any(is_other_partition);
            rewrite.is_volatile = findings.is_volatile;
        }
        partition::replace_partition_names(connection, &mut analysis.read_tables)?;
        partition::replace_partition_names(connection, &mut analysis.written_tables)?;
        Ok(approved)
    }

    /// The kind that the syntax implies. The plan refines it.
    fn classify(
        &self,
        connection: &Connection,
        statement: &Statement,
        sql: &str,
        tokens: &[Token],
    ) -> EngineResult<StatementKind> {
        let starts_with = |words: &[&str]| tokens.first().is_some_and(|token| token.is_any(words));
        Ok(match statement.get_type()? {
            DUCKDB_V2_STATEMENT_TYPE_SELECT | DUCKDB_V2_STATEMENT_TYPE_CALL => StatementKind::Query,
            DUCKDB_V2_STATEMENT_TYPE_INSERT => StatementKind::Insert,
            DUCKDB_V2_STATEMENT_TYPE_UPDATE
            | DUCKDB_V2_STATEMENT_TYPE_DELETE
            | DUCKDB_V2_STATEMENT_TYPE_MERGE_INTO => StatementKind::Modify,
            DUCKDB_V2_STATEMENT_TYPE_CREATE
            | DUCKDB_V2_STATEMENT_TYPE_ALTER
            | DUCKDB_V2_STATEMENT_TYPE_DROP
            | DUCKDB_V2_STATEMENT_TYPE_VACUUM => {
                syntax::check_object_type(tokens)?;
                StatementKind::Definition
            }
            DUCKDB_V2_STATEMENT_TYPE_SET => StatementKind::Session,
            DUCKDB_V2_STATEMENT_TYPE_TRANSACTION if starts_with(&["begin", "start"]) => {
                StatementKind::Begin
            }
            DUCKDB_V2_STATEMENT_TYPE_TRANSACTION if starts_with(&["commit", "end"]) => {
                StatementKind::Commit
            }
            DUCKDB_V2_STATEMENT_TYPE_TRANSACTION if starts_with(&["rollback", "abort"]) => {
                StatementKind::Rollback
            }
            DUCKDB_V2_STATEMENT_TYPE_PRAGMA
                if tokens
                    .get(1)
                    .is_some_and(|name| name.is_any(READ_ONLY_PRAGMAS)) =>
            {
                StatementKind::Query
            }
            DUCKDB_V2_STATEMENT_TYPE_EXPLAIN => {
                let (explained_sql, is_executed) = syntax::split_explain(connection, sql, tokens);
                if self
                    .approve(connection, explained_sql)?
                    .analysis
                    .writes_or_changes_state()
                    && is_executed
                {
                    return Err(EngineError::denied(
                        "writers may run EXPLAIN ANALYZE only on queries",
                    ));
                }
                StatementKind::Query
            }
            // PIVOT without an IN list, and some forms of ADD COLUMN, expand into several statements.
            DUCKDB_V2_STATEMENT_TYPE_MULTI if starts_with(&["create", "alter"]) => {
                syntax::check_object_type(tokens)?;
                StatementKind::Definition
            }
            DUCKDB_V2_STATEMENT_TYPE_MULTI
                if starts_with(&[
                    "select",
                    "from",
                    "with",
                    "pivot",
                    "pivot_wider",
                    "(",
                    "insert",
                    "update",
                    "delete",
                    "merge",
                ]) && !tokens.iter().any(|token| token.is("copy")) =>
            {
                if syntax::has_write_keyword(tokens) {
                    StatementKind::Modify
                } else {
                    StatementKind::Query
                }
            }
            _ => {
                let word_count = if starts_with(&["pragma", "force"]) {
                    2
                } else {
                    1
                };
                let words: Vec<_> = tokens
                    .iter()
                    .take(word_count)
                    .map(|token| token.text.to_uppercase())
                    .collect();
                return Err(EngineError::denied(format!(
                    "writers may not run {}",
                    words.join(" ")
                )));
            }
        })
    }
}

/// Completes `analysis`. `target` is the partition that stands for a partitioned table in `sql`.
fn inspect_plan(
    connection: &Connection,
    sql: &str,
    tokens: &[Token],
    target: Option<&TableReference>,
    analysis: &mut StatementAnalysis,
) -> EngineResult<Findings> {
    let mut plan = plan::get_plan(connection, sql)?;
    if plan.is_none()
        && let Some(substitute) = syntax::create_plannable_substitute(sql, tokens)
    {
        analysis.reads_unknown_tables = tokens.iter().any(|token| token.is("query_table"));
        plan = plan::get_plan(connection, &substitute)?;
    }
    match plan {
        Some(plan) => {
            plan::analyze_plan(&plan, target.map(|target| target.name.as_str()), analysis)
        }
        None => assume_worst_case(tokens, analysis).map(|()| Findings {
            defines_temporary_object: false,
            is_volatile: true,
        }),
    }
}

/// Whether two executions of `query` on the same data may give different rows.
pub fn is_volatile_query(connection: &Connection, query: &str) -> EngineResult<bool> {
    let mut analysis = create_analysis(StatementKind::Query);
    Ok(inspect_plan(
        connection,
        query,
        &connection.tokenize(query)?,
        None,
        &mut analysis,
    )?
    .is_volatile)
}

fn create_analysis(kind: StatementKind) -> StatementAnalysis {
    StatementAnalysis {
        kind,
        written_tables: Vec::new(),
        writes_unknown_tables: false,
        read_tables: Vec::new(),
        reads_unknown_tables: false,
        writes_database: false,
        uses_temporary_objects: false,
        uses_sequences: false,
        uses_connection_state: kind == StatementKind::Session,
        returns_rows: false,
        source_query: None,
    }
}

/// For a statement whose plan DuckDB cannot serialize.
fn assume_worst_case(tokens: &[Token], analysis: &mut StatementAnalysis) -> EngineResult<()> {
    if analysis.kind == StatementKind::Session {
        return Err(EngineError::denied("writers may not run this form of SET"));
    }
    if analysis.kind == StatementKind::Query && syntax::has_write_keyword(tokens) {
        syntax::check_protected_schema(tokens, StatementKind::Modify)?;
        analysis.kind = StatementKind::Modify;
    }
    if analysis.kind == StatementKind::Insert {
        analysis.kind = StatementKind::Modify;
    }
    analysis.reads_unknown_tables = true;
    analysis.writes_unknown_tables = analysis.kind != StatementKind::Query;
    analysis.writes_database = true;
    analysis.uses_sequences = true;
    analysis.uses_temporary_objects = true;
    Ok(())
}

pub fn check_table_is_writable(table: &TableName) -> EngineResult<()> {
    if table.schema.contains(PROTECTED_SCHEMA) || table.name.contains(PROTECTED_SCHEMA) {
        return Err(create_protected_error());
    }
    Ok(())
}

fn create_protected_error() -> EngineError {
    EngineError::denied(format!(
        "objects with {PROTECTED_SCHEMA} in their name are protected: writers may name them only in queries"
    ))
}

fn create_function_error(name: &str) -> EngineError {
    EngineError::denied(format!(
        "writers may not call {name}(); to load a file, use `pagelayer load` or a bulk ingest"
    ))
}
