//! Sessions. One has no resources until it gets temporary objects or settings; from then on it
//! owns an engine connection, and its requests run one at a time.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use pagelayer_core::Checksum;
pub use pagelayer_frontend::SessionScope;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::connections::Connection;
use super::error::{Result, SequencerError};
use super::runtime::Runtime;
use crate::engine::EngineConnection;
use crate::volume::sequencer_record::KeyRecord;

const MAX_STATEFUL_SESSIONS: usize = 1024;

/// Valid in one term. Dropping the last clone frees its state and rolls back its transactions.
#[derive(Clone, Default)]
pub struct Session(Arc<SessionInner>);

#[derive(Default)]
struct SessionInner {
    scope: SessionScope,
    status: Mutex<SessionStatus>,
    /// Empty after the state was lost.
    connection: Arc<tokio::sync::Mutex<Option<Connection>>>,
}

#[derive(Default)]
struct SessionStatus {
    /// Set when the session gets state, and never cleared.
    last_used_at: Option<Instant>,
    is_closed: bool,
    /// Whether an explicit transaction holds the connection.
    is_in_transaction: bool,
    /// The idempotency key of the last script that changed the state.
    state_key: Option<String>,
    /// The last key of an autocommit write that changed the state. The log may not have it.
    last_key_record: Option<KeyRecord>,
}

pub struct WeakSession(Weak<SessionInner>);

impl WeakSession {
    pub fn is_closed(&self) -> bool {
        (self.0.upgrade()).is_none_or(|session| session.status.lock().is_closed)
    }
}

impl Session {
    pub fn new(scope: SessionScope) -> Self {
        Self(Arc::new(SessionInner {
            scope,
            ..SessionInner::default()
        }))
    }

    pub fn get_scope(&self) -> SessionScope {
        self.0.scope
    }

    pub(super) fn replace_state_key(&self, key: Option<String>) -> Option<String> {
        std::mem::replace(&mut self.0.status.lock().state_key, key)
    }

    /// Whether a request may have another effect in this session than in a new one.
    pub fn has_state(&self) -> bool {
        let status = self.0.status.lock();
        status.last_used_at.is_some() || status.is_closed
    }

    /// Whether `key` is that of the last keyed write to its state.
    pub(super) fn has_key(&self, key: &str) -> bool {
        let record = self.0.status.lock().last_key_record;
        record.is_some_and(|record| record.hash == Checksum::compute(key.as_bytes()))
    }

    /// Frees its state, rolls back its transactions, and makes every later request fail.
    pub fn close(&self) {
        self.0.status.lock().is_closed = true;
    }

    /// Fails for good once the session is closed or has lost its state: an unqualified name might
    /// now resolve to another table.
    pub fn check_usable(&self) -> Result<()> {
        let status = self.0.status.lock();
        let is_lost = status.last_used_at.is_some()
            && (self.0.connection.try_lock()).is_ok_and(|slot| slot.is_none());
        match status.is_closed || is_lost {
            true => Err(SequencerError::SessionLost),
            false => Ok(()),
        }
    }

    pub(super) fn downgrade(&self) -> WeakSession {
        WeakSession(Arc::downgrade(&self.0))
    }
}

/// The sessions that have state.
pub struct Sessions {
    runtime: Arc<Runtime>,
    sessions: Mutex<Vec<Weak<SessionInner>>>,
}

impl Sessions {
    pub fn new(runtime: &Arc<Runtime>) -> Arc<Self> {
        let (runtime, sessions) = (runtime.clone(), Mutex::default());
        Arc::new(Self { runtime, sessions })
    }

