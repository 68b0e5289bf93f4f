//! The other mounts of one database: who they are, which have failed, and the requests to them.
//!
//! A peer is never needed, and its bytes are verified like any others (I2).

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_client::{Cluster, UploadFeed};
use pagelayer_core::{DatabaseId, EncodedPage, PageId, PageRef};
use pagelayer_rpc::protocol::gateway::WatchUploads;
use pagelayer_rpc::protocol::metadata::{GetActiveGateway, ListPeers};
use pagelayer_rpc::protocol::storage::ReadPriority;
use pagelayer_rpc::{Request, RpcError, define_request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::peers::{CANDIDATE_COUNT, Parent, PeerSet, Stripe};

/// For each mount between the caller and storage. The child of a slow peer therefore times out
/// first, and serves its own descendants before they would bypass it.
const PEER_TIMEOUT_PER_HOP: Duration = Duration::from_secs(1);
/// A ping tells a peer that is gone from one that waits for the page itself.
const PING_INTERVAL: Duration = Duration::from_millis(200);
const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// An excluded peer is pinged at this interval, and readmitted once it answers.
const READMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that answers pings, but was slow or sent wrong bytes, is left out for this long.
const SLOW_PEER_EXCLUSION: Duration = Duration::from_secs(15);
const MIN_MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(3);
/// Limits the metadata leader to 50 listings a second, however many mounts there are.
const MEMBERSHIP_INTERVAL_PER_PEER: Duration = Duration::from_millis(20);
const UPLOAD_WATCH_TIMEOUT: Duration = UploadFeed::MAX_WAIT.saturating_mul(2);
const UPLOAD_WATCH_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The pages of this many of the newest snapshots come from peers without a referral.
const NEW_SNAPSHOT_COUNT: usize = 2;

/// Returns the page, which the peer first fetches if it must; `None` if that failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPeerPage {
    pub database_id: DatabaseId,
    pub page: PageRef,
    pub priority: ReadPriority,
}

impl Request for GetPeerPage {
    type Response = Option<EncodedPage>;
    const METHOD: &'static str = "mount.get_page";
    const REQUIRED_ROLE: pagelayer_core::Role = pagelayer_core::Role::Reader;

    fn lane(&self) -> pagelayer_rpc::Lane {
        self.priority.get_lane()
    }
}

/// Like [`WatchUploads`], from the peer's copy of the gateway's feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchPeerUploads {
    pub database_id: DatabaseId,
    pub after_id: PageId,
}
define_request!(WatchPeerUploads => Vec<PageRef>, "mount.watch_uploads", Reader, Demand);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;
define_request!(Ping => (), "mount.ping", Reader, Demand);

pub struct Distribution {
    pub uploads: UploadFeed,
    pub peers: Mutex<PeerSet>,
    cluster: Cluster,
    database_id: DatabaseId,
    new_page_ranges: Mutex<VecDeque<RangeInclusive<PageId>>>,
}

impl Distribution {
    pub fn new(cluster: Cluster, database_id: DatabaseId) -> Self {
        Self {
            uploads: UploadFeed::default(),
            peers: Mutex::default(),
            cluster,
            database_id,
            new_page_ranges: Mutex::default(),
        }
    }

    /// Records the ids of the pages that a seal wrote, which every mount is about to read.
    pub fn add_new_pages(&self, page_ids: RangeInclusive<PageId>) {
        let mut ranges = self.new_page_ranges.lock();
        ranges.push_front(page_ids);
        ranges.truncate(NEW_SNAPSHOT_COUNT);
    }

    pub fn is_new_page(&self, page_id: PageId) -> bool {
        let ranges = self.new_page_ranges.lock();
        ranges.iter().any(|range| range.contains(&page_id))
    }

    /// Keeps the list of peers and the upload feed current.
    pub async fn follow_cluster(self: &Arc<Self>, own_address: &str) {
        let mut known_version = None;
        let mut update_members = async || {
            let request = ListPeers {
                database_id: self.database_id,
                known_version,
            };
            if let Ok(Some(list)) = self.cluster.call(request).await {
                known_version = Some(list.version);
                self.peers.lock().set_members(own_address, list.addresses);
            }
            let peer_count = self.peers.lock().get_peer_count() as u32;
            metrics::gauge!("pagelayer_mount_peers").set(peer_count);
            MIN_MEMBERSHIP_INTERVAL.max(MEMBERSHIP_INTERVAL_PER_PEER * peer_count)
        };
        let mut interval = update_members().await;
        let watch_members = async {
            loop {
                sleep(interval).await;
                interval = update_members().await;
            }
        };
        tokio::join!(watch_members, self.watch_uploads());
    }

    /// The feed travels down the first stripe's tree, so only its roots ask the gateway.
    async fn watch_uploads(self: &Arc<Self>) {
        let (mut after_id, mut gateway_address) = (PageId::default(), None);
        loop {
            let parent = self.peers.lock().choose_parent(Stripe::default());
            let pages = match parent {
                Some(parent) => self.poll_peer_uploads(parent, after_id).await,
                None => (self.poll_gateway_uploads(&mut gateway_address, after_id)).await,
            };
            match pages {
                Some(pages) => {
                    after_id = pages.last().map_or(after_id, |page| page.id);
                    self.uploads.add_pages(&pages);
                }
                None => sleep(UPLOAD_WATCH_RETRY_DELAY).await,
            }
        }
    }

