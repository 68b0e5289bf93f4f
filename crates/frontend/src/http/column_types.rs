//! Gives a parameter the type of the column that it is compared with, and refuses an array or object
//! that has no [`Usage`]. A request takes at most one description for that.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use arrow::datatypes::{DataType, Field, FieldRef};

use super::markers::{Marker, is_nested, join_texts, list_markers, replace_markers};
use super::nested_literal::{VARIANT_EXTENSION_NAME, format_nested_literal, is_json};
use super::numbers::{is_integer, is_long_number, is_number};
use super::usage::{Statement, Usage};
use crate::postgres::tokens::{Token, is_any, join_tokens, tokenize_sql};
use crate::protocol::HttpError;
use crate::{Backend, RequestContext, RequestError};

const CAST_ADVICE: &str =
    "cast the parameter, as in ?::INTEGER[], or to JSON unless it stands beside a list or struct";

/// Returns the statement to run with `values`, which are JSON texts. A value that a column types
/// becomes a string, and one with several such markers becomes several values.
pub(super) async fn apply_column_types(
    backend: &dyn Backend,
    context: &RequestContext,
    sql: String,
    values: &mut Vec<Cow<'_, str>>,
) -> Result<String, HttpError> {
    let tokens = tokenize_sql(&sql);
    let markers = list_markers(&tokens);
    // The execution reports a wrong number of values.
    if markers.iter().map(|marker| marker.value_index + 1).max() != Some(values.len()) {
        return Ok(sql);
    }
    let usages = list_column_usages(&tokens, &markers, values)?;
    if usages.is_empty() {
        return Ok(sql);
    }
    let columns = describe_columns(backend, context, &tokens, &markers, &usages, values).await;
    let first_array = (usages.keys().map(|index| markers[*index].value_index))
        .find(|value_index| is_nested(&values[*value_index]));
    let columns = match (columns, first_array) {
        (Err(RequestError::Invalid(message)), Some(value_index)) => {
            let message =
                format!("its type is unknown: correct the statement, or {CAST_ADVICE}. {message}");
            return Err(create_error(value_index, &message));
        }
        (Err(RequestError::Invalid(_)), None) => BTreeMap::new(),
        (result, _) => result?,
    };
    // By the index of a marker, its literal and the SQL around it.
    let mut literals = BTreeMap::new();
    for (index, usage) in usages {
        let value_index = markers[index].value_index;
        let literal = format_literal(&tokens, &usage, columns.get(&index), &values[value_index]);
        let literal = literal.map_err(|message| create_error(value_index, &message))?;
        literals.extend(literal.map(|literal| (index, literal)));
    }
    let (value_count, mut is_used) = (values.len(), vec![false; values.len()]);
    let mut parameter_indexes = Vec::from_iter(markers.iter().map(|marker| marker.value_index));
    for index in (0..markers.len()).filter(|index| !literals.contains_key(index)) {
        is_used[parameter_indexes[index]] = true;
    }
    for (index, literal) in &literals {
        let value = Cow::Owned(serde_json::Value::from(&*literal.text).to_string());
        if std::mem::replace(&mut is_used[parameter_indexes[*index]], true) {
            parameter_indexes[*index] = values.len();
            values.push(value);
        } else {
            values[parameter_indexes[*index]] = value;
        }
    }
    let texts = replace_markers(&tokens, &markers, |index| {
        let marker = match values.len() == value_count {
            true => join_tokens(&tokens[markers[index].token_range.clone()]),
            false => format!("${}", parameter_indexes[index] + 1),
        };
        match literals
            .get(&index)
            .and_then(|literal| literal.item.as_ref())
        {
            Some(item) => format!("system.main.cast_to_type({marker}::VARCHAR, [{item}])"),
            None => marker,
        }
    });
    Ok(join_texts(&tokens, &texts))
}

fn create_error(value_index: usize, message: &str) -> HttpError {
    HttpError::invalid(format!("parameter {}: {message}", value_index + 1))
}

/// By the index of a marker, the usage of each array, object or long integer that a column may type.
fn list_column_usages(
    tokens: &[Token],
    markers: &[Marker],
    values: &[Cow<str>],
) -> Result<BTreeMap<usize, Usage>, HttpError> {
    // Each marker gets its own copy of a value.
    const MAX_LITERAL_BYTES: usize = 2 * super::MAX_SQL_BYTES;
    let statement = Statement::new(tokens);
    let strings = (markers.iter()).filter(|marker| values[marker.value_index].starts_with('"'));
    if let Some(value_index) = statement.find_untyped_item(strings) {
        let message = "a string in a list or struct literal has no type: cast the parameter, as in [?::VARCHAR] or [?::TIMESTAMP]";
        return Err(create_error(value_index, message));
    }
    let (mut usages, mut literal_bytes) = (BTreeMap::new(), 0);
    for (index, marker) in markers.iter().enumerate() {
        let value = &values[marker.value_index];
        let is_nested = is_nested(value);
        if !(is_nested || (is_long_number(value) && is_integer(value))) {
            continue;
        }
        match (statement.find_usage(marker.token_range.clone()), is_nested) {
            (None, true) => {
                let message = format!(
                    "an array or object has a type only where it is directly stored in a column, compared with a column or passed to a JSON function: {CAST_ADVICE}"
                );
                return Err(create_error(marker.value_index, &message));
            }
            (Some(usage @ Usage::Compared(_)), _) | (Some(usage @ Usage::Searched(_)), true) => {
                literal_bytes += value.len();
                usages.insert(index, usage);
            }
            _ => {}
        }
        if literal_bytes > MAX_LITERAL_BYTES {
            let message =
                format!("the compared values exceed {MAX_LITERAL_BYTES} bytes: {CAST_ADVICE}");
            return Err(create_error(marker.value_index, &message));
        }
    }
    Ok(usages)
}

