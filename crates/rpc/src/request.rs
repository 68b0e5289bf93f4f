//! The types that every call shares.

use std::time::Duration;

use pagelayer_core::Role;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Each lane to a server has its own connections, so a large transfer never delays a small one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Raft, leases and other small requests.
    Control,
    /// Log records, which acknowledgments wait for.
    Log,
    /// Page reads that a query waits for.
    Demand,
    /// Page uploads, prefetch and repair.
    Bulk,
}

pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Includes the service's own errors.
    type Response: Serialize + DeserializeOwned + Send + 'static;
    const METHOD: &'static str;
    const REQUIRED_ROLE: Role;
    /// Whether the request is sent with a [`crate::level_declaration`].
    const DECLARES_FORMAT_LEVEL: bool = false;

    fn lane(&self) -> Lane;
}

/// Implements [`Request`]: `define_request!(Type => Response, "service.method", Reader, Control)`.
/// A last argument, `DECLARES_FORMAT_LEVEL`, sets that constant.
#[macro_export]
macro_rules! define_request {
    ($request:ty => $response:ty, $method:expr, $role:ident, $lane:ident $(, $flag:ident)?) => {
        impl $crate::Request for $request {
            type Response = $response;
            const METHOD: &'static str = $method;
            const REQUIRED_ROLE: $crate::Role = $crate::Role::$role;
            $(const $flag: bool = true;)?

            fn lane(&self) -> $crate::Lane {
                $crate::Lane::$lane
            }
        }
    };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RpcError {
    /// Retry. The server may or may not have handled the request.
    #[error("{address} is unreachable: {reason}")]
    Unreachable { address: String, reason: String },
    /// Retry. The server may or may not have handled the request.
    #[error("{address} did not answer within {timeout:?}")]
    Timeout { address: String, timeout: Duration },
    /// Use other credentials.
    #[error("access denied: {0}")]
    Denied(String),
    /// A retry fails too: the peer runs another version, cluster or role, or a limit is exceeded.
    #[error("protocol error: {0}")]
    Protocol(String),
}

impl RpcError {
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Timeout { .. })
    }

    /// The reply of a server that lacks `method`, as one of an earlier release does.
    pub fn unknown_method(method: &str) -> Self {
        Self::Protocol(format!("this server has no method {method:?}"))
    }

    pub fn unreachable(address: &str, reason: impl ToString) -> Self {
        Self::Unreachable {
            address: address.to_owned(),
            reason: reason.to_string(),
        }
    }
}
