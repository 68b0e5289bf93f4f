//! Typed calls over any transport.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pagelayer_core::encoding;

use crate::level_declaration::{DECLARATION_METHOD, encode_declaration};
use crate::recipient::{ADDRESSED_METHOD, encode_addressed};
use crate::{Lane, Recipient, Request, RpcError};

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
        Self::receive_reply::<R>(address, self.send_request(address, request), timeout).await
    }

    /// Like [`Self::call`], but another process than `recipient` at `address` counts as unreachable.
    pub async fn call_recipient<R: Request>(
        &self,
        recipient: &Recipient,
        address: &str,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let body = encode_addressed(recipient, request);
        let reply = self.0.send(address, request.lane(), ADDRESSED_METHOD, body);
        Self::receive_reply::<R>(address, reply, timeout).await
    }

    async fn send_request<R: Request>(
        &self,
        address: &str,
        request: &R,
    ) -> Result<Bytes, RpcError> {
        if R::DECLARES_FORMAT_LEVEL {
            let body = encode_declaration(request);
            match (self
                .0
                .send(address, request.lane(), DECLARATION_METHOD, body))
            .await
            {
                // A server of release 0.3.1, so the cluster has the initial level.
                Err(error) if error == RpcError::unknown_method(DECLARATION_METHOD) => {}
                reply => return reply,
            }
        }
        let body = encoding::encode(request).into();
        self.0.send(address, request.lane(), R::METHOD, body).await
    }

    async fn receive_reply<R: Request>(
        address: &str,
        reply: impl Future<Output = Result<Bytes, RpcError>>,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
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
