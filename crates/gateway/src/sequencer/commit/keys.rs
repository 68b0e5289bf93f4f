//! Idempotency keys.
//!
//! - At most one request holds the claim on a key, and a key is recorded in the same log record
//!   or engine transaction as its write.
//! - Keys expire by the key clock, which resumes at the newest stored key in each term and runs
//!   on monotonic time. It is never ahead of real time, so no clock jump expires a key early.
//! - A table restore discards writes whose keys stay. It commits a *restore record*, which is stored
//!   and expires as a key does, so that a duplicate of such a write is refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{Checksum, CommitSequence};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::expired_keys::{ExpiredKeys, encode_clock};
use super::fact_loss::FactLoss;
use super::restore_records::{RestoredTable, compute_detail_hash, compute_name_filter, hash_name};
use super::session_keys::{SessionKeys, compute_session_hash};
use crate::engine::TableName;
use crate::sequencer::api::{KeyPin, Outcome};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::options::Options;
use crate::sequencer::rows::combine_hashes;
pub use crate::volume::sequencer_record::KeyRecord;
use crate::volume::sequencer_record::key_extension::EXTENSION_HASH_PREFIX;

/// A key with this prefix is never chosen for a second write, so any session can fetch its outcome.
pub const RANDOM_KEY_PREFIX: &str = "random-";
const MAX_KEY_BYTES: usize = 1024;
/// The bits of a fingerprint that identify the files of a load.
const FILE_BITS: u64 = u64::MAX << 32;
/// The first half of a restore record's hash. Its fingerprint identifies the table's name, and its
/// row count is the commit sequence of the last keyed write in the restored snapshot.
const RESTORE_HASH_PREFIX: [u8; 8] = *b"\nrestore";
/// Describes the request of a key without a write: a fence, or the record of a session.
pub const FACT_REQUEST: &str = "key";
/// The commit sequence in a key's row until the number is known.
pub const UNKNOWN_SEQUENCE: CommitSequence = CommitSequence(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedKey {
    pub record: KeyRecord,
    pub commit_sequence: CommitSequence,
}

impl KeyRecord {
    /// The key that records the discard of an append. No client's key has a line feed.
    pub fn format_discard_key(position: CommitSequence) -> String {
        format!("\ndiscard {position}")
    }

    pub fn create_fact(hash: Checksum, clock_seconds: u64) -> Self {
        Self {
            hash,
            fingerprint: compute_fingerprint(FACT_REQUEST),
            row_count: 0,
            clock_seconds,
            extension: 0,
        }
    }

    pub fn get_full_fingerprint(self) -> u64 {
        self.fingerprint ^ self.extension
    }

    pub fn to_committed(self, commit_sequence: CommitSequence) -> CommittedKey {
        CommittedKey {
            record: self,
            commit_sequence,
        }
    }
}

impl CommittedKey {
    fn to_outcome(self) -> Outcome {
        Outcome {
            row_count: Some(self.record.row_count),
            commit_sequence: Some(self.commit_sequence),
            is_duplicate: true,
            ..Outcome::default()
        }
    }
}

/// Covers what a request writes.
#[derive(Clone, Copy)]
pub struct ValuesHash {
    pub values: u64,
    /// Identifies the schemas in which its names resolve. 0 stands for `main` alone.
    pub schemas_hash: u64,
    /// Identifies the bound plans of a transaction. An attempt with the same ones is the same request.
    pub bindings_hash: Option<u64>,
    /// It may use other tables than it would in a session without state.
    pub may_depend_on_session: bool,
    pub accepted_attempts: AcceptedAttempts,
}

/// The attempts with another `schemas_hash` that a request is a retry of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AcceptedAttempts {
    None,
    /// Those without `may_depend_on_session`.
    Independent,
    All,
}

impl ValuesHash {
    /// The bits of a full fingerprint that [`Self::get_tag`] inverts.
    const TAG_BITS: u64 = Fingerprint::VALUE_BITS;
    /// Those of `schemas_hash`. Bit 0 is `may_depend_on_session`, and the others are of `bindings_hash`.
    const SCHEMA_BITS: u64 = (1 << 21) - 2;
    const BINDING_BITS: u64 = Self::TAG_BITS & !(Self::SCHEMA_BITS | 1);

