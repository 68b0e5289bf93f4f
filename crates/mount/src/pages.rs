//! Where page bytes come from: the cache, then the storage nodes.

use bytes::Bytes;
use pagelayer_client::{Cluster, PageCache, Result};
use pagelayer_core::PageRef;
use pagelayer_rpc::protocol::storage::ReadPriority;

pub struct PageSource {
    pub cache: PageCache,
    cluster: Cluster,
}

impl PageSource {
    pub fn new(cluster: Cluster, cache: PageCache) -> Self {
        Self { cache, cluster }
    }

    /// Returns verified bytes, without counting a read towards the page's retention in the cache.
    pub async fn load(&self, page: PageRef, priority: ReadPriority) -> Result<Bytes> {
        let fetch = async {
            metrics::counter!("pagelayer_mount_storage_pages_total").increment(1);
            self.cluster.read_page(page, priority).await
        };
        self.cache.prefetch(&page, fetch).await
    }
}
