//! Finds the cached partial rows of a window, and the gaps that must be scanned first.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pagelayer_analysis::{Result, TimeRange, TimeSet, Unsupported};

use crate::cache::{CellCache, Entries, Entry};
use crate::partial::{Cell, Partial};
use crate::rows::{RowSlice, WideRows};
use crate::tree::{Node, TableVersion};

/// A search ends at this many gaps, so its time does not grow with the rows that are missing.
const MAX_GAP_COUNT: usize = 512;

/// A row group that must be scanned.
#[derive(Clone, Debug)]
pub struct Gap {
    /// Into the tables of the search.
    pub table_index: usize,
    pub row_group: usize,
    pub(crate) leaf: Node,
    /// `None` if the leaf has no cells for the window.
    pub(crate) edge: Option<EdgeGap>,
}

/// Cells of one leaf that span a bound.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EdgeGap {
    /// Encloses their times.
    pub times: TimeRange,
    /// Encloses the bounds.
    pub bounds: TimeRange,
    /// The most partial rows that one of them has.
    pub group_count: usize,
}

impl Gap {
    pub fn get_row_count(&self) -> u64 {
        self.leaf.row_count
    }

    /// About the edge rows that its scan returns. Only a cell with the leaf's last time counts,
    /// because the others mostly have a few late rows.
    pub fn estimate_edge_rows(&self) -> u64 {
        let is_large = self
            .edge
            .is_some_and(|edge| edge.times.max >= self.leaf.times.max);
        u64::from(is_large) * self.leaf.row_count
    }

    pub fn is_edge(&self) -> bool {
        self.edge.is_some()
    }
}

/// It has all rows of its window if it has no gap.
#[derive(Debug, Default)]
pub struct Cover {
    pub(crate) slices: Vec<(Arc<Partial>, Range<u32>)>,
    /// That of any partial result that was visited.
    pub(crate) schema: Option<SchemaRef>,
    /// For each table, the last row group comes first.
    pub gaps: Vec<Gap>,
    pub has_interior: bool,
}

struct Search<'a> {
    entries: &'a mut Entries,
    cover: &'a mut Cover,
    table_index: usize,
    /// Every time is a bound, and only the gaps are of interest.
    is_probe: bool,
    now: Instant,
}

impl Search<'_> {
    /// Adds the rows of `node` whose time is in `times`. `start` is the index of its first row group.
    fn cover_node(&mut self, (start, node): (usize, &Node), times: TimeRange) {
        let times = times.intersect(node.times);
        if times.is_empty() || self.cover.gaps.len() >= MAX_GAP_COUNT {
            return;
        }
        let entry = self.entries.nodes.get_mut(&node.fingerprint);
        let Some(entry) = entry.filter(|entry| entry.partial.times.contains(times)) else {
            if node.is_leaf() {
                self.add_gap(start, node, None);
            }
            return (node.list_children(start)).for_each(|child| self.cover_node(child, times));
        };
        entry.used_at = self.now;
        let partial = entry.partial.clone();
        (self.cover.schema).get_or_insert_with(|| partial.rows.schema.clone());
        self.cover_cells(&partial, times, |search, cell, times| {
            match node.is_leaf() {
                true => search.cover_edge((start, node), cell, times, 0),
                false => {
                    (node.list_children(start)).for_each(|child| search.cover_node(child, times))
                }
            }
        });
    }

    /// `divide` gets each cell that spans a bound, and the part of `times` that lies in it.
    fn cover_cells(
        &mut self,
        partial: &Arc<Partial>,
        times: TimeRange,
        divide: impl Fn(&mut Self, &Cell, TimeRange),
    ) {
        for cell in partial.find_cells(times) {
            let is_divided = self.is_probe && cell.times.min < cell.times.max;
            match times.contains(cell.times) && !is_divided {
                true => self.add_rows(partial, cell.rows.clone()),
                false => divide(self, cell, times.intersect(cell.times)),
            }
        }
    }

    /// Adds the rows of a leaf's `cell` in `times`, from its edges at `first_index` or later.
    fn cover_edge(
        &mut self,
        leaf: (usize, &Node),
        cell: &Cell,
        times: TimeRange,
        first_index: usize,
    ) {
        let edges = self.entries.edges.get_mut(&leaf.1.fingerprint);
        let edges = edges.map_or(&mut [][..], |edges| &mut edges[..]);
        let has_rows =
            |edge: &Entry| edge.partial.cells.is_empty() && edge.partial.times.contains(times);
        if self.is_probe && edges.iter().skip(first_index).any(has_rows) {
            // No bound has a gap, so the small cells need no visit.
            let is_needed = |edge: &&mut Entry| !edge.partial.times.intersect(times).is_empty();
            return (edges.iter_mut().filter(is_needed)).for_each(|edge| edge.used_at = self.now);
        }
        let mut edges = edges.iter_mut().enumerate().skip(first_index);
        let Some((index, edge)) = edges.find(|(_, edge)| edge.partial.times.contains(times)) else {
            let bounds = match (times.min > cell.times.min, times.max < cell.times.max) {
                (true, false) if !self.is_probe => TimeRange::new(times.min, times.min),
                (false, true) if !self.is_probe => TimeRange::new(times.max, times.max),
                _ => times,
            };
            let gap = EdgeGap {
                times: cell.times,
                bounds,
                group_count: cell.rows.len(),
            };
            return self.add_gap(leaf.0, leaf.1, Some(gap));
        };
        edge.used_at = self.now;
        let partial = edge.partial.clone();
        self.add_rows(&partial, partial.find_rows(times));
        self.cover_cells(&partial, times, |search, cell, times| {
            search.cover_edge(leaf, cell, times, index + 1)
        });
    }

    fn add_rows(&mut self, partial: &Arc<Partial>, rows: Range<u32>) {
        match self.cover.slices.last_mut() {
            _ if self.is_probe || rows.is_empty() => {}
            Some((last, last_rows))
                if Arc::ptr_eq(last, partial) && last_rows.end == rows.start =>
            {
                last_rows.end = rows.end;
            }
            _ => self.cover.slices.push((partial.clone(), rows)),
        }
    }

    fn add_gap(&mut self, row_group: usize, leaf: &Node, edge: Option<EdgeGap>) {
        if let Some((last, edge)) = self.cover.gaps.last_mut().zip(edge)
            && (last.table_index, last.row_group) == (self.table_index, row_group)
            && let Some(last) = &mut last.edge
        {
            last.times = last.times.enclose(edge.times);
            last.bounds = last.bounds.enclose(edge.bounds);
            last.group_count = last.group_count.max(edge.group_count);
            return;
        }
        self.cover.gaps.push(Gap {
            table_index: self.table_index,
            row_group,
            leaf: leaf.clone(),
            edge,
        });
    }
}

