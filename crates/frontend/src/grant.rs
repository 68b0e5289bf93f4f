//! Decides what a token that is limited to some tables may do (journal/limited-tokens.md).
//!
//! - Each operation carries its sender's [`Grant`], and gets no plan that the grant does not
//!   cover. An append is checked against the table that it is cast for.
//! - Whatever the analysis reports as unknown is refused.
//! - A limited token stores nothing that writes when another token runs it: no trigger, no macro,
//!   and no call on a sequence that it lacks.

use pagelayer_core::TablePattern;
use pagelayer_engine_protocol::types::{
    ObjectType, PROTECTED_SCHEMA, StatementAnalysis, TableName, quote_string,
};
use pagelayer_rpc::Principal;

use crate::error::{RequestError, Result};

const SEQUENCE_FUNCTIONS: [&str; 3] = ["currval", "nextval", "setval"];

/// The objects that a request may use. The default value covers all.
#[derive(Clone, Default)]
pub struct Grant(Option<Limit>);

#[derive(Clone)]
struct Limit {
    principal: Principal,
    database_catalog: String,
    /// The attached result of the statement's own long query.
    result_catalog: Option<String>,
    may_read_catalog: bool,
}

impl Grant {
    pub fn new(principal: Option<&Principal>, database_catalog: &str) -> Self {
        let principal = principal.filter(|token| token.allowed_tables.is_some());
        Self(principal.map(|principal| Limit {
            principal: principal.clone(),
            database_catalog: database_catalog.to_ascii_lowercase(),
            result_catalog: None,
            may_read_catalog: false,
        }))
    }

    pub fn is_limited(&self) -> bool {
        self.0.is_some()
    }

    /// Whether it is limited, and still covers the catalog functions.
    pub fn has_catalog_exception(&self) -> bool {
        self.0.as_ref().is_some_and(|limit| limit.may_read_catalog)
    }

    /// `None` if it covers all tables.
    pub fn list_patterns(&self) -> Option<Vec<String>> {
        let patterns = self.0.as_ref()?.list_patterns();
        Some(patterns.map(ToString::to_string).collect())
    }

    /// The same grant, which also covers the attached database `catalog`.
    pub fn with_result(&self, catalog: &str) -> Self {
        Self(self.0.clone().map(|limit| Limit {
            result_catalog: Some(catalog.to_owned()),
            ..limit
        }))
    }

    /// The same grant, which also covers the catalog functions if `may_read_catalog` is true.
    pub fn with_catalog_access(self, may_read_catalog: bool) -> Self {
        Self(self.0.map(|limit| Limit {
            may_read_catalog,
            ..limit
        }))
    }

