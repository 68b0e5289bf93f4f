//! The state of one client connection. Stock clients send no session cookie, so a connection is a
//! session.

use std::collections::VecDeque;

use pagelayer_core::Epoch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::transaction::ClientId;
use crate::sequencer::{Rows, Session, TransactionId};

/// Beyond this many results that were not fetched, the oldest is dropped.
pub(super) const MAX_PENDING_RESULT_COUNT: usize = 64;

/// Random, so that a ticket from before a reconnect never names another result.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ResultId(pub u64);

#[derive(Default)]
pub struct FlightSession {
    pub(super) engine_session: Session,
    state: Mutex<SessionState>,
}

#[derive(Default)]
struct SessionState {
    pending_results: VecDeque<(ResultId, Rows)>,
    /// Valid only in its epoch: between two terms, the connection's requests are forwarded.
    open_transaction: Option<(Epoch, Option<TransactionId>)>,
    /// Valid in its epoch only: a standby drops the reply of a gateway that was replaced.
    negotiated_client: Option<(Epoch, ClientId)>,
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

    pub(super) fn get_negotiated_client(&self, epoch: Epoch) -> Option<ClientId> {
        let (recorded_epoch, client_id) = self.state.lock().negotiated_client?;
        (recorded_epoch == epoch).then_some(client_id)
    }

    pub(super) fn set_negotiated_client(&self, epoch: Epoch, client_id: ClientId) {
        self.state.lock().negotiated_client = Some((epoch, client_id));
    }

    /// Keeps `rows` for `DoGet`.
    pub(super) fn store_result(&self, result_id: ResultId, rows: Rows) {
        let results = &mut self.state.lock().pending_results;
        results.push_back((result_id, rows));
        if results.len() > MAX_PENDING_RESULT_COUNT {
            results.pop_front();
        }
    }

    pub(super) fn take_result(&self, result_id: ResultId) -> Option<Rows> {
        let results = &mut self.state.lock().pending_results;
        let index = results.iter().position(|(id, _)| *id == result_id)?;
        results.remove(index).map(|(_, rows)| rows)
    }
}
