//! Finds the query of a `CREATE TABLE AS` or an `INSERT ... SELECT`.

use pagelayer_engine_protocol::types::{QueryTarget, SourceQuery};

use crate::duckdb::Token;
use crate::partition::Parser;

const QUERY_KEYWORDS: &[&str] = &["select", "from", "with", "pivot", "unpivot", "table"];

/// Reads only tokens. Bind the result before relying on it.
pub fn find_source_query(sql: &str, tokens: &[Token]) -> Option<SourceQuery> {
    let mut depth = 0;
    let top_level: Vec<usize> = (0..tokens.len())
        .filter(|&index| {
            let is_top_level = depth == 0;
            depth += i64::from(tokens[index].is("(")) - i64::from(tokens[index].is(")"));
            is_top_level
        })
        .collect();
    let is_at =
        |index: usize, words: &[&str]| tokens.get(index).is_some_and(|token| token.is_any(words));
    let find_token = |start: usize, predicate: &dyn Fn(usize) -> bool| {
        (top_level.iter().copied()).find(|&index| index >= start && predicate(index))
    };
    let verb_index = find_token(0, &|index| is_at(index, &["create", "insert"]))?;
    let start = if is_at(verb_index, &["create"]) {
        find_token(verb_index, &|index| is_at(index, &["as"]))? + 1
    } else {
        find_token(verb_index, &|index| {
            is_at(index, &["values"])
                || is_at(index, QUERY_KEYWORDS)
                || (is_at(index, &["("])
                    && (is_at(index + 1, QUERY_KEYWORDS) || is_at(index + 1, &["("])))
        })?
    };
    let end = find_token(start, &|index| {
        is_at(index, &["returning", ";"])
            || (is_at(index, &["on"])
                && is_at(index + 1, &["conflict"])
                && is_at(index + 2, &["(", "do", "on"]))
            || (is_at(index, &["with"]) && index + 2 >= tokens.len())
    })
    .unwrap_or(tokens.len());
    if start >= end || is_at(start, &["values"]) {
        return None;
    }
    let range = tokens[start].range.start..tokens[end - 1].range.end;
    let target = find_target(sql, &tokens[verb_index..start])
        .filter(|_| tokens[end..].iter().all(|token| token.is(";")));
    let sql = match &sql[..tokens[verb_index].range.start] {
        _ if verb_index == 0 => sql[range.clone()].to_owned(),
        common_tables => format!("{common_tables} FROM ({})", &sql[range.clone()]),
    };
    Some(SourceQuery { sql, range, target })
}

/// `tokens` reach from the statement's verb to its query.
fn find_target(sql: &str, tokens: &[Token]) -> Option<QueryTarget> {
    let prefixes: [&[&str]; 4] = [
        &["insert", "into"],
        &["create", "or", "replace", "table"],
        &["create", "table", "if", "not", "exists"],
        &["create", "table"],
    ];
    let parser = Parser::new(sql, tokens);
    let prefix = prefixes.iter().find(|words| parser.is_at(0, words))?;
    let (_, name_end) = parser.parse_name(prefix.len())?;
    Some(QueryTarget {
        clauses: parser.get_text(name_end..tokens.len()).to_owned(),
        replaces_table: prefix.contains(&"replace"),
    })
}
