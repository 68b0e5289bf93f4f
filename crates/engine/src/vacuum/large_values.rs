//! Predicts a vacuum that would run out of memory, which invalidates the database
//! (journal/bugs/failing-vacuum-causes-failovers.md).
//!
//! A merge of row groups holds up to 2,048 values of each column at once. DuckDB has one vacuum setting
//! for all tables, so one such merge suspends every vacuum. The estimate reads only statistics, of
//! text and BLOB columns. The gateway's `VacuumBackoff` handles what it misses.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};

use pagelayer_engine_protocol::types::{
    EngineResult, PROTECTED_SCHEMA, quote_identifier, quote_string,
};

use crate::catalog::query_number;
use crate::duckdb::{Connection, Instance};

const VECTOR_ROWS: u64 = 2048;
const ROW_GROUP_ROWS: u64 = 122_880;
const BLOCK_BYTES: u64 = 256 << 10;
/// The most row groups that one merge produces.
const MAX_TARGET_COUNT: u64 = 3;
/// Writes are paused meanwhile. Later checkpoints examine the remaining tables.
const MAX_SCAN_DURATION: Duration = Duration::from_millis(200);
/// Listing the segments of a larger table would delay each seal.
const MAX_EXAMINED_ROWS: u64 = 1 << 24;
/// For a table whose merge is too large.
const REEXAMINATION_INTERVAL: Duration = Duration::from_secs(60);
/// DuckDB keeps a new string of 4 KiB or more under this tag until a checkpoint.
const OVERFLOW_SQL: &str = "FROM system.main.duckdb_memory()
    WHERE tag = 'OVERFLOW_STRINGS' AND (memory_usage_bytes > 0 OR temporary_storage_bytes > 0)";

#[derive(Clone, Copy, PartialEq)]
enum ValueSize {
    /// No vector can exceed the limit.
    Small,
    Large,
    /// The next vacuum would merge a vector that exceeds the limit.
    Unmergeable,
}

#[derive(Clone, Copy)]
struct Examination {
    row_count: u64,
    value_size: ValueSize,
    examined_at: Instant,
}

impl Examination {
    fn is_current(&self, row_count: u64) -> bool {
        match self.value_size {
            ValueSize::Unmergeable => {
                self.row_count <= row_count && self.examined_at.elapsed() < REEXAMINATION_INTERVAL
            }
            _ => self.row_count == row_count,
        }
    }
}

#[derive(Clone, Copy)]
struct RowGroup {
    row_count: u64,
    string_bytes: u64,
}

pub struct LargeValues {
    max_vector_bytes: u64,
    /// Whether a table may have large values that no examination has seen.
    is_scan_due: bool,
    /// By qualified name.
    tables: BTreeMap<String, Examination>,
}

impl LargeValues {
    pub fn new(memory_limit_bytes: u64) -> Self {
        Self {
            max_vector_bytes: memory_limit_bytes / 4 * 3,
            is_scan_due: true,
            tables: BTreeMap::new(),
        }
    }

    /// Call it before each checkpoint.
    pub fn detect_new_values(&mut self, connection: &Connection) {
        self.is_scan_due |= connection.has_rows(OVERFLOW_SQL, &[]).unwrap_or(true);
    }

    /// Returns whether a vacuum would exceed the memory limit. A failed query leaves the last estimate.
    pub fn has_unmergeable_table(&mut self, instance: &Instance) -> bool {
        let has_large_values =
            (self.tables.values()).any(|table| table.value_size != ValueSize::Small);
        if self.is_scan_due || has_large_values {
            self.is_scan_due = !self.scan_tables(instance).unwrap_or(false);
        }
        (self.tables.values()).any(|table| table.value_size == ValueSize::Unmergeable)
    }

    /// Returns whether it has examined every changed table.
    fn scan_tables(&mut self, instance: &Instance) -> EngineResult<bool> {
        let connection = &instance.connect()?;
        let catalog = connection.get_catalog();
        let sql = format!(
            "SELECT schema_name, table_name, estimated_size FROM system.main.duckdb_tables()
            WHERE database_name = $1 AND schema_name <> $2 AND estimated_size BETWEEN 1 AND {MAX_EXAMINED_ROWS}"
        );
        let rows = connection.query_strings(&sql, &[catalog, PROTECTED_SCHEMA])?;
        let row_counts = BTreeMap::from_iter(rows.iter().map(|[schema, name, row_count]| {
            let path = [catalog, schema, name].map(quote_identifier);
            (path.join("."), row_count.parse().unwrap_or(0))
        }));
        self.tables.retain(|name, _| row_counts.contains_key(name));
        let mut changed_tables = Vec::from_iter(row_counts.into_iter().filter(|(name, count)| {
            !(self.tables.get(name)).is_some_and(|table| table.is_current(*count))
        }));
        // Tables with large values come first, and then the oldest examinations.
        changed_tables.sort_by_cached_key(|(name, _)| match self.tables.get(name) {
            Some(table) => (
                table.value_size == ValueSize::Small,
                Some(table.examined_at),
            ),
            None => (true, None),
        });
        let deadline = Instant::now() + MAX_SCAN_DURATION;
        for (name, row_count) in changed_tables {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            let previous_size = self.tables.get(&name).map(|table| table.value_size);
            let value_size = (self.examine_table(connection, &name, row_count))
                .unwrap_or(previous_size.unwrap_or(ValueSize::Small));
            if value_size == ValueSize::Unmergeable && previous_size != Some(value_size) {
                let _ = writeln!(
                    std::io::stderr(),
                    "pagelayer-engine: vacuums are suspended, because merging the row groups of table {name} needs over {} bytes of memory: raise --engine-memory-limit",
                    self.max_vector_bytes
                );
            }
            let examination = Examination {
                row_count,
                value_size,
                examined_at: Instant::now(),
            };
            self.tables.insert(name, examination);
        }
        Ok(true)
    }

