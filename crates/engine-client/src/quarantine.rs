//! Refuses a statement that has killed an engine, so that its retries cause no further
//! crashes (journal/crashing-statements.md).
//!
//! - A statement is identified by the kind of its call, its text and its parameters.
//! - A write that DuckDB keeps blaming with other values is refused with all values.
//! - A refusal precedes the call, so the statement has no effect.
//! - The records are soft state. Gateways copy them from each other, and merging is idempotent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use pagelayer_core::{Checksum, Epoch};
use pagelayer_rpc::protocol::health::CrashRecord;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::{EngineError, EngineExit, EngineResult, ErrorCause, format_template};

const QUARANTINE_DURATION: Duration = Duration::from_secs(600);
/// A statement that is one of several possible causes is refused after this many crashes.
const MAX_INCONCLUSIVE_CRASH_COUNT: usize = 3;
/// The template of a write is refused once this many of its statements have crashed the engine.
const MAX_TEMPLATE_CRASH_COUNT: usize = 3;
/// A call that was abandoned, or has invalidated DuckDB, stays a suspect for this long.
const SUSPICION_DURATION: Duration = Duration::from_secs(2);
const MAX_RECORD_COUNT: usize = 4096;
const MAX_CAUSE_BYTES: usize = 300;

#[derive(Clone, Copy, Debug)]
pub(super) enum CallKind {
    Split,
    Analyze,
    Execute,
    /// After a refusal, the query runs as its client wrote it.
    Rewrite,
    /// No client waits for it, so any crash during it suffices for a refusal.
    Background,
    /// A statement or an ingest on a gateway, whose crash is a failover.
    Write,
}

pub(super) struct StatementIdentity {
    kind: CallKind,
    /// Of the kind and the template.
    statement_hash: Checksum,
    text_hash: Checksum,
    parameters: Option<RecordBatch>,
}

impl StatementIdentity {
    /// Whether `calls` hold only this rewrite and background calls. Blaming it refuses no client, and
    /// leaves a rewritten query at most one crash more than any other.
    fn is_only_rewrite(&self, calls: &[Call]) -> bool {
        matches!(self.kind, CallKind::Rewrite)
            && calls.iter().all(|call| match call.identity.kind {
                CallKind::Rewrite => call.identity.text_hash == self.text_hash,
                kind => matches!(kind, CallKind::Background),
            })
    }

    /// Also covers the literals.
    fn hash_parameters(&self) -> Checksum {
        let encode = |batch: &RecordBatch| {
            let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref()).ok()?;
            writer.write(batch).ok()?;
            writer.into_inner().ok()
        };
        let mut bytes = (self.parameters.as_ref().and_then(encode)).unwrap_or_default();
        bytes.extend(self.text_hash.0);
        Checksum::compute(&bytes)
    }
}

struct Call {
    identity: Arc<StatementIdentity>,
    ended_at: Option<Instant>,
    /// The error with which DuckDB has blamed this call.
    own_error: Option<String>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    by_number: BTreeMap<u64, Call>,
    /// The engine has failed. No call becomes a suspect or expires any more.
    is_frozen: bool,
    /// When DuckDB blamed a call that is no client's, such as an apply or a checkpoint.
    untracked_crash_at: Option<Instant>,
}

impl Calls {
    fn remove_expired(&mut self) {
        let is_recent = |time: Instant| self.is_frozen || time.elapsed() < SUSPICION_DURATION;
        self.by_number
            .retain(|_, call| call.ended_at.is_none_or(is_recent));
        self.untracked_crash_at = self.untracked_crash_at.filter(|time| is_recent(*time));
    }
}

/// Outlives the engines of one gateway or query service.
#[derive(Default)]
pub struct Quarantine {
    calls: Mutex<Calls>,
    /// Each with the time at which it expires.
    records: watch::Sender<Vec<(Instant, CrashRecord)>>,
}

/// Dropping it without [`Self::finish`] abandons the call.
pub(super) struct CallGuard(Arc<Quarantine>, u64);

impl CallGuard {
    pub fn finish(self, error: Option<&EngineError>) {
        let calls = &mut self.0.calls.lock().by_number;
        match (error, calls.get_mut(&self.1)) {
            (Some(error), Some(call)) if error.has_cause(ErrorCause::Crash) => {
                call.own_error = Some(error.message.clone())
            }
            (Some(error), _) if error.is_fatal() => {}
            _ => drop(calls.remove(&self.1)),
        }
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        let mut calls = self.0.calls.lock();
        if let Some(call) = calls.by_number.get_mut(&self.1) {
            call.ended_at = Some(Instant::now());
            calls.remove_expired();
        }
    }
}

impl Quarantine {
    /// For one engine. It has its own calls, and the same records.
    pub fn share_records(&self) -> Self {
        Self {
            calls: Mutex::default(),
            records: self.records.clone(),
        }
    }

    /// Fails if the query would be refused as its client wrote it.
    pub fn check_query(&self, sql: &str, parameters: Option<&RecordBatch>) -> EngineResult<()> {
        self.admit_statement(CallKind::Analyze, sql, None)?;
        (self.admit_statement(CallKind::Execute, sql, parameters)).map(drop)
    }

