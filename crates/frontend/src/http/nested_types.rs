//! Finds the type of each occurrence of a JSON array or object. Beside a JSON parameter, DuckDB would
//! cast a list, a struct or a map to JSON, and compare the texts.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;

use super::list_parameters::{format_nested_literal, is_nested, list_uncast_markers};
use super::markers::{Marker, join_texts, list_assignment_flags, list_markers, replace_markers};
use super::parameter_probe::{MAX_PROBE_COUNT, format_constant};
use crate::postgres::tokens::{Token, is_any, strip_phrase, tokenize_sql};
use crate::protocol::HttpError;
use crate::{Backend, RequestContext, RequestError};

/// DuckDB's errors for two operands without a common type.
const MISMATCH_MESSAGES: [&str; 3] = [
    "Cannot compare values of type",
    "Cannot mix values of type",
    "Cannot deduce template type",
];
const EQUALITY_OPERATORS: [&str; 5] = [
    "= =",
    "! =",
    "< >",
    "is distinct from",
    "is not distinct from",
];

/// Returns the statement, and for each of its parameters the text to bind in place of the JSON text
/// in `values`, if any. A parameter whose occurrences need different texts becomes several.
pub(super) async fn bind_nested_values(
    backend: &dyn Backend,
    context: &RequestContext,
    sql: String,
    values: &[&str],
) -> Result<(String, Vec<Option<String>>), HttpError> {
    let mut literals = vec![None; values.len()];
    if !values.iter().any(|text| is_nested(text)) {
        return Ok((sql, literals));
    }
    let tokens = tokenize_sql(&sql);
    let markers = list_markers(&tokens);
    let uncast_indexes = list_uncast_markers(&tokens, &markers, values);
    // The execution reports a wrong number of values.
    let value_count = markers.iter().map(|marker| marker.value_index + 1).max();
    if uncast_indexes.is_empty() || value_count != Some(values.len()) {
        return Ok((sql, literals));
    }
    let prober = Prober {
        backend,
        context,
        tokens: &tokens,
        markers: &markers,
        values,
    };
    let types = prober.infer_types(&sql, &uncast_indexes).await?;
    let untyped_indexes =
        Vec::from_iter((uncast_indexes.into_iter()).filter(|index| !types.contains_key(index)));
    prober.check_meets_only_text(&untyped_indexes).await?;

    // By the index of a value and its type, the index of the parameter. JSON comes first.
    let mut parameter_indexes = BTreeMap::new();
    let get_key = |index: usize| {
        let data_type = types.get(&index).filter(|data_type| data_type.is_nested());
        (markers[index].value_index, data_type)
    };
    parameter_indexes.extend((0..markers.len()).map(|index| (get_key(index), 0)));
    let mut previous_index = None;
    for ((value_index, data_type), parameter_index) in &mut parameter_indexes {
        *parameter_index = *value_index;
        if previous_index.replace(*value_index) == Some(*value_index) {
            *parameter_index = literals.len();
            literals.push(None);
        }
        literals[*parameter_index] = data_type
            .map(|data_type| format_nested_literal(values[*value_index], data_type))
            .transpose()
            .map_err(|message| {
                HttpError::invalid(format!("parameter {}: {message}", *value_index + 1))
            })?;
    }
    if literals.len() == values.len() {
        return Ok((sql, literals));
    }
    let texts = replace_markers(&tokens, &markers, |index| {
        format!("${}", parameter_indexes[&get_key(index)] + 1)
    });
    Ok((join_texts(&tokens, &texts), literals))
}

struct Prober<'a> {
    backend: &'a dyn Backend,
    context: &'a RequestContext,
    tokens: &'a [Token<'a>],
    markers: &'a [Marker],
    values: &'a [&'a str],
}

