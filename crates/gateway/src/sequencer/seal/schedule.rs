//! Decides when statements pause for a checkpoint (journal/seal-stall.md). No I/O.
//!
//! A checkpoint compresses appended rows on one core. *Intermediate checkpoints* take the longest
//! queues before the seal does, which divides one pause into several. They make no snapshot.

use std::time::Duration;

use tokio::time::Instant;

use crate::sequencer::append::QueueSummary;
use crate::sequencer::catalog::TableSet;

/// The longest that a checkpoint waits to give statements their share of the time.
const MAX_STATEMENT_PERIOD: Duration = Duration::from_secs(5);
/// How much of the statements' earlier time beyond their share counts towards the next share.
const MAX_STATEMENT_CREDIT: Duration = Duration::from_millis(500);
/// Intermediate checkpoints divide this part of the interval evenly, and the last is at its end.
const INTERMEDIATE_FRACTIONS: (f64, f64) = (0.1, 0.8);
/// A shorter queue takes less time to compress than its additional row group takes to write.
const MIN_QUEUE_BYTES: usize = 256 << 10;
const MIN_INTERMEDIATE_BYTES: usize = 16 << 20;
/// Intermediate checkpoints stop if each would repeat a fixed cost above this part of the interval.
const MAX_FIXED_COST_FRACTION: f64 = 0.1;
/// Below the cost of a fork under load, which the wait for open transactions avoids.
const MAX_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(4);
/// After a late seal, the interval is shortened by at most `1 / MAX_CORRECTION_DIVISOR`.
const MAX_CORRECTION_DIVISOR: u32 = 10;

pub struct Schedule {
    interval: Duration,
    intermediate_count: u8,
    /// Before the next seal.
    remaining_count: u8,
    pub next_seal_at: Instant,
    /// Statements have then run for half as long as checkpoints have paused them.
    pub statement_period_end: Instant,
    recent_pauses: [PauseCost; 3],
}

#[derive(Clone, Copy, Default)]
struct PauseCost {
    duration: Duration,
    /// The part of the checkpoint that appended rows do not explain.
    fixed_cost: Duration,
}

/// How long statements run after a pause of `duration`.
pub fn get_statement_period(duration: Duration) -> Duration {
    (duration / 2).min(MAX_STATEMENT_PERIOD)
}

impl Schedule {
    pub fn new(interval: Duration, intermediate_count: u8, first_delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            interval,
            intermediate_count,
            remaining_count: 0,
            next_seal_at: now + first_delay,
            statement_period_end: now,
            recent_pauses: Default::default(),
        }
    }

    /// The delay of a late seal is subtracted, so that delays do not lengthen the mean interval.
    pub fn start_interval(&mut self, now: Instant) {
        let delay = now.saturating_duration_since(self.next_seal_at);
        self.next_seal_at = now + self.interval - delay.min(self.interval / MAX_CORRECTION_DIVISOR);
        self.remaining_count = self.intermediate_count;
    }

    pub fn get_transaction_timeout(&self) -> Duration {
        (self.interval / 5 * 2).min(MAX_TRANSACTION_TIMEOUT)
    }

    pub fn get_intermediate_time(&self) -> Option<Instant> {
        (self.remaining_count > 0).then(|| {
            let remaining_time = self.interval.mul_f64(1.0 - self.get_elapsed_fraction());
            (self.next_seal_at - remaining_time).max(self.statement_period_end)
        })
    }

    fn get_elapsed_fraction(&self) -> f64 {
        let (start, end) = INTERMEDIATE_FRACTIONS;
        let step = (end - start) / f64::from(self.intermediate_count);
        end - step * f64::from(self.remaining_count - 1)
    }

    /// Returns the tables of the intermediate checkpoint that is due, unless it gains too little or
    /// would delay the seal.
    pub fn take_intermediate_tables(
        &mut self,
        mut queues: Vec<QueueSummary>,
        now: Instant,
    ) -> Option<TableSet> {
        let growth_factor = 1.0 / self.get_elapsed_fraction() - 1.0;
        self.remaining_count -= 1;
        // A queue that fills a row group before the seal is compressed outside any checkpoint.
        queues.retain(|queue| {
            queue.size_bytes >= MIN_QUEUE_BYTES
                && queue.unsealed_row_count as f64 * growth_factor < queue.missing_row_count as f64
        });
        let size_bytes: usize = queues.iter().map(|queue| queue.size_bytes).sum();
        let max_cost = self.interval.mul_f64(MAX_FIXED_COST_FRACTION);
        let is_cheap = (self.recent_pauses.iter())
            .any(|pause| pause.fixed_cost <= max_cost && now + pause.duration <= self.next_seal_at);
        (is_cheap && size_bytes >= MIN_INTERMEDIATE_BYTES)
            .then(|| TableSet::new(queues.iter().map(|queue| &queue.table), false))
    }

    /// Rows take about twice as long to checkpoint as to apply.
    pub fn record_pause(&mut self, start: Instant, end: Instant, checkpoint_duration: Duration) {
        let apply_duration = (end - start).saturating_sub(checkpoint_duration);
        self.recent_pauses.rotate_left(1);
        self.recent_pauses[0] = PauseCost {
            duration: end - start,
            fixed_cost: checkpoint_duration.saturating_sub(2 * apply_duration),
        };
        let credit =
            (start.saturating_duration_since(self.statement_period_end)).min(MAX_STATEMENT_CREDIT);
        self.statement_period_end = end + get_statement_period(end - start) - credit;
    }
}

