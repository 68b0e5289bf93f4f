//! Decides from a statement's tokens where a parameter's type comes from (journal/http-parameters.md).
//!
//! JSON is text to DuckDB: beside it, a list is cast to JSON, and `IN` tests for a substring. So the
//! uses below are the only ones that an array or object may have, and any other needs a cast.

use std::collections::BTreeMap;
use std::ops::Range;

use super::markers::{Marker, OPERAND_STARTS, is_name, list_assignment_flags, match_brackets};
use crate::postgres::tokens::{CLAUSE_KEYWORDS, Token, TokenKind, is_any, strip_phrase};

/// Longer operators come first.
const COMPARISON_OPERATORS: [&str; 10] = [
    "is not distinct from",
    "is distinct from",
    "= =",
    "! =",
    "< >",
    "< =",
    "> =",
    "=",
    "<",
    ">",
];
/// With [`OPERAND_STARTS`], the words after which a bracket belongs to no name.
const OPERATOR_KEYWORDS: &str = "all any array between from in row some values";
/// The functions that do what a list or struct literal does.
const CONSTRUCTOR_NAMES: &str = "array_value list_pack list_value struct_pack";
const ITEM_ENDS: &str = ", ) ; from on returning when where";

#[derive(Debug, PartialEq)]
pub(super) enum Usage {
    /// A cast, the column that stores it or a JSON function converts it, or its type has no effect.
    Converted,
    /// It is compared with the column that has these tokens.
    Compared(Range<usize>),
    /// It is the list in `x IN ?` or `contains(?, x)`, with the tokens of `x` if that is a column.
    Searched(Option<Range<usize>>),
}

pub(super) struct Statement<'a> {
    tokens: &'a [Token<'a>],
    closing_indexes: BTreeMap<usize, usize>,
    /// For each token, the index of the innermost bracket around it.
    parent_indexes: Vec<Option<usize>>,
    assignment_flags: Vec<bool>,
    /// For each token, whether a write stores an expression that starts after it and ends an item.
    stored_flags: Vec<bool>,
}

