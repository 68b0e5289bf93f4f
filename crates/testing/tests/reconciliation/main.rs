//! Garbage collection, repair and rebalancing in an in-process cluster, under a paused clock.

mod collection;
mod log_segments;
mod repair;
mod verification;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use pagelayer_client::{Cluster, LayerItem};
use pagelayer_core::PageId;
use pagelayer_core::config::Settings;
use pagelayer_rpc::protocol::metadata::GetLiveRoots;
use pagelayer_rpc::protocol::storage::CheckPages;
use pagelayer_testing::{SyntheticDatabase, TestCluster, get_storage_name, wait_until};

const PAGE_BYTES: usize = 16 * 1024;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

struct Fixture {
    cluster: TestCluster,
    client: Cluster,
    database: SyntheticDatabase,
}

impl Fixture {
    /// Only the latest and pinned snapshots are retained.
    async fn start(storage_node_count: usize) -> Self {
        let settings = Settings {
            retention: Duration::ZERO,
            publication_delay: Some(Duration::ZERO),
            gateway_lease_duration: Duration::from_secs(3600),
            lease_duration: Duration::from_secs(3600),
            rereplication_delay: Duration::from_secs(20),
            ..Settings::default()
        };
        let cluster = TestCluster::start_with(1, storage_node_count, settings).await;
        let client = cluster.connect("gateway").await;
        let database = SyntheticDatabase::create(&client, "freight", PAGE_BYTES)
            .await
            .unwrap();
        Self {
            cluster,
            client,
            database,
        }
    }

    /// The pages and chunks that some layer names.
    async fn list_named_pages(&self) -> Vec<PageId> {
        let mut page_ids = BTreeSet::new();
        for database in self.client.call(GetLiveRoots).await.unwrap().databases {
            for layer in database.manifest.layers {
                let items: Vec<_> = self.client.walk_layer(layer).try_collect().await.unwrap();
                page_ids.extend(items.into_iter().filter_map(|item| match item {
                    LayerItem::Chunk(chunk) => Some(chunk.id),
                    LayerItem::Entry(entry) => entry.page.map(|page| page.id),
                }));
            }
        }
        page_ids.into_iter().collect()
    }

    /// Whether the node holds each page. It reads none, so it reveals no damage to the node.
    async fn check_pages(&self, node_name: &str, page_ids: &[PageId]) -> Vec<bool> {
        let request = CheckPages {
            page_ids: page_ids.to_vec(),
        };
        self.client
            .context()
            .rpc
            .call(node_name, &request, CALL_TIMEOUT)
            .await
            .unwrap()
            .unwrap()
    }

    async fn count_copies(
        &self,
        page_ids: &[PageId],
        node_indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<usize> {
        let mut counts = vec![0; page_ids.len()];
        for index in node_indexes {
            let held_flags = self.check_pages(&get_storage_name(index), page_ids).await;
            counts
                .iter_mut()
                .zip(held_flags)
                .for_each(|(count, is_held)| *count += usize::from(is_held));
        }
        counts
    }

    /// Waits until the running nodes hold three copies of each named page and `unsettled_ids`, each
    /// on an assigned node, and nothing else.
    async fn wait_until_reconciled(&self, unsettled_ids: &[PageId]) {
        wait_until("every page has exactly its assigned copies", async || {
            let page_ids = [self.list_named_pages().await, unsettled_ids.to_vec()].concat();
            let status = self.cluster.get_status().await;
            let mut copy_count = 0;
            for (node_id, node) in status
                .view
                .storage_nodes
                .iter()
                .filter(|(_, node)| node.is_up)
            {
                let is_assigned =
                    |id: &PageId| status.view.get_replicas(*id).unwrap().contains(node_id);
                let assigned_ids: Vec<_> = page_ids.iter().copied().filter(is_assigned).collect();
                let is_reported = status.storage_reports.get(node_id).is_some_and(|report| {
                    (
                        report.page_count,
                        report.missing_page_count,
                        report.surplus_page_count,
                    ) == (assigned_ids.len() as u64, Some(0), 0)
                });
                if !is_reported
                    || self
                        .check_pages(&node.name, &assigned_ids)
                        .await
                        .contains(&false)
                {
                    return false;
                }
                copy_count += assigned_ids.len();
            }
            copy_count == 3 * page_ids.len()
        })
        .await;
    }

    /// Writes durable pages that no layer names and that are not settled.
    async fn write_unsettled_pages(&self, page_count: u8) -> Vec<PageId> {
        let mut page_ids = Vec::new();
        for index in 0..page_count {
            page_ids.push(self.database.pages.write(vec![index; 100].into()).await.id);
        }
        self.database.pages.flush().await.unwrap();
        page_ids
    }

    /// Reads the latest snapshot with cold caches.
    async fn verify_latest(&self) {
        self.database
            .latest
            .verify(&self.cluster.connect("reader").await)
            .await
            .unwrap();
    }
}
