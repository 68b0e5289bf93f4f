//! Selects the row groups that a scan must read, by the bounds of their columns.

use pagelayer_analysis::{Result, ScanFilter, TimeRange, TimeSet, Unsupported};
use pagelayer_duckdb_format::Bounds;
use pagelayer_engine_protocol::types::TableName;

use crate::slices::SliceTable;
use crate::snapshot::Snapshot;
use crate::statements::convert_error;

/// Rows times columns, for all scans of a query: tens of milliseconds on one core. A longer query
/// gains from the threads of the snapshot's engine.
const MAX_VALUE_COUNT: u64 = 8_000_000;
/// Writing and attaching such a slice takes about 10 ms.
const MAX_ROW_GROUP_COUNT: usize = 1024;
/// All lookups in a table of this size share one slice with its index.
const MAX_SHARED_ROW_GROUP_COUNT: u64 = 256;
/// Scanning a key in this many row groups costs less than attaching the index of a larger table.
const MAX_UNINDEXED_ROW_GROUP_COUNT: usize = 4;

/// The time that a query takes for each value, as a multiple of the usual.
#[derive(Clone, Copy)]
pub enum ScanCost {
    Normal = 1,
    /// The snapshot's engine can evaluate them once for each minute instead.
    TimeZoneFunctions = 16,
}

fn create_size_error(table: &TableName) -> Unsupported {
    Unsupported(format!(
        "the query reads too many rows of table {} for a short scan",
        table.name
    ))
}

pub fn convert_bounds(bounds: Option<Bounds>) -> TimeRange {
    bounds.map_or(TimeRange::ALL, |bounds| {
        TimeRange::new(bounds.min, bounds.max)
    })
}

/// Whether a column with these bounds may have one of `values`.
pub fn may_have_value(bounds: Option<Bounds>, values: &TimeSet) -> bool {
    let (ranges, bounds) = (values.get_ranges(), convert_bounds(bounds));
    let index = ranges.partition_point(|range| range.max < bounds.min);
    (ranges.get(index)).is_some_and(|range| !range.intersect(bounds).is_empty())
}

/// Returns the table's number of row groups, and the bounds of `columns`. It reads no row group, so
/// old partitions cost little.
pub async fn read_summary(
    snapshot: &Snapshot,
    name: &TableName,
    columns: &[&String],
) -> Result<(u64, Vec<Option<Bounds>>)> {
    let catalog = snapshot.get_catalog().await.map_err(convert_error)?;
    let table = (catalog.find_table(&name.schema, &name.name))
        .ok_or_else(|| Unsupported(format!("the catalog has no table {name}")))?;
    let summary = snapshot
        .get_table_summary(table.clone())
        .await
        .map_err(convert_error)?;
    let get_bounds = |column: &&String| {
        let (index, _) = table.find_stored_column(column).map_err(convert_error)?;
        Ok(summary.column_bounds[index])
    };
    Ok((
        summary.row_group_count,
        Result::from_iter(columns.iter().map(get_bounds))?,
    ))
}

/// Returns at most `MAX_ROW_GROUP_COUNT + 1` indexes, and their number of rows.
async fn prune_row_groups(snapshot: &Snapshot, filter: &ScanFilter) -> Result<(Vec<usize>, u64)> {
    let (table, names) = (&filter.table, Vec::from_iter(filter.values.keys()));
    let layout = snapshot
        .get_table_layout(&table.schema, &table.name, &names)
        .await
        .map_err(convert_error)?;
    let conditions = Vec::from_iter(filter.values.values());
    let indexes = layout
        .find_row_groups(|column_index, bounds| may_have_value(bounds, conditions[column_index]));
    let indexes = Vec::from_iter(indexes.take(MAX_ROW_GROUP_COUNT + 1));
    let row_count = indexes
        .iter()
        .map(|index| layout.row_groups[*index].row_count)
        .sum();
    Ok((indexes, row_count))
}

/// Returns the scan's slice, and the number of rows that it will read without an index.
async fn select_for_scan(snapshot: &Snapshot, filter: &ScanFilter) -> Result<(SliceTable, u64)> {
    let mut selection = SliceTable {
        table: filter.table.clone(),
        columns: filter.columns.clone(),
        row_groups: Vec::new(),
        keeps_index: false,
    };
    let (total_count, bounds) = read_summary(
        snapshot,
        &filter.table,
        &Vec::from_iter(filter.values.keys()),
    )
    .await?;
    if !(bounds.into_iter().zip(filter.values.values()))
        .all(|(bounds, values)| may_have_value(bounds, values))
    {
        return Ok((selection, 0));
    }
    let has_index = match &filter.key_column {
        Some(column) => snapshot
            .has_key_index(&filter.table, column)
            .await
            .map_err(convert_error)?,
        None => false,
    };
    if has_index && total_count <= MAX_SHARED_ROW_GROUP_COUNT {
        (selection.row_groups, selection.keeps_index) = ((0..total_count as usize).collect(), true);
        return Ok((selection, 0));
    }
    if filter.values.is_empty() && total_count > MAX_ROW_GROUP_COUNT as u64 {
        return Err(create_size_error(&filter.table));
    }
    let row_count;
    (selection.row_groups, row_count) = prune_row_groups(snapshot, filter).await?;
    if selection.row_groups.len() > MAX_ROW_GROUP_COUNT {
        return Err(create_size_error(&filter.table));
    }
    selection.keeps_index = has_index && selection.row_groups.len() > MAX_UNINDEXED_ROW_GROUP_COUNT;
    let row_count = if selection.keeps_index { 0 } else { row_count };
    Ok((selection, row_count))
}

/// Returns a selection for each of `filters`, and its number of rows. Fails if together they are not short.
pub async fn select_row_groups(
    snapshot: &Snapshot,
    filters: &[ScanFilter],
    cost: ScanCost,
) -> Result<Vec<(SliceTable, u64)>> {
    let (mut selections, mut value_count) = (Vec::with_capacity(filters.len()), 0);
    for filter in filters {
        let (selection, row_count) = select_for_scan(snapshot, filter).await?;
        value_count += row_count * filter.columns.len().max(1) as u64 * cost as u64;
        if value_count > MAX_VALUE_COUNT {
            return Err(create_size_error(&filter.table));
        }
        selections.push((selection, row_count));
    }
    Ok(selections)
}
