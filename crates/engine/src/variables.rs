//! Bounds the memory of clients' variables, which DuckDB's limit does not count. They would otherwise
//! hold the engine at its memory ceiling, where other sessions' statements fail (I22).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagelayer_engine_protocol::types::*;

use crate::catalog::query_number;
use crate::duckdb::Connection;
use crate::interrupt::CallState;
use crate::memory_ceiling::{Activity, run_activity};
use crate::sql::{TokenCursor, unquote};

/// Each connection's variables may take this much, whatever the others have.
const GUARANTEED_BYTES: u64 = 256 << 10;
/// All connections share this size, plus a quarter of the memory limit.
const MIN_SHARED_BYTES: u64 = 512 << 20;
/// DuckDB stores each element of a nested value as an object of about this size.
const ELEMENT_BYTES: u64 = 96;
const PREVIOUS_VALUE_NAME: &str = "__pagelayer_previous_value";

static TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);

/// What one connection's variables take above [`GUARANTEED_BYTES`].
#[derive(Default)]
pub struct VariableCharge(AtomicU64);

impl Drop for VariableCharge {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_sub(*self.0.get_mut(), Relaxed);
    }
}

impl VariableCharge {
    /// Runs `work`, which executes the session statement `sql`. Undoes a SET VARIABLE that exceeds the budget.
    pub fn run_statement(
        &self,
        connection: &Connection,
        calls: &CallState,
        sql: &str,
        memory_limit_bytes: u64,
        work: impl FnOnce() -> EngineResult<()>,
    ) -> EngineResult<()> {
        let cursor = TokenCursor::new(connection, sql)?;
        let Some(name) = (cursor.get(2)).filter(|_| cursor.is_at(1, &["variable"])) else {
            return work();
        };
        let name = unquote(name);
        let sql = "SELECT 1 FROM system.main.duckdb_variables()
            WHERE system.main.lower(name) = system.main.lower($1)";
        let has_previous_value = run_exempt(|| connection.has_rows(sql, &[&name]))?;
        if has_previous_value {
            copy_variable(connection, &name, PREVIOUS_VALUE_NAME)?;
        }
        let max_bytes = MIN_SHARED_BYTES + memory_limit_bytes / 4;
        let check_budget = || {
            let previous_bytes = self.0.load(Relaxed);
            let total_bytes = self.update(connection)?;
            if total_bytes <= max_bytes || self.0.load(Relaxed) <= previous_bytes {
                return Ok(());
            }
            match has_previous_value {
                true => copy_variable(connection, PREVIOUS_VALUE_NAME, &name),
                false => reset_variable(connection, &name),
            }?;
            self.update(connection)?;
            Err(EngineError::new(
                EngineErrorKind::ResourceExhausted,
                format!(
                    "with the variable {name}, the sessions' variables would take {total_bytes} bytes, and their limit is {max_bytes} bytes: store large values in a temporary table, or use RESET VARIABLE"
                ),
            ))
        };
        let result = work();
        calls.run_uninterrupted(|| {
            let result = result.and_then(|()| check_budget());
            match has_previous_value {
                // This fails in an aborted transaction. The next such statement replaces the copy.
                true => result.and(reset_variable(connection, PREVIOUS_VALUE_NAME)),
                false => result,
            }
        })
    }

    /// Measures the variables of `connection`, and returns the charge of all connections.
    pub fn update(&self, connection: &Connection) -> EngineResult<u64> {
        let sql = format!(
            "SELECT coalesce(system.main.sum({ELEMENT_BYTES} + system.main.strlen(name) + coalesce(system.main.strlen(value), 0)
                + CASE WHEN system.main.regexp_matches(type, '[\\[(]') THEN {ELEMENT_BYTES} * coalesce(
                    system.main.strlen(value) - system.main.strlen(system.main.replace(value, ',', '')), 0
                ) ELSE 0 END), 0)
            FROM system.main.duckdb_variables() WHERE NOT system.main.starts_with(name, '{PROTECTED_SCHEMA}')"
        );
        let size_bytes = run_exempt(|| query_number(connection, &sql))?;
        let charged_bytes = size_bytes.saturating_sub(GUARANTEED_BYTES);
        TOTAL_BYTES.fetch_add(charged_bytes, Relaxed);
        let previous_bytes = self.0.swap(charged_bytes, Relaxed);
        Ok(TOTAL_BYTES.fetch_sub(previous_bytes, Relaxed) - previous_bytes)
    }
}

fn run_exempt<T>(work: impl FnOnce() -> T) -> T {
    run_activity(Activity::Exempt, work)
}

fn copy_variable(connection: &Connection, source: &str, target: &str) -> EngineResult<()> {
    let (source, target) = (quote_string(source), quote_identifier(target));
    let sql = format!("SET VARIABLE {target} = system.main.getvariable({source})");
    run_exempt(|| connection.run(&sql)).map(drop)
}

fn reset_variable(connection: &Connection, name: &str) -> EngineResult<()> {
    (connection.run(&format!("RESET VARIABLE {}", quote_identifier(name)))).map(drop)
}