    /// `row_count` includes deleted rows.
    fn examine_table(
        &self,
        connection: &Connection,
        table: &str,
        row_count: u64,
    ) -> EngineResult<ValueSize> {
        let max_row_bytes = query_max_row_bytes(connection, table)?;
        if max_row_bytes.saturating_mul(VECTOR_ROWS) <= self.max_vector_bytes {
            return Ok(ValueSize::Small);
        }
        let row_groups = list_row_groups(connection, table, row_count)?;
        Ok(if estimate_merge(&row_groups) > self.max_vector_bytes {
            ValueSize::Unmergeable
        } else {
            ValueSize::Large
        })
    }
}

/// The sum of the longest value of each text or BLOB column.
fn query_max_row_bytes(connection: &Connection, table: &str) -> EngineResult<u64> {
    let sql = format!(
        "SELECT name, type FROM system.main.pragma_table_info({})",
        quote_string(table)
    );
    let columns = connection.query_strings(&sql, &[])?;
    // A column of this name hides the row id, and the query would scan the table.
    if (columns.iter()).any(|[name, _]| name.eq_ignore_ascii_case("rowid")) {
        return Ok(0);
    }
    let is_string = |type_name: &str| ["VARCHAR", "BLOB", "JSON"].contains(&type_name);
    let lengths = (columns.iter().filter(|[_, type_name]| is_string(type_name))).map(|[name, _]| {
        format!(
            "coalesce((system.main.stats(system.main.any_value({}))).max_string_length::BIGINT, 0)",
            quote_identifier(name)
        )
    });
    let select_list = Vec::from_iter(lengths).join(", ");
    if select_list.is_empty() {
        return Ok(0);
    }
    let sql = format!("SELECT {select_list} FROM {table} WHERE rowid < 0");
    let rows = connection.query_text(&sql, &[])?;
    let lengths = rows.iter().flatten().flatten();
    Ok(lengths.flat_map(|length| length.parse::<u64>()).sum())
}

/// Assumes that the deleted rows are spread evenly.
fn list_row_groups(
    connection: &Connection,
    table: &str,
    stored_count: u64,
) -> EngineResult<Vec<RowGroup>> {
    let count_sql = format!("SELECT system.main.count(*) FROM {table}");
    let live_count = query_number(connection, &count_sql)?.min(stored_count);
    // Before storage version 2.0 a segment has no total length.
    let sql = format!(
        "SELECT system.main.max(start + count) FILTER (column_path NOT LIKE '%,%'),
            system.main.sum(coalesce(stats.total_string_length::BIGINT,
                system.main.len(additional_block_ids) * {BLOCK_BYTES}))::BIGINT
        FROM system.main.pragma_storage_info({}) GROUP BY row_group_id ORDER BY row_group_id",
        quote_string(table)
    );
    let scale = |text: &str| {
        (text.parse::<u64>().unwrap_or(0).saturating_mul(live_count)).div_ceil(stored_count)
    };
    let rows = connection.query_strings(&sql, &[])?;
    let row_groups = rows.iter().map(|[row_count, string_bytes]| RowGroup {
        row_count: scale(row_count),
        string_bytes: scale(string_bytes),
    });
    Ok(row_groups.filter(|group| group.row_count > 0).collect())
}

/// Returns the bytes of the largest vector that the next vacuum writes.
fn estimate_merge(mut row_groups: &[RowGroup]) -> u64 {
    let mut max_bytes = 0;
    while !row_groups.is_empty() {
        let merged = &row_groups[..count_merged_row_groups(row_groups).unwrap_or(0)];
        let (mut vector_rows, mut vector_bytes) = (0, 0);
        for group in merged {
            let mut remaining_count = group.row_count;
            while remaining_count > 0 {
                let count = remaining_count.min(VECTOR_ROWS - vector_rows);
                remaining_count -= count;
                vector_rows += count;
                vector_bytes += group.string_bytes.saturating_mul(count) / group.row_count;
                max_bytes = max_bytes.max(vector_bytes);
                if vector_rows == VECTOR_ROWS {
                    (vector_rows, vector_bytes) = (0, 0);
                }
            }
        }
        row_groups = &row_groups[merged.len().max(1)..];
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

    #[test]
    fn estimate_counts_one_vector_of_the_merged_row_groups() {
        // Row counts and bytes for each row.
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
            let row_groups = Vec::from_iter(sizes.iter().map(|&(row_count, row_bytes)| RowGroup {
                row_count,
                string_bytes: row_count * row_bytes,
            }));
            assert_eq!(estimate_merge(&row_groups), expected_bytes, "{sizes:?}");
        }
    }
}
