//! A process's connection to the cluster: the metadata service, the view, and shared read state.

mod broadcast;
mod format_level;
mod gateway_absence;
mod health;
mod metadata;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use health::{NodeHealth, race_nodes};
use metadata::MetadataClient;
use pagelayer_core::{DatabaseId, FormatLevel, NodeId};
use pagelayer_rpc::protocol::gateway::GatewayError;
use pagelayer_rpc::protocol::metadata::{
    ClusterView, GetActiveGateway, MetadataError, MetadataResult, WatchCluster,
};
use pagelayer_rpc::{ProcessContext, Recipient, Request, RpcError};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::compaction::GarbageScans;
use crate::layers::{ChunkCache, ChunkSource};
use crate::{ClientError, Result};

const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(30);
const VIEW_POLL_WAIT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Clones share all state. The view is watched until the last clone is dropped.
#[derive(Clone)]
pub struct Cluster(Arc<ClusterConnection>, Option<ChunkSource>);

struct ClusterConnection {
    source: Arc<ViewSource>,
    health: NodeHealth,
    chunk_cache: ChunkCache,
    garbage_scans: GarbageScans,
    /// The highest level that a metadata node has reported.
    format_level: parking_lot::Mutex<FormatLevel>,
    _watcher: AbortOnDropHandle<()>,
}

struct ViewSource {
    context: ProcessContext,
    metadata: MetadataClient,
    view: watch::Sender<Arc<ClusterView>>,
}

impl ViewSource {
    /// Returns the version of the leader's view if it is newer than `known_version`.
    async fn fetch_view(
        &self,
        known_version: Option<u64>,
        max_wait: Duration,
    ) -> Result<Option<u64>> {
        let request = WatchCluster {
            known_version,
            max_wait,
        };
        let timeout = max_wait + DEFAULT_CALL_TIMEOUT;
        let Some(view) = self.metadata.call(&request, max_wait, timeout).await? else {
            return Ok(None);
        };
        let version = view.version;
        self.view.send_if_modified(|current| {
            if version < current.version || **current == view {
                return false;
            }
            // The leader of a new cluster answers before it has stored the bootstrap tokens.
            if !view.tokens.is_empty() {
                self.context.authenticator.update_tokens(&view.tokens);
            }
            let nodes = view.metadata_nodes.iter();
            self.metadata
                .set_addresses(nodes.map(|node| node.address.clone()).collect());
            *current = Arc::new(view);
            true
        });
        Ok(Some(version))
    }

