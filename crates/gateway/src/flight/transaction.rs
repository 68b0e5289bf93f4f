//! How a request names its transaction.
//!
//! The ADBC driver sends no transaction id with a bulk ingest, and a stale one with a statement that
//! it prepared before the last commit. Two sources supply the id, since neither suffices alone:
//!
//! - The connection remembers its open transaction, but gRPC reconnects silently after a failover.
//! - The driver replaces its `authorization` header with the one in a response, so
//!   `BeginTransaction` answers `Bearer TOKEN;transaction=ID` and `EndTransaction` answers
//!   `Bearer TOKEN;transaction=none`. After a streaming call such as these it does so on another
//!   goroutine, so its next request may still carry the previous header.
//!
//! The connection therefore decides once it has seen either call, and the header until then. Both
//! apply only to clients that echo the header. `GetSqlInfo`, a unary call that the driver needs
//! before any transaction, gives them their first one. See journal/flight-transactions.md.

use bytes::Bytes;
use tonic::metadata::MetadataMap;
use tonic::{Response, Status};

use super::{FlightSession, create_invalid_status};
use crate::sequencer::TransactionId;

const HEADER_NAME: &str = "authorization";
const SEPARATOR: &str = ";transaction=";
const NO_TRANSACTION: &str = "none";

pub struct Authorization {
    pub credentials: String,
    /// Whether the header is one that a gateway announced.
    is_echoed: bool,
    transaction_id: Option<TransactionId>,
}

impl Authorization {
    pub fn parse(header: &str) -> Self {
        let parts = header
            .split_once(SEPARATOR)
            .and_then(|(credentials, id)| match id {
                NO_TRANSACTION => Some((credentials, None)),
                id => Some((credentials, Some(TransactionId(id.parse().ok()?)))),
            });
        Self {
            credentials: parts
                .map_or(header, |(credentials, _)| credentials)
                .to_owned(),
            is_echoed: parts.is_some(),
            transaction_id: parts.and_then(|(_, id)| id),
        }
    }

    /// The transaction of a request whose message names none.
    pub(super) fn get_implicit_transaction(
        &self,
        session: &FlightSession,
    ) -> Option<TransactionId> {
        let transaction_id = session
            .get_open_transaction()
            .unwrap_or(self.transaction_id);
        transaction_id.filter(|_| self.is_echoed)
    }

    pub(super) fn from_metadata(metadata: &MetadataMap) -> Self {
        Self::parse(
            metadata
                .get(HEADER_NAME)
                .and_then(|value| value.to_str().ok())
                .unwrap_or_default(),
        )
    }

    /// Tells the client to send `transaction_id` with its later requests.
    pub(super) fn announce_transaction<T>(
        &self,
        mut response: Response<T>,
        transaction_id: Option<TransactionId>,
    ) -> Result<Response<T>, Status> {
        let id = transaction_id.map_or(NO_TRANSACTION.to_owned(), |id| id.0.to_string());
        let header = format!("{}{SEPARATOR}{id}", self.credentials)
            .parse()
            .map_err(create_invalid_status)?;
        response.metadata_mut().insert(HEADER_NAME, header);
        Ok(response)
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
