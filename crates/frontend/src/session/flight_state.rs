//! What a session keeps between Flight SQL calls: pending results and the transaction state.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::connection::ConnectionId;
use crate::{Rows, TransactionId};

pub const RESULT_TIMEOUT: Duration = Duration::from_secs(600);
/// A stopping service does not wait for the `DoGet` of an older result. ADBC sends none if its caller
/// does not fetch.
const DRAIN_FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the client of a broken connection has to fetch over a new one.
pub const RECONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Random, so that a ticket from an earlier term never names another result.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultId(pub u64);

/// The token keeps a stopping service from closing the connection.
type PendingResult = (
    ResultId,
    Instant,
    ConnectionId,
    Option<TaskTrackerToken>,
    Rows,
);

#[derive(Default)]
pub struct FlightSession {
    pub pending_results: Mutex<VecDeque<PendingResult>>,
    pub last_announcement: Mutex<Option<Announcement>>,
}

impl FlightSession {
    pub fn remove_expired_results(&self) {
        let mut results = self.pending_results.lock();
        results.retain_mut(|(_, stored_at, connection_id, connection_use, _)| {
            connection_use.take_if(|_| stored_at.elapsed() > DRAIN_FETCH_TIMEOUT);
            stored_at.elapsed() < RESULT_TIMEOUT
                && (connection_id.get_end_time())
                    .is_none_or(|time| time.elapsed() < RECONNECT_TIMEOUT)
        });
    }

    pub fn take_result(&self, result_id: ResultId) -> Option<Rows> {
        let mut results = self.pending_results.lock();
        let index = results.iter().position(|(id, ..)| *id == result_id)?;
        results.remove(index).map(|(.., rows)| rows)
    }
}

/// The reply to a `BeginTransaction` or an `EndTransaction`.
#[derive(Clone)]
pub struct Announcement {
    pub state: ClientState,
    pub connection_id: ConnectionId,
    /// That of the call. If a later call has another, the driver may have abandoned this one.
    pub reset_count: Option<axum::http::HeaderValue>,
    pub receipt: Receipt,
}

/// What later requests have shown about an [`Announcement`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Receipt {
    /// A driver that has its own connection, and has abandoned no call since, has the reply. Otherwise an
    /// ingest with an outdated header is the same whether the driver lost the reply or only the update.
    Unknown,
    Received,
    Missed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientState {
    /// The client has learned that transactions are supported, and has begun none.
    Connected,
    Open(TransactionId),
    /// With autocommit off, the driver begins the next transaction at once.
    Ended,
}
