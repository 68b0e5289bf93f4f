//! Sets of the stored values of a time column.

use crate::data_type::DataType;

/// Both ends are included. `i64::MIN` and `i64::MAX` stand for no bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct TimeRange {
    pub min: i64,
    pub max: i64,
}

impl TimeRange {
    pub const ALL: Self = Self::new(i64::MIN, i64::MAX);
    pub const EMPTY: Self = Self::new(i64::MAX, i64::MIN);

    pub const fn new(min: i64, max: i64) -> Self {
        Self { min, max }
    }

    pub fn is_empty(self) -> bool {
        self.min > self.max
    }

    pub fn contains(self, other: Self) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    pub fn intersect(self, other: Self) -> Self {
        Self::new(self.min.max(other.min), self.max.min(other.max))
    }

    /// The smallest range that contains both.
    pub fn enclose(self, other: Self) -> Self {
        Self::new(self.min.min(other.min), self.max.max(other.max))
    }
}

/// Sorted ranges, of which none is empty, overlaps another or is adjacent to one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TimeSet(Vec<TimeRange>);

impl FromIterator<TimeRange> for TimeSet {
    fn from_iter<I: IntoIterator<Item = TimeRange>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort();
        ranges.dedup_by(|next, previous| {
            let is_connected = next.min <= previous.max.saturating_add(1);
            if is_connected {
                *previous = previous.enclose(*next);
            }
            is_connected
        });
        Self(ranges)
    }
}

impl From<TimeRange> for TimeSet {
    fn from(range: TimeRange) -> Self {
        Self::from_iter([range])
    }
}

impl TimeSet {
    pub fn get_ranges(&self) -> &[TimeRange] {
        &self.0
    }

    pub fn get_hull(&self) -> TimeRange {
        (self.0.iter().copied()).fold(TimeRange::EMPTY, TimeRange::enclose)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let intersect_range = |&range: &TimeRange| other.0.iter().map(move |o| o.intersect(range));
        Self::from_iter(self.0.iter().flat_map(intersect_range))
    }

    pub fn complement(&self) -> Self {
        let starts = std::iter::once(Some(i64::MIN))
            .chain(self.0.iter().map(|range| range.max.checked_add(1)));
        let ends = (self.0.iter().map(|range| range.min.checked_sub(1))).chain([Some(i64::MAX)]);
        let create_range =
            |(min, max): (Option<i64>, Option<i64>)| Some(TimeRange::new(min?, max?));
        Self::from_iter(starts.zip(ends).filter_map(create_range))
    }

    /// A condition that is true if, and only if, the value of `column_sql` is in the set.
    pub fn format_condition(&self, column_sql: &str, data_type: &DataType) -> String {
        let format_bound = |operator, value| data_type.format_bound(column_sql, operator, value);
        let format_range = |range: &TimeRange| match (range.min, range.max) {
            (i64::MIN, i64::MAX) => format!("{column_sql} IS NOT NULL"),
            (min, i64::MAX) => format_bound('>', min),
            (i64::MIN, max) => format_bound('<', max),
            (min, max) => format!("{} AND {}", format_bound('>', min), format_bound('<', max)),
        };
        match &*self.0 {
            [] => "false".to_owned(),
            ranges => format!(
                "({})",
                Vec::from_iter(ranges.iter().map(format_range)).join(" OR ")
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_ranges() -> impl Strategy<Value = Vec<TimeRange>> {
        let end = || prop_oneof![8 => -9..9i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX)];
        prop::collection::vec(
            (end(), end()).prop_map(|(min, max)| TimeRange::new(min, max)),
            0..4,
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn operations_match_membership(left in generate_ranges(), right in generate_ranges()) {
            let [left_set, right_set] = [&left, &right].map(|set| TimeSet::from_iter(set.clone()));
            let difference = left_set.intersect(&right_set.complement());
            for value in (-10..10).chain([i64::MIN, i64::MAX]) {
                let count_matches = |ranges: &[TimeRange]| {
                    ranges.iter().filter(|range| (range.min..=range.max).contains(&value)).count()
                };
                let is_expected = count_matches(&left) > 0 && count_matches(&right) == 0;
                prop_assert_eq!(count_matches(difference.get_ranges()), usize::from(is_expected));
            }
        }
    }
}
