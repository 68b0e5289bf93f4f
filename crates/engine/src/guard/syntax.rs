//! The checks that precede binding, on the tokens of DuckDB's own tokenizer.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;

use super::{create_function_error, create_protected_error};
use crate::duckdb::{Connection, Token, TokenType};

/// Each ambiguous name costs one more parse of the statement.
const MAX_PROBE_COUNT: usize = 64;

/// The lowercase name that `token` spells, or `None` if it uses escapes or unusual quoting.
fn get_name(token: &Token) -> Option<String> {
    let unquote = |quote| token.text.strip_prefix(quote)?.strip_suffix(quote);
    let name = unquote('"').or_else(|| unquote('`')).unwrap_or(token.text);
    let is_string = token.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_STRING_LITERAL;
    (!is_string && !name.contains(['"', '\'', '`', '\\'])).then(|| name.to_lowercase())
}

/// Denies every call of a function in `denied_functions`, or of one whose name is obfuscated.
///
/// `name(` can also start a column list. The parser decides: only a call accepts `name(x := 1)`.
pub fn check_calls(
    connection: &Connection,
    sql: &str,
    tokens: &[Token],
    denied_functions: &BTreeSet<String>,
) -> EngineResult<()> {
    let mut probe_count = 0;
    for (index, token) in tokens.iter().enumerate() {
        check_spelling(tokens, index)?;
        let is_suspect = tokens.get(index + 1).is_some_and(|next| next.is("("))
            && get_name(token).is_none_or(|name| denied_functions.contains(&name));
        if !is_suspect {
            continue;
        }
        probe_count += 1;
        let is_call = probe_count > MAX_PROBE_COUNT
            || find_closing_parenthesis(tokens, index + 1).is_none_or(|end_index| {
                let probe = format!(
                    "{}(x := 1){}",
                    &sql[..token.range.end],
                    &sql[tokens[end_index].range.end..]
                );
                connection.parse(&probe).is_ok()
            });
        if is_call {
            return Err(create_function_error(token.text));
        }
    }
    Ok(())
}

/// Refuses the spellings that the parser reads differently from the tokenizer.
fn check_spelling(tokens: &[Token], index: usize) -> EngineResult<()> {
    let token = &tokens[index];
    let is_quoted = token.text.starts_with(['"', '`'])
        || token.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_STRING_LITERAL;
    let is_space = |character: &char| {
        character.is_whitespace()
            || matches!(character, '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
    };
    if let Some(character) = token.text.chars().find(is_space).filter(|_| !is_quoted) {
        return Err(EngineError::invalid(format!(
            "the SQL has the space character U+{:04X} near byte {}: use an ASCII space",
            u32::from(character),
            token.range.start
        )));
    }
    let prefix = token.text.get(..3).unwrap_or_default();
    if prefix.eq_ignore_ascii_case("u&\"") {
        return Err(EngineError::denied(
            "writers may not use U&\"...\" identifiers: write the characters themselves",
        ));
    }
    Ok(())
}

fn find_closing_parenthesis(tokens: &[Token], opening_index: usize) -> Option<usize> {
    let mut depth = 0;
    (opening_index..tokens.len()).find(|&index| {
        depth += i64::from(tokens[index].is("(")) - i64::from(tokens[index].is(")"));
        depth == 0
    })
}

/// Denies a write that names the protected schema, even as its source: a trigger or a foreign key
/// would otherwise reach it later.
pub fn check_protected_schema(tokens: &[Token], kind: StatementKind) -> EngineResult<()> {
    for (index, token) in tokens.iter().enumerate() {
        let is_qualifier = tokens
            .get(index + 1)
            .is_some_and(|next| next.text.starts_with('.'));
        let names_schema = match get_name(token) {
            Some(name) => name.contains(PROTECTED_SCHEMA),
            // DuckDB accepts a string literal for some identifiers.
            None if is_qualifier || kind == StatementKind::Definition => {
                let letters = token.text.replace(
                    |character: char| character == '\'' || character.is_whitespace(),
                    "",
                );
                letters.to_lowercase().contains(PROTECTED_SCHEMA)
                    || (is_qualifier && letters.contains('\\'))
            }
            None => false,
        };
        if names_schema {
            return Err(create_protected_error());
        }
    }
    Ok(())
}

/// Allows CREATE, ALTER and DROP only on objects inside the database.
pub fn check_object_type(tokens: &[Token]) -> EngineResult<()> {
    const MODIFIERS: &[&str] = &[
        "or",
        "replace",
        "temp",
        "temporary",
        "local",
        "global",
        "unlogged",
        "unique",
        "recursive",
        "persistent",
    ];
    const OBJECT_TYPES: &[&str] = &[
        "table", "view", "index", "schema", "sequence", "type", "macro", "function", "trigger",
    ];
    let [verb, rest @ ..] = tokens else {
        return Ok(());
    };
    if verb.is_any(&["comment", "vacuum", "analyze", "analyse"]) {
        return Ok(());
    }
    match rest.iter().find(|token| !token.is_any(MODIFIERS)) {
        Some(object_type)
            if object_type.is_any(OBJECT_TYPES) && verb.is_any(&["create", "alter", "drop"]) =>
        {
            Ok(())
        }
        object_type => Err(EngineError::denied(format!(
            "writers may not run {} {}",
            verb.text,
            object_type.map_or("", |token| token.text)
        ))),
    }
}

pub fn has_write_keyword(tokens: &[Token]) -> bool {
    tokens
        .iter()
        .any(|token| token.is_any(&["insert", "update", "delete", "merge", "truncate"]))
}

pub fn has_returning_clause(tokens: &[Token]) -> bool {
    let mut depth = 0;
    tokens.iter().enumerate().any(|(index, token)| {
        depth += i64::from(token.is("(")) - i64::from(token.is(")"));
        depth == 0 && token.is("returning") && index > 0 && !tokens[index - 1].is_any(&["as", "."])
    }) && !tokens[0].is("create")
}

/// The statement that an EXPLAIN explains, and whether it is also executed.
pub fn split_explain<'a>(
    connection: &Connection,
    sql: &'a str,
    tokens: &[Token],
) -> (&'a str, bool) {
    let get_suffix = |index: usize| {
        tokens
            .get(index)
            .map_or("", |token| &sql[token.range.start..])
    };
    let is_analyze = |token: &Token| token.text.to_lowercase().contains("analy");
    let mut index = 1 + usize::from(
        tokens
            .get(1)
            .is_some_and(|token| token.is_any(&["analyze", "analyse"])),
    );
    if tokens.get(index).is_some_and(|token| token.is("("))
        && connection.parse(get_suffix(index)).is_err()
    {
        index =
            find_closing_parenthesis(tokens, index).map_or(tokens.len(), |end_index| end_index + 1);
    }
    (
        get_suffix(index),
        tokens[..index]
            .iter()
            .any(|token| is_analyze(token) || get_name(token).is_none()),
    )
}

