//! Writes a slice: the metadata of a database file that has some columns and row groups of a
//! snapshot's tables, and that reads their values from the snapshot's blocks (journal/slices.md).
//!
//! Invariants:
//! - A table of a slice has the values and rowids of its source. Types, statistics, segments and
//!   deletions are copied byte for byte. The source's statistics hold for any subset of its rows.
//! - A slice has no default, generated column or constraint that could name another catalog entry.
//! - Its block ids are valid only in the snapshot that it was written from (I29).

mod indexes;

use rustc_hash::FxHashSet;

use self::indexes::KeyIndex;
use crate::blocks::{BlockSource, Pointer};
use crate::catalog::{ColumnDefinition, TABLE_ENTRY, Table};
use crate::error::{Result, ensure};
use crate::header::Header;
use crate::objects::{DepthLimit, read_type};
use crate::reader::Reader;
use crate::row_groups::{RowGroup, skip_deletions};
use crate::segments::read_column_data;
use crate::statistics::read_column_statistics;
use crate::writer::{BlockUsage, ChainWriter, NewBlock, Serializer};

const SCHEMA_ENTRY: u64 = 2;

/// What a slice has of one table.
pub struct TableSelection<'a> {
    pub table: &'a Table,
    /// Its name in the slice.
    pub name: String,
    /// Stored columns, in any order. The slice has them in the table's order.
    pub column_names: &'a [String],
    /// In scan order.
    pub row_groups: Vec<RowGroup>,
    /// Keeps the index of each selected column that is a key by itself. A scan through it skips the
    /// rows of other row groups.
    pub keeps_index: bool,
}

/// A slice's file is the snapshot's, with other headers and additional blocks.
pub struct Slice {
    pub headers: Vec<u8>,
    pub blocks: Vec<NewBlock>,
    pub block_count: u64,
    /// The snapshot's blocks that hold the selected values, in scan order and without repetitions.
    pub data_block_ids: Vec<u32>,
}

impl Slice {
    /// The schema of every table.
    pub const SCHEMA_NAME: &str = "main";

    /// `headers` are the first 12 KiB of the snapshot that `source` reads and that `tables` are from.
    /// Fails if the new metadata would exceed `max_bytes`.
    pub fn write(
        source: &dyn BlockSource,
        headers: &[u8],
        tables: &[TableSelection],
        max_bytes: usize,
    ) -> Result<Self> {
        let mut writer = SliceWriter {
            source,
            chain: ChainWriter::new(Header::parse(headers)?, BlockUsage::default()),
            catalog: Serializer::default(),
            data_block_ids: Vec::new(),
            max_bytes,
        };
        (writer.catalog.start_field(100)).write_unsigned(1 + tables.len() as u64);
        writer.start_entry(SCHEMA_ENTRY).end_object().end_object();
        for selection in tables {
            writer.write_table(selection)?;
        }
        let (header, blocks) = writer.chain.finish(&writer.catalog.end_object().bytes)?;
        let (mut headers, mut seen_ids) = (headers.to_vec(), FxHashSet::default());
        header.write(&mut headers);
        writer.data_block_ids.retain(|id| seen_ids.insert(*id));
        Ok(Self {
            headers,
            blocks,
            block_count: header.block_count,
            data_block_ids: writer.data_block_ids,
        })
    }
}

/// A stored column, and its index among the stored columns.
type StoredColumn<'a> = (usize, &'a ColumnDefinition);

/// DuckDB refuses a table without columns, so an empty selection gets the first.
fn select_columns<'a>(selection: &TableSelection<'a>) -> Result<Vec<StoredColumn<'a>>> {
    let (table, names) = (selection.table, selection.column_names.iter());
    let mut columns: Vec<_> = Result::from_iter(names.map(|name| table.find_stored_column(name)))?;
    if columns.is_empty() {
        columns.extend(table.list_stored_columns().enumerate().next());
    }
    columns.sort_by_key(|(index, _)| *index);
    columns.dedup_by_key(|(index, _)| *index);
    Ok(columns)
}

struct SliceWriter<'a> {
    source: &'a dyn BlockSource,
    chain: ChainWriter,
    catalog: Serializer,
    data_block_ids: Vec<u32>,
    max_bytes: usize,
}