    async fn poll_peer_uploads(
        self: &Arc<Self>,
        parent: Parent,
        after_id: PageId,
    ) -> Option<Vec<PageRef>> {
        let request = WatchPeerUploads {
            database_id: self.database_id,
            after_id,
        };
        let rpc = &self.cluster.context().rpc;
        let result = rpc.call(&parent.address, &request, UPLOAD_WATCH_TIMEOUT);
        let exclude = |error| self.exclude_peer(&parent, error, READMISSION_INTERVAL);
        result.await.map_err(exclude).ok()
    }

    /// `known_address` is looked up if it is `None`, and becomes `None` on a failure.
    async fn poll_gateway_uploads(
        &self,
        known_address: &mut Option<String>,
        after_id: PageId,
    ) -> Option<Vec<PageRef>> {
        let database_id = self.database_id;
        let address = match known_address.take() {
            Some(address) => address,
            None => {
                let gateway = self.cluster.call(GetActiveGateway { database_id }).await;
                gateway.ok()??.rpc_address
            }
        };
        let (rpc, request) = (&self.cluster.context().rpc, WatchUploads { after_id });
        let result = rpc.call(&address, &request, UPLOAD_WATCH_TIMEOUT).await;
        let pages = result.ok()?.ok()?;
        *known_address = Some(address);
        Some(pages)
    }

    /// Asks the parent, and its replacements if it fails. `None` means ask storage.
    pub async fn fetch_from_parent(
        self: &Arc<Self>,
        page: PageRef,
        priority: ReadPriority,
    ) -> Option<Bytes> {
        for _ in 0..CANDIDATE_COUNT {
            let parent = self.peers.lock().choose_parent(Stripe::from_page(&page))?;
            if let Ok(plain) = self.fetch_from_peer(parent, page, priority).await {
                return plain;
            }
        }
        None
    }

    /// `None` means ask storage.
    pub async fn fetch_from_backup(self: &Arc<Self>, page: PageRef) -> Option<Bytes> {
        let backup = self.peers.lock().choose_backup(Stripe::from_page(&page))?;
        let fetch = self.fetch_from_peer(backup, page, ReadPriority::Demand);
        fetch.await.ok()?
    }

    /// Fails if the peer has been excluded. Returns `None` if the peer could not get the page.
    ///
    /// The request outlives a caller whose hedge has won, so that a failed peer is still excluded.
    async fn fetch_from_peer(
        self: &Arc<Self>,
        peer: Parent,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<Option<Bytes>, ()> {
        let distribution = self.clone();
        let request = async move { distribution.request_page(&peer, page, priority).await };
        tokio::spawn(request).await.map_err(drop)?
    }

    async fn request_page(
        self: &Arc<Self>,
        peer: &Parent,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<Option<Bytes>, ()> {
        let request = GetPeerPage {
            database_id: self.database_id,
            page,
            priority,
        };
        let rpc = &self.cluster.context().rpc;
        let reply = tokio::select! {
            biased;
            reply = rpc.call(&peer.address, &request, PEER_TIMEOUT_PER_HOP * peer.hop_count) => reply,
            error = self.wait_for_ping_failure(&peer.address) => {
                self.exclude_peer(peer, error, READMISSION_INTERVAL);
                return Err(());
            }
        };
        let encoded = reply.map_err(|error| match error {
            RpcError::Unreachable { .. } => self.exclude_peer(peer, error, READMISSION_INTERVAL),
            _ => self.exclude_peer(peer, error, SLOW_PEER_EXCLUSION),
        })?;
        let plain = encoded.map(|encoded| encoded.decode(&page)).transpose();
        let plain = plain.map_err(|error| self.exclude_peer(peer, error, SLOW_PEER_EXCLUSION))?;
        metrics::counter!("pagelayer_mount_peer_pages_total").increment(plain.is_some().into());
        Ok(plain)
    }

    async fn ping_peer(&self, address: &str) -> Result<(), RpcError> {
        let rpc = &self.cluster.context().rpc;
        rpc.call(address, &Ping, PING_TIMEOUT).await
    }

    async fn wait_for_ping_failure(&self, address: &str) -> RpcError {
        loop {
            sleep(PING_INTERVAL).await;
            if let Err(error) = self.ping_peer(address).await {
                return error;
            }
        }
    }

    /// Leaves the peer out for `min_duration`, and then until it answers a ping.
    fn exclude_peer(
        self: &Arc<Self>,
        peer: &Parent,
        reason: impl ToString,
        min_duration: Duration,
    ) {
        let (distribution, address) = (self.clone(), peer.address.clone());
        if !self.peers.lock().exclude_peer(address.clone()) {
            return;
        }
        tracing::debug!(%address, reason = reason.to_string(), "bypassing a peer");
        metrics::counter!("pagelayer_mount_peer_errors_total").increment(1);
        tokio::spawn(async move {
            sleep(min_duration).await;
            while distribution.peers.lock().is_member(&address)
                && distribution.ping_peer(&address).await.is_err()
            {
                sleep(READMISSION_INTERVAL).await;
            }
            distribution.peers.lock().readmit_peer(&address);
        });
    }
}
