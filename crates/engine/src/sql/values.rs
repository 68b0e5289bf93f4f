//! The rows of an `INSERT ... VALUES`.

use pagelayer_engine_protocol::types::*;

use super::{Target, TokenCursor, get_plain_string, is_number, is_string, unquote};
use crate::duckdb::Token;

/// DuckDB gives a longer number another type, or another cast to DOUBLE.
const MAX_DIGIT_COUNT: usize = 18;

impl TokenCursor<'_> {
    /// The target of `INSERT INTO table [(column, ...)] VALUES (`, and the index of `VALUES`.
    fn find_values_clause(&self) -> Option<(Target, usize)> {
        let target = (self.find_target(0)).filter(|_| self.is_at(0, &["insert", "into"]))?;
        let mut index = target.name_range.end;
        if self.is_at(index, &["("]) {
            index = self.skip_group(index);
        }
        self.is_at(index, &["values", "("])
            .then_some((target, index))
    }

    /// The tokens of each item of the list in the brackets at `start`.
    fn list_items(&self, start: usize) -> impl Iterator<Item = &[Token<'_>]> {
        self[start + 1..self.skip_group(start) - 1].split(|token| token.is(","))
    }

    /// The length of the row at `start`, if it is `(?, ?, ...)` or `($1, $2, ...)`.
    pub fn count_row_parameters(&self, start: usize) -> Option<usize> {
        let join_tokens = |item: &[Token]| String::from_iter(item.iter().map(|token| token.text));
        let items = Vec::from_iter(self.list_items(start).map(join_tokens));
        let is_numbered =
            (items.iter().zip(1..)).all(|(item, number)| *item == format!("${number}"));
        (is_numbered || items.iter().all(|item| item == "?")).then_some(items.len())
    }

    pub fn find_row_insert(&self) -> Option<RowInsert> {
        let (target, values_index) = self.find_values_clause()?;
        let (name_end, row) = (target.name_range.end, values_index + 1);
        if self.skip_group(row) != self.len() {
            return None;
        }
        let values = match self.count_row_parameters(row) {
            Some(count) => RowValues::Parameters { count },
            None => {
                RowValues::Literals(Option::from_iter(self.list_items(row).map(parse_literal))?)
            }
        };
        let mut columns = Vec::new();
        if name_end < values_index {
            for item in self.list_items(name_end) {
                let [name] = item else { return None };
                columns.push(unquote(name));
            }
        }
        (columns.is_empty() || columns.len() == self.list_items(row).count()).then_some(RowInsert {
            table: target.reference,
            columns,
            values,
        })
    }

    /// An `INSERT ... VALUES` without the rows after the first that consist of literals only.
    pub fn remove_literal_rows(&self) -> Option<String> {
        let first_row = self.find_clause(0, &["values", "("])? + 1;
        let first_row_end = self.skip_group(first_row);
        let end = self.skip_literal_rows(first_row_end);
        (end > first_row_end).then(|| {
            format!(
                "{} {}",
                self.get_text(0..first_row_end),
                self.get_suffix(end)
            )
        })
    }

    /// The index after each `, (literal, ...)` from `index` on.
    fn skip_literal_rows(&self, mut index: usize) -> usize {
        while self.is_at(index, &[","]) && self.is_literal_row(index + 1) {
            index = self.skip_group(index + 1);
        }
        index
    }

    /// For an INSERT of literal rows and nothing else, a statement with the same tables and effects.
    pub fn get_literal_insert_template(&self) -> Option<String> {
        let (target, values) = self.find_values_clause()?;
        let name_end = target.name_range.end;
        (self.is_literal_row(values + 1)
            && self.skip_literal_rows(self.skip_group(values + 1)) == self.len())
        .then(|| format!("{} DEFAULT VALUES", self.get_text(0..name_end)))
    }

    /// Operators are no literals, since a macro can shadow them.
    fn is_literal_row(&self, start: usize) -> bool {
        const WORDS: &[&str] = &[
            ",",
            "::",
            "null",
            "true",
            "false",
            "date",
            "time",
            "timestamp",
            "timestamptz",
        ];
        let is_literal = |index: usize| {
            is_number(&self[index])
                || is_string(&self[index])
                || self[index].is_any(WORDS)
                || (self[index].is("-")
                    && self[index - 1].is_any(&["(", ","])
                    && is_number(&self[index + 1])
                    && self.is_any_at(index + 2, &[",", ")"]))
        };
        self.is_at(start, &["("]) && (start + 1..self.skip_group(start) - 1).all(is_literal)
    }
}

/// `None` for an expression, and for a literal with a type, an exponent or an escape.
fn parse_literal(tokens: &[Token]) -> Option<Literal> {
    match tokens {
        [word] if word.is("null") => Some(Literal::Null),
        [word] if word.is_any(&["true", "false"]) => Some(Literal::Boolean(word.is("true"))),
        [text] if is_string(text) => get_plain_string(text).map(Literal::Text),
        [number] if is_number(number) => parse_number(number.text, 1),
        [minus, number] if minus.is("-") && is_number(number) => parse_number(number.text, -1),
        _ => None,
    }
}

fn parse_number(text: &str, sign: i64) -> Option<Literal> {
    let digits =
        Some(text.replacen('.', "", 1)).filter(|digits| digits.len() <= MAX_DIGIT_COUNT)?;
    let value = sign * digits.parse::<i64>().ok()?;
    match text.split_once('.') {
        None => Some(Literal::Integer(value)),
        Some(("", _) | (_, "")) => None,
        Some((_, fraction)) => Some(Literal::Decimal {
            value,
            precision: digits.len() as u8,
            scale: fraction.len() as i8,
        }),
    }
}