impl SliceWriter<'_> {
    /// Starts a catalog entry, and writes the fields of its `CreateInfo` that every subclass has.
    fn start_entry(&mut self, catalog_type: u64) -> &mut Serializer {
        const ERROR_ON_CONFLICT: u64 = 0;
        let catalog = &mut self.catalog;
        catalog.start_field(99).write_unsigned(catalog_type);
        catalog.start_field(100).write_boolean(true);
        catalog.start_field(100).write_unsigned(catalog_type);
        // DuckDB replaces the catalog's name by that of the attachment.
        catalog.start_field(101).write_string("slice");
        catalog.start_field(102).write_string(Slice::SCHEMA_NAME);
        catalog.start_field(105).write_unsigned(ERROR_ON_CONFLICT)
    }

    fn check_size(&self) -> Result<()> {
        ensure!(
            self.chain.get_size_bytes() + self.catalog.bytes.len() <= self.max_bytes,
            "the metadata of the slice exceeds {} bytes",
            self.max_bytes
        );
        Ok(())
    }

    /// Copies what `read` consumes at `start` to the chain.
    fn copy_value<T>(
        &mut self,
        start: Pointer,
        read: impl FnOnce(&mut Reader) -> Result<T>,
    ) -> Result<(Vec<Pointer>, T)> {
        let mut bytes = Vec::new();
        let value = Reader::new(self.source, start).copy_bytes(&mut bytes, read)?;
        let pointers = self.chain.write_value(&bytes)?;
        self.check_size().map(|()| (pointers, value))
    }

    fn write_table(&mut self, selection: &TableSelection) -> Result<()> {
        let (table, columns) = (selection.table, select_columns(selection)?);
        let mut content = self.copy_statistics(table, &columns)?;
        content.write_word(selection.row_groups.len() as u64);
        let (mut row_count, mut next_row_id) = (0, 0);
        for row_group in &selection.row_groups {
            ensure!(
                row_group.first_row_id >= next_row_id,
                "the row group at rowid {} is repeated or out of order",
                row_group.first_row_id
            );
            self.copy_row_group(row_group, &columns, &mut content)?;
            row_count += row_group.row_count;
            next_row_id = row_group.first_row_id + row_group.row_count;
        }
        let content_pointer = self.chain.write_value(&content.bytes)?[0];
        let mut indexes = Vec::new();
        if selection.keeps_index {
            indexes = KeyIndex::list(self.source, table)?;
            indexes.retain(|index| {
                columns
                    .iter()
                    .any(|(_, column)| column.name == index.column_name)
            });
        }

        let source = self.source;
        let catalog = self.start_entry(TABLE_ENTRY);
        catalog.start_field(200).write_string(&selection.name);
        (catalog.start_field(201).start_field(100)).write_unsigned(columns.len() as u64);
        for (_, column) in &columns {
            copy_column_definition(source, column, catalog)?;
        }
        indexes::write_constraints(&indexes, catalog.end_object());
        catalog.end_object();
        catalog.start_field(101).write_pointer(content_pointer);
        catalog.start_field(102).write_unsigned(row_count);
        indexes::copy_storage(source, &indexes, catalog)?;
        catalog.start_field(105).write_unsigned(next_row_id);
        catalog.end_object();
        self.check_size()
    }

    /// Returns a `TableStatistics` without the sample of the rows.
    fn copy_statistics(&self, table: &Table, columns: &[StoredColumn]) -> Result<Serializer> {
        let (mut reader, mut output) = (
            Reader::new(self.source, table.pointer),
            Serializer::default(),
        );
        reader.expect_field(100)?.read_unsigned()?;
        output.start_field(100).write_unsigned(columns.len() as u64);
        let mut stored_columns = table.list_stored_columns().enumerate();
        for (selected_index, selected) in columns {
            for (_, skipped) in stored_columns
                .by_ref()
                .take_while(|(index, _)| index < selected_index)
            {
                read_column_statistics(&mut reader, &skipped.column_type)?;
            }
            reader.copy_bytes(&mut output.bytes, |reader| {
                read_column_statistics(reader, &selected.column_type)
            })?;
        }
        output.end_object();
        Ok(output)
    }

    /// Copies the row group's metadata to the chain, and adds the row group to `list`.
    fn copy_row_group(
        &mut self,
        row_group: &RowGroup,
        columns: &[StoredColumn],
        list: &mut Serializer,
    ) -> Result<()> {
        let mut column_pointers = Vec::with_capacity(columns.len());
        for (index, column) in columns {
            let read = |reader: &mut Reader| read_column_data(reader, &column.column_type);
            let (pointers, segments) = self.copy_value(row_group.columns[*index], read)?;
            column_pointers.push(pointers[0]);
            for segment in segments {
                (self.data_block_ids)
                    .extend(segment.block_id.iter().chain(&segment.overflow_block_ids));
            }
        }
        let deletions = match row_group.deletions {
            Some(start) => self.copy_value(start, skip_deletions)?.0,
            None => Vec::new(),
        };
        list.write_row_group(
            row_group.first_row_id,
            row_group.row_count,
            &column_pointers,
            &deletions,
        );
        Ok(())
    }
}

/// Writes a `ColumnDefinition` with only the name and the type.
fn copy_column_definition(
    source: &dyn BlockSource,
    column: &ColumnDefinition,
    catalog: &mut Serializer,
) -> Result<()> {
    const STORED_CATEGORY: u64 = 0;
    const AUTOMATIC_COMPRESSION: u64 = 0;
    catalog.start_field(100).write_string(&column.name);
    let output = &mut catalog.start_field(101).bytes;
    Reader::new(source, column.type_pointer)
        .copy_bytes(output, |reader| read_type(reader, DepthLimit::MAX))?;
    catalog.start_field(103).write_unsigned(STORED_CATEGORY);
    (catalog.start_field(104)).write_unsigned(AUTOMATIC_COMPRESSION);
    catalog.end_object();
    Ok(())
}
