//! Lowers a table's partition count in short steps (journal/rolling-partitions.md).
//!
//! A step moves the first rows of one partition to the end of the one before it, so it changes
//! neither the table's rows nor their order, and never rewrites the larger partition.

use pagelayer_engine_protocol::types::*;

use super::layout::{drop_empty_partitions, get_column_list};
use super::registry::{PartitionedTable, find_table};
use super::sizes::TableSizes;
use crate::catalog::query_number;
use crate::duckdb::Connection;

/// A merged partition holds at most this many times the rows of an even share. Above the partition
/// limit, some adjacent pair is then always small enough.
const MAX_SHARE_FACTOR: u64 = 4;

/// Runs one step in the caller's transaction. Returns `None` if the table needs no merge, and
/// otherwise the number of rows moved, at most `row_count`.
pub fn compact_partitions(
    connection: &Connection,
    name: &TableName,
    max_partition_count: u64,
    row_count: u64,
) -> EngineResult<Option<u64>> {
    let Some(table) = find_table(connection, name)?
        .filter(|table| table.numbers.len() as u64 > max_partition_count)
    else {
        return Ok(None);
    };
    let Some([target_number, source_number]) =
        choose_pair(connection, &table, max_partition_count)?
    else {
        return Ok(None);
    };
    let [target, source] =
        [target_number, source_number].map(|number| table.get_partition_sql(number));
    let first_row_id = query_number(connection, &format!("SELECT rowid FROM {source} LIMIT 1"))?;
    let rows = format!("FROM {source} WHERE rowid < {}", first_row_id + row_count);
    let columns = get_column_list(connection, &table)?;
    let inserted_count = connection.run(&format!(
        "INSERT INTO {target} ({columns}) SELECT {columns} {rows}"
    ))?;
    let deleted_count = connection.run(&format!("DELETE {rows}"))?;
    if inserted_count != deleted_count {
        return Err(EngineError::invalid(format!(
            "merging {source} inserted {inserted_count} rows and deleted {deleted_count}"
        )));
    }
    drop_empty_partitions(connection, &table, [source_number])?;
    Ok(Some(inserted_count))
}

/// The oldest adjacent pair with the smallest source, so that most rows are moved only once. A step
/// does not change the choice. The newest partition is in no pair.
fn choose_pair(
    connection: &Connection,
    table: &PartitionedTable,
    max_partition_count: u64,
) -> EngineResult<Option<[u64; 2]>> {
    let sizes = TableSizes::read(connection)?;
    let get_size = |number: u64| sizes.get_row_count(table, number);
    let old_numbers = &table.numbers[..table.numbers.len() - 1];
    let total_size: u64 = old_numbers.iter().copied().map(get_size).sum();
    let max_size = (total_size * MAX_SHARE_FACTOR).div_ceil(max_partition_count);
    let mut pairs = Vec::from_iter(old_numbers.array_windows::<2>().copied());
    pairs.retain(|&[target, _]| get_size(target) <= max_size);
    pairs.sort_by_key(|&[_, source]| (get_size(source) / table.max_row_count).checked_ilog2());
    for [target, source] in pairs {
        // The catalog's count still includes the rows that earlier steps have moved.
        let sql = format!("SELECT count(*) FROM {}", table.get_partition_sql(source));
        if get_size(target) + query_number(connection, &sql)? <= max_size {
            return Ok(Some([target, source]));
        }
    }
    Ok(None)
}
