//! Compares the metadata of two snapshots: which column each changed block holds, and where the
//! same rows were before. No I/O. The result only guides prefetching.

use std::hash::BuildHasher;
use std::ops::Range;

use pagelayer_client::duckdb_metadata::{
    MAX_CHAIN_PART_COUNT, MetadataBlocks, Pointer, RowGroup, find_named_tables, find_row_groups,
    list_column_segments, skip_statistics,
};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Bounds the work for one seal: about 15 GB of data. Further segments are unattributed.
const MAX_SEGMENT_COUNT: usize = 1 << 17;
/// A segment's offset counts from the end of the block's checksum.
const BLOCK_HEADER_BYTES: u32 = 8;
/// More than the metadata of one row group with 4,000 columns.
const COMPARISON_CHUNK_BYTES: usize = 64 << 10;

/// A hash of the table's name, and the number of earlier tables of that name in other schemas.
type TableId = (u32, u32);

/// The unit in which a host's reads are tracked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockOwner {
    Column(TableId, u32),
    /// The blocks that hold small segments of several columns, by the first of them.
    Columns(TableId, u32),
    /// Indexes, long strings, and whatever the parser has missed.
    Unattributed,
}

pub struct SnapshotMetadata {
    pub blocks: MetadataBlocks,
    pub catalog: Pointer,
}

pub struct NewBlock {
    pub owner: BlockOwner,
    /// The end of its last segment, in rows. Only the order within a table is meaningful.
    pub end_row: u64,
    /// The blocks of the old snapshot that held its rows, each with a byte range.
    pub predecessors: Vec<(u64, Range<u32>)>,
}

#[derive(Default)]
pub struct BlockChanges {
    /// By block id. Includes the unchanged blocks of a changed row group.
    pub new_blocks: FxHashMap<u64, NewBlock>,
    /// The blocks of the row groups that only the old snapshot has.
    pub old_owners: FxHashMap<u64, BlockOwner>,
}

struct SegmentLocation {
    /// The column, and the number of times that earlier segments covered the row group: the values
    /// come first, and then the validity masks.
    stream: (u32, u64),
    rows: Range<u64>,
    block_id: u64,
    bytes: Range<u32>,
}

impl SnapshotMetadata {
    /// Returns the start and the end of each table's metadata.
    fn list_tables(&self) -> Vec<(TableId, (Pointer, Option<Pointer>))> {
        let (catalog, _) = self
            .blocks
            .read_chain(self.catalog, None, MAX_CHAIN_PART_COUNT);
        let tables: Vec<_> = find_named_tables(&catalog).collect();
        let mut name_counts = FxHashMap::default();
        let entries = tables.iter().enumerate().map(|(index, (name, start))| {
            let name_count = name_counts
                .entry(*name)
                .and_modify(|count| *count += 1)
                .or_insert(0);
            let end = tables.get(index + 1).map(|(_, start)| *start);
            (
                (FxBuildHasher.hash_one(name) as u32, *name_count),
                (*start, end),
            )
        });
        entries.collect()
    }

    fn read_table(&self, (start, end): (Pointer, Option<Pointer>)) -> Vec<u8> {
        self.blocks.read_chain(start, end, MAX_CHAIN_PART_COUNT).0
    }

