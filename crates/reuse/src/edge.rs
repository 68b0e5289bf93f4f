//! Divides the cells that span a bound of a window, down to rows with one time each.
//!
//! Such a cell can have a whole row group's rows, so they are also merged into tiers of small cells.
//! A request then adds a few cells of each tier, and the rows of one smallest cell.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use pagelayer_aggregate::MergeFunction;
use pagelayer_analysis::{Result, TimeRange};

use crate::cache::{Entries, Entry};
use crate::cover::EdgeGap;
use crate::partial::Partial;
use crate::rows::Rows;
use crate::tree::Node;

/// The edge rows in a smallest cell: at least this many, and some for each group.
const MIN_CELL_ROW_COUNT: usize = if cfg!(test) { 2 } else { 256 };
const CELL_ROWS_PER_GROUP: usize = if cfg!(test) { 1 } else { 4 };
/// The cells of a tier that form one cell of the next.
const TIER_FACTOR: usize = if cfg!(test) { 2 } else { 8 };

/// Returns the tiers from the widest on, and then the edge rows.
///
/// `rows` has the time and the index of each row of `source` in `gap.times`. Edge rows are kept only
/// for the bounds of `gap`, and for bounds that are up to `lookahead` later.
pub(crate) fn build_edge(
    source: &RecordBatch,
    mut rows: Vec<(i64, u32)>,
    gap: EdgeGap,
    lookahead: u64,
    functions: &[MergeFunction],
) -> Result<Vec<Partial>> {
    rows.sort_by_key(|row| row.0);
    let (times, indexes): (Vec<_>, _) = rows.into_iter().unzip();
    let (rows, schema) = (Rows::take(source, indexes)?, source.schema_ref());
    let cell_row_count = MIN_CELL_ROW_COUNT.max(CELL_ROWS_PER_GROUP * gap.group_count);
    if times.len() < 2 * cell_row_count {
        return Ok(vec![Partial::new(rows, gap.times, Vec::new(), times)]);
    }
    let (mut groups, mut start) = (Vec::new(), 0);
    while start < times.len() {
        let last_time = times[(start + cell_row_count).min(times.len()) - 1];
        let end = start + times[start..].partition_point(|&time| time <= last_time);
        let slice = (&rows, start as u32..end as u32);
        groups.push([(TimeRange::new(times[start], last_time), slice)]);
        start = end;
    }
    let mut tiers = vec![Partial::from_groups(schema, functions, gap.times, groups)?];
    while let Some(tier) = tiers
        .last()
        .filter(|tier| tier.cells.len() >= 2 * TIER_FACTOR)
    {
        let cells = Vec::from_iter(tier.list_cell_slices());
        let groups = cells.chunks(TIER_FACTOR).map(<[_]>::to_vec);
        tiers.push(Partial::from_groups(schema, functions, gap.times, groups)?);
    }
    let bounds = TimeRange::new(
        gap.bounds.min,
        gap.bounds.max.saturating_add_unsigned(lookahead),
    );
    let kept_times = (tiers[0].find_cells(bounds).iter())
        .fold(bounds.intersect(gap.times), |times, cell| {
            times.enclose(cell.times)
        });
    let start = times.partition_point(|&time| time < kept_times.min);
    let end = times.partition_point(|&time| time <= kept_times.max);
    let rows = match end - start == times.len() {
        true => rows,
        false => rows.copy_range(start as u32..end as u32)?,
    };
    tiers.reverse();
    tiers.push(Partial::new(
        rows,
        kept_times,
        Vec::new(),
        times[start..end].to_vec(),
    ));
    Ok(tiers)
}

impl Entries {
    pub fn insert_edge(&mut self, leaf: &Node, partials: Vec<Partial>, now: Instant) {
        self.edge_bytes += partials
            .iter()
            .map(|partial| partial.size_bytes)
            .sum::<u64>();
        self.pin_leaf(leaf);
        let create_entry = |partial| Entry {
            partial: Arc::new(partial),
            row_count: leaf.row_count,
            used_at: now,
            is_root: false,
        };
        let edges = self.edges.entry(leaf.fingerprint).or_default();
        edges.extend(partials.into_iter().map(create_entry));
    }
}