    /// Fails with a final error if the statement is quarantined.
    pub(super) fn admit_statement(
        &self,
        kind: CallKind,
        sql: &str,
        parameters: Option<&RecordBatch>,
    ) -> EngineResult<Arc<StatementIdentity>> {
        let mut statement_hash = Checksum::compute(format_template(sql).as_bytes());
        statement_hash.0[0] = kind as u8;
        let identity = StatementIdentity {
            kind,
            statement_hash,
            text_hash: Checksum::compute(sql.as_bytes()),
            parameters: parameters.cloned(),
        };
        let mut records = self.find_records(|record| record.statement_hash == statement_hash);
        let conclusive_records = records.iter().filter(|record| record.is_conclusive);
        if matches!(kind, CallKind::Write)
            && let Some(record) = conclusive_records.rev().nth(MAX_TEMPLATE_CRASH_COUNT - 1)
        {
            return Err(EngineError::invalid(format!(
                "this statement or ingest has crashed the engine {MAX_TEMPLATE_CRASH_COUNT} times with different values, so it is refused with any values for another {} s; the cause was: {}",
                record.remaining.as_secs(),
                record.cause
            )));
        }
        if !records.is_empty() {
            let parameters_hash = identity.hash_parameters();
            records.retain(|record| record.parameters_hash == parameters_hash);
        }
        let is_repeated = records.len() >= MAX_INCONCLUSIVE_CRASH_COUNT;
        match records
            .iter()
            .find(|record| record.is_conclusive || is_repeated)
        {
            None => Ok(Arc::new(identity)),
            Some(record) => Err(EngineError::invalid(format!(
                "this statement has crashed the engine, so it is refused for another {} s unless its text changes; the cause was: {}",
                record.remaining.as_secs(),
                record.cause
            ))),
        }
    }

    pub(super) fn start_call(self: &Arc<Self>, identity: Arc<StatementIdentity>) -> CallGuard {
        let mut calls = self.calls.lock();
        calls.last_number += 1;
        let number = calls.last_number;
        if !calls.is_frozen {
            let call = Call {
                identity,
                ended_at: None,
                own_error: None,
            };
            calls.by_number.insert(number, call);
        }
        CallGuard(self.clone(), number)
    }

    /// Keeps the present suspects for [`Self::record_crash`], however long the engine's exit takes.
    pub fn freeze_calls(&self) {
        let mut calls = self.calls.lock();
        calls.remove_expired();
        calls.is_frozen = true;
    }

    /// Takes the error of any call. After a fatal one, no new call is a suspect.
    pub(super) fn record_error(&self, error: &EngineError, is_tracked: bool) {
        if !is_tracked && error.has_cause(ErrorCause::Crash) {
            self.calls.lock().untracked_crash_at = Some(Instant::now());
        }
        if error.is_fatal() {
            self.freeze_calls();
        }
    }

    /// Records the calls that were in progress when the engine ended with `exit`. Returns whether
    /// DuckDB has blamed one of them.
    pub fn record_crash(&self, epoch: Epoch, exit: EngineExit) -> bool {
        let (mut calls, has_untracked_cause) = {
            let mut calls = self.calls.lock();
            calls.remove_expired();
            let suspects = Vec::from_iter(std::mem::take(&mut calls.by_number).into_values());
            (suspects, calls.untracked_crash_at.is_some())
        };
        let is_statement_blamed = calls.iter().any(|call| call.own_error.is_some());
        if is_statement_blamed || has_untracked_cause || exit.is_external_kill() {
            calls.retain(|call| call.own_error.is_some());
        }
        // A statement is in several calls if its rollback has failed too.
        calls.dedup_by(|left, right| Arc::ptr_eq(&left.identity, &right.identity));
        if !calls.is_empty() {
            let kinds = Vec::from_iter(calls.iter().map(|call| call.identity.kind));
            tracing::warn!(suspect_count = calls.len(), ?kinds, %exit, "statements ran at a crash");
        }
        self.merge_records(Vec::from_iter(calls.iter().map(|call| {
            let cause = call.own_error.clone().unwrap_or_else(|| exit.to_string());
            let cause = cause.lines().next().unwrap_or_default();
            let is_only_suspect = calls.len() == 1 || call.identity.is_only_rewrite(&calls);
            CrashRecord {
                epoch,
                statement_hash: call.identity.statement_hash,
                parameters_hash: call.identity.hash_parameters(),
                is_conclusive: call.own_error.is_some()
                    || (exit.is_fault() && is_only_suspect)
                    || matches!(call.identity.kind, CallKind::Background),
                cause: cause[..cause.floor_char_boundary(MAX_CAUSE_BYTES)].to_owned(),
                remaining: QUARANTINE_DURATION,
            }
        })));
        is_statement_blamed
    }

