//! Copies a template's partial results between query services (docs/internals/shared-work.md).

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use pagelayer_analysis::{Result, TimeRange, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::cache::CellCache;
use crate::partial::Partial;
use crate::rows::WideRows;
use crate::tree::{Node, TableVersion};

/// The oldest nodes of each tier, in which a window starts.
const EDGE_NODE_COUNT: usize = 16;
const MAX_REQUESTED_NODE_COUNT: usize = 4096;

/// Fingerprints, each parent before its children.
#[derive(Default)]
pub struct MissingNodes {
    /// Those that a refresh reads now.
    pub urgent: Vec<[u8; 16]>,
    /// Those that it reads once its window has moved, or a row group has changed.
    pub others: Vec<[u8; 16]>,
}

/// Describes the next rows of an exported batch, which are the partial result of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartialHeader {
    fingerprint: [u8; 16],
    stored_row_count: u64,
    bucket_shift: Option<u32>,
    /// I24: the partial result answers for no time in this range.
    gap: (i64, i64),
    /// The first time, the last time and the row count of each cell.
    cells: Vec<(i64, i64, usize)>,
}

impl CellCache {
    /// The rows of the row groups with a time in `times` that no partial result includes.
    pub fn count_missing_rows(&self, tables: &[TableVersion], times: TimeRange) -> u64 {
        let (entries, mut row_count) = (self.entries.lock(), 0);
        for table in tables {
            table.tree.visit_nodes(times, |_, node| {
                let is_missing = !entries.has_node(node);
                if is_missing && node.is_leaf() {
                    row_count += node.row_count;
                }
                is_missing
            });
        }
        row_count
    }

    /// The nodes with a time in `times` that have no partial result, also not through a parent.
    pub fn list_missing_nodes(&self, tables: &[TableVersion], times: TimeRange) -> MissingNodes {
        let (entries, mut nodes) = (self.entries.lock(), MissingNodes::default());
        for TableVersion { tree, .. } in tables {
            let (mut level, mut urgent_count) = (Vec::from_iter(&tree.roots), usize::MAX);
            while !level.is_empty() {
                let missing_nodes = Vec::from_iter((level.into_iter()).filter(|node| {
                    !node.times.intersect(times).is_empty() && !entries.has_node(node)
                }));
                let mut fingerprints = missing_nodes.iter().map(|node| node.fingerprint.0);
                nodes
                    .urgent
                    .extend(fingerprints.by_ref().take(urgent_count));
                nodes.others.extend(fingerprints);
                level = Vec::from_iter(missing_nodes.iter().flat_map(|node| node.get_children()));
                urgent_count = EDGE_NODE_COUNT;
            }
        }
        nodes.urgent.truncate(MAX_REQUESTED_NODE_COUNT);
        nodes.others.truncate(MAX_REQUESTED_NODE_COUNT);
        nodes
    }

    /// Up to `max_bytes` of the partial results of `fingerprints`, in that order. The last third has
    /// only the late cells of large ones. `None` without any.
    pub fn export_partials(
        &self,
        fingerprints: &[[u8; 16]],
        max_bytes: u64,
    ) -> Result<Option<(Vec<PartialHeader>, RecordBatch)>> {
        let known = self.entries.lock();
        let mut entries = Vec::from_iter(fingerprints.iter().filter_map(|&bytes| {
            let entry = known.nodes.get(&Fingerprint(bytes))?;
            Some((entry.row_count, Fingerprint(bytes), entry.partial.clone()))
        }));
        drop(known);
        let mut size_bytes = 0;
        entries.retain_mut(|(.., partial)| {
            if size_bytes > max_bytes / 3 * 2
                && let Some(late_cells) = partial.keep_late_cells()
            {
                *partial = Arc::new(late_cells);
            }
            let fits = size_bytes + partial.size_bytes <= max_bytes;
            size_bytes += if fits { partial.size_bytes } else { 0 };
            fits
        });
        let headers = entries
            .iter()
            .map(|(row_count, fingerprint, partial)| PartialHeader {
                fingerprint: fingerprint.0,
                stored_row_count: *row_count,
                bucket_shift: partial.bucket_shift,
                gap: (partial.times.max.checked_add(1))
                    .map_or((i64::MAX, i64::MIN), |time| (time, i64::MAX)),
                cells: Vec::from_iter(
                    partial
                        .cells
                        .iter()
                        .map(|cell| (cell.times.min, cell.times.max, cell.rows.len())),
                ),
            });
        let Some((.., first)) = entries.first() else {
            return Ok(None);
        };
        let slices = Vec::from_iter(
            entries
                .iter()
                .map(|(.., partial)| partial.rows.select_all()),
        );
        let rows = WideRows::gather(&first.rows.schema, &slices)?.into_batch()?;
        Ok(Some((headers.collect(), rows)))
    }

    /// Adds the output of [`Self::export_partials`] for a template with an equal digest.
    pub fn import_partials(
        &self,
        headers: &[PartialHeader],
        rows: RecordBatch,
        now: Instant,
    ) -> Result<()> {
        let expected_count: usize = headers
            .iter()
            .flat_map(|header| &header.cells)
            .map(|cell| cell.2)
            .sum();
        if rows.num_rows() != expected_count {
            return Err(Unsupported(format!(
                "the copy has {} rows, expected {expected_count}",
                rows.num_rows()
            )));
        }
        let (rows, mut row_indexes) = (self.select_columns(&rows, 0)?, 0..);
        for header in headers {
            let times = (header.cells.iter()).flat_map(|&(min, max, row_count)| {
                std::iter::repeat_n(TimeRange::new(min, max), row_count)
            });
            let mut partial = Partial::from_buckets(
                &rows,
                times.zip(&mut row_indexes).collect(),
                header.bucket_shift,
            )?;
            if header.gap.0 <= header.gap.1 {
                partial.times.max = header.gap.0.saturating_sub(1);
            }
            let node = Node::create_leaf(
                Fingerprint(header.fingerprint),
                header.stored_row_count,
                TimeRange::ALL,
            );
            let mut entries = self.entries.lock();
            if !entries.has_node(&node) {
                entries.insert_node(&node, partial, now);
            }
        }
        Ok(())
    }
}
