//! Computes a value for each row group, and keeps those of another snapshot where possible.
//!
//! Invariant: a value is kept only if its pointer and row count are equal, none of its data blocks
//! has changed, and the metadata parts that it was read from have the same content. A pointer alone
//! proves nothing: it recurs with other data.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::blocks::{BlockSource, ChecksumSource};
use crate::error::Result;
use crate::fingerprint::Fingerprint;

/// A superset of the blocks whose content differs between two snapshots.
#[derive(Debug, Default)]
pub struct ChangedBlocks(Vec<u32>);

impl FromIterator<u64> for ChangedBlocks {
    fn from_iter<I: IntoIterator<Item = u64>>(block_ids: I) -> Self {
        // The parser refuses larger ids, so nothing depends on them.
        let mut block_ids = Vec::from_iter(block_ids.into_iter().flat_map(u32::try_from));
        block_ids.sort_unstable();
        Self(block_ids)
    }
}

/// A data block, or one part of a metadata block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Location {
    block_id: u32,
    part_index: Option<u8>,
}

#[derive(Debug, Default)]
pub struct Dependencies {
    /// Each location with the index of a value that depends on it. Sorted by location.
    uses: Vec<(Location, u32)>,
    /// A checkpoint fills the free parts of old metadata blocks, so a changed block can still hold
    /// the same parts of an unchanged table.
    part_digests: FxHashMap<Location, Fingerprint>,
}

impl Dependencies {
    /// Each side skips ahead by binary search, so the cost follows the shorter one.
    fn list_stale_indexes(&self, source: &dyn BlockSource, changed: &ChangedBlocks) -> Vec<u32> {
        let (mut uses, mut changed_ids, mut indexes) = (&self.uses[..], &changed.0[..], Vec::new());
        while let Some((location, _)) = uses.first() {
            changed_ids = &changed_ids[changed_ids.partition_point(|id| *id < location.block_id)..];
            let skipped_count = match changed_ids.first() {
                None => break,
                Some(id) if *id > location.block_id => {
                    uses.partition_point(|(other, _)| other.block_id < *id)
                }
                Some(_) => {
                    let use_count = uses.partition_point(|(other, _)| other == location);
                    if !self.is_equal_part(source, location) {
                        indexes.extend(uses[..use_count].iter().map(|(_, index)| index));
                    }
                    use_count
                }
            };
            uses = &uses[skipped_count..];
        }
        indexes
    }

    /// A part that cannot be read counts as changed: the file may have shrunk.
    fn is_equal_part(&self, source: &dyn BlockSource, location: &Location) -> bool {
        (location.part_index)
            .and_then(|part_index| source.read_part(location.block_id, part_index).ok())
            .is_some_and(|part| Fingerprint::compute(&part) == self.part_digests[location])
    }

    /// The data blocks of the selected values, in ascending order and with repetitions.
    pub fn list_data_blocks(
        &self,
        is_selected: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = u32> {
        (self.uses.iter())
            .filter(move |(location, index)| {
                location.part_index.is_none() && is_selected(*index as usize)
            })
            .map(|(location, _)| location.block_id)
    }

    pub fn is_unchanged(&self, source: &dyn BlockSource, changed: &ChangedBlocks) -> bool {
        self.list_stale_indexes(source, changed).is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.uses[..])
            + self.part_digests.capacity() * size_of::<(Location, Fingerprint)>()
    }
}

/// Records everything that is used through it.
pub struct TrackedSource<'a> {
    source: &'a dyn ChecksumSource,
    /// The value that is being computed.
    value_index: u32,
    dependencies: RefCell<Dependencies>,
}

impl<'a> TrackedSource<'a> {
    pub fn new(source: &'a dyn ChecksumSource) -> Self {
        Self {
            source,
            value_index: 0,
            dependencies: RefCell::default(),
        }
    }

    fn record_use(&self, block_id: u64, part_index: Option<u8>) -> Location {
        let block_id = u32::try_from(block_id).expect("the parser refuses larger block ids");
        let location = Location {
            block_id,
            part_index,
        };
        self.dependencies
            .borrow_mut()
            .uses
            .push((location, self.value_index));
        location
    }

    pub fn into_dependencies(self) -> Dependencies {
        let mut dependencies = self.dependencies.into_inner();
        // A stable sort takes linear time on the uses that are already in order.
        dependencies.uses.sort_by_key(|(location, _)| *location);
        dependencies.uses.dedup();
        dependencies.uses.shrink_to_fit();
        dependencies
    }
}

impl BlockSource for TrackedSource<'_> {
    fn read_block(&self, block_id: u64) -> Result<Bytes> {
        self.record_use(block_id, None);
        self.source.read_block(block_id)
    }

    fn read_part(&self, block_id: u32, part_index: u8) -> Result<Bytes> {
        let part = self.source.read_part(block_id, part_index)?;
        let location = self.record_use(block_id.into(), Some(part_index));
        let part_digests = &mut self.dependencies.borrow_mut().part_digests;
        part_digests
            .entry(location)
            .or_insert_with(|| Fingerprint::compute(&part));
        Ok(part)
    }
}