impl Prober<'_> {
    /// The types of the parameters of `sql`, or the message of its bind error.
    async fn describe_sql(&self, sql: &str) -> Result<Result<Vec<DataType>, String>, RequestError> {
        match self.backend.describe(self.context, sql).await {
            Ok(description) => {
                let fields = description.parameter_schema.fields().iter();
                Ok(Ok(fields.map(|field| field.data_type().clone()).collect()))
            }
            Err(RequestError::Invalid(message)) => Ok(Err(message)),
            Err(error) => Err(error),
        }
    }

    /// The tokens' texts with `text` for the markers at the sorted `indexes`, and constants for the others.
    fn format_texts(&self, indexes: &[usize], text: &str) -> Vec<String> {
        replace_markers(self.tokens, self.markers, |index| {
            match indexes.binary_search(&index) {
                Ok(_) => text.to_owned(),
                Err(_) => format_constant(self.tokens, &self.markers[index], self.values),
            }
        })
    }

    /// The types that DuckDB infers for the markers at `indexes`.
    async fn infer_types(
        &self,
        sql: &str,
        indexes: &[usize],
    ) -> Result<BTreeMap<usize, DataType>, RequestError> {
        let parameter_types = self.describe_sql(sql).await?.unwrap_or_default();
        let mut occurrence_counts = vec![0; self.values.len()];
        for marker in self.markers {
            occurrence_counts[marker.value_index] += 1;
        }
        let (mut types, mut probe_count) = (BTreeMap::new(), 0);
        for &index in indexes {
            let value_index = self.markers[index].value_index;
            let mut data_type = parameter_types
                .get(value_index)
                .cloned()
                .filter(is_complete);
            // DuckDB describes one type for all occurrences, and none after one that it cannot infer.
            if (data_type.is_none() || occurrence_counts[value_index] > 1)
                && probe_count < MAX_PROBE_COUNT
            {
                probe_count += 1;
                let probe = join_texts(self.tokens, &self.format_texts(&[index], "$1"));
                if let Ok(mut probe_types) = self.describe_sql(&probe).await? {
                    data_type = probe_types.pop().filter(is_complete);
                }
            }
            types.extend(data_type.map(|data_type| (index, data_type)));
        }
        Ok(types)
    }

    /// Fails if DuckDB would cast a nested type to JSON for the markers at `indexes`, as in
    /// `ids = (SELECT ?)`. In an ordering comparison, it does that for JSON but not for VARCHAR.
    async fn check_meets_only_text(&self, indexes: &[usize]) -> Result<(), HttpError> {
        let format_probe = |type_name: &str| {
            let mut texts = self.format_texts(indexes, &format!("CAST(NULL AS {type_name})"));
            replace_equalities(self.tokens, &mut texts);
            join_texts(self.tokens, &texts)
        };
        if !indexes.is_empty()
            && let Err(message) = self.describe_sql(&format_probe("VARCHAR")).await?
            && is_nested_mismatch(&message)
            && self.describe_sql(&format_probe("JSON")).await?.is_ok()
        {
            let mut numbers = Vec::from_iter(
                indexes
                    .iter()
                    .map(|index| self.markers[*index].value_index + 1),
            );
            numbers.sort_unstable();
            numbers.dedup();
            let numbers = Vec::from_iter(numbers.iter().take(10).map(usize::to_string)).join(", ");
            return Err(HttpError::invalid(format!(
                "parameter {numbers}: an array or object is combined with a list, a struct or a map, but its type cannot be inferred: cast the parameter, as in ?::INTEGER[] or ?::JSON"
            )));
        }
        Ok(())
    }
}

/// Whether DuckDB's error `message` is about two operands, of which one has a nested type.
fn is_nested_mismatch(message: &str) -> bool {
    let text = message.split("\nLINE ").next().unwrap_or_default();
    // A template's signature precedes the operands' types.
    let types = text.rsplit("inferred to be").next().unwrap_or_default();
    MISMATCH_MESSAGES.iter().any(|start| text.contains(start))
        && ["]", "STRUCT(", "MAP(", "TUPLE("]
            .iter()
            .any(|name| types.contains(name))
}

/// False for a type that DuckDB has not inferred, or has inferred from `[]`.
fn is_complete(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Null => false,
        List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => {
            is_complete(item.data_type())
        }
        Struct(fields) => fields.iter().all(|field| is_complete(field.data_type())),
        _ => true,
    }
}

/// Puts `<=` in place of each operator that tests equality.
fn replace_equalities(tokens: &[Token], texts: &mut [String]) {
    let (assignment_flags, mut index) = (list_assignment_flags(tokens), 0);
    while index < tokens.len() {
        let rest = &tokens[index..];
        let is_plain = rest[0].is("=")
            && !assignment_flags[index]
            && !is_any(tokens[..index].last(), "< > :")
            && !is_any(rest.get(1), ">");
        let after = EQUALITY_OPERATORS
            .iter()
            .find_map(|phrase| strip_phrase(rest, phrase));
        let length = after.map_or(usize::from(is_plain), |after| rest.len() - after.len());
        if length > 0 {
            texts[index..index + length].fill(String::new());
            texts[index] = " <= ".to_owned();
        }
        index += length.max(1);
    }
}