    pub fn merge_records(&self, new_records: Vec<CrashRecord>) {
        let get_key =
            |record: &CrashRecord| (record.epoch, record.statement_hash, record.parameters_hash);
        let now = Instant::now();
        self.records.send_modify(|records| {
            records.retain(|(expires_at, _)| *expires_at > now);
            let mut keys = BTreeSet::from_iter(records.iter().map(|(_, record)| get_key(record)));
            let new_records = new_records
                .into_iter()
                .filter(|record| keys.insert(get_key(record)));
            records.extend(new_records.map(|record| (now + record.remaining, record)));
            records.drain(..records.len().saturating_sub(MAX_RECORD_COUNT));
        });
    }

    /// Returns the records of the epochs after `epoch`, once there is one.
    pub async fn wait_for_records(&self, epoch: Epoch) -> Vec<CrashRecord> {
        let mut receiver = self.records.subscribe();
        loop {
            let records = self.find_records(|record| record.epoch > epoch);
            if !records.is_empty() {
                return records;
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }

    fn find_records(&self, predicate: impl Fn(&CrashRecord) -> bool) -> Vec<CrashRecord> {
        let records = self.records.borrow();
        let matches = records.iter().filter(|(_, record)| predicate(record));
        Vec::from_iter(matches.filter_map(|(expires_at, record)| {
            let remaining = expires_at.checked_duration_since(Instant::now())?;
            Some(CrashRecord {
                remaining,
                ..record.clone()
            })
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use arrow::array::{ArrayRef, Int64Array};
    use rustix::process::Signal;

    use super::*;

    fn admit(quarantine: &Quarantine, value: i64) -> EngineResult<Arc<StatementIdentity>> {
        let column = Arc::new(Int64Array::from(vec![value])) as ArrayRef;
        let batch = RecordBatch::try_from_iter([("1", column)]).unwrap();
        quarantine.admit_statement(CallKind::Execute, "SELECT ?", Some(&batch))
    }

    fn crash_during_calls(
        quarantine: &Arc<Quarantine>,
        epoch: u64,
        values: &[i64],
        signal: Signal,
    ) {
        let start = |value: &i64| quarantine.start_call(admit(quarantine, *value).unwrap());
        let _guards = Vec::from_iter(values.iter().map(start));
        quarantine.record_crash(
            Epoch(epoch),
            EngineExit {
                status: Some(ExitStatusExt::from_raw(signal.as_raw())),
                ..EngineExit::default()
            },
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_call_at_a_fault_is_refused_with_its_parameters_until_the_record_expires() {
        let quarantine = Arc::default();
        crash_during_calls(&quarantine, 1, &[1], Signal::SEGV);
        assert!(admit(&quarantine, 1).is_err() && admit(&quarantine, 2).is_ok());
        tokio::time::advance(QUARANTINE_DURATION * 2).await;
        assert!(admit(&quarantine, 1).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn background_call_makes_a_fault_inconclusive_for_a_client_but_not_for_a_rewrite() {
        for (kind, is_refused) in [(CallKind::Rewrite, true), (CallKind::Execute, false)] {
            let quarantine = Arc::<Quarantine>::default();
            let admit_kind = |kind| quarantine.admit_statement(kind, "SELECT 1", None);
            let _guards = [kind, CallKind::Background]
                .map(|kind| quarantine.start_call(admit_kind(kind).unwrap()));
            crash_during_calls(&quarantine, 1, &[], Signal::SEGV);
            assert_eq!(admit_kind(kind).is_err(), is_refused);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_exit_blames_only_the_call_that_ran_at_the_failure() {
        let quarantine = Arc::<Quarantine>::default();
        drop(quarantine.start_call(admit(&quarantine, 1).unwrap()));
        quarantine.freeze_calls();
        tokio::time::advance(SUSPICION_DURATION * 2).await;
        crash_during_calls(&quarantine, 1, &[2], Signal::ABORT);
        assert!(admit(&quarantine, 1).is_err() && admit(&quarantine, 2).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn call_is_no_suspect_after_a_fatal_error_or_beside_a_blamed_apply() {
        let records = Quarantine::default();
        for epoch in 0..MAX_INCONCLUSIVE_CRASH_COUNT as u64 {
            let quarantine = Arc::new(records.share_records());
            let _guard = quarantine.start_call(admit(&quarantine, 1).unwrap());
            let error = EngineError {
                cause: Some(ErrorCause::Crash),
                ..EngineError::fatal("INTERNAL Error")
            };
            quarantine.record_error(&error, false);
            quarantine.record_crash(Epoch(epoch), EngineExit::default());

            let quarantine = Arc::new(records.share_records());
            quarantine.record_error(&EngineError::fatal("the engine is unreachable"), false);
            crash_during_calls(&quarantine, epoch, &[2], Signal::SEGV);
        }
        assert!(admit(&records, 1).is_ok() && admit(&records, 2).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn inconclusive_crashes_count_once_however_often_they_are_copied() {
        let quarantine = Arc::<Quarantine>::default();
        crash_during_calls(&quarantine, 1, &[1], Signal::KILL);
        crash_during_calls(&quarantine, 2, &[1, 2], Signal::SEGV);
        quarantine.merge_records(quarantine.wait_for_records(Epoch(0)).await);
        crash_during_calls(&quarantine, 3, &[1, 2], Signal::SEGV);
        assert!(admit(&quarantine, 1).is_err() && admit(&quarantine, 2).is_ok());
    }
}
