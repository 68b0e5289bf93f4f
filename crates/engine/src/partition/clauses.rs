//! Divides a statement into clauses.
//!
//! DuckDB's parser has accepted the statement, so its top-level keywords delimit its clauses. DuckDB
//! parses and binds each rewritten statement again.

use std::ops::Range;

use pagelayer_engine_protocol::types::*;

use super::statement::{Modification, PartitionStatement};
use crate::duckdb::{Token, TokenType};

pub struct Parser<'a> {
    sql: &'a str,
    tokens: &'a [Token<'a>],
    /// The indexes of the tokens outside all brackets.
    top_level: Vec<usize>,
}

pub fn unquote(token: &Token) -> String {
    match token.text.chars().next() {
        Some(quote @ ('"' | '`' | '\'')) if token.text.len() >= 2 => token.text
            [1..token.text.len() - 1]
            .replace(&format!("{quote}{quote}"), &quote.to_string()),
        _ => token.text.to_owned(),
    }
}

impl<'a> Parser<'a> {
    pub fn new(sql: &'a str, tokens: &'a [Token<'a>]) -> Self {
        let mut depth = 0;
        let top_level = (0..tokens.len()).filter(|&index| {
            depth -= i64::from(tokens[index].is_any(&[")", "]", "}"]));
            let is_top_level = depth == 0;
            depth += i64::from(tokens[index].is_any(&["(", "[", "{"]));
            is_top_level
        });
        Self {
            sql,
            tokens,
            top_level: top_level.collect(),
        }
    }

    pub fn is_at(&self, index: usize, words: &[&str]) -> bool {
        words.iter().enumerate().all(|(offset, word)| {
            self.tokens
                .get(index + offset)
                .is_some_and(|token| token.is(word))
        })
    }

    fn skip(&self, index: usize, words: &[&str]) -> usize {
        if self.is_at(index, words) {
            index + words.len()
        } else {
            index
        }
    }

    pub fn get_text(&self, range: Range<usize>) -> &'a str {
        if range.is_empty() {
            ""
        } else {
            &self.sql[self.tokens[range.start].range.start..self.tokens[range.end - 1].range.end]
        }
    }

    /// The first top-level `words` from `start` on, other than a field name or IS DISTINCT FROM.
    fn find_clause(&self, start: usize, words: &[&str]) -> Option<usize> {
        let is_clause = |&index: &usize| {
            index >= start
                && self.is_at(index, words)
                && !self.tokens[index - 1].is_any(&[".", "distinct"])
        };
        self.top_level.iter().copied().find(is_clause)
    }

    /// The index of the statement's verb, and of its target's name.
    pub fn find_target(&self) -> Option<(usize, usize)> {
        let is_verb = |&index: &usize| {
            self.tokens[index].is_any(&["insert", "update", "delete", "merge"])
                && self.tokens[index - 1].is(")")
        };
        let verb = if self.is_at(0, &["with"]) {
            self.top_level.iter().copied().find(is_verb)?
        } else {
            0
        };
        let next = verb + 1;
        let name = match self.tokens.get(verb)?.text.to_ascii_lowercase().as_str() {
            "insert" | "merge" => self.find_clause(next, &["into"])? + 1,
            "update" => next,
            "analyze" | "analyse" | "vacuum" => self.skip(next, &["analyze"]),
            "delete" => next + 1,
            "truncate" => self.skip(next, &["table"]),
            "alter" | "drop" if self.tokens.get(next)?.is_any(&["table", "view"]) => {
                self.skip(next + 1, &["if", "exists"])
            }
            "comment" if self.tokens.get(2)?.is_any(&["table", "view", "column"]) => 3,
            "create"
                if self.is_at(next, &["or", "replace", "table"])
                    || self.is_at(next, &["or", "replace", "view"]) =>
            {
                4
            }
            "create"
                if self.tokens[..5.min(self.tokens.len())]
                    .iter()
                    .any(|token| token.is_any(&["index", "trigger"]))
                    && !self.is_at(1, &["table"]) =>
            {
                self.find_clause(next, &["on"])? + 1
            }
            _ => return None,
        };
        Some((verb, name))
    }

    /// The dotted name at `start`, and the index after it.
    pub fn parse_name(&self, start: usize) -> Option<(TableReference, usize)> {
        let mut end = start + 1;
        while self.is_at(end, &["."]) {
            end += 2;
        }
        if self.is_at(0, &["comment", "on", "column"]) {
            end -= 2;
        }
        let mut parts: Vec<_> = self
            .tokens
            .get(start..end)?
            .iter()
            .step_by(2)
            .map(unquote)
            .collect();
        let reference = TableReference {
            name: parts.pop().filter(|name| !name.is_empty())?,
            schema: parts.pop(),
            catalog: parts.pop(),
        };
        parts.is_empty().then_some((reference, end))
    }

    pub fn parse_option(
        &self,
        table: &TableReference,
        index: usize,
    ) -> Option<EngineResult<PartitionStatement>> {
        let create_statement = |max_row_count| PartitionStatement::Configure {
            table: table.clone(),
            max_row_count,
        };
        if self.is_at(index, &["reset", "(", PARTITION_OPTION, ")"])
            && self.tokens.len() == index + 4
        {
            return Some(Ok(create_statement(None)));
        }
        self.is_at(index, &["set", "(", PARTITION_OPTION]).then(|| {
            let value = self.get_text((index + 4).min(self.tokens.len())..self.tokens.len() - 1);
            match value.replace('_', "").parse() {
                Ok(row_count @ 1..) => Ok(create_statement(Some(row_count))),
                _ => Err(EngineError::invalid(format!(
                    "{PARTITION_OPTION} is {value:?}: expected a positive integer"
                ))),
            }
        })
    }

