//! Refuses the use of a sequence after DuckDB may have evicted the transaction's undo entry for it.
//!
//! DuckDB 2.0.1 keeps a pointer to that entry without pinning its block. After an eviction, each call
//! writes to memory that has another use, and the WAL gets an old counter. The first 4 KiB of undo data
//! are never evicted, so a sequence is safe if the transaction uses it before it changes stored rows.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;

use super::StatementExecutor;
use crate::duckdb::Connection;

#[derive(Default)]
pub struct SequenceUndo {
    /// An INSERT adds its undo data only at the commit.
    has_undo_data: bool,
    safe_sequences: BTreeSet<TableName>,
    /// The spilled undo data of all transactions from which on an entry may be among it.
    max_spilled_bytes: Option<u64>,
}

impl StatementExecutor {
    /// Runs `work`, whose effect `analysis` describes.
    pub fn run_with_sequences<T>(
        &mut self,
        analysis: &StatementAnalysis,
        work: impl FnOnce(&mut Self) -> EngineResult<T>,
    ) -> EngineResult<T> {
        if !self.is_in_transaction {
            return work(self);
        }
        (self.writes.get_mut().sequence_undo).check_statement(&self.connection, analysis)?;
        let value = work(self)?;
        let undo = &mut self.writes.get_mut().sequence_undo;
        // A query would end a streaming result.
        if analysis.writes_or_changes_state() {
            undo.check_statement(&self.connection, analysis)?;
        }
        undo.record_statement(analysis);
        Ok(value)
    }

    /// Call it before and after an append to `table`, whose defaults may use a sequence.
    pub fn check_append(&mut self, table: &TableName) -> EngineResult<()> {
        if !self.is_in_transaction || !self.writes.get_mut().sequence_undo.has_undo_data {
            return Ok(());
        }
        match self.approve(&format!("INSERT INTO {} DEFAULT VALUES", table.to_sql())) {
            Ok(statement) => (self.writes.get_mut().sequence_undo)
                .check_statement(&self.connection, &statement.approved.analysis),
            // The append reports the error, if it needs the expression.
            Err(error)
                if matches!(
                    error.kind,
                    EngineErrorKind::Denied | EngineErrorKind::Invalid | EngineErrorKind::NotFound
                ) =>
            {
                Ok(())
            }
            Err(error) => Err(error),
        }
    }
}

impl SequenceUndo {
    /// Call it before and after each statement of the transaction.
    fn check_statement(
        &mut self,
        connection: &Connection,
        analysis: &StatementAnalysis,
    ) -> EngineResult<()> {
        let is_safe = |sequence: &TableName| {
            sequence.is_temporary() || self.safe_sequences.contains(sequence)
        };
        let sequences = analysis.used_sequences.as_ref();
        if !analysis.uses_sequences
            || sequences.is_some_and(|sequences| sequences.iter().all(is_safe))
        {
            return Ok(());
        }
        if !self.has_undo_data {
            self.safe_sequences
                .extend(sequences.into_iter().flatten().cloned());
            return Ok(());
        }
        let sql = "SELECT memory_usage_bytes, temporary_storage_bytes FROM system.main.duckdb_memory() WHERE tag = 'TRANSACTION'";
        let sizes = connection
            .query_strings::<2>(sql, &[])?
            .pop()
            .unwrap_or_default();
        let [resident_bytes, spilled_bytes] = sizes.map(|text| text.parse::<u64>().unwrap_or(0));
        // DuckDB evicts the older blocks first.
        let max_spilled_bytes =
            *(self.max_spilled_bytes).get_or_insert(spilled_bytes + resident_bytes / 2);
        match spilled_bytes <= max_spilled_bytes {
            true => Ok(()),
            false => Err(EngineError::invalid(
                "a transaction cannot use a sequence again after its changes have exceeded --engine-memory-limit, because DuckDB could then store wrong values: call nextval before the first UPDATE or DELETE, run the large statement in its own transaction, or raise the limit",
            )),
        }
    }

    /// Call it after the second [`Self::check_statement`].
    fn record_statement(&mut self, analysis: &StatementAnalysis) {
        self.has_undo_data |= analysis.writes_database
            && !matches!(analysis.kind, StatementKind::Query | StatementKind::Insert);
    }
}
