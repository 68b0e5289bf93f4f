//! Converts PostgreSQL's text and binary input formats to text that DuckDB casts to the same value.
//! Each function returns `None` for input that is invalid or not supported.

use bytes::Buf;

use super::datetime::*;
use super::numeric;
use super::time_suffix::{convert_suffix, has_words_after_time};
use super::types::Scalar;
use super::zone::parse_zone;

pub const MICROSECOND_DIGITS: usize = 6;

/// Whether DuckDB's cast of `text` to some type could differ from PostgreSQL's: it would round a
/// fraction, and has other formats for bytes, arrays, eras, and times with an offset or a word.
pub fn is_ambiguous(text: &str) -> bool {
    has_ambiguous_format(text) || has_fractional_seconds(text)
}

/// Like [`is_ambiguous`], but ignores fractional seconds.
pub fn has_ambiguous_format(text: &str) -> bool {
    let is_fraction = text.contains(['.', 'e', 'E']) && text.trim().parse::<f64>().is_ok();
    is_fraction
        || starts_with_month(text)
        || has_words_after_time(text)
        || (text.contains('\\') && parse_bytea(text).is_some())
        || (text.ends_with(" BC") && text.starts_with(|first: char| first.is_ascii_digit()))
        || parse_array(Scalar::Text, text).is_some()
        || split_utc_offset(text).is_some_and(|(local, offset)| {
            !local.contains([' ', 'T'])
                || (local.contains(':') && local.len() + offset.len() < text.len())
        })
}

/// Whether `text` is a timestamp that a column of seconds or milliseconds would round. With more
/// than 6 digits it is left to DuckDB, because PostgreSQL's type would round it beside nanoseconds.
fn has_fractional_seconds(text: &str) -> bool {
    text.split_once('.').is_some_and(|(whole, _)| {
        whole
            .trim_start()
            .starts_with(|first: char| first.is_ascii_digit())
            && whole.contains('-')
            && whole.contains(':')
            && (1..=MICROSECOND_DIGITS).contains(&count_fraction_digits(text))
    })
}

/// Counts the digits after the first point in `text`, without trailing zeros.
pub fn count_fraction_digits(text: &str) -> usize {
    let rest = text.split_once('.').unwrap_or_default().1;
    let digits = rest.split(|next: char| !next.is_ascii_digit()).next();
    digits.unwrap_or_default().trim_end_matches('0').len()
}

/// PostgreSQL reads `01/02/03` as January 2, 2003, and DuckDB as a day of the year 1.
fn starts_with_month(text: &str) -> bool {
    let parts = text.trim_start().split(['-', '/', ' ', 'T']).take(3);
    parts
        .filter(|part| part.len() <= 2 && part.parse::<u8>().is_ok())
        .count()
        == 3
}

/// Splits a date, a time or a timestamp from the UTC offset that follows it.
fn split_utc_offset(text: &str) -> Option<(&str, &str)> {
    let (local, offset) = text.trim_end().split_at(text.rfind(['+', '-'])?);
    let has_only = |text: &str, symbols: &str| {
        text.chars()
            .all(|item| item.is_ascii_digit() || symbols.contains(item))
    };
    (local.contains([' ', ':']) && has_only(local, "-:. T") && has_only(&offset[1..], ":"))
        .then(|| (local.trim_end(), offset))
}

/// Reads the hexadecimal format or the escape format.
fn parse_bytea(text: &str) -> Option<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return hex::decode(String::from_iter(digits.split_ascii_whitespace())).ok();
    }
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    loop {
        let (byte, length) = match *rest {
            [] => return Some(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [
                b'\\',
                high @ b'0'..=b'3',
                middle @ b'0'..=b'7',
                low @ b'0'..=b'7',
                ..,
            ] => ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4),
            [b'\\', ..] => return None,
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

fn format_blob(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("\\x{byte:02x}")).collect()
}

pub fn convert_text(scalar: Scalar, text: &str) -> Option<String> {
    Some(match scalar {
        Scalar::Bool => match &*text.trim().to_ascii_lowercase() {
            "on" => "true".to_owned(),
            "off" => "false".to_owned(),
            text => text.to_owned(),
        },
        Scalar::Bytea => format_blob(&parse_bytea(text)?),
        Scalar::Date | Scalar::Timestamp | Scalar::TimestampTz if starts_with_month(text) => {
            return None;
        }
        Scalar::Date | Scalar::Time | Scalar::Timestamp => convert_datetime(text, false)?,
        Scalar::TimeTz | Scalar::TimestampTz => convert_datetime(text, true)?,
        // DuckDB would round a fraction.
        Scalar::Int2 | Scalar::Int4 | Scalar::Int8 => text.trim().parse::<i64>().ok()?.to_string(),
        Scalar::Numeric => numeric::remove_exponent(text.trim())?,
        Scalar::Interval => convert_interval(text)?,
        _ => text.to_owned(),
    })
}

/// DuckDB ignores what follows the clock time of an interval.
fn convert_interval(text: &str) -> Option<String> {
    let mut words = text
        .split_whitespace()
        .skip_while(|word| !word.contains(':'));
    words.nth(1).is_none().then(|| text.replace('+', ""))
}

fn convert_datetime(text: &str, keeps_offset: bool) -> Option<String> {
    let without_era = convert_suffix(&text.replacen(" BC", "", 1), keeps_offset)?;
    let mut output = match split_utc_offset(&without_era) {
        Some((local, _)) if !keeps_offset => local.to_owned(),
        Some((date, offset)) if !date.contains(':') => format!("{date} 00:00:00{offset}"),
        // DuckDB reads no offset after a space, or after a time without seconds.
        Some((local, offset)) if local.matches(':').count() == 1 => format!("{local}:00{offset}"),
        Some((local, offset)) => format!("{local}{offset}"),
        None => without_era.clone(),
    };
    if text.contains(" BC") {
        output.insert_str(output.find([' ', 'T']).unwrap_or(output.len()), " (BC)");
    }
    Some(output)
}

pub fn decode_binary(scalar: Scalar, mut bytes: &[u8]) -> Option<String> {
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
        Scalar::Int2Vector | Scalar::OidVector => return None,
        Scalar::Char
        | Scalar::Name
        | Scalar::Text
        | Scalar::Json
        | Scalar::Bpchar
        | Scalar::Varchar => output.extend_from_slice(bytes),
    }
    convert_text(scalar, std::str::from_utf8(&output).ok()?)
}

/// `None` also for several dimensions.
pub fn decode_binary_array(scalar: Scalar, mut bytes: &[u8]) -> Option<Vec<Option<String>>> {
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
pub fn parse_array(scalar: Scalar, text: &str) -> Option<Vec<Option<String>>> {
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
