//! Converts each filter that compares a time with a constant to a set of the column's stored values.
//!
//! A cast between TIMESTAMP and TIMESTAMPTZ is not monotonic, but it adds a constant offset within
//! each minute since 1970. The offsets of the minutes around a bound therefore give the exact set.

use std::sync::Arc;

use crate::data_type::{DAY_MICROSECONDS, DataType, MINUTE_MICROSECONDS};
use crate::error::Unsupported;
use crate::expression::{Expression, Kind};
use crate::plan::Plan;
use crate::relation::Operator;
use crate::time_set::{TimeRange, TimeSet};

/// An integer bound is a time if it is at least this: seconds since 1970 passed it in 2001.
const MIN_EPOCH_VALUE: i64 = 1_000_000_000;
/// Excludes infinity, and keeps the arithmetic on bounds from overflowing.
const MAX_STORED_VALUE: u64 = 1 << 62;

/// DuckDB's optimizer assumes that no change is larger, and loses rows around one that is.
const MAX_OFFSET_CHANGE: u64 = 120 * MINUTE_MICROSECONDS as u64;

/// Names the offsets that a cast adds from the day before `day` to the day after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OffsetRequest {
    is_from_local_time: bool,
    day: i64,
}

/// Adjacent ranges of a cast's input, each with the offset that the cast adds.
#[derive(Clone, Debug)]
pub struct Offsets(Arc<[(TimeRange, i64)]>);

impl OffsetRequest {
    const MINUTE_COUNT: i64 = 3 * 1440;

    fn get_start(self) -> i64 {
        (self.day - 1) * DAY_MICROSECONDS
    }

    /// Returns one BIGINT for each minute, for [`Self::parse_offsets`].
    pub fn to_sql(self) -> String {
        let (constructor, target) = match self.is_from_local_time {
            true => ("make_timestamp", DataType::TimestampTz),
            false => ("make_timestamptz", DataType::Timestamp),
        };
        let start = self.get_start();
        let end = start + Self::MINUTE_COUNT * MINUTE_MICROSECONDS;
        format!(
            "SELECT system.main.epoch_us(CAST(system.main.{constructor}(input) AS {target})) \
             FROM system.main.range({start}, {end}, {MINUTE_MICROSECONDS}) AS inputs(input) ORDER BY input"
        )
    }

    /// `None` unless each offset is a number of minutes, less than a day, and near the others.
    pub fn parse_offsets(self, outputs: &[i64]) -> Option<Offsets> {
        let mut ranges = Vec::<(TimeRange, i64)>::new();
        for minute in 0..Self::MINUTE_COUNT {
            let start = self.get_start() + minute * MINUTE_MICROSECONDS;
            let (offset, end) = (
                outputs.get(minute as usize)? - start,
                start + MINUTE_MICROSECONDS - 1,
            );
            let is_far =
                (ranges.iter()).any(|(_, other)| offset.abs_diff(*other) > MAX_OFFSET_CHANGE);
            if is_far || offset % MINUTE_MICROSECONDS != 0 || offset.abs() >= DAY_MICROSECONDS {
                return None;
            }
            match ranges.last_mut() {
                Some((range, last_offset)) if *last_offset == offset => range.max = end,
                _ => ranges.push((TimeRange::new(start, end), offset)),
            }
        }
        // More than a day from the bound, no offset changes the result of the comparison.
        ranges.first_mut()?.0.min = i64::MIN;
        ranges.last_mut()?.0.max = i64::MAX;
        Some(Offsets(ranges.into()))
    }
}

type GetOffsets<'a> = dyn FnMut(OffsetRequest) -> Option<Offsets> + 'a;

/// DuckDB's optimizer removes the branches that a constant rules out.
fn may_become_constant(node: &Expression) -> bool {
    match (&node.kind, &*node.arguments) {
        (Kind::Column(_) | Kind::Unsupported(_), _) => false,
        (Kind::Case | Kind::Keyword("COALESCE"), [first, ..]) => may_become_constant(first),
        (Kind::Infix("AND" | "OR"), arguments) => arguments.iter().any(may_become_constant),
        (_, arguments) => arguments.iter().all(may_become_constant),
    }
}

