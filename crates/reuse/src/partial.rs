//! Partial rows in the order of their times.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pagelayer_aggregate::MergeFunction;
use pagelayer_analysis::{Result, TimeRange, Unsupported};

use crate::rows::{RowSlice, Rows, WideRows};

/// The map entry and the allocations' headers.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// An evicted partial result keeps at most this fraction of its rows.
const LATE_ROW_DIVISOR: usize = 20;

/// The partial rows of the stored rows in one range of times.
#[derive(Clone, Debug)]
pub(crate) struct Cell {
    /// Encloses the times of those stored rows.
    pub times: TimeRange,
    pub rows: Range<u32>,
}

/// Stands for all stored rows of one node whose time is in `times`.
#[derive(Debug)]
pub(crate) struct Partial {
    pub rows: Rows,
    pub times: TimeRange,
    /// In the order of their times, and of their rows. It has none if it has `row_times`.
    pub cells: Box<[Cell]>,
    /// For edge rows, the one time of each.
    pub row_times: Box<[i64]>,
    /// Each cell lies in its own bucket of `2 ^ bucket_shift` stored times.
    pub bucket_shift: Option<u32>,
    pub size_bytes: u64,
}

/// Without `bucket_shift`, all times share one bucket.
pub(crate) fn get_bucket(time: i64, bucket_shift: Option<u32>) -> TimeRange {
    bucket_shift.map_or(TimeRange::ALL, |shift| {
        let mask = (1 << shift) - 1;
        TimeRange::new(time & !mask, time | mask)
    })
}

impl Partial {
    pub fn new(rows: Rows, times: TimeRange, cells: Vec<Cell>, row_times: Vec<i64>) -> Self {
        let index_bytes = size_of_val(&*cells) + size_of_val(&*row_times);
        Self {
            size_bytes: (ENTRY_OVERHEAD_BYTES + index_bytes + rows.get_size_bytes()) as u64,
            rows,
            times,
            cells: cells.into(),
            row_times: row_times.into(),
            bucket_shift: None,
        }
    }

    /// `rows` has the times and the index of each row of `source` that belongs to the node.
    pub fn from_buckets(
        source: &RecordBatch,
        mut rows: Vec<(TimeRange, u32)>,
        bucket_shift: Option<u32>,
    ) -> Result<Self> {
        let get_row_bucket = |(times, _): &(TimeRange, u32)| get_bucket(times.min, bucket_shift);
        rows.sort_by_key(|row| get_row_bucket(row).min);
        let mut cells = Vec::<Cell>::new();
        for cell_rows in rows.chunk_by(|left, right| get_row_bucket(left) == get_row_bucket(right))
        {
            let times =
                (cell_rows.iter().map(|row| row.0)).fold(TimeRange::EMPTY, TimeRange::enclose);
            if !get_row_bucket(&cell_rows[0]).contains(times) {
                return Err(Unsupported(format!(
                    "the times {times:?} span several buckets"
                )));
            }
            let start = cells.last().map_or(0, |cell| cell.rows.end);
            cells.push(Cell {
                times,
                rows: start..start + cell_rows.len() as u32,
            });
        }
        let rows = Rows::take(source, rows.iter().map(|row| row.1).collect())?;
        Ok(Self {
            bucket_shift,
            ..Self::new(rows, TimeRange::ALL, cells, Vec::new())
        })
    }

    /// Makes one cell of each of `groups`, whose times must ascend without overlap.
    pub fn from_groups<'a, G: IntoIterator<Item = (TimeRange, RowSlice<'a>)>>(
        schema: &SchemaRef,
        functions: &[MergeFunction],
        times: TimeRange,
        groups: impl IntoIterator<Item = G>,
    ) -> Result<Self> {
        let (mut slices, mut cell_indexes, mut cells) = (Vec::new(), Vec::new(), Vec::new());
        for (group, index) in groups.into_iter().zip(0..) {
            let mut times = TimeRange::EMPTY;
            for (part_times, slice) in group {
                times = times.enclose(part_times);
                cell_indexes.resize(cell_indexes.len() + slice.1.len(), index);
                slices.push(slice);
            }
            cells.push((times, cell_indexes.len() as u32));
        }
        let cell_indexes = (cells.len() > 1).then_some(cell_indexes);
        let (rows, first_rows) =
            WideRows::gather(schema, &slices)?.merge(functions, cell_indexes)?;
        let mut start = 0;
        let create_cell = |(times, input_end)| {
            let end = first_rows.partition_point(|&row| row < input_end) as u32;
            let rows = std::mem::replace(&mut start, end)..end;
            Cell { times, rows }
        };
        let cells = cells.into_iter().map(create_cell).collect();
        Ok(Self::new(rows.into_rows(), times, cells, Vec::new()))
    }

    pub fn is_complete(&self) -> bool {
        self.times == TimeRange::ALL
    }

    pub fn list_cell_slices(&self) -> impl Iterator<Item = (TimeRange, RowSlice<'_>)> {
        (self.cells.iter()).map(|cell| (cell.times, (&self.rows, cell.rows.clone())))
    }

    /// The cells that may have a row in `times`.
    pub fn find_cells(&self, times: TimeRange) -> &[Cell] {
        let cells = &self.cells[self
            .cells
            .partition_point(|cell| cell.times.max < times.min)..];
        &cells[..cells.partition_point(|cell| cell.times.min <= times.max)]
    }

    /// The edge rows in `times`.
    pub fn find_rows(&self, times: TimeRange) -> Range<u32> {
        let start = self.row_times.partition_point(|&time| time < times.min);
        start as u32..self.row_times.partition_point(|&time| time <= times.max) as u32
    }

    /// A copy with only the small cells before the first large one, unless that saves little.
    ///
    /// Those hold the very late rows. Without them, a window that starts among their times would
    /// scan the row groups of this node.
    pub fn keep_late_cells(&self) -> Option<Self> {
        let count = (self.cells.iter())
            .position(|cell| cell.rows.end as usize * LATE_ROW_DIVISOR > self.rows.row_count)?;
        let (kept_cells, first_removed) = (&self.cells[..count], &self.cells[count]);
        if kept_cells.is_empty() || !self.is_complete() {
            return None;
        }
        let rows = self.rows.copy_range(0..first_removed.rows.start).ok()?;
        let times = TimeRange::new(i64::MIN, first_removed.times.min - 1);
        let partial = Self {
            bucket_shift: self.bucket_shift,
            ..Self::new(rows, times, kept_cells.to_vec(), Vec::new())
        };
        (partial.size_bytes * 4 < self.size_bytes).then_some(partial)
    }
}
