//! The state of one client connection. Stock clients send no session cookie, so a connection is a
//! session.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tonic::Status;

use crate::sequencer::{Rows, Session, TransactionId};

/// Beyond this many results that were not fetched, the oldest is dropped.
const MAX_PENDING_RESULT_COUNT: usize = 64;

#[derive(Default)]
pub struct FlightSession {
    pub(super) engine_session: Session,
    state: Mutex<SessionState>,
}

#[derive(Default)]
struct SessionState {
    pending_results: BTreeMap<u64, (Bytes, Rows)>,
    next_result_index: u64,
    open_transaction_ids: Vec<TransactionId>,
}

impl FlightSession {
    /// Keeps `rows` for `DoGet`, and returns their ticket.
    pub(super) fn store_result(&self, rows: Rows) -> Bytes {
        // Random, so that a ticket from before a reconnect never names another result.
        let ticket = Bytes::from(pagelayer_core::Token::generate().hash());
        let mut state = self.state.lock();
        let index = state.next_result_index;
        state.next_result_index += 1;
        state.pending_results.insert(index, (ticket.clone(), rows));
        if state.pending_results.len() > MAX_PENDING_RESULT_COUNT {
            state.pending_results.pop_first();
        }
        ticket
    }

    pub(super) fn take_result(&self, ticket: &[u8]) -> Result<Rows, Status> {
        let result = self
            .state
            .lock()
            .pending_results
            .extract_if(.., |_, (candidate, _)| candidate == ticket)
            .next();
        result.map(|(_, (_, rows))| rows).ok_or_else(|| {
            Status::not_found(format!(
                "the statement has run, but its rows are gone: a result can be fetched once, on the connection that ran it, while it is among the last {MAX_PENDING_RESULT_COUNT}"
            ))
        })
    }

    pub(super) fn add_transaction(&self, transaction_id: TransactionId) {
        let open_transaction_ids = &mut self.state.lock().open_transaction_ids;
        if open_transaction_ids.len() == MAX_PENDING_RESULT_COUNT {
            open_transaction_ids.remove(0);
        }
        open_transaction_ids.push(transaction_id);
    }

    pub(super) fn remove_transaction(&self, transaction_id: TransactionId) {
        self.state
            .lock()
            .open_transaction_ids
            .retain(|open_id| *open_id != transaction_id);
    }

    /// The transaction in which to run a statement that was prepared in `prepared_id`.
    ///
    /// An ADBC cursor keeps its prepared statement across commits, so an ended transaction stands
    /// for the connection's newest one. Without one, the ended id makes the statement fail.
    pub(super) fn resolve_prepared_transaction(&self, prepared_id: TransactionId) -> TransactionId {
        let open_transaction_ids = &self.state.lock().open_transaction_ids;
        if open_transaction_ids.contains(&prepared_id) {
            prepared_id
        } else {
            open_transaction_ids.last().copied().unwrap_or(prepared_id)
        }
    }
}

pub(super) fn encode_transaction_id(transaction_id: TransactionId) -> Bytes {
    Bytes::copy_from_slice(&transaction_id.0.to_le_bytes())
}

pub(super) fn decode_transaction_id(bytes: Option<&[u8]>) -> Result<Option<TransactionId>, Status> {
    let decode = |bytes: &[u8]| match bytes.try_into() {
        Ok(bytes) => Ok(TransactionId(u64::from_le_bytes(bytes))),
        Err(_) => Err(Status::invalid_argument(format!(
            "transaction_id has {} bytes: expected 8",
            bytes.len()
        ))),
    };
    bytes
        .filter(|bytes| !bytes.is_empty())
        .map(decode)
        .transpose()
}
