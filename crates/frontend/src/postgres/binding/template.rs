//! Finds the values of a statement whose type depends on their context.

use std::collections::BTreeMap;
use std::ops::Range;

use super::rows::{ComparedRows, find_compared_rows};
use super::set_operations::{Column, SetOperation, list_set_operations};
use crate::postgres::error::{Error, PROGRAM_LIMIT_EXCEEDED, Result};
use crate::postgres::parameters::Parameter;
use crate::postgres::tokens::{Token, TokenKind, is_any, strip_phrase, tokenize_sql};
use crate::postgres::type_name::TypeName;
use crate::postgres::types::Type;

/// Each slot has a copy of its value.
const MAX_VALUE_BYTES: usize = 256 << 20;

/// The functions of DuckDB whose first argument is a list or a string.
const LIST_OR_STRING_FUNCTIONS: &str =
    "contains len array_extract array_slice list_element list_extract list_slice";

/// What can precede a parenthesis whose items DuckDB casts to a common type.
const UNIFYING_CALLERS: &str = "in coalesce greatest least nullif ifnull if lag lead";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Context {
    /// The operand of a cast to a PostgreSQL type.
    Cast(Type),
    /// The array of `= ANY($1)`, `<> ALL($1)` or `IN $1`.
    Array,
    Arithmetic,
    ListOrString,
    /// A whole field of a row that is compared.
    RowField,
    /// An untyped value that is a whole column of a set operation or of VALUES, beside typed ones.
    SetColumn {
        has_position: bool,
    },
    Other,
}

/// One occurrence of a parameter, or an ambiguous string literal: some drivers write their
/// parameters into the SQL.
pub struct Slot {
    /// With the parentheses around it.
    pub token_range: Range<usize>,
    pub token_index: usize,
    /// `None` for a literal.
    pub parameter_index: Option<usize>,
    pub context: Context,
    /// Whether DuckDB may cast it to the type of another operand.
    has_typed_context: bool,
    pub value: Parameter,
}

impl Slot {
    pub fn is_untyped_column(&self) -> bool {
        matches!(self.context, Context::SetColumn { .. }) && self.value.value_type.is_none()
    }

    /// Whether an execution must infer its type, and cannot wait for DuckDB to refuse the statement.
    pub fn needs_inference(&self) -> bool {
        match (self.context, self.value.value_type) {
            (Context::Arithmetic | Context::RowField | Context::SetColumn { .. }, None) => true,
            // DuckDB compares a list of strings only with a string, and refuses every other type.
            (Context::Array | Context::Cast(_), _) => false,
            _ if self.needs_inference_only_for_precision() => self.has_typed_context,
            _ => self.value.is_ambiguous(),
        }
    }

    pub fn needs_inference_only_for_precision(&self) -> bool {
        self.context == Context::Other && self.value.is_ambiguous_only_in_precision()
    }
}

pub struct Template<'a> {
    pub tokens: Vec<Token<'a>>,
    pub slots: Vec<Slot>,
    pub set_operations: Vec<SetOperation>,
    pub compared_rows: ComparedRows,
    /// For each column of an IN list of rows, the index of its first slot that is a string.
    first_row_slots: BTreeMap<(usize, usize), usize>,
}

impl<'a> Template<'a> {
    pub fn new(sql: &'a str, parameters: &[Parameter]) -> Result<Self> {
        let (tokens, mut slots, mut value_bytes) = (tokenize_sql(sql), Vec::new(), 0);
        let set_operations = list_set_operations(&tokens, &|number| {
            (parameters.get(usize::from(number) - 1))
                .is_some_and(|value| value.value_type.is_none())
        });
        let set_columns = BTreeMap::from_iter(set_operations.iter().flat_map(|operation| {
            (operation.values.iter()).map(move |(index, column)| (*index, (operation, *column)))
        }));
        let (compared_rows, mut first_row_slots) = (find_compared_rows(&tokens), BTreeMap::new());
        // The token before each open parenthesis, or an open bracket that may have a typed item.
        let mut callers = Vec::new();
        for (index, token) in tokens.iter().enumerate() {
            match token.text {
                "(" => callers.push(tokens[..index].last()),
                "[" => callers.push((!is_text_array(&tokens, index)).then_some(token)),
                ")" | "]" => drop(callers.pop()),
                _ => {}
            }
            let Some(slot) = create_slot(
                &tokens,
                index,
                &callers,
                parameters,
                set_columns.get(&index),
                compared_rows.fields.contains_key(&index),
            ) else {
                continue;
            };
            value_bytes += slot.value.get_size_bytes();
            if value_bytes > MAX_VALUE_BYTES {
                let message = format!(
                    "the parameters of a statement, counted once for each use, can have {MAX_VALUE_BYTES} bytes"
                );
                return Err(Error::new(PROGRAM_LIMIT_EXCEEDED, message));
            }
            if let Some(Some(position)) = compared_rows.fields.get(&index)
                && slot.value.is_string()
            {
                first_row_slots
                    .entry(position.column)
                    .or_insert(slots.len());
            }
            slots.push(slot);
        }
        Ok(Self {
            tokens,
            slots,
            set_operations,
            compared_rows,
            first_row_slots,
        })
    }

