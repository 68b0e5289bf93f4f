//! Predicts where the next requests for a window will have their bounds. A wrong prediction only
//! costs time.

use std::time::Duration;

use pagelayer_analysis::{TimeRange, TimeSet};

const SECOND_MICROSECONDS: i64 = 1_000_000;
/// Tools truncate a bound to one of these. One that is truncated to days looks like the first.
const STEPS_SECONDS: [i64; 2] = [3600, 60];
/// A request can be older than its arrival by this much.
const MAX_DELAY_MICROSECONDS: i64 = 2 * SECOND_MICROSECONDS;
/// A request whose bounds are this near to the predicted ones is for the same window.
const MAX_DEVIATION_SECONDS: i64 = 30;

/// The current time, and how a time column measures it.
#[derive(Clone, Copy, Debug)]
pub struct WallTime {
    pub microseconds: i64,
    /// `None` unless the column is a timestamp. Its bounds then count as fixed.
    pub values_per_second: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Motion {
    Continuous,
    Steps { seconds: i64 },
    Fixed,
}

#[derive(Clone, Copy, Debug)]
struct Bound {
    value: i64,
    motion: Motion,
    requested_at: WallTime,
}

impl Bound {
    /// Most bounds follow the clock, so a new one is assumed to.
    fn new(value: i64, now: WallTime) -> Self {
        let motion = match now.values_per_second {
            Some(unit) if value != i64::MIN && value != i64::MAX => {
                // An exclusive bound differs by 1.
                let is_step = |seconds: &i64| (value + 1).rem_euclid(seconds * unit) <= 2;
                let step = STEPS_SECONDS.into_iter().find(is_step);
                step.map_or(Motion::Continuous, |seconds| Motion::Steps { seconds })
            }
            _ => Motion::Fixed,
        };
        Self {
            value,
            motion,
            requested_at: now,
        }
    }

