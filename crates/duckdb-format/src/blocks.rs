//! Metadata blocks, and the chains of parts in them.
//!
//! A metadata block holds a checksum and 64 parts. A part starts with a pointer to the next.

use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;

use crate::error::{FormatError, Result, ensure, unsupported};

pub(crate) const PART_COUNT: usize = 64;
pub(crate) const WORD_BYTES: usize = 8;

/// The size of each part of a metadata block, with its link.
pub(crate) fn get_part_bytes(block_bytes: usize) -> usize {
    block_bytes.saturating_sub(WORD_BYTES) / PART_COUNT / WORD_BYTES * WORD_BYTES
}

pub trait BlockSource {
    /// Returns the whole block, with DuckDB's checksum.
    fn read_block(&self, block_id: u64) -> Result<Bytes>;

    /// Returns one part of a metadata block, with its link.
    fn read_part(&self, block_id: u32, part_index: u8) -> Result<Bytes> {
        let mut block = self.read_block(block_id.into())?;
        let part_bytes = get_part_bytes(block.len());
        let start = WORD_BYTES + usize::from(part_index) * part_bytes;
        block.truncate(start + part_bytes);
        block.advance(start.min(block.len()));
        Ok(block)
    }
}

pub trait ChecksumSource: BlockSource {
    /// Returns a collision-resistant checksum of the block's content.
    fn get_block_checksum(&self, block_id: u64) -> Result<[u8; 16]>;
}

/// A position in the metadata. 32 bits of block id address 1 PiB with the default block size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pointer {
    pub block_id: u32,
    pub part_index: u8,
    pub offset: u16,
}

impl Pointer {
    /// The top byte of `part` is its index in the block. All ones mean no part.
    #[inline]
    pub(crate) fn decode(part: u64, offset: u64) -> Result<Option<Self>> {
        let part_index = (part >> 56) as u8;
        match (u32::try_from(part << 8 >> 8), u16::try_from(offset)) {
            (Ok(block_id), Ok(offset)) if usize::from(part_index) < PART_COUNT => Ok(Some(Self {
                block_id,
                part_index,
                offset,
            })),
            _ if part == u64::MAX => Ok(None),
            _ => Err(unsupported!(
                "the metadata pointer {part:#x} with offset {offset} is out of range"
            )),
        }
    }

    /// The inverse of [`Self::decode`], without the offset.
    pub(crate) fn encode_part(pointer: Option<Self>) -> u64 {
        pointer.map_or(u64::MAX, |pointer| {
            u64::from(pointer.block_id) | u64::from(pointer.part_index) << 56
        })
    }

    /// `byte_count` must not lead beyond the part's end.
    pub(crate) fn advance(self, byte_count: usize) -> Self {
        let offset = self.offset + byte_count as u16;
        Self { offset, ..self }
    }
}

/// Follows the links between parts.
#[derive(Clone)]
pub(crate) struct Chain {
    next: Option<Pointer>,
    part_count: u64,
    /// For Brent's cycle detection: the part whose number was the last power of two.
    marked_part: Option<Pointer>,
}

impl Chain {
    pub fn new(start: Pointer) -> Self {
        Self {
            next: Some(start),
            part_count: 0,
            marked_part: None,
        }
    }

    /// Returns the next part's content and its start. After an error, the same part is tried again.
    pub fn read_part(&mut self, source: &dyn BlockSource) -> Result<(Bytes, Pointer)> {
        let pointer =
            (self.next).ok_or_else(|| unsupported!("a metadata chain ends inside a value"))?;
        ensure!(
            self.marked_part != self.next,
            "the metadata chain has a cycle at {pointer:?}"
        );
        let mut part = source.read_part(pointer.block_id, pointer.part_index)?;
        let offset = usize::from(pointer.offset).max(WORD_BYTES);
        ensure!(
            offset <= part.len(),
            "{pointer:?} is outside its part of {} bytes",
            part.len()
        );
        self.next = Pointer::decode(part.get_u64_le(), 0)?;
        self.part_count += 1;
        if self.part_count.is_power_of_two() {
            self.marked_part = Some(pointer);
        }
        part.advance(offset - WORD_BYTES);
        let offset = offset as u16;
        Ok((part, Pointer { offset, ..pointer }))
    }
}

/// Blocks in memory, by id, for callers that cannot wait inside the parser.
#[derive(Default)]
pub struct MetadataBlocks(pub FxHashMap<u64, Bytes>);

impl BlockSource for MetadataBlocks {
    fn read_block(&self, block_id: u64) -> Result<Bytes> {
        (self.0.get(&block_id).cloned()).ok_or(FormatError::MissingBlock(block_id))
    }
}

impl MetadataBlocks {
    /// Repeats `parse`, and loads each block that it lacks. Returns `None` if either fails.
    pub async fn load_and_parse<T, F: Future<Output = Option<Bytes>>>(
        &mut self,
        load_block: impl Fn(u64) -> F,
        mut parse: impl FnMut(&Self) -> Result<T>,
    ) -> Option<T> {
        loop {
            let block_id = match parse(self) {
                Err(FormatError::MissingBlock(block_id)) => block_id,
                result => return result.ok(),
            };
            self.0.insert(block_id, load_block(block_id).await?);
        }
    }

    /// Loads the blocks of the catalog or the free list. Other chains continue into unrelated parts.
    pub async fn load_chain<F: Future<Output = Option<Bytes>>>(
        &mut self,
        start: Option<Pointer>,
        load_block: impl Fn(u64) -> F,
    ) -> Option<()> {
        let Some(mut chain) = start.map(Chain::new) else {
            return Some(());
        };
        let read_to_end = |blocks: &Self| {
            while chain.next.is_some() {
                chain.read_part(blocks)?;
            }
            Ok(())
        };
        self.load_and_parse(load_block, read_to_end).await
    }
}
