//! Translates the bounds of Superset's time filters, whose functions DuckDB lacks.

use super::tokens::{Token, TokenKind, strip_phrase, tokenize_sql};

/// Each function with its ISO format and a type. A TIMESTAMP compares with a TIMESTAMPTZ column in
/// the session's zone, and unlike a TIMESTAMPTZ it lets DuckDB prune a TIMESTAMP column.
const FUNCTIONS: [(&str, &str, &str); 2] = [
    ("to_date", "'YYYY-MM-DD'", "DATE"),
    ("to_timestamp", "'YYYY-MM-DD HH24:MI:SS.US'", "TIMESTAMP"),
];

/// Replaces a call of one of [`FUNCTIONS`] on a literal, if it follows a comparison operator.
pub fn rewrite_time_filters(sql: &str) -> String {
    let tokens = tokenize_sql(sql);
    let (mut tokens, mut output) = (&tokens[..], String::with_capacity(sql.len()));
    while let Some((first, rest)) = tokens.split_first() {
        output.extend([first.prefix, first.text]);
        tokens = rest;
        if matches!(first.text, "<" | "=" | ">")
            && let Some((cast, rest)) = rewrite_call(rest)
        {
            output += &cast;
            tokens = rest;
        }
    }
    output
}

/// Returns the cast that replaces the call at the start of `tokens`, and the tokens after it.
fn rewrite_call<'t, 'a>(tokens: &'t [Token<'a>]) -> Option<(String, &'t [Token<'a>])> {
    let (name, rest) = tokens.split_first()?;
    let (_, format, type_name) = FUNCTIONS.iter().find(|(other, ..)| name.is(other))?;
    let (value, rest) = strip_phrase(rest, "(")?.split_first()?;
    let (actual_format, rest) = strip_phrase(rest, ",")?.split_first()?;
    let rest = strip_phrase(rest, ")")?;
    (value.kind == TokenKind::String && actual_format.is(format))
        .then(|| (format!(" CAST({} AS {type_name})", value.text), rest))
}
