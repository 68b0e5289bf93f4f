//! The session of a request. See journal/sessions.md.
//!
//! - I16: session state belongs to a session id and a token. A registry serves one term.
//! - A session that is not in the registry starts again if it had no state, and is lost otherwise.
//!   Two records tell which. The client's [`SessionHandle`] never expires, but the client may lose
//!   its update. A session key is committed before the reply that reports the state, and is kept
//!   until the client sends the updated handle, or closes the session.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::{HeaderMap, header};
use pagelayer_rpc::{Authenticator, Principal};

use super::connection::ConnectionId;
use super::flight_state::FlightSession;
use super::header::{Authorization, NO_SESSION, SESSION_HEADER, SessionHandle};
use super::registry::{SessionId, SessionKey, SessionRegistry};
use crate::protocol::{REUSE_HEADER, parse_switch};
use crate::{
    Backend, ClientOrigin, KeyLifetime, Protocol, RequestContext, RequestError, Result,
    SNAPSHOT_HEADER, Session, SessionScope,
};

pub type Sessions = SessionRegistry<ClientSession>;

impl Sessions {
    /// The time between calls of `remove_expired`.
    pub const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

    /// Drops expired results, and closes the sessions of revoked tokens.
    pub fn remove_expired(&self, authenticator: &Authenticator) {
        self.retain(|token_name, session| {
            session.flight.remove_expired_results();
            let is_revoked = authenticator.is_revoked(token_name);
            if is_revoked {
                session.engine.close();
            }
            !is_revoked
        });
    }
}

pub struct ClientSession {
    pub engine: Arc<dyn Session>,
    pub flight: FlightSession,
    is_state_recorded: AtomicBool,
}

impl ClientSession {
    pub fn new(engine: Arc<dyn Session>) -> Arc<Self> {
        Arc::new(Self {
            engine,
            flight: FlightSession::default(),
            is_state_recorded: AtomicBool::new(false),
        })
    }
}

/// The sender of a request.
#[derive(Clone)]
pub struct Client {
    pub principal: Principal,
    pub connection_id: ConnectionId,
    pub authorization: Authorization,
    /// `None` if the request names no session.
    pub handle: Option<SessionHandle>,
    pub session: Arc<ClientSession>,
    pub sessions: Arc<Sessions>,
    snapshot: Option<String>,
    may_reuse: bool,
}

