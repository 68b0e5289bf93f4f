//! Values as text. Dates and times are ISO 8601, binary values are hexadecimal, and nested values
//! are JSON.

pub(crate) mod json_value;

use arrow::array::timezone::Tz;
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;
use chrono::{DateTime, Datelike, NaiveDate, Offset, TimeZone};

use crate::decoded_size::get_decoded_bytes;
use crate::{create_column_error, get_child_fields};

const SECONDS_PER_DAY: i64 = 86_400;
/// The Gregorian calendar repeats after 400 years.
const DAYS_PER_CYCLE: i64 = 146_097;
/// How much larger than its buffers a batch may be once its dictionaries are decoded.
const MAX_EXPANSION_BYTES: usize = 128 << 20;

/// Fails if the text of `batch` would take far more memory than the batch itself.
pub fn check_expansion(batch: &RecordBatch) -> Result<(), ArrowError> {
    if get_decoded_bytes(batch) <= batch.get_array_memory_size() + MAX_EXPANSION_BYTES {
        return Ok(());
    }
    Err(ArrowError::CastError(format!(
        "the ENUM labels in one batch of the result have over {MAX_EXPANSION_BYTES} bytes as text: cast the column to VARCHAR, or fetch the result as Arrow"
    )))
}

/// Fails if a column has a type without a text or JSON form.
pub fn check_schema(schema: &Schema) -> Result<(), ArrowError> {
    fn has_variant(field: &FieldRef) -> bool {
        field.extension_type_name() == Some("arrow.parquet.variant")
            || (get_child_fields(field.data_type()).into_iter()).any(has_variant)
    }
    match schema.fields().iter().find(|field| has_variant(field)) {
        None => Ok(()),
        Some(field) => Err(create_column_error(
            field,
            ArrowError::CastError(
                "VARIANT has no text form here; cast the column to JSON or VARCHAR".to_owned(),
            ),
        )),
    }
}

/// The values of one row, where `None` is NULL. The schema must have passed [`check_schema`].
pub fn format_row(
    batch: &RecordBatch,
    row_index: usize,
) -> Result<Vec<Option<String>>, ArrowError> {
    (batch.columns().iter().zip(batch.schema_ref().fields()))
        .map(|(column, field)| {
            format_value(column, row_index).map_err(|error| create_column_error(field, error))
        })
        .collect()
}

pub(crate) fn format_value(array: &dyn Array, index: usize) -> Result<Option<String>, ArrowError> {
    if array.is_null(index) {
        return Ok(None);
    }
    macro_rules! get_value {
        ($arrow_type:ty) => {
            array.as_primitive::<$arrow_type>().value(index)
        };
    }
    Ok(Some(match array.data_type() {
        DataType::Null => return Ok(None),
        DataType::Union(..) => return format_value(&array.as_union().value(index), 0),
        // Arrow's formatter cuts a HUGEINT of 39 digits to the declared 38.
        DataType::Decimal128(_, 0) => get_value!(Decimal128Type).to_string(),
        DataType::Date32 => match get_value!(Date32Type) {
            days if days.unsigned_abs() == i32::MAX as u32 => format_infinity(days.into()),
            days => format_date(days.into()),
        },
        DataType::Time64(unit) => format_time(
            match unit {
                TimeUnit::Nanosecond => get_value!(Time64NanosecondType),
                _ => get_value!(Time64MicrosecondType),
            },
            *unit,
        ),
        DataType::Timestamp(unit, zone) => format_timestamp(
            match unit {
                TimeUnit::Second => get_value!(TimestampSecondType),
                TimeUnit::Millisecond => get_value!(TimestampMillisecondType),
                TimeUnit::Microsecond => get_value!(TimestampMicrosecondType),
                TimeUnit::Nanosecond => get_value!(TimestampNanosecondType),
            },
            *unit,
            zone.as_deref(),
        ),
        DataType::Interval(IntervalUnit::MonthDayNano)
            if get_value!(IntervalMonthDayNanoType) == IntervalMonthDayNano::ZERO =>
        {
            "0 secs".to_owned()
        }
        DataType::List(_)
        | DataType::FixedSizeList(..)
        | DataType::Map(..)
        | DataType::Struct(_) => {
            let mut output = String::new();
            json_value::write_value(&mut output, array, index)?;
            output
        }
        _ => array_value_to_string(array, index)?,
    }))
}

fn format_infinity(sign: i64) -> String {
    if sign < 0 { "-infinity" } else { "infinity" }.to_owned()
}

/// The year, month and day. DuckDB's dates exceed chrono's range.
pub fn split_date(days: i64) -> (i64, u32, u32) {
    let date = NaiveDate::from_epoch_days(days.rem_euclid(DAYS_PER_CYCLE) as i32)
        .expect("the first cycle is in chrono's range");
    let year = i64::from(date.year()) + days.div_euclid(DAYS_PER_CYCLE) * 400;
    (year, date.month(), date.day())
}

fn format_date(days: i64) -> String {
    let (year, month, day) = split_date(days);
    let sign = if year < 0 { "-" } else { "" };
    format!("{sign}{:04}-{month:02}-{day:02}", year.abs())
}

pub fn get_ticks_per_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}

/// DuckDB's times include 24:00:00. The fraction has 0, 3, 6 or 9 digits.
pub(crate) fn format_time(ticks: i64, unit: TimeUnit) -> String {
    let ticks_per_second = get_ticks_per_second(unit);
    let seconds = ticks / ticks_per_second;
    let nanoseconds = ticks % ticks_per_second * (1_000_000_000 / ticks_per_second);
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    let text = format!("{hour:02}:{minute:02}:{second:02}.{nanoseconds:09}");
    let text = text.trim_end_matches("000");
    text.trim_end_matches('.').to_owned()
}

fn format_timestamp(ticks: i64, unit: TimeUnit, zone: Option<&str>) -> String {
    if ticks.unsigned_abs() == i64::MAX as u64 {
        return format_infinity(ticks);
    }
    let ticks_per_second = get_ticks_per_second(unit);
    let utc_seconds = ticks.div_euclid(ticks_per_second);
    let offset_seconds = zone.map(|zone| find_utc_offset(zone, utc_seconds).unwrap_or(0));
    let seconds = utc_seconds.saturating_add(offset_seconds.unwrap_or(0));
    let date = format_date(seconds.div_euclid(SECONDS_PER_DAY));
    let time = format_time(
        seconds.rem_euclid(SECONDS_PER_DAY) * ticks_per_second + ticks.rem_euclid(ticks_per_second),
        unit,
    );
    let suffix = match offset_seconds {
        None => String::new(),
        Some(0) => "Z".to_owned(),
        Some(offset) => {
            let (sign, minutes) = (if offset < 0 { '-' } else { '+' }, offset.abs() / 60);
            format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60)
        }
    };
    format!("{date}T{time}{suffix}")
}

/// `None` if chrono lacks the zone or the date, or ISO 8601 cannot express the offset.
fn find_utc_offset(zone: &str, utc_seconds: i64) -> Option<i64> {
    let instant = DateTime::from_timestamp(utc_seconds, 0)?.naive_utc();
    let offset = zone.parse::<Tz>().ok()?.offset_from_utc_datetime(&instant);
    Some(offset.fix().local_minus_utc().into()).filter(|seconds| seconds % 60 == 0)
}
