//! Keeps DuckDB from evicting a transaction's undo entry for a sequence.
//!
//! DuckDB 2.0.1 keeps a pointer to that entry without pinning its block. After an eviction, each call
//! writes to memory that has another use, and the WAL gets an old counter. The first 4 KiB of undo data
//! are never evicted, and an INSERT has none before its commit.
//!
//! - The entries of the sequences that are known by then are created before the first change of a row.
//!   If later statements are unknown, so are those of other sequences.
//! - Any other sequence is refused once DuckDB may have evicted its entry.

use super::operation::{Operation, Plan};
use crate::engine::{EngineConnection, StatementKind};
use crate::sequencer::catalog::{Footprint, TableSet};
use crate::sequencer::commit::Sequences;
use crate::sequencer::error::{Result, SequencerError};

/// The undo data of this many definitions leaves space for the entries.
const MAX_DEFINITION_COUNT: usize = 8;

/// Each entry takes 48 bytes.
const MAX_SPECULATIVE_COUNT: usize = 48;

#[derive(Default)]
pub struct SequenceUndo {
    /// The sequences that the transaction has named, or is expected to.
    known_sequences: TableSet,
    /// Those whose entries are never evicted.
    safe_sequences: TableSet,
    has_unknown_statements: bool,
    has_changed_rows: bool,
    definition_count: usize,
    /// Beyond this much spilled undo data of all transactions, another entry may be among it.
    max_spilled_bytes: Option<u64>,
}

impl SequenceUndo {
    pub fn new(expected: &Footprint) -> Self {
        Self {
            known_sequences: expected.sequences.clone(),
            has_unknown_statements: expected.read.is_all || expected.sequences.is_all,
            ..Self::default()
        }
    }

    /// Call it before each operation, and before [`Sequences::start_use`].
    pub async fn prepare_operation(
        &mut self,
        connection: &mut dyn EngineConnection,
        sequences: &Sequences,
        footprint: &Footprint,
    ) -> Result<()> {
        if self.has_changed_rows {
            return Ok(());
        }
        self.known_sequences.extend(&footprint.sequences);
        self.definition_count += usize::from(footprint.changes_catalog);
        self.has_changed_rows = !footprint.changes_catalog && !footprint.exclusive.is_empty();
        let is_last_definition =
            footprint.changes_catalog && self.definition_count == MAX_DEFINITION_COUNT;
        if !(self.has_changed_rows || is_last_definition) {
            return Ok(());
        }
        let mut safe_names = self.safe_sequences.names.clone();
        if self.has_unknown_statements && self.has_changed_rows {
            safe_names.extend(
                sequences
                    .create_idle_undo_entries(connection, MAX_SPECULATIVE_COUNT)
                    .await?,
            );
        }
        let missing_names = Vec::from_iter(self.known_sequences.names.difference(&safe_names));
        let created_names = sequences
            .create_undo_entries(connection, &missing_names)
            .await?;
        if self.definition_count <= MAX_DEFINITION_COUNT {
            self.safe_sequences.names = safe_names.into_iter().chain(created_names).collect();
        }
        Ok(())
    }

    /// Call it before and after `operation`.
    pub async fn check_operation(
        &mut self,
        connection: &mut dyn EngineConnection,
        operation: &Operation,
        plan: &Plan,
    ) -> Result<()> {
        let sequences = &plan.footprint.sequences;
        let is_safe = !sequences.is_all
            && (sequences.names.iter())
                .all(|name| name.is_temporary() || self.safe_sequences.names.contains(name));
        let has_undo_data = self.has_changed_rows || self.definition_count > MAX_DEFINITION_COUNT;
        if is_safe || !has_undo_data || !may_call_sequences(operation, plan) {
            return Ok(());
        }
        let sql = "SELECT memory_usage_bytes::VARCHAR, temporary_storage_bytes::VARCHAR FROM system.main.duckdb_memory() WHERE tag = 'TRANSACTION'";
        let sizes = connection
            .query_strings::<2>(sql)
            .await?
            .pop()
            .unwrap_or_default();
        let [resident_bytes, spilled_bytes] = sizes.map(|text| text.parse::<u64>().unwrap_or(0));
        // DuckDB evicts the older blocks first.
        if spilled_bytes
            <= *(self.max_spilled_bytes).get_or_insert(spilled_bytes + resident_bytes / 2)
        {
            return Ok(());
        }
        let message = "open transactions' changes have exceeded --engine-memory-limit, so DuckDB could store wrong values if this one went on using a sequence that it first used after an UPDATE or a DELETE: call nextval before that statement, or raise the limit".to_owned();
        // The gateway's retry expects the sequence.
        Err(
            match sequences.is_subset(&self.known_sequences) || sequences.is_all {
                true => SequencerError::Invalid(message),
                false => SequencerError::Conflict(message),
            },
        )
    }
}

/// The analysis of an UPDATE has the sequences of all its table's defaults.
fn may_call_sequences(operation: &Operation, plan: &Plan) -> bool {
    let (Operation::Statement(statement), Some(analysis)) = (operation, &plan.analysis) else {
        return plan.footprint.uses_sequences;
    };
    let sql = statement.sql.to_ascii_lowercase();
    analysis.uses_sequences
        && (analysis.kind != StatementKind::Modify
            || !analysis.sequence_arguments.is_empty()
            || analysis.written_tables.len() > 1
            || analysis.repeats_write
            || sql.contains("insert")
            || sql.contains("default"))
}