    fn get_tag(self) -> u64 {
        // Without a set bit, it could equal that of an attempt without a `bindings_hash`.
        let bindings = (self.bindings_hash).map_or(0, |hash| (hash | 1) << 21);
        (bindings & Self::BINDING_BITS)
            | (self.schemas_hash << 1 & Self::SCHEMA_BITS)
            | u64::from(self.may_depend_on_session)
    }

    fn accepts_tag(self, tag: u64) -> bool {
        let difference = tag ^ self.get_tag();
        difference & Self::SCHEMA_BITS == 0
            || (self.bindings_hash.is_some() && difference & Self::BINDING_BITS == 0)
            || self.accepted_attempts == AcceptedAttempts::All
            || (self.accepted_attempts == AcceptedAttempts::Independent && tag & 1 == 0)
    }
}

impl From<u64> for ValuesHash {
    fn from(values: u64) -> Self {
        Self {
            values,
            schemas_hash: 0,
            bindings_hash: None,
            may_depend_on_session: false,
            accepted_attempts: AcceptedAttempts::Independent,
        }
    }
}

/// A stored fingerprint is the hash of the request's description, with its low bits replaced by
/// those of the values' hash. Release 0.1.0 stored it without that replacement.
///
/// The values of a file depend on its table's types, so in the full fingerprint a hash of its bytes
/// replaces the high half. Either half identifies a duplicate.
struct Fingerprint {
    file_hash: Option<u64>,
    request_hash: u64,
    values_hash: Option<u64>,
}

impl Fingerprint {
    const VALUE_BITS: u64 = (1 << 44) - 1;

    fn new(request: &str, values_hash: Option<u64>) -> Self {
        Self {
            file_hash: None,
            request_hash: u128::from_le_bytes(Checksum::compute(request.as_bytes()).0) as u64,
            values_hash: values_hash.map(|hash| combine_hashes(request, [hash])),
        }
    }

    /// The fingerprint without its extension, which release 0.3.0 computes for the same request.
    fn to_base(&self) -> u64 {
        let low_bits = self.values_hash.unwrap_or(self.request_hash) & Self::VALUE_BITS;
        (self.request_hash & !Self::VALUE_BITS) | low_bits
    }

    fn to_stored(&self) -> u64 {
        let stored = self.to_base();
        (self.file_hash).map_or(stored, |hash| (hash & FILE_BITS) | (stored & !FILE_BITS))
    }

    fn matches(&self, stored: u64) -> bool {
        match self.values_hash {
            Some(_) if self.file_hash.is_some() => {
                let difference = stored ^ self.to_stored();
                difference & FILE_BITS == 0
                    || difference & !FILE_BITS == 0
                    || stored == self.request_hash
            }
            Some(_) => stored == self.to_stored() || stored == self.request_hash,
            None => (stored ^ self.request_hash) & !Self::VALUE_BITS == 0,
        }
    }
}

/// The stored fingerprint of a request without values.
pub(super) fn compute_fingerprint(request: &str) -> u64 {
    Fingerprint::new(request, None).to_stored()
}

#[derive(Default)]
struct KeyState {
    /// A B-tree never pauses writers to rehash millions of keys.
    committed: BTreeMap<Checksum, CommittedKey>,
    /// The committed keys, oldest first.
    expiry_queue: VecDeque<(u64, Checksum)>,
    claimed: BTreeSet<Checksum>,
    /// The keys of running attempts, which do not expire.
    pinned: BTreeMap<Checksum, KeyPin>,
    /// Keys whose row in the database lacks the commit sequence.
    unsequenced: Vec<CommittedKey>,
    session_keys: SessionKeys,
    expired: ExpiredKeys,
}

pub struct Keys {
    state: Mutex<KeyState>,
    /// [`super::CommitLog`] maintains it.
    pub(super) last_rename_position: Mutex<CommitSequence>,
    /// The keys up to it are from releases whose fingerprints ignore the search path.
    pub(super) last_untagged_sequence: CommitSequence,
    claim_released: Notify,
    started_at: Instant,
    start_clock_seconds: u64,
    retention: Duration,
    max_key_count: usize,
    max_expired_key_count: usize,
}