impl<'a> Statement<'a> {
    pub fn new(tokens: &'a [Token<'a>]) -> Self {
        let mut stack = Vec::new();
        let parent_indexes = Vec::from_iter(tokens.iter().enumerate().map(|(index, token)| {
            if is_any(Some(token), ") ] }") {
                stack.pop();
            }
            let parent_index = stack.last().copied();
            stack.extend(is_any(Some(token), "( [ {").then_some(index));
            parent_index
        }));
        let mut statement = Self {
            tokens,
            closing_indexes: match_brackets(tokens),
            parent_indexes,
            assignment_flags: list_assignment_flags(tokens),
            stored_flags: Vec::new(),
        };
        statement.stored_flags = statement.list_stored_flags();
        statement
    }

    fn list_stored_flags(&self) -> Vec<bool> {
        let tokens = self.tokens;
        let is_outermost = |index: &usize| self.parent_indexes[*index].is_none();
        // The branches of a set operation get one type, and a variable is no column.
        let has_set_operation = ((0..tokens.len()).filter(is_outermost))
            .any(|index| is_any(tokens.get(index), "union intersect except"));
        let has_columns = !is_any(tokens.first(), "set");
        let mut flags = vec![false; tokens.len()];
        let (mut is_insert, mut is_in_values, mut is_in_select_list) = (false, false, false);
        for (index, token) in tokens.iter().enumerate() {
            if is_outermost(&index) && !is_any(Some(token), "( ) ,") {
                let ends_list =
                    is_any(Some(token), CLAUSE_KEYWORDS) || is_any(Some(token), "on returning");
                is_insert = (is_insert && !ends_list) || (token.is("insert") && !has_set_operation);
                is_in_values = is_insert && token.is("values");
                is_in_select_list = is_insert && (is_in_select_list || token.is("select"));
            }
            flags[index] = match (token.text, self.parent_indexes[index]) {
                ("(", parent_index) => {
                    let is_assigned = flags[..index].ends_with(&[true])
                        && !is_any(tokens.get(index + 1), "select from with values")
                        && (self.closing_indexes.get(&index))
                            .is_some_and(|end| self.ends_item(end + 1));
                    is_assigned || (is_in_values && parent_index.is_none())
                }
                (",", Some(parent_index)) => flags[parent_index],
                (",", None) => is_in_select_list,
                _ if token.is("select") => is_in_select_list && is_outermost(&index),
                _ => self.assignment_flags[index] && has_columns,
            };
        }
        flags
    }

    fn ends_item(&self, index: usize) -> bool {
        index == self.tokens.len() || is_any(self.tokens.get(index), ITEM_ENDS)
    }

    fn is_operand_start(&self, index: usize) -> bool {
        is_any(self.tokens[..index].last(), OPERAND_STARTS)
            || self.assignment_flags[..index].ends_with(&[true])
    }

    fn is_operand_end(&self, index: usize) -> bool {
        (self.tokens.get(index))
            .is_none_or(|token| token.kind == TokenKind::Word || is_any(Some(token), ", ) ] } ;"))
    }

    /// Whether the bracket at `index` follows a name or a value, as that of a call or an index does.
    fn is_postfix(&self, index: usize) -> bool {
        let previous = self.tokens[..index].last();
        is_any(previous, ") ] } ?")
            || (previous.is_some_and(|token| token.kind != TokenKind::Symbol)
                && !is_any(previous, OPERAND_STARTS)
                && !is_any(previous, OPERATOR_KEYWORDS))
    }

    /// `range` with one pair of parentheses that only groups it.
    fn include_parentheses(&self, range: Range<usize>) -> Range<usize> {
        match &self.tokens[..range.start] {
            [.., previous, opening]
                if opening.is("(")
                    && is_any(self.tokens.get(range.end), ")")
                    && (previous.kind == TokenKind::Symbol
                        || previous.is("from")
                        || is_any(Some(previous), OPERAND_STARTS)) =>
            {
                range.start - 1..range.end + 1
            }
            _ => range,
        }
    }

    /// The index at which `phrase` starts, if it ends before `end`.
    fn find_phrase_before(&self, end: usize, phrase: &str) -> Option<usize> {
        let start = end.checked_sub(phrase.split(' ').count())?;
        strip_phrase(&self.tokens[start..], phrase).map(|_| start)
    }

    /// The column that is a whole operand and ends before `end`.
    fn read_column_before(&self, end: usize) -> Option<Range<usize>> {
        let mut start = end.checked_sub(1)?;
        while start >= 2 && self.tokens[start - 1].is(".") {
            start -= 2;
        }
        self.read_column(start)
            .filter(|_| self.is_operand_start(start))
    }

    /// The column that starts at `start` and ends an operand, or precedes a comparison.
    fn read_column(&self, start: usize) -> Option<Range<usize>> {
        let mut end = start + 1;
        while is_any(self.tokens.get(end), ".") {
            end += 2;
        }
        let has_names = (start..end)
            .step_by(2)
            .all(|index| is_name(self.tokens.get(index)));
        (has_names && (self.is_operand_end(end) || is_any(self.tokens.get(end), "= ! < >")))
            .then_some(start..end)
    }

    /// If `IN` or `NOT IN` ends before `end`, the column that is its left operand, if any.
    fn read_search(&self, end: usize) -> Option<Option<Range<usize>>> {
        let mut starts = ["not in", "in"].into_iter();
        let start = starts.find_map(|phrase| self.find_phrase_before(end, phrase))?;
        Some(self.read_column_before(start))
    }

    /// The usage of the expression `range`, or `None` if it needs a cast.
    pub fn find_usage(&self, range: Range<usize>) -> Option<Usage> {
        let Range { start, end } = self.include_parentheses(range);
        let (tokens, after) = (self.tokens, &self.tokens[end..]);
        let (previous, next) = (tokens[..start].last(), after.first());
        let parent_index = self.parent_indexes[start].filter(|index| tokens[*index].is("("));
        let function_name = parent_index.and_then(|index| tokens[..index].last());
        let is_argument = is_any(previous, "( ,") && is_any(next, ", )");
        let is_json_function = |name: &Token| {
            let name = name.text.to_ascii_lowercase();
            name.split('_').any(|word| word == "json")
        };
        let starts_with = |phrase: &&str| strip_phrase(after, phrase).is_some();
        let is_whole_operand = self.is_operand_start(start);
        if starts_with(&": :")
            || (is_any(function_name, "cast try_cast") && is_whole_operand && is_any(next, "as"))
            || (self.stored_flags[..start].ends_with(&[true]) && self.ends_item(end))
            || (is_argument && function_name.is_some_and(is_json_function))
            || (is_whole_operand && ["- >", "is null", "is not null"].iter().any(starts_with))
        {
            return Some(Usage::Converted);
        }
        if is_argument && is_any(previous, "(") && is_any(function_name, "contains list_contains") {
            let column = self.read_column(end + 1);
            let column = column.filter(|column| is_any(tokens.get(column.end), ")"));
            return is_any(next, ",").then_some(Usage::Searched(column));
        }
        if is_argument {
            return self.read_search(parent_index?)?.map(Usage::Compared);
        }
        if let Some(operator) = COMPARISON_OPERATORS.into_iter().find(starts_with) {
            let column = self.read_column(end + operator.split(' ').count())?;
            return is_whole_operand.then_some(Usage::Compared(column));
        }
        if !self.is_operand_end(end) {
            return None;
        }
        if let Some(column) = self.read_search(start) {
            return Some(Usage::Searched(column));
        }
        let mut operators = COMPARISON_OPERATORS.into_iter();
        let operator_index = operators.find_map(|phrase| self.find_phrase_before(start, phrase))?;
        (self.read_column_before(operator_index))
            .filter(|_| !self.assignment_flags[operator_index])
            .map(Usage::Compared)
    }

    /// The value index of one of `markers` that is an item of a list, struct or map literal which
    /// needs a cast. A string there is a VARCHAR, to which DuckDB would cast the other operand's items.
    pub fn find_untyped_item<'m>(
        &self,
        markers: impl Iterator<Item = &'m Marker>,
    ) -> Option<usize> {
        let tokens = self.tokens;
        // By its end, the start of each expression that contains such a string as an item, and the
        // outermost literal in it. An inner expression ends first.
        let mut items = BTreeMap::from_iter(markers.map(|marker| {
            let Range { start, end } = marker.token_range;
            (end, (start, marker.value_index, None))
        }));
        while let Some((end, (start, value_index, literal))) = items.pop_first() {
            let is_item = (is_any(tokens[..start].last(), "( [ { , :")
                || self.find_phrase_before(start, ": =").is_some())
                && is_any(tokens.get(end), ", : ) ] }")
                && strip_phrase(&tokens[end..], ": :").is_none();
            let parent = self.parent_indexes[start]
                .filter(|_| is_item)
                .and_then(|index| {
                    let name = tokens[..index].last();
                    let is_constructor = is_any(name, CONSTRUCTOR_NAMES);
                    let has_name = is_constructor || is_any(name, "array map row");
                    let range =
                        index - usize::from(has_name)..self.closing_indexes.get(&index)? + 1;
                    (has_name || !self.is_postfix(index))
                        .then_some((range, is_constructor || !tokens[index].is("(")))
                });
            let has_literal_parent = matches!(parent, Some((_, true)));
            if let Some(range) = literal.filter(|_| !has_literal_parent) {
                if let None | Some(Usage::Compared(_)) = self.find_usage(range) {
                    return Some(value_index);
                }
            } else if let Some((range, is_literal)) = parent {
                let literal = is_literal.then(|| range.clone());
                items.insert(range.end, (range.start, value_index, literal));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::markers::list_markers;
    use crate::postgres::tokens::tokenize_sql;

    fn find_first_usage(sql: &str) -> Option<Usage> {
        let tokens = tokenize_sql(sql);
        Statement::new(&tokens).find_usage(list_markers(&tokens).remove(0).token_range)
    }

    #[test]
    fn only_a_whole_item_is_stored() {
        for (sql, is_stored) in [
            ("INSERT INTO t (a, b) VALUES (1, 2), (3, ?)", true),
            ("INSERT INTO t SELECT 1, ? WHERE true", true),
            ("UPDATE t SET (a, b) = (1, ?) WHERE true", true),
            ("INSERT INTO t SELECT ? UNION SELECT [1]", false),
            ("INSERT INTO t SELECT ? AS a WHERE a = [1]", false),
            ("INSERT INTO t FROM VALUES (?), ([1])", false),
            ("INSERT INTO t VALUES (coalesce(?, [1]))", false),
            ("UPDATE t SET a = (1, ?) = b", false),
            ("UPDATE t SET a = ? || b", false),
            ("SET VARIABLE a = ?", false),
        ] {
            assert_eq!(
                find_first_usage(sql),
                is_stored.then_some(Usage::Converted),
                "{sql}"
            );
        }
    }

    #[test]
    fn only_a_whole_column_is_compared() {
        assert_eq!(
            find_first_usage("SELECT t.a <= ?"),
            Some(Usage::Compared(1..4))
        );
        for sql in [
            "SELECT b || a = ?",
            "SELECT ? = a[1]",
            "SELECT ? = f(a)",
            "SELECT a = ?[1]",
        ] {
            assert_eq!(find_first_usage(sql), None, "{sql}");
        }
    }

    #[test]
    fn incomplete_statements_do_not_panic() {
        let sql = "? ) ] UPDATE t SET a = [(?, {'b': ?})] WHERE t.a.b NOT IN ? AND contains(?, t.";
        for (start, end) in (0..sql.len()).flat_map(|end| (0..end).map(move |start| (start, end))) {
            let tokens = tokenize_sql(&sql[start..=end]);
            let (statement, markers) = (Statement::new(&tokens), list_markers(&tokens));
            statement.find_untyped_item(markers.iter());
            for marker in markers {
                statement.find_usage(marker.token_range);
            }
        }
    }
}
