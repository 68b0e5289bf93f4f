//! Formats a JSON array or object as the literal of a list, a struct or a map. DuckDB's cast from
//! JSON would round its numbers, so that it could equal another value.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field};
use pagelayer_values::export::TYPE_KEY;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::numbers::is_number;

pub(super) const VARIANT_EXTENSION_NAME: &str = "arrow.parquet.variant";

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
                "the number {json_text:.50} has more decimal places than the column that it is compared with: cast the parameter"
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
        // Its Arrow type is text, but it rounds as an integer does.
        _ if has_type_name(field, "BIGNUM") => format_nested_literal(json_text, &DataType::Int64),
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

pub(super) fn is_json(field: &Field) -> bool {
    has_type_name(field, "JSON")
}

fn has_type_name(field: &Field, type_name: &str) -> bool {
    (field.metadata().get(TYPE_KEY)).is_some_and(|name| name == type_name)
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
