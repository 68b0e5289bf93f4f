//! Requests that name their recipient. Another process may have taken over its address, and that
//! one's reply must not count as the recipient's (I8).
//!
//! The body of such a request is the recipient and the inner method, and then the inner request.

use std::fmt;

use bytes::Bytes;
use pagelayer_core::encoding;
use serde::{Deserialize, Serialize};

use crate::{Request, RpcError};

pub(crate) const ADDRESSED_METHOD: &str = "rpc.addressed";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipient {
    StorageNode { name: String },
    Gateway { database_name: String },
}

impl fmt::Display for Recipient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::StorageNode { name } => write!(formatter, "storage node {name:?}"),
            Self::Gateway { database_name } => {
                write!(formatter, "a gateway of database {database_name:?}")
            }
        }
    }
}

pub(crate) fn encode_addressed<R: Request>(recipient: &Recipient, request: &R) -> Bytes {
    encoding::encode(&((recipient, R::METHOD), request)).into()
}

/// Returns the recipient, the inner method and the inner request.
pub(crate) fn decode_addressed(body: &Bytes) -> Result<(Recipient, String, Bytes), RpcError> {
    let ((recipient, method), request) = encoding::decode_prefix(body)
        .map_err(|error| RpcError::Protocol(format!("request {ADDRESSED_METHOD}: {error}")))?;
    Ok((recipient, method, body.slice_ref(request)))
}
