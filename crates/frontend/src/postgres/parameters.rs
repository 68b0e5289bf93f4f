//! The value of a parameter. It reaches DuckDB as text, and the SQL casts it to its type.

use std::sync::Arc;

use arrow::array::{ArrayRef, ListBuilder, NullArray, StringArray, StringBuilder};
use pagelayer_engine_protocol::types::quote_string;

use super::error::*;
use super::input::*;
use super::tokens::{Token, TokenKind};
use super::types::{Scalar, Type};

/// The OIDs with which a client leaves the type to the server.
const UNDECLARED_OIDS: [u32; 2] = [0, 705];
const MAX_DECIMAL_DIGITS: usize = 38;

#[derive(Clone)]
enum Value {
    Scalar(Option<String>),
    Array(Vec<Option<String>>),
}

#[derive(Clone)]
pub struct Parameter {
    /// `None` until the type is declared or inferred. The value is then the client's text.
    pub value_type: Option<Type>,
    /// Its context has nanoseconds, which PostgreSQL's timestamps would round.
    pub has_nanosecond_context: bool,
    value: Value,
}

impl Parameter {
    pub fn create_null(value_type: Option<Type>) -> Self {
        Self {
            value_type,
            has_nanosecond_context: false,
            value: Value::Scalar(None),
        }
    }

    pub fn from_untyped_text(text: String) -> Self {
        Self {
            value_type: None,
            has_nanosecond_context: false,
            value: Value::Scalar(Some(text)),
        }
    }

    /// `None` if `bytes` are not a supported value of `value_type`.
    pub fn decode(value_type: Option<Type>, bytes: &[u8], is_binary: bool) -> Option<Self> {
        let text = std::str::from_utf8(bytes).ok();
        let value = match (value_type, is_binary) {
            (None, true) => return None,
            (None, false) => Value::Scalar(Some(text?.to_owned())),
            (Some(Type::Scalar(scalar)), true) => {
                Value::Scalar(Some(decode_binary(scalar, bytes)?))
            }
            (Some(Type::Scalar(scalar)), false) => {
                Value::Scalar(Some(convert_text(scalar, text?)?))
            }
            (Some(Type::Array(scalar)), true) => Value::Array(decode_binary_array(scalar, bytes)?),
            (Some(Type::Array(scalar)), false) => Value::Array(parse_array(scalar, text?)?),
        };
        Some(Self {
            value_type,
            has_nanosecond_context: false,
            value,
        })
    }

    /// Whether it reaches DuckDB without a cast. DuckDB then reads it like a string literal.
    pub fn is_string(&self) -> bool {
        self.value_type.is_none_or(Type::is_string)
    }

    /// Whether it is exact only when it is read as the type that its context expects.
    pub fn is_ambiguous(&self) -> bool {
        match &self.value {
            Value::Scalar(Some(text)) if self.is_string() => is_ambiguous(text),
            _ => self.exceeds_decimal(),
        }
    }

    /// Whether it is a numeric value with decimal places, or an array that has one.
    pub fn has_decimal_places(&self) -> bool {
        matches!(
            self.value_type,
            Some(Type::Scalar(Scalar::Numeric) | Type::Array(Scalar::Numeric))
        ) && self.iterate_texts().any(|text| text.contains('.'))
    }

    /// Whether it is ambiguous only beside a timestamp of seconds or milliseconds.
    pub fn is_ambiguous_only_in_precision(&self) -> bool {
        self.is_string() && self.is_ambiguous() && !self.iterate_texts().any(has_ambiguous_format)
    }

    pub fn has_backslash(&self) -> bool {
        self.iterate_texts().any(|text| text.contains('\\'))
    }

    fn keeps_nanoseconds(&self) -> bool {
        self.has_nanosecond_context
            && (self.iterate_texts()).any(|text| count_fraction_digits(text) > MICROSECOND_DIGITS)
    }

    fn iterate_texts(&self) -> impl Iterator<Item = &str> {
        let texts = match &self.value {
            Value::Scalar(text) => std::slice::from_ref(text),
            Value::Array(texts) => texts,
        };
        texts.iter().filter_map(Option::as_deref)
    }

    fn exceeds_decimal(&self) -> bool {
        self.value_type == Some(Type::Scalar(Scalar::Numeric)) && self.get_duckdb_type().is_err()
    }

    /// Reads a string as `target`, or a number that no DECIMAL holds as a floating-point `target`.
    /// Every other value keeps its type. `None` if the text is not a value of `target`.
    pub fn convert_to(&self, target: Type) -> Option<Self> {
        let is_float = matches!(target, Type::Scalar(Scalar::Float4 | Scalar::Float8));
        match &self.value {
            _ if !(self.is_string() || is_float && self.exceeds_decimal()) => Some(self.clone()),
            Value::Scalar(Some(text)) => Self::decode(Some(target), text.as_bytes(), false),
            _ => Some(Self::create_null(Some(target))),
        }
    }