    /// Returns the session's connection if it has state, and a pooled one otherwise.
    pub async fn lease_connection(&self, session: &Session) -> Result<ConnectionLease> {
        let mut lease = ConnectionLease {
            connection: None,
            slot: None,
            session: session.downgrade(),
            is_abandoned: false,
        };
        if session.has_state() {
            if session.0.status.lock().is_in_transaction {
                return Err(SequencerError::Invalid(
                    "the session's temporary objects are in use by its open transaction: send the request in that transaction, or end it first".to_owned(),
                ));
            }
            let mut slot = session.0.connection.clone().lock_owned().await;
            let connection = slot.take().filter(|_| !lease.session.is_closed());
            lease.connection = Some(connection.ok_or(SequencerError::SessionLost)?);
            lease.slot = Some(slot);
            return Ok(lease);
        }
        lease.connection = Some(self.runtime.connections.acquire().await?);
        Ok(lease)
    }

    /// Makes the leased connection the session's own. Call it before the connection gets state.
    pub fn bind_connection(&self, lease: &mut ConnectionLease) -> Result<()> {
        if lease.slot.is_some() {
            return Ok(());
        }
        let session = (lease.session.0.upgrade()).ok_or(SequencerError::SessionLost)?;
        let slot = session
            .connection
            .clone()
            .try_lock_owned()
            .ok()
            .filter(|_| session.status.lock().last_used_at.is_none());
        let slot = slot.ok_or_else(|| {
            SequencerError::Conflict(
                "a concurrent request created state in the same session".to_owned(),
            )
        })?;
        let mut sessions = self.sessions.lock();
        sessions.retain(|session| session.strong_count() > 0);
        if sessions.len() >= MAX_STATEFUL_SESSIONS {
            return Err(SequencerError::ResourceExhausted(format!(
                "{MAX_STATEFUL_SESSIONS} sessions have temporary objects or settings, which is the limit"
            )));
        }
        sessions.push(Arc::downgrade(&session));
        session.status.lock().last_used_at = Some(Instant::now());
        lease.slot = Some(slot);
        Ok(())
    }

    /// Closes the leased connection, and continues on one without state. A failure closes the session.
    pub async fn replace_connection(&self, lease: &mut ConnectionLease) -> Result<()> {
        let connection = (self.runtime.connections.acquire().await)
            .inspect_err(|_| lease.record_commit_error(&SequencerError::SessionLost))?;
        lease.connection = Some(connection);
        Ok(())
    }

    /// The connection has no open transaction.
    pub fn release_connection(&self, mut lease: ConnectionLease) {
        let connection = lease
            .connection
            .take()
            .expect("a lease has a connection until its end");
        match &mut lease.slot {
            _ if lease.is_abandoned => {}
            Some(slot) => **slot = Some(connection),
            None => self.runtime.connections.release(connection),
        }
    }

    /// Closes the connections of idle and closed sessions, or of all sessions.
    pub fn close_sessions(&self, closes_all: bool) {
        self.sessions.lock().retain(|session| {
            let Some(session) = session.upgrade() else {
                return false;
            };
            let status = session.status.lock();
            let timeout = self.runtime.options.session_idle_timeout;
            let is_idle = (status.last_used_at).is_some_and(|time| time.elapsed() >= timeout);
            if (closes_all || is_idle || status.is_closed)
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
    /// A call on the connection was dropped, so its release closes it.
    pub is_abandoned: bool,
}

impl ConnectionLease {
    pub fn has_state(&self) -> bool {
        self.slot.is_some()
    }

    pub fn get_last_key_record(&self) -> Option<KeyRecord> {
        self.session.0.upgrade()?.status.lock().last_key_record
    }

    pub fn set_last_key_record(&self, record: KeyRecord) {
        if let Some(session) = self.session.0.upgrade() {
            session.status.lock().last_key_record = Some(record);
        }
    }

    /// Closes the session if `error` is `SessionLost`.
    pub fn record_commit_error(&self, error: &SequencerError) {
        if let (SequencerError::SessionLost, Some(session)) = (error, self.session.0.upgrade()) {
            session.status.lock().is_closed = true;
        }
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
            status.last_used_at = Some(Instant::now());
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