    pub fn check_tables<'a>(&self, tables: impl IntoIterator<Item = &'a TableName>) -> Result<()> {
        let Some(limit) = &self.0 else {
            return Ok(());
        };
        (tables.into_iter()).try_for_each(|table| limit.check_object("table", table))
    }

    /// Each mention of a sequence function, also in a string or a comment, must be a call on a
    /// qualified literal.
    pub fn check_text(&self, sql: &str) -> Result<()> {
        let Some(limit) = &self.0 else {
            return Ok(());
        };
        let sql = sql.to_ascii_lowercase();
        for function in SEQUENCE_FUNCTIONS {
            for arguments in sql.split(function).skip(1) {
                let (schema, name) = parse_sequence_argument(arguments).ok_or_else(|| {
                    limit.create_denial(&format!(
                        "use the word {function} except as in {function}('SCHEMA.SEQUENCE'); pass a text with that word as a parameter"
                    ))
                })?;
                let sequence = TableName::new(&limit.database_catalog, schema, name);
                limit.check_object("sequence", &sequence)?;
            }
        }
        Ok(())
    }

    pub fn check_sequence_arguments(&self, arguments: &[String]) -> Result<()> {
        let Some(limit) = &self.0 else {
            return Ok(());
        };
        for argument in arguments {
            let call = format!("({})", quote_string(argument));
            let (schema, name) = parse_sequence_argument(&call).ok_or_else(|| {
                limit.create_denial("use a view, macro or trigger that names a sequence except as 'SCHEMA.SEQUENCE'")
            })?;
            limit.check_object(
                "sequence",
                &TableName::new(&limit.database_catalog, schema, name),
            )?;
        }
        Ok(())
    }

    pub fn check_analysis(&self, analysis: &StatementAnalysis) -> Result<()> {
        let Some(limit) = &self.0 else {
            return Ok(());
        };
        self.check_tables(analysis.written_tables.iter().chain(&analysis.read_tables))?;
        if (analysis.reads_unknown_tables && !limit.may_read_catalog)
            || analysis.writes_unknown_tables
        {
            return Err(limit.create_denial(
                "run a statement whose tables are unknown, such as DESCRIBE, SHOW, a PRAGMA, a catalog function or query_table() of a computed name",
            ));
        }
        for table in &analysis.fallback_tables {
            limit.check_object("table", table).map_err(|_| {
                limit.create_denial(&format!(
                    "create a view that names {} without its schema: the name could later mean table {table}",
                    table.name
                ))
            })?;
        }
        self.check_sequence_arguments(&analysis.sequence_arguments)?;
        for (object_type, name) in &analysis.defined_objects {
            match object_type {
                ObjectType::Macro | ObjectType::Trigger => {
                    return Err(limit.create_denial(
                        "create, change or drop a macro or a trigger: it would run in other tokens' statements",
                    ));
                }
                // `written_tables` has its table.
                ObjectType::Index => {}
                ObjectType::Schema => limit.check_schema(name)?,
                ObjectType::View => limit.check_object("view", name)?,
                ObjectType::Sequence => limit.check_object("sequence", name)?,
                ObjectType::Type => limit.check_object("type", name)?,
            }
        }
        Ok(())
    }
}

impl Limit {
    fn list_patterns(&self) -> impl Iterator<Item = &TablePattern> {
        self.principal
            .allowed_tables
            .iter()
            .flat_map(|list| &**list)
    }

    fn check_object(&self, kind: &str, name: &TableName) -> Result<()> {
        let matches = |pattern: &TablePattern| pattern.matches_table(&name.schema, &name.name);
        let is_allowed = name.is_temporary()
            || self.result_catalog.as_ref() == Some(&name.catalog)
            || (name.catalog == self.database_catalog
                && !name.schema.contains(PROTECTED_SCHEMA)
                && !name.name.contains(PROTECTED_SCHEMA)
                && self.list_patterns().any(matches));
        match is_allowed {
            true => Ok(()),
            false => Err(self.create_denial(&format!("use {kind} {name}"))),
        }
    }

    fn check_schema(&self, name: &TableName) -> Result<()> {
        let matches = |pattern: &TablePattern| pattern.matches_schema(&name.schema);
        match name.catalog == self.database_catalog && self.list_patterns().any(matches) {
            true => Ok(()),
            false => Err(self.create_denial(&format!("change schema {}", name.schema))),
        }
    }

    fn create_denial(&self, action: &str) -> RequestError {
        let patterns = Vec::from_iter(self.list_patterns().map(ToString::to_string));
        RequestError::Denied(format!(
            "token {:?} is limited to {}, so it may not {action}",
            self.principal.token_name,
            patterns.join(", ")
        ))
    }
}

/// The schema and the name in `('SCHEMA.NAME')` or `('SCHEMA.NAME',` at the start of `text`. The
/// literal is no number, so it cannot be the second argument of `'other'.setval(...)`.
fn parse_sequence_argument(text: &str) -> Option<(&str, &str)> {
    let text = text.trim_ascii_start().strip_prefix('(')?;
    let (literal, rest) = (text.trim_ascii_start().strip_prefix('\''))?.split_once('\'')?;
    let (schema, name) = literal.split_once('.')?;
    let is_identifier = |part: &str| {
        part.starts_with(|first: char| first.is_alphabetic() || first == '_')
            && (part.chars()).all(|character| character.is_alphanumeric() || character == '_')
    };
    let is_complete = rest.trim_ascii_start().starts_with([')', ',']);
    (is_complete && is_identifier(schema) && is_identifier(name)).then_some((schema, name))
}
