//! Which blocks hold each column of each row group. No I/O.

use pagelayer_client::duckdb_metadata::{
    MAX_CHAIN_PART_COUNT, MetadataBlocks, Pointer, find_row_groups, find_tables, list_column_blocks,
};

/// About 30 MiB of memory, for about 300 GB of data. Later chunks are not mapped.
const MAX_CHUNK_COUNT: usize = 1 << 20;

/// One column of one row group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chunk {
    pub table: u32,
    pub row_group: u32,
    pub column: u32,
}

struct Table {
    first_chunk_index: u32,
    column_count: u32,
    row_group_count: u32,
}

#[derive(Default)]
pub struct ColumnMap {
    tables: Vec<Table>,
    /// For each chunk, in order, the index in `block_ids` of its first block.
    chunk_offsets: Vec<u32>,
    block_ids: Vec<u32>,
    /// (block id, chunk index), sorted.
    chunks_by_block: Vec<(u32, u32)>,
}

impl ColumnMap {
    /// A chunk whose metadata is not in `blocks` gets no blocks.
    pub fn build(blocks: &MetadataBlocks, catalog: Pointer) -> Self {
        let mut map = Self::default();
        let (catalog, _) = blocks.read_chain(catalog, None, MAX_CHAIN_PART_COUNT);
        let pointers: Vec<_> = find_tables(&catalog).collect();
        for (index, pointer) in pointers.iter().enumerate() {
            // Tables are written one after another, in the order of the catalog.
            let end = pointers.get(index + 1).copied();
            let (table, _) = blocks.read_chain(*pointer, end, MAX_CHAIN_PART_COUNT);
            let row_groups = find_row_groups(&table).map(|row_group| {
                let columns = 0..row_group.columns.len();
                columns
                    .map(|column| list_column_blocks(blocks, &row_group, column))
                    .collect()
            });
            map.add_table(row_groups);
        }
        map.chunks_by_block.sort_unstable();
        map
    }

    /// Takes the block ids of each column of each row group.
    fn add_table(&mut self, row_groups: impl Iterator<Item = Vec<Vec<u32>>>) {
        let mut table = Table {
            first_chunk_index: self.chunk_offsets.len() as u32,
            column_count: 0,
            row_group_count: 0,
        };
        for columns in row_groups {
            let is_consistent =
                table.row_group_count == 0 || columns.len() == table.column_count as usize;
            if !is_consistent || self.chunk_offsets.len() >= MAX_CHUNK_COUNT {
                break;
            }
            table.column_count = columns.len() as u32;
            table.row_group_count += 1;
            for block_ids in columns {
                let chunk_index = self.chunk_offsets.len() as u32;
                self.chunk_offsets.push(self.block_ids.len() as u32);
                self.chunks_by_block
                    .extend(block_ids.iter().map(|id| (*id, chunk_index)));
                self.block_ids.extend(block_ids);
            }
        }
        if table.row_group_count > 0 {
            self.tables.push(table);
        }
    }

    #[cfg(test)]
    pub fn from_row_groups(row_groups: impl Iterator<Item = Vec<Vec<u32>>>) -> Self {
        let mut map = Self::default();
        map.add_table(row_groups);
        map.chunks_by_block.sort_unstable();
        map
    }

    pub fn get_block_count(&self) -> usize {
        self.block_ids.len()
    }

    /// Returns the chunks that have a segment in the block, ascending.
    pub fn find_chunks(&self, block_id: u32) -> impl Iterator<Item = Chunk> {
        let start = self
            .chunks_by_block
            .partition_point(|(id, _)| *id < block_id);
        let entries = self.chunks_by_block[start..].iter();
        entries
            .take_while(move |(id, _)| *id == block_id)
            .map(|(_, chunk_index)| {
                let table_index = self
                    .tables
                    .partition_point(|table| table.first_chunk_index <= *chunk_index)
                    - 1;
                let table = &self.tables[table_index];
                let index_in_table = chunk_index - table.first_chunk_index;
                Chunk {
                    table: table_index as u32,
                    row_group: index_in_table / table.column_count,
                    column: index_in_table % table.column_count,
                }
            })
    }

    /// Returns the chunk's blocks in row order; none past the table's last row group.
    pub fn get_blocks(&self, chunk: Chunk) -> &[u32] {
        let table = &self.tables[chunk.table as usize];
        if chunk.row_group >= table.row_group_count {
            return &[];
        }
        let index = (table.first_chunk_index + chunk.row_group * table.column_count + chunk.column)
            as usize;
        let end = self
            .chunk_offsets
            .get(index + 1)
            .map_or(self.block_ids.len(), |end| *end as usize);
        &self.block_ids[self.chunk_offsets[index] as usize..end]
    }
}
