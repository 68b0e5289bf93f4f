//! The partial results of one template.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pagelayer_aggregate::MergeFunction;
use pagelayer_analysis::{Result, TimeRange, TimeSet, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

use crate::partial::Partial;
use crate::rows::convert_error;
use crate::tree::{Node, TableVersion};

/// Queries on earlier snapshots can still use the partial results of replaced row groups.
const OBSOLETE_ENTRY_TIMEOUT: Duration = Duration::from_secs(30);
/// A search for obsolete nodes takes time for each node, so it waits until this share of the bytes is new.
const NEW_BYTES_DIVISOR: u64 = 4;

pub(crate) struct Entry {
    pub partial: Arc<Partial>,
    /// The stored rows that it saves from a scan.
    pub row_count: u64,
    pub used_at: Instant,
    /// No cached parent includes it, so every refresh needs it. Never true for an edge.
    pub is_root: bool,
}

/// The merged partial rows of all stored rows in `times`.
pub(crate) struct Interior {
    pub times: TimeSet,
    /// Those of the tables that may have such rows.
    pub digests: Vec<Fingerprint>,
    pub partial: Arc<Partial>,
    pub used_at: Instant,
}

pub(crate) fn list_digests(tables: &[TableVersion], times: TimeRange) -> Vec<Fingerprint> {
    let trees = tables.iter().map(|table| &table.tree);
    let trees = trees.filter(|tree| !tree.times.intersect(times).is_empty());
    let mut digests = Vec::from_iter(trees.map(|tree| tree.digest));
    digests.sort_unstable();
    digests
}

impl Interior {
    fn belongs_to(&self, tables: &[TableVersion]) -> bool {
        list_digests(tables, self.times.get_hull()) == self.digests
    }
}

#[derive(Default)]
pub(crate) struct Entries {
    pub nodes: FxHashMap<Fingerprint, Entry>,
    pub node_bytes: u64,
    /// By leaf. Each divides a cell of the leaf, or of an earlier one in the list.
    pub edges: FxHashMap<Fingerprint, Vec<Entry>>,
    pub edge_bytes: u64,
    pub interiors: Vec<Interior>,
    /// The leaves that are being scanned, and whether only in the background.
    pub claims: FxHashMap<Fingerprint, bool>,
    /// Widens the buckets of a table whose rows are not in the order of their times.
    pub extra_bucket_shift: u32,
    /// The partial rows that earlier scans could have had in addition. Sparse row groups may use them.
    pub spare_row_count: u64,
    /// The requests that wait for scans, and the leaves at the edges of their windows.
    pin_count: usize,
    pub pinned_leaves: FxHashSet<Fingerprint>,
    /// That of the last scan.
    schema: Option<SchemaRef>,
    /// When obsolete nodes were last removed, and the bytes of the nodes that were added since.
    swept_at: Option<Instant>,
    new_bytes: u64,
}

impl Entries {
    pub fn get_complete(&self, node: &Node) -> Option<&Arc<Partial>> {
        Some(&self.nodes.get(&node.fingerprint)?.partial).filter(|partial| partial.is_complete())
    }

    pub fn has_node(&self, node: &Node) -> bool {
        self.get_complete(node).is_some()
    }

    /// The widest one that lies in `window`.
    pub fn find_interior(
        &mut self,
        tables: &[TableVersion],
        window: &TimeSet,
    ) -> Option<&mut Interior> {
        let is_selected =
            |times: &TimeRange| (window.get_ranges().iter()).any(|range| range.contains(*times));
        let is_usable = |interior: &&mut Interior| {
            interior.times.get_ranges().iter().all(is_selected) && interior.belongs_to(tables)
        };
        self.interiors
            .iter_mut()
            .filter(is_usable)
            .max_by_key(|interior| {
                let hull = interior.times.get_hull();
                hull.max.abs_diff(hull.min)
            })
    }

    pub fn insert_node(&mut self, node: &Node, partial: Partial, now: Instant) {
        self.node_bytes += partial.size_bytes;
        self.new_bytes += partial.size_bytes;
        let entry = Entry {
            partial: Arc::new(partial),
            row_count: node.row_count,
            used_at: now,
            is_root: true,
        };
        if let Some(replaced) = self.nodes.insert(node.fingerprint, entry) {
            self.node_bytes -= replaced.partial.size_bytes;
        }
    }

    /// Does nothing unless a request waits.
    pub fn pin_leaf(&mut self, leaf: &Node) {
        self.pinned_leaves
            .extend((self.pin_count > 0).then_some(leaf.fingerprint));
    }

    /// `should_keep` may replace the partial result.
    pub fn retain_nodes(&mut self, should_keep: impl FnMut(&Fingerprint, &mut Entry) -> bool) {
        self.nodes.retain(should_keep);
        self.nodes.shrink_to(2 * self.nodes.len());
        self.node_bytes = self
            .nodes
            .values()
            .map(|entry| entry.partial.size_bytes)
            .sum();
    }

    pub fn retain_edges(&mut self, should_keep: impl Fn(&Fingerprint, &Entry) -> bool) {
        self.edges.retain(|leaf, edges| {
            edges.retain(|edge| should_keep(leaf, edge));
            !edges.is_empty()
        });
        self.edges.shrink_to(2 * self.edges.len());
        let edges = self.edges.values().flatten();
        self.edge_bytes = edges.map(|entry| entry.partial.size_bytes).sum();
    }

    pub fn get_size_bytes(&self) -> u64 {
        let interiors = self
            .interiors
            .iter()
            .map(|interior| interior.partial.size_bytes);
        self.node_bytes + self.edge_bytes + interiors.sum::<u64>()
    }
}

pub struct CellCache {
    pub(crate) functions: Box<[MergeFunction]>,
    pub(crate) has_time_column: bool,
    pub(crate) entries: Mutex<Entries>,
    /// Wakes all waiters when a claim ends.
    pub claim_end: Notify,
}

/// See [`CellCache::pin_entries`].
pub struct PinGuard<'a>(&'a CellCache);

