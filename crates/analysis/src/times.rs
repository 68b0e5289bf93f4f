//! Replaces a plan's constant times by their values, which DuckDB computes (I27).
//!
//! A dashboard's bound differs in each request, so DuckDB evaluates it for the first and the last
//! microsecond of each minute of an hour. Each step of the expression must be of a kind that can
//! only move a minute as a whole, apart from one jump, or that truncates. The two results then tell
//! which of these it has done, and a request adds its seconds (journal/plan-cache.md).

use std::sync::Arc;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use pagelayer_engine_protocol::types::quote_string;

use crate::data_type::{DataType, MINUTE_MICROSECONDS};
use crate::error::{Result, require_support};
use crate::expression::{Expression, Kind, estimate_memory_bytes, join_expressions};
use crate::plan::Plan;

const MAX_TIME_COUNT: usize = 1000;
const MINUTE_COUNT: usize = 60;
const HOUR_MICROSECONDS: i64 = MINUTE_COUNT as i64 * MINUTE_MICROSECONDS;
/// From 1973 to 9999. Earlier offsets can have seconds.
const HOUR_RANGE: std::ops::Range<i64> = 26_304..70_000_000;
const INPUT_COLUMN: &str = "input";
/// The length of `2027-01-10 13:`.
const HOUR_PREFIX_BYTES: usize = 14;

/// A constant date or timestamp, or an integer that is computed from one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConstantTime(Expression);

/// The hour in which a constant time's input lies.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Hour {
    /// A TIMESTAMP or TIMESTAMPTZ, by its hours since 1970.
    Stored(i64, DataType),
    /// An ISO 8601 text without its minutes and seconds.
    Text { prefix: String, offset: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Step {
    /// It reads the column [`INPUT_COLUMN`], through the earlier steps.
    expression: Expression,
    is_truncation: bool,
}

/// Names the values of an expression for all inputs in one hour.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HourRequest {
    hour: Hour,
    /// The last one is the whole expression.
    steps: Vec<Step>,
}

/// The results of an [`HourRequest`].
#[derive(Debug)]
pub struct HourTable {
    /// The value at the start of each minute, unless that does not determine the others.
    starts: [Option<i64>; MINUTE_COUNT],
    is_truncated: bool,
}

fn is_constant_time(node: &Expression) -> bool {
    let is_time = match is_integer(&node.data_type) {
        true => node.has_node(&|part| part.data_type.is_temporal()),
        false => node.data_type.is_temporal(),
    };
    is_time && !node.arguments.is_empty() && node.is_constant()
}

fn is_integer(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Integer("INTEGER" | "BIGINT"))
}

fn is_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp | DataType::TimestampTz)
}

/// Whether `text` has the form of `pattern`, in which `0` stands for a digit and `T` also for a space.
fn has_form(text: &str, pattern: &str) -> bool {
    let matches = |(byte, expected): (u8, u8)| match expected {
        b'0' => byte.is_ascii_digit(),
        b'T' => matches!(byte, b'T' | b' '),
        _ => byte == expected,
    };
    text.len() == pattern.len() && text.bytes().zip(pattern.bytes()).all(matches)
}

/// The hour of an ISO 8601 timestamp, and its microseconds in that hour.
fn split_text(text: &str) -> Option<(Hour, i64)> {
    const PATTERN: &str = "0000-00-00T00:00:00";
    let (start, suffix) = text.split_at_checked(PATTERN.len())?;
    let (fraction, offset) = match suffix.strip_prefix('.') {
        Some(rest) => rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count()),
        None => ("0", suffix),
    };
    let is_offset = matches!(offset, "" | "Z")
        || (offset.strip_prefix(['+', '-'])).is_some_and(|digits| {
            ["00", "0000", "00:00"]
                .iter()
                .any(|form| has_form(digits, form))
        });
    if !has_form(start, PATTERN) || !is_offset || fraction.len() > 6 || start < "1973" {
        return None;
    }
    let parse_part = |part: &str| part.parse::<i64>().ok().filter(|value| *value < 60);
    let seconds = parse_part(&start[14..16])? * 60 + parse_part(&start[17..])?;
    let microseconds = fraction.parse::<i64>().ok()? * 10_i64.pow(6 - fraction.len() as u32);
    let (prefix, offset) = (start[..HOUR_PREFIX_BYTES].to_owned(), offset.to_owned());
    Some((
        Hour::Text { prefix, offset },
        seconds * 1_000_000 + microseconds,
    ))
}

/// If `node` moves or truncates its argument `index`, whether it truncates.
fn classify_step(node: &Expression, index: usize) -> Option<bool> {
    let is_move = match (&node.kind, &*node.arguments, index) {
        (Kind::Cast, ..) if node.data_type == DataType::Date => return Some(true),
        (Kind::Cast, ..) => true,
        (Kind::Function(name), [_, _], 1) if matches!(&**name, "date_trunc" | "time_bucket") => {
            return Some(true);
        }
        (Kind::Function(name), [_, _], 1) if &**name == "timezone" => true,
        (Kind::Function(name), operands @ [_, _], _) if matches!(&**name, "+" | "-") => {
            operands[1 - index].data_type == DataType::Interval
        }
        _ => false,
    };
    (is_move && is_timestamp(&node.data_type)).then_some(false)
}

