//! Predicts the row groups that the next vacuum merges, from the statistics of their segments.

use std::ops::RangeInclusive;

use pagelayer_engine_protocol::types::{EngineResult, quote_string};

use crate::duckdb::Connection;

pub const VECTOR_ROWS: u64 = 2048;
const ROW_GROUP_ROWS: u64 = 122_880;
const BLOCK_BYTES: u64 = 256 << 10;
/// The most row groups that one merge produces.
const MAX_TARGET_COUNT: u64 = 3;

#[derive(Clone, Copy)]
struct RowGroup {
    /// Includes deleted rows, as `string_bytes` does.
    stored_count: u64,
    /// The live rows, if the deleted ones are spread evenly.
    row_count: u64,
    string_bytes: u64,
}

pub struct Merge {
    /// Indexes into the table's live rows. They cover the merge wherever the deleted rows are.
    pub live_rows: RangeInclusive<u64>,
    /// Includes deleted values.
    pub string_bytes: u64,
    /// The largest vector that it writes, if the rows of each row group have one size.
    pub mean_vector_bytes: u64,
}

/// `stored_count` includes the table's deleted rows, and `live_count` does not.
pub fn list_merges(
    connection: &Connection,
    table: &str,
    stored_count: u64,
    live_count: u64,
) -> EngineResult<Vec<Merge>> {
    // Before storage version 2.0 a segment has no total length.
    let sql = format!(
        "SELECT system.main.max(start + count) FILTER (column_path NOT LIKE '%,%'
                OR column_path = '[' || column_id || ', 0]'),
            system.main.sum(coalesce(stats.total_string_length::BIGINT,
                system.main.len(additional_block_ids) * {BLOCK_BYTES}))::BIGINT
        FROM system.main.pragma_storage_info({}) GROUP BY row_group_id ORDER BY row_group_id",
        quote_string(table)
    );
    let rows = connection.query_strings::<2>(&sql, &[])?;
    let row_groups = rows.iter().map(|row| {
        let [count, string_bytes] = row.each_ref().map(|text| text.parse::<u64>().unwrap_or(0));
        RowGroup {
            stored_count: count,
            row_count: count.saturating_mul(live_count).div_ceil(stored_count),
            string_bytes,
        }
    });
    let row_groups = Vec::from_iter(row_groups.filter(|group| group.row_count > 0));
    Ok(predict_merges(&row_groups, live_count))
}

/// Disjoint ranges that cover the `live_rows` of `merges`, which are in row order.
pub fn unite_live_rows(merges: &[Merge]) -> Vec<RangeInclusive<u64>> {
    let mut ranges = Vec::<RangeInclusive<u64>>::new();
    for Merge { live_rows, .. } in merges {
        match ranges.last_mut() {
            Some(last) if live_rows.start() <= last.end() => {
                *last = *last.start()..=*live_rows.end();
            }
            _ => ranges.push(live_rows.clone()),
        }
    }
    ranges
}

fn predict_merges(mut row_groups: &[RowGroup], live_count: u64) -> Vec<Merge> {
    let count_rows = |groups: &[RowGroup]| groups.iter().map(|group| group.stored_count).sum();
    let deleted_count = u64::saturating_sub(count_rows(row_groups), live_count);
    let (mut merges, mut start_index) = (Vec::new(), 0_u64);
    while !row_groups.is_empty() {
        let merged_count = count_merged_row_groups(row_groups);
        let (groups, remaining_groups) = row_groups.split_at(merged_count.unwrap_or(1));
        let end_index = start_index + count_rows(groups);
        if merged_count.is_some() {
            merges.push(Merge {
                live_rows: start_index.saturating_sub(deleted_count)
                    ..=end_index.min(live_count) - 1,
                string_bytes: groups.iter().map(|group| group.string_bytes).sum(),
                mean_vector_bytes: estimate_largest_vector(groups),
            });
        }
        (row_groups, start_index) = (remaining_groups, end_index);
    }
    merges
}

