//! Estimates the storage that a transaction's commit and the next checkpoint need.
//!
//! Updated values, index pages and the last inserted rows stay in the engine's memory until then.
//! DuckDB reports memory only for the whole engine, so a transaction is charged with the growth
//! during its statements. With ample space, only a long transaction is measured, and it is charged
//! with all of that memory. The memory also holds temporary tables, which no checkpoint writes.

use std::sync::atomic::Ordering;
use std::time::Duration;

use pagelayer_core::FileId;
use tokio::time::Instant;

use super::operation::Plan;
use crate::engine::{EngineConnection, PARTITION_INFIX, StatementKind, TableName, quote_string};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::error::Result;
use crate::sequencer::runtime::Runtime;
use crate::volume::LARGE_WRITE_BYTES;

/// Below this many usable bytes, every writing statement is measured.
const AMPLE_SPACE_BYTES: u64 = 2 << 30;
/// So it is while the engine's memory for changes exceeds the usable bytes divided by this.
const AMPLE_SPACE_FACTOR: u64 = 8;
/// An upper bound of the storage that one second of a statement adds to its commit.
const MAX_BYTES_PER_SECOND: f64 = (8u64 << 30) as f64;
/// The update of one row makes the checkpoint rewrite a column of its row group.
const REWRITTEN_BYTES_PER_ROW: u64 = 1 << 20;
const CHANGE_MEMORY_SQL: &str = "SELECT memory_usage_bytes, temporary_storage_bytes FROM system.main.duckdb_memory() WHERE tag IN ('TRANSACTION', 'ALLOCATOR', 'ART_INDEX', 'IN_MEMORY_TABLE', 'OVERFLOW_STRINGS')";

#[derive(Default)]
pub struct CommitSize {
    /// The growth of the engine's memory for changes during the measured statements.
    growth_bytes: u64,
    /// The run time of the statements that `growth_bytes` does not cover.
    unmeasured_duration: Duration,
    /// What the engine has written to the database file during the measured statements.
    written_bytes: u64,
    updated_row_count: u64,
}

pub struct StatementStart {
    started_at: Instant,
    written_bytes: u64,
    /// `None` with ample space.
    memory_bytes: Option<u64>,
}

impl StatementStart {
    /// Returns `None` unless `plan` writes to the database.
    pub async fn measure(
        connection: &mut dyn EngineConnection,
        runtime: &Runtime,
        plan: &Plan,
    ) -> Result<Option<Self>> {
        if !plan.footprint.writes_database {
            return Ok(None);
        }
        let mut memory_bytes = None;
        let last_bytes = runtime.change_memory_bytes.load(Ordering::Relaxed);
        if runtime.store.get_space().get_usable_bytes()
            < AMPLE_SPACE_BYTES.max(last_bytes * AMPLE_SPACE_FACTOR)
        {
            memory_bytes = Some(measure_change_memory(connection, runtime).await?);
        }
        Ok(Some(Self {
            started_at: Instant::now(),
            written_bytes: runtime.store.get_space().get_written_bytes(),
            memory_bytes,
        }))
    }
}

impl CommitSize {
    pub async fn record_statement(
        &mut self,
        connection: &mut dyn EngineConnection,
        runtime: &Runtime,
        plan: &Plan,
        start: StatementStart,
        row_count: u64,
    ) -> Result<()> {
        if plan.footprint.updates_in_place {
            self.updated_row_count += row_count;
        }
        if start.memory_bytes.is_none() {
            self.unmeasured_duration += start.started_at.elapsed();
            let max_bytes = (self.unmeasured_duration.as_secs_f64() * MAX_BYTES_PER_SECOND) as u64;
            if max_bytes < runtime.store.get_space().get_usable_bytes() {
                return Ok(());
            }
            self.unmeasured_duration = Duration::ZERO;
        }
        let memory_bytes = measure_change_memory(connection, runtime).await?;
        let growth_bytes = match start.memory_bytes {
            Some(start_bytes) => (self.growth_bytes + memory_bytes).saturating_sub(start_bytes),
            None => memory_bytes,
        };
        if !is_deletion(connection, plan).await? {
            self.written_bytes +=
                runtime.store.get_space().get_written_bytes() - start.written_bytes;
            self.growth_bytes = self.growth_bytes.max(growth_bytes);
        }
        Ok(())
    }