/// By the index of a marker, the column of its usage. DuckDB describes no type after a parameter whose
/// type it cannot infer, so the described statement has constants for all other markers.
async fn describe_columns(
    backend: &dyn Backend,
    context: &RequestContext,
    tokens: &[Token<'_>],
    markers: &[Marker],
    usages: &BTreeMap<usize, Usage>,
    values: &[Cow<'_, str>],
) -> Result<BTreeMap<usize, FieldRef>, RequestError> {
    let indexes = (usages.iter()).filter(|(_, usage)| **usage != Usage::Searched(None));
    let indexes = Vec::from_iter(indexes.map(|(index, _)| *index));
    let texts = replace_markers(tokens, markers, |index| {
        let format_item = |column: &Range<usize>| {
            let number = indexes.partition_point(|other| *other <= index);
            format!(
                "coalesce(${number}, {})",
                join_tokens(&tokens[column.clone()])
            )
        };
        let marker = &markers[index];
        match (usages.get(&index), &values[marker.value_index]) {
            (Some(Usage::Compared(column)), _) => format_item(column),
            (Some(Usage::Searched(Some(column))), _) => format!("[{}]", format_item(column)),
            (Some(Usage::Searched(None)), _) => "[NULL::VARCHAR]".to_owned(),
            (_, value) if is_number(value) => format!("({value})"),
            // There, a parenthesis would start a list.
            _ if is_any(tokens[..marker.token_range.start].last(), "in") => {
                "coalesce(NULL)".to_owned()
            }
            // Like a string, NULL adapts to its context.
            _ => "(NULL)".to_owned(),
        }
    });
    let description = backend
        .describe(context, &join_texts(tokens, &texts))
        .await?;
    Ok(indexes
        .into_iter()
        .zip(description.parameter_schema.fields().to_vec())
        .collect())
}

struct Literal {
    text: String,
    /// For a searched list, an expression with the type of its items.
    item: Option<String>,
}

/// `None` if `json_text` is bound as it is.
fn format_literal(
    tokens: &[Token],
    usage: &Usage,
    column: Option<&FieldRef>,
    json_text: &str,
) -> Result<Option<Literal>, String> {
    let column = column.filter(|column| !column.data_type().is_null());
    if !is_nested(json_text) {
        // As a DECIMAL, a long identifier would make DuckDB cast a text column.
        let column = column.filter(|column| column.data_type().is_string());
        return Ok(column.map(|_| Literal {
            text: json_text.to_owned(),
            item: None,
        }));
    }

    let is_variant = |column: &Field| column.extension_type_name() == Some(VARIANT_EXTENSION_NAME);
    // A text that is no label of an ENUM equals none of its values.
    let is_text =
        |column: &Field| is_json(column) || matches!(column.data_type(), DataType::Dictionary(..));
    let (data_type, item) = match (usage, column) {
        (Usage::Searched(_), _) if json_text.starts_with('{') => {
            return Err(format!("an object is no list to search: {CAST_ADVICE}"));
        }
        (Usage::Searched(_), Some(column))
            if is_variant(column)
                && serde_json::from_str::<Vec<Option<String>>>(json_text).is_err() =>
        {
            return Err(format!(
                "a VARIANT column is searched only for strings: {CAST_ADVICE}"
            ));
        }
        (Usage::Searched(Some(range)), Some(column)) if !is_text(column) && !is_variant(column) => {
            (
                DataType::List(column.clone()),
                Some(join_tokens(&tokens[range.clone()])),
            )
        }
        (Usage::Searched(_), _) => (
            DataType::new_list(DataType::Utf8, true),
            Some("NULL::VARCHAR".to_owned()),
        ),
        (_, Some(column)) if is_json(column) || is_variant(column) => return Ok(None),
        (_, Some(column)) if column.data_type().is_nested() => (column.data_type().clone(), None),
        _ => {
            return Err(format!(
                "the compared column is not known to be a list, a struct, a map or JSON: to test for membership, write `column IN ?`; otherwise {CAST_ADVICE}"
            ));
        }
    };
    let text = format_nested_literal(json_text, &data_type)?;
    Ok(Some(Literal { text, item }))
}
