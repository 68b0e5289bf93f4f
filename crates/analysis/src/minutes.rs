//! Finds the grouping expressions that are constant within each minute of a time column, or
//! within a shorter granule.
//!
//! A calendar function of a TIMESTAMPTZ takes about 150 ns for a row. Grouping by the minute first
//! takes 8 ns, and leaves one call for each group (journal/time-zone-rewrites.md).

use pagelayer_aggregate::{GRANULAR_TIMES, MINUTE_SECONDS, unite_granules};

use crate::data_type::{DataType, MINUTE_MICROSECONDS};
use crate::expression::{Expression, Kind};

/// The date parts, and the functions of the same names, that ignore seconds.
const PARTS: [&str; 19] = [
    "minute",
    "hour",
    "day",
    "week",
    "month",
    "quarter",
    "year",
    "dow",
    "isodow",
    "dayofweek",
    "dayofmonth",
    "doy",
    "dayofyear",
    "weekday",
    "weekofyear",
    "isoyear",
    "yearweek",
    "dayname",
    "monthname",
];
/// A year. Added to any second of `GRANULAR_TIMES`, it stays below 2^32, where a DOUBLE tells
/// microseconds apart by more than a quotient's rounding.
const MAX_EPOCH_DIVISOR: u32 = 366 * 86_400;
const INTERVAL_UNITS: [&str; 6] = ["minute", "hour", "day", "week", "month", "year"];

/// Whether the offsets of the zone in `text` are whole minutes. `GMT+5:30:15` is also a zone.
pub fn is_aligned_zone(text: &str) -> bool {
    text.matches(char::is_numeric).count() <= "hhmm".len() && text.matches(':').count() <= 1
}

fn get_text(expression: &Expression) -> Option<String> {
    match &expression.kind {
        Kind::Constant(Some(text)) => Some(text.to_ascii_lowercase()),
        _ => None,
    }
}

/// Whether `interval` is a constant number of minutes.
fn is_aligned_interval(interval: &Expression) -> bool {
    let is_unit = |name: &str| INTERVAL_UNITS.contains(&name.strip_suffix('s').unwrap_or(name));
    let is_aligned_text = |text: String| {
        (text.split_once(' '))
            .is_some_and(|(count, unit)| count.parse::<i32>().is_ok() && is_unit(unit))
    };
    interval.data_type == DataType::Interval
        && interval.is_constant()
        && match (&interval.kind, &*interval.arguments) {
            (Kind::Function(name), [count]) => {
                matches!(count.data_type, DataType::Integer(_))
                    && name.strip_prefix("to_").is_some_and(is_unit)
            }
            (Kind::Constant(Some(text)), []) => (text.rsplit(' ').nth(1))
                .and_then(|microseconds| microseconds.parse::<i64>().ok())
                .is_some_and(|microseconds| microseconds % MINUTE_MICROSECONDS == 0),
            (Kind::Cast, [text]) => get_text(text).is_some_and(is_aligned_text),
            _ => false,
        }
}

/// The column, if `time` adds to it a number of minutes that is constant within each minute.
fn find_shifted_column(time: &Expression) -> Option<&Expression> {
    if !matches!(time.data_type, DataType::Timestamp | DataType::TimestampTz) {
        return None;
    }
    match (&time.kind, &*time.arguments) {
        (Kind::Column(_), _) => Some(time),
        (Kind::Cast, [input]) => find_shifted_column(input),
        (Kind::Function(name), [left, right]) => match &**name {
            "timezone" if get_text(left).is_some_and(|zone| is_aligned_zone(&zone)) => {
                find_shifted_column(right)
            }
            "+" | "-" if is_aligned_interval(right) => find_shifted_column(left),
            _ => None,
        },
        _ => None,
    }
}