/// The answer to a request whose idempotency key may be known.
pub enum KeyCheck {
    New(Option<KeyClaim>),
    Duplicate(Outcome),
}

impl Keys {
    pub fn new(
        options: &Options,
        mut committed: BTreeMap<Checksum, CommittedKey>,
        unsequenced: Vec<CommittedKey>,
        last_untagged_sequence: CommitSequence,
    ) -> Arc<Self> {
        let start_clock_seconds = compute_start_clock(committed.values());
        let mut session_keys = SessionKeys::default();
        committed.retain(|_, key| !session_keys.try_insert(&key.record));
        let expiry_clock_seconds =
            compute_expiry_clock(start_clock_seconds, options.idempotency_key_retention);
        let is_expired = |key: &CommittedKey| key.record.clock_seconds < expiry_clock_seconds;
        let (expired_keys, current_keys): (Vec<_>, Vec<_>) =
            committed.into_values().partition(is_expired);
        let committed =
            BTreeMap::from_iter(current_keys.into_iter().map(|key| (key.record.hash, key)));
        let mut expiry_queue: Vec<_> = committed
            .iter()
            .map(|(hash, key)| (key.record.clock_seconds, *hash))
            .collect();
        expiry_queue.sort_unstable_by_key(|(clock_seconds, _)| *clock_seconds);
        let keys = Arc::new(Self {
            start_clock_seconds,
            state: Mutex::new(KeyState {
                committed,
                expiry_queue: expiry_queue.into(),
                claimed: BTreeSet::new(),
                pinned: BTreeMap::new(),
                unsequenced,
                session_keys,
                expired: ExpiredKeys::default(),
            }),
            last_rename_position: Mutex::default(),
            last_untagged_sequence,
            claim_released: Notify::new(),
            started_at: Instant::now(),
            retention: options.idempotency_key_retention,
            max_key_count: options.max_idempotency_keys,
            max_expired_key_count: options.max_expired_idempotency_keys,
        });
        keys.retain_expired(&mut keys.state.lock(), expired_keys);
        // It sets the gauges.
        keys.remove_expired();
        keys
    }

    pub fn is_committed(&self, key: &str) -> bool {
        let hash = Checksum::compute(key.as_bytes());
        self.state.lock().committed.contains_key(&hash)
    }

    pub fn is_claimed(&self, key: &str) -> bool {
        let hash = Checksum::compute(key.as_bytes());
        self.state.lock().claimed.contains(&hash)
    }

    /// Whether the database has a snapshot's `key`, for the same write.
    pub fn contains_key(&self, key: &CommittedKey) -> bool {
        let state = self.state.lock();
        let sequence = (state.committed.get(&key.record.hash)).map(|key| key.commit_sequence);
        sequence.or(state.expired.get_commit_sequence(key.record.hash)) == Some(key.commit_sequence)
    }

    /// Whether the write `sequence` has a key. It reads every key.
    pub fn has_commit_sequence(&self, sequence: CommitSequence) -> bool {
        (self.state.lock().committed.values()).any(|key| key.commit_sequence == sequence)
    }

    /// Returns new records for those of `keys` that the database lacks.
    pub fn renew_missing(&self, keys: Vec<CommittedKey>) -> Vec<KeyRecord> {
        let (state, clock_seconds) = (
            self.state.lock(),
            encode_clock(self.get_clock_seconds(), false),
        );
        let records = BTreeMap::from_iter(keys.iter().map(|key| (key.record.hash, key.record)));
        let missing = records.into_values().filter(|record| {
            !state.committed.contains_key(&record.hash) && !state.session_keys.contains(record.hash)
        });
        Vec::from_iter(missing.map(|record| KeyRecord {
            clock_seconds,
            ..record
        }))
    }

    /// Release 0.2.0 stored it only as an idempotency key.
    pub fn has_session_key(&self, key: &str) -> bool {
        let hash = compute_session_hash(key);
        self.is_committed(key) || self.state.lock().session_keys.contains(hash)
    }

    pub fn get_fact_loss(&self) -> Option<FactLoss> {
        let number = self.state.lock().session_keys.last_loss_number;
        (number != 0).then_some(FactLoss(number))
    }

