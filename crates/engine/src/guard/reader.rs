//! Judges a query on a read-only database by the names that it reaches, without a plan.
//!
//! The names are a superset of what the query uses, so both answers err on the safe side: a doubt
//! leads to the full analysis, or to a result that is not cached.

use std::collections::BTreeSet;
use std::sync::RwLock;

use pagelayer_analysis::{CLOCK_FUNCTIONS, is_deterministic_function};
use pagelayer_engine_protocol::reader::Determinism;
use pagelayer_engine_protocol::types::*;

use super::builtins::SEQUENCE_FUNCTIONS;
use super::references::{Reference, References, normalize_name};
use super::seed::SEED_FUNCTION;
use super::suspected_faults::phrases::QUALIFIED_CLOCK;
use super::{ApprovedStatement, Guard};
use crate::duckdb::{Connection, Statement};
use crate::sql::TokenCursor;

/// The words that read the clock or a random generator without being followed by a parenthesis.
/// `list_aggregate()` takes the name of an aggregate as a string.
const VOLATILE_WORDS: [&str; 5] = [
    "current_time",
    "localtime",
    "reservoir_quantile",
    "sample",
    "tablesample",
];
/// Those of [`CLOCK_FUNCTIONS`] that need no parenthesis.
pub const CLOCK_WORDS: [&str; 3] = ["current_date", "current_timestamp", "localtimestamp"];

/// The tables whose generated columns may differ between two reads.
pub struct VolatileTables(BTreeSet<String>);

impl Guard {
    /// A copy, so that one session's temporary definitions cannot affect the analysis of another.
    pub fn fork(&self) -> Self {
        Self {
            scanner: self.scanner.clone(),
            unbound_views: Default::default(),
            altered_tables: Default::default(),
            definitions: RwLock::new(self.definitions.read().expect("no holder panics").clone()),
        }
    }

    pub fn list_volatile_tables(&self, connection: &Connection) -> EngineResult<VolatileTables> {
        let sql = "SELECT table_name, sql FROM system.main.duckdb_tables()
            WHERE system.main.contains(sql, ' GENERATED ALWAYS AS')";
        let mut tables = VolatileTables(BTreeSet::new());
        for [name, sql] in connection.query_strings(sql, &[])? {
            let reached = TokenCursor::new(connection, &sql)
                .and_then(|cursor| self.scanner.scan(connection, &cursor))
                .and_then(|references| self.expand(connection, &references));
            if !reached.is_ok_and(|reached| {
                self.get_determinism(&reached, &tables) == Determinism::Deterministic
            }) {
                tables.0.insert(normalize_name(&name));
            }
        }
        Ok(tables)
    }

    /// A superset of the normalized names of the tables that `sql` reads.
    pub fn list_reached_names(
        &self,
        connection: &Connection,
        sql: &str,
    ) -> EngineResult<Vec<String>> {
        let get_name = |reference| match reference {
            Reference::Name(name) => Some(name),
            _ => None,
        };
        let reached = self.expand_text(connection, sql)?;
        Ok(Vec::from_iter(reached.0.into_iter().filter_map(get_name)))
    }

    pub fn get_text_determinism(
        &self,
        connection: &Connection,
        sql: &str,
        volatile_tables: &VolatileTables,
    ) -> EngineResult<Determinism> {
        Ok(self.get_determinism(&self.expand_text(connection, sql)?, volatile_tables))
    }

    /// Whether `sql` may convert a constant to TIMETZ, which takes the zone's present offset.
    pub fn may_use_present_offset(&self, connection: &Connection, sql: &str) -> EngineResult<bool> {
        let reached = self.expand_text(connection, sql)?;
        let has_any_word = |words: &[&str]| words.iter().any(|word| reached.has_word(word));
        Ok(has_any_word(&["timetz", "timetz_byte_comparable"])
            || (has_any_word(&["time", "make_time"]) && has_any_word(&["zone", "timezone"])))
    }

    /// Whether `sql` may reach a call of a clock function that a temporary macro would not shadow.
    pub fn has_qualified_clock(&self, connection: &Connection, sql: &str) -> EngineResult<bool> {
        Ok(self.expand_text(connection, sql)?.has_word(QUALIFIED_CLOCK))
    }

    fn expand_text(&self, connection: &Connection, sql: &str) -> EngineResult<References> {
        let cursor = TokenCursor::new(connection, sql)?;
        self.expand(connection, &self.scanner.scan(connection, &cursor)?)
    }

    /// Approves a SELECT without listing its tables.
    /// `None` if it needs [`Guard::approve`].
    pub fn approve_by_names(
        &self,
        connection: &Connection,
        statement: Statement,
        cursor: &TokenCursor,
        volatile_tables: &VolatileTables,
    ) -> EngineResult<Option<(ApprovedStatement, Determinism)>> {
        let reached = self.expand(connection, &self.scanner.scan(connection, cursor)?)?;
        let only_reads = reached.0.iter().all(|reference| {
            matches!(
                reference,
                Reference::Name(_)
                    | Reference::Keyword(_)
                    | Reference::Schema(_)
                    | Reference::View(..)
                    | Reference::Description
                    | Reference::Subquery
                    | Reference::Call(_)
                    | Reference::ImplicitCall
            )
        });
        if !only_reads
            || (reached.has_word("positional")
                && reached.has_word("join")
                && reached.has_partition())
            || reached.calls_any(SEQUENCE_FUNCTIONS)
            || reached.calls_any(&[SEED_FUNCTION])
        {
            return Ok(None);
        }
        let approved = ApprovedStatement {
            signature: connection.bind(&statement)?,
            statement,
            analysis: StatementAnalysis {
                reads_unknown_tables: true,
                returns_rows: true,
                ..StatementAnalysis::new(StatementKind::Query)
            },
            names_sequence_function: false,
            partition_statement: None,
            view_change: None,
            suspected_faults: self.list_suspected_faults(cursor.sql, &reached, true),
            interval_update: None,
            repeated_key_checks: Vec::new(),
            must_reinsert_rows: false,
            catches_allocation_failures: reached.calls_any(super::SERIALIZING_FUNCTIONS),
            has_planned_types: true,
        };
        Ok(Some((
            approved,
            self.get_determinism(&reached, volatile_tables),
        )))
    }

    fn get_determinism(
        &self,
        reached: &References,
        volatile_tables: &VolatileTables,
    ) -> Determinism {
        let judge_reference = |reference: &Reference| match reference {
            Reference::Name(name) | Reference::Keyword(name) | Reference::Call(name)
                if VOLATILE_WORDS.contains(&&**name) || volatile_tables.0.contains(name) =>
            {
                Determinism::Volatile
            }
            Reference::Name(name) | Reference::Keyword(name) if CLOCK_WORDS.contains(&&**name) => {
                Determinism::ReadsClock
            }
            Reference::Call(name) if CLOCK_FUNCTIONS.iter().any(|(other, _)| other == name) => {
                Determinism::ReadsClock
            }
            // Any other name is a keyword, a type, an alias, or a macro whose body is in `reached`.
            Reference::Call(name)
                if is_deterministic_function(name) || !self.scanner.is_builtin(name) =>
            {
                Determinism::Deterministic
            }
            Reference::Name(_)
            | Reference::Keyword(_)
            | Reference::Schema(_)
            | Reference::View(..)
            | Reference::Description
            | Reference::Subquery
            | Reference::ImplicitCall => Determinism::Deterministic,
            _ => Determinism::Volatile,
        };
        reached
            .0
            .iter()
            .map(judge_reference)
            .max()
            .unwrap_or(Determinism::Deterministic)
    }
}