#[cfg(test)]
mod tests {
    use pagelayer_core::CommitSequence;

    use super::*;
    use crate::engine::TableName;

    const INTERVAL: Duration = Duration::from_secs(10);

    fn create_queue(name: &str, size_bytes: usize, missing_row_count: u64) -> QueueSummary {
        QueueSummary {
            table: TableName::new("freight", "main", name),
            size_bytes,
            first_position: CommitSequence(1),
            row_group_end: None,
            missing_row_count,
            unsealed_row_count: 45_000,
            may_skip: false,
        }
    }

    fn take_table_names(schedule: &mut Schedule) -> Option<Vec<String>> {
        let now = schedule.get_intermediate_time()?;
        let tables = schedule.take_intermediate_tables(
            vec![
                create_queue("long", MIN_INTERMEDIATE_BYTES, 56_000),
                create_queue("nearly_full", MIN_INTERMEDIATE_BYTES, 54_000),
                create_queue("short", MIN_QUEUE_BYTES - 1, 100_000),
            ],
            now,
        )?;
        Some(tables.names.into_iter().map(|table| table.name).collect())
    }

    #[test]
    fn intermediate_checkpoints_take_long_queues_that_will_not_fill_a_row_group() {
        let mut schedule = Schedule::new(INTERVAL, 2, Duration::ZERO);
        let now = schedule.next_seal_at;
        schedule.start_interval(now);
        for (seconds, expected) in [(4.5, &["long"][..]), (8.0, &["long", "nearly_full"])] {
            let delay = schedule.get_intermediate_time().unwrap() - now;
            assert!((delay.as_secs_f64() - seconds).abs() < 1e-6, "{delay:?}");
            assert_eq!(take_table_names(&mut schedule).unwrap(), expected);
        }
        assert_eq!(schedule.get_intermediate_time(), None);
    }

    #[test]
    fn a_late_seal_shortens_the_next_interval_by_at_most_a_tenth() {
        let mut schedule = Schedule::new(INTERVAL, 2, Duration::ZERO);
        let mut now = schedule.next_seal_at;
        for (elapsed_ms, expected_ms) in
            [(0, 10_000), (10_400, 9600), (30_000, 9000), (3000, 10_000)]
        {
            now += Duration::from_millis(elapsed_ms);
            schedule.start_interval(now);
            assert_eq!(
                schedule.next_seal_at - now,
                Duration::from_millis(expected_ms)
            );
        }
    }

    #[test]
    fn intermediate_checkpoints_stop_while_the_fixed_cost_stays_high() {
        let mut schedule = Schedule::new(INTERVAL, 2, Duration::ZERO);
        let now = Instant::now();
        for (milliseconds, expected) in [(1800, true), (1800, true), (1800, false), (1200, true)] {
            let duration = Duration::from_millis(milliseconds);
            schedule.record_pause(now, now + Duration::from_secs(2), duration);
            schedule.start_interval(now);
            assert_eq!(take_table_names(&mut schedule).is_some(), expected);
        }
    }

    #[test]
    fn slow_rows_stop_only_the_intermediate_checkpoints_that_would_delay_the_seal() {
        for (pause_ms, expected) in [
            (1500, [true, true]),
            (3900, [true, false]),
            (6000, [false, false]),
        ] {
            let mut schedule = Schedule::new(INTERVAL, 2, Duration::ZERO);
            let (now, pause) = (schedule.next_seal_at, Duration::from_millis(pause_ms));
            for _ in 0..3 {
                schedule.record_pause(now, now + pause, pause / 3 * 2);
            }
            schedule.start_interval(now);
            let actual = [(); 2].map(|()| take_table_names(&mut schedule).is_some());
            assert_eq!(actual, expected, "{pause:?}");
        }
    }

    #[test]
    fn statements_get_a_third_of_the_time_between_continuous_seals() {
        let mut schedule = Schedule::new(Duration::ZERO, 0, Duration::ZERO);
        let (first_start, pause) = (Instant::now() + INTERVAL, Duration::from_millis(600));
        let mut start = first_start;
        for _ in 0..100 {
            schedule.record_pause(start, start + pause, pause);
            start = schedule.statement_period_end.max(start + pause);
        }
        assert_eq!(start - first_start, pause * 150 - MAX_STATEMENT_CREDIT);
    }
}