    pub fn record_commit(&self, runtime: &Runtime) {
        (runtime.committed_growth_bytes).fetch_add(self.growth_bytes, Ordering::Relaxed);
    }

    /// Whether the commit is large, and would reach into the reserve. `tables` are those written.
    pub async fn exceeds_space(
        &self,
        connection: &mut dyn EngineConnection,
        runtime: &Runtime,
        tables: &TableSet,
    ) -> Result<bool> {
        let max_rewritten_bytes = (self.updated_row_count).saturating_mul(REWRITTEN_BYTES_PER_ROW);
        let size_bytes = self.growth_bytes + self.written_bytes;
        if size_bytes.saturating_add(max_rewritten_bytes) < LARGE_WRITE_BYTES {
            return Ok(false);
        }
        let store = &runtime.store;
        let file_bytes = store.volume().get_file_sizes()[FileId::Database].unwrap_or(0);
        let mut rewritten_bytes = max_rewritten_bytes.min(file_bytes);
        // This transaction's WAL, and the checkpoint of all changes in memory and in the WAL.
        let mut required_bytes = self.growth_bytes + store.get_load().wal_bytes;
        if self.growth_bytes > 0 {
            // The WAL stands for appends, and for the commits that were not measured.
            let max_bytes = required_bytes + runtime.committed_growth_bytes.load(Ordering::Relaxed);
            required_bytes += measure_change_memory(connection, runtime)
                .await?
                .min(max_bytes);
        }
        let usable_bytes = store.get_space().get_usable_bytes();
        if required_bytes + rewritten_bytes <= usable_bytes {
            return Ok(false);
        }
        if rewritten_bytes > 0 {
            let block_bytes = u64::from(store.volume().get_geometry().block_bytes);
            let block_count = count_updated_blocks(connection, tables).await?;
            rewritten_bytes = rewritten_bytes.min(block_count * block_bytes);
        }
        Ok(size_bytes + rewritten_bytes >= LARGE_WRITE_BYTES
            && required_bytes + rewritten_bytes > usable_bytes)
    }
}

/// The memory and spill space of the engine that may hold changes since the last checkpoint.
pub async fn measure_change_memory(
    connection: &mut dyn EngineConnection,
    runtime: &Runtime,
) -> Result<u64> {
    let rows = connection.query_strings::<2>(CHANGE_MEMORY_SQL).await?;
    let sizes = rows.iter().flatten();
    let size_bytes = sizes.filter_map(|size| size.parse::<u64>().ok()).sum();
    (runtime.change_memory_bytes).store(size_bytes, Ordering::Relaxed);
    Ok(size_bytes)
}

/// Whether the statement has only deleted rows. That frees space, so it is never charged.
async fn is_deletion(connection: &mut dyn EngineConnection, plan: &Plan) -> Result<bool> {
    let tables = plan.footprint.get_written();
    if plan.get_kind() != Some(StatementKind::Modify) || plan.footprint.updates_in_place {
        return Ok(false);
    }
    for table in &tables.names {
        if connection.count_uncommitted_rows(table).await? > 0 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The blocks of `tables` and their partitions that the next checkpoint rewrites for updates.
async fn count_updated_blocks(
    connection: &mut dyn EngineConnection,
    tables: &TableSet,
) -> Result<u64> {
    let sql = "SELECT database_name, schema_name, table_name FROM system.main.duckdb_tables() WHERE NOT temporary";
    let mut block_count = 0;
    for [catalog, schema, name] in connection.query_strings(sql).await? {
        // A partition keeps its name when its table is renamed, so every partition counts.
        let table = TableName::new(&catalog, &schema, &name);
        if !(tables.names.contains(&table) || name.contains(PARTITION_INFIX)) {
            continue;
        }
        let sql = format!(
            "SELECT DISTINCT block_id, system.main.len(additional_block_ids)
                FROM system.main.pragma_storage_info({}) WHERE has_updates AND persistent",
            quote_string(&table.to_sql())
        );
        for [_, additional_count] in connection.query_strings(&sql).await? {
            block_count += 1 + additional_count.parse().unwrap_or(0);
        }
    }
    Ok(block_count)
}