    pub fn parse_modification(
        &self,
        verb: usize,
        name_end: usize,
        table_name: &str,
    ) -> (Modification, bool) {
        let alias_index = self.skip(name_end, &["as"]);
        let is_clause = |token: &Token| {
            alias_index == name_end
                && token.is_any(&["set", "using", "where", "returning", "cascade", "restrict"])
        };
        let alias = self
            .tokens
            .get(alias_index)
            .filter(|token| !is_clause(token));
        let start = if alias.is_some() {
            alias_index + 1
        } else {
            name_end
        };
        let returning = self.find_clause(start, &["returning"]);
        let end = returning.unwrap_or(self.tokens.len());
        let is_merge = self.is_at(verb, &["merge"]);
        let row_filter = if !is_merge {
            let condition = self.find_clause(start, &["where"]).unwrap_or(end);
            let source = self
                .find_clause(
                    start,
                    &[if self.is_at(verb, &["update"]) {
                        "from"
                    } else {
                        "using"
                    }],
                )
                .filter(|index| *index < condition);
            let source = source.map_or(String::new(), |index| {
                format!(", {}", self.get_text(index + 1..condition))
            });
            format!("{source} {}", self.get_text(condition..end))
        } else if self
            .find_clause(start, &["matched", "by", "source"])
            .is_some()
        {
            String::new()
        } else {
            let matches = [
                self.find_clause(start, &["when", "matched"]),
                self.find_clause(start, &["when", "not", "matched"]),
            ];
            let join_end = matches.into_iter().flatten().min().unwrap_or(end);
            // The source may be a join itself, so the last condition is the one of the MERGE.
            let is_condition =
                |&index: &usize| index < join_end && self.tokens[index].is_any(&["on", "using"]);
            let condition = self
                .top_level
                .iter()
                .copied()
                .rfind(is_condition)
                .unwrap_or(join_end);
            let source = self.get_text(start + 1..condition);
            let is_join = self
                .find_clause(start, &["join"])
                .is_some_and(|index| index < condition);
            format!(
                "JOIN {} {}",
                if is_join {
                    format!("({source})")
                } else {
                    source.to_owned()
                },
                self.get_text(condition..join_end)
            )
        };
        let modification = Modification {
            is_merge,
            only_deletes: self.tokens[verb].is_any(&["delete", "truncate"]) && returning.is_none(),
            has_source: verb > 0
                || self.tokens[start..]
                    .iter()
                    .any(|token| token.is_any(&["select", "from", "using", "values"])),
            with_clause: self.get_text(0..verb).to_owned(),
            alias: alias.map_or_else(
                || quote_identifier(table_name),
                |token| quote_identifier(&unquote(token)),
            ),
            row_filter,
        };
        (modification, alias.is_some())
    }
}

/// Replaces each `?` by its number, so that a clause keeps its parameters when it is copied.
pub fn number_parameters(sql: &str, tokens: &[Token]) -> String {
    let (mut numbered_sql, mut copied_end, mut last_number) = (String::new(), 0, 0);
    for (index, token) in tokens
        .iter()
        .enumerate()
        .filter(|(_, token)| token.is_any(&["?", "$"]))
    {
        let digits = tokens
            .get(index + 1)
            .filter(|next| next.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_NUMBER_LITERAL);
        numbered_sql.push_str(&sql[copied_end..token.range.start]);
        numbered_sql.push_str(" $");
        match digits.and_then(|digits| digits.text.parse().ok()) {
            Some(number) => last_number = u64::max(last_number, number),
            None if token.is("?") => {
                last_number += 1;
                numbered_sql.push_str(&format!("{last_number} "));
            }
            None => {}
        }
        copied_end = token.range.end;
    }
    numbered_sql + &sql[copied_end..]
}

/// Shortens `[catalog.]schema.table.column` to `table.column` from `start` on, because an alias
/// has no schema. The statement must name no other table.
pub fn remove_qualifiers(sql: &str, tokens: &[Token], start: usize, table: &TableName) -> String {
    let is_qualifier = |index: usize, name: &str| {
        unquote(&tokens[index]).eq_ignore_ascii_case(name)
            && tokens.get(index + 1).is_some_and(|next| next.is("."))
    };
    let (mut short_sql, mut copied_end) = (String::new(), 0);
    for index in (start..tokens.len()).filter(|&index| !tokens[index - 1].is(".")) {
        let mut end = index;
        for qualifier in [&table.catalog, &table.schema] {
            end += 2 * usize::from(end < tokens.len() && is_qualifier(end, qualifier));
        }
        if end > index && end < tokens.len() && is_qualifier(end, &table.name) {
            short_sql.push_str(&sql[copied_end..tokens[index].range.start]);
            short_sql.push(' ');
            copied_end = tokens[end].range.start;
        }
    }
    short_sql + &sql[copied_end..]
}
