//! Reads DuckDB's metadata blocks. The caller does the I/O.
//!
//! The serialization does not describe itself, and most of it depends on column types and on the
//! storage version. So the few records needed are found by their field numbers, which have been
//! stable since DuckDB 1.0. The result only guides prefetching: an error cannot change a byte.

use bytes::Bytes;
use pagelayer_core::{FileId, Geometry, PageKey};
use rustc_hash::{FxHashMap, FxHashSet};

/// A metadata block holds a checksum and this many parts. A part starts with a pointer to the next.
const PART_COUNT: usize = 64;
const WORD_BYTES: usize = 8;
const NO_PART: u64 = u64::MAX;
/// Bounds a chain of parts that is damaged or has a cycle: 256 MiB with the default block size.
pub const MAX_CHAIN_PART_COUNT: usize = 1 << 16;
/// Enough for the segments of 100 MB of one column in one row group.
const MAX_COLUMN_PART_COUNT: usize = 8;
const END_OF_OBJECT: u16 = 0xffff;

/// A position in the metadata. The top byte of `part` is the index within the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pointer {
    pub part: u64,
    pub offset: usize,
}

impl Pointer {
    fn from_part(part: u64) -> Self {
        Self { part, offset: 0 }
    }

    pub fn block_id(self) -> u64 {
        get_block_id(self.part)
    }
}

fn get_block_id(part: u64) -> u64 {
    part & (u64::MAX >> 8)
}

