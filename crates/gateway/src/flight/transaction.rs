//! How a request names its transaction.
//!
//! The ADBC driver sends no transaction id with a bulk ingest, and a stale one with a statement that
//! it prepared before the last commit. The connection cannot stand in for the id, because gRPC
//! reconnects silently after a failover. But the driver replaces its `authorization` header with
//! the one in a response, so `BeginTransaction` answers `Bearer TOKEN;transaction=ID`, and
//! `EndTransaction` answers `Bearer TOKEN`.

use bytes::Bytes;
use tonic::metadata::MetadataMap;
use tonic::{Response, Status};

use super::create_invalid_status;
use crate::sequencer::TransactionId;

const HEADER_NAME: &str = "authorization";
const SEPARATOR: &str = ";transaction=";

pub struct Authorization {
    pub credentials: String,
    pub transaction_id: Option<TransactionId>,
}

impl Authorization {
    pub fn parse(header: &str) -> Self {
        let parts = header
            .split_once(SEPARATOR)
            .and_then(|(credentials, id)| Some((credentials, id.parse().ok()?)));
        Self {
            credentials: parts
                .map_or(header, |(credentials, _)| credentials)
                .to_owned(),
            transaction_id: parts.map(|(_, id)| TransactionId(id)),
        }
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
        let suffix = transaction_id
            .map(|id| format!("{SEPARATOR}{}", id.0))
            .unwrap_or_default();
        let header = format!("{}{suffix}", self.credentials)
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
