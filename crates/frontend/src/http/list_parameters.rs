//! Makes DuckDB read a JSON array as a list where it would search or compare the array's text.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Range;

use arrow::datatypes::{DataType, Field};
use pagelayer_values::export::TYPE_KEY;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::markers::{Marker, list_assignment_flags, list_markers};
use super::parameter_probe::is_number;
use crate::postgres::tokens::{Token, TokenKind, is_any, strip_phrase, tokenize_sql};

/// The keywords after which a parenthesis is no argument list.
const OPERAND_KEYWORDS: &str = "and between case else from having not on or select then when where";
/// The functions that take a list or a string, and so read the characters of JSON.
const LIST_OR_TEXT_FUNCTIONS: &str = "array_extract array_slice char_length character_length len length list_element list_extract list_slice repeat";
pub(super) const VARIANT_EXTENSION_NAME: &str = "arrow.parquet.variant";
/// A parameter in more nested `coalesce` calls and CASEs does not count as stored.
const MAX_CHOICE_DEPTH: usize = 64;

pub(super) fn is_nested(json_text: &str) -> bool {
    json_text.starts_with(['[', '{'])
}

fn has_nested_value(marker: &Marker, values: &[&str]) -> bool {
    (values.get(marker.value_index)).is_some_and(|text| is_nested(text))
}

/// `sql` with a cast after each nested parameter in `x IN ?` or `contains(?, x)`. JSON is text to
/// DuckDB, which would test for a substring. `values` are the parameters' JSON texts.
pub(super) fn cast_searched_arrays(sql: String, values: &[&str]) -> String {
    if !values.iter().any(|text| is_nested(text)) {
        return sql;
    }
    let tokens = tokenize_sql(&sql);
    // By the index of a token, the texts before and after it.
    let mut insertions = BTreeMap::<usize, (&str, &str)>::new();
    for marker in list_markers(&tokens) {
        if !has_nested_value(&marker, values) {
            continue;
        }
        let range = marker.token_range;
        let outer = include_parentheses(&tokens, range.clone());
        let (before, after) = (&tokens[..outer.start], &tokens[outer.end..]);
        let (opening, cast) = match strip_phrase(after, ". contains (") {
            Some(_) => ("(", "::VARCHAR[])"),
            None if is_searched(before, after) => ("", "::VARCHAR[] "),
            None => continue,
        };
        insertions.entry(range.start).or_default().0 = opening;
        insertions.entry(range.end - 1).or_default().1 = cast;
    }
    if insertions.is_empty() {
        return sql;
    }
    String::from_iter(tokens.iter().enumerate().flat_map(|(index, token)| {
        let (opening, cast) = insertions.get(&index).copied().unwrap_or_default();
        [token.prefix, opening, token.text, cast]
    }))
}

/// `range` with the parentheses around it, except those of a call or of an IN list.
fn include_parentheses(tokens: &[Token], mut range: Range<usize>) -> Range<usize> {
    while let [.., previous, opening] = &tokens[..range.start]
        && opening.is("(")
        && is_any(tokens.get(range.end), ")")
        && (previous.kind == TokenKind::Symbol || is_any(Some(previous), OPERAND_KEYWORDS))
    {
        range = range.start - 1..range.end + 1;
    }
    range
}

fn is_searched(before: &[Token], after: &[Token]) -> bool {
    let is_first_argument = is_any(before.last(), "(") && is_any(after.first(), ",");
    (is_any(before.last(), "in") && !is_any(after.first(), ": [ . -"))
        || (is_first_argument && is_any(before.iter().nth_back(1), "contains"))
}

/// Whether `marker` has the cast of [`cast_searched_arrays`].
pub(super) fn is_cast_to_text_list(tokens: &[Token], marker: &Marker) -> bool {
    strip_phrase(&tokens[marker.token_range.end..], ": : varchar [ ]").is_some()
}

/// Whether `marker` is the first argument of one of [`LIST_OR_TEXT_FUNCTIONS`].
pub(super) fn is_read_as_text(tokens: &[Token], marker: &Marker) -> bool {
    let outer = include_parentheses(tokens, marker.token_range.clone());
    let (before, after) = (&tokens[..outer.start], &tokens[outer.end..]);
    let name = match is_any(after.first(), ".") {
        true => after.get(1).filter(|_| is_any(after.get(2), "(")),
        false => (before.iter().nth_back(1))
            .filter(|_| is_any(before.last(), "(") && is_any(after.first(), ", )")),
    };
    is_any(name, LIST_OR_TEXT_FUNCTIONS)
}

