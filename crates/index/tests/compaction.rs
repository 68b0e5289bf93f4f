//! Compares a compacted chain with a newest-to-oldest walk of the uncompacted layers (I3, I10).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pagelayer_core::{Epoch, Geometry, LayerRef, Manifest, PageId, PageKey, PageRef, SnapshotId};
use pagelayer_index::{
    Chunk, IndexEntry, LayerBuilder, LayerLookup, Merge, MergeStep, get_merged_range,
    get_visible_limit, list_visible_pages, retain_visible_versions, search_layer,
    select_layers_to_merge,
};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

const BLOCK_COUNT: u64 = 24;

type Changes = BTreeMap<PageKey, Option<PageRef>>;

#[derive(Clone, Debug)]
enum Operation {
    /// Seals a snapshot that drops the blocks from `truncated_block_id` on, and writes `block_ids`.
    Seal {
        block_ids: BTreeSet<u64>,
        truncated_block_id: u64,
        is_pinned: bool,
    },
    Unpin(Index),
    /// Deletes a snapshot, unless it is pinned or the latest.
    Delete(Index),
    DeleteUnpinned,
    /// Merges the layers between two indexes.
    Merge(Index, Index),
    /// Continues with a clone of a retained snapshot.
    Clone(Index),
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let seal = (
        prop::collection::btree_set(0..BLOCK_COUNT, 0..10),
        prop_oneof![4 => Just(BLOCK_COUNT), 1 => 0..BLOCK_COUNT],
        prop::bool::weighted(0.3),
    );
    prop_oneof![
        20 => seal.prop_map(|(block_ids, truncated_block_id, is_pinned)| {
            Operation::Seal { block_ids, truncated_block_id, is_pinned }
        }),
        3 => any::<Index>().prop_map(Operation::Unpin),
        6 => any::<Index>().prop_map(Operation::Delete),
        2 => Just(Operation::DeleteUnpinned),
        8 => any::<(Index, Index)>().prop_map(|(first, last)| Operation::Merge(first, last)),
        1 => any::<Index>().prop_map(Operation::Clone),
    ]
}

#[derive(Default)]
struct Database {
    max_chunk_items: usize,
    /// By the sequence number of their page id.
    chunks: Vec<Chunk>,
    layers: Vec<LayerRef>,
    /// The reference. Element i holds the changes of snapshot i + 1.
    uncompacted_layers: Vec<Changes>,
    retained_ids: Vec<SnapshotId>,
    pinned_ids: Vec<SnapshotId>,
    written_page_count: u64,
}

impl Database {
    fn get_expected_page(&self, snapshot_id: SnapshotId, key: PageKey) -> Option<PageRef> {
        let layers = self.uncompacted_layers[..snapshot_id.0 as usize].iter();
        *layers.rev().find_map(|changes| changes.get(&key))?
    }

    fn get_chunk(&self, page: &PageRef) -> &Chunk {
        &self.chunks[page.id.sequence as usize]
    }

    fn lookup_page(&self, snapshot_id: SnapshotId, key: PageKey) -> Option<PageRef> {
        self.layers.iter().find_map(|layer| {
            let limit = get_visible_limit(layer, snapshot_id)?;
            match search_layer(layer.root, key, limit, |page| Some(self.get_chunk(page))) {
                LayerLookup::Found(page) => Some(page),
                LayerLookup::Absent => None,
                LayerLookup::MissingChunk(page) => panic!("chunk {page:?} is missing"),
            }
        })?
    }

    fn write_layer(&mut self, entries: Vec<IndexEntry>, ids: (SnapshotId, SnapshotId)) -> LayerRef {
        let mut builder = LayerBuilder::with_chunk_size(self.max_chunk_items);
        let mut store = |bytes: Bytes| {
            let (epoch, sequence) = (Epoch(0), self.chunks.len() as u64);
            self.chunks.push(Chunk::decode(&bytes).unwrap());
            PageRef::new(PageId { epoch, sequence }, &bytes)
        };
        for entry in entries {
            builder.push(entry, &mut store).unwrap();
        }
        builder.finish(ids.0, ids.1, &mut store).unwrap()
    }

