//! Fingerprints of a table's row groups and columns (journal/row-group-fingerprints.md).
//!
//! Invariant: two row groups with equal fingerprints, and equal fingerprints of a column, hold the
//! same values of that column in the same order. That is true across snapshots and databases.
//! Fingerprints omit rowids, which a checkpoint can shift, and equal ones can recur in one table.

use std::sync::{Arc, Weak};

use crate::blocks::{ChecksumSource, Pointer};
use crate::catalog::{ColumnDefinition, Table};
use crate::error::{Result, ensure};
use crate::fingerprint::Fingerprint;
use crate::incremental::{ChangedBlocks, Dependencies, Inputs, TrackedSource};
use crate::reader::Reader;
use crate::row_groups::{RowGroup, RowGroupReader, skip_deletions};
use crate::segments::read_column_data;
use crate::statistics::Bounds;

/// The number of adjacent row groups that a search by bounds can skip at once.
const RUN_LENGTH: usize = 256;

/// Some columns of a table in one snapshot.
#[derive(Clone, Debug)]
pub struct TableLayout {
    pub table: Arc<Table>,
    /// In scan order.
    pub row_groups: Arc<[RowGroupLayout]>,
    /// Covers the fingerprints of `row_groups`.
    pub rows_digest: Fingerprint,
    /// In the requested order.
    pub columns: Vec<Arc<ColumnLayout>>,
    pub list: Arc<RowGroupList>,
}

impl TableLayout {
    pub fn new(
        table: Arc<Table>,
        list: &Arc<RowGroupList>,
        columns: Vec<Arc<ColumnLayout>>,
    ) -> Self {
        assert!(
            columns.iter().all(|column| column.belongs_to(list)),
            "columns must be read from list"
        );
        Self {
            table,
            row_groups: list.row_groups.clone(),
            rows_digest: list.digest,
            list: list.clone(),
            columns,
        }
    }

    /// Returns the indexes of the row groups for which `matches(index in columns, bounds)` holds for
    /// every column. If it holds for some bounds, it must for all wider ones and for `None`.
    pub fn find_row_groups(
        &self,
        matches: impl Fn(usize, Option<Bounds>) -> bool + Copy,
    ) -> impl Iterator<Item = usize> {
        let columns = || self.columns.iter().enumerate();
        (0..self.row_groups.len().div_ceil(RUN_LENGTH))
            .filter(move |run| {
                columns().all(|(index, column)| matches(index, column.run_bounds[*run]))
            })
            .flat_map(|run| run * RUN_LENGTH..self.row_groups.len().min((run + 1) * RUN_LENGTH))
            .filter(move |chunk| {
                columns().all(|(index, column)| matches(index, column.chunks[*chunk].bounds))
            })
    }

    /// Identifies what a scan of these columns returns.
    pub fn get_digest(&self) -> Fingerprint {
        let columns = self.columns.iter().map(|column| column.digest);
        Fingerprint::combine(columns.chain([self.rows_digest]))
    }