impl Plan {
    /// Whether `date_trunc` of a TIMESTAMPTZ is compared with a constant. DuckDB turns that into a
    /// range of the column, which is wrong at a local time that occurs twice.
    pub fn has_truncation_bound(&mut self) -> bool {
        let is_truncation = |node: &Expression| {
            matches!(&node.kind, Kind::Function(name) if matches!(&**name, "date_trunc" | "datetrunc"))
                && node.data_type == DataType::TimestampTz
                && !node.is_constant()
        };
        // A filter that is pushed through a projection or a union gets its constants.
        let mut has_constant_column = false;
        self.relation.visit_operators(&mut |operator| {
            if let Operator::UnionAll(columns) = operator {
                let mut values = columns.iter().flat_map(|(_, values)| values);
                has_constant_column |= values.any(may_become_constant);
            }
        });
        let is_bound = |node: &Expression| {
            let operands = &node.arguments;
            matches!(node.kind, Kind::Infix(_))
                && operands
                    .iter()
                    .all(|item| item.data_type == DataType::TimestampTz)
                && (has_constant_column || operands.iter().any(may_become_constant))
                && node.has_node(&is_truncation)
        };
        let mut is_found = false;
        self.visit_expressions(&mut |expression| is_found |= expression.has_node(&is_bound));
        is_found
    }

    /// Leaves the bounds for which `get_offsets` returns `None`, and can then be called again.
    pub fn resolve_bounds(&mut self, get_offsets: &mut GetOffsets) {
        self.relation.visit_operators(&mut |operator| {
            if let Operator::Filter(conditions) = operator {
                for condition in conditions {
                    if let Some(bound) = resolve_bound(condition, get_offsets) {
                        *condition = bound;
                    }
                }
            }
        });
    }
}

fn resolve_bound(condition: &Expression, get_offsets: &mut GetOffsets) -> Option<Expression> {
    let (Kind::Infix(operator), [left, right]) = (&condition.kind, &*condition.arguments) else {
        return None;
    };
    let (time, value, is_mirrored) = match get_bound_value(right) {
        Some(value) => (left, value, false),
        None => (right, get_bound_value(left)?, true),
    };
    let mut column = time;
    while let (Kind::Cast, [input]) = (&column.kind, &*column.arguments) {
        column = input;
    }
    column
        .get_column()
        .filter(|_| left.data_type == right.data_type)?;
    let mut find_at_least =
        |value| find_inputs(time, TimeRange::new(value, i64::MAX).into(), get_offsets);
    let includes_last_day = matches!(
        (*operator, is_mirrored),
        ("<=", false) | (">=", true) | ("=", _)
    );
    if includes_last_day
        && time.data_type == DataType::Date
        && column.data_type == DataType::TimestampTz
    {
        let start = find_at_least(value)?.get_hull().min;
        let end = find_at_least(value + 1)?.complement().get_hull().max;
        // DuckDB's optimizer derives a filter that can drop the rows after the day's 24th hour.
        if end.saturating_sub(start) >= DAY_MICROSECONDS {
            let reason = Unsupported::from_construct("a window whose last day exceeds 24 hours");
            return Some(Expression::create_unsupported(reason));
        }
    }
    let set = match (*operator, is_mirrored) {
        (">=", false) | ("<=", true) => find_at_least(value)?,
        (">", false) | ("<", true) => find_at_least(value + 1)?,
        ("<", false) | (">", true) => find_at_least(value)?.complement(),
        ("<=", false) | (">=", true) => find_at_least(value + 1)?.complement(),
        ("=", _) => find_at_least(value)?.intersect(&find_at_least(value + 1)?.complement()),
        _ => return None,
    };
    Some(Expression::new(
        Kind::Within(set),
        DataType::Boolean,
        [column.clone()],
    ))
}

fn get_bound_value(bound: &Expression) -> Option<i64> {
    let value = match (&bound.kind, &bound.data_type, &*bound.arguments) {
        (Kind::Time(value), ..) => *value,
        (Kind::Constant(Some(text)), DataType::Integer("INTEGER" | "BIGINT"), _) => text
            .parse()
            .ok()
            .filter(|value| *value >= MIN_EPOCH_VALUE)?,
        (Kind::Cast, DataType::Integer("BIGINT"), [input]) if !input.data_type.is_temporal() => {
            get_bound_value(input)?
        }
        _ => return None,
    };
    let unit = bound.data_type.get_unit_microseconds().unwrap_or(1);
    (value.checked_mul(unit)?.unsigned_abs() < MAX_STORED_VALUE).then_some(value)
}

