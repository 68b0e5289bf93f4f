//! Chooses the part of a window that probably has its newest (or oldest) rows.
//!
//! A wrong choice costs only time: see [`pagelayer_analysis::TopRows`]. Within a snapshot, the part
//! is equal for all windows that contain it and its end, so they share one result.

use pagelayer_analysis::{Result, TimeRange, TimeSet, TopRows};
use pagelayer_duckdb_format::{Bounds, TableLayout};

use super::selection::{convert_bounds, may_have_value, read_summary};
use crate::snapshot::Snapshot;
use crate::statements::convert_error;

/// The stored values of a sort key.
pub struct KeyDistribution {
    /// Of all its tables. `None` if a row group has no statistics.
    pub bounds: Option<Bounds>,
    /// Of the tables that may have rows in the window, with the key as the only column.
    layouts: Vec<TableLayout>,
    is_descending: bool,
}

impl KeyDistribution {
    pub async fn read(snapshot: &Snapshot, top_rows: &TopRows) -> Result<Self> {
        let (mut total_bounds, mut layouts) = (Some(Bounds::EMPTY), Vec::new());
        for (table, column) in &top_rows.sources {
            let mut bounds = read_summary(snapshot, table, &[column]).await?.1[0];
            if (top_rows.window.as_ref()).is_none_or(|window| may_have_value(bounds, window)) {
                let layout = (snapshot
                    .get_table_layout(&table.schema, &table.name, &[column])
                    .await)
                    .map_err(convert_error)?;
                // Unlike the table's bounds, these shrink once deleted rows are removed.
                bounds = layout.columns[0].get_bounds();
                layouts.push(layout);
            }
            total_bounds = (total_bounds.zip(bounds)).map(|(total, bounds)| total.merge(bounds));
        }
        Ok(Self {
            bounds: total_bounds,
            layouts,
            is_descending: top_rows.is_descending,
        })
    }

    /// Whether about `row_count` rows are in `range`, if each row group's values are spread evenly over
    /// its [`estimate_range`].
    fn has_rows(&self, range: TimeRange, row_count: f64) -> bool {
        let measure = |range: TimeRange| match range.is_empty() {
            true => 0.0,
            false => range.max.abs_diff(range.min) as f64 + 1.0,
        };
        let mut missing_count = row_count;
        self.layouts.iter().any(|layout| {
            let mut indexes = layout
                .find_row_groups(|_, bounds| !convert_bounds(bounds).intersect(range).is_empty());
            indexes.any(|index| {
                let get_range =
                    |index: usize| convert_bounds(layout.columns[0].chunks[index].bounds);
                let values = estimate_range(get_range(index), index.checked_sub(1).map(get_range));
                missing_count -= layout.row_groups[index].row_count as f64
                    * measure(values.intersect(range))
                    / measure(values);
                missing_count <= 0.0
            })
        })
    }

    /// Returns the values from the start of the sort order to the first at which about `row_count`
    /// rows of `window` have passed. Returns `None` if it has too few rows.
    pub fn find_prefix(&self, window: &TimeSet, row_count: f64) -> Option<TimeRange> {
        let hull = window.get_hull().intersect(convert_bounds(self.bounds));
        let get_part = |length: u64| match self.is_descending {
            true => TimeRange::new(hull.max.wrapping_sub_unsigned(length), hull.max),
            false => TimeRange::new(hull.min, hull.min.wrapping_add_unsigned(length)),
        };
        let (mut low, mut high) = (0, hull.max.abs_diff(hull.min));
        if hull.is_empty() || !self.has_rows(hull, row_count) {
            return None;
        }
        while low < high {
            let middle = low + (high - low) / 2;
            match self.has_rows(get_part(middle), row_count) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        Some(match self.is_descending {
            true => TimeRange::new(get_part(high).min, i64::MAX),
            false => TimeRange::new(i64::MIN, get_part(high).max),
        })
    }
}

/// Where most values of a row group are: after those of the row group before it. One late row lowers
/// its minimum by any amount.
fn estimate_range(bounds: TimeRange, previous: Option<TimeRange>) -> TimeRange {
    match previous {
        Some(previous) if previous.max < bounds.max => {
            bounds.intersect(TimeRange::new(previous.max + 1, i64::MAX))
        }
        _ => bounds,
    }
}

/// Selects the same values within `bounds` as `window`, but has no end that excludes none of them.
pub fn remove_idle_ends(window: &TimeSet, bounds: Bounds) -> TimeSet {
    let inner = window.intersect(&TimeRange::new(bounds.min, bounds.max).into());
    TimeSet::from_iter(inner.get_ranges().iter().map(|range| {
        TimeRange::new(
            if range.min == bounds.min {
                i64::MIN
            } else {
                range.min
            },
            if range.max == bounds.max {
                i64::MAX
            } else {
                range.max
            },
        )
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_row_does_not_widen_the_estimated_range() {
        let estimate = |previous_max: Option<i64>| {
            estimate_range(
                TimeRange::new(5, 200),
                previous_max.map(|max| TimeRange::new(0, max)),
            )
        };
        assert_eq!(estimate(Some(100)), TimeRange::new(101, 200));
        assert_eq!(
            [None, Some(2), Some(200)].map(estimate),
            [TimeRange::new(5, 200); 3]
        );
    }

    #[test]
    fn only_ends_beyond_the_bounds_are_removed() {
        let bounds = Bounds {
            min: 10,
            max: 20,
            may_have_null: false,
        };
        let convert = |min, max| remove_idle_ends(&TimeRange::new(min, max).into(), bounds);
        assert_eq!(convert(10, 20), TimeRange::ALL.into());
        assert_eq!(convert(11, 25), TimeRange::new(11, i64::MAX).into());
        assert_eq!(convert(5, 19), TimeRange::new(i64::MIN, 19).into());
        assert_eq!(convert(21, 25), TimeRange::EMPTY.into());
    }
}