fn read_word(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub struct Header {
    pub catalog: Pointer,
    pub free_list: Pointer,
}

impl Header {
    /// Parses the one of the two database headers that has the higher iteration.
    pub fn parse(headers: [&[u8]; 2]) -> Option<Self> {
        let header = std::cmp::max_by_key(headers[0], headers[1], |bytes| read_word(bytes, 8));
        Some(Self {
            catalog: Pointer::from_part(read_word(header, 16)?),
            free_list: Pointer::from_part(read_word(header, 24)?),
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum ChainEnd {
    /// The requested end, or the last part if there was none.
    Reached,
    MissingBlock(u64),
    /// The part limit, a bad pointer, or the last part before the requested end.
    Truncated,
}

/// The loaded metadata blocks, by block id.
#[derive(Default)]
pub struct MetadataBlocks(pub FxHashMap<u64, Bytes>);

impl MetadataBlocks {
    /// Concatenates at most `max_part_count` linked parts, from `start` up to `end`.
    pub fn read_chain(
        &self,
        start: Pointer,
        end: Option<Pointer>,
        max_part_count: usize,
    ) -> (Vec<u8>, ChainEnd) {
        let (mut bytes, mut position) = (Vec::new(), start);
        for _ in 0..max_part_count {
            if position.part == NO_PART {
                let is_complete = end.is_none();
                return (
                    bytes,
                    if is_complete {
                        ChainEnd::Reached
                    } else {
                        ChainEnd::Truncated
                    },
                );
            }
            let block_id = get_block_id(position.part);
            let Some(block) = self.0.get(&block_id) else {
                return (bytes, ChainEnd::MissingBlock(block_id));
            };
            let part_bytes =
                block.len().saturating_sub(WORD_BYTES) / PART_COUNT / WORD_BYTES * WORD_BYTES;
            let part_offset = WORD_BYTES + (position.part >> 56) as usize * part_bytes;
            let part = block
                .get(part_offset..part_offset + part_bytes)
                .unwrap_or_default();
            let end_in_part = end.filter(|end| end.part == position.part);
            let range = position.offset.max(WORD_BYTES)
                ..end_in_part.map_or(part_bytes, |end| end.offset.max(WORD_BYTES));
            let (Some(next_part), Some(contents)) = (read_word(part, 0), part.get(range)) else {
                break;
            };
            bytes.extend_from_slice(contents);
            if end_in_part.is_some() {
                return (bytes, ChainEnd::Reached);
            }
            position = Pointer::from_part(next_part);
        }
        (bytes, ChainEnd::Truncated)
    }

    /// Like [`Self::read_chain`], and loads the missing blocks. Fails if `load_page` does.
    pub async fn load_chain<F: Future<Output = Option<Bytes>>>(
        &mut self,
        start: Pointer,
        end: Option<Pointer>,
        load_page: impl Fn(PageKey) -> F,
    ) -> Option<Vec<u8>> {
        loop {
            match self.read_chain(start, end, MAX_CHAIN_PART_COUNT) {
                (_, ChainEnd::MissingBlock(id)) => {
                    self.0.insert(id, load_page(Geometry::block_key(id)).await?);
                }
                (bytes, _) => return Some(bytes),
            }
        }
    }
}

/// Returns the header and the ids of all metadata blocks.
pub async fn load_block_list<F: Future<Output = Option<Bytes>>>(
    load_page: impl Fn(PageKey) -> F,
) -> Option<(Header, Vec<u64>)> {
    let file = FileId::Database;
    let [first, second] = [1, 2].map(|page_number| load_page(PageKey { file, page_number }));
    let (first, second) = futures::join!(first, second);
    let header = Header::parse([&first?, &second?])?;
    let mut blocks = MetadataBlocks::default();
    let free_list = blocks.load_chain(header.free_list, None, load_page).await?;
    Some((header, parse_metadata_block_ids(&free_list)?))
}

/// Returns the ids of all metadata blocks, which follow the free and the shared blocks.
pub fn parse_metadata_block_ids(free_list: &[u8]) -> Option<Vec<u64>> {
    let skip_list = |offset: usize, entry_bytes: usize| {
        let entry_count = u32::try_from(read_word(free_list, offset)?).ok()?;
        Some(offset + WORD_BYTES + entry_count as usize * entry_bytes)
    };
    let offset = skip_list(skip_list(0, 8)?, 12)?;
    let entries = free_list.get(offset + WORD_BYTES..skip_list(offset, 16)?)?;
    entries
        .chunks(16)
        .map(|entry| read_word(entry, 0).map(get_block_id))
        .collect()
}

/// A cursor over fields: each is a 16-bit number and, here, a LEB128 value or an object.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn expect_field(&mut self, number: u16) -> Option<()> {
        self.0 = self.0.strip_prefix(&number.to_le_bytes())?;
        Some(())
    }

    /// Returns the value, and whether it is negative if the field is signed.
    fn read_integer(&mut self) -> Option<(u64, bool)> {
        let last_index = self.0.iter().take(10).position(|byte| byte & 0x80 == 0)?;
        let (digits, remainder) = self.0.split_at(last_index + 1);
        self.0 = remainder;
        let value = digits
            .iter()
            .rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f));
        Some((value, digits[last_index] & 0x40 != 0))
    }

    fn read_field(&mut self, number: u16) -> Option<u64> {
        self.expect_field(number)?;
        Some(self.read_integer()?.0)
    }

    fn read_pointer(&mut self) -> Option<Pointer> {
        // A field with the value 0 is omitted.
        let part = self.read_field(100).unwrap_or(0);
        let offset = self.read_field(101).unwrap_or(0) as usize;
        self.expect_field(END_OF_OBJECT)?;
        Some(Pointer { part, offset })
    }
}

/// Returns each record that starts with field 101 and that `parse` accepts.
fn find_records<'a, T>(
    mut bytes: &'a [u8],
    parse: impl Fn(&mut Fields<'a>) -> Option<T>,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        loop {
            bytes = &bytes[bytes.iter().position(|byte| *byte == 101)?..];
            let mut fields = Fields(bytes);
            if let Some(record) = parse(&mut fields) {
                bytes = fields.0;
                return Some(record);
            }
            bytes = &bytes[1..];
        }
    })
}

/// Returns where each table's statistics and row groups are.
pub fn find_tables(catalog: &[u8]) -> impl Iterator<Item = Pointer> {
    find_named_tables(catalog).map(|(_, pointer)| pointer)
}