impl Drop for PinGuard<'_> {
    fn drop(&mut self) {
        let entries = &mut *self.0.entries.lock();
        entries.pin_count -= 1;
        if entries.pin_count == 0 {
            entries.pinned_leaves = FxHashSet::default();
        }
    }
}

impl CellCache {
    pub(crate) fn new(functions: &[MergeFunction], has_time_column: bool) -> Self {
        Self {
            functions: functions.into(),
            has_time_column,
            entries: Mutex::default(),
            claim_end: Notify::new(),
        }
    }

    pub fn has_partials(&self) -> bool {
        self.entries.lock().node_bytes > 0
    }

    pub fn get_edge_bytes(&self) -> u64 {
        self.entries.lock().edge_bytes
    }

    /// Until the guard is dropped, eviction keeps what was just scanned for the edges of a window.
    pub fn pin_entries(&self) -> PinGuard<'_> {
        self.entries.lock().pin_count += 1;
        PinGuard(self)
    }

    /// Whether a request waits for scans.
    pub fn is_awaited(&self) -> bool {
        self.entries.lock().pin_count > 0
    }

    pub fn has_foreground_claims(&self) -> bool {
        self.entries
            .lock()
            .claims
            .values()
            .any(|is_background| !is_background)
    }

    /// What is pinned is freed soon, so it need not displace anything.
    pub(crate) fn get_size_bytes(&self, includes_pinned: bool) -> u64 {
        let entries = self.entries.lock();
        let list_entries = |leaf| {
            let node = entries.nodes.get(leaf).filter(|entry| !entry.is_root);
            entries.edges.get(leaf).into_iter().flatten().chain(node)
        };
        let pinned = entries
            .pinned_leaves
            .iter()
            .filter(|_| !includes_pinned)
            .flat_map(list_entries);
        entries.get_size_bytes() - pinned.map(|entry| entry.partial.size_bytes).sum::<u64>()
    }

    /// The columns of `batch` from `first_column` on. Small partial results then share one schema.
    pub(crate) fn select_columns(
        &self,
        batch: &RecordBatch,
        first_column: usize,
    ) -> Result<RecordBatch> {
        if batch.num_columns() < first_column + self.functions.len().max(1) {
            return Err(Unsupported(
                "a partial result has too few columns".to_owned(),
            ));
        }
        let rows = batch.project(&Vec::from_iter(first_column..batch.num_columns()));
        let (schema, columns, _) = rows.map_err(convert_error)?.into_parts();
        let known_schema = &mut self.entries.lock().schema;
        known_schema.take_if(|known| *known != schema);
        RecordBatch::try_new(known_schema.get_or_insert(schema).clone(), columns)
            .map_err(convert_error)
    }

    /// Frees the edges that have not been used for `timeout`, and the obsolete interiors.
    pub fn remove_unused_edges(&self, timeout: Duration, now: Instant) {
        let mut entries = self.entries.lock();
        entries.retain_edges(|_, edge| now - edge.used_at < timeout);
        (entries.interiors).retain(|interior| now - interior.used_at < OBSOLETE_ENTRY_TIMEOUT);
    }

    /// Now and then frees the nodes that are not in use, and that `tables` do not need for `times`.
    pub fn remove_obsolete_nodes(&self, tables: &[TableVersion], times: TimeRange, now: Instant) {
        let mut entries = self.entries.lock();
        if entries.new_bytes <= entries.node_bytes / NEW_BYTES_DIVISOR
            || (entries.swept_at).is_some_and(|time| now - time < OBSOLETE_ENTRY_TIMEOUT)
        {
            return;
        }
        let (mut needed, mut merged) = (FxHashSet::default(), FxHashSet::default());
        for TableVersion { tree, .. } in tables {
            tree.visit_nodes(times, |_, node| {
                if entries.has_node(node) || merged.contains(&node.fingerprint) {
                    merged.extend(node.get_children().iter().map(|child| child.fingerprint));
                }
                needed.insert(node.fingerprint)
            });
        }
        let mut obsolete_bytes = 0;
        entries.retain_nodes(|fingerprint, entry| {
            let is_needed = needed.contains(fingerprint);
            let is_recent = now - entry.used_at < OBSOLETE_ENTRY_TIMEOUT;
            // A copy arrives unmarked, and an update removes the parents of its row group.
            entry.is_root = is_needed && !merged.contains(fingerprint);
            obsolete_bytes += u64::from(!is_needed && is_recent) * entry.partial.size_bytes;
            is_needed || is_recent
        });
        (entries.swept_at, entries.new_bytes) = (Some(now), obsolete_bytes);
    }
}