    fn list_leaves(&self, subtree: &PageRef) -> Vec<&[IndexEntry]> {
        match self.get_chunk(subtree) {
            Chunk::Leaf(entries) => vec![entries],
            Chunk::Branch(children) => (children.iter())
                .flat_map(|child| self.list_leaves(&child.chunk))
                .collect(),
        }
    }

    /// Returns the versions of each key.
    fn scan_layers(&self, layers: &[LayerRef]) -> Vec<Vec<IndexEntry>> {
        let mut leaves: Vec<_> = (layers.iter())
            .map(|layer| self.list_leaves(&layer.root).into_iter())
            .collect();
        let (mut merge, mut keys) = (Merge::new(layers), Vec::new());
        loop {
            match merge.advance() {
                MergeStep::NeedLeaf(index) => merge.supply(index, leaves[index].next()),
                MergeStep::Versions(versions) => keys.push(versions.clone()),
                MergeStep::Finished => return keys,
            }
        }
    }

    fn seal(&mut self, block_ids: BTreeSet<u64>, truncated_block_id: u64) -> SnapshotId {
        let removed_ids = truncated_block_id..BLOCK_COUNT;
        let mut changes: Changes = removed_ids
            .map(|id| (Geometry::block_key(id), None))
            .collect();
        for block_id in block_ids {
            self.written_page_count += 1;
            let (epoch, sequence) = (Epoch(1), self.written_page_count);
            let page = PageRef::new(PageId { epoch, sequence }, &sequence.to_le_bytes());
            changes.insert(Geometry::block_key(block_id), Some(page));
        }
        let snapshot_id = SnapshotId(self.uncompacted_layers.len() as u64 + 1);
        let entries = changes.iter().map(|(&key, &page)| IndexEntry {
            key,
            snapshot_id,
            page,
        });
        let layer = self.write_layer(entries.collect(), (snapshot_id, snapshot_id));
        self.layers.insert(0, layer);
        self.uncompacted_layers.push(changes);
        self.retained_ids.push(snapshot_id);
        snapshot_id
    }

    fn merge_layers(&mut self, start: usize, end: usize) {
        let mut keys = self.scan_layers(&self.layers[start..end]);
        for versions in &mut keys {
            retain_visible_versions(versions, &self.retained_ids, end == self.layers.len());
        }
        let layer = self.write_layer(keys.concat(), get_merged_range(&self.layers[start..end]));
        self.layers.splice(start..end, [layer]);
    }

    fn delete_snapshots(&mut self, is_selected: impl Fn(SnapshotId) -> bool) {
        let latest_id = SnapshotId(self.uncompacted_layers.len() as u64);
        (self.retained_ids)
            .retain(|id| *id == latest_id || self.pinned_ids.contains(id) || !is_selected(*id));
    }

    fn apply(&mut self, operation: Operation) {
        match operation {
            Operation::Seal {
                block_ids,
                truncated_block_id,
                is_pinned,
            } => {
                let snapshot_id = self.seal(block_ids, truncated_block_id);
                self.pinned_ids.extend(is_pinned.then_some(snapshot_id));
            }
            Operation::Unpin(_) if self.pinned_ids.is_empty() => {}
            Operation::Unpin(index) => {
                self.pinned_ids.remove(index.index(self.pinned_ids.len()));
            }
            Operation::Delete(index) => {
                let deleted_id = *index.get(&self.retained_ids);
                self.delete_snapshots(|id| id == deleted_id);
            }
            Operation::DeleteUnpinned => self.delete_snapshots(|_| true),
            Operation::Merge(first, last) => {
                let [first, last] = [first, last].map(|index| index.index(self.layers.len()));
                self.merge_layers(first.min(last), first.max(last) + 1);
            }
            Operation::Clone(index) => {
                let id = *index.get(&self.retained_ids);
                self.layers.retain(|layer| layer.first_snapshot_id <= id);
                for layer in &mut self.layers {
                    layer.ceiling = Some(layer.ceiling.unwrap_or(id).min(id));
                }
                self.uncompacted_layers.truncate(id.0 as usize);
                (self.retained_ids, self.pinned_ids) = (vec![id], Vec::new());
            }
        }
    }