    pub fn check_session_key_limit(&self) -> Result<()> {
        let key_count = self.state.lock().session_keys.get_count();
        if key_count < self.max_key_count {
            return Ok(());
        }
        Err(SequencerError::ResourceExhausted(format!(
            "the gateway holds the records of {key_count} unclosed sessions, the limit set by --max-idempotency-keys"
        )))
    }

    pub fn release_session_key(&self, key: &str) {
        let hash = compute_session_hash(key);
        self.state.lock().session_keys.remove(hash);
    }

    pub fn take_removed_session_key_ids(&self) -> BTreeSet<u64> {
        self.state.lock().session_keys.take_removed_ids()
    }

    /// Keeps `key` from expiring until the result is dropped. Fails if a commit of `key` within the
    /// last `age` may have expired already.
    pub fn pin(&self, key: &str, age: Duration) -> Result<KeyPin> {
        let (hash, mut state) = (Checksum::compute(key.as_bytes()), self.state.lock());
        if age > self.retention && !state.committed.contains_key(&hash) {
            return Err(SequencerError::KeyExpired(format!(
                "the first attempt with idempotency key {key:?} began {age:?} ago, and --idempotency-key-retention is {:?}: check whether the write is stored before you repeat it",
                self.retention
            )));
        }
        Ok(state.pinned.entry(hash).or_default().clone())
    }

    pub async fn wait_until_unclaimed(&self, key: &str) {
        let hash = Checksum::compute(key.as_bytes());
        loop {
            let claim_released = self.claim_released.notified();
            if !self.state.lock().claimed.contains(&hash) {
                return;
            }
            claim_released.await;
        }
    }

    /// The tables that were restored to a snapshot without the write `duplicate`. It omits those that
    /// the detail record of the write's `key` excludes.
    pub fn list_restored_tables(
        &self,
        key: Option<&str>,
        duplicate: &Outcome,
    ) -> Vec<RestoredTable> {
        let Some(sequence) = duplicate.commit_sequence else {
            return Vec::new();
        };
        let state = self.state.lock();
        let find_detail = |hash, sequence| {
            let detail = state.committed.get(&compute_detail_hash(hash))?;
            (detail.commit_sequence == sequence).then_some(detail.record)
        };
        let name_filter =
            key.and_then(|key| find_detail(Checksum::compute(key.as_bytes()), sequence));
        let hashes =
            create_restore_hash(Checksum([0; 16]))..=create_restore_hash(Checksum([u8::MAX; 16]));
        (state.committed.range(hashes))
            .filter(|(_, restore)| {
                restore.record.row_count < sequence.0 && sequence < restore.commit_sequence
            })
            .filter_map(|(hash, restore)| {
                let detail = find_detail(*hash, restore.commit_sequence);
                let table = RestoredTable {
                    name_hash: restore.record.fingerprint,
                    schema_hash: detail.map(|detail| detail.fingerprint),
                };
                // A later rename may have given a written table the restored name.
                let has_same_names = detail.is_some_and(|detail| detail.row_count <= sequence.0);
                (name_filter.filter(|_| has_same_names))
                    .is_none_or(|filter| table.may_be_in(filter.fingerprint))
                    .then_some(table)
            })
            .collect()
    }

    /// Fails if a table restore may have discarded the write that `duplicate` repeats.
    /// I21: the outcome is unknown, because all or part of that write may still be stored.
    pub fn check_not_discarded(
        &self,
        key: Option<&str>,
        duplicate: &Outcome,
        may_write: impl Fn(&RestoredTable) -> bool,
    ) -> Result<()> {
        if !self
            .list_restored_tables(key, duplicate)
            .iter()
            .any(may_write)
        {
            return Ok(());
        }
        Err(SequencerError::KeyReused(format!(
            "a write with this idempotency key committed at sequence {}, but a later `table restore` may have discarded it: check the tables, and only if the write is missing, use a new key",
            duplicate.commit_sequence.unwrap_or_default()
        ))
        .with_unknown_outcome())
    }

