//! Keeps DuckDB from calling a sequence after it has evicted the transaction's undo entry for it.
//!
//! DuckDB 2.0.1 keeps a pointer to that entry without pinning its block. After an eviction, each call
//! writes to memory that has another use, and the WAL gets an old counter. The first 4 KiB of undo data
//! are never evicted, and an INSERT has none before its commit.
//!
//! - The entries of the sequences that are known by then are created before the first operation that
//!   may fill those 4 KiB. If later statements are unknown, so are those of other sequences.
//! - An operation that may call any other sequence runs while the engine cannot spill, and only if it
//!   has not spilled since the transaction's first such operation.

use std::collections::BTreeSet;

use super::operation::{Operation, Plan};
use crate::engine::{EngineConnection, ObjectType, StatementKind, TableName};
use crate::sequencer::api::Outcome;
use crate::sequencer::catalog::{Footprint, TableSet};
use crate::sequencer::commit::Sequences;
use crate::sequencer::error::{Result, SequencerError};

/// Each entry takes 48 bytes.
const MAX_ENTRY_COUNT: usize = 48;

/// Each object that a definition creates or drops takes 16 bytes, and each dependency 32.
const MAX_DEFINITION_COUNT: usize = 7;

/// A definition with one of these may change rows.
const CHANGE_KEYWORDS: [&str; 5] = ["alter", "delete", "insert", "merge", "update"];

/// A definition with one of these may change many objects, or store a copy of its clauses.
const LARGE_DEFINITION_KEYWORDS: [&str; 4] = ["cascade", "comment", "partition", "references"];

#[derive(Default)]
pub struct SequenceUndo {
    /// The sequences that the transaction is expected to use, or has named before `safe_names` was set.
    known_sequences: TableSet,
    /// The sequences whose entries are never evicted. `None` while that holds for any new entry.
    safe_names: Option<BTreeSet<TableName>>,
    has_unknown_statements: bool,
    definition_count: usize,
    /// That of the first operation that has suspended spilling.
    spill_generation: Option<u64>,
    is_spilling_suspended: bool,
}

impl SequenceUndo {
    pub fn new(expected: &Footprint) -> Self {
        Self {
            known_sequences: expected.sequences.clone(),
            has_unknown_statements: expected.has_unknown_statements
                || expected.read.is_all
                || expected.sequences.is_all,
            ..Self::default()
        }
    }

    /// Call it before each operation, and before [`Sequences::start_use`].
    pub async fn prepare_operation(
        &mut self,
        connection: &mut dyn EngineConnection,
        sequences: &Sequences,
        operation: &Operation,
        plan: &Plan,
    ) -> Result<()> {
        let footprint = &plan.footprint;
        if self.safe_names.is_none() {
            // Only these can have an entry already, so they come first.
            let mut names = Vec::from_iter(self.known_sequences.names.iter().cloned());
            names.extend(
                (footprint
                    .sequences
                    .names
                    .difference(&self.known_sequences.names))
                .cloned(),
            );
            self.known_sequences.extend(&footprint.sequences);
            self.definition_count += usize::from(footprint.changes_catalog);
            if may_write_large_undo_data(operation, footprint)
                || self.definition_count > MAX_DEFINITION_COUNT
                || names.len() > MAX_ENTRY_COUNT
            {
                names.truncate(MAX_ENTRY_COUNT);
                let mut safe_names = sequences.create_undo_entries(connection, &names).await?;
                if self.has_unknown_statements {
                    let max_count = MAX_ENTRY_COUNT - safe_names.len();
                    let idle_names =
                        sequences.create_idle_undo_entries(connection, &safe_names, max_count);
                    safe_names.extend(idle_names.await?);
                }
                self.safe_names = Some(safe_names);
            }
        }
        // Each version of a sequence has its own entry.
        if let (Some(safe_names), Some(analysis)) = (&mut self.safe_names, &plan.analysis) {
            for (object_type, name) in &analysis.defined_objects {
                if *object_type == ObjectType::Sequence && !analysis.is_skipped {
                    safe_names.remove(name);
                }
            }
        }
        Ok(())
    }

