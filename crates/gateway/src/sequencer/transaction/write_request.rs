//! The operations of one atomic write, with its idempotency key.

use super::engine_transaction::Transaction;
use super::operation::Operation;
use crate::sequencer::api::Outcome;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::commit::{KeyClaim, KeyRecord};
use crate::sequencer::error::Result;
use crate::sequencer::session::ConnectionLease;

/// Operations that commit together or not at all.
pub struct WriteRequest {
    pub operations: Vec<Operation>,
    /// The claim on the request's key, or why it must not write.
    pub claim: Result<Option<KeyClaim>>,
    pub cancellation: Cancellation,
}

impl WriteRequest {
    pub fn create_key_record(&self, outcome: &Outcome) -> Option<KeyRecord> {
        let claim = self.claim.as_ref().ok()?.as_ref()?;
        Some(claim.create_record(outcome.row_count.unwrap_or(0)))
    }

    /// Returns the earlier outcome if this request repeats the session's last change of its state.
    pub fn find_duplicate(&self, lease: &ConnectionLease) -> Option<Outcome> {
        let earlier = lease.get_last_key_record()?;
        let outcome = Outcome {
            row_count: Some(earlier.row_count),
            is_duplicate: true,
            ..Outcome::default()
        };
        let record = self.create_key_record(&outcome)?;
        (record.hash == earlier.hash
            && record.get_full_fingerprint() == earlier.get_full_fingerprint())
        .then_some(outcome)
    }

    pub async fn commit(
        &self,
        transaction: Transaction,
        lease: &mut ConnectionLease,
        mut outcome: Outcome,
    ) -> Result<Outcome> {
        // A new session must repeat a write to a temporary table, even one that advanced a sequence.
        let footprint = &transaction.footprint;
        let is_temporary = footprint.changes_session
            && footprint.get_written().is_empty()
            && !(footprint.changes_catalog || footprint.sets_sequences);
        let (record, changes_session) =
            (self.create_key_record(&outcome), footprint.changes_session);
        let mut keys = Vec::from_iter(record.filter(|_| !is_temporary));
        if let Ok(Some(claim)) = &self.claim {
            keys.extend(claim.create_restore_records());
            if footprint.changes_catalog
                && matches!(self.operations[..], [Operation::Statement(_), ..])
            {
                keys.extend(claim.create_table_record(&footprint.get_written()));
            }
        }
        outcome.commit_sequence = transaction
            .commit(&mut **lease, keys, &self.cancellation)
            .await
            .inspect_err(|error| lease.record_commit_error(error))?;
        if let (true, Some(record)) = (changes_session, record) {
            lease.set_last_key_record(record);
        }
        Ok(outcome)
    }
}