    /// Checks lookups and scans of all retained snapshots, and returns the pages that they see.
    fn check_snapshots(&self) -> BTreeSet<PageRef> {
        let mut expected_pages = BTreeMap::new();
        for &snapshot_id in &self.retained_ids {
            for key in (0..=BLOCK_COUNT).map(Geometry::block_key) {
                let expected = self.get_expected_page(snapshot_id, key);
                let actual = self.lookup_page(snapshot_id, key);
                assert_eq!(actual, expected, "{key:?} in snapshot {snapshot_id}");
                expected_pages.extend(expected.map(|page| ((snapshot_id, key), page)));
            }
        }
        let mut scanned_pages = BTreeMap::new();
        for versions in self.scan_layers(&self.layers) {
            for (page, indexes) in list_visible_pages(&versions, &self.retained_ids) {
                let snapshot_ids = self.retained_ids[indexes].iter();
                scanned_pages.extend(snapshot_ids.map(|id| ((*id, versions[0].key), page)));
            }
        }
        assert_eq!(scanned_pages, expected_pages);
        expected_pages.into_values().collect()
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(0),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_compacted_chain_equals_the_uncompacted_layers_and_a_full_merge_leaves_no_garbage(
        max_chunk_items in 2..8usize,
        operations in prop::collection::vec(generate_operation(), 1..80),
    ) {
        let mut database = Database { max_chunk_items, ..Database::default() };
        database.seal((0..BLOCK_COUNT / 2).collect(), BLOCK_COUNT);
        for operation in operations {
            database.apply(operation);
            database.check_snapshots();
        }
        database.merge_layers(0, database.layers.len());
        let entries = database.scan_layers(&database.layers).concat();
        let named_pages: BTreeSet<_> = entries.iter().filter_map(|entry| entry.page).collect();
        prop_assert_eq!(named_pages, database.check_snapshots());
    }
}

/// Assumes that no merge drops an entry, which is the worst case for depth and for written entries.
#[test]
fn a_year_of_seals_keeps_the_chain_shallow_and_rewrites_each_entry_a_bounded_number_of_times() {
    const SEAL_COUNT: u64 = 365 * 8640;
    let create_layer = |entry_count| LayerRef {
        root: PageRef::new(PageId::default(), &[]),
        first_snapshot_id: SnapshotId(0),
        last_snapshot_id: SnapshotId(0),
        entry_count,
        ceiling: None,
    };
    let size_patterns: [fn(u64) -> u64; 3] = [
        |_| 400,
        |index| 1 << (index % 17),
        |index| if index % 8640 == 0 { 8_400_000 } else { 3 },
    ];
    for get_entry_count in size_patterns {
        let (mut layers, mut sealed_count, mut rewritten_count) = (Vec::new(), 0, 0);
        for index in 0..SEAL_COUNT {
            sealed_count += get_entry_count(index);
            layers.insert(0, create_layer(get_entry_count(index)));
            assert!(layers.len() < Manifest::MAX_DEPTH);
            while let Some(layer_count) = select_layers_to_merge(&layers) {
                let entry_count = layers.drain(..layer_count).map(|l| l.entry_count).sum();
                rewritten_count += entry_count;
                layers.insert(0, create_layer(entry_count));
            }
        }
        // An entry has about 34 bytes, and names a page of 262,144.
        let rewrite_factor = rewritten_count / sealed_count;
        assert!(rewrite_factor <= 100, "{rewrite_factor}");
    }
}