    async fn watch_forever(self: Arc<Self>) {
        let mut known_version = None;
        loop {
            let max_wait = known_version.map_or(Duration::ZERO, |_| VIEW_POLL_WAIT);
            match self.fetch_view(known_version, max_wait).await {
                Ok(version) => known_version = version.or(known_version),
                Err(error) => {
                    tracing::debug!(%error, "watching the cluster view failed");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}

impl Cluster {
    /// Starts watching the cluster view. Requires a tokio runtime, and does not wait for a reply.
    pub fn connect(context: &ProcessContext) -> Self {
        let source = Arc::new(ViewSource {
            context: context.clone(),
            metadata: MetadataClient::new(context),
            view: watch::Sender::default(),
        });
        let shared = ClusterConnection {
            _watcher: AbortOnDropHandle::new(tokio::spawn(source.clone().watch_forever())),
            source,
            health: NodeHealth::default(),
            chunk_cache: ChunkCache::default(),
            garbage_scans: GarbageScans::default(),
            format_level: Default::default(),
        };
        Self(Arc::new(shared), None)
    }

    /// Returns a clone that reads layer chunks from `source`.
    pub fn with_chunk_source(&self, source: ChunkSource) -> Self {
        Self(self.0.clone(), Some(source))
    }

    pub fn context(&self) -> &ProcessContext {
        &self.0.source.context
    }

    /// Sends `request` to the metadata leader, and retries for 30 s.
    pub async fn call<R, T>(&self, request: R) -> Result<T>
    where
        R: Request<Response = MetadataResult<T>>,
    {
        self.call_with_timeout(request, DEFAULT_CALL_TIMEOUT).await
    }

    pub async fn call_with_timeout<R, T>(&self, request: R, timeout: Duration) -> Result<T>
    where
        R: Request<Response = MetadataResult<T>>,
    {
        let metadata = &self.0.source.metadata;
        metadata.call(&request, Duration::ZERO, timeout).await
    }

    /// Like [`Self::call`], for a request that the leader holds for up to `max_wait`.
    pub async fn call_long_poll<R, T>(&self, request: R, max_wait: Duration) -> Result<T>
    where
        R: Request<Response = MetadataResult<T>>,
    {
        let timeout = max_wait + DEFAULT_CALL_TIMEOUT;
        let metadata = &self.0.source.metadata;
        metadata.call(&request, max_wait, timeout).await
    }

    /// The last known view. It is empty until the leader has answered once.
    pub fn view(&self) -> Arc<ClusterView> {
        self.0.source.view.borrow().clone()
    }

    /// Signals each later change of [`Self::view`].
    pub fn subscribe_to_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.0.source.view.subscribe()
    }

    /// Returns a view that is at least as new as the leader's at the time of the call.
    pub async fn refresh_view(&self) -> Result<Arc<ClusterView>> {
        let view = self.view();
        let known_version = (!view.metadata_nodes.is_empty()).then_some(view.version);
        let source = &self.0.source;
        source.fetch_view(known_version, Duration::ZERO).await?;
        Ok(self.view())
    }

    pub async fn find_database(&self, name: &str) -> Result<DatabaseId> {
        if let Some(database_id) = self.view().databases.get(name) {
            return Ok(*database_id);
        }
        let view = self.refresh_view().await?;
        let error = || MetadataError::NotFound(format!("database {name:?}")).into();
        view.databases.get(name).copied().ok_or_else(error)
    }

    /// Sends `request` to the active gateway of a database, and retries across failovers.
    pub async fn call_gateway<R, T>(
        &self,
        database_id: DatabaseId,
        request: R,
        timeout: Duration,
    ) -> Result<T>
    where
        R: Request<Response = Result<T, GatewayError>>,
    {
        let started_at = Instant::now();
        let deadline = started_at + timeout;
        loop {
            let reason = match self.call(GetActiveGateway { database_id }).await? {
                None => {
                    self.check_gateway_exists(database_id, started_at).await?;
                    "the database has no active gateway".to_owned()
                }
                Some(gateway) => {
                    let recipient = self.find_gateway_recipient(database_id).await?;
                    let remaining = deadline.saturating_duration_since(Instant::now());
                    let rpc = &self.context().rpc;
                    tokio::select! {
                        biased;
                        reply = rpc.call_recipient(&recipient, &gateway.rpc_address, &request, remaining) => match reply {
                            Ok(Ok(value)) => return Ok(value),
                            Ok(Err(GatewayError::Rejected(reason))) => return Err(ClientError::Rejected(reason)),
                            Ok(Err(error)) => error.to_string(),
                            Err(error) if error.is_retryable() => error.to_string(),
                            Err(error) => return Err(error.into()),
                        },
                        () = self.wait_for_other_gateway(database_id, &gateway.name) => {
                            format!("gateway {} was replaced", gateway.name)
                        }
                    }
                }
            };
            if Instant::now() + RETRY_DELAY >= deadline {
                return Err(ClientError::Unavailable(format!(
                    "{} did not succeed within {timeout:?}: {reason}",
                    R::METHOD
                )));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn find_gateway_recipient(&self, database_id: DatabaseId) -> Result<Recipient> {
        let find_name = |view: Arc<ClusterView>| {
            let mut databases = view.databases.iter();
            databases.find_map(|(name, id)| (*id == database_id).then(|| name.clone()))
        };
        let database_name = match find_name(self.view()) {
            Some(name) => name,
            None => find_name(self.refresh_view().await?)
                .ok_or_else(|| MetadataError::NotFound(format!("database {database_id}")))?,
        };
        Ok(Recipient::Gateway { database_name })
    }

    /// Returns once another gateway is active and `name` has had time to deliver its reply.
    async fn wait_for_other_gateway(&self, database_id: DatabaseId, name: &str) {
        const CHECK_INTERVAL: Duration = Duration::from_secs(1);
        const REPLY_TIMEOUT: Duration = Duration::from_secs(6);
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Ok(Some(gateway)) = self.call(GetActiveGateway { database_id }).await
                && gateway.name != name
            {
                return sleep(REPLY_TIMEOUT).await;
            }
        }
    }

    /// Sends `request` to one storage node, once.
    pub async fn call_node<R: Request>(
        &self,
        node_id: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let view = self.view();
        let Some(node) = view.storage_nodes.get(&node_id) else {
            let name = format!("storage node {node_id}");
            return Err(RpcError::unreachable(&name, "not in the cluster view"));
        };
        let (rpc, name) = (&self.context().rpc, node.name.clone());
        rpc.call_recipient(
            &Recipient::StorageNode { name },
            &node.address,
            request,
            timeout,
        )
        .await
    }

    pub(crate) fn health(&self) -> &NodeHealth {
        &self.0.health
    }

    pub(crate) fn chunk_cache(&self) -> &ChunkCache {
        &self.0.chunk_cache
    }

    pub(crate) fn chunk_source(&self) -> Option<&ChunkSource> {
        self.1.as_ref()
    }

    pub(crate) fn garbage_scans(&self) -> &GarbageScans {
        &self.0.garbage_scans
    }
}