/// Finds the input of `node`, and returns the steps from it to `node`, the input itself, and its
/// microseconds in the hour.
fn split_expression(node: &Expression) -> Option<(HourRequest, &Expression, i64)> {
    let (hour, microseconds) = match &node.kind {
        Kind::Time(value) if is_timestamp(&node.data_type) => {
            let hour = Some(value / HOUR_MICROSECONDS).filter(|hour| HOUR_RANGE.contains(hour))?;
            (
                Hour::Stored(hour, node.data_type.clone()),
                value % HOUR_MICROSECONDS,
            )
        }
        Kind::Constant(Some(text)) if node.data_type == DataType::Varchar => split_text(text)?,
        _ => return (0..node.arguments.len()).find_map(|index| split_argument(node, index)),
    };
    let steps = Vec::new();
    Some((HourRequest { hour, steps }, node, microseconds))
}

fn split_argument(node: &Expression, index: usize) -> Option<(HourRequest, &Expression, i64)> {
    let (mut request, input, microseconds) = split_expression(&node.arguments[index])?;
    let (argument, is_truncated) = match request.steps.last() {
        Some(step) => (step.expression.clone(), step.is_truncation),
        None => (
            Expression::create_column(INPUT_COLUMN, input.data_type.clone()),
            false,
        ),
    };
    // Any function of a value that is constant in the minute is constant too.
    let is_truncation = is_truncated || classify_step(node, index)?;
    let mut arguments = node.arguments.to_vec();
    arguments[index] = argument;
    request.steps.push(Step {
        expression: Expression::new(node.kind.clone(), node.data_type.clone(), arguments),
        is_truncation,
    });
    Some((request, input, microseconds))
}

impl ConstantTime {
    /// A query with one row, and one column for each of `times`.
    pub fn format_query<'a>(times: impl IntoIterator<Item = &'a Self>) -> Result<String> {
        let list = join_expressions(times.into_iter().map(|time| &time.0), ", ")?;
        Ok(format!("SELECT {list}"))
    }

    /// The table that may have its value, and the argument for [`HourTable::get_value`].
    pub fn split_hour(&self) -> Option<(HourRequest, i64)> {
        let (request, input, microseconds) = split_expression(&self.0)?;
        // With a second use of the input, no other request would share the table.
        let has_second_use = request
            .steps
            .last()?
            .expression
            .has_node(&|node| node == input);
        (!has_second_use).then_some((request, microseconds))
    }
}

impl HourRequest {
    const ROW_COUNT: usize = 2 * MINUTE_COUNT;

    /// The steps that decide whether a minute's first value determines the others, and the last one.
    fn list_results(&self) -> impl Iterator<Item = &Step> {
        let move_count = self
            .steps
            .iter()
            .take_while(|step| !step.is_truncation)
            .count();
        let (checked, others) = self.steps.split_at(self.steps.len().min(move_count + 1));
        checked.iter().chain(others.last())
    }

    /// Returns a row for the first and the last microsecond of each minute, for [`Self::parse_table`].
    pub fn to_sql(&self) -> Result<String> {
        let input = match &self.hour {
            Hour::Stored(hour, data_type) => {
                let suffix = if *data_type == DataType::TimestampTz {
                    "tz"
                } else {
                    ""
                };
                format!(
                    "make_timestamp{suffix}({hour} * {HOUR_MICROSECONDS} + (number + 1) // 2 * {MINUTE_MICROSECONDS} - number % 2)"
                )
            }
            Hour::Text { prefix, offset } => format!(
                "{} || lpad(CAST(number // 2 AS VARCHAR), 2, '0') || if(number % 2 = 0, ':00.000000', ':59.999999') || {}",
                quote_string(prefix),
                quote_string(offset)
            ),
        };
        Ok(format!(
            "SELECT {} FROM (SELECT number, {input} AS {INPUT_COLUMN} FROM range({}) AS numbers(number)) ORDER BY number",
            join_expressions(self.list_results().map(|step| &step.expression), ", ")?,
            Self::ROW_COUNT
        ))
    }

    /// `columns` has the stored values of each column of [`Self::to_sql`]. Without any, the table has no value.
    pub fn parse_table(&self, columns: &[Arc<[Option<i64>]>]) -> HourTable {
        let find_start = |minute: usize| {
            let mut start = None;
            for (step, column) in self.list_results().zip(columns) {
                let (first, last) = ((*column.get(2 * minute)?)?, (*column.get(2 * minute + 1)?)?);
                let expected = if step.is_truncation {
                    0
                } else {
                    MINUTE_MICROSECONDS - 1
                };
                start = Some((last.checked_sub(first)? == expected).then_some(first)?);
            }
            start
        };
        HourTable {
            starts: std::array::from_fn(find_start),
            is_truncated: self.steps.iter().any(|step| step.is_truncation),
        }
    }