    /// The index of the slot whose inferred type the slot at `index` takes. So the length of an IN
    /// list of rows does not affect the inference.
    pub fn get_type_source(&self, index: usize) -> usize {
        let slot = &self.slots[index];
        match self.compared_rows.fields.get(&slot.token_index) {
            Some(Some(position)) if slot.value.is_string() => {
                *self.first_row_slots.get(&position.column).unwrap_or(&index)
            }
            _ => index,
        }
    }

    /// The text without its leading comments and the values of its literal slots. A probe has neither.
    pub fn format_key(&self) -> String {
        let (mut key, mut slots) = (String::new(), self.slots.iter().peekable());
        for (index, token) in self.tokens.iter().enumerate() {
            let slot = slots.next_if(|slot| slot.token_index == index);
            key += if index == 0 { "" } else { token.prefix };
            // No message has a NUL in its SQL.
            key += if slot.is_some() && token.kind == TokenKind::String {
                "\0"
            } else {
                token.text
            };
        }
        key
    }

    /// Whether running the statement twice has no effect.
    pub fn is_query(&self) -> bool {
        is_any(self.tokens.first(), "select with from values (")
            && !(self.tokens.iter()).any(|token| is_any(Some(token), "insert update delete merge"))
    }

    /// The statement with the result of `format_slot` in place of each slot.
    pub fn format_sql(
        &self,
        mut format_slot: impl FnMut(usize, &Slot) -> Result<String>,
    ) -> Result<String> {
        let (mut output, mut slots) = (String::new(), self.slots.iter().enumerate().peekable());
        for (token_index, token) in self.tokens.iter().enumerate() {
            output += token.prefix;
            match slots.next_if(|(_, slot)| slot.token_index == token_index) {
                Some((index, slot)) => {
                    if output.ends_with(char::is_alphanumeric) {
                        output.push(' ');
                    }
                    output += &format_slot(index, slot)?;
                }
                None => output += token.text,
            }
        }
        Ok(output)
    }
}

/// Whether the bracket at `open_index` starts an array of only strings and NULLs. That is an array
/// of text, in PostgreSQL too. A single string can also be the subscript of a map.
fn is_text_array(tokens: &[Token], open_index: usize) -> bool {
    let rest = &tokens[open_index + 1..];
    let length = (rest.iter())
        .take_while(|token| token.kind == TokenKind::String || is_any(Some(token), ", null"))
        .count();
    is_any(rest.get(length), "]") && (length > 1 || is_any(tokens[..open_index].last(), "array"))
}

fn create_slot(
    tokens: &[Token],
    token_index: usize,
    callers: &[Option<&Token>],
    parameters: &[Parameter],
    set_column: Option<&(&SetOperation, Column)>,
    is_row_field: bool,
) -> Option<Slot> {
    let (parameter_index, value) = match tokens[token_index].kind {
        TokenKind::Parameter(number) => {
            let index = usize::from(number) - 1;
            (Some(index), parameters.get(index)?.clone())
        }
        TokenKind::String => (
            None,
            Parameter::from_untyped_text(tokens[token_index].to_string_value()?),
        ),
        _ => return None,
    };
    let depth = (tokens[..token_index]
        .iter()
        .rev()
        .zip(&tokens[token_index + 1..]))
    .take_while(|(before, after)| before.is("(") && after.is(")"))
    .count();
    let token_range = token_index - depth..token_index + depth + 1;
    let get_caller = |depth| callers.iter().nth_back(depth).copied().flatten();
    let context = match set_column {
        Some((operation, column)) => {
            let has_position = !matches!(column, Column::Unknown);
            let is_typable_literal = || match operation.is_values_list {
                true => value.is_ambiguous(),
                false => starts_with_number(&tokens[token_index]),
            };
            if parameter_index.is_none() && !is_typable_literal() {
                return None;
            }
            Context::SetColumn { has_position }
        }
        None if is_row_field => Context::RowField,
        None => find_context(tokens, token_index, &token_range, get_caller(0)),
    };
    let slot = Slot {
        has_typed_context: has_typed_context(tokens, &token_range, get_caller(depth)),
        token_range,
        token_index,
        parameter_index,
        context,
        value,
    };
    (parameter_index.is_some() || literal_needs_type(&slot, tokens)).then_some(slot)
}

/// A label such as 'Total' keeps DuckDB's meaning in a set operation, and makes its column text.
fn starts_with_number(literal: &Token) -> bool {
    let text = literal.to_string_value().unwrap_or_default();
    (text.trim_start_matches([' ', '+', '-', '.', '{', '"']))
        .starts_with(|first: char| first.is_ascii_digit())
}

