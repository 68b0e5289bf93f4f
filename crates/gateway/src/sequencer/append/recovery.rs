//! Rebuilds the backlog and the idempotency keys from the engine's files and the log.
//!
//! An append is pending exactly if it lies above its table's progress row. A statement whose file
//! contents are in the log has committed, with or without its commit record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use pagelayer_core::{Checksum, CommitSequence};

use super::backlog::{Backlog, PendingAppend};
use crate::engine::TableName;
use crate::sequencer::commit::{
    CommitLog, CommittedKey, KeyRecord, Keys, ProtectedTables, Sequences, UNKNOWN_SEQUENCE,
};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::volume::sequencer_record::RecordHeader;
use crate::volume::store::{SequencerRecord, VolumeStore};

/// Queues the pending appends in `backlog`.
pub async fn recover(runtime: &Arc<Runtime>, backlog: &Backlog) -> Result<Arc<CommitLog>> {
    let (store, mut pooled) = (&*runtime.store, runtime.connections.acquire().await?);
    let connection = &mut *pooled;
    let mut protected = ProtectedTables::new(connection, store.get_lineage_id()).await?;
    let (mut progress, mut last_untagged_sequence) = (BTreeMap::new(), None);
    if protected.exist() {
        progress = protected.read_progress(connection).await?;
        protected.had_lineage_marker = protected.has_lineage_marker(connection).await?;
        last_untagged_sequence = protected.read_last_untagged_sequence(connection).await?;
    }
    let load_keys = async {
        if !protected.exist() {
            return Ok(BTreeMap::new());
        }
        let retention = runtime.options.idempotency_key_retention;
        let rows = protected.read_keys(connection, retention).await?;
        Ok(runtime.environment.run_blocking(|| index_keys(rows)).await)
    };
    let (mut keys, (logged_keys, discarded_positions, mut last_commit_sequence)) =
        futures::try_join!(load_keys, replay_records(store, &progress, backlog))?;
    let unsequenced = keys
        .values()
        .filter(|key| key.commit_sequence == UNKNOWN_SEQUENCE);
    let unsequenced_hashes: Vec<_> = unsequenced.map(|key| key.record.hash).collect();
    keys.extend(logged_keys.into_iter().map(|key| (key.record.hash, key)));

    // A statement without a commit record was never acknowledged. It gets one now, ahead of every
    // write that can see it, so that each later recovery finds the same commit sequence.
    let unlogged_keys: Vec<_> = (unsequenced_hashes.iter().map(|hash| keys[hash]))
        .filter(|key| key.commit_sequence == UNKNOWN_SEQUENCE)
        .map(|key| key.record)
        .collect();
    let mut position = UNKNOWN_SEQUENCE;
    if !unlogged_keys.is_empty() {
        let header = RecordHeader::Commit {
            keys: unlogged_keys,
        };
        position = store.append_record(SequencerRecord::encode(&header.encode()))?;
    }
    let mut unsequenced_keys = Vec::new();
    for hash in unsequenced_hashes {
        let key = keys.get_mut(&hash).expect("no key is removed");
        if key.commit_sequence == UNKNOWN_SEQUENCE {
            key.commit_sequence = position;
        }
        last_commit_sequence = last_commit_sequence.max(key.commit_sequence);
        unsequenced_keys.push(*key);
    }
    // The next seal stores these keys, before it trims the record of the discard.
    let clock_values = keys.values().map(|key| key.record.clock_seconds);
    let clock_seconds = clock_values.max().unwrap_or(0);
    for position in discarded_positions {
        let hash = Checksum::compute(KeyRecord::format_discard_key(position).as_bytes());
        let key = KeyRecord::create_fact(hash, clock_seconds).to_committed(position);
        if keys.insert(hash, key).is_none() {
            unsequenced_keys.push(key);
        }
    }
    let sequences = Sequences::new(connection).await?;
    runtime.connections.release(pooled);
    // Without a marker, the tables are from release 0.3.0 or earlier.
    let last_untagged_sequence = last_untagged_sequence
        .or_else(|| keys.values().map(|key| key.commit_sequence).max())
        .unwrap_or_default();
    let keys = Keys::new(
        &runtime.options,
        keys,
        unsequenced_keys,
        last_untagged_sequence,
    );
    Ok(CommitLog::new(
        runtime,
        protected,
        keys,
        sequences,
        last_commit_sequence,
    ))
}

/// Of a key's rows, keeps the one with the highest clock value and commit sequence.
fn index_keys(mut rows: Vec<CommittedKey>) -> BTreeMap<Checksum, CommittedKey> {
    rows.sort_unstable_by_key(|key| {
        // The order of `Checksum`, with a faster comparison.
        let hash = u128::from_be_bytes(key.record.hash.0);
        (hash, key.record.clock_seconds, key.commit_sequence)
    });
    rows.into_iter().map(|key| (key.record.hash, key)).collect()
}

/// Queues the pending appends. Returns the keys of all records in log order, the positions of the
/// discarded appends, and the last position.
async fn replay_records(
    store: &VolumeStore,
    progress: &BTreeMap<TableName, CommitSequence>,
    backlog: &Backlog,
) -> Result<(Vec<CommittedKey>, BTreeSet<CommitSequence>, CommitSequence)> {
    let mut keys = Vec::new();
    let mut appends: Vec<(TableName, PendingAppend, bool)> = Vec::new();
    let mut discarded_positions = BTreeSet::new();
    let mut last_commit_sequence = CommitSequence(0);
    let mut records = store.take_recovered_records();
    while let Some((position, record)) = records.try_next().await? {
        last_commit_sequence = position;
        let (header, body) = RecordHeader::decode(&record)
            .map_err(|error| SequencerError::Invalid(format!("log record {position}: {error}")))?;
        let record_keys = match header {
            RecordHeader::Commit { keys } => keys,
            RecordHeader::Append {
                table,
                row_count,
                key,
            } => {
                let is_applied = (progress.get(&table)).is_some_and(|applied| position <= *applied);
                let append = PendingAppend {
                    position,
                    row_count,
                    key,
                    body: if is_applied { Bytes::new() } else { body },
                };
                appends.push((table, append, is_applied));
                Vec::from_iter(key)
            }
            RecordHeader::Discard { ranges } => {
                let discarded = appends.extract_if(.., |(table, append, _)| {
                    (ranges.iter())
                        .any(|range| range.contains(&table.schema, &table.name, append.position))
                });
                discarded_positions.extend(discarded.map(|(_, append, _)| append.position));
                continue;
            }
        };
        keys.extend(
            record_keys
                .into_iter()
                .map(|record| record.to_committed(position)),
        );
    }
    keys.retain(|key| !discarded_positions.contains(&key.commit_sequence));
    for (table, append, _) in appends.into_iter().filter(|(_, _, is_applied)| !is_applied) {
        let reservation = backlog.try_reserve(append.body.len());
        backlog.push(&table, reservation, || Ok(append))?;
    }
    Ok((keys, discarded_positions, last_commit_sequence))
}
