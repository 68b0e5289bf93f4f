//! Finds the parameter markers of a statement, and the clauses in which `=` assigns.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::postgres::tokens::{Token, TokenKind, is_any};

/// The tokens after which an operand of a comparison starts.
pub(super) const OPERAND_STARTS: &str =
    "( [ , and by case distinct else having not on or qualify returning select then when where";

pub(super) struct Marker {
    pub token_range: Range<usize>,
    /// The index of its value in `parameters`.
    pub value_index: usize,
}

pub(super) fn is_nested(json_text: &str) -> bool {
    json_text.starts_with(['[', '{'])
}

/// Whether `token` may be the name of a column, or a part of it.
pub(super) fn is_name(token: Option<&Token>) -> bool {
    token.is_some_and(|token| {
        matches!(token.kind, TokenKind::Word | TokenKind::QuotedIdentifier)
            && !is_any(Some(token), OPERAND_STARTS)
            && !is_any(Some(token), "null true false")
            && !token.text.starts_with(|first: char| first.is_ascii_digit())
    })
}

/// By the index of each opening bracket, that of the closing one.
pub(super) fn match_brackets(tokens: &[Token]) -> BTreeMap<usize, usize> {
    let (mut stack, mut closing_indexes) = (Vec::new(), BTreeMap::new());
    for (index, token) in tokens.iter().enumerate() {
        match token.text {
            "(" | "[" | "{" => stack.push(index),
            ")" | "]" | "}" => closing_indexes.extend(stack.pop().map(|start| (start, index))),
            _ => {}
        }
    }
    closing_indexes
}

/// Named markers take the values in the order of their first occurrences.
pub(super) fn list_markers(tokens: &[Token]) -> Vec<Marker> {
    let (mut markers, mut names) = (Vec::new(), Vec::new());
    // DuckDB gives a `?` the number after the highest one so far.
    let mut highest_number = 0;
    for (index, token) in tokens.iter().enumerate() {
        let next = (tokens.get(index + 1)).filter(|next| next.kind != TokenKind::Symbol);
        let (number, length) = match (token.kind, token.text, next) {
            (TokenKind::Parameter(number), ..) => (usize::from(number), 1),
            (TokenKind::Symbol, "?", _) => match next.map(|next| next.text.parse()) {
                Some(Ok(number @ 1..)) => (number, 2),
                _ => (highest_number + 1, 1),
            },
            (TokenKind::Symbol, "$", Some(name)) => {
                let name = name.to_value().to_ascii_lowercase();
                let position = names.iter().position(|other| *other == name);
                names.extend(position.is_none().then_some(name));
                (position.map_or(names.len(), |position| position + 1), 2)
            }
            _ => continue,
        };
        highest_number = highest_number.max(number).min(usize::MAX - 1);
        markers.push(Marker {
            token_range: index..index + length,
            value_index: number - 1,
        });
    }
    markers
}

/// The text of each token, with the result of `format_marker` in place of each of `markers`.
/// That function receives an index in `markers`.
pub(super) fn replace_markers(
    tokens: &[Token],
    markers: &[Marker],
    format_marker: impl Fn(usize) -> String,
) -> Vec<String> {
    let mut texts = Vec::from_iter(tokens.iter().map(|token| token.text.to_owned()));
    for (index, marker) in markers.iter().enumerate() {
        texts[marker.token_range.clone()].fill(String::new());
        texts[marker.token_range.start] = format!(" {} ", format_marker(index));
    }
    texts
}

pub(super) fn join_texts(tokens: &[Token], texts: &[String]) -> String {
    String::from_iter((tokens.iter().zip(texts)).flat_map(|(token, text)| [token.prefix, text]))
}

/// For each token, whether it is the `=` of an assignment in a SET clause.
pub(super) fn list_assignment_flags(tokens: &[Token]) -> Vec<bool> {
    // For each open bracket, whether its current clause is SET, and whether a target precedes.
    let (mut levels, mut level) = (Vec::new(), (false, false));
    Vec::from_iter(tokens.iter().enumerate().map(|(index, token)| {
        let is_assignment = token.is("=") && level.1;
        match token.text {
            "(" | "[" | "{" => levels.push(std::mem::take(&mut level)),
            ")" | "]" | "}" => level = levels.pop().unwrap_or_default(),
            "," => level.1 = level.0,
            "=" => level.1 = false,
            _ if token.is("set") => level = (true, true),
            _ if is_any(Some(token), "from where returning ;")
                && !is_any(tokens[..index].last(), "distinct .") =>
            {
                level = (false, false)
            }
            _ => {}
        }
        is_assignment
    }))
}
