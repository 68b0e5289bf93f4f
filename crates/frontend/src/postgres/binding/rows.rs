//! Finds the row constructors that a statement compares, as in `(id, day) IN (($1, $2))`.
//!
//! For an equality of rows, DuckDB does not give a string the type of the other field. It casts that
//! field to text.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::postgres::tokens::{Token, TokenKind, is_any};

/// The keywords after which a parenthesis is no argument list.
const OPERAND_KEYWORDS: &str = "and else from having not on or qualify select then when where";

#[derive(Default)]
pub struct ComparedRows {
    /// The index of each keyword ROW.
    pub keyword_indexes: Vec<usize>,
    /// The fields that are one token, by its index.
    pub fields: BTreeMap<usize, Option<ListPosition>>,
}

/// The position of a field in a row that is an item of an IN list.
#[derive(Clone)]
pub struct ListPosition {
    /// The index of the list's parenthesis, and of the field. Fields with one column have one type.
    pub column: (usize, usize),
    /// The tokens of the row, and the comma before it.
    pub row_range: Range<usize>,
}

struct Group {
    open_index: usize,
    close_index: usize,
    /// The index of the enclosing group.
    parent: Option<usize>,
    comma_indexes: Vec<usize>,
}

/// The brackets of `tokens`, each before those that it encloses.
fn list_groups(tokens: &[Token]) -> Vec<Group> {
    let (mut groups, mut stack) = (Vec::<Group>::new(), Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        match (token.text, stack.last().copied()) {
            ("(" | "[" | "{", parent) => {
                stack.push(groups.len());
                groups.push(Group {
                    open_index: index,
                    close_index: tokens.len(),
                    parent,
                    comma_indexes: Vec::new(),
                });
            }
            (")" | "]" | "}", Some(group)) => {
                groups[group].close_index = index;
                stack.pop();
            }
            (",", Some(group)) => groups[group].comma_indexes.push(index),
            _ => {}
        }
    }
    groups
}

pub fn find_compared_rows(tokens: &[Token]) -> ComparedRows {
    let (groups, mut rows) = (list_groups(tokens), ComparedRows::default());
    let mut is_compared_row = vec![false; groups.len()];
    let get_previous = |index: usize| tokens[..index].last();
    for (group_index, group) in groups.iter().enumerate() {
        let has_keyword = is_any(get_previous(group.open_index), "row");
        let start = group.open_index - usize::from(has_keyword);
        let (previous, next) = (get_previous(start), tokens.get(group.close_index + 1));
        let is_operand = previous.is_some_and(|token| token.kind == TokenKind::Symbol)
            || is_any(previous, OPERAND_KEYWORDS);
        let is_query = is_any(tokens.get(group.open_index + 1), "select values with from");
        let is_row = tokens[group.open_index].is("(")
            && (has_keyword || (is_operand && !is_query && !group.comma_indexes.is_empty()));
        let parent = (group.parent).filter(|_| is_any(previous, "( ,") && is_any(next, ", )"));
        let list_index = (parent.map(|parent| groups[parent].open_index))
            .filter(|index| is_any(get_previous(*index), "in"))
            .filter(|index| !is_any(tokens.get(index + 1), "select values with from"));
        is_compared_row[group_index] = is_row
            && (is_any(previous, "= < >")
                || (is_any(previous, "from") && is_any(get_previous(start - 1), "distinct"))
                || is_any(next, "= < > ! in is not")
                || list_index.is_some()
                || parent.is_some_and(|parent| is_compared_row[parent]));
        if !is_compared_row[group_index] {
            continue;
        }
        rows.keyword_indexes.extend(has_keyword.then_some(start));
        let mut field_start = group.open_index + 1;
        for (field_index, &end) in
            (group.comma_indexes.iter().chain([&group.close_index])).enumerate()
        {
            let mut field = std::mem::replace(&mut field_start, end + 1)..end;
            while field.len() > 2 && tokens[field.start].is("(") && tokens[field.end - 1].is(")") {
                field = field.start + 1..field.end - 1;
            }
            if field.len() == 1 {
                let position = list_index.map(|list_index| ListPosition {
                    column: (list_index, field_index),
                    row_range: start - 1..group.close_index + 1,
                });
                rows.fields.insert(field.start, position);
            }
        }
    }
    rows
}
