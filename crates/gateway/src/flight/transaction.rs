//! How a request names its transaction.
//!
//! The ADBC driver sends no transaction id with a bulk ingest, and a stale one with a statement that
//! it prepared before the last commit. Three sources supply the id, since none suffices alone:
//!
//! 1. The connection remembers its open transaction for one term, but gRPC reconnects silently.
//! 2. The driver replaces its `authorization` header with the one in a response, so responses append
//!    a [`ClientState`] to it. After a streaming call the driver does so on another goroutine, so
//!    its next request may still carry the previous state.
//! 3. A client's first `BeginTransaction` durably records its id, so every later gateway knows that
//!    its [`ClientState::Connected`] is stale.
//!
//! A request commits by itself only if these show that its client is in autocommit mode. Otherwise
//! it is refused. See journal/flight-transactions.md.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tonic::metadata::MetadataMap;
use tonic::{Response, Status};

use super::{Call, create_invalid_status};
use crate::sequencer::TransactionId;

const HEADER_NAME: &str = "authorization";
const SEPARATOR: &str = ";transaction=";

/// Names one ADBC connection, across its gRPC connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClientId(pub u64);

impl ClientId {
    /// A header cannot hold a line feed, so no client's idempotency key equals this one.
    fn to_idempotency_key(self) -> String {
        format!("\nbegin {}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ClientState {
    /// The client has learned that transactions are supported, and has begun none.
    Connected(ClientId),
    Open(TransactionId),
    /// With autocommit off, the driver begins the next transaction at once.
    Ended,
}

impl ClientState {
    fn parse(text: &str) -> Option<Self> {
        Some(match text.split_once(':') {
            Some(("none", id)) => Self::Connected(ClientId(id.parse().ok()?)),
            None if text == "ended" => Self::Ended,
            _ => Self::Open(TransactionId(text.parse().ok()?)),
        })
    }
}

impl fmt::Display for ClientState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connected(id) => write!(formatter, "none:{}", id.0),
            Self::Open(id) => write!(formatter, "{}", id.0),
            Self::Ended => formatter.write_str("ended"),
        }
    }
}

pub struct Authorization {
    pub credentials: String,
    /// `None` unless the client echoes a header that a gateway announced.
    state: Option<ClientState>,
}

impl Authorization {
    pub fn parse(header: &str) -> Self {
        let (credentials, state) = header.split_once(SEPARATOR).unwrap_or((header, ""));
        Self {
            credentials: credentials.to_owned(),
            state: ClientState::parse(state),
        }
    }

    /// With OAuth, the echoed header follows the token's own.
    pub(super) fn from_metadata(metadata: &MetadataMap) -> Self {
        let header = metadata.get_all(HEADER_NAME).iter().next_back();
        Self::parse(header.and_then(|value| value.to_str().ok()).unwrap_or(""))
    }

    /// The header that makes the client send `state` with its later requests.
    pub(super) fn create_announcement(&self, state: ClientState) -> Result<MetadataMap, Status> {
        let header = format!("{}{SEPARATOR}{state}", self.credentials);
        let mut metadata = MetadataMap::new();
        metadata.insert(HEADER_NAME, header.parse().map_err(create_invalid_status)?);
        Ok(metadata)
    }

    pub(super) fn announce_state<T>(
        &self,
        mut response: Response<T>,
        state: ClientState,
    ) -> Result<Response<T>, Status> {
        let headers = self.create_announcement(state)?.into_headers();
        response.metadata_mut().as_mut().extend(headers);
        Ok(response)
    }
}

impl Call {
    fn get_client_state(&self) -> Option<ClientState> {
        self.authorization.state.or_else(|| {
            let epoch = self.sequencer.get_epoch();
            let client_id = self.session.get_negotiated_client(epoch);
            client_id.map(ClientState::Connected)
        })
    }

    /// The transaction of a request whose message names none. `None` means autocommit.
    pub(super) fn get_implicit_transaction(&self) -> Result<Option<TransactionId>, Status> {
        let Some(state) = self.get_client_state() else {
            return match self.is_adbc {
                true => Err(Status::aborted(
                    "no gateway answered while this ADBC connection was opened, or the token was not in its database options, so the driver has disabled transactions and would ignore rollback; the request had no effect: open a new connection",
                )),
                false => Ok(None),
            };
        };
        if let Some(transaction_id) = self
            .session
            .get_open_transaction(self.sequencer.get_epoch())
        {
            return Ok(transaction_id);
        }
        match state {
            ClientState::Open(transaction_id) => Ok(Some(transaction_id)),
            ClientState::Connected(id) if !self.sequencer.has_key(&id.to_idempotency_key()) => {
                Ok(None)
            }
            ClientState::Connected(_) | ClientState::Ended => Err(Status::aborted(
                "this connection has used transactions and was interrupted, so its open transaction is unknown; the request had no effect: roll back and start again, or open a new connection if autocommit is on",
            )),
        }
    }

    pub(super) async fn begin_transaction(&self) -> Result<TransactionId, Status> {
        if let Some(ClientState::Connected(id)) = self.get_client_state() {
            self.sequencer.record_key(id.to_idempotency_key()).await?;
        }
        let transaction_id = self.sequencer.begin_transaction().await?;
        self.session
            .set_open_transaction(self.sequencer.get_epoch(), Some(transaction_id));
        Ok(transaction_id)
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
