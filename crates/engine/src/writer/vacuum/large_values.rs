//! Predicts a vacuum that would run out of memory, which invalidates the database
//! (journal/bugs/failing-vacuum-causes-failovers.md).
//!
//! A merge of row groups holds up to 2,048 values of each column at once. DuckDB has one vacuum setting
//! for all tables, so one such merge suspends every vacuum. Statistics decide where they prove that a
//! merge fits or does not. Otherwise the lengths of its rows are read. The gateway's `VacuumBackoff`
//! handles the merges that are not foreseen.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use pagelayer_engine_protocol::types::{
    EngineResult, PROTECTED_SCHEMA, quote_identifier, quote_string,
};

use super::merges::{Merge, VECTOR_ROWS, list_merges, unite_live_rows};
use crate::catalog::query_number;
use crate::duckdb::{Connection, Instance};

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

/// A column that may hold text or BLOB values, at any depth.
struct StringColumn {
    /// Quoted.
    name: String,
    type_name: String,
}

impl StringColumn {
    fn format_length(&self) -> String {
        let name = &self.name;
        let length = match &*self.type_name {
            "VARCHAR" | "JSON" => format!("system.main.strlen({name})"),
            "BLOB" => format!("system.main.octet_length({name})"),
            // Without the text key, a short type such as ENUM('JSON') would yield a BIGINT.
            _ => format!(
                "system.main.octet_length(system.main.create_sort_key({name}, 'ASC NULLS LAST', '', 'ASC NULLS LAST'))"
            ),
        };
        format!("coalesce({length}, 0)")
    }
}

pub struct LargeValues {
    max_vector_bytes: u64,
    /// Whether a table may have large values that no examination has seen.
    is_scan_due: bool,
    /// By qualified name.
    tables: BTreeMap<String, Examination>,
    /// The time spent on reading lengths since the last [`Self::take_read_duration`].
    read_duration: Duration,
}

impl LargeValues {
    pub fn new(memory_limit_bytes: u64) -> Self {
        Self {
            max_vector_bytes: memory_limit_bytes / 4 * 3,
            is_scan_due: true,
            tables: BTreeMap::new(),
            read_duration: Duration::ZERO,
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

    pub fn take_read_duration(&mut self) -> Duration {
        std::mem::take(&mut self.read_duration)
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
        &mut self,
        connection: &Connection,
        table: &str,
        row_count: u64,
    ) -> EngineResult<ValueSize> {
        let columns = list_string_columns(connection, table)?;
        let max_row_bytes = query_max_row_bytes(connection, table, &columns)?;
        if max_row_bytes.saturating_mul(VECTOR_ROWS) <= self.max_vector_bytes {
            return Ok(ValueSize::Small);
        }
        let count_sql = format!("SELECT system.main.count(*) FROM {table}");
        let live_count = query_number(connection, &count_sql)?.min(row_count);
        let mut merges = list_merges(connection, table, row_count, live_count)?;
        merges.retain(|merge| merge.string_bytes > self.max_vector_bytes);
        // The deleted rows may hold the largest values.
        let is_too_large = |merge: &Merge| merge.mean_vector_bytes > self.max_vector_bytes;
        if live_count == row_count && merges.iter().any(is_too_large) {
            return Ok(ValueSize::Unmergeable);
        }
        for live_rows in unite_live_rows(&merges) {
            let started_at = Instant::now();
            let result = self.has_large_vector(connection, table, &columns, live_rows);
            self.read_duration += started_at.elapsed();
            // The merge reads the same vectors, with their deleted values, and its failure is fatal.
            if result.unwrap_or(true) {
                return Ok(ValueSize::Unmergeable);
            }
        }
        Ok(ValueSize::Large)
    }

    /// Returns whether the adjacent live rows of one vector exceed the limit anywhere in `live_rows`.
    fn has_large_vector(
        &self,
        connection: &Connection,
        table: &str,
        columns: &[StringColumn],
        live_rows: RangeInclusive<u64>,
    ) -> EngineResult<bool> {
        let query_row_id = |index: u64| {
            let sql = format!("SELECT rowid FROM {table} LIMIT 1 OFFSET {index}");
            query_number(connection, &sql)
        };
        let first_row_id = query_row_id(*live_rows.start())?;
        let last_row_id = query_row_id(*live_rows.end())?;
        let length = Vec::from_iter(columns.iter().map(StringColumn::format_length)).join(" + ");
        // DuckDB streams both windows on one thread, which holds one vector, if the offset is below
        // `VECTOR_ROWS`. So the first row of a vector is left to the limit's margin.
        let sql = format!(
            "SELECT 1 FROM (
                SELECT total_bytes - lag(total_bytes, {}, 0) OVER () AS vector_bytes FROM (
                    SELECT system.main.sum({length}) OVER (ROWS UNBOUNDED PRECEDING) AS total_bytes
                    FROM {table} WHERE rowid BETWEEN {first_row_id} AND {last_row_id}))
            WHERE vector_bytes > {} LIMIT 1",
            VECTOR_ROWS - 1,
            self.max_vector_bytes
        );
        connection.has_rows(&sql, &[])
    }
}

fn list_string_columns(connection: &Connection, table: &str) -> EngineResult<Vec<StringColumn>> {
    let sql = format!(
        "SELECT name, type FROM system.main.pragma_table_info({})",
        quote_string(table)
    );
    let rows = connection.query_strings(&sql, &[])?;
    // A column of this name hides the row id, and the queries would scan the table.
    if (rows.iter()).any(|[name, _]| name.eq_ignore_ascii_case("rowid")) {
        return Ok(Vec::new());
    }
    let columns = rows.into_iter().filter_map(|[name, type_name]| {
        let has_strings = (["VARCHAR", "BLOB", "JSON"].iter()).any(|text| type_name.contains(text));
        let name = quote_identifier(&name);
        has_strings.then_some(StringColumn { name, type_name })
    });
    Ok(columns.collect())
}

/// The sum of the longest value of each text or BLOB column or field.
fn query_max_row_bytes(
    connection: &Connection,
    table: &str,
    columns: &[StringColumn],
) -> EngineResult<u64> {
    if columns.is_empty() {
        return Ok(0);
    }
    let expressions = columns.iter().map(|StringColumn { name, .. }| {
        format!("system.main.stats(system.main.any_value({name}))::VARCHAR")
    });
    let select_list = Vec::from_iter(expressions).join(", ");
    let sql = format!("SELECT {select_list} FROM {table} WHERE rowid < 0");
    let rows = connection.query_text(&sql, &[])?;
    // A value or a field name with this text can only raise the sum.
    let lengths = (rows.iter().flatten().flatten())
        .flat_map(|statistics| statistics.split("'max_string_length': ").skip(1))
        .filter_map(|text| text.split([',', '}']).next()?.parse::<u64>().ok());
    Ok(lengths.fold(0, u64::saturating_add))
}
