//! Where page bytes come from: the cache, another mount for a new page, then the storage nodes.
//!
//! A peer is never needed: its bytes are verified like any others (I2), and a reader waits for one
//! no longer than [`DEMAND_HEDGE_DELAY`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_client::{Cluster, PageCache, Result};
use pagelayer_core::{DatabaseId, EncodedPage, PageId, PageRef};
use pagelayer_rpc::protocol::metadata::ListPeers;
use pagelayer_rpc::protocol::storage::ReadPriority;
use pagelayer_rpc::{Router, define_request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::allocator::advise_heap_growth;
use crate::peers::{Parent, PeerSet};

/// After this long, a read that waits for a new page also asks storage.
const DEMAND_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// For each mount between the caller and storage. The child of a failed peer therefore times out
/// first, and serves its own descendants before they would bypass it.
const PEER_TIMEOUT_PER_HOP: Duration = Duration::from_secs(1);
const MIN_MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(3);
/// Limits the metadata leader to 50 listings a second, however many mounts there are.
const MEMBERSHIP_INTERVAL_PER_PEER: Duration = Duration::from_millis(20);
/// The pages of this many of the newest snapshots come from peers. Older ones have no herd.
const NEW_SNAPSHOT_COUNT: usize = 2;

/// Returns the page, which the peer first fetches if it must; `None` if that failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetPeerPage {
    database_id: DatabaseId,
    page: PageRef,
}
define_request!(GetPeerPage => Option<EncodedPage>, "mount.get_page", Reader, Bulk);

#[derive(Default)]
struct Distribution {
    peers: PeerSet,
    new_page_ranges: VecDeque<RangeInclusive<PageId>>,
}

pub struct PageSource {
    pub cache: PageCache,
    /// Where this mount serves its peers, if it does.
    pub peer_address: Option<String>,
    cluster: Cluster,
    distributions: Mutex<BTreeMap<DatabaseId, Distribution>>,
}

impl PageSource {
    pub fn new(cluster: Cluster, cache: PageCache, peer_address: Option<String>) -> Self {
        Self {
            cache,
            peer_address,
            cluster,
            distributions: Mutex::default(),
        }
    }

    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_route(self, |source: Arc<Self>, request: GetPeerPage| async move {
            let load =
                source.load_new_page(request.database_id, request.page, ReadPriority::Prefetch);
            let plain = load.await.ok()?;
            metrics::counter!("pagelayer_mount_peer_served_pages_total").increment(1);
            Some(EncodedPage(plain))
        });
    }

    fn get_boot_time(&self) -> Duration {
        self.cluster.context().environment.boot_time()
    }

    /// Keeps the list of the other mounts of a database current.
    pub async fn watch_peers(&self, database_id: DatabaseId, mount_name: &str) {
        let mut peer_count = 0;
        let mut known_version = None;
        loop {
            let request = ListPeers {
                database_id,
                known_version,
            };
            if let Ok(Some(list)) = self.cluster.call(request).await {
                known_version = Some(list.version);
                let addresses = list.addresses;
                let own_address = self.peer_address.as_deref().unwrap_or(mount_name);
                let mut distributions = self.distributions.lock();
                let peers = &mut distributions.entry(database_id).or_default().peers;
                peers.set_members(own_address, addresses, self.get_boot_time());
                peer_count = peers.get_peer_count() as u32;
                metrics::gauge!("pagelayer_mount_peers").set(peer_count);
            }
            sleep(MIN_MEMBERSHIP_INTERVAL.max(MEMBERSHIP_INTERVAL_PER_PEER * peer_count)).await;
        }
    }

    /// Records the ids of the pages that a seal wrote, which every mount is about to read.
    pub fn add_new_pages(&self, database_id: DatabaseId, page_ids: RangeInclusive<PageId>) {
        let mut distributions = self.distributions.lock();
        let ranges = &mut distributions
            .entry(database_id)
            .or_default()
            .new_page_ranges;
        ranges.push_front(page_ids);
        ranges.truncate(NEW_SNAPSHOT_COUNT);
    }

    /// Returns verified bytes, without counting a read towards the page's retention in the cache.
    pub async fn load(
        &self,
        database_id: DatabaseId,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<Bytes> {
        advise_heap_growth();
        let is_new = self
            .distributions
            .lock()
            .get(&database_id)
            .is_some_and(|distribution| {
                distribution
                    .new_page_ranges
                    .iter()
                    .any(|range| range.contains(&page.id))
            });
        if is_new && !self.cache.contains(&page) {
            return self.load_new_page(database_id, page, priority).await;
        }
        self.cache
            .prefetch(&page, self.fetch_from_storage(page, priority))
            .await
    }

    async fn load_new_page(
        &self,
        database_id: DatabaseId,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<Bytes> {
        let fetch = async {
            match self.fetch_from_peer(database_id, page).await {
                Some(plain) => Ok(plain),
                None => self.fetch_from_storage(page, priority).await,
            }
        };
        // The shared fetch may be another caller's, with a lower priority and no hedge.
        let hedge = async {
            sleep(DEMAND_HEDGE_DELAY).await;
            metrics::counter!("pagelayer_mount_peer_hedges_total").increment(1);
            let plain = self.fetch_from_storage(page, priority).await?;
            self.cache.insert(&page, plain.clone());
            Ok(plain)
        };
        tokio::select! {
            biased;
            result = self.cache.prefetch(&page, fetch) => result,
            result = hedge, if priority == ReadPriority::Demand => result,
        }
    }

    async fn fetch_from_peer(&self, database_id: DatabaseId, page: PageRef) -> Option<Bytes> {
        let now = self.get_boot_time();
        let Parent { address, hop_count } = self
            .distributions
            .lock()
            .get(&database_id)?
            .peers
            .choose_parent(page.id, now)?;
        let request = GetPeerPage { database_id, page };
        let reason = match self
            .cluster
            .context()
            .rpc
            .call(&address, &request, PEER_TIMEOUT_PER_HOP * hop_count)
            .await
        {
            Ok(encoded) => match encoded?.decode(&page) {
                Ok(plain) => {
                    metrics::counter!("pagelayer_mount_peer_pages_total").increment(1);
                    return Some(plain);
                }
                Err(error) => error.to_string(),
            },
            Err(error) => error.to_string(),
        };
        tracing::debug!(%address, reason, "bypassing a peer");
        metrics::counter!("pagelayer_mount_peer_errors_total").increment(1);
        let now = self.get_boot_time();
        self.distributions
            .lock()
            .get_mut(&database_id)?
            .peers
            .exclude(address, now);
        None
    }

    async fn fetch_from_storage(&self, page: PageRef, priority: ReadPriority) -> Result<Bytes> {
        metrics::counter!("pagelayer_mount_storage_pages_total").increment(1);
        self.cluster.read_page(page, priority).await
    }
}
