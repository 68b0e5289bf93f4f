//! Codes the rows of a scan by their row groups and by the spans that their times lie in.
//!
//! A span is the intersection of a bucket and a granule. Its rows share their bucket, and the value of
//! each expression that is constant within a granule.

use std::ops::Range;

use arrow::array::{Array, Int64Array};

use crate::ascending::AscendingCodes;

/// From 1973 to 2100, in microseconds. Any other time is a granule by itself.
///
/// Since 1973, every offset of a time zone and every change of one is on a whole minute. Until 2100,
/// a quotient of `epoch(time)` cannot be rounded up to the next integer.
pub const GRANULAR_TIMES: Range<i64> = 94_694_400_000_000..4_102_444_800_000_000;

/// The longest granule.
pub const MINUTE_SECONDS: u32 = 60;

/// The longest granule that divides both durations.
pub fn unite_granules(left_seconds: u32, right_seconds: u32) -> u32 {
    match right_seconds {
        0 => left_seconds,
        _ => unite_granules(right_seconds, left_seconds % right_seconds),
    }
}

/// The first and the last time of the granule of `time`. `granule_seconds` divides 60.
pub fn get_granule(time: i64, granule_seconds: u32) -> (i64, i64) {
    if !GRANULAR_TIMES.contains(&time) {
        return (time, time);
    }
    let length = i64::from(granule_seconds) * 1_000_000;
    let start = time - time % length;
    (start, start + length - 1)
}

/// The rows with one code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub row_group_index: u32,
    /// The first and the last of their times, unless those are NULL.
    pub times: Option<(i64, i64)>,
}

pub struct SpanDictionary {
    bucket_shift: u32,
    granule_seconds: Option<u32>,
    /// By the row group and the start of the span.
    codes: AscendingCodes<(u32, Option<i64>)>,
    /// One for each code.
    pub spans: Vec<Span>,
}

impl SpanDictionary {
    /// A bucket has `2 ^ bucket_shift` stored times. With a granule, those are microseconds.
    pub fn new(bucket_shift: u32, granule_seconds: Option<u32>) -> Self {
        assert!(bucket_shift < i64::BITS, "bucket_shift is {bucket_shift}");
        Self {
            bucket_shift,
            granule_seconds,
            codes: AscendingCodes::new(),
            spans: Vec::new(),
        }
    }

    fn get_bounds(&self, time: i64) -> (i64, i64) {
        let mask = !(-1 << self.bucket_shift);
        let (start, end) = (self.granule_seconds)
            .map_or((i64::MIN, i64::MAX), |seconds| get_granule(time, seconds));
        (start.max(time & !mask), end.min(time | mask))
    }

    fn find_code(&mut self, row_group_index: u32, start: Option<i64>) -> u32 {
        let code = self.codes.encode_key((row_group_index, start));
        if code as usize == self.spans.len() {
            self.spans.push(Span {
                row_group_index,
                times: None,
            });
        }
        code
    }

    /// Appends the code of each of `times`, which are all of one row group, to `output`.
    pub fn encode(&mut self, row_group_index: u32, times: &Int64Array, output: &mut Vec<u32>) {
        let (values, mut row) = (&times.values()[..], 0);
        let nulls = times.nulls().filter(|nulls| nulls.null_count() > 0);
        let is_null = |row| nulls.is_some_and(|nulls| nulls.is_null(row));
        while let Some(&time) = values.get(row) {
            if is_null(row) {
                output.push(self.find_code(row_group_index, None));
                row += 1;
                continue;
            }
            // Most rows are in the span of their predecessor.
            let (start, end) = self.get_bounds(time);
            let code = self.find_code(row_group_index, Some(start));
            let extremes = &mut self.spans[code as usize].times;
            let ((mut first, mut last), run_start) = (extremes.unwrap_or((time, time)), row);
            while let Some(&time) = values.get(row)
                && (start..=end).contains(&time)
                && !is_null(row)
            {
                (first, last, row) = (first.min(time), last.max(time), row + 1);
            }
            *extremes = Some((first, last));
            output.extend(std::iter::repeat_n(code, row - run_start));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn span_ends_with_its_granule_its_bucket_and_its_row_group() {
        let (mut dictionary, mut codes) = (SpanDictionary::new(30, Some(60)), Vec::new());
        let bucket_start = (GRANULAR_TIMES.start >> 30 << 30) + (1 << 30);
        let (start, end) = get_granule(bucket_start, 60);
        let times = [end, bucket_start, bucket_start - 1, start, start - 1, end];
        let times = Int64Array::from_iter(times.map(Some).into_iter().chain([None]));
        dictionary.encode(0, &times, &mut codes);
        dictionary.encode(1, &Int64Array::from(vec![end, 0, 1, i64::MAX]), &mut codes);
        assert_eq!(codes, [0, 0, 1, 1, 2, 0, 3, 4, 5, 6, 7]);
        assert_eq!(dictionary.spans[0].times, Some((bucket_start, end)));
        assert_eq!(dictionary.spans[3].times, None);
    }
}