impl Cover {
    pub(crate) fn add_ranges(
        &mut self,
        entries: &mut Entries,
        tables: &[TableVersion],
        ranges: &[TimeRange],
        is_probe: bool,
        now: Instant,
    ) {
        for (table_index, table) in tables.iter().enumerate().rev() {
            let mut search = Search {
                entries,
                cover: self,
                table_index,
                is_probe,
                now,
            };
            for &times in ranges.iter().rev() {
                (table.tree.list_roots()).for_each(|root| search.cover_node(root, times));
            }
        }
    }

    /// The input of its merge.
    pub fn count_rows(&self) -> usize {
        self.slices.iter().map(|(_, rows)| rows.len()).sum()
    }

    pub(crate) fn list_slices(&self) -> Result<(&SchemaRef, Vec<RowSlice<'_>>)> {
        assert!(self.gaps.is_empty(), "a cover with a gap lacks rows");
        let create_error = || Unsupported("no row group has a time in the window".to_owned());
        let slices = (self.slices.iter()).map(|(partial, rows)| (&partial.rows, rows.clone()));
        Ok((
            self.schema.as_ref().ok_or_else(create_error)?,
            slices.collect(),
        ))
    }
}

impl CellCache {
    /// Starts from the widest interior that lies in `window`.
    pub fn cover_window(&self, tables: &[TableVersion], window: &TimeSet, now: Instant) -> Cover {
        let (entries, mut cover) = (&mut *self.entries.lock(), Cover::default());
        let remainder = entries.find_interior(tables, window).map(|interior| {
            let partial = &interior.partial;
            interior.used_at = now;
            cover
                .slices
                .push((partial.clone(), partial.rows.select_all().1));
            (cover.schema, cover.has_interior) = (Some(partial.rows.schema.clone()), true);
            window.intersect(&interior.times.complement())
        });
        let ranges = remainder.as_ref().unwrap_or(window).get_ranges();
        cover.add_ranges(entries, tables, ranges, false, now);
        cover
    }

    /// The gaps of a window that has any bound in `bounds`. Marks what such a window reads as used.
    pub fn list_edge_gaps(
        &self,
        tables: &[TableVersion],
        bounds: TimeRange,
        now: Instant,
    ) -> Vec<Gap> {
        let mut cover = Cover::default();
        cover.add_ranges(&mut self.entries.lock(), tables, &[bounds], true, now);
        cover.gaps
    }

    /// The row groups with a time in `times` that no partial result includes.
    pub fn list_missing_leaves(&self, tables: &[TableVersion], times: TimeRange) -> Vec<Gap> {
        let (entries, mut gaps) = (self.entries.lock(), Vec::new());
        for (table_index, table) in tables.iter().enumerate().rev() {
            table.tree.visit_nodes(times, |row_group, node| {
                let is_missing = gaps.len() < MAX_GAP_COUNT && !entries.has_node(node);
                gaps.extend((is_missing && node.is_leaf()).then(|| Gap {
                    table_index,
                    row_group,
                    leaf: node.clone(),
                    edge: None,
                }));
                is_missing
            });
        }
        gaps
    }

    /// One row for each distinct key. `cover` must have no gap.
    pub fn merge_cover(&self, cover: &Cover) -> Result<RecordBatch> {
        let (schema, slices) = cover.list_slices()?;
        let rows = WideRows::gather(schema, &slices)?;
        match slices.len() == usize::from(cover.has_interior) {
            true => rows.into_batch(),
            false => rows.merge(&self.functions, None)?.0.into_batch(),
        }
    }
}