    fn predict_value(&self, microseconds: i64) -> i64 {
        let step = match self.motion {
            Motion::Continuous => 1,
            Motion::Steps { seconds } => seconds * SECOND_MICROSECONDS,
            Motion::Fixed => return self.value,
        };
        let step_count =
            microseconds.div_euclid(step) - self.requested_at.microseconds.div_euclid(step);
        let unit = self.requested_at.values_per_second.unwrap_or(0);
        let shift =
            i128::from(step_count * step) * i128::from(unit) / i128::from(SECOND_MICROSECONDS);
        self.value
            .saturating_add(shift.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    fn is_near(&self, value: i64, now: WallTime) -> bool {
        let seconds = match self.motion {
            Motion::Steps { seconds } => seconds,
            _ => MAX_DEVIATION_SECONDS,
        };
        let max_distance = (seconds * now.values_per_second.unwrap_or(0)).unsigned_abs();
        value == self.value || value.abs_diff(self.predict_value(now.microseconds)) <= max_distance
    }

    fn update_value(&mut self, value: i64, now: WallTime) {
        if value != self.value {
            let bound = Self::new(value, now);
            let motion = bound.motion.min(self.motion);
            *self = Self { motion, ..bound };
        } else if self.predict_value(now.microseconds - MAX_DELAY_MICROSECONDS) > value {
            self.motion = Motion::Fixed;
        }
    }
}

/// What the requests for a window will select for a time.
#[derive(Clone, Debug, PartialEq)]
pub struct Prediction {
    /// The values that their start and their end take.
    pub bounds: [TimeRange; 2],
    /// What each of them selects.
    pub interior: TimeSet,
}

impl Prediction {
    /// Encloses what any of them selects.
    pub fn get_hull(&self) -> TimeRange {
        TimeRange::new(self.bounds[0].min, self.bounds[1].max)
    }
}

#[derive(Debug)]
pub(crate) struct Window {
    start: Bound,
    end: Bound,
    /// The last request selected the table's latest time, so later ones will probably do that too.
    is_open: bool,
    /// The times between `start` and `end` that the last request did not select.
    holes: Vec<TimeRange>,
}

impl Window {
    pub fn new(times: &TimeSet, newest_time: i64, now: WallTime) -> Self {
        let hull = times.get_hull();
        let mut window = Self {
            start: Bound::new(hull.min, now),
            end: Bound::new(hull.max, now),
            is_open: false,
            holes: Vec::new(),
        };
        window.record_request(times, newest_time, now);
        window
    }

    /// Whether `times` is this window at the time `now`.
    pub fn is_same(&self, times: &TimeSet, now: WallTime) -> bool {
        let hull = times.get_hull();
        self.start.is_near(hull.min, now) && self.end.is_near(hull.max, now)
    }

    pub fn record_request(&mut self, times: &TimeSet, newest_time: i64, now: WallTime) {
        let hull = times.get_hull();
        self.start.update_value(hull.min, now);
        self.end.update_value(hull.max, now);
        self.is_open = hull.max >= newest_time;
        let create_hole = |pair: &[TimeRange]| TimeRange::new(pair[0].max + 1, pair[1].min - 1);
        self.holes = times.get_ranges().windows(2).map(create_hole).collect();
    }

    /// Has one item for each position that a truncated bound can take within `duration`.
    pub fn predict_requests(&self, now_microseconds: i64, duration: Duration) -> Vec<Prediction> {
        let first = now_microseconds - MAX_DELAY_MICROSECONDS;
        let last = now_microseconds + duration.as_micros() as i64;
        let predict_at = |microseconds: i64| {
            let predict_bound = |bound: &Bound| match bound.motion {
                Motion::Continuous => {
                    TimeRange::new(bound.predict_value(first), bound.predict_value(last))
                }
                _ => TimeRange::new(
                    bound.predict_value(microseconds),
                    bound.predict_value(microseconds),
                ),
            };
            let start = predict_bound(&self.start);
            let end = match self.is_open {
                true => TimeRange::new(i64::MAX, i64::MAX),
                false => predict_bound(&self.end),
            };
            let selected = TimeSet::from_iter(self.holes.iter().copied()).complement();
            Prediction {
                bounds: [start, end],
                interior: selected.intersect(&TimeRange::new(start.max, end.min).into()),
            }
        };
        let is_daily = self.start.motion
            == Motion::Steps {
                seconds: STEPS_SECONDS[0],
            };
        let requested_at = is_daily.then_some(self.start.requested_at.microseconds);
        let mut predictions = Vec::from_iter(
            requested_at
                .into_iter()
                .chain([first, last])
                .map(predict_at),
        );
        predictions.dedup();
        predictions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MILLISECONDS: i64 = 1_800_000_612_345;
    const DURATION: Duration = Duration::from_secs(15);

    fn get_time(milliseconds: i64) -> WallTime {
        WallTime {
            microseconds: milliseconds * 1000,
            values_per_second: Some(1000),
        }
    }

    /// Sends a request every 7 s. Each later one must have been predicted.
    fn check_predictions(get_window: impl Fn(i64) -> TimeRange, max_width: i64) {
        let get_times = |milliseconds| TimeSet::from(get_window(milliseconds));
        let mut window = Window::new(
            &get_times(START_MILLISECONDS),
            i64::MAX,
            get_time(START_MILLISECONDS),
        );
        for now in (1..1200).map(|index| START_MILLISECONDS + index * 7001) {
            assert!(window.is_same(&get_times(now), get_time(now)));
            window.record_request(&get_times(now), i64::MAX, get_time(now));
            let predictions = window.predict_requests(now * 1000, DURATION);
            for times in [now, now + 1234, now + 14_000].map(&get_window) {
                let is_predicted = |Prediction { bounds, interior }: &Prediction| {
                    times.contains(interior.get_hull())
                        && (bounds.iter().zip([times.min, times.max])).all(|(range, value)| {
                            (range.min..=range.max).contains(&value)
                                && range.max - range.min <= max_width
                        })
                };
                assert!(
                    predictions.iter().any(is_predicted),
                    "{times:?} is not in {predictions:?}"
                );
            }
        }
    }

    #[test]
    fn moving_truncated_and_fixed_bounds_are_predicted() {
        check_predictions(|now| TimeRange::new(now - 900_000, now - 60_000), 17_000);
        check_predictions(|_| TimeRange::new(123_456, 7_654_321), 0);
        for step in [60_000, 3_600_000, 86_400_000] {
            let truncate = |time: i64| time / step * step;
            check_predictions(
                |now| TimeRange::new(truncate(now) - 5 * step, truncate(now) - 1),
                0,
            );
        }
    }

    #[test]
    fn window_that_reaches_the_newest_row_has_no_end() {
        let times = TimeSet::from_iter([TimeRange::new(5, 10), TimeRange::new(20, 30)]);
        let now = WallTime {
            microseconds: 0,
            values_per_second: None,
        };
        for (newest_time, end) in [(30, i64::MAX), (31, 30)] {
            let predictions = Window::new(&times, newest_time, now).predict_requests(0, DURATION);
            let expected = TimeSet::from_iter([TimeRange::new(5, 10), TimeRange::new(20, end)]);
            assert_eq!(
                Vec::from_iter(predictions.into_iter().map(|item| item.interior)),
                [expected]
            );
        }
    }
}
