//! Builds variants of a statement, for which DuckDB describes the type that a number must have.

use crate::postgres::tokens::{TokenKind, is_any, tokenize_sql};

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
/// texts are `values`. `None` unless all placeholders are `?`, or all are like `$1`.
pub(super) fn format_probe(sql: &str, values: &[&str], kept_index: usize) -> Option<String> {
    let tokens = tokenize_sql(sql);
    let (mut output, mut anonymous_count, mut has_numbers) = (String::new(), 0, false);
    for token in tokens {
        output += token.prefix;
        let index = match token.kind {
            TokenKind::Parameter(number) => {
                has_numbers = true;
                usize::from(number) - 1
            }
            TokenKind::Symbol if token.is("?") => {
                anonymous_count += 1;
                anonymous_count - 1
            }
            _ => {
                output += token.text;
                continue;
            }
        };
        let constant = match *values.get(index)? {
            _ if index == kept_index => "$1",
            text if is_number(text) => text,
            // Like a string, NULL adapts to its context, but it does not make the context text.
            _ => "NULL",
        };
        output.extend([" (", constant, ") "]);
    }
    let expected_count = if has_numbers { 0 } else { values.len() };
    (anonymous_count == expected_count).then_some(output)
}