    /// Takes each row group with the position of its first row. Sorts by stream and row.
    fn locate_segments<'a>(
        &self,
        row_groups: impl Iterator<Item = (u64, &'a RowGroup)>,
    ) -> Vec<SegmentLocation> {
        let mut locations = Vec::new();
        for (first_row, row_group) in row_groups.take(MAX_SEGMENT_COUNT / 8) {
            if locations.len() > MAX_SEGMENT_COUNT || row_group.row_count == 0 {
                continue;
            }
            for column in 0..row_group.columns.len() {
                let mut covered_row_count = 0u64;
                for segment in list_column_segments(&self.blocks, row_group, column) {
                    let start_row =
                        first_row.saturating_add(covered_row_count % row_group.row_count);
                    locations.extend(segment.block_id.map(|block_id| SegmentLocation {
                        stream: (column as u32, covered_row_count / row_group.row_count),
                        rows: start_row..start_row.saturating_add(segment.row_count),
                        block_id,
                        bytes: segment.offset.saturating_add(BLOCK_HEADER_BYTES)..u32::MAX,
                    }));
                    covered_row_count = covered_row_count.saturating_add(segment.row_count);
                }
            }
        }
        locations.sort_unstable_by_key(|location| (location.block_id, location.bytes.start));
        for index in 1..locations.len() {
            if locations[index - 1].block_id == locations[index].block_id {
                locations[index - 1].bytes.end = locations[index].bytes.start;
            }
        }
        locations.sort_unstable_by_key(|location| (location.stream, location.rows.start));
        locations
    }
}

fn find_owners(table_id: TableId, segments: &[SegmentLocation]) -> FxHashMap<u64, BlockOwner> {
    let mut owners = FxHashMap::default();
    for segment in segments {
        let column = BlockOwner::Column(table_id, segment.stream.0);
        let owner = owners.entry(segment.block_id).or_insert(column);
        if let BlockOwner::Column(_, first_column) = *owner
            && *owner != column
        {
            *owner = BlockOwner::Columns(table_id, first_column);
        }
    }
    owners
}

/// Parses two versions of a table's metadata, without most of the row groups that both begin with.
/// Parsing 300,000 row groups would delay the publication by over a second.
fn parse_after_common_prefix(tables: [&[u8]; 2]) -> [Vec<RowGroup>; 2] {
    let tables = tables.map(skip_statistics);
    let [old, new] = tables.map(|table| table.chunks_exact(COMPARISON_CHUNK_BYTES));
    let common_count = old.zip(new).take_while(|(old, new)| old == new).count();
    // The first changed row group may begin in the last common chunk.
    let offset = common_count.saturating_sub(1) * COMPARISON_CHUNK_BYTES;
    tables.map(|table| find_row_groups(&table[offset..]).collect())
}

type PositionedRowGroups<'a> = Vec<(u64, &'a RowGroup)>;

/// Returns the row groups that only `old` has and those that only `new` has, each with the position
/// of its first row. Each common row group aligns the positions, which a vacuum shifts.
fn diff_row_groups<'a>(old: &'a [RowGroup], new: &'a [RowGroup]) -> [PositionedRowGroups<'a>; 2] {
    let (mut removed, mut position) = (FxHashMap::default(), 0u64);
    for row_group in old {
        removed.insert(&row_group.columns, (position, row_group));
        position = position.saturating_add(row_group.row_count);
    }
    let (mut added, mut position) = (Vec::new(), 0);
    for row_group in new {
        match removed.remove(&row_group.columns) {
            Some((old_position, _)) => position = old_position,
            None => added.push((position, row_group)),
        }
        position = position.saturating_add(row_group.row_count);
    }
    let mut removed = Vec::from_iter(removed.into_values());
    removed.sort_unstable_by_key(|(position, _)| *position);
    [removed, added]
}

impl BlockChanges {
    pub fn compute(old: Option<&SnapshotMetadata>, new: &SnapshotMetadata) -> Self {
        let old_tables = FxHashMap::from_iter(old.into_iter().flat_map(|old| old.list_tables()));
        let (mut changes, old) = (Self::default(), old.unwrap_or(new));
        for (table_id, extent) in new.list_tables() {
            let old_table = match old_tables.get(&table_id) {
                Some((start, _)) if *start == extent.0 => continue,
                Some(old_extent) => old.read_table(*old_extent),
                None => Vec::new(),
            };
            let [old_row_groups, new_row_groups] =
                parse_after_common_prefix([&old_table, &new.read_table(extent)]);
            let [removed, added] = diff_row_groups(&old_row_groups, &new_row_groups);
            let old_segments = old.locate_segments(removed.into_iter().rev());
            changes.add_table(
                table_id,
                &old_segments,
                &new.locate_segments(added.into_iter().rev()),
            );
        }
        changes
    }