    /// Waits while another request holds `key`. `request` describes what the key is for, and
    /// `values_hash` covers what it writes. Without that, any request of the description matches.
    pub async fn claim(
        self: &Arc<Self>,
        key: Option<&str>,
        request: &str,
        values_hash: Option<ValuesHash>,
    ) -> Result<KeyCheck> {
        self.claim_for_files(key, request, values_hash, None).await
    }

    /// The outcome of the load that committed `key`, if its files had `file_hash`.
    pub async fn find_loaded_files(&self, key: &str, file_hash: u64) -> Option<Outcome> {
        self.wait_until_unclaimed(key).await;
        let committed = *(self.state.lock().committed).get(&Checksum::compute(key.as_bytes()))?;
        if (committed.record.get_full_fingerprint() ^ file_hash) & FILE_BITS != 0 {
            return None;
        }
        metrics::counter!("pagelayer_gateway_duplicate_writes_total").increment(1);
        Some(committed.to_outcome())
    }

    /// Like [`Self::claim`]. A request with the same `file_hash` matches whatever its values are.
    pub async fn claim_for_files(
        self: &Arc<Self>,
        key: Option<&str>,
        request: &str,
        values_hash: Option<ValuesHash>,
        file_hash: Option<u64>,
    ) -> Result<KeyCheck> {
        let Some(key) = key else {
            return Ok(KeyCheck::New(None));
        };
        if key.is_empty() || key.len() > MAX_KEY_BYTES {
            return Err(SequencerError::Invalid(format!(
                "the idempotency key has {} bytes: expected 1 to {MAX_KEY_BYTES}",
                key.len()
            )));
        }
        let hash = Checksum::compute(key.as_bytes());
        let fingerprint = Fingerprint {
            file_hash,
            ..Fingerprint::new(request, values_hash.map(|hash| hash.values))
        };
        loop {
            let claim_released = self.claim_released.notified();
            {
                let mut state = self.state.lock();
                if let Some(committed) = state.committed.get(&hash) {
                    let stored = committed.record.get_full_fingerprint();
                    let tag = stored ^ fingerprint.to_stored();
                    let is_same_text = file_hash.is_none()
                        && committed.record.fingerprint == fingerprint.to_base()
                        && tag <= ValuesHash::TAG_BITS;
                    let is_untagged =
                        tag == 0 && committed.commit_sequence <= self.last_untagged_sequence;
                    let is_duplicate = match values_hash.filter(|_| is_same_text) {
                        Some(hash) if is_untagged || hash.accepts_tag(tag) => true,
                        // It may be a true retry from a session with another search path.
                        Some(_) => {
                            return Err(SequencerError::KeyReused(format!(
                                "idempotency key {key:?} was used for a different request, or for this one with another search path (commit sequence {}): check the tables, and only if the write is missing, use a new key",
                                committed.commit_sequence
                            ))
                            .with_unknown_outcome());
                        }
                        None => fingerprint.matches(stored),
                    };
                    if !is_duplicate {
                        return Err(SequencerError::KeyReused(format!(
                            "idempotency key {key:?} was used for a different request (commit sequence {}): use a new key for each write",
                            committed.commit_sequence
                        )));
                    }
                    metrics::counter!("pagelayer_gateway_duplicate_writes_total").increment(1);
                    return Ok(KeyCheck::Duplicate(committed.to_outcome()));
                }
                if let Some(sequence) = state.expired.get_commit_sequence(hash) {
                    return Err(SequencerError::KeyExpired(format!(
                        "a write with idempotency key {key:?} committed at sequence {sequence}, more than --idempotency-key-retention ({:?}) ago, so this request has not run: if it is a new write, use a new key",
                        self.retention
                    )));
                }
                if state.committed.len() >= self.max_key_count {
                    return Err(SequencerError::ResourceExhausted(format!(
                        "the gateway holds {} idempotency keys, the limit set by --max-idempotency-keys",
                        state.committed.len()
                    )));
                }
                if state.claimed.insert(hash) {
                    let keys = self.clone();
                    return Ok(KeyCheck::New(Some(KeyClaim {
                        keys,
                        hash,
                        fingerprint: fingerprint.to_base(),
                        extension: fingerprint.to_base()
                            ^ fingerprint.to_stored()
                            ^ values_hash.map_or(0, ValuesHash::get_tag),
                        is_named: request != FACT_REQUEST && !key.starts_with(RANDOM_KEY_PREFIX),
                        restore: None,
                    })));
                }
            }
            claim_released.await;
        }
    }