    /// Call it right before `operation` runs. After an error, roll the transaction back.
    pub async fn start_operation(
        &mut self,
        connection: &mut dyn EngineConnection,
        operation: &Operation,
        plan: &Plan,
    ) -> Result<()> {
        let sequences = &plan.footprint.sequences;
        let is_safe = (self.safe_names.as_ref())
            .is_none_or(|names| !sequences.is_all && sequences.names.is_subset(names));
        if is_safe || !may_call_sequences(operation, plan) {
            return Ok(());
        }
        match connection.suspend_spilling().await? {
            Some(generation) if *self.spill_generation.get_or_insert(generation) == generation => {
                self.is_spilling_suspended = true;
                Ok(())
            }
            _ => Err(self.create_refusal(plan)),
        }
    }

    /// Takes the `result` of the operation.
    pub async fn finish_operation(
        &mut self,
        connection: &mut dyn EngineConnection,
        plan: &Plan,
        result: Result<Outcome>,
    ) -> Result<Outcome> {
        if !std::mem::take(&mut self.is_spilling_suspended) {
            return result;
        }
        let has_failed_call = match connection.resume_spilling().await {
            Ok(has_failed_call) => has_failed_call,
            Err(error) if error.is_fatal() => return result.and(Err(error.into())),
            // A failed call has interrupted this one.
            Err(_) => return Err(self.create_refusal(plan)),
        };
        match result {
            Err(SequencerError::ResourceExhausted(_) | SequencerError::Cancelled(_))
                if has_failed_call =>
            {
                Err(self.create_refusal(plan))
            }
            result => result,
        }
    }

    fn create_refusal(&self, plan: &Plan) -> SequencerError {
        let message = "the engine's data has exceeded --engine-memory-limit, so DuckDB could store wrong values if this transaction used a sequence that it did not use before its first UPDATE, DELETE or ALTER: call nextval before that statement, create the sequence in an earlier transaction, or raise the limit".to_owned();
        let sequences = &plan.footprint.sequences;
        // The gateway's retry of a conflict expects the sequence.
        match sequences.is_subset(&self.known_sequences) || sequences.is_all {
            true => SequencerError::ResourceExhausted(message),
            false => SequencerError::Conflict(message),
        }
    }
}

fn may_write_large_undo_data(operation: &Operation, footprint: &Footprint) -> bool {
    match operation {
        _ if !footprint.changes_catalog => !footprint.exclusive.is_empty(),
        Operation::Load(_) => false,
        Operation::Statement(statement) => {
            has_keyword(&statement.sql, &CHANGE_KEYWORDS)
                || has_keyword(&statement.sql, &LARGE_DEFINITION_KEYWORDS)
        }
    }
}

fn has_keyword(sql: &str, keywords: &[&str]) -> bool {
    let mut words = sql.split(|letter: char| !letter.is_ascii_alphabetic() && letter != '_');
    words.any(|word| (keywords.iter()).any(|keyword| word.eq_ignore_ascii_case(keyword)))
}

/// The analysis of an UPDATE or a definition has the sequences of all its table's defaults.
fn may_call_sequences(operation: &Operation, plan: &Plan) -> bool {
    let (Operation::Statement(statement), Some(analysis)) = (operation, &plan.analysis) else {
        return plan.footprint.uses_sequences;
    };
    let sql = statement.sql.to_ascii_lowercase();
    analysis.uses_sequences
        && match analysis.kind {
            StatementKind::Definition => has_keyword(&sql, &CHANGE_KEYWORDS),
            StatementKind::Modify => {
                !analysis.sequence_arguments.is_empty()
                    || analysis.written_tables.len() > 1
                    || analysis.repeats_write
                    || sql.contains("insert")
                    || sql.contains("default")
            }
            _ => true,
        }
}
