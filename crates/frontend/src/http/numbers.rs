//! Converts a JSON number to a parameter that keeps its digits.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StringArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};

use crate::postgres::tokens::{TokenKind, is_any, tokenize_sql};

/// A number with at most this many digits converts between DECIMAL and DOUBLE without loss.
pub(super) const MAX_EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;
/// After another word, a string is part of a typed literal, such as `INTERVAL '1' DAY`.
const OPERAND_KEYWORDS: &str = "and between case else from select symmetric then when";

pub(super) fn is_number(json_text: &str) -> bool {
    json_text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

pub(super) fn is_integer(number_text: &str) -> bool {
    !number_text.contains(['.', 'e', 'E'])
}

pub(super) fn is_long_number(json_text: &str) -> bool {
    is_number(json_text) && convert_number(json_text, MAX_EXACT_DIGIT_COUNT).is_none()
}

/// `sql` with NULL for each literal such as `'9'`, or `None` if it has none. Beside a number, such a
/// literal is a number, but DuckDB describes a parameter beside it as text.
pub(super) fn remove_quoted_numbers(sql: &str) -> Option<String> {
    let (mut output, mut has_quoted_number, mut is_operand) = (String::new(), false, false);
    for token in tokenize_sql(sql) {
        let is_quoted_number = is_operand
            && (token.to_string_value()).is_some_and(|text| text.trim().parse::<f64>().is_ok());
        let text = if is_quoted_number {
            " NULL "
        } else {
            token.text
        };
        output.extend([token.prefix, text]);
        has_quoted_number |= is_quoted_number;
        is_operand = token.kind == TokenKind::Symbol || is_any(Some(&token), OPERAND_KEYWORDS);
    }
    has_quoted_number.then_some(output)
}

/// Gives a number the type of the same SQL literal. `None` if it has over `max_digit_count` digits.
pub(super) fn convert_number(text: &str, max_digit_count: usize) -> Option<ArrayRef> {
    if let Ok(integer) = text.parse::<i64>() {
        return Some(Arc::new(Int64Array::from(vec![integer])));
    }
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
    let has_leading_zero = mantissa.trim_start_matches('-').starts_with("0.");
    if digit_count - usize::from(has_leading_zero) > max_digit_count {
        return None;
    }
    if mantissa.len() < text.len() {
        let double = text.parse::<f64>().ok().filter(|value| value.is_finite())?;
        return Some(Arc::new(Float64Array::from(vec![double])));
    }
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = format!("{integer}{fraction}").parse::<i128>().ok()?;
    // DuckDB multiplies with 18 digits unless an operand has more.
    let precision = match digit_count > MAX_EXACT_DIGIT_COUNT {
        true => digit_count.clamp(19, DECIMAL128_MAX_PRECISION.into()),
        false => digit_count,
    };
    let decimal = Decimal128Array::from(vec![digits]);
    Some(Arc::new(
        (decimal.with_precision_and_scale(precision as u8, fraction.len() as i8)).ok()?,
    ))
}

/// DuckDB casts text to the type of its context without an intermediate rounding, but it rounds a
/// fraction to an integer or a DECIMAL. It describes no type in arithmetic, nor after such a parameter.
pub(super) fn convert_long_number(
    text: &str,
    expected_type: Option<&DataType>,
    has_quoted_numbers: bool,
) -> Option<ArrayRef> {
    let known_type = expected_type.filter(|data_type| !data_type.is_null());
    let is_integer = is_integer(text);
    let is_text_exact = known_type
        .is_some_and(|data_type| is_integer || !data_type.is_numeric() || data_type.is_floating());
    let convert_to_text = || Arc::new(StringArray::from(vec![text])) as ArrayRef;
    if is_text_exact {
        return Some(convert_to_text());
    }
    // Text would compare with a quoted number as text.
    let may_be_text = is_integer && !has_quoted_numbers;
    convert_number(text, DECIMAL128_MAX_PRECISION.into()).or(may_be_text.then(convert_to_text))
}