    fn get_clock_seconds(&self) -> u64 {
        self.start_clock_seconds + self.started_at.elapsed().as_secs()
    }

    /// Keys with a lower clock value have expired.
    pub fn get_expiry_clock_seconds(&self) -> u64 {
        compute_expiry_clock(self.get_clock_seconds(), self.retention)
    }

    /// Named keys with a lower clock value are forgotten.
    pub fn get_min_named_clock_seconds(&self) -> u64 {
        self.state.lock().expired.min_clock_seconds
    }

    fn retain_expired(&self, state: &mut KeyState, keys: Vec<CommittedKey>) {
        // A fact of an earlier release may have an odd clock value.
        let fact_fingerprint = compute_fingerprint(FACT_REQUEST);
        let keys = (keys.into_iter())
            .filter(|key| key.record.fingerprint != fact_fingerprint)
            .map(|key| (key.record, key.commit_sequence));
        (state.expired).extend(keys.collect(), self.max_expired_key_count);
    }

    pub fn remove_expired(&self) {
        let expiry_clock_seconds = self.get_expiry_clock_seconds();
        let mut state = self.state.lock();
        state.pinned.retain(|_, pin| Arc::strong_count(pin) > 1);
        let (mut pinned_entries, mut expired_keys) = (Vec::new(), Vec::new());
        while let Some(&(clock_seconds, hash)) = state.expiry_queue.front()
            && clock_seconds < expiry_clock_seconds
        {
            state.expiry_queue.pop_front();
            if state.pinned.contains_key(&hash) {
                pinned_entries.push((clock_seconds, hash));
            } else {
                expired_keys.extend(state.committed.remove(&hash));
            }
        }
        self.retain_expired(&mut state, expired_keys);
        for entry in pinned_entries.into_iter().rev() {
            state.expiry_queue.push_front(entry);
        }
        metrics::gauge!("pagelayer_gateway_idempotency_keys").set(state.committed.len() as f64);
        metrics::gauge!("pagelayer_gateway_session_keys")
            .set(state.session_keys.get_count() as f64);
    }

    /// Records a key of the append path, whose row is written with its commit sequence.
    pub fn record_append(&self, key: CommittedKey) {
        let mut state = self.state.lock();
        if state.session_keys.try_insert(&key.record) {
            return;
        }
        state.committed.insert(key.record.hash, key);
        state
            .expiry_queue
            .push_back((key.record.clock_seconds, key.record.hash));
    }

    /// Records a key of the statement path, whose row was written before its commit sequence existed.
    pub(super) fn record_statement(&self, key: CommittedKey) {
        self.record_append(key);
        self.state.lock().unsequenced.push(key);
    }

    pub fn take_unsequenced(&self) -> Vec<CommittedKey> {
        std::mem::take(&mut self.state.lock().unsequenced)
    }
}

/// At `clock_seconds`, the keys with a lower clock value than the result have expired.
fn compute_expiry_clock(clock_seconds: u64, retention: Duration) -> u64 {
    // Both the stored and the current value are rounded down.
    clock_seconds.saturating_sub(retention.as_secs() + 1)
}

/// The clock value at which a term with the stored `keys` starts.
fn compute_start_clock<'a>(keys: impl Iterator<Item = &'a CommittedKey>) -> u64 {
    let clock_values = keys.map(|key| key.record.clock_seconds);
    // A stored value may be rounded up.
    clock_values.max().unwrap_or(0).saturating_sub(1)
}

/// Removes the extensions of the keys that have expired when a term with these `rows` starts. Such a
/// key is refused whatever its fingerprint is, and merging them would delay a failover by seconds.
pub(super) fn remove_expired_extensions(rows: &mut Vec<CommittedKey>, retention: Duration) {
    let expiry_clock_seconds = compute_expiry_clock(compute_start_clock(rows.iter()), retention);
    rows.retain(|CommittedKey { record, .. }| {
        record.clock_seconds >= expiry_clock_seconds
            || !record.hash.0.starts_with(&EXTENSION_HASH_PREFIX)
    });
}

