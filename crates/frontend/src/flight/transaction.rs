//! How a request names its transaction.
//!
//! The ADBC driver sends no transaction id with a bulk ingest, and a stale one with a statement that
//! it prepared before the last commit. Three sources supply the id, since none suffices alone:
//!
//! 1. The session remembers its last begin or end for one term. After a reconnect, or behind a
//!    proxy, the driver may have missed that reply, or the gateway a later request: see [`Receipt`].
//! 2. The driver replaces its `authorization` header with the one in a response, so responses append
//!    a [`ClientState`] to it. It loses that update after about 1 streaming call in 100.
//! 3. A client's first `BeginTransaction` durably records its session id, so every later gateway knows that
//!    its [`ClientState::Connected`] is stale.
//!
//! A request commits by itself only if these show that its client is in autocommit mode. Otherwise
//! it is refused. See journal/flight-transactions.md.

use std::fmt;
use std::sync::Arc;

use axum::http::header;
use bytes::Bytes;
use tonic::metadata::MetadataMap;
use tonic::{Response, Status};

use super::Call;
use crate::session::flight_state::{Announcement, ClientState, Receipt};
use crate::session::{ClientSession, SessionHandle, SessionId, SessionKey};
use crate::{KeyLifetime, RequestContext, RequestError, TransactionId};

/// A header cannot hold a line feed, so no client's idempotency key equals this one.
pub(super) fn format_begin_key(session_id: SessionId) -> String {
    format!("\nbegin {}", session_id.0)
}

impl ClientState {
    fn parse(text: &str) -> Option<Self> {
        Some(match text {
            "none" => Self::Connected,
            "ended" => Self::Ended,
            _ => Self::Open(TransactionId(text.parse().ok()?)),
        })
    }
}

impl fmt::Display for ClientState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connected => formatter.write_str("none"),
            Self::Open(id) => write!(formatter, "{}", id.0),
            Self::Ended => formatter.write_str("ended"),
        }
    }
}

impl Call {
    /// `None` unless the client echoes a header that a gateway announced.
    fn get_client_state(&self) -> Option<(ClientState, SessionHandle)> {
        let authorization = &self.client.authorization;
        ClientState::parse(&authorization.transaction).zip(authorization.session)
    }

    /// Adds the header that makes the client send `state` and `handle` with its later requests.
    pub(super) fn write_announcement(
        &self,
        metadata: &mut MetadataMap,
        state: ClientState,
        handle: SessionHandle,
    ) {
        let value = (self.client.authorization).create_header(&state.to_string(), handle);
        metadata.as_mut().insert(header::AUTHORIZATION, value);
    }

    pub(super) fn announce_state<T>(
        &self,
        mut response: Response<T>,
        state: ClientState,
    ) -> Response<T> {
        if let Some((_, handle)) = self.get_client_state() {
            let announcement = Some(Announcement {
                state,
                connection_id: self.client.connection_id.clone(),
                reset_count: self.reset_count.clone(),
                receipt: Receipt::Unknown,
            });
            *self.client.session.flight.last_announcement.lock() = announcement;
            self.write_announcement(response.metadata_mut(), state, handle);
        }
        response
    }

    /// A statement that is not prepared yet names exactly the driver's transaction.
    pub(super) fn observe_transaction(&self, transaction_id: Option<TransactionId>) {
        if let Some(last) = &mut *self.client.session.flight.last_announcement.lock() {
            last.receipt = match (last.state, transaction_id, last.receipt) {
                (ClientState::Open(open_id), Some(id), _) if id == open_id => Receipt::Received,
                (ClientState::Ended, None, _) => Receipt::Received,
                (ClientState::Open(_), None, Receipt::Unknown) => Receipt::Missed,
                (.., receipt) => receipt,
            };
        }
    }

    /// Repeats an update that the driver lost. It loses none after a unary call.
    pub(super) fn repeat_announcement(&self, metadata: &mut MetadataMap) {
        if let Some((state, handle)) = self.get_client_state()
            && let Some(last) = &*self.client.session.flight.last_announcement.lock()
            && last.receipt == Receipt::Received
            && last.state != state
        {
            self.write_announcement(metadata, last.state, handle);
        }
    }

