//! Parameters reach DuckDB as bound text, and the SQL casts each to its declared type.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, ListBuilder, RecordBatch, StringArray, StringBuilder};
use bytes::Buf;

use super::datetime::*;
use super::error::{Error, INVALID_PARAMETER_VALUE, Result};
use super::numeric;
use super::tokens::{Token, TokenKind, strip_phrase, tokenize_sql};
use super::types::{Scalar, Type};

#[derive(Clone)]
enum Value {
    Scalar(Option<String>),
    Array(Vec<Option<String>>),
}

#[derive(Clone)]
pub struct Parameter {
    /// `None` leaves the type to DuckDB, as for a string literal.
    pub declared_type: Option<Type>,
    value: Value,
}

impl Parameter {
    pub fn create_null(declared_type: Option<Type>) -> Self {
        Self {
            declared_type,
            value: Value::Scalar(None),
        }
    }

    pub fn decode(
        index: usize,
        declared_type: Option<Type>,
        bytes: &[u8],
        is_binary: bool,
    ) -> Result<Self> {
        let text = std::str::from_utf8(bytes).ok();
        let value = match (declared_type.unwrap_or(Type::TEXT), is_binary) {
            (_, true) if declared_type.is_none() => None,
            (Type::Scalar(scalar), true) => {
                decode_binary(scalar, bytes).map(Some).map(Value::Scalar)
            }
            (Type::Scalar(scalar), false) => text
                .and_then(|text| convert_text(scalar, text))
                .map(Some)
                .map(Value::Scalar),
            (Type::Array(scalar), true) => decode_binary_array(scalar, bytes).map(Value::Array),
            (Type::Array(scalar), false) => text
                .and_then(|text| parse_array(scalar, text))
                .map(Value::Array),
        };
        let value = value.ok_or_else(|| {
            let (format, oid) = (
                if is_binary { "binary" } else { "text" },
                declared_type.map_or(0, Type::get_oid),
            );
            Error::new(
                INVALID_PARAMETER_VALUE,
                format!(
                    "parameter ${} is not a supported {format} value of the type with OID {oid}",
                    index + 1
                ),
            )
        })?;
        Ok(Self {
            declared_type,
            value,
        })
    }

    /// The text of an undeclared value that DuckDB's cast could read differently from PostgreSQL:
    /// one with a UTC offset, a fraction that the cast would round, or hexadecimal bytes.
    pub fn get_ambiguous_text(&self) -> Option<&str> {
        let (None, Value::Scalar(Some(text))) = (self.declared_type, &self.value) else {
            return None;
        };
        let is_fraction = text.contains(['.', 'e', 'E']) && text.trim().parse::<f64>().is_ok();
        (is_fraction || text.starts_with("\\x") || strip_utc_offset(text).is_some()).then_some(text)
    }

    /// Reads an ambiguous text as a value of the type that DuckDB expects at `index`.
    pub fn apply_inferred_type(&mut self, index: usize, inferred: Option<Type>) -> Result<()> {
        use Scalar::*;
        if let Some(text) = self.get_ambiguous_text()
            && let Some(Type::Scalar(
                scalar @ (Date | Time | Timestamp | Bytea | Int2 | Int4 | Int8 | Numeric),
            )) = inferred
        {
            *self = Self::decode(index, inferred, text.as_bytes(), false)?;
            // A cast to TIMESTAMP or TIME would remove nanoseconds.
            self.declared_type.take_if(|_| scalar != Numeric);
        }
        Ok(())
    }

    fn get_duckdb_type(&self) -> Option<String> {
        let (scalar, suffix) = match self.declared_type? {
            Type::TEXT => return None,
            Type::Scalar(scalar) => (scalar, ""),
            Type::Array(scalar) => (scalar, "[]"),
        };
        let name = match (scalar, &self.value) {
            (Scalar::Numeric, Value::Scalar(text)) => {
                choose_numeric_type(std::slice::from_ref(text))?
            }
            (Scalar::Numeric, Value::Array(texts)) => choose_numeric_type(texts)?,
            (Scalar::Jsonb, _) => "JSON".to_owned(),
            _ => (*scalar.get_definition().duckdb_types.first()?).to_owned(),
        };
        Some(name + suffix)
    }

    fn to_array(&self) -> ArrayRef {
        match &self.value {
            Value::Scalar(None) => Arc::new(arrow::array::NullArray::new(1)),
            Value::Scalar(Some(text)) => Arc::new(StringArray::from(vec![&**text])),
            Value::Array(texts) => {
                let mut builder = ListBuilder::new(StringBuilder::new());
                builder.append_value(texts.iter().map(Option::as_deref));
                Arc::new(builder.finish())
            }
        }
    }
}