fn create_restore_hash(mut hash: Checksum) -> Checksum {
    hash.0[..RESTORE_HASH_PREFIX.len()].copy_from_slice(&RESTORE_HASH_PREFIX);
    hash
}

/// The right to commit under one key. Record the key before dropping it.
pub struct KeyClaim {
    keys: Arc<Keys>,
    hash: Checksum,
    fingerprint: u64,
    extension: u64,
    is_named: bool,
    /// The table that the write restores, and the snapshot's commit sequence.
    restore: Option<(TableName, CommitSequence)>,
}

impl KeyClaim {
    pub fn mark_as_restore(&mut self, table: &TableName, snapshot_sequence: CommitSequence) {
        self.restore = Some((table.clone(), snapshot_sequence));
    }

    /// The restore record and its detail record, or none.
    pub fn create_restore_records(&self) -> Vec<KeyRecord> {
        let Some((table, snapshot_sequence)) = &self.restore else {
            return Vec::new();
        };
        let record = KeyRecord {
            hash: create_restore_hash(self.hash),
            fingerprint: hash_name(&table.name),
            extension: 0,
            ..self.create_record(snapshot_sequence.0)
        };
        vec![
            record,
            KeyRecord {
                row_count: self.keys.last_rename_position.lock().0,
                ..self.create_detail_record(record.hash, hash_name(&table.schema))
            },
        ]
    }

    /// The detail record of a script that has written `tables`.
    pub fn create_table_record(&self, tables: &TableSet) -> Option<KeyRecord> {
        Some(self.create_detail_record(self.hash, compute_name_filter(tables)?))
    }

    fn create_detail_record(&self, hash: Checksum, value: u64) -> KeyRecord {
        KeyRecord {
            hash: compute_detail_hash(hash),
            fingerprint: value,
            extension: 0,
            ..self.create_record(0)
        }
    }

    /// The record that keeps the claimed `key` as a session key.
    pub fn create_session_record(&self, key: &str) -> KeyRecord {
        KeyRecord {
            hash: compute_session_hash(key),
            ..self.create_record(0)
        }
    }

    pub fn create_record(&self, row_count: u64) -> KeyRecord {
        KeyRecord {
            hash: self.hash,
            fingerprint: self.fingerprint,
            row_count,
            clock_seconds: encode_clock(self.keys.get_clock_seconds(), self.is_named),
            extension: self.extension,
        }
    }
}

impl Drop for KeyClaim {
    fn drop(&mut self) {
        self.keys.state.lock().claimed.remove(&self.hash);
        self.keys.claim_released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_without_values_matches_a_retry_with_them() {
        let request = "ingest \"events\" 3";
        let stored = u128::from_le_bytes(Checksum::compute(request.as_bytes()).0) as u64;
        assert!(Fingerprint::new(request, Some(7)).matches(stored));
        assert!(!Fingerprint::new("ingest \"events\" 4", Some(7)).matches(stored));
    }

    #[test]
    fn a_load_matches_by_its_files_or_by_its_values() {
        let create_fingerprint = |values_hash, file_number: u64| Fingerprint {
            file_hash: Some(file_number << 32),
            ..Fingerprint::new("ingest", Some(values_hash))
        };
        let stored = create_fingerprint(7, 1).to_stored();
        assert!(create_fingerprint(8, 1).matches(stored));
        assert!(create_fingerprint(7, 2).matches(stored));
        assert!(!create_fingerprint(8, 2).matches(stored));
        let stored_without_files = Fingerprint::new("ingest", Some(7)).to_stored();
        assert!(create_fingerprint(7, 1).matches(stored_without_files));
        assert!(!create_fingerprint(8, 1).matches(stored_without_files));
    }

    #[test]
    fn values_are_compared_when_both_requests_have_them() {
        let stored = Fingerprint::new("commit", Some(7)).to_stored();
        assert!(Fingerprint::new("commit", Some(7)).matches(stored));
        assert!(Fingerprint::new("commit", None).matches(stored));
        assert!(!Fingerprint::new("commit", Some(8)).matches(stored));
        assert!(!Fingerprint::new("key", None).matches(stored));
    }
}