fn estimate_largest_vector(merged_groups: &[RowGroup]) -> u64 {
    let (mut vector_rows, mut vector_bytes, mut max_bytes) = (0, 0, 0);
    for group in merged_groups {
        let mut remaining_count = group.row_count;
        while remaining_count > 0 {
            let count = remaining_count.min(VECTOR_ROWS - vector_rows);
            remaining_count -= count;
            vector_rows += count;
            vector_bytes += group.string_bytes.saturating_mul(count) / group.stored_count;
            max_bytes = max_bytes.max(vector_bytes);
            if vector_rows == VECTOR_ROWS {
                (vector_rows, vector_bytes) = (0, 0);
            }
        }
    }
    max_bytes
}

/// The rule of DuckDB's `RowGroupCollection::ScheduleVacuumTasks`, for a merge from the first row group on.
fn count_merged_row_groups(row_groups: &[RowGroup]) -> Option<usize> {
    (1..=MAX_TARGET_COUNT).find_map(|target_count| {
        let (mut group_count, mut row_count) = (0, 0);
        for group in row_groups {
            if row_count + group.row_count > target_count * ROW_GROUP_ROWS {
                break;
            }
            (group_count, row_count) = (group_count + 1, row_count + group.row_count);
        }
        let min_row_count = (row_groups[0].row_count * 2).min(ROW_GROUP_ROWS) * target_count;
        let is_deferred =
            group_count == row_groups.len() && (VECTOR_ROWS..min_row_count).contains(&row_count);
        (!is_deferred && target_count < group_count as u64).then_some(group_count)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `sizes` holds row counts, and bytes for each row.
    fn predict(sizes: &[(u64, u64)], deleted_count: u64) -> Vec<Merge> {
        let row_groups = Vec::from_iter(sizes.iter().map(|&(row_count, row_bytes)| RowGroup {
            stored_count: row_count,
            row_count,
            string_bytes: row_count * row_bytes,
        }));
        let stored_count: u64 = sizes.iter().map(|(row_count, _)| row_count).sum();
        predict_merges(&row_groups, stored_count - deleted_count)
    }

    #[test]
    fn estimate_counts_one_vector_of_the_merged_row_groups() {
        let cases: [(&[(u64, u64)], u64); 7] = [
            (&[(100, 1000)], 0),
            (&[(100, 1000), (10, 1)], 100_010),
            (&[(3000, 1000), (3000, 1)], 2_048_000),
            (&[(3000, 1000), (10, 1)], 0),
            (&[(ROW_GROUP_ROWS, 1000), (10, 1), (10, 1)], 20),
            (&[(81_920, 1), (81_920, 1000), (81_920, 1)], 2_048_000),
            (&[(ROW_GROUP_ROWS, 1000), (ROW_GROUP_ROWS, 1000)], 0),
        ];
        for (sizes, expected_bytes) in cases {
            let merges = predict(sizes, 0);
            let max_bytes = merges.iter().map(|merge| merge.mean_vector_bytes).max();
            assert_eq!(max_bytes.unwrap_or(0), expected_bytes, "{sizes:?}");
        }
    }

    #[test]
    fn live_rows_cover_the_merge_wherever_the_deleted_rows_are() {
        let sizes = [(ROW_GROUP_ROWS, 1), (10, 1), (10, 1)];
        assert_eq!(predict(&sizes, 0)[0].live_rows, 122_880..=122_899);
        assert_eq!(predict(&sizes, 5)[0].live_rows, 122_875..=122_894);
    }

    #[test]
    fn united_ranges_hold_each_live_row_once() {
        let merges = predict(&[(50_000, 1); 120], 1_000_000);
        assert_eq!(merges.len(), 60);
        assert_eq!(unite_live_rows(&merges), [0..=4_999_999]);
        let sizes = [(10, 1), (10, 1), (ROW_GROUP_ROWS, 1), (10, 1), (10, 1)];
        let ranges = unite_live_rows(&predict(&sizes, 5));
        assert_eq!(ranges, [0..=19, 122_895..=122_914]);
    }
}
