//! Keeps answers truthful after `recover` has dropped acknowledged writes.
//!
//! - The log after a dropped one starts a new *generation* of commit sequences. So no number of a
//!   lost record is used again, and a snapshot holds a write only if it is of the write's generation.
//! - A discarded append leaves a key, which expires as others do.
//! - Fences, records of sessions and counters of sequences are facts about clients. Those of the
//!   readable part of a dropped log are committed again.

use std::collections::BTreeMap;

use pagelayer_core::{Checksum, CommitSequence, SnapshotRecord};
use pagelayer_rpc::protocol::gateway::{CounterRange, InheritDroppedLog};

use super::commit::{KeyRecord, UNKNOWN_SEQUENCE};
use super::{RequestContext, Result, Sequencer, SequencerError};
use crate::engine::{EngineConnection, TableName, quote_string};

/// Years of log records. The numbers of 4,096 generations stay exact in JSON clients.
const GENERATION_LENGTH: u64 = 1 << 40;

fn get_generation(sequence: CommitSequence) -> u64 {
    sequence.0 / GENERATION_LENGTH
}

pub fn get_next_generation_start(sequence: CommitSequence) -> CommitSequence {
    CommitSequence((get_generation(sequence) + 1) * GENERATION_LENGTH)
}

impl Sequencer {
    /// Returns a published snapshot that holds the write `sequence`. Fails if `recover` has dropped it.
    pub async fn wait_for_write(&self, sequence: CommitSequence) -> Result<SnapshotRecord> {
        if self.has_key(&KeyRecord::format_discard_key(sequence)) {
            return Err(SequencerError::Invalid(format!(
                "`pagelayer recover` has dropped the write with commit sequence {sequence}"
            )));
        }
        let snapshot = self.wait_for_snapshot(sequence).await?;
        let is_of_generation = |record: &SnapshotRecord| {
            get_generation(record.commit_sequence) == get_generation(sequence)
        };
        if is_of_generation(&snapshot) || self.0.log.keys.has_commit_sequence(sequence) {
            return Ok(snapshot);
        }
        let list_snapshots = async { Ok(self.0.runtime.store.list_snapshots().await?) };
        (self.run_call(list_snapshots).await?.into_iter())
            .rfind(|record| is_of_generation(record) && record.commit_sequence >= sequence)
            .ok_or_else(|| SequencerError::Invalid(format!(
                "`pagelayer recover` may have dropped the write with commit sequence {sequence}: no retained snapshot from before the recovery holds it, so check its rows"
            )))
    }

    /// Has no effect if it is repeated.
    pub async fn inherit_dropped_log(&self, log: &InheritDroppedLog) -> Result<()> {
        let facts = (log.keys.iter()).filter_map(|&(hash, fingerprint)| {
            let fact = KeyRecord::create_fact(hash, 0);
            (fact.fingerprint == fingerprint).then(|| fact.to_committed(UNKNOWN_SEQUENCE))
        });
        self.commit_missing_facts(facts.collect()).await?;
        let list_statements = async {
            let mut connection = self.0.runtime.connections.acquire().await?;
            list_advancing_statements(&mut *connection, &log.counter_ranges).await
        };
        for sql in self.run_call(list_statements).await? {
            let hash = u128::from_le_bytes(Checksum::compute(sql.as_bytes()).0);
            let context = RequestContext {
                idempotency_key: Some(format!("\ncounter {} {hash}", log.lineage)),
                ..RequestContext::default()
            };
            match self.execute(&context, &sql, Vec::new()).await {
                // The dropped log has replaced the sequence by one with another range.
                Err(SequencerError::Invalid(reason)) => {
                    tracing::warn!(sql, reason, "cannot advance a sequence")
                }
                result => drop(result?),
            }
        }
        Ok(())
    }
}

/// The statements that move each sequence past its logged counters, unless it is there already. One
/// with `CYCLE` has no such order, so it gets its newest counter.
async fn list_advancing_statements(
    connection: &mut dyn EngineConnection,
    counter_ranges: &BTreeMap<(String, String), CounterRange>,
) -> Result<Vec<String>> {
    // The CREATE statement starts at the counter.
    let sql = "SELECT database_name, schema_name, sequence_name, cycle, increment_by,
            system.main.regexp_extract(sql, '(?s).* START (-?[0-9]+)', 1)
        FROM system.main.duckdb_sequences() WHERE NOT temporary";
    let format_statement = |[catalog, schema, name, cycle, increment, counter]: [String; 6]| {
        let sequence = quote_string(&TableName::new(&catalog, &schema, &name).to_sql());
        let &CounterRange {
            lowest,
            highest,
            newest,
        } = counter_ranges.get(&(schema, name))?;
        if cycle == "true" {
            let next_value = newest.1;
            return Some(format!(
                "SELECT system.main.setval({sequence}, {next_value}, false)"
            ));
        }
        let (counter, increment): (i64, i64) = (counter.parse().ok()?, increment.parse().ok()?);
        let next_value = match increment > 0 {
            true => (highest > counter).then_some(highest)?,
            false => (lowest < counter).then_some(lowest)?,
        };
        // The next value of an exhausted sequence is outside its range.
        let last_value = next_value.checked_sub(increment)?;
        Some(format!(
            "SELECT system.main.setval({sequence}, {last_value}, true)"
        ))
    };
    let sequences = connection.query_strings(sql).await?.into_iter();
    Ok(sequences.filter_map(format_statement).collect())
}
