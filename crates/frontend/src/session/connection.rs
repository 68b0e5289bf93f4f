//! The identity of a client's TCP connection.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};

use super::registry::SessionId;

/// Distinguishes the TCP connections of one process. Nothing belongs to one.
#[derive(Clone, Default)]
pub struct ConnectionId(Arc<ConnectionState>);

#[derive(Default)]
struct ConnectionState {
    first_id: OnceLock<SessionId>,
    has_others: AtomicBool,
    peer_address: Option<SocketAddr>,
    /// The requests in progress, and the results that wait for `DoGet`.
    uses: TaskTracker,
    is_closed: Mutex<bool>,
    /// When the socket has ended. Only a query service sets it.
    ended_at: OnceLock<Instant>,
}

impl PartialEq for ConnectionId {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl ConnectionId {
    pub fn new(peer_address: SocketAddr) -> Self {
        Self(Arc::new(ConnectionState {
            peer_address: Some(peer_address),
            ..ConnectionState::default()
        }))
    }

    pub(super) fn peer_address(&self) -> Option<SocketAddr> {
        self.0.peer_address
    }

    /// `None` once [`Self::close_when_unused`] has returned.
    pub fn start_use(&self) -> Option<TaskTrackerToken> {
        let is_closed = self.0.is_closed.lock();
        (!*is_closed).then(|| self.0.uses.token())
    }

    pub async fn close_when_unused(&self) {
        self.0.uses.close();
        while !*self.0.is_closed.lock() {
            self.0.uses.wait().await;
            let mut is_closed = self.0.is_closed.lock();
            *is_closed = self.0.uses.is_empty();
        }
    }

    pub fn record_end(&self) {
        self.0.ended_at.get_or_init(Instant::now);
    }

    pub(super) fn get_end_time(&self) -> Option<Instant> {
        self.0.ended_at.get().copied()
    }

    pub(super) fn record_session(&self, session_id: SessionId) {
        if *self.0.first_id.get_or_init(|| session_id) != session_id {
            self.0.has_others.store(true, Ordering::Relaxed);
        }
    }

    /// Whether it has carried several sessions, as only the connection of a proxy does.
    pub fn is_shared(&self) -> bool {
        self.0.has_others.load(Ordering::Relaxed)
    }
}
