//! Requests that declare the highest format level that their sender supports (I34).
//!
//! The body of such a request is the level and the inner method, and then the inner request. A
//! request without a declaration comes from a process of `FormatLevel::INITIAL`.

use bytes::Bytes;
use pagelayer_core::{FormatLevel, encoding};

use crate::{Request, RpcError};

pub const DECLARATION_METHOD: &str = "rpc.declare_format_level";

pub(crate) fn encode_declaration<R: Request>(request: &R) -> Bytes {
    encoding::encode(&((FormatLevel::NEWEST, R::METHOD), request)).into()
}

/// Returns the sender's level, the inner method and the inner request.
pub fn decode_declaration(body: &[u8]) -> Result<(FormatLevel, String, &[u8]), RpcError> {
    let ((level, method), request) = encoding::decode_prefix(body)
        .map_err(|error| RpcError::Protocol(format!("request {DECLARATION_METHOD}: {error}")))?;
    Ok((level, method, request))
}
