//! Stores serialized values in the parts of new metadata blocks.
//!
//! Invariants:
//! - The free list names every block that the writer has allocated, its own included. DuckDB refuses
//!   a pointer into any other.
//! - The catalog and the free list start and end a chain, as their readers expect.

use std::collections::{BTreeMap, BTreeSet};

use super::Serializer;
use crate::blocks::{PART_COUNT, Pointer, WORD_BYTES, get_part_bytes};
use crate::checksum::write_checksum;
use crate::error::{Result, unsupported};
use crate::header::Header;

/// A block's id and its bytes.
pub type NewBlock = (u32, Vec<u8>);

/// The content of a file's free list.
#[derive(Debug, Default)]
pub struct BlockUsage {
    pub free_block_ids: BTreeSet<u64>,
    /// The number of segments in each data block that has several.
    pub reference_counts: BTreeMap<u64, u32>,
    /// For each metadata block, a bit for each part that is free.
    pub free_part_masks: BTreeMap<u64, u64>,
}

impl BlockUsage {
    fn serialize(&self) -> Vec<u8> {
        let mut output = Serializer::default();
        output.write_word(self.free_block_ids.len() as u64);
        for block_id in &self.free_block_ids {
            output.write_word(*block_id);
        }
        output.write_word(self.reference_counts.len() as u64);
        for (block_id, count) in &self.reference_counts {
            (output.write_word(*block_id)).write_bytes(&count.to_le_bytes());
        }
        output.write_word(self.free_part_masks.len() as u64);
        for (block_id, mask) in &self.free_part_masks {
            output.write_word(*block_id).write_word(*mask);
        }
        output.bytes
    }
}

pub struct ChainWriter {
    header: Header,
    usage: BlockUsage,
    part_bytes: usize,
    /// In the order of their allocation.
    blocks: Vec<NewBlock>,
    /// The index, among all parts of `blocks`, of the first part that is unused.
    next_part_index: usize,
    /// The end of the chain, in the last used part. `None` between chains.
    position: Option<Pointer>,
}