/// A statement with the same tables as one that has no plan: an ADD COLUMN that expands into
/// several statements, or a statement with parameters of undetermined types.
pub fn create_plannable_substitute(sql: &str, tokens: &[Token]) -> Option<String> {
    if tokens.first()?.is("alter") {
        let add = tokens.iter().skip(3).find(|token| token.is("add"))?;
        return Some(format!(
            "{} COLUMN substitute INTEGER",
            &sql[..add.range.end]
        ));
    }
    let mut substitute = String::new();
    let mut copied_end = 0;
    for (index, token) in tokens.iter().enumerate() {
        let is_string = token.token_type == TokenType::DUCKDB_V2_TOKEN_TYPE_STRING_LITERAL;
        if !is_string && token.text.starts_with(['?', '$']) {
            let last_token = if token.is("$") {
                tokens.get(index + 1)?
            } else {
                token
            };
            substitute.push_str(sql.get(copied_end..token.range.start)?);
            substitute.push_str(" NULL ");
            copied_end = last_token.range.end;
        }
    }
    (copied_end > 0).then(|| substitute + &sql[copied_end..])
}

/// An `INSERT ... VALUES` without the rows after the first that consist of literals only.
pub fn remove_literal_rows(sql: &str, tokens: &[Token]) -> Option<String> {
    let is_literal = |token: &Token| {
        matches!(
            token.token_type,
            TokenType::DUCKDB_V2_TOKEN_TYPE_STRING_LITERAL
                | TokenType::DUCKDB_V2_TOKEN_TYPE_NUMBER_LITERAL
        ) || token.is_any(&[
            ",",
            "-",
            "+",
            "null",
            "true",
            "false",
            "date",
            "time",
            "timestamp",
            "timestamptz",
            "::",
        ])
    };
    let values_index = tokens.iter().position(|token| token.is("values"))?;
    tokens.get(values_index + 1).filter(|token| token.is("("))?;
    let first_row_end = find_closing_parenthesis(tokens, values_index + 1)?;
    let mut last_row_end = first_row_end;
    while let [comma, opening, rest @ ..] = &tokens[last_row_end + 1..]
        && comma.is(",")
        && opening.is("(")
        && let Some(length) = rest.iter().position(|token| !is_literal(token))
        && rest[length].is(")")
    {
        last_row_end += length + 3;
    }
    (last_row_end > first_row_end).then(|| {
        [
            &sql[..tokens[first_row_end].range.end],
            &sql[tokens[last_row_end].range.end..],
        ]
        .concat()
    })
}
