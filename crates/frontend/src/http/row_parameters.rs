//! Gives a string in a compared row the type of the other row's field.
//!
//! For `(id, time) = (?, ?)` with a string, DuckDB would cast `time` to text. A parameter in
//! `CASE WHEN true THEN ? ELSE time END` takes the type of `time`, and the optimizer removes the CASE.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use super::markers::{
    Marker, OPERAND_STARTS, is_name, join_texts, list_assignment_flags, list_markers,
    match_brackets, replace_markers,
};
use crate::postgres::tokens::{Token, TokenKind, is_any, strip_phrase, tokenize_sql};

/// DuckDB refuses to order a row with a string and a row with another type.
const OPERATORS: [&str; 6] = [
    "= =",
    "! =",
    "< >",
    "=",
    "is distinct from",
    "is not distinct from",
];
const MAX_ROW_DEPTH: usize = 16;
/// A long row is read, and a long field is copied, once for each item of an IN list.
const MAX_STEPS_PER_TOKEN: usize = 64;
const MIN_STEP_COUNT: usize = 1 << 20;
const MAX_ADDED_BYTES: usize = 64 << 20;
const LENGTH_PROBLEM: &str = "the compared rows are too long: compare each column by itself";

/// An operand, or a field of it if `field_path` has the field's positions, which start at 1.
#[derive(Clone)]
struct Operand {
    token_range: Range<usize>,
    field_path: Vec<usize>,
}

struct RowMatcher<'a> {
    tokens: &'a [Token<'a>],
    /// By the index of each opening bracket, that of the closing one.
    closing_indexes: BTreeMap<usize, usize>,
    /// The end of each marker of a string, by its start.
    text_markers: BTreeMap<usize, usize>,
    /// By the start of such a marker, the fields that it is compared with.
    other_fields: BTreeMap<usize, Vec<Operand>>,
    remaining_step_count: Cell<usize>,
}

/// `values` are the JSON texts of the parameters.
pub(super) fn unify_row_fields(sql: String, values: &[&str]) -> Result<String, String> {
    let tokens = tokenize_sql(&sql);
    let markers = list_markers(&tokens);
    let is_text = |marker: &&Marker| {
        (values.get(marker.value_index)).is_some_and(|text| text.starts_with('"'))
    };
    let mut matcher = RowMatcher {
        tokens: &tokens,
        closing_indexes: match_brackets(&tokens),
        text_markers: (markers.iter().filter(is_text))
            .map(|marker| (marker.token_range.start, marker.token_range.end))
            .collect(),
        other_fields: BTreeMap::new(),
        remaining_step_count: Cell::new(MIN_STEP_COUNT + MAX_STEPS_PER_TOKEN * tokens.len()),
    };
    for operand in matcher.list_left_operands() {
        matcher.match_comparison(operand);
    }
    if matcher.remaining_step_count.get() == 0 {
        return Err(LENGTH_PROBLEM.to_owned());
    }
    if matcher.other_fields.is_empty() {
        return Ok(sql);
    }
    // A copied field may have markers.
    let plain_texts = replace_markers(&tokens, &markers, |index| {
        format!("${}", markers[index].value_index + 1)
    });
    let (mut texts, mut added_bytes) = (plain_texts.clone(), 0);
    for (start, others) in matcher.other_fields {
        let Ok([other]) = <[_; 1]>::try_from(others) else {
            return Err(format!(
                "parameter {}: the string is compared with the fields of several rows, which may differ in type: cast it, as in ?::VARCHAR, or write OR",
                plain_texts[start].trim().trim_start_matches('$')
            ));
        };
        let range = other.token_range;
        let mut field = join_texts(&tokens[range.clone()], &plain_texts[range]);
        for position in other.field_path {
            field = format!("struct_extract_at({field}, {position})");
        }
        added_bytes += field.len();
        if added_bytes > MAX_ADDED_BYTES {
            return Err(LENGTH_PROBLEM.to_owned());
        }
        texts[start] = format!(" CASE WHEN true THEN{}ELSE {field} END ", texts[start]);
    }
    Ok(join_texts(&tokens, &texts))
}

