//! The state of one client connection. Stock clients send no session cookie, so a connection is a
//! session.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagelayer_core::Epoch;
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
    /// Valid only in its epoch: between two terms, the connection's requests are forwarded.
    open_transaction: Option<(Epoch, Option<TransactionId>)>,
}

impl FlightSession {
    /// Returns `None` until this connection has begun or ended a transaction in `epoch`.
    pub(super) fn get_open_transaction(&self, epoch: Epoch) -> Option<Option<TransactionId>> {
        let (recorded_epoch, transaction_id) = self.state.lock().open_transaction?;
        (recorded_epoch == epoch).then_some(transaction_id)
    }

    pub(super) fn set_open_transaction(&self, epoch: Epoch, transaction_id: Option<TransactionId>) {
        self.state.lock().open_transaction = Some((epoch, transaction_id));
    }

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
}