/// For each token, the tokens of the innermost brackets or CASE around it, with their delimiters.
fn list_enclosures(tokens: &[Token]) -> Vec<Option<Range<usize>>> {
    let (mut stack, mut starts) = (Vec::new(), Vec::new());
    let mut ends = vec![None; tokens.len()];
    for (index, token) in tokens.iter().enumerate() {
        let is_in_case = stack
            .last()
            .is_some_and(|start: &usize| tokens[*start].is("case"));
        if (is_any(Some(token), ") ] }") || (token.is("end") && is_in_case))
            && let Some(start) = stack.pop()
        {
            ends[start] = Some(index + 1);
        }
        starts.push(stack.last().copied());
        stack.extend(is_any(Some(token), "( [ { case").then_some(index));
    }
    Vec::from_iter((starts.into_iter()).map(|start| Some(start?..ends[start?]?)))
}

/// The `coalesce`, `ifnull` or CASE that may return the expression `range` unchanged.
fn find_choice(
    tokens: &[Token],
    enclosures: &[Option<Range<usize>>],
    range: Range<usize>,
) -> Option<Range<usize>> {
    let range = include_parentheses(tokens, range);
    let enclosure = enclosures[range.start].clone()?;
    let (previous, next) = (tokens[..range.start].last(), tokens.get(range.end));
    if tokens[enclosure.start].is("case") {
        return (is_any(previous, "then else") && is_any(next, "when else end"))
            .then_some(enclosure);
    }
    let is_call = is_any(tokens[..enclosure.start].last(), "coalesce ifnull");
    (is_call && is_any(previous, "( ,") && is_any(next, ", )"))
        .then(|| enclosure.start - 1..enclosure.end)
}

/// The indexes in `markers` of the arrays and objects that may meet a list or a struct, which DuckDB
/// would cast to JSON. That is each one, unless it is cast, indexed or only stored.
pub(super) fn list_uncast_markers(
    tokens: &[Token],
    markers: &[Marker],
    values: &[&str],
) -> Vec<usize> {
    let assignment_flags = list_assignment_flags(tokens);
    // For each token, whether it starts an item of a row that an INSERT or an assignment stores.
    let mut starts_stored_item = vec![false; tokens.len() + 1];
    // For each open bracket, whether it is such a row.
    let (mut levels, mut is_insert, mut is_in_values) = (Vec::new(), false, false);
    for (index, token) in tokens.iter().enumerate() {
        match token.text {
            "(" | "[" | "{" => levels.push(
                (is_in_values && levels.is_empty()) || assignment_flags[..index].ends_with(&[true]),
            ),
            ")" | "]" | "}" => _ = levels.pop(),
            _ if levels.is_empty() && !token.is(",") => {
                is_insert |= token.is("insert");
                is_in_values = is_insert && token.is("values");
            }
            _ => {}
        }
        starts_stored_item[index + 1] = levels.last() == Some(&true) && is_any(Some(token), "( ,");
    }
    let is_stored_item = |range: Range<usize>| {
        let outer = include_parentheses(tokens, range.clone());
        let next = tokens.get(outer.end);
        let ends_item = next.is_none() || is_any(next, ", ) ; from when where returning");
        (assignment_flags[..outer.start].ends_with(&[true]) && ends_item)
            || (starts_stored_item[range.start] && is_any(tokens.get(range.end), ", )"))
    };
    let enclosures = list_enclosures(tokens);
    let is_uncast = |marker: &Marker| {
        let range = &marker.token_range;
        let outer = include_parentheses(tokens, range.clone());
        let (previous, next) = (tokens[..outer.start].last(), tokens.get(outer.end));
        let candidates = successors(Some(range.clone()), |inner| {
            find_choice(tokens, &enclosures, inner.clone())
        });
        let is_stored = candidates.take(MAX_CHOICE_DEPTH).any(is_stored_item);
        let is_cast = is_any(next, ": [ . -")
            || (is_any(next, "as")
                && is_any(tokens[..outer.start].iter().nth_back(1), "cast try_cast"));
        // The cast from JSON would remove the spaces in an item that is an array or an object.
        let has_nested_items = is_any(previous, "in")
            && strip_phrase(&tokens[outer.end..], ": : varchar [ ]").is_some()
            && values[marker.value_index][1..].contains(['[', '{']);
        has_nested_items || !(is_stored || is_cast)
    };
    Vec::from_iter(
        (0..markers.len()).filter(|index| {
            has_nested_value(&markers[*index], values) && is_uncast(&markers[*index])
        }),
    )
}

