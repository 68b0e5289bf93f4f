//! Builds variants of a statement, for which DuckDB describes the type that a parameter must have.

use super::markers::{Marker, join_texts, list_markers, replace_markers};
use crate::postgres::tokens::{Token, TokenKind, is_any, tokenize_sql};

/// The most probes that a request takes for its long integers, and for its arrays and objects.
pub(super) const MAX_PROBE_COUNT: usize = 32;
/// After another word, a string is part of a typed literal, such as `INTERVAL '1' DAY`.
const OPERAND_KEYWORDS: &str = "and between case else from select symmetric then when";

pub(super) fn is_number(json_text: &str) -> bool {
    json_text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

/// `sql` with NULL for each literal such as `'9'`, or `None` if it has none. Beside a number, such a
/// literal is a number, but DuckDB describes a parameter beside it as text.
pub(super) fn remove_quoted_numbers(sql: &str) -> Option<String> {
    let (mut output, mut has_quoted_number, mut is_operand) = (String::new(), false, false);
    for token in tokenize_sql(sql) {
        let is_quoted_number = is_operand
            && (token.to_string_value()).is_some_and(|text| text.trim().parse::<f64>().is_ok());
        let text = if is_quoted_number {
            " NULL "
        } else {
            token.text
        };
        output.extend([token.prefix, text]);
        has_quoted_number |= is_quoted_number;
        is_operand = token.kind == TokenKind::Symbol || is_any(Some(&token), OPERAND_KEYWORDS);
    }
    has_quoted_number.then_some(output)
}

/// `sql` with `$1` for the parameter at `kept_index`, and constants for the others, whose JSON
/// texts are `values`.
pub(super) fn format_probe(sql: &str, values: &[&str], kept_index: usize) -> String {
    let tokens = tokenize_sql(sql);
    let markers = list_markers(&tokens);
    let texts = replace_markers(&tokens, &markers, |index| {
        match markers[index].value_index == kept_index {
            true => "$1".to_owned(),
            false => format_constant(&tokens, &markers[index], values),
        }
    });
    join_texts(&tokens, &texts)
}

/// A constant that stands for `marker` in a probe.
pub(super) fn format_constant(tokens: &[Token], marker: &Marker, values: &[&str]) -> String {
    // There, a parenthesis would start a list.
    let is_searched = is_any(tokens[..marker.token_range.start].last(), "in");
    match values.get(marker.value_index) {
        Some(text) if is_number(text) => format!("({text})"),
        _ if is_searched => "coalesce(NULL)".to_owned(),
        // Like a string, NULL adapts to its context, but it does not make the context text.
        _ => "(NULL)".to_owned(),
    }
}