impl RowMatcher<'_> {
    /// The index after the token at `index` and what it encloses. `None` if no step remains.
    fn skip_token(&self, index: usize) -> Option<usize> {
        (self.remaining_step_count).set(self.remaining_step_count.get().checked_sub(1)?);
        Some(self.closing_indexes.get(&index).unwrap_or(&index) + 1)
    }

    /// Each row or column that may start a comparison.
    fn list_left_operands(&self) -> Vec<Range<usize>> {
        if self.text_markers.is_empty() {
            return Vec::new();
        }
        let assignment_flags = list_assignment_flags(self.tokens);
        let starts = (1..self.tokens.len()).filter(|index| {
            is_any(self.tokens.get(index - 1), OPERAND_STARTS) || assignment_flags[index - 1]
        });
        let operands = starts.filter_map(|start| self.read_operand(start));
        Vec::from_iter(operands.filter(|range| assignment_flags.get(range.end) == Some(&false)))
    }

    /// The tokens of the column, or of the expression in parentheses, that starts at `start`.
    fn read_operand(&self, start: usize) -> Option<Range<usize>> {
        let is_name = |index| is_name(self.tokens.get(index));
        let open_index = start + usize::from(is_any(self.tokens.get(start), "row"));
        let mut end = start + 1;
        if is_any(self.tokens.get(open_index), "(") {
            end = self.closing_indexes.get(&open_index)? + 1;
        } else if is_name(start) {
            while is_any(self.tokens.get(end), ".") && is_name(end + 1) {
                end = self.skip_token(end + 1)?;
            }
        } else {
            return None;
        }
        let next = self.tokens.get(end);
        let is_whole = !is_any(next, "( [ . : + - * / |")
            && next.is_none_or(|next| next.kind != TokenKind::String);
        is_whole.then_some(start..end)
    }

    /// The items in the brackets that open at `open_index`, unless they enclose a query.
    fn list_items(&self, open_index: usize) -> Option<Vec<Range<usize>>> {
        let close_index = *self.closing_indexes.get(&open_index)?;
        if is_any(self.tokens.get(open_index + 1), "select values with from") {
            return None;
        }
        let (mut items, mut start, mut index) = (Vec::new(), open_index + 1, open_index + 1);
        while index <= close_index {
            if index == close_index || self.tokens[index].is(",") {
                items.extend((start < index).then_some(start..index));
                start = index + 1;
            }
            index = self.skip_token(index)?;
        }
        Some(items)
    }

    fn remove_parentheses(&self, mut range: Range<usize>) -> Range<usize> {
        while self.tokens[range.start].is("(")
            && self.closing_indexes.get(&range.start) == Some(&(range.end - 1))
            && let Some([item]) = self.list_items(range.start).as_deref()
        {
            range = item.clone();
        }
        range
    }

    /// `None` unless `range` is a row constructor.
    fn list_fields(&self, range: &Range<usize>) -> Option<Vec<Range<usize>>> {
        let open_index = range.start + usize::from(self.tokens[range.start].is("row"));
        let is_row = is_any(self.tokens.get(open_index), "(")
            && self.closing_indexes.get(&open_index) == Some(&(range.end - 1));
        is_row.then(|| self.list_items(open_index))?
    }

    fn match_comparison(&mut self, left: Range<usize>) {
        let (tokens, mut operands) = (self.tokens, Vec::new());
        let skip_phrase = |phrase: &str| {
            strip_phrase(&tokens[left.end..], phrase).map(|rest| tokens.len() - rest.len())
        };
        if is_any(tokens.get(left.end), "when") {
            if is_any(tokens[..left.start].last(), "case") {
                operands = self.list_case_operands(left.end);
            }
        } else if let Some(start) = OPERATORS.into_iter().find_map(skip_phrase) {
            operands.extend(self.read_operand(start));
        } else if let Some(start) = ["in (", "not in ("].into_iter().find_map(skip_phrase) {
            operands = self.list_items(start - 1).unwrap_or_default();
        }
        let create_operand = |token_range| Operand {
            token_range,
            field_path: Vec::new(),
        };
        for right in operands {
            self.match_fields(left.clone(), create_operand(right.clone()), 0);
            self.match_fields(right, create_operand(left.clone()), 0);
        }
    }

    /// The operand of each WHEN of the CASE whose first WHEN is at `index`.
    fn list_case_operands(&self, mut index: usize) -> Vec<Range<usize>> {
        let (mut operands, mut depth) = (Vec::new(), 1);
        while let Some(token) = self.tokens.get(index).filter(|_| depth > 0) {
            depth += usize::from(token.is("case"));
            depth -= usize::from(token.is("end"));
            if depth == 1 && token.is("when") {
                operands.extend(self.read_operand(index + 1));
            }
            index = self.skip_token(index).unwrap_or(self.tokens.len());
        }
        operands
    }

    /// Records `other`, or its field, for each marker that is a field of `range`.
    fn match_fields(&mut self, range: Range<usize>, mut other: Operand, depth: usize) {
        let range = self.remove_parentheses(range);
        let is_marker =
            |range: &Range<usize>| self.text_markers.get(&range.start) == Some(&range.end);
        if is_marker(&range) {
            if depth > 0 && !is_marker(&self.remove_parentheses(other.token_range.clone())) {
                self.other_fields
                    .entry(range.start)
                    .or_default()
                    .push(other);
            }
            return;
        }
        if depth == MAX_ROW_DEPTH || self.text_markers.range(range.clone()).next().is_none() {
            return;
        }
        let Some(fields) = self.list_fields(&range) else {
            return;
        };
        other.token_range = self.remove_parentheses(other.token_range);
        let other_tokens = &self.tokens[other.token_range.clone()];
        let other_fields = self.list_fields(&other.token_range);
        let is_column = other_tokens[0].kind != TokenKind::Symbol
            && self.read_operand(other.token_range.start) == Some(other.token_range.clone());
        for (index, field) in fields.iter().enumerate() {
            let mut other = other.clone();
            match &other_fields {
                Some(items) if items.len() == fields.len() => {
                    other.token_range = items[index].clone()
                }
                None if is_column => other.field_path.push(index + 1),
                _ => return,
            }
            self.match_fields(field.clone(), other, depth + 1);
        }
    }
}
