//! Bounds the memory of clients' variables, which DuckDB's limit does not count. They would otherwise
//! hold the engine at its memory ceiling, where other sessions' statements fail (I22).

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pagelayer_engine_protocol::types::*;

use crate::catalog::query_number;
use crate::duckdb::Connection;
use crate::interrupt::CallState;
use crate::memory::memory_ceiling::{Activity, run_activity};
use crate::sql::{TokenCursor, unquote};

/// Each connection's variables may take this much, whatever the others have.
const GUARANTEED_BYTES: u64 = 256 << 10;
/// All connections share this size, plus a quarter of the memory limit.
const MIN_SHARED_BYTES: u64 = 512 << 20;
/// DuckDB stores each element of a nested value as an object of about this size.
const ELEMENT_BYTES: u64 = 96;
const PREVIOUS_VALUE_NAME: &str = "__pagelayer_previous_value";

static TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);

/// A connection's share of the budget.
#[derive(Default)]
pub struct VariableCharge {
    /// What its variables take. The part above [`GUARANTEED_BYTES`] is charged.
    size_bytes: AtomicU64,
    has_previous_copy: AtomicBool,
}

impl Drop for VariableCharge {
    fn drop(&mut self) {
        self.set_size(0);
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
        let (name, is_reset) = (unquote(name), cursor.is_at(0, &["reset"]));
        let previous_value_bytes = measure_variable(connection, &name)?;
        let has_previous_value = previous_value_bytes > 0;
        if has_previous_value {
            self.has_previous_copy.store(true, Relaxed);
            copy_variable(connection, &name, PREVIOUS_VALUE_NAME)?;
        }
        let max_bytes = MIN_SHARED_BYTES + memory_limit_bytes / 4;
        let check_budget = || {
            let previous_bytes = self.size_bytes.load(Relaxed);
            let total_bytes = match measure_variable(connection, &name)? {
                // The name of a variable whose value is an untyped NULL takes memory too.
                0 if !(has_previous_value && is_reset) => self.update(connection)?,
                bytes => self.set_size(previous_bytes.saturating_sub(previous_value_bytes) + bytes),
            };
            if total_bytes <= max_bytes
                || self.size_bytes.load(Relaxed) <= previous_bytes.max(GUARANTEED_BYTES)
            {
                return Ok(());
            }
            match has_previous_value {
                true => copy_variable(connection, PREVIOUS_VALUE_NAME, &name),
                false => reset_variable(connection, &name),
            }?;
            self.set_size(previous_bytes);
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
            result.and(self.remove_previous_copy(connection))
        })
    }

    /// Call it before each statement, because an aborted transaction keeps the copy.
    pub fn remove_previous_copy(&self, connection: &Connection) -> EngineResult<()> {
        if self.has_previous_copy.load(Relaxed) {
            match reset_variable(connection, PREVIOUS_VALUE_NAME) {
                Ok(()) => self.has_previous_copy.store(false, Relaxed),
                Err(error) if error.is_fatal() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Measures all variables of `connection`, and returns the charge of all connections.
    pub fn update(&self, connection: &Connection) -> EngineResult<u64> {
        let rows = format!(
            "system.main.duckdb_variables() WHERE NOT system.main.starts_with(name, '{PROTECTED_SCHEMA}')"
        );
        Ok(self.set_size(measure_rows(connection, &rows)?))
    }

    /// Returns the charge of all connections.
    fn set_size(&self, size_bytes: u64) -> u64 {
        TOTAL_BYTES.fetch_add(size_bytes.saturating_sub(GUARANTEED_BYTES), Relaxed);
        let previous_bytes =
            (self.size_bytes.swap(size_bytes, Relaxed)).saturating_sub(GUARANTEED_BYTES);
        TOTAL_BYTES.fetch_sub(previous_bytes, Relaxed) - previous_bytes
    }
}

/// 0 if the variable is missing, or an untyped NULL. `duckdb_variables()` would format every variable.
fn measure_variable(connection: &Connection, name: &str) -> EngineResult<u64> {
    let name = quote_string(name);
    let value = format!("system.main.getvariable({name})");
    let rows = format!(
        "(SELECT {name} AS name, {value}::VARCHAR AS value, system.main.typeof({value}) AS type)
        WHERE type <> system.main.typeof(NULL)"
    );
    measure_rows(connection, &rows)
}

/// `rows` has the columns of `duckdb_variables()`.
fn measure_rows(connection: &Connection, rows: &str) -> EngineResult<u64> {
    let sql = format!(
        "SELECT coalesce(system.main.sum({ELEMENT_BYTES} + system.main.strlen(name) + coalesce(system.main.strlen(value), 0)
            + CASE WHEN system.main.regexp_matches(type, '[\\[(]') THEN {ELEMENT_BYTES} * coalesce(
                system.main.strlen(value) - system.main.strlen(system.main.replace(value, ',', '')), 0
            ) ELSE 0 END), 0)
        FROM {rows}"
    );
    run_exempt(|| query_number(connection, &sql))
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