impl ChainWriter {
    /// Takes its blocks from `usage.free_block_ids`, and then from the end of the file.
    pub fn new(header: Header, usage: BlockUsage) -> Self {
        Self {
            part_bytes: get_part_bytes(header.block_bytes as usize),
            header,
            usage,
            blocks: Vec::new(),
            next_part_index: 0,
            position: None,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.next_part_index * self.part_bytes
    }

    fn allocate_block(&mut self) -> Result<()> {
        let block_id = self.usage.free_block_ids.pop_first().unwrap_or_else(|| {
            self.header.block_count += 1;
            self.header.block_count - 1
        });
        self.usage.free_part_masks.insert(block_id, 0);
        let block_id = u32::try_from(block_id)
            .map_err(|_| unsupported!("the block id {block_id} is out of range"))?;
        (self.blocks).push((block_id, vec![0; self.header.block_bytes as usize]));
        Ok(())
    }

    fn get_last_part(&mut self) -> &mut [u8] {
        let index = self.next_part_index - 1;
        let start = WORD_BYTES + index % PART_COUNT * self.part_bytes;
        &mut self.blocks[index / PART_COUNT].1[start..start + self.part_bytes]
    }

    /// Sets the link of the last used part.
    fn write_link(&mut self, next: Option<Pointer>) {
        let link = Pointer::encode_part(next).to_le_bytes();
        self.get_last_part()[..WORD_BYTES].copy_from_slice(&link);
    }

    fn start_part(&mut self) -> Result<Pointer> {
        if self.next_part_index == self.blocks.len() * PART_COUNT {
            self.allocate_block()?;
        }
        let start = Pointer {
            block_id: self.blocks[self.next_part_index / PART_COUNT].0,
            part_index: (self.next_part_index % PART_COUNT) as u8,
            offset: WORD_BYTES as u16,
        };
        if self.position.is_some() {
            self.write_link(Some(start));
        }
        self.next_part_index += 1;
        self.write_link(None);
        Ok(start)
    }

    /// Appends `value`, which must not be empty, to the chain. Returns its start, and then the start
    /// of each further part that it occupies.
    pub fn write_value(&mut self, mut value: &[u8]) -> Result<Vec<Pointer>> {
        let mut pointers = Vec::with_capacity(1);
        while !value.is_empty() {
            let start = match self.position {
                Some(position) if usize::from(position.offset) < self.part_bytes => position,
                _ => self.start_part()?,
            };
            let free_space = &mut self.get_last_part()[start.offset.into()..];
            let (head, tail) = value.split_at(value.len().min(free_space.len()));
            free_space[..head.len()].copy_from_slice(head);
            (self.position, value) = (Some(start.advance(head.len())), tail);
            pointers.push(start);
        }
        Ok(pointers)
    }

    /// A header can only point at the start of a part.
    fn write_chain(&mut self, value: &[u8]) -> Result<Pointer> {
        self.position = None;
        Ok(self.write_value(value)?[0])
    }

    /// Writes `catalog` and the free list. Returns the file's new header, and the new blocks.
    pub fn finish(mut self, catalog: &[u8]) -> Result<(Header, Vec<NewBlock>)> {
        self.header.catalog = Some(self.write_chain(catalog)?);
        // Each block that the free list needs changes the list.
        let used_part_count = loop {
            let list_bytes = self.usage.serialize().len();
            let part_count =
                self.next_part_index + list_bytes.div_ceil(self.part_bytes - WORD_BYTES);
            if part_count <= self.blocks.len() * PART_COUNT {
                break part_count;
            }
            self.allocate_block()?;
        };
        for index in used_part_count..self.blocks.len() * PART_COUNT {
            let block_id = self.blocks[index / PART_COUNT].0.into();
            *self.usage.free_part_masks.entry(block_id).or_default() |= 1 << (index % PART_COUNT);
        }
        self.header.free_list = Some(self.write_chain(&self.usage.serialize())?);
        for (_, block) in &mut self.blocks {
            write_checksum(block);
        }
        Ok((self.header, self.blocks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reader::Reader;
    use crate::{FreeList, MetadataBlocks, has_valid_checksum};

    fn create_writer(usage: BlockUsage) -> ChainWriter {
        let header = Header {
            catalog: None,
            free_list: None,
            block_count: 5000,
            block_bytes: 16_384,
            storage_version: "2.0",
            has_version_marker: true,
        };
        ChainWriter::new(header, usage)
    }

    fn finish_file(writer: ChainWriter) -> (Header, MetadataBlocks) {
        let (header, blocks) = writer.finish(b"catalog").unwrap();
        assert!(blocks.iter().all(|(_, block)| has_valid_checksum(block)));
        let blocks = (blocks.into_iter()).map(|(id, block)| (id.into(), block.into()));
        (header, MetadataBlocks(blocks.collect()))
    }

    #[test]
    fn values_of_every_length_are_read_back_from_any_position() {
        let mut writer = create_writer(BlockUsage::default());
        let values = Vec::from_iter((1..600).map(|length| vec![length as u8; length]));
        let starts = Vec::from_iter(
            values
                .iter()
                .map(|value| writer.write_value(value).unwrap()[0]),
        );
        let (_, blocks) = finish_file(writer);
        let mut sequential = Reader::new(&blocks, starts[0]);
        for (value, start) in values.iter().zip(starts) {
            // Looking ahead makes the buffer span two parts.
            sequential.accept_field(0x0100).unwrap();
            for start in [start, sequential.get_pointer()] {
                let skip_value = |reader: &mut Reader| reader.skip_bytes(value.len() as u64);
                let mut copy = Vec::new();
                (Reader::new(&blocks, start).copy_bytes(&mut copy, skip_value)).unwrap();
                assert_eq!(copy, *value);
            }
            sequential.skip_bytes(value.len() as u64).unwrap();
        }
    }

    #[test]
    fn free_list_names_the_blocks_that_hold_it() {
        for free_count in (0..2).chain(1840..1940).chain([4999]) {
            let writer = create_writer(BlockUsage {
                free_block_ids: (0..free_count).collect(),
                reference_counts: [(4999, 3)].into(),
                ..BlockUsage::default()
            });
            let (header, blocks) = finish_file(writer);
            let list = FreeList::read(&blocks, &header).unwrap();
            let block_ids = BTreeSet::from_iter(blocks.0.keys().copied());
            assert_eq!(BTreeSet::from_iter(list.metadata_block_ids), block_ids);
            let expected = (0..free_count).filter(|id| !block_ids.contains(id));
            assert_eq!(list.free_block_ids, Vec::from_iter(expected));
            assert!(block_ids.iter().all(|id| *id < header.block_count));
        }
    }
}
