//! Recognizes a statement whose target is a partitioned table.

use pagelayer_engine_protocol::types::*;

use super::clauses::{Parser, number_parameters, remove_qualifiers, unquote};
use super::registry::{PartitionedTable, find_table, has_registry};
use crate::duckdb::{Connection, Token};
use crate::tables::{find_partitioned_table, resolve_new_table};

pub enum PartitionStatement {
    /// `ALTER TABLE ... SET (partition_max_rows = N)`, or `RESET`. The table may be plain.
    Configure {
        table: TableReference,
        max_row_count: Option<u64>,
    },
    Rewrite(Box<Rewrite>),
}

pub struct Rewrite {
    pub table: PartitionedTable,
    pub action: Action,
    /// The text around the table's name.
    prefix: String,
    suffix: String,
    /// Whether the statement also reads the table. The guard sets it from the plan.
    pub reads_table: bool,
    pub is_volatile: bool,
}

pub enum Action {
    Insert,
    Modify(Modification),
    /// ALTER, COMMENT and ANALYZE.
    ApplyToEach,
    Rename(String),
    Drop,
    Replace,
}

/// UPDATE, DELETE, TRUNCATE or MERGE.
pub struct Modification {
    pub is_merge: bool,
    pub only_deletes: bool,
    /// It has a subquery or another table.
    pub has_source: bool,
    pub with_clause: String,
    pub alias: String,
    /// Follows `FROM <partition> AS <alias>` in a query for the rows that it may change.
    pub row_filter: String,
}

impl Modification {
    /// Whether `row_filter` may select a row several times.
    pub fn has_join(&self) -> bool {
        self.is_merge || self.row_filter.starts_with(',')
    }
}

impl Rewrite {
    pub fn get_sql(&self, target_sql: &str) -> String {
        format!("{} {target_sql} {}", self.prefix, self.suffix)
    }
}

fn create_refusal(table: &PartitionedTable, reason: &str) -> EngineError {
    EngineError::invalid(format!(
        "table {} is partitioned, so {reason}; ALTER TABLE ... RESET ({PARTITION_OPTION}) makes it a plain table",
        table.name
    ))
}

/// Refuses a write to a partitioned table inside a WITH clause.
pub fn check_nested_writes(
    connection: &Connection,
    sql: &str,
    tokens: &[Token],
) -> EngineResult<()> {
    let is_nested_write = |&index: &usize| {
        tokens[index - 1].is("(") && tokens[index].is_any(&["insert", "update", "delete", "merge"])
    };
    for index in (1..tokens.len()).filter(is_nested_write) {
        let parser = Parser::new(sql, &tokens[index..]);
        if let Some((reference, _)) = parser
            .find_target()
            .and_then(|(_, start)| parser.parse_name(start))
            && connection.find_table(&reference)?.is_none()
            && let Some(table) = find_partitioned_table(connection, &reference)?
        {
            return Err(create_refusal(&table, "a WITH clause cannot write to it"));
        }
    }
    Ok(())
}

pub fn find_statement(
    connection: &Connection,
    sql: &str,
    tokens: &[Token],
) -> EngineResult<Option<PartitionStatement>> {
    let parser = Parser::new(sql, tokens);
    let Some((_, name_start)) = parser.find_target() else {
        return Ok(None);
    };
    let Some((reference, name_end)) = parser.parse_name(name_start) else {
        return Ok(None);
    };
    if parser.is_at(0, &["alter", "table"])
        && let Some(statement) = parser.parse_option(&reference, name_end)
    {
        return statement.map(Some);
    }
    if !has_registry(connection)? {
        return Ok(None);
    }
    let is_replacement = parser.is_at(0, &["create"]) && name_start == 4 && !tokens[3].is("on");
    let table = match is_replacement {
        true => find_table(connection, &resolve_new_table(connection, &reference)?)?,
        false if connection.find_table(&reference)?.is_some() => None,
        false => find_partitioned_table(connection, &reference)?,
    };
    let Some(table) = table else { return Ok(None) };

    let has_no_source = tokens[0].is_any(&["update", "delete"])
        && !parser
            .parse_modification(0, name_end, &reference.name)
            .0
            .has_source;
    let numbered_sql = if has_no_source {
        let short_sql = remove_qualifiers(sql, tokens, name_end, &table.get_name());
        number_parameters(&short_sql, &connection.tokenize(&short_sql)?)
    } else {
        number_parameters(sql, tokens)
    };
    let tokens = &connection.tokenize(&numbered_sql)?;
    let parser = Parser::new(&numbered_sql, tokens);
    // Parameters in a WITH clause have moved the target.
    let Some((verb, name_start)) = parser.find_target() else {
        return Ok(None);
    };
    let Some((_, name_end)) = parser.parse_name(name_start) else {
        return Ok(None);
    };
    let mut suffix = parser.get_text(name_end..tokens.len()).to_owned();
    let has_token = |words: &[&str]| tokens[name_end..].iter().any(|token| token.is_any(words));
    let action = match tokens[verb].text.to_ascii_lowercase().as_str() {
        "alter" | "drop" | "comment" | "create"
            if tokens[..name_start]
                .iter()
                .take(4)
                .any(|token| token.is("view")) =>
        {
            return Err(create_refusal(
                &table,
                "it is a table to writers, not a view",
            ));
        }
        "create" if is_replacement => Action::Replace,
        "create" => {
            return Err(create_refusal(
                &table,
                "it cannot have an index or a trigger",
            ));
        }
        "alter"
            if parser.is_at(name_end, &["add"])
                && has_token(&["primary", "unique", "references"]) =>
        {
            return Err(create_refusal(&table, "it cannot have a key"));
        }
        "alter" if parser.is_at(name_end, &["rename", "to"]) => {
            Action::Rename(unquote(&tokens[name_end + 2]))
        }
        "drop" => Action::Drop,
        "insert" | "update" | "delete" | "merge" | "alter"
            if tokens.iter().any(|token| {
                unquote(token).eq_ignore_ascii_case("rowid") && !token.text.starts_with('\'')
            }) =>
        {
            return Err(create_refusal(&table, "it has no rowid"));
        }
        "insert" => Action::Insert,
        "update" | "delete" | "merge" | "truncate" => {
            let (modification, has_alias) =
                parser.parse_modification(verb, name_end, &reference.name);
            if !has_alias {
                suffix = format!("AS {} {suffix}", modification.alias);
            }
            Action::Modify(modification)
        }
        _ => Action::ApplyToEach,
    };
    let prefix = parser.get_text(0..name_start).to_owned();
    Ok(Some(PartitionStatement::Rewrite(Box::new(Rewrite {
        table,
        action,
        prefix,
        suffix,
        reads_table: false,
        is_volatile: false,
    }))))
}