/// Like [`find_tables`], with each table's name, which is empty if it was not found.
pub fn find_named_tables(catalog: &[u8]) -> impl Iterator<Item = (&[u8], Pointer)> {
    let records = find_records(catalog, |fields| {
        let offset = catalog.len() - fields.0.len();
        fields.expect_field(101)?;
        let pointer = fields.read_pointer()?;
        let row_count = fields.read_field(102)?;
        (row_count > 0).then_some((offset, pointer))
    });
    records.scan(0, |previous_offset, (offset, pointer)| {
        let definition = &catalog[std::mem::replace(previous_offset, offset)..offset];
        let name = (0..definition.len()).rev().find_map(|start| {
            let mut fields = Fields(&definition[start..]);
            let length = fields.read_field(200)?;
            let (name, remainder) = fields.0.split_at_checked(length.try_into().ok()?)?;
            fields.0 = remainder;
            fields.expect_field(201)?;
            fields.expect_field(100).map(|()| name)
        });
        Some((name.unwrap_or_default(), pointer))
    })
}

pub struct RowGroup {
    pub row_count: u64,
    pub columns: Vec<Pointer>,
}

fn parse_row_group(fields: &mut Fields) -> Option<RowGroup> {
    let row_count = fields.read_field(101)?;
    let column_count = fields.read_field(102).filter(|count| *count > 0)?;
    let columns = (0..column_count).map(|_| fields.read_pointer());
    let columns = columns.collect::<Option<_>>()?;
    fields.expect_field(103)?;
    Some(RowGroup { row_count, columns })
}

pub fn find_row_groups(table: &[u8]) -> impl Iterator<Item = RowGroup> {
    find_records(table, parse_row_group)
}

/// Returns a table's metadata from its first row group on.
pub fn skip_statistics(table: &[u8]) -> &[u8] {
    let mut records = find_records(table, |fields| {
        let bytes = fields.0;
        parse_row_group(fields).map(|_| bytes)
    });
    records.next().unwrap_or_default()
}

pub struct Segment {
    pub row_count: u64,
    /// `None` for a constant segment.
    pub block_id: Option<u64>,
    pub offset: u32,
}

pub fn find_segments(column: &[u8]) -> impl Iterator<Item = Segment> {
    find_records(column, |fields| {
        let row_count = fields.read_field(101)?;
        fields.expect_field(102)?;
        fields.expect_field(100)?;
        let (block_id, is_negative) = fields.read_integer()?;
        let offset = fields.read_field(101).unwrap_or(0) as u32;
        fields.expect_field(END_OF_OBJECT)?;
        fields.expect_field(103)?;
        let block_id = (!is_negative).then_some(block_id);
        Some(Segment {
            row_count,
            block_id,
            offset,
        })
    })
}

/// Returns the blocks of one column of `row_group`, in row order.
pub fn list_column_blocks(
    blocks: &MetadataBlocks,
    row_group: &RowGroup,
    column: usize,
) -> Vec<u32> {
    let segments = list_column_segments(blocks, row_group, column).into_iter();
    let mut seen_ids = FxHashSet::default();
    let block_ids = segments.filter_map(|segment| u32::try_from(segment.block_id?).ok());
    block_ids.filter(|id| seen_ids.insert(*id)).collect()
}

/// Returns the segments of one column of `row_group`: the values, then their validity masks.
pub fn list_column_segments(
    blocks: &MetadataBlocks,
    row_group: &RowGroup,
    column: usize,
) -> Vec<Segment> {
    let end = row_group.columns.get(column + 1).copied();
    let (bytes, chain_end) =
        blocks.read_chain(row_group.columns[column], end, MAX_COLUMN_PART_COUNT);
    // Without a known end, stop after the values and their validity masks. What follows may be the
    // children of a nested type, or the metadata of a row group that no longer exists.
    let mut remaining_rows = match (end, chain_end) {
        (Some(_), ChainEnd::Reached) => u64::MAX,
        _ => row_group.row_count.saturating_mul(2),
    };
    let segments = find_segments(&bytes).take_while(|segment| {
        let is_included = remaining_rows > 0;
        remaining_rows = remaining_rows.saturating_sub(segment.row_count);
        is_included
    });
    segments.collect()
}
