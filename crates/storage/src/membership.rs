//! Registers the node with the metadata service, and sends its heartbeats.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::NodeId;
use pagelayer_rpc::protocol::metadata::{
    MetadataError, RegisterStorageNode, ReportStorageNode, StorageReport,
};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::options::NodeOptions;
use crate::service::Service;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a heartbeat, the metadata leader marks the node as down.
const DISCONNECTION_TIME: Duration = Duration::from_millis(1500);

/// Retries until the metadata service accepts or refuses the node.
pub async fn register_node(
    service: &Service,
    cluster: &Cluster,
    options: &NodeOptions,
) -> anyhow::Result<NodeId> {
    let request = RegisterStorageNode {
        name: options.name.clone(),
        address: options.address.clone(),
        failure_domain: options.failure_domain.clone(),
        boot_id: service.boot_id,
    };
    loop {
        match cluster.call(request.clone()).await {
            Ok(node_id) => return Ok(node_id),
            Err(error) if error.is_retryable() => tracing::warn!(%error, "cannot register yet"),
            Err(error) => anyhow::bail!("cannot register storage node {}: {error}", options.name),
        }
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Returns once the node has been removed, or replaced by a process with its name on another address.
pub async fn send_heartbeats(
    service: Arc<Service>,
    cluster: Cluster,
    node_id: NodeId,
    options: &NodeOptions,
) -> anyhow::Error {
    let mut ticks = interval(HEARTBEAT_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut acknowledged_at = Instant::now();
    loop {
        ticks.tick().await;
        if acknowledged_at.elapsed() > DISCONNECTION_TIME {
            let mut status = service.status.lock();
            status.disconnected_at = Some(Instant::now());
            status.missing_page_count = None;
        }
        let request = ReportStorageNode {
            node_id,
            boot_id: service.boot_id,
            report: create_report(&service).await,
        };
        match cluster.call_with_timeout(request, HEARTBEAT_TIMEOUT).await {
            Ok(()) => acknowledged_at = Instant::now(),
            Err(ClientError::Metadata(
                error @ (MetadataError::Conflict(_) | MetadataError::NotFound(_)),
            )) => {
                let Ok(view) = cluster.refresh_view().await else {
                    continue;
                };
                let node = view.storage_nodes.get(&node_id);
                if node.is_none_or(|node| node.address != options.address) {
                    return anyhow::anyhow!(
                        "this process is no longer a member of the cluster: {error}"
                    );
                }
                // This process holds the address, so the other one is dead.
                tracing::warn!("a predecessor's registration arrived late: registering again");
                if let Err(error) = register_node(&service, &cluster, options).await {
                    return error;
                }
            }
            Err(error) => tracing::debug!(%error, "heartbeat failed"),
        }
    }
}

async fn create_report(service: &Service) -> StorageReport {
    let disk = service.disk.clone();
    let (usage, available_bytes) = service
        .run_on_pages(move |pages| (pages.get_usage(), disk.available_bytes()))
        .await;
    let (log_bytes, available_bytes) = (service.log.get_used_bytes(), available_bytes.unwrap_or(0));
    metrics::gauge!("pagelayer_storage_pages").set(usage.page_count as f64);
    metrics::gauge!("pagelayer_storage_live_page_bytes").set(usage.live_bytes as f64);
    metrics::gauge!("pagelayer_storage_allocated_page_bytes").set(usage.allocated_bytes as f64);
    metrics::gauge!("pagelayer_storage_log_bytes").set(log_bytes as f64);
    metrics::gauge!("pagelayer_storage_available_bytes").set(available_bytes as f64);
    let status = service.status.lock();
    StorageReport {
        page_count: usage.page_count,
        used_bytes: usage.allocated_bytes + log_bytes,
        available_bytes,
        missing_page_count: (status.missing_page_count.zip(status.missing_segment_count))
            .map(|(page_count, segment_count)| page_count + segment_count),
        surplus_page_count: status.surplus_page_count,
        cluster_version: status.counted_version,
    }
}