/// The text that DuckDB casts to the value of `data_type` that `json_text` holds. Fails if that cast
/// would round a number.
pub(super) fn format_nested_literal(
    json_text: &str,
    data_type: &DataType,
) -> Result<String, String> {
    use DataType::*;
    let parse_object = || parse_json::<BTreeMap<String, &RawValue>>(json_text);
    let mut items = Vec::new();
    match (json_text.chars().next(), data_type) {
        // DuckDB casts a text to JSON[] with its JSON parser, which takes no item for NULL.
        (Some('['), List(item) | LargeList(item)) if is_json(item) => {
            let values = parse_json::<Vec<&RawValue>>(json_text)?;
            return match values.iter().any(|value| value.get() == "null") {
                true => Err("a null in a JSON[] needs a cast, as in ?::JSON[]".to_owned()),
                false => Ok(json_text.to_owned()),
            };
        }
        (Some('['), List(item) | LargeList(item) | FixedSizeList(item, _)) => {
            for value in parse_json::<Vec<&RawValue>>(json_text)? {
                items.push(format_item(value.get(), item)?);
            }
            return Ok(format!("[{}]", items.join(", ")));
        }
        (Some('{'), Struct(fields)) => {
            for (name, value) in parse_object()? {
                let field = (fields
                    .iter()
                    .find(|field| field.name().eq_ignore_ascii_case(&name)))
                .ok_or_else(|| format!("the compared struct has no field {name:?}"))?;
                let text = format_item(value.get(), field)?;
                items.push(format!("{}: {text}", quote_item(field.name())));
            }
        }
        (Some('{'), Map(entry, _))
            if let Struct(fields) = entry.data_type()
                && let [_, field] = &fields[..] =>
        {
            // DuckDB compares the order of a map's entries, so they keep that of `json_text`.
            let mut entries = Vec::from_iter(parse_object()?);
            entries.sort_by_key(|(_, value)| value.get().as_ptr());
            for (key, value) in entries {
                let text = format_item(value.get(), field)?;
                items.push(format!("{}={text}", quote_item(&key)));
            }
        }
        // From a text, DuckDB would store a string instead of the member that the value names.
        (_, Union(..)) if json_text != "null" => {
            return Err("a value of a UNION needs a cast, as in ?::JSON".to_owned());
        }
        (Some('"'), _) => return Ok(quote_item(&parse_json::<String>(json_text)?)),
        (Some('[' | '{'), _) => return Ok(quote_item(json_text)),
        _ if is_number(json_text) && !can_hold_number(data_type, json_text) => {
            return Err(format!(
                "the number {json_text:.50} has more decimal places than the list or struct that it is compared with: cast the parameter"
            ));
        }
        _ => return Ok(json_text.to_owned()),
    }
    Ok(format!("{{{}}}", items.join(", ")))
}

/// The text of `json_text` as the item or the field `field` of a nested literal.
fn format_item(json_text: &str, field: &Field) -> Result<String, String> {
    let has_json_items = matches!(field.data_type(),
        DataType::List(item) | DataType::LargeList(item) if is_json(item));
    match field.extension_type_name() {
        _ if json_text == "null" => Ok(json_text.to_owned()),
        _ if is_json(field) => Ok(quote_item(json_text)),
        Some(VARIANT_EXTENSION_NAME) => {
            Err("a value of a VARIANT needs a cast, as in ?::JSON".to_owned())
        }
        _ if has_json_items => Ok(quote_item(&format_nested_literal(
            json_text,
            field.data_type(),
        )?)),
        _ => format_nested_literal(json_text, field.data_type()),
    }
}

fn is_json(field: &Field) -> bool {
    (field.metadata().get(TYPE_KEY)).is_some_and(|name| name == "JSON")
}

fn parse_json<'a, T: Deserialize<'a>>(json_text: &'a str) -> Result<T, String> {
    serde_json::from_str(json_text).map_err(|error| error.to_string())
}

/// DuckDB's nested literals have no escapes other than those of quotes and backslashes.
fn quote_item(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""))
}

/// Whether `data_type` has the decimal places of the JSON number `text`.
fn can_hold_number(data_type: &DataType, text: &str) -> bool {
    use DataType::*;
    let scale = match data_type {
        _ if data_type.is_floating() || data_type.is_string() => return true,
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) => i64::from(*scale),
        _ => 0,
    };
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let fraction = mantissa.split_once('.').unwrap_or_default().1;
    let digit_count = fraction.trim_end_matches('0').len() as i64;
    (exponent.parse::<i32>()).is_ok_and(|exponent| digit_count - i64::from(exponent) <= scale)
}