    /// The request that a sliding bound makes next, if `microseconds` is in the hour's last two minutes.
    pub fn predict_next(&self, microseconds: i64) -> Option<Self> {
        if microseconds < HOUR_MICROSECONDS - 2 * MINUTE_MICROSECONDS {
            return None;
        }
        let hour = match &self.hour {
            Hour::Stored(hour, data_type) => Hour::Stored(hour + 1, data_type.clone()),
            Hour::Text { prefix, offset } => {
                let start: DateTime = format!("{prefix}00").parse().ok()?;
                let next = start.checked_add(SignedDuration::from_hours(1)).ok()?;
                Hour::Text {
                    prefix: format!("{}{}{:02}:", next.date(), &prefix[10..11], next.hour()),
                    offset: offset.clone(),
                }
            }
        };
        let steps = self.steps.clone();
        Some(Self { hour, steps })
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<HourTable>()
            + estimate_memory_bytes(self.steps.iter().map(|step| &step.expression))
    }
}

impl HourTable {
    /// The value for the input that lies `microseconds` after the start of the hour.
    pub fn get_value(&self, microseconds: i64) -> Option<i64> {
        let start = self.starts[(microseconds / MINUTE_MICROSECONDS) as usize]?;
        Some(
            start
                + if self.is_truncated {
                    0
                } else {
                    microseconds % MINUTE_MICROSECONDS
                },
        )
    }
}

impl Plan {
    /// The distinct constant times that DuckDB has not evaluated.
    pub fn list_times(&mut self) -> Result<Vec<ConstantTime>> {
        self.list_constants(is_constant_time)
    }

    /// The distinct constant expressions of an integer type. DuckDB's binder folds a time in one, and
    /// leaves the arithmetic around it.
    pub fn list_integers(&mut self) -> Result<Vec<ConstantTime>> {
        self.list_constants(|node| {
            is_integer(&node.data_type) && !node.arguments.is_empty() && node.is_constant()
        })
    }

    fn list_constants(&mut self, matches: fn(&Expression) -> bool) -> Result<Vec<ConstantTime>> {
        let mut times = Vec::<ConstantTime>::new();
        self.visit_expressions(&mut |expression| {
            expression.visit_outermost(&matches, &mut |node| {
                if times.len() <= MAX_TIME_COUNT && times.iter().all(|time| time.0 != *node) {
                    times.push(ConstantTime(node.clone()));
                }
            });
        });
        require_support(
            times.len() <= MAX_TIME_COUNT,
            "more than 1,000 constant times",
        )?;
        Ok(times)
    }

    /// `values` has the stored value of each of `times`, unless it is NULL.
    pub fn set_times(&mut self, times: &[ConstantTime], values: &[Option<i64>]) {
        self.visit_expressions(&mut |expression| {
            *expression = expression.replace_nodes(&mut |node| {
                let value = *values.get(times.iter().position(|time| time.0 == *node)?)?;
                let kind = match value {
                    Some(value) if node.data_type.is_temporal() => Kind::Time(value),
                    _ => Kind::Constant(value.map(|value| value.to_string().into())),
                };
                Some(Expression::new(kind, node.data_type.clone(), []))
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_text_time(text: &str) -> ConstantTime {
        ConstantTime(
            Expression::create_constant(text, DataType::Varchar).cast_to(&DataType::TimestampTz),
        )
    }

    #[test]
    fn texts_of_one_hour_share_a_request() {
        let (request, microseconds) = create_text_time("2027-12-31T23:59:07.25Z")
            .split_hour()
            .unwrap();
        assert_eq!(microseconds, 3_547_250_000);
        let split_text = |text| create_text_time(text).split_hour();
        assert_eq!(
            split_text("2027-12-31T23:00:00Z"),
            Some((request.clone(), 0))
        );
        assert_eq!(
            request.predict_next(microseconds),
            split_text("2028-01-01T00:00:00Z").map(|(next, _)| next)
        );
        for suffix in [
            "60",
            "00.",
            "00.1234567",
            "00 Europe/Paris",
            "00+01:00:30",
            "00 (BC)",
        ] {
            let time = create_text_time(&format!("2027-01-10 13:00:{suffix}"));
            assert_eq!(time.split_hour(), None, "{suffix}");
        }
    }

    #[test]
    fn minute_with_a_jump_has_no_value() {
        let (request, _) = create_text_time("2027-01-10 13:00:00")
            .split_hour()
            .unwrap();
        let create_value = |row: i64| {
            let input = (row + 1) / 2 * MINUTE_MICROSECONDS - row % 2;
            Some(input + if row >= 3 { HOUR_MICROSECONDS } else { 0 })
        };
        let table = request.parse_table(&[(0..HourRequest::ROW_COUNT as i64)
            .map(create_value)
            .collect()]);
        assert_eq!(table.get_value(7), Some(7));
        assert_eq!(table.get_value(MINUTE_MICROSECONDS + 7), None);
        let later = 2 * MINUTE_MICROSECONDS + 7;
        assert_eq!(table.get_value(later), Some(later + HOUR_MICROSECONDS));
    }
}
