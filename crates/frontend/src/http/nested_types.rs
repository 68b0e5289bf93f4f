//! Finds the type of each occurrence of a JSON array or object. Beside a JSON parameter, DuckDB would
//! cast a list, a struct or a map to JSON, and compare the texts. It does the same to their items
//! beside a string in a list or struct literal.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use pagelayer_engine_protocol::text_casts::{PROBE_COMMENT, TextCast};
use pagelayer_engine_protocol::types::quote_string;

use super::list_parameters::{
    VARIANT_EXTENSION_NAME, format_nested_literal, is_cast_to_text_list, is_nested,
    is_read_as_text, list_uncast_markers,
};
use super::markers::{Marker, join_texts, list_markers, replace_markers};
use super::parameter_probe::{MAX_PROBE_COUNT, format_constant};
use crate::postgres::tokens::{Token, is_any, tokenize_sql};
use crate::protocol::HttpError;
use crate::{Backend, RequestContext, RequestError};

/// The functions that do what a list, struct or map literal does.
const CONSTRUCTOR_NAMES: &str = "array_value list_pack list_value struct_pack";
/// A probe has a copy of such a string for each of its markers.
const MAX_PROBE_STRING_BYTES: usize = 128;
/// A statement without these tokens, such as a plain `INSERT ... VALUES`, compares nothing.
const COMPARISON_TOKENS: &str = "= > from in nullif select when";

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
    if value_count != Some(values.len()) {
        return Ok((sql, literals));
    }
    if uncast_indexes.is_empty() {
        check_list_is_not_text(&tokens, &markers, values, &BTreeMap::new())?;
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
    check_list_is_not_text(&tokens, &markers, values, &types)?;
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

/// Fails for an array that is a list at one marker, and whose characters a function such as `len`
/// would read at another. `types` are those of the markers.
fn check_list_is_not_text(
    tokens: &[Token],
    markers: &[Marker],
    values: &[&str],
    types: &BTreeMap<usize, DataType>,
) -> Result<(), HttpError> {
    let mut list_flags = vec![false; values.len()];
    for (index, marker) in markers.iter().enumerate() {
        list_flags[marker.value_index] |= values[marker.value_index].starts_with('[')
            && (types.get(&index).is_some_and(DataType::is_nested)
                || is_cast_to_text_list(tokens, marker));
    }
    let marker = (markers.iter())
        .find(|marker| list_flags[marker.value_index] && is_read_as_text(tokens, marker));
    marker.map_or(Ok(()), |marker| {
        Err(HttpError::invalid(format!(
            "parameter {}: the array is a list in one place, but a function such as len() would read its JSON text: cast the parameter there, as in ?::INTEGER[]",
            marker.value_index + 1
        )))
    })
}

/// Fails if DuckDB would cast the items of a list or a struct to text for a string, as in
/// `times = [?]`.
pub(super) async fn check_string_items(
    backend: &dyn Backend,
    context: &RequestContext,
    sql: &str,
    values: &[&str],
) -> Result<(), HttpError> {
    if !values.iter().any(|text| text.starts_with('"')) {
        return Ok(());
    }
    let tokens = tokenize_sql(sql);
    let markers = list_markers(&tokens);
    let item_flags = list_item_flags(&tokens);
    let indexes = Vec::from_iter((0..markers.len()).filter(|index| {
        let marker = &markers[*index];
        item_flags[marker.token_range.start]
            && (values.get(marker.value_index)).is_some_and(|text| text.starts_with('"'))
    }));
    let may_compare = |token| is_any(Some(token), COMPARISON_TOKENS);
    let prober = Prober {
        backend,
        context,
        tokens: &tokens,
        markers: &markers,
        values,
    };
    if !indexes.is_empty()
        && tokens.iter().any(may_compare)
        && (prober.adds_casts(TextCast::ItemToVarchar, &indexes, None, "NULL")).await?
    {
        return Err(HttpError::invalid(format!(
            "parameter {}: a string in a list or struct literal is a VARCHAR, so the items that it is combined with would become text: cast the parameter, as in [?::TIMESTAMP], or send the whole list or struct as one parameter",
            prober.format_numbers(&indexes)
        )));
    }
    Ok(())
}

/// For each token, whether a list, struct or map literal may enclose it.
fn list_item_flags(tokens: &[Token]) -> Vec<bool> {
    let (mut levels, mut is_item) = (Vec::new(), false);
    Vec::from_iter(tokens.iter().enumerate().map(|(index, token)| {
        match token.text {
            "(" | "[" | "{" => {
                levels.push(is_item);
                is_item |= token.text != "(" || is_any(tokens[..index].last(), CONSTRUCTOR_NAMES);
            }
            ")" | "]" | "}" => is_item = levels.pop().unwrap_or_default(),
            _ => {}
        }
        is_item
    }))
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
                // Arrow describes a VARIANT as a struct, but it takes JSON as it is.
                let types = fields.map(|field| match field.extension_type_name() {
                    Some(VARIANT_EXTENSION_NAME) => DataType::Utf8,
                    _ => field.data_type().clone(),
                });
                Ok(Ok(types.collect()))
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

    /// The literal of a string that binding may need, as in `key[?]`.
    fn format_short_string(&self, marker: &Marker) -> Option<String> {
        let json_text = self.values.get(marker.value_index)?;
        // There, a parenthesis would start a list.
        let is_searched = is_any(self.tokens[..marker.token_range.start].last(), "in");
        if json_text.len() > MAX_PROBE_STRING_BYTES || is_searched {
            return None;
        }
        let text = serde_json::from_str::<String>(json_text).ok()?;
        (!text.contains('\0')).then(|| format!("({})", quote_string(&text)))
    }

    /// The number of each `cast` in the plan with `text` for the markers at `indexes`, if it has one.
    /// Without `text`, they are strings.
    async fn count_casts(
        &self,
        cast: TextCast,
        indexes: &[usize],
        text: Option<&str>,
    ) -> Result<Option<usize>, RequestError> {
        let mut texts = replace_markers(self.tokens, self.markers, |index| {
            let marker = &self.markers[index];
            let literal = self.format_short_string(marker);
            match (indexes.binary_search(&index), text, literal) {
                (Ok(_), Some(text), _) => format!("({text})"),
                (_, _, Some(literal)) => literal,
                (Ok(_), ..) => "('')".to_owned(),
                (Err(_), ..) => format_constant(self.tokens, marker, self.values),
            }
        });
        // Outside the statement's tokens, the comment could be dropped as another statement.
        texts[self.markers[indexes[0]].token_range.start]
            .insert_str(0, &format!(" {PROBE_COMMENT}"));
        let probe = join_texts(self.tokens, &texts);
        match self.backend.describe(self.context, &probe).await {
            Ok(description) => {
                let metadata = description.parameter_schema.metadata();
                Ok((metadata.get(cast.get_metadata_key())).and_then(|count| count.parse().ok()))
            }
            Err(RequestError::Invalid(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Whether the statement has a `cast` with `text` for the markers at `indexes`, which must not
    /// be empty, that it is not known to have with `control_text`.
    async fn adds_casts(
        &self,
        cast: TextCast,
        indexes: &[usize],
        text: Option<&str>,
        control_text: &str,
    ) -> Result<bool, RequestError> {
        let Some(cast_count @ 1..) = self.count_casts(cast, indexes, text).await? else {
            return Ok(false);
        };
        let control_count = self.count_casts(cast, indexes, Some(control_text)).await?;
        Ok(cast_count > control_count.unwrap_or(0))
    }

    /// The first numbers of the parameters of the markers at `indexes`.
    fn format_numbers(&self, indexes: &[usize]) -> String {
        let numbers = indexes
            .iter()
            .map(|index| self.markers[*index].value_index + 1);
        let numbers = BTreeSet::from_iter(numbers);
        Vec::from_iter(numbers.iter().take(10).map(usize::to_string)).join(", ")
    }

    /// Fails if DuckDB would cast a nested type to JSON for the markers at `indexes`, as in
    /// `ids = (SELECT ?)`. It does not do that for a VARCHAR, which has JSON's other uses.
    async fn check_meets_only_text(&self, indexes: &[usize]) -> Result<(), HttpError> {
        let (json, varchar) = ("CAST(NULL AS JSON)", "CAST(NULL AS VARCHAR)");
        if !indexes.is_empty()
            && (self.adds_casts(TextCast::NestedToJson, indexes, Some(json), varchar)).await?
        {
            let numbers = self.format_numbers(indexes);
            return Err(HttpError::invalid(format!(
                "parameter {numbers}: an array or object is combined with a list, a struct or a map, but its type cannot be inferred: cast the parameter, as in ?::INTEGER[] or ?::JSON"
            )));
        }
        Ok(())
    }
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
