//! A table's list of row groups, and their deletions.

use crate::blocks::{BlockSource, Pointer};
use crate::catalog::Table;
use crate::error::{Result, ensure, unsupported};
use crate::header::VECTOR_SIZE;
use crate::reader::Reader;
use crate::schema;
use crate::statistics::{Bounds, read_table_statistics};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowGroup {
    /// From storage version 2.0 on, a vacuum can leave a gap before it.
    pub first_row_id: u64,
    /// Includes deleted rows.
    pub row_count: u64,
    /// One for each of [`Table::list_stored_columns`].
    pub columns: Vec<Pointer>,
    pub deletions: Option<Pointer>,
}

/// What precedes a table's row groups.
#[derive(Debug)]
pub struct TableSummary {
    pub row_group_count: u64,
    /// One for each of [`Table::list_stored_columns`]. DuckDB skips tables by them too.
    pub column_bounds: Vec<Option<Bounds>>,
    /// For the same columns, whether each may have a NULL, and whether it may have another value.
    pub null_flags: Vec<[bool; 2]>,
}

impl TableSummary {
    pub fn read(source: &dyn BlockSource, table: &Table) -> Result<Self> {
        let reader = RowGroupReader::open(source, table)?;
        Ok(Self {
            row_group_count: reader.remaining_count,
            column_bounds: reader.column_bounds,
            null_flags: reader.null_flags,
        })
    }
}

pub struct RowGroupReader<'a> {
    column_bounds: Vec<Option<Bounds>>,
    null_flags: Vec<[bool; 2]>,
    reader: Reader<'a>,
    column_count: u64,
    remaining_count: u64,
    current: RowGroup,
}

impl<'a> RowGroupReader<'a> {
    pub fn open(source: &'a dyn BlockSource, table: &Table) -> Result<Self> {
        let mut reader = Reader::new(source, table.pointer);
        let types = Vec::from_iter(
            table
                .list_stored_columns()
                .map(|column| &column.column_type),
        );
        let (null_flags, column_bounds) = read_table_statistics(&mut reader, &types)?
            .into_iter()
            .unzip();
        Ok(Self {
            column_bounds,
            null_flags,
            remaining_count: reader.read_word()?,
            reader,
            column_count: types.len() as u64,
            current: RowGroup::default(),
        })
    }

    /// Returns the next row group in scan order, without allocating.
    pub fn read_next(&mut self) -> Result<Option<&RowGroup>> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        let (reader, row_group) = (&mut self.reader, &mut self.current);
        row_group.first_row_id = reader.expect_field(100)?.read_unsigned()?;
        row_group.row_count = reader.expect_field(101)?.read_unsigned()?;
        let column_count = reader.expect_field(102)?.read_unsigned()?;
        ensure!(
            column_count == self.column_count,
            "a row group has {column_count} columns, expected {}",
            self.column_count
        );
        row_group.columns.clear();
        for _ in 0..column_count {
            row_group.columns.push(reader.read_pointer()?);
        }
        row_group.deletions = None;
        for _ in 0..reader.expect_field(103)?.read_unsigned()? {
            // The later pointers repeat the links of the first one's chain.
            row_group.deletions.get_or_insert(reader.read_pointer()?);
        }
        reader.skip_fields(schema::ROW_GROUP_PARTS)?;
        reader.end_object()?;
        Ok(Some(row_group))
    }

    /// Advances both readers past the row groups that they serialize identically, and parses each
    /// only once. Stops before an error, which the next read then returns.
    pub fn skip_common_prefix(&mut self, other: &mut Self) {
        while self.remaining_count.min(other.remaining_count) > 0 {
            let saved = (
                self.reader.clone(),
                self.remaining_count,
                other.reader.clone(),
            );
            let is_equal = self.read_next().is_ok() && {
                let byte_count = self.reader.get_offset() - saved.0.get_offset();
                saved.0.clone().compare_bytes(&mut other.reader, byte_count) == Ok(true)
            };
            if !is_equal {
                (self.reader, self.remaining_count, other.reader) = saved;
                return;
            }
            other.remaining_count -= 1;
        }
    }

    /// Iterates up to the end or the first error, for callers that can use a part of the list.
    pub fn iterate_until_error(mut self) -> impl Iterator<Item = RowGroup> {
        std::iter::from_fn(move || self.read_next().ok()?.cloned()).fuse()
    }
}

/// Skips what DuckDB's `RowVersionManager` writes: a mask of the deleted rows for some vectors.
pub(crate) fn skip_deletions(reader: &mut Reader) -> Result<()> {
    const ALL_DELETED: u8 = 0;
    const SOME_DELETED: u8 = 1;
    const NONE_DELETED: u8 = 2;
    for _ in 0..reader.read_word()? {
        let _vector_index = reader.read_word()?;
        match reader.read_array()? {
            [NONE_DELETED] => {}
            [kind @ (ALL_DELETED | SOME_DELETED)] => {
                let _first_row = reader.read_word()?;
                if kind == SOME_DELETED {
                    skip_mask(reader)?;
                }
            }
            [kind] => return Err(unsupported!("the deletion type {kind} is unknown")),
        }
    }
    Ok(())
}

/// A mask is a bitmap, or a list of the 16-bit indexes of its ones or zeros.
fn skip_mask(reader: &mut Reader) -> Result<()> {
    let byte_count = match reader.read_array()? {
        [0] => VECTOR_SIZE / 8,
        [1 | 2] => 2 * u64::from(u32::from_le_bytes(reader.read_array()?)),
        [format] => return Err(unsupported!("the mask format {format} is unknown")),
    };
    reader.skip_bytes(byte_count)
}