    fn add_table(&mut self, table_id: TableId, old: &[SegmentLocation], new: &[SegmentLocation]) {
        self.old_owners.extend(find_owners(table_id, old));
        let owners = find_owners(table_id, new);
        for segment in new {
            let block = self.new_blocks.entry(segment.block_id).or_insert(NewBlock {
                owner: owners[&segment.block_id],
                end_row: 0,
                predecessors: Vec::new(),
            });
            block.end_row = block.end_row.max(segment.rows.end);
            let start_index = old.partition_point(|other| {
                (other.stream, other.rows.end) <= (segment.stream, segment.rows.start)
            });
            let overlapping = (old[start_index..].iter()).take_while(|other| {
                (other.stream, other.rows.start) < (segment.stream, segment.rows.end)
            });
            for other in overlapping {
                match block
                    .predecessors
                    .iter_mut()
                    .find(|(id, _)| *id == other.block_id)
                {
                    Some((_, bytes)) => {
                        *bytes = bytes.start.min(other.bytes.start)..bytes.end.max(other.bytes.end)
                    }
                    None => block
                        .predecessors
                        .push((other.block_id, other.bytes.clone())),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_row_groups(parts: &[u64]) -> Vec<RowGroup> {
        let create_row_group = |part: &u64| RowGroup {
            row_count: 10,
            columns: vec![Pointer {
                part: *part,
                offset: 0,
            }],
        };
        parts.iter().map(create_row_group).collect()
    }

    #[test]
    fn rewritten_row_group_keeps_its_position_after_an_earlier_one_is_vacuumed() {
        let (old, new) = (create_row_groups(&[1, 2, 3]), create_row_groups(&[2, 4, 5]));
        let positions = diff_row_groups(&old, &new)
            .map(|row_groups| Vec::from_iter(row_groups.iter().map(|(position, _)| *position)));
        assert_eq!(positions, [[0, 20], [20, 30]]);
    }

    /// Each row group has 10 rows and one column, whose metadata is in the given part.
    fn serialize_table(statistics_bytes: usize, parts: impl Iterator<Item = u32>) -> Vec<u8> {
        let mut bytes = vec![0; statistics_bytes];
        for part in parts {
            let digits = [part | 0x80, part >> 7 | 0x80, part >> 14].map(|digit| digit as u8);
            bytes.extend([101, 0, 10, 102, 0, 1, 100, 0]);
            bytes.extend(digits);
            bytes.extend([0xff, 0xff, 103, 0, 0, 0]);
        }
        bytes
    }

    #[test]
    fn common_prefix_is_skipped_without_losing_a_changed_row_group() {
        // With 17 bytes for each, row group 11,565 spans the end of the third chunk.
        for changed_part in [0, 11_564, 11_565, 11_566, 19_999] {
            let old = serialize_table(5, 0..20_000);
            let replace = |part| if part == changed_part { 50_000 } else { part };
            let new = serialize_table(9, (0..20_001).map(replace));
            let [old, new] = parse_after_common_prefix([&old, &new]);
            let skipped_count = 20_000 - old.len();
            assert!(skipped_count + 2 * COMPARISON_CHUNK_BYTES / 17 >= changed_part as usize);
            let [removed, added] = diff_row_groups(&old, &new);
            assert_eq!(removed[0].0, added[0].0);
            let parts = [removed, added].map(|row_groups| {
                Vec::from_iter(row_groups.iter().map(|(_, group)| group.columns[0].part))
            });
            assert_eq!(parts, [vec![u64::from(changed_part)], vec![50_000, 20_000]]);
        }
    }
}