/// The argument of `expression` whose seconds it ignores.
fn find_truncated_time(expression: &Expression) -> Option<&Expression> {
    Some(match (&expression.kind, &*expression.arguments) {
        (Kind::Cast, [time]) if expression.data_type == DataType::Date => time,
        (Kind::Function(name), [time]) if PARTS.contains(&&**name) => time,
        (Kind::Function(name), [first, time]) => match &**name {
            "date_trunc" | "datetrunc" | "date_part" | "datepart"
                if get_text(first).is_some_and(|part| PARTS.contains(&&*part)) =>
            {
                time
            }
            "time_bucket" if is_aligned_interval(first) => time,
            _ => return None,
        },
        _ => return None,
    })
}

/// The column, if `expression` is constant within each of its minutes and needs the time zone.
pub fn find_minute_column(expression: &Expression) -> Option<&Expression> {
    let time = find_truncated_time(expression)?;
    let needs_time_zone = time.has_node(&|node| node.data_type == DataType::TimestampTz);
    find_shifted_column(time).filter(|_| needs_time_zone)
}

/// `n`, if `expression` is `floor(epoch(column) / n)` for a positive integer.
fn find_epoch_divisor(expression: &Expression) -> Option<u32> {
    fn get_arguments<'a>(call: &'a Expression, name: &str) -> Option<&'a [Expression]> {
        let is_match = matches!(&call.kind, Kind::Function(other) if **other == *name);
        (is_match && call.data_type == DataType::Double).then_some(&call.arguments)
    }
    let [epoch, divisor] = get_arguments(get_arguments(expression, "floor")?.first()?, "/")? else {
        return None;
    };
    let time = match (
        get_arguments(epoch, "epoch"),
        get_arguments(epoch, "date_part"),
    ) {
        (Some([time]), _) => time,
        (_, Some([part, time])) if get_text(part)? == "epoch" => time,
        _ => return None,
    };
    time.get_column()?;
    let divisor = match (&divisor.kind, &*divisor.arguments) {
        (Kind::Cast, [number]) => number,
        _ => divisor,
    };
    let text = get_text(divisor)?;
    let seconds = text.strip_suffix(".0").unwrap_or(&text).parse().ok()?;
    (1..=MAX_EPOCH_DIVISOR)
        .contains(&seconds)
        .then_some(seconds)
}

/// The longest granule within which `expression` is constant, if it reads only one timestamp column.
/// The granules are those of [`pagelayer_aggregate::get_granule`].
pub fn find_granule_seconds(expression: &Expression) -> Option<u32> {
    if (find_truncated_time(expression).and_then(find_shifted_column)).is_some() {
        Some(MINUTE_SECONDS)
    } else if let Some(divisor) = find_epoch_divisor(expression) {
        Some(unite_granules(divisor, MINUTE_SECONDS))
    } else if expression.get_column().is_some() {
        None
    } else {
        (expression.arguments.iter()).try_fold(MINUTE_SECONDS, |seconds, argument| {
            Some(unite_granules(seconds, find_granule_seconds(argument)?))
        })
    }
}

/// The start of the minute of `column`. Early and infinite values stay as they are.
pub fn truncate_to_minute(column: &Expression) -> Expression {
    let call = |name: &str, data_type: &DataType, arguments: &[Expression]| {
        Expression::new(Kind::Function(name.into()), data_type.clone(), arguments)
    };
    let (integer, data_type) = (&DataType::BIGINT, &column.data_type);
    let [first_aligned, minute] = [GRANULAR_TIMES.start, MINUTE_MICROSECONDS]
        .map(|value| Expression::create_constant(&value.to_string(), DataType::BIGINT));
    let microseconds = call("epoch_us", integer, std::slice::from_ref(column));
    let minute_number = call("//", integer, &[microseconds.clone(), minute.clone()]);
    let constructor = match data_type {
        DataType::TimestampTz => "make_timestamptz",
        _ => "make_timestamp",
    };
    let start = call(
        constructor,
        data_type,
        &[call("*", integer, &[minute_number, minute])],
    );
    let is_aligned = Expression::create_condition(">=", microseconds, first_aligned);
    Expression::new(
        Kind::Case,
        data_type.clone(),
        [is_aligned, start, column.clone()],
    )
}
