//! Sessions. One has no resources until it gets temporary objects or settings; from then on it
//! owns an engine connection, and its requests run one at a time.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use pagelayer_core::Epoch;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::connections::Connection;
use super::state::State;
use super::{Result, SequencerError};
use crate::engine::EngineConnection;

const MAX_STATEFUL_SESSIONS: usize = 1024;

/// One client connection. Dropping the last clone frees its state and rolls back its transactions.
#[derive(Clone, Default)]
pub struct Session(Arc<SessionInner>);

#[derive(Default)]
struct SessionInner {
    status: Mutex<SessionStatus>,
    /// Empty after the state was lost.
    connection: Arc<tokio::sync::Mutex<Option<Connection>>>,
}

#[derive(Default)]
struct SessionStatus {
    /// The term in which the session got state, and its last use.
    state: Option<(Epoch, Instant)>,
    /// Whether an explicit transaction holds the connection.
    is_in_transaction: bool,
}

pub struct WeakSession(Weak<SessionInner>);

impl WeakSession {
    pub fn is_closed(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Session {
    pub(super) fn has_state(&self) -> bool {
        self.0.status.lock().state.is_some()
    }

    pub(super) fn downgrade(&self) -> WeakSession {
        WeakSession(Arc::downgrade(&self.0))
    }
}

/// The sessions that have state.
#[derive(Default)]
pub struct SessionRegistry(Mutex<Vec<Weak<SessionInner>>>);

impl State {
    /// Returns the session's connection if it has state, and a pooled one otherwise.
    pub async fn lease_connection(&self, session: &Session) -> Result<ConnectionLease> {
        let mut lease = ConnectionLease {
            connection: None,
            slot: None,
            session: session.downgrade(),
        };
        if session.has_state() {
            if session.0.status.lock().is_in_transaction {
                return Err(SequencerError::Invalid(
                    "the session's temporary objects are in use by its open transaction: send the request in that transaction, or end it first".to_owned(),
                ));
            }
            let mut slot = session.0.connection.clone().lock_owned().await;
            let mut status = session.0.status.lock();
            match (status.state, slot.take()) {
                (Some((epoch, _)), Some(connection)) if epoch == self.store.epoch() => {
                    (lease.connection, lease.slot) = (Some(connection), Some(slot));
                    return Ok(lease);
                }
                (None, _) => {}
                // An unqualified name might now resolve to another table, so the client must know.
                (Some(_), _) => {
                    status.state = None;
                    return Err(SequencerError::Conflict(
                        "the session lost its temporary objects and settings in a gateway failover or after --session-idle-timeout: create them again".to_owned(),
                    ));
                }
            }
        }
        lease.connection = Some(self.connections.acquire().await?);
        Ok(lease)
    }

    /// Makes the leased connection the session's own. Call it before the connection gets state.
    pub fn bind_connection(&self, lease: &mut ConnectionLease) -> Result<()> {
        if lease.slot.is_some() {
            return Ok(());
        }
        let session = lease.session.0.upgrade();
        let session =
            session.ok_or_else(|| SequencerError::Cancelled("the session is closed".to_owned()))?;
        let slot = session
            .connection
            .clone()
            .try_lock_owned()
            .ok()
            .filter(|slot| slot.is_none());
        let slot = slot.ok_or_else(|| {
            SequencerError::Conflict(
                "a concurrent request created state in the same session".to_owned(),
            )
        })?;
        let mut sessions = self.sessions.0.lock();
        sessions.retain(|session| session.strong_count() > 0);
        if sessions.len() >= MAX_STATEFUL_SESSIONS {
            return Err(SequencerError::ResourceExhausted(format!(
                "{MAX_STATEFUL_SESSIONS} sessions have temporary objects or settings, which is the limit"
            )));
        }
        sessions.push(Arc::downgrade(&session));
        session.status.lock().state = Some((self.store.epoch(), Instant::now()));
        lease.slot = Some(slot);
        Ok(())
    }

    /// The connection has no open transaction.
    pub fn release_connection(&self, mut lease: ConnectionLease) {
        let connection = lease
            .connection
            .take()
            .expect("a lease has a connection until its end");
        match &mut lease.slot {
            Some(slot) => **slot = Some(connection),
            None => self.connections.release(connection),
        }
    }

    /// Closes the connections of idle sessions, or of all sessions.
    pub fn close_sessions(&self, closes_all: bool) {
        self.sessions.0.lock().retain(|session| {
            let Some(session) = session.upgrade() else {
                return false;
            };
            let Some((_, last_used_at)) = session.status.lock().state else {
                return false;
            };
            if (closes_all || last_used_at.elapsed() >= self.options.session_idle_timeout)
                && let Ok(mut slot) = session.connection.try_lock()
            {
                *slot = None;
                return false;
            }
            true
        });
    }
}

/// Dropping it without `release_connection` closes the connection.
pub struct ConnectionLease {
    connection: Option<Connection>,
    /// Held while the connection is the session's own.
    slot: Option<OwnedMutexGuard<Option<Connection>>>,
    session: WeakSession,
}

impl ConnectionLease {
    pub fn has_state(&self) -> bool {
        self.slot.is_some()
    }

    /// Makes other requests of the session fail instead of waiting for this lease.
    pub fn mark_in_transaction(&self) {
        if let (Some(_), Some(session)) = (&self.slot, self.session.0.upgrade()) {
            session.status.lock().is_in_transaction = true;
        }
    }
}

impl Drop for ConnectionLease {
    fn drop(&mut self) {
        if let (Some(_), Some(session)) = (&self.slot, self.session.0.upgrade()) {
            let mut status = session.status.lock();
            status.is_in_transaction = false;
            status.state = status.state.map(|(epoch, _)| (epoch, Instant::now()));
        }
    }
}

impl Deref for ConnectionLease {
    type Target = dyn EngineConnection;

    fn deref(&self) -> &Self::Target {
        self.connection
            .as_deref()
            .expect("a lease has a connection until its end")
    }
}

impl DerefMut for ConnectionLease {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.connection
            .as_deref_mut()
            .expect("a lease has a connection until its end")
    }
}
