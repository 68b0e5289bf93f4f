//! Finds the services that have a template's partial results, and copies the missing ones.
//!
//! Owners change with the costs of their keys, so they need not be the services that have filled a
//! template. Its *directory*, which depends only on its digest and on the group, lists those.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_analysis::TimeRange;
use pagelayer_reuse::{TableVersion, Template};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, timeout};

use super::peers::{Peers, READMISSION_INTERVAL};
use super::protocol::{Compatibility, GetPartials, RegisterHolder, decode_rows};
use super::routing::RoutingKey;

const MAX_SOURCE_COUNT: usize = 8;
/// After this long without a reply, the next service is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct TemplateCopy {
    pub peers: Arc<Peers>,
    pub compatibility: Compatibility,
    pub template: Arc<Template>,
    pub tables: Vec<TableVersion>,
    pub times: TimeRange,
    /// No further source is asked once at most this many rows are missing.
    pub max_missing_row_count: u64,
}

impl TemplateCopy {
    /// Returns the other services that have had a request for the template. With any, it recurs.
    pub async fn find_holders(
        &self,
        register_locally: impl FnOnce(&RegisterHolder) -> Vec<String>,
    ) -> Vec<Arc<str>> {
        let Some(address) = self.peers.own_address.clone() else {
            return Vec::new();
        };
        let request = RegisterHolder {
            template_digest: self.template.digest.0,
            address,
        };
        let hash = u128::from_le_bytes(request.template_digest) as u64;
        let route = self.peers.find_route(RoutingKey {
            table_hash: hash,
            template_hash: hash,
        });
        let holders = match route.addresses.first() {
            Some(directory) if !self.peers.is_own_address(directory) => {
                let rpc = &self.peers.get_context().rpc;
                (rpc.call(directory, &request, HEDGE_DELAY).await).unwrap_or_default()
            }
            _ => register_locally(&request),
        };
        if !holders.is_empty() {
            self.template.demand.lock().mark_recurring();
        }
        holders.into_iter().map(Arc::from).collect()
    }

    /// Returns once it has what a refresh reads now. The lower tiers follow in the background.
    pub async fn copy_from_peers(self, sources: impl Iterator<Item = Arc<str>>) {
        let mut seen = FxHashSet::default();
        let sources = Vec::from_iter(
            sources
                .filter(|address| {
                    !self.peers.is_own_address(address)
                        && self.peers.is_available(address)
                        && seen.insert(address.clone())
                })
                .take(MAX_SOURCE_COUNT),
        );
        let others = self
            .template
            .cells
            .list_missing_nodes(&self.tables, self.times)
            .others;
        if let Some(source) = self.copy_urgent_nodes(&sources).await
            && !others.is_empty()
        {
            tokio::spawn(async move { self.copy_nodes(&source, others).await });
        }
    }

    /// Returns the last source that had any.
    async fn copy_urgent_nodes(&self, sources: &[Arc<str>]) -> Option<Arc<str>> {
        let (mut sources, mut calls, mut last_source) =
            (sources.iter(), FuturesUnordered::new(), None);
        loop {
            calls.extend(sources.next().map(|address| async move {
                let nodes = self
                    .template
                    .cells
                    .list_missing_nodes(&self.tables, self.times);
                self.copy_nodes(address, nodes.urgent)
                    .await
                    .then_some(address)
            }));
            match timeout(HEDGE_DELAY, calls.next()).await {
                Ok(None) => return last_source,
                Ok(Some(Some(address))) => {
                    last_source = Some(address.clone());
                    if self
                        .template
                        .cells
                        .count_missing_rows(&self.tables, self.times)
                        <= self.max_missing_row_count
                    {
                        return last_source;
                    }
                }
                Ok(Some(None)) | Err(_) => {}
            }
        }
    }

    /// Returns whether the peer had any of `fingerprints`.
    async fn copy_nodes(&self, address: &Arc<str>, fingerprints: Vec<[u8; 16]>) -> bool {
        let request = GetPartials {
            compatibility: self.compatibility.clone(),
            template_digest: self.template.digest.0,
            fingerprints,
        };
        let copy = async {
            let rpc = &self.peers.get_context().rpc;
            let reply = rpc
                .call(address, &request, SOURCE_TIMEOUT)
                .await
                .inspect_err(|error| {
                    self.peers
                        .exclude_peer(address, &error.to_string(), READMISSION_INTERVAL)
                });
            let Some((headers, bytes)) = reply? else {
                return Ok(false);
            };
            metrics::counter!("pagelayer_query_copied_partial_bytes_total")
                .increment(bytes.len() as u64);
            let (template, now) = (self.template.clone(), Instant::now().into_std());
            let import = move || match decode_rows(&bytes)?.batches.pop() {
                Some(rows) => {
                    template.cells.import_partials(&headers, rows, now)?;
                    template.demand.lock().mark_recurring();
                    anyhow::Ok(true)
                }
                None => Ok(false),
            };
            tokio::task::spawn_blocking(import).await?
        };
        copy.await.unwrap_or_else(|error: anyhow::Error| {
            tracing::debug!(%error, %address, "cannot copy partial results");
            false
        })
    }
}
