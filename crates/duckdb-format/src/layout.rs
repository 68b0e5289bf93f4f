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
use crate::incremental::{ChangedBlocks, Dependencies, Run, TrackedSource, are_runs_unchanged};
use crate::reader::Reader;
use crate::row_groups::{RowGroup, RowGroupReader, skip_deletions};
use crate::runs::{RUN_LENGTH, RunList, measure_unshared, share_run};
use crate::segments::read_column_data;
use crate::statistics::Bounds;

/// Some columns of a table in one snapshot.
#[derive(Clone, Debug)]
pub struct TableLayout {
    pub table: Arc<Table>,
    /// In scan order.
    pub row_groups: RunList<RowGroupLayout>,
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
    row_groups: RunList<RowGroupLayout>,
    digest: Fingerprint,
    /// For each run of `row_groups`: for each of its row groups, a pointer for each stored column.
    column_pointers: Vec<Arc<[Pointer]>>,
    column_count: usize,
    dependencies: Dependencies,
    deletions: Vec<Arc<Run<Option<Pointer>, Fingerprint>>>,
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
            && are_runs_unchanged(&old.deletions, source, changed)
        {
            return Ok(old.clone());
        }
        let (old, column_count) = (
            previous.map(|(old, _)| old),
            table.list_stored_columns().count(),
        );
        let tracked_source = TrackedSource::new(source);
        let mut reader = RowGroupReader::open(&tracked_source, table)?;
        let (mut column_pointers, mut deletion_keys) = (Vec::new(), Vec::<Vec<_>>::new());
        let (mut first_row_ids, mut pointers) = (Vec::new(), Vec::new());
        let (mut next_row_id, mut total_row_count) = (0, 0);
        loop {
            let mut keys = Vec::new();
            while keys.len() < RUN_LENGTH
                && let Some(row_group) = reader.read_next()?
            {
                let (start, row_count) = (row_group.first_row_id, row_group.row_count);
                ensure!(
                    (next_row_id..=table.next_row_id).contains(&start)
                        && row_count <= table.next_row_id - start,
                    "a row group has {row_count} rows from rowid {start}, outside {next_row_id}..{}",
                    table.next_row_id
                );
                next_row_id = start + row_count;
                total_row_count += row_count;
                first_row_ids.push(start);
                keys.push((row_group.deletions, row_count));
                pointers.extend_from_slice(&row_group.columns);
            }
            if keys.is_empty() {
                break;
            }
            let old_runs = old.map_or(&[][..], |old| &old.column_pointers);
            column_pointers.push(share_run(&pointers, deletion_keys.len(), old_runs));
            deletion_keys.push(keys);
            pointers.clear();
        }
        ensure!(
            total_row_count == table.row_count,
            "the row groups have {total_row_count} rows, expected {}",
            table.row_count
        );
        let previous = previous.map(|(old, changed)| (&old.deletions[..], changed));
        let deletions = Run::compute_runs(source, deletion_keys, previous, hash_deletions)?;
        let create_run = |(index, (run, first_row_ids)): (usize, (&Arc<Run<_, _>>, &[u64]))| {
            let row_groups = Vec::from_iter((0..run.keys.len()).map(|index| RowGroupLayout {
                first_row_id: first_row_ids[index],
                row_count: run.keys[index].1,
                fingerprint: run.values[index],
            }));
            share_run(
                &row_groups,
                index,
                old.map_or(&[], |old| old.row_groups.get_runs()),
            )
        };
        let runs = deletions.iter().zip(first_row_ids.chunks(RUN_LENGTH));
        let row_groups = RunList::from_runs(runs.enumerate().map(create_run));
        Ok(Arc::new(Self {
            table: table.clone(),
            digest: Fingerprint::combine(row_groups.iter().map(|row_group| row_group.fingerprint)),
            row_groups,
            column_pointers,
            column_count,
            dependencies: tracked_source.into_dependencies(),
            deletions,
        }))
    }

    /// Returns `None` if `index` is out of range.
    pub fn get_row_group(&self, index: usize) -> Option<RowGroup> {
        let layout = self.row_groups.get(index)?;
        let (run_index, index) = (index / RUN_LENGTH, index % RUN_LENGTH);
        let pointers = &self.column_pointers[run_index][index * self.column_count..];
        Some(RowGroup {
            first_row_id: layout.first_row_id,
            row_count: layout.row_count,
            columns: pointers[..self.column_count].to_vec(),
            deletions: self.deletions[run_index].keys[index].0,
        })
    }

    /// Omits what it shares with `other`.
    pub fn get_memory_bytes(&self, other: Option<&Self>) -> usize {
        let row_groups = other.map_or(&[][..], |other| other.row_groups.get_runs());
        let column_pointers = other.map_or(&[][..], |other| &other.column_pointers);
        let deletions = other.map_or(&[][..], |other| &other.deletions);
        size_of::<Self>()
            + size_of_val(&self.table.columns[..])
            + self.dependencies.get_memory_bytes()
            + measure_unshared(self.row_groups.get_runs(), row_groups, size_of_val)
            + measure_unshared(&self.column_pointers, column_pointers, size_of_val)
            + measure_unshared(&self.deletions, deletions, Run::get_memory_bytes)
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
    pub chunks: RunList<ColumnChunk>,
    /// One for each run of `chunks`.
    run_bounds: Vec<Option<Bounds>>,
    definition_digest: Fingerprint,
    list: Weak<RowGroupList>,
    runs: Vec<Arc<Run<Pointer, ColumnChunk>>>,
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
            && are_runs_unchanged(&old.runs, source, changed)
        {
            return Ok(old.clone());
        }
        let list_keys = |(pointers, row_groups): (&Arc<[Pointer]>, &Arc<[RowGroupLayout]>)| {
            let pointers = pointers[column_index..].iter().step_by(list.column_count);
            Vec::from_iter(
                pointers
                    .zip(row_groups.iter())
                    .map(|(pointer, row_group)| (*pointer, row_group.row_count)),
            )
        };
        let runs = Run::compute_runs(
            source,
            (list.column_pointers.iter().zip(list.row_groups.get_runs())).map(list_keys),
            previous.map(|(old, changed)| (&old.runs[..], changed)),
            |source, pointer, row_count| read_chunk(source, definition, pointer, row_count),
        )?;
        let chunks = RunList::from_runs(runs.iter().map(|run| run.values.clone()));
        let fingerprints = chunks.iter().map(|chunk| chunk.fingerprint);
        let merge_run =
            |run: &Arc<[ColumnChunk]>| merge_bounds(run.iter().map(|chunk| chunk.bounds));
        Ok(Arc::new(Self {
            digest: Fingerprint::combine(fingerprints.chain([definition.digest])),
            run_bounds: chunks.get_runs().iter().map(merge_run).collect(),
            chunks,
            definition_digest: definition.digest,
            list: Arc::downgrade(list),
            runs,
        }))
    }

    /// The bounds of all row groups together.
    pub fn get_bounds(&self) -> Option<Bounds> {
        merge_bounds(self.run_bounds.iter().copied())
    }

    /// The blocks that hold the selected row groups' values, with repetitions.
    pub fn list_blocks(&self, is_selected: impl Fn(usize) -> bool) -> impl Iterator<Item = u32> {
        self.runs
            .iter()
            .enumerate()
            .flat_map(move |(run_index, run)| {
                let is_selected = |index| is_selected(run_index * RUN_LENGTH + index);
                Vec::from_iter(run.dependencies.list_data_blocks(is_selected))
            })
    }

    /// Whether this layout was read from `list` itself.
    pub fn belongs_to(&self, list: &RowGroupList) -> bool {
        // The weak reference keeps the address from being reused.
        std::ptr::eq(self.list.as_ptr(), list)
    }

    /// Omits what it shares with `other`.
    pub fn get_memory_bytes(&self, other: Option<&Self>) -> usize {
        let other_runs = other.map_or(&[][..], |other| &other.runs);
        size_of::<Self>()
            + size_of_val(&self.run_bounds[..])
            + size_of_val(self.chunks.get_runs())
            + measure_unshared(&self.runs, other_runs, Run::get_memory_bytes)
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