    /// `None` for a string.
    pub fn get_duckdb_type(&self) -> Result<Option<String>> {
        let (scalar, suffix) = match self.value_type {
            Some(Type::Scalar(scalar)) if !self.is_string() => (scalar, ""),
            Some(Type::Array(scalar)) => (scalar, "[]"),
            _ => return Ok(None),
        };
        let name = match (scalar, &self.value) {
            (Scalar::Numeric, Value::Scalar(text)) => {
                choose_numeric_type(std::slice::from_ref(text))?
            }
            (Scalar::Numeric, Value::Array(texts)) => choose_numeric_type(texts)?,
            (Scalar::Timestamp, _) if self.keeps_nanoseconds() => "TIMESTAMP_NS".to_owned(),
            (Scalar::TimestampTz, _) if self.keeps_nanoseconds() => "TIMESTAMPTZ_NS".to_owned(),
            // On this port, FLOAT means DOUBLE.
            (Scalar::Float4, _) => "FLOAT4".to_owned(),
            (Scalar::Jsonb, _) => "JSON".to_owned(),
            _ => (*scalar
                .get_definition()
                .duckdb_types
                .first()
                .unwrap_or(&"VARCHAR"))
            .to_owned(),
        };
        Ok(Some(name + suffix))
    }

    /// Casts the SQL expression `operand` to the type of this value, unless that is a string.
    pub fn format_cast(&self, operand: &str) -> Result<String> {
        Ok(match self.get_duckdb_type()? {
            Some(name) => format!("CAST({operand} AS {name})"),
            None => operand.to_owned(),
        })
    }

    /// The value as a string literal, or as a list of them.
    pub fn format_literal(&self) -> String {
        let format_item =
            |text: &Option<String>| text.as_deref().map_or("NULL".to_owned(), quote_string);
        match &self.value {
            Value::Scalar(text) => format_item(text),
            Value::Array(texts) => format!(
                "[{}]",
                Vec::from_iter(texts.iter().map(format_item)).join(", ")
            ),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let get_item_size =
            |text: &Option<String>| size_of_val(text) + text.as_ref().map_or(0, String::len);
        match &self.value {
            Value::Scalar(text) => get_item_size(text),
            Value::Array(texts) => texts.iter().map(get_item_size).sum(),
        }
    }

    pub fn to_array(&self) -> ArrayRef {
        match &self.value {
            Value::Scalar(None) => Arc::new(NullArray::new(1)),
            Value::Scalar(Some(text)) => Arc::new(StringArray::from(vec![&**text])),
            Value::Array(texts) => {
                let mut builder = ListBuilder::new(StringBuilder::new());
                builder.append_value(texts.iter().map(Option::as_deref));
                Arc::new(builder.finish())
            }
        }
    }
}

pub fn create_value_error(index: usize, value_type: Option<Type>, is_binary: bool) -> Error {
    let format = if is_binary { "binary" } else { "text" };
    let type_name = match value_type {
        Some(Type::Scalar(scalar)) => scalar.get_definition().sql_name.to_owned(),
        Some(Type::Array(scalar)) => format!("{}[]", scalar.get_definition().sql_name),
        None => "unknown".to_owned(),
    };
    Error::new(
        INVALID_PARAMETER_VALUE,
        format!(
            "parameter ${} is not a supported {format} value of type {type_name}",
            index + 1
        ),
    )
}

/// The declared type of each parameter of a statement.
pub fn list_declared_types(tokens: &[Token], declared_oids: &[u32]) -> Result<Vec<Option<Type>>> {
    let mut types = Vec::new();
    for (number, oid) in (1..).zip(declared_oids) {
        let declared_type = Type::from_oid(*oid);
        if declared_type.is_none() && !UNDECLARED_OIDS.contains(oid) {
            return Err(Error::new(
                FEATURE_NOT_SUPPORTED,
                format!("parameter ${number} has the type with OID {oid}, which is not supported"),
            ));
        }
        types.push(declared_type);
    }
    for token in tokens {
        if let TokenKind::Parameter(number) = token.kind {
            types.resize(types.len().max(number.into()), None);
        }
    }
    Ok(types)
}

/// The narrowest type that holds every number exactly. No number has an exponent.
fn choose_numeric_type(texts: &[Option<String>]) -> Result<String> {
    let (mut integer_digits, mut scale, mut min_scale, mut is_finite) = (0, 0, 0, true);
    for text in texts.iter().flatten() {
        if text.contains(['n', 'N']) {
            is_finite = false;
            continue;
        }
        let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
        integer_digits = integer_digits.max(integer.trim_start_matches(['-', '+', '0']).len());
        scale = scale.max(fraction.len());
        min_scale = min_scale.max(fraction.trim_end_matches('0').len());
    }
    let digit_count = integer_digits + min_scale;
    if is_finite && digit_count <= MAX_DECIMAL_DIGITS {
        // Without an integer digit, DuckDB prints no zero before the point.
        let integer_digits = integer_digits.max(usize::from(min_scale < MAX_DECIMAL_DIGITS));
        let scale = scale.min(MAX_DECIMAL_DIGITS - integer_digits);
        Ok(format!("DECIMAL({}, {scale})", integer_digits + scale))
    } else if is_finite && scale == 0 {
        Ok("BIGNUM".to_owned())
    } else if digit_count <= f64::DIGITS as usize {
        Ok("DOUBLE".to_owned())
    } else {
        Err(Error::new(
            NUMERIC_VALUE_OUT_OF_RANGE,
            format!(
                "a numeric value needs {digit_count} digits, but DECIMAL holds only finite numbers of up to {MAX_DECIMAL_DIGITS}: round it, or send it as float8"
            ),
        ))
    }
}
