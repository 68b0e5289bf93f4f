//! Typed calls over any transport.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagelayer_core::encoding;

use crate::{Lane, Request, RpcError};

/// Carries encoded requests, under one token, to the [`crate::Router`] at an address.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn send(
        &self,
        address: &str,
        lane: Lane,
        method: &'static str,
        body: Bytes,
    ) -> Result<Bytes, RpcError>;
}

#[derive(Clone)]
pub struct RpcClient(Arc<dyn Transport>);

impl RpcClient {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self(transport)
    }

    /// Sends `request` once. Concurrent calls may be handled in any order, and a handler runs to
    /// completion even if this future is dropped.
    pub async fn call<R: Request>(
        &self,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let reply = self.0.send(
            address,
            request.lane(),
            R::METHOD,
            encoding::encode(request).into(),
        );
        let body =
            tokio::time::timeout(timeout, reply)
                .await
                .map_err(|_| RpcError::Timeout {
                    address: address.to_owned(),
                    timeout,
                })??;
        encoding::decode(&body).map_err(|error| {
            RpcError::Protocol(format!("reply to {} from {address}: {error}", R::METHOD))
        })
    }
}