    /// The transaction of a request whose message names none. `None` means autocommit.
    pub(super) fn get_implicit_transaction(&self) -> Result<Option<TransactionId>, Status> {
        let Some((state, handle)) = self.get_client_state() else {
            return match self.is_adbc {
                true => Err(Status::aborted(
                    "no gateway answered while this ADBC connection was opened, or the token was not in its database options, so the driver has disabled transactions and would ignore rollback; the request had no effect: open a new connection",
                )),
                false => Ok(None),
            };
        };
        let mut announcement = self.client.session.flight.last_announcement.lock();
        let known_state = match &mut *announcement {
            Some(last) => {
                if last.state == state && last.receipt == Receipt::Unknown {
                    last.receipt = Receipt::Received;
                }
                let is_same_connection = last.connection_id == self.client.connection_id;
                let has_reply = is_same_connection
                    && !last.connection_id.is_shared()
                    && last.reset_count == self.reset_count;
                match (last.receipt, last.state, state) {
                    (Receipt::Missed, ..) => None,
                    (Receipt::Received, ClientState::Open(_), _) => Some(last.state),
                    (Receipt::Received, ..) if is_same_connection => Some(last.state),
                    _ if has_reply => Some(last.state),
                    (.., ClientState::Open(_)) => Some(state),
                    _ => None,
                }
            }
            None => {
                drop(announcement);
                match state {
                    ClientState::Ended => None,
                    ClientState::Connected
                        if self.backend.has_session_key(&format_begin_key(handle.id)) =>
                    {
                        None
                    }
                    state => Some(state),
                }
            }
        };
        match known_state {
            Some(ClientState::Open(transaction_id)) => Ok(Some(transaction_id)),
            Some(_) => Ok(None),
            None => Err(Status::aborted(
                "this connection has used transactions, and was interrupted, has timed out or passes a multiplexing proxy, so its open transaction is unknown; the request had no effect: roll back and start again, or open a new connection if autocommit is on",
            )),
        }
    }

    /// The transaction that the session began last, unless it has ended.
    pub(super) fn get_announced_transaction(&self) -> Option<TransactionId> {
        match self
            .client
            .session
            .flight
            .last_announcement
            .lock()
            .as_ref()?
            .state
        {
            ClientState::Open(transaction_id) => Some(transaction_id),
            _ => None,
        }
    }

    /// Runs `request` as a part of a transaction, which can commit only if the request succeeds. The
    /// ADBC driver does not end an upload whose source has failed, so an error is not the only failure.
    pub(super) async fn run_in_transaction<T>(
        &self,
        transaction_id: Option<TransactionId>,
        request: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let Some((transaction_id, _)) = transaction_id.map(|id| self.find_transaction(id)) else {
            return request.await;
        };
        self.backend.start_request(transaction_id);
        let result = request.await;
        let error = result.as_ref().err();
        let error = error.map(|status| RequestError::Invalid(status.message().to_owned()));
        self.backend.finish_request(transaction_id, error).await;
        result
    }

    pub(super) async fn begin_transaction(&self) -> Result<TransactionId, Status> {
        if let Some((ClientState::Connected, handle)) = self.get_client_state() {
            self.backend
                .record_key(format_begin_key(handle.id), KeyLifetime::Session)
                .await?;
        }
        let context = self.client.create_context(None);
        let transaction_id = self.backend.begin_transaction(&context).await?;
        let (client, key) = (&self.client, SessionKey::Transaction(transaction_id.0));
        (client.sessions)
            .get_or_insert(&client.principal.token_name, key, || client.session.clone());
        Ok(transaction_id)
    }

    /// Returns the id for the backend, and the session that began the transaction. Another token's
    /// id is replaced by an unused one, so that it behaves like a transaction that has ended.
    pub(super) fn find_transaction(
        &self,
        transaction_id: TransactionId,
    ) -> (TransactionId, Option<Arc<ClientSession>>) {
        let key = SessionKey::Transaction(transaction_id.0);
        match (self.client.sessions).get(&self.client.principal.token_name, key) {
            Some(owner) => (transaction_id, Some(owner)),
            None => (TransactionId(self.backend.generate_id()), None),
        }
    }

    /// Like `find_transaction`, and unregisters it. Keep the context until the transaction has ended.
    pub(super) fn take_transaction(
        &self,
        transaction_id: TransactionId,
    ) -> (TransactionId, RequestContext) {
        // Once a transaction has ended, no reply makes this client's header `Connected` again.
        if let Some((ClientState::Open(_) | ClientState::Ended, handle)) = self.get_client_state() {
            self.backend
                .release_session_key(&format_begin_key(handle.id));
        }
        let key = SessionKey::Transaction(transaction_id.0);
        let (transaction_id, owner) = self.find_transaction(transaction_id);
        (self.client.sessions).remove(&self.client.principal.token_name, key);
        let mut context = self.client.create_context(self.idempotency_key.clone());
        if let Some(owner) = owner {
            context.session = owner.engine.clone();
        }
        (transaction_id, context)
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