fn has_typed_context(tokens: &[Token], range: &Range<usize>, caller: Option<&Token>) -> bool {
    let before = &tokens[..range.start];
    let (previous, next) = (before.last(), tokens.get(range.end));
    is_any(previous, "= < > & between and in when then else")
        || (is_any(previous, "from") && is_any(before.iter().nth_back(1), "distinct"))
        || is_any(next, "= < > ! between in is not")
        || is_any(caller, UNIFYING_CALLERS)
        || (is_any(caller, "[") && is_any(previous, "[ ,") && is_any(next, ", ]"))
}

/// Whether DuckDB could refuse a literal, or read it differently from PostgreSQL, without a cast.
fn literal_needs_type(slot: &Slot, tokens: &[Token]) -> bool {
    let previous = tokens[..slot.token_range.start].last();
    let next = tokens.get(slot.token_range.end);
    match slot.context {
        // With a cast to a type of DuckDB, such as BLOB, it has DuckDB's format.
        _ if is_any(next, ":") => false,
        Context::Cast(_) | Context::ListOrString => false,
        Context::Array => slot.value.is_ambiguous(),
        Context::RowField | Context::SetColumn { .. } => true,
        // As in `DATE '2026-01-01' - 1`.
        _ if previous.is_some_and(|token| token.kind == TokenKind::Word)
            && !is_any(
                previous,
                "select where having on and or not between in when then else from",
            ) =>
        {
            false
        }
        // DuckDB infers the type of an interval itself, and that has letters.
        Context::Arithmetic => {
            slot.value.is_ambiguous()
                || !tokens[slot.token_index].text.contains(char::is_alphabetic)
        }
        Context::Other => slot.value.is_ambiguous() && slot.has_typed_context,
    }
}

/// `range` is the token at `index` with the parentheses around it.
fn find_context(
    tokens: &[Token],
    index: usize,
    range: &Range<usize>,
    caller: Option<&Token>,
) -> Context {
    let (before, after) = (&tokens[..range.start], &tokens[range.end..]);
    let has_parentheses = range.len() > 1;
    if has_parentheses
        && is_any(before.last(), "any all some")
        && is_any(before.iter().nth_back(1), "= < > ~ * like ilike")
    {
        return Context::Array;
    }
    let is_argument = has_parentheses
        && before
            .last()
            .is_some_and(|name| name.kind != TokenKind::Symbol)
        && !is_any(
            before.last(),
            "select where and or not when then else between",
        );
    let after = if is_argument {
        &tokens[index + 1..]
    } else {
        after
    };
    let is_in_cast = is_any(before.last(), "(") && is_any(before.iter().nth_back(1), "cast");
    if let Some(name) =
        strip_phrase(after, ": :").or(strip_phrase(after, "as").filter(|_| is_in_cast))
    {
        return (TypeName::parse(name).and_then(|name| name.to_type()))
            .map_or(Context::Other, Context::Cast);
    }
    let is_first_argument = is_any(tokens[..index].last(), "(");
    if !has_parentheses && is_any(before.last(), "in") && !is_any(caller, "position") {
        Context::Array
    } else if is_any(before.last(), "+ - * / % ^")
        || (is_any(after.first(), "+ - * / % ^") && strip_phrase(after, "- >").is_none())
    {
        Context::Arithmetic
    } else if is_any(after.first(), "[")
        || (is_first_argument && is_any(caller, LIST_OR_STRING_FUNCTIONS))
    {
        Context::ListOrString
    } else {
        Context::Other
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn needs_inference(sql: &str, text: &str) -> bool {
        let template =
            Template::new(sql, &[Parameter::from_untyped_text(text.to_owned())]).unwrap();
        template.slots.iter().any(Slot::needs_inference)
    }

    #[test]
    fn ordinary_query_needs_no_inference() {
        for (sql, text) in [
            ("sent_at >= $1", "2026-01-02 03:04:05+09"),
            (
                "sent_at BETWEEN $1 AND '2026-01-02T03:04:05.000Z'",
                "2026-01-02T03:04:05.000-05:00",
            ),
            ("day = $1 AND day > DATE '2026-01-01' - 7", "2026-01-02"),
            (
                "now() - INTERVAL '1' HOUR * 2 - '1 day' < '2026-01-01'::date + 1",
                "",
            ),
            (
                "code = ANY($1) AND code IN ('a', '7') AND code LIKE '%' || 'a'",
                "{a,b}",
            ),
            ("code = ANY(ARRAY['0.50', NULL, '1.50']::text[])", ""),
            (
                "to_timestamp($1) - INTERVAL 1 DAY < sent_at AND id = $1",
                "1700000000",
            ),
            (
                r"price > $1::numeric AND format('{}', a) LIKE 'b' ESCAPE '\'",
                "1.5",
            ),
        ] {
            assert!(!needs_inference(sql, text), "{sql}");
        }
        assert!(needs_inference("price = $1", "1.5") && needs_inference("price * $1", "2"));
        assert!(needs_inference(
            "sent_at >= $1",
            "2026-01-02 03:04:05.678+09"
        ));
    }
}
