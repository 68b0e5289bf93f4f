//! Dispatches requests to handlers after checking the caller's role.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pagelayer_core::{FormatLevel, Role, encoding};

use crate::level_declaration::{DECLARATION_METHOD, decode_declaration};
use crate::recipient::{ADDRESSED_METHOD, decode_addressed};
use crate::{Authenticator, Principal, Recipient, Request, RpcError};

type Handler = dyn Fn(Principal, FormatLevel, Bytes) -> BoxFuture<'static, Result<Bytes, RpcError>>
    + Send
    + Sync;

#[derive(Clone)]
pub struct Router {
    authenticator: Authenticator,
    identity: Option<Recipient>,
    routes: BTreeMap<&'static str, (Role, Arc<Handler>)>,
}

impl Router {
    pub fn new(authenticator: Authenticator) -> Self {
        Self {
            authenticator,
            identity: None,
            routes: BTreeMap::new(),
        }
    }

    /// Accepts the requests that are addressed to `identity`.
    pub fn with_identity(self, identity: Recipient) -> Self {
        Self {
            identity: Some(identity),
            ..self
        }
    }

    /// Registers `handler` for `R`. Each request runs in its own task, with a clone of `state`.
    pub fn add_route<R, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, R) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        R: Request,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.add_route_with_principal(state, move |state, _, request| handler(state, request))
    }

    /// Like `add_route`, for a response that depends on the caller's token.
    pub fn add_route_with_principal<R, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Principal, R) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        R: Request,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.insert_route(state, move |state, principal, _, request| {
            handler(state, principal, request)
        })
    }

    /// Like `add_route`, for a response that depends on the format level that the caller supports.
    pub fn add_route_with_format_level<R, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, FormatLevel, R) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        R: Request,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = R::Response> + Send + 'static,
    {
        const { assert!(R::DECLARES_FORMAT_LEVEL) };
        self.insert_route(state, move |state, _, level, request| {
            handler(state, level, request)
        })
    }

    fn insert_route<R, S, F>(
        &mut self,
        state: &S,
        handler: impl Fn(S, Principal, FormatLevel, R) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        R: Request,
        S: Clone + Send + Sync + 'static,
        F: Future<Output = R::Response> + Send + 'static,
    {
        let state = state.clone();
        let decode_and_handle = move |principal, level, body: Bytes| {
            let response = encoding::decode(&body)
                .map(|request| handler(state.clone(), principal, level, request));
            async move {
                let response = response.map_err(|error| {
                    RpcError::Protocol(format!("request {}: {error}", R::METHOD))
                })?;
                Ok(encoding::encode(&response.await).into())
            }
            .boxed()
        };
        let previous = self
            .routes
            .insert(R::METHOD, (R::REQUIRED_ROLE, Arc::new(decode_and_handle)));
        assert!(previous.is_none(), "method {} has two handlers", R::METHOD);
        self
    }

    pub(crate) fn authenticator(&self) -> &Authenticator {
        &self.authenticator
    }

    pub async fn dispatch(
        &self,
        token_hash: &str,
        method: &str,
        body: Bytes,
    ) -> Result<Bytes, RpcError> {
        if method == DECLARATION_METHOD {
            let (level, method, request) = decode_declaration(&body)?;
            return (self.run_handler(token_hash, level, &method, body.slice_ref(request))).await;
        }
        let level = FormatLevel::INITIAL;
        if method != ADDRESSED_METHOD {
            return self.run_handler(token_hash, level, method, body).await;
        }
        let (recipient, method, body) = decode_addressed(&body)?;
        if self.identity.as_ref() != Some(&recipient) {
            let reason = "another process answers at its address";
            return Err(RpcError::unreachable(&recipient.to_string(), reason));
        }
        self.run_handler(token_hash, level, &method, body).await
    }

    async fn run_handler(
        &self,
        token_hash: &str,
        caller_level: FormatLevel,
        method: &str,
        body: Bytes,
    ) -> Result<Bytes, RpcError> {
        let (required_role, handler) =
            (self.routes.get(method)).ok_or_else(|| RpcError::unknown_method(method))?;
        let principal = (self.authenticator).authorize_hash(token_hash, *required_role)?;
        principal.check_method(method)?;
        handler(principal, caller_level, body).await
    }
}
