//! The form of a JSON request that its idempotency key covers. Keys outlive an upgrade, so it must
//! not change with the way in which the parameters are bound.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StringArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};

use super::markers::is_nested;
use super::numbers::is_number;

const MAX_SHORT_DIGIT_COUNT: usize = 15;

/// Whether the result of [`convert_key_value`] may depend on its `expected_type`.
pub(super) fn needs_expected_type(json_text: &str) -> bool {
    is_number(json_text) && convert_number(json_text, MAX_SHORT_DIGIT_COUNT).is_none()
}

/// `None` if the key covers the value as it is bound.
pub(super) fn convert_key_value(
    json_text: &str,
    expected_type: Option<&DataType>,
) -> Option<ArrayRef> {
    let convert_to_text = || Arc::new(StringArray::from(vec![json_text])) as ArrayRef;
    if !is_number(json_text) {
        return is_nested(json_text).then(convert_to_text);
    }
    let max_digit_count = match expected_type {
        Some(data_type) if data_type.is_numeric() && !data_type.is_floating() => {
            DECIMAL128_MAX_PRECISION.into()
        }
        _ => MAX_SHORT_DIGIT_COUNT,
    };
    Some(convert_number(json_text, max_digit_count).unwrap_or_else(convert_to_text))
}

fn convert_number(text: &str, max_digit_count: usize) -> Option<ArrayRef> {
    if let Ok(integer) = text.parse::<i64>() {
        return Some(Arc::new(Int64Array::from(vec![integer])));
    }
    let mantissa = text.split(['e', 'E']).next()?;
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
    if digit_count > max_digit_count {
        return None;
    }
    if mantissa.len() < text.len() {
        let double = text.parse::<f64>().ok().filter(|value| value.is_finite())?;
        return Some(Arc::new(Float64Array::from(vec![double])));
    }
    let (integer, fraction) = text.split_once('.')?;
    let decimal = Decimal128Array::from(vec![format!("{integer}{fraction}").parse::<i128>().ok()?]);
    let decimal = decimal.with_precision_and_scale(digit_count as u8, fraction.len() as i8);
    Some(Arc::new(decimal.ok()?))
}