/// The values of the column in `time`, which is a chain of casts, that give one of `outputs`.
fn find_inputs(
    time: &Expression,
    outputs: TimeSet,
    get_offsets: &mut GetOffsets,
) -> Option<TimeSet> {
    let (Kind::Cast, [input]) = (&time.kind, &*time.arguments) else {
        return Some(outputs);
    };
    use DataType::*;
    let inputs = match (&input.data_type, &time.data_type) {
        (Integer("INTEGER"), Integer("BIGINT")) => outputs,
        (Timestamp, Date) => expand_days(&outputs),
        (TimestampTz, Date) => subtract_offsets(&expand_days(&outputs), false, get_offsets)?,
        (TimestampTz, Timestamp) => subtract_offsets(&outputs, false, get_offsets)?,
        (Date | Timestamp, TimestampTz) => {
            let local_times = subtract_offsets(&outputs, true, get_offsets)?;
            select_multiples(&local_times, input.data_type.get_unit_microseconds()?)
        }
        (Date | TimestampSeconds | TimestampMilliseconds, Timestamp) => {
            select_multiples(&outputs, input.data_type.get_unit_microseconds()?)
        }
        _ => return None,
    };
    find_inputs(input, inputs, get_offsets)
}

/// Converts the ends that are bounds.
fn convert_ends(set: &TimeSet, convert: impl Fn(TimeRange) -> TimeRange) -> TimeSet {
    TimeSet::from_iter(set.get_ranges().iter().map(|&range| {
        let converted = convert(range);
        let min = if range.min == i64::MIN {
            i64::MIN
        } else {
            converted.min
        };
        TimeRange::new(
            min,
            if range.max == i64::MAX {
                i64::MAX
            } else {
                converted.max
            },
        )
    }))
}

fn expand_days(days: &TimeSet) -> TimeSet {
    let get_start = |day: i64| day.saturating_mul(DAY_MICROSECONDS);
    convert_ends(days, |range| {
        TimeRange::new(
            get_start(range.min),
            get_start(range.max).saturating_add(DAY_MICROSECONDS - 1),
        )
    })
}

/// The multiples of `unit` in `set`, divided by `unit`.
fn select_multiples(set: &TimeSet, unit: i64) -> TimeSet {
    convert_ends(set, |range| {
        TimeRange::new(
            range.min.saturating_add(unit - 1).div_euclid(unit),
            range.max.div_euclid(unit),
        )
    })
}

fn subtract_offsets(
    outputs: &TimeSet,
    is_from_local_time: bool,
    get_offsets: &mut GetOffsets,
) -> Option<TimeSet> {
    let &[
        TimeRange {
            min: bound @ 0..,
            max: i64::MAX,
        },
    ] = outputs.get_ranges()
    else {
        return None;
    };
    let offsets = get_offsets(OffsetRequest {
        is_from_local_time,
        day: bound / DAY_MICROSECONDS,
    })?;
    let select_inputs = |&(inputs, offset): &(TimeRange, i64)| {
        inputs.intersect(TimeRange::new(bound - offset, i64::MAX))
    };
    Some(offsets.0.iter().map(select_inputs).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 60 * MINUTE_MICROSECONDS;
    const CHANGE: i64 = 20_000 * DAY_MICROSECONDS + 3 * HOUR;

    #[test]
    fn bound_in_a_skipped_hour_selects_two_ranges() {
        let cast = |local_time| {
            if local_time < CHANGE {
                local_time
            } else {
                local_time - HOUR
            }
        };
        let mut get_offsets = |request: OffsetRequest| {
            let inputs = (0..OffsetRequest::MINUTE_COUNT)
                .map(|minute| request.get_start() + minute * MINUTE_MICROSECONDS);
            request.parse_offsets(&Vec::from_iter(inputs.map(cast)))
        };
        let column = Expression::create_column("t", DataType::Timestamp);
        let bound = Expression::new(Kind::Time(CHANGE - HOUR / 2), DataType::TimestampTz, []);
        let condition =
            Expression::create_condition(">=", column.cast_to(&DataType::TimestampTz), bound);
        let expected = TimeSet::from_iter([
            TimeRange::new(CHANGE - HOUR / 2, CHANGE - 1),
            TimeRange::new(CHANGE + HOUR / 2, i64::MAX),
        ]);
        let resolved = resolve_bound(&condition, &mut get_offsets).unwrap();
        assert_eq!(resolved.kind, Kind::Within(expected));
    }
}
