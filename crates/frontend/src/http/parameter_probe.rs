//! Builds a variant of a statement that has only one parameter, so that DuckDB describes its type.

use crate::postgres::tokens::{TokenKind, tokenize_sql};

pub(super) fn is_number(json_text: &str) -> bool {
    json_text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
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
