//! Makes DuckDB read a JSON array as a list where it would search or compare the array's text.

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::value::RawValue;

use crate::postgres::tokens::{Token, TokenKind, is_any, tokenize_sql};

pub(super) fn is_nested(json_text: &str) -> bool {
    json_text.starts_with(['[', '{'])
}

/// The tokens of each marker of a nested parameter, and its index in `values`, the JSON texts.
fn list_nested_markers(tokens: &[Token], values: &[&str]) -> Vec<(Range<usize>, usize)> {
    let (mut markers, mut names) = (Vec::new(), Vec::new());
    // DuckDB gives a `?` the number after the highest one so far.
    let mut highest_number = 0;
    for (index, token) in tokens.iter().enumerate() {
        let is_name = token.kind != TokenKind::Symbol && is_any(tokens[..index].last(), "$");
        let number = match token.kind {
            TokenKind::Parameter(number) => usize::from(number),
            TokenKind::Symbol if token.is("?") => highest_number + 1,
            _ if is_name => {
                let name = token.to_value().to_ascii_lowercase();
                let position = names.iter().position(|other| *other == name);
                names.extend(position.is_none().then_some(name));
                position.map_or(names.len(), |position| position + 1)
            }
            _ => continue,
        };
        highest_number = highest_number.max(number);
        if values.get(number - 1).is_some_and(|text| is_nested(text)) {
            markers.push((index - usize::from(is_name)..index + 1, number - 1));
        }
    }
    markers
}

/// `sql` with a cast after each nested parameter in `x IN ?` or `contains(?, x)`. JSON is text to
/// DuckDB, which would test for a substring. `values` are the parameters' JSON texts.
pub(super) fn cast_searched_arrays(sql: String, values: &[&str]) -> String {
    if !values.iter().any(|text| is_nested(text)) {
        return sql;
    }
    let tokens = tokenize_sql(&sql);
    let marker_ends = BTreeSet::from_iter(
        (list_nested_markers(&tokens, values).into_iter())
            .filter(|(range, _)| is_searched(&tokens[..range.start], &tokens[range.end..]))
            .map(|(range, _)| range.end),
    );
    if marker_ends.is_empty() {
        return sql;
    }
    String::from_iter(tokens.iter().enumerate().flat_map(|(index, token)| {
        let cast = if marker_ends.contains(&(index + 1)) {
            "::VARCHAR[] "
        } else {
            ""
        };
        [token.prefix, token.text, cast]
    }))
}

fn is_searched(before: &[Token], after: &[Token]) -> bool {
    let is_first_argument = is_any(before.last(), "(") && is_any(after.first(), ",");
    (is_any(before.last(), "in") && !is_any(after.first(), ": [ . -"))
        || (is_first_argument && is_any(before.iter().nth_back(1), "contains"))
}

/// The indexes of the nested parameters that are an operand of a comparison, without a cast. DuckDB
/// would cast a list or a struct beside one to JSON, and compare the texts.
pub(super) fn list_compared_parameters(sql: &str, values: &[&str]) -> BTreeSet<usize> {
    if !values.iter().any(|text| is_nested(text)) {
        return BTreeSet::new();
    }
    let tokens = tokenize_sql(sql);
    // For each token, whether an operand that starts with it is compared with an earlier one.
    let mut follows_comparison = vec![false; tokens.len() + 1];
    // For each open bracket, whether it is an IN list, and whether its current clause is SET.
    let (mut levels, mut level) = (Vec::new(), (false, false));
    for (index, token) in tokens.iter().enumerate() {
        let previous = tokens[..index].last();
        match token.text {
            "(" | "[" | "{" => levels.push(std::mem::replace(
                &mut level,
                (is_any(previous, "in"), false),
            )),
            ")" | "]" | "}" => level = levels.pop().unwrap_or_default(),
            _ if is_any(Some(token), "set from where when returning ;") => {
                level.1 = token.is("set")
            }
            _ => {}
        }
        let (is_in_list, is_assignment) = level;
        follows_comparison[index + 1] = (is_any(Some(token), "= < >") && !is_assignment)
            || (is_any(Some(token), "( ,") && is_in_list)
            || (token.is("from") && is_any(previous, "distinct"));
    }
    BTreeSet::from_iter(list_nested_markers(&tokens, values).into_iter().filter_map(
        |(range, index)| {
            let next = tokens.get(range.end);
            let is_compared = follows_comparison[range.start] || is_any(next, "= < > !");
            (is_compared && !is_any(next, ": [ . -")).then_some(index)
        },
    ))
}

/// The text that DuckDB casts to the list or the struct that `json_text` holds. Its strings have no
/// escapes other than those of quotes and backslashes. `None` if a string is not valid Unicode.
pub(super) fn format_nested_literal(mut json_text: &str) -> Option<String> {
    let mut output = String::new();
    while let Some(start) = json_text.find('"') {
        let mut values =
            serde_json::Deserializer::from_str(&json_text[start..]).into_iter::<&RawValue>();
        let quoted = values.next()?.ok()?.get();
        let text = serde_json::from_str::<String>(quoted).ok()?;
        let escaped = text.replace('\\', r"\\").replace('"', "\\\"");
        output.extend([&json_text[..start], "\"", &escaped, "\""]);
        json_text = &json_text[start + quoted.len()..];
    }
    Some(output + json_text)
}