impl Client {
    pub fn identify(
        protocol: Protocol,
        headers: &HeaderMap,
        principal: Principal,
        connection_id: ConnectionId,
        sessions: Arc<Sessions>,
        backend: &dyn Backend,
    ) -> Result<Self> {
        let authorization = Authorization::from_last_header(headers);
        let session_header = headers.get(SESSION_HEADER);
        let is_new = session_header.is_some_and(|value| value == "new");
        let handle = match (protocol, session_header) {
            (_, Some(value)) if value == NO_SESSION => None,
            (Protocol::Flight, None) => {
                (authorization.session).or_else(|| SessionHandle::from_cookies(headers))
            }
            (Protocol::Flight, Some(_)) => {
                return Err(RequestError::Invalid(format!(
                    "over Flight SQL the header {SESSION_HEADER} can only be {NO_SESSION:?}: a session uses cookies"
                )));
            }
            (Protocol::Http, None) => None,
            // The client need not read the header of any later reply.
            (Protocol::Http, Some(_)) if is_new => Some(SessionHandle {
                id: SessionId(backend.generate_session_id()),
                has_state: true,
            }),
            (Protocol::Http, Some(value)) => {
                let handle = value.to_str().ok().and_then(SessionHandle::parse);
                Some(handle.filter(|handle| handle.has_state).ok_or_else(|| {
                    RequestError::Invalid(format!(
                        "the header {SESSION_HEADER} is {value:?}: expected \"new\", or its value in an earlier reply"
                    ))
                })?)
            }
        };
        let create_unnamed_session = || match (protocol, session_header) {
            (Protocol::Flight, None) => {
                ClientSession::new(backend.create_session(SessionScope::Unknown))
            }
            _ => ClientSession::new(backend.create_session(SessionScope::Request)),
        };
        let session = handle.map_or_else(create_unnamed_session, |handle| {
            connection_id.record_session(handle.id);
            let token_name = &principal.token_name;
            sessions.get_or_insert(token_name, SessionKey::Id(handle.id), || {
                let engine = backend.create_session(SessionScope::Persistent);
                let is_recorded = backend.has_session_key(&format_state_key(token_name, handle.id))
                    || backend.may_lack_session_keys(handle.id.0);
                if is_recorded || (handle.has_state && !is_new) {
                    engine.close();
                }
                ClientSession::new(engine)
            })
        });
        // No reply takes the flag back.
        if let Some(handle) = handle.filter(|handle| handle.has_state)
            && session.is_state_recorded.swap(false, Ordering::SeqCst)
        {
            backend.release_session_key(&format_state_key(&principal.token_name, handle.id));
        }
        // ADBC appends to a header's earlier values each time that the option is set.
        let get_header = |name| {
            (headers.get_all(name).iter().next_back())
                .map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned())
        };
        Ok(Self {
            snapshot: get_header(SNAPSHOT_HEADER),
            may_reuse: get_header(REUSE_HEADER)
                .map_or(Ok(true), |value| parse_switch(REUSE_HEADER, &value))?,
            principal,
            connection_id,
            authorization,
            handle,
            session,
            sessions,
        })
    }

    pub fn create_context(&self, idempotency_key: Option<String>) -> RequestContext {
        RequestContext {
            origin: ClientOrigin {
                address: self.connection_id.peer_address(),
                process_id: None,
            },
            principal: Some(self.principal.clone()),
            may_read_catalog: false,
            session: self.session.engine.clone(),
            transaction_id: None,
            idempotency_key,
            snapshot: self.snapshot.clone(),
            may_reuse: self.may_reuse,
            input_tables: Vec::new(),
            keyed_request: None,
        }
    }

    /// Frees the session's state and results, and rolls its transactions back.
    pub fn close_session(&self) {
        self.session.engine.close();
        if let Some(handle) = self.handle {
            let key = SessionKey::Id(handle.id);
            self.sessions.remove(&self.principal.token_name, key);
        }
    }

    /// Adds the session's handle to the headers of a reply, if the client's copy is outdated.
    pub async fn announce_session(
        &self,
        protocol: Protocol,
        backend: &dyn Backend,
        headers: &mut HeaderMap,
    ) -> Result<()> {
        let Some(handle) = self.handle else {
            return Ok(());
        };
        if let Protocol::Http = protocol {
            headers.insert(SESSION_HEADER, handle.to_header());
            return Ok(());
        }
        let is_closing = headers.contains_key(header::SET_COOKIE);
        if handle.has_state || is_closing || !self.session.engine.has_state() {
            return Ok(());
        }
        if !self.session.is_state_recorded.load(Ordering::SeqCst) {
            let key = format_state_key(&self.principal.token_name, handle.id);
            let result = backend.record_key(key, KeyLifetime::Session).await;
            result.map_err(|error| {
                self.session.engine.close();
                RequestError::OutcomeUnknown(format!(
                    "the request has run, but its session could not be recorded: {error}"
                ))
            })?;
            self.session.is_state_recorded.store(true, Ordering::SeqCst);
        }
        let handle = SessionHandle {
            has_state: true,
            ..handle
        };
        if self.authorization.session.is_some() {
            let authorization = (headers.get(header::AUTHORIZATION))
                .map_or_else(|| self.authorization.clone(), Authorization::parse);
            let value = authorization.create_header(&authorization.transaction, handle);
            headers.insert(header::AUTHORIZATION, value);
        } else {
            let cookie = SessionHandle::create_cookie(Some(handle));
            headers.insert(header::SET_COOKIE, cookie);
        }
        Ok(())
    }
}

/// A header cannot hold a line feed, so no client's idempotency key equals this one.
pub fn format_state_key(token_name: &str, id: SessionId) -> String {
    format!("\nstate {} {token_name}", id.0)
}
