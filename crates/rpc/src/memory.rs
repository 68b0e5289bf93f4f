//! A transport between routers in one process, for tests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use pagelayer_core::Token;
use parking_lot::Mutex;

use crate::level_declaration::DECLARATION_METHOD;
use crate::protocol::metadata::GetFormatLevels;
use crate::{Lane, Request, Router, RpcClient, RpcError, Transport};

#[derive(Default)]
struct NetworkState {
    routers: BTreeMap<String, Arc<Router>>,
    blocked_links: BTreeSet<(String, String)>,
    initial_level_addresses: BTreeSet<String>,
}

#[derive(Clone, Default)]
pub struct MemoryNetwork(Arc<Mutex<NetworkState>>);

impl MemoryNetwork {
    pub fn bind(&self, address: &str, router: Router) {
        self.0
            .lock()
            .routers
            .insert(address.to_owned(), Arc::new(router));
    }

    /// Makes calls to `address` fail at once.
    pub fn unbind(&self, address: &str) {
        self.0.lock().routers.remove(address);
    }

    /// Drops, or stops dropping, the requests and replies that `source` sends to `destination`.
    pub fn set_blocked(&self, source: &str, destination: &str, is_blocked: bool) {
        let link = (source.to_owned(), destination.to_owned());
        let blocked_links = &mut self.0.lock().blocked_links;
        if is_blocked {
            blocked_links.insert(link);
        } else {
            blocked_links.remove(&link);
        }
    }

    /// Makes the process at `address` appear as one of release 0.3.1, which neither declares nor
    /// reports a format level, or ends that.
    pub fn set_initial_level(&self, address: &str, is_initial: bool) {
        let addresses = &mut self.0.lock().initial_level_addresses;
        if is_initial {
            addresses.insert(address.to_owned());
        } else {
            addresses.remove(address);
        }
    }

    fn has_initial_level(&self, address: &str) -> bool {
        self.0.lock().initial_level_addresses.contains(address)
    }

    pub fn create_client(&self, source_address: &str, token: &Token) -> RpcClient {
        RpcClient::new(Arc::new(MemoryTransport {
            network: self.clone(),
            source_address: source_address.to_owned(),
            token_hash: token.hash(),
        }))
    }

    async fn cross_link(&self, source: &str, destination: &str) {
        let is_blocked = self
            .0
            .lock()
            .blocked_links
            .contains(&(source.to_owned(), destination.to_owned()));
        if is_blocked {
            std::future::pending::<()>().await;
        }
    }
}

struct MemoryTransport {
    network: MemoryNetwork,
    source_address: String,
    token_hash: String,
}

#[async_trait]
impl Transport for MemoryTransport {
    async fn send(
        &self,
        address: &str,
        _lane: Lane,
        method: &'static str,
        body: Bytes,
    ) -> Result<Bytes, RpcError> {
        self.network.cross_link(&self.source_address, address).await;
        let router = self.network.0.lock().routers.get(address).cloned();
        let router = router.ok_or_else(|| RpcError::unreachable(address, "connection refused"))?;
        if [DECLARATION_METHOD, GetFormatLevels::METHOD].contains(&method)
            && (self.network.has_initial_level(address)
                || self.network.has_initial_level(&self.source_address))
        {
            return Err(RpcError::unknown_method(method));
        }
        let token_hash = self.token_hash.clone();
        let reply =
            tokio::spawn(async move { router.dispatch(&token_hash, method, body).await }).await;
        self.network.cross_link(address, &self.source_address).await;
        reply.map_err(|error| RpcError::unreachable(address, error))?
    }
}