    /// Identifies what a scan of these columns returns from `row_groups[index]`.
    pub fn get_row_group_fingerprint(&self, index: usize) -> Fingerprint {
        let columns = self
            .columns
            .iter()
            .map(|column| column.chunks[index].fingerprint);
        Fingerprint::combine(columns.chain([self.row_groups[index].fingerprint]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowGroupLayout {
    /// Valid only in this snapshot. There can be a gap before it.
    pub first_row_id: u64,
    /// Includes deleted rows.
    pub row_count: u64,
    /// Covers `row_count` and which rows are deleted.
    pub fingerprint: Fingerprint,
}

/// The row groups of a table, with the pointers from which its columns are read.
#[derive(Debug)]
pub struct RowGroupList {
    table: Arc<Table>,
    row_groups: Arc<[RowGroupLayout]>,
    digest: Fingerprint,
    /// For each stored column, a pointer for each row group.
    column_pointers: Vec<Vec<Pointer>>,
    dependencies: Dependencies,
    deletions: Inputs<Option<Pointer>>,
}

impl RowGroupList {
    /// `previous` is any list of another snapshot, with the blocks in which the snapshots differ.
    /// It only saves work, and is itself the result if the table is unchanged.
    pub fn read(
        source: &dyn ChecksumSource,
        table: &Arc<Table>,
        previous: Option<(&Arc<Self>, &ChangedBlocks)>,
    ) -> Result<Arc<Self>> {
        let get_entry = |table: &Table| {
            (
                table.digest,
                table.pointer,
                table.row_count,
                table.next_row_id,
            )
        };
        if let Some((old, changed)) = previous
            && get_entry(&old.table) == get_entry(table)
            && old.dependencies.is_unchanged(source, changed)
            && old.deletions.dependencies.is_unchanged(source, changed)
        {
            return Ok(old.clone());
        }
        let tracked_source = TrackedSource::new(source);
        let mut reader = RowGroupReader::open(&tracked_source, table)?;
        let mut column_pointers = vec![Vec::new(); table.list_stored_columns().count()];
        let (mut row_id_ranges, mut deletion_keys) = (Vec::new(), Vec::new());
        let (mut next_row_id, mut total_row_count) = (0, 0);
        while let Some(row_group) = reader.read_next()? {
            let (start, row_count) = (row_group.first_row_id, row_group.row_count);
            ensure!(
                (next_row_id..=table.next_row_id).contains(&start)
                    && row_count <= table.next_row_id - start,
                "a row group has {row_count} rows from rowid {start}, outside {next_row_id}..{}",
                table.next_row_id
            );
            next_row_id = start + row_count;
            total_row_count += row_count;
            row_id_ranges.push((start, row_count));
            deletion_keys.push((row_group.deletions, row_count));
            for (pointers, pointer) in column_pointers.iter_mut().zip(&row_group.columns) {
                pointers.push(*pointer);
            }
        }
        ensure!(
            total_row_count == table.row_count,
            "the row groups have {total_row_count} rows, expected {}",
            table.row_count
        );
        column_pointers.iter_mut().for_each(Vec::shrink_to_fit);
        let previous = previous.map(|(old, changed)| {
            (
                &old.deletions,
                |index: usize| old.row_groups[index].fingerprint,
                changed,
            )
        });
        let (deletions, fingerprints) =
            Inputs::compute_values(source, deletion_keys, previous, hash_deletions)?;
        let row_groups = (row_id_ranges.into_iter().zip(&fingerprints)).map(
            |((first_row_id, row_count), &fingerprint)| RowGroupLayout {
                first_row_id,
                row_count,
                fingerprint,
            },
        );
        Ok(Arc::new(Self {
            table: table.clone(),
            row_groups: row_groups.collect(),
            digest: Fingerprint::combine(fingerprints),
            column_pointers,
            dependencies: tracked_source.into_dependencies(),
            deletions,
        }))
    }

    /// Returns `None` if `index` is out of range.
    pub fn get_row_group(&self, index: usize) -> Option<RowGroup> {
        let layout = self.row_groups.get(index)?;
        Some(RowGroup {
            first_row_id: layout.first_row_id,
            row_count: layout.row_count,
            columns: Vec::from_iter(self.column_pointers.iter().map(|pointers| pointers[index])),
            deletions: self.deletions.get_pointer(index),
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        let row_group_bytes =
            size_of::<RowGroupLayout>() + self.column_pointers.len() * size_of::<Pointer>();
        size_of::<Self>()
            + size_of_val(&self.table.columns[..])
            + self.row_groups.len() * row_group_bytes
            + self.dependencies.get_memory_bytes()
            + self.deletions.get_memory_bytes()
    }
}

fn hash_deletions(
    source: &dyn ChecksumSource,
    pointer: Option<Pointer>,
    row_count: u64,
) -> Result<Fingerprint> {
    let Some(pointer) = pointer else {
        return Ok(Fingerprint::compute(&row_count.to_le_bytes()));
    };
    let mut reader = Reader::new(source, pointer);
    reader.record_bytes().extend(row_count.to_le_bytes());
    skip_deletions(&mut reader)?;
    Ok(Fingerprint::compute(reader.record_bytes()))
}

/// One column of one row group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnChunk {
    /// Covers the column's definition, its segments' metadata, and the content of their blocks.
    pub fingerprint: Fingerprint,
    /// `None` if the type has no [`Bounds`], or a segment has no statistics.
    pub bounds: Option<Bounds>,
}

#[derive(Debug)]
pub struct ColumnLayout {
    /// Covers the column's definition and the fingerprints of `chunks`.
    pub digest: Fingerprint,
    /// One for each row group.
    pub chunks: Vec<ColumnChunk>,
    /// One for each `RUN_LENGTH` of `chunks`.
    run_bounds: Vec<Option<Bounds>>,
    definition_digest: Fingerprint,
    list: Weak<RowGroupList>,
    inputs: Inputs,
}

impl ColumnLayout {
    /// `list` must be valid for `source`. `previous` is as for [`RowGroupList::read`].
    pub fn read(
        source: &dyn ChecksumSource,
        list: &Arc<RowGroupList>,
        column_name: &str,
        previous: Option<(&Arc<Self>, &ChangedBlocks)>,
    ) -> Result<Arc<Self>> {
        let (column_index, definition) = list.table.find_stored_column(column_name)?;
        let previous = previous.filter(|(old, _)| old.definition_digest == definition.digest);
        if let Some((old, changed)) = previous
            && old.belongs_to(list)
            && old.inputs.dependencies.is_unchanged(source, changed)
        {
            return Ok(old.clone());
        }
        let row_counts = list.row_groups.iter().map(|row_group| row_group.row_count);
        let (inputs, chunks) = Inputs::compute_values(
            source,
            list.column_pointers[column_index]
                .iter()
                .copied()
                .zip(row_counts)
                .collect(),
            previous.map(|(old, changed)| (&old.inputs, |index: usize| old.chunks[index], changed)),
            |source, pointer, row_count| read_chunk(source, definition, pointer, row_count),
        )?;
        let fingerprints = chunks.iter().map(|chunk| chunk.fingerprint);
        Ok(Arc::new(Self {
            digest: Fingerprint::combine(fingerprints.chain([definition.digest])),
            run_bounds: Vec::from_iter(
                chunks
                    .chunks(RUN_LENGTH)
                    .map(|run| merge_bounds(run.iter().map(|chunk| chunk.bounds))),
            ),
            chunks,
            definition_digest: definition.digest,
            list: Arc::downgrade(list),
            inputs,
        }))
    }

    /// The bounds of all row groups together.
    pub fn get_bounds(&self) -> Option<Bounds> {
        merge_bounds(self.run_bounds.iter().copied())
    }

    /// The blocks that hold the selected row groups' values, with repetitions.
    pub fn list_blocks(&self, is_selected: impl Fn(usize) -> bool) -> impl Iterator<Item = u32> {
        self.inputs.dependencies.list_data_blocks(is_selected)
    }

    /// Whether this layout was read from `list` itself.
    pub fn belongs_to(&self, list: &RowGroupList) -> bool {
        // The weak reference keeps the address from being reused.
        std::ptr::eq(self.list.as_ptr(), list)
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.chunks[..]) + self.inputs.get_memory_bytes()
    }
}

fn merge_bounds(mut parts: impl Iterator<Item = Option<Bounds>>) -> Option<Bounds> {
    parts.try_fold(Bounds::EMPTY, |bounds, part| Some(bounds.merge(part?)))
}

fn read_chunk(
    source: &dyn ChecksumSource,
    definition: &ColumnDefinition,
    pointer: Pointer,
    row_count: u64,
) -> Result<ColumnChunk> {
    let mut reader = Reader::new(source, pointer);
    reader.record_bytes().extend(definition.digest.0);
    let segments = read_column_data(&mut reader, &definition.column_type)?;
    let last_mask = segments.iter().rfind(|segment| segment.stream_index == 1);
    let stored_count = last_mask.map_or(0, |mask| mask.first_row.saturating_add(mask.row_count));
    ensure!(
        stored_count == row_count,
        "column {:?} has {stored_count} rows in a row group of {row_count}",
        definition.name
    );
    let content = reader.record_bytes();
    for segment in &segments {
        for block_id in segment.block_id.iter().chain(&segment.overflow_block_ids) {
            content.extend(source.get_block_checksum((*block_id).into())?);
        }
    }
    Ok(ColumnChunk {
        fingerprint: Fingerprint::compute(content),
        bounds: merge_bounds(segments.iter().map(|segment| segment.bounds)).filter(|_| {
            segments
                .first()
                .is_some_and(|segment| segment.stream_index == 0)
        }),
    })
}