impl ChecksumSource for TrackedSource<'_> {
    fn get_block_checksum(&self, block_id: u64) -> Result<[u8; 16]> {
        self.record_use(block_id, None);
        self.source.get_block_checksum(block_id)
    }
}

/// A pointer and a row count.
type Key<P> = (P, u64);

/// The values of some adjacent row groups, and what they were computed from.
#[derive(Debug)]
pub struct Run<P, T> {
    pub keys: Vec<Key<P>>,
    pub values: Arc<[T]>,
    pub dependencies: Dependencies,
}

impl<P: Copy + Eq + Hash, T: Copy> Run<P, T> {
    /// Returns `compute_value` of each key, in the runs of `key_runs`. `previous` has the runs of
    /// another snapshot, and the blocks that differ from it. The result shares the unchanged ones.
    pub fn compute_runs(
        source: &dyn ChecksumSource,
        key_runs: impl IntoIterator<Item = Vec<Key<P>>>,
        previous: Option<(&[Arc<Self>], &ChangedBlocks)>,
        compute_value: impl Fn(&dyn ChecksumSource, P, u64) -> Result<T>,
    ) -> Result<Vec<Arc<Self>>> {
        let old_runs = previous.map_or(&[][..], |(runs, _)| runs);
        let list_stale = |old: &Self| {
            previous.map_or(Vec::new(), |(_, changed)| {
                old.dependencies.list_stale_indexes(source, changed)
            })
        };
        // Each is an old run, or the keys of a new one.
        let runs = Vec::from_iter(key_runs.into_iter().enumerate().map(|(index, keys)| {
            (old_runs
                .get(index)
                .filter(|old| old.keys == keys && list_stale(old).is_empty()))
            .ok_or(keys)
        }));
        // A vacuum moves row groups to other runs.
        let mut old_positions = FxHashMap::default();
        for (run_index, old) in old_runs.iter().enumerate() {
            if !matches!(runs.get(run_index), Some(Ok(_))) {
                old_positions.extend(
                    (old.keys.iter().zip(0..)).map(|(key, index)| (*key, (run_index, index))),
                );
                for index in list_stale(old) {
                    old_positions.remove(&old.keys[index as usize]);
                }
            }
        }
        let create_run = |run: Result<&Arc<Self>, _>| match run {
            Ok(old) => Ok(old.clone()),
            Err(keys) => {
                Self::compute_run(source, keys, old_runs, &mut old_positions, &compute_value)
                    .map(Arc::new)
            }
        };
        runs.into_iter().map(create_run).collect()
    }

    /// `old_positions` has the run and the index, in `old_runs`, of each value that can be kept.
    fn compute_run(
        source: &dyn ChecksumSource,
        keys: Vec<Key<P>>,
        old_runs: &[Arc<Self>],
        old_positions: &mut FxHashMap<Key<P>, (usize, usize)>,
        compute_value: impl Fn(&dyn ChecksumSource, P, u64) -> Result<T>,
    ) -> Result<Self> {
        let (mut source, mut values) = (TrackedSource::new(source), Vec::with_capacity(keys.len()));
        // For each old run, the new index of each value that is kept.
        let mut new_indexes = BTreeMap::new();
        for (key, index) in keys.iter().zip(0..) {
            if let Some((run_index, old_index)) = old_positions.remove(key) {
                let old = &old_runs[run_index];
                values.push(old.values[old_index]);
                new_indexes
                    .entry(run_index)
                    .or_insert_with(|| vec![None; old.keys.len()])[old_index] = Some(index);
            } else {
                source.value_index = index;
                values.push(compute_value(&source, key.0, key.1)?);
            }
        }
        let new = source.dependencies.get_mut();
        for (run_index, indexes) in new_indexes {
            let old = &old_runs[run_index].dependencies;
            for (location, old_index) in &old.uses {
                if let Some(index) = indexes[*old_index as usize] {
                    new.uses.push((*location, index));
                    (new.part_digests).extend(old.part_digests.get_key_value(location));
                }
            }
        }
        Ok(Self {
            keys,
            values: values.into(),
            dependencies: source.into_dependencies(),
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.keys.capacity() * size_of::<Key<P>>()
            + size_of_val(&*self.values)
            + self.dependencies.get_memory_bytes()
    }
}

pub fn are_runs_unchanged<P, T>(
    runs: &[Arc<Run<P, T>>],
    source: &dyn BlockSource,
    changed: &ChangedBlocks,
) -> bool {
    (runs.iter()).all(|run| run.dependencies.is_unchanged(source, changed))
}