/// The type of each parameter. An undeclared one is an array in `ANY($1)` and `$1::type[]`.
pub fn list_types(tokens: &[Token], declared_oids: &[u32]) -> Vec<Option<Type>> {
    let mut types = Vec::from_iter(declared_oids.iter().map(|oid| Type::from_oid(*oid)));
    for (index, token) in tokens.iter().enumerate() {
        if let TokenKind::Parameter(number) = token.kind {
            types.resize(types.len().max(number.into()), None);
            let is_quantified = ["any (", "all ("]
                .iter()
                .any(|phrase| strip_phrase(&tokens[index.saturating_sub(2)..], phrase).is_some());
            let array_cast = strip_phrase(&tokens[index + 1..], ": :")
                .and_then(|rest| strip_phrase(rest.get(1..)?, "[ ]"));
            if is_quantified || array_cast.is_some() {
                types[usize::from(number) - 1].get_or_insert(Type::Array(Scalar::Text));
            }
        }
    }
    types
}

/// A statement whose parameters are cast, and numbered without gaps as DuckDB requires.
pub struct BoundSql {
    pub sql: String,
    /// For each of its parameters, the index of the client's.
    pub indexes: Vec<usize>,
}

impl BoundSql {
    /// With `inlines_nulls`, the result has NULL in place of each parameter.
    pub fn new(sql: &str, parameters: &[Parameter], inlines_nulls: bool) -> Self {
        if parameters.is_empty() {
            return Self {
                sql: sql.to_owned(),
                indexes: Vec::new(),
            };
        }
        let (mut output, mut indexes, mut expressions) =
            (String::new(), Vec::new(), BTreeMap::new());
        for token in tokenize_sql(sql) {
            output += token.prefix;
            output += match token.kind {
                TokenKind::Parameter(number) if usize::from(number) <= parameters.len() => {
                    expressions.entry(number).or_insert_with(|| {
                        let index = usize::from(number) - 1;
                        indexes.push(index);
                        let operand = if inlines_nulls {
                            "NULL".to_owned()
                        } else {
                            format!("${}", indexes.len())
                        };
                        match parameters[index].get_duckdb_type() {
                            Some(name) => format!("CAST({operand} AS {name})"),
                            None if inlines_nulls && parameters[index].declared_type.is_some() => {
                                "CAST(NULL AS VARCHAR)".to_owned()
                            }
                            None => operand,
                        }
                    })
                }
                _ => token.text,
            };
        }
        Self {
            sql: output,
            indexes,
        }
    }

    pub fn create_batches(&self, parameters: &[Parameter]) -> Result<Vec<RecordBatch>> {
        if self.indexes.is_empty() {
            return Ok(Vec::new());
        }
        let columns = (1..).zip(&self.indexes).map(|(number, index): (u32, _)| {
            (number.to_string(), parameters[*index].to_array(), true)
        });
        Ok(vec![RecordBatch::try_from_iter_with_nullable(columns)?])
    }
}

/// The narrowest DECIMAL that holds every number, or else the type of DuckDB's longer literals.
fn choose_numeric_type(texts: &[Option<String>]) -> Option<String> {
    let (mut integer_digits, mut scale) = (0, 0);
    for text in texts.iter().flatten() {
        if text.contains(['n', 'N']) {
            return Some("DOUBLE".to_owned());
        }
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let exponent = i64::from(exponent.parse::<i32>().ok()?);
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        integer_digits =
            integer_digits.max(integer.trim_start_matches(['-', '+', '0']).len() as i64 + exponent);
        scale = scale.max(fraction.len() as i64 - exponent);
    }
    let precision = (integer_digits + scale).max(1);
    Some(match (precision, scale) {
        (..=38, _) => format!("DECIMAL({precision}, {scale})"),
        (_, 0) => "BIGNUM".to_owned(),
        _ => "DOUBLE".to_owned(),
    })
}

fn strip_utc_offset(text: &str) -> Option<&str> {
    let (local, offset) = text.rsplit_once(['+', '-'])?;
    let has_only = |text: &str, symbols: &str| {
        text.chars()
            .all(|item| item.is_ascii_digit() || symbols.contains(item))
    };
    (local.contains([' ', ':']) && has_only(local, "-:. ") && has_only(offset, ":"))
        .then(|| local.trim_end())
}

fn format_blob(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("\\x{byte:02x}")).collect()
}

/// Converts PostgreSQL's text to DuckDB's.
fn convert_text(scalar: Scalar, text: &str) -> Option<String> {
    Some(match scalar {
        Scalar::Bytea if text.contains('\\') => {
            format_blob(&hex::decode(text.strip_prefix("\\x")?).ok()?)
        }
        Scalar::Bytea => format_blob(text.as_bytes()),
        Scalar::Date | Scalar::Timestamp | Scalar::TimestampTz if text.ends_with(" BC") => text
            .trim_end_matches("BC")
            .replacen(' ', " (BC) ", 1)
            .trim_end()
            .to_owned(),
        Scalar::Date | Scalar::Time | Scalar::Timestamp => {
            strip_utc_offset(text).unwrap_or(text).to_owned()
        }
        // DuckDB would round a fraction.
        Scalar::Int2 | Scalar::Int4 | Scalar::Int8 => text.trim().parse::<i64>().ok()?.to_string(),
        Scalar::Interval => text.replace('+', ""),
        _ => text.to_owned(),
    })
}

fn decode_binary(scalar: Scalar, mut bytes: &[u8]) -> Option<String> {
    let mut output = Vec::new();
    macro_rules! read {
        ($number_type:ty) => {
            <$number_type>::from_be_bytes(bytes.try_into().ok()?)
        };
    }
    match scalar {
        Scalar::Bool => return Some((read!(u8) != 0).to_string()),
        Scalar::Int2 => return Some(read!(i16).to_string()),
        Scalar::Int4 => return Some(read!(i32).to_string()),
        Scalar::Int8 => return Some(read!(i64).to_string()),
        Scalar::Oid => return Some(read!(u32).to_string()),
        Scalar::Float4 => return Some(format!("{:e}", read!(f32))),
        Scalar::Float8 => return Some(format!("{:e}", read!(f64))),
        Scalar::Uuid => return Some(uuid::Uuid::from_u128(read!(u128)).to_string()),
        Scalar::Numeric => return numeric::decode_binary(bytes),
        Scalar::Bytea => return Some(format_blob(bytes)),
        Scalar::Interval => {
            let (microseconds, days) = (bytes.try_get_i64().ok()?, bytes.try_get_i32().ok()?);
            return Some(format!(
                "{} months {days} days {microseconds} microseconds",
                read!(i32)
            ));
        }
        Scalar::Varbit => {
            let length = bytes.try_get_u32().ok()? as usize;
            let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:08b}")));
            return digits.get(..length).map(str::to_owned);
        }
        Scalar::Date => match read!(i32) {
            days @ (i32::MIN | i32::MAX) => output.extend(format_infinity(days < 0).bytes()),
            days => write_date(&mut output, i64::from(days) + i64::from(EPOCH_DAYS), |_| {}),
        },
        Scalar::Timestamp | Scalar::TimestampTz => match read!(i64) {
            ticks @ (i64::MIN | i64::MAX) => output.extend(format_infinity(ticks < 0).bytes()),
            ticks => {
                let zone = (scalar == Scalar::TimestampTz).then(|| parse_zone("UTC"));
                write_timestamp(
                    &mut output,
                    ticks.checked_add(EPOCH_MICROSECONDS)?,
                    MICROSECONDS_PER_SECOND,
                    zone,
                );
            }
        },
        Scalar::Time => write_time(&mut output, read!(i64), MICROSECONDS_PER_SECOND),
        Scalar::TimeTz => {
            write_time(
                &mut output,
                bytes.try_get_i64().ok()?,
                MICROSECONDS_PER_SECOND,
            );
            write_offset(&mut output, -i64::from(read!(i32)));
        }
        Scalar::Jsonb => output.extend_from_slice(bytes.strip_prefix(&[1])?),
        Scalar::Name | Scalar::Text | Scalar::Json | Scalar::Bpchar | Scalar::Varchar => {
            output.extend_from_slice(bytes)
        }
    }
    convert_text(scalar, std::str::from_utf8(&output).ok()?)
}

/// `None` also for several dimensions.
fn decode_binary_array(scalar: Scalar, mut bytes: &[u8]) -> Option<Vec<Option<String>>> {
    bytes = match bytes.try_get_i32().ok()? {
        0 => return Some(Vec::new()),
        1 => bytes.get(16..)?,
        _ => return None,
    };
    let mut items = Vec::new();
    while !bytes.is_empty() {
        items.push(match usize::try_from(bytes.try_get_i32().ok()?) {
            Ok(length) => Some(decode_binary(scalar, bytes.split_off(..length)?)?),
            Err(_) => None,
        });
    }
    Some(items)
}

/// `None` also for several dimensions.
fn parse_array(scalar: Scalar, text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text
        .trim_ascii()
        .strip_prefix('{')?
        .strip_suffix('}')?
        .trim_ascii();
    let mut items = Vec::new();
    while !rest.is_empty() {
        if let Some(quoted) = rest.strip_prefix('"') {
            let (mut characters, mut item) = (quoted.chars(), String::new());
            loop {
                match characters.next()? {
                    '"' => break,
                    '\\' => item.push(characters.next()?),
                    character => item.push(character),
                }
            }
            rest = characters.as_str().trim_ascii_start();
            items.push(Some(convert_text(scalar, &item)?));
        } else {
            let item;
            (item, rest) = rest.split_at(rest.find([',', '{', '"', '\\']).unwrap_or(rest.len()));
            items.push(match item.trim_ascii() {
                item if item.eq_ignore_ascii_case("null") => None,
                item => Some(convert_text(scalar, item)?),
            });
        }
        if !rest.is_empty() {
            rest = rest.strip_prefix(',')?.trim_ascii_start();
        }
    }
    Some(items)
}
