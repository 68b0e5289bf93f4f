//! Registers the node with the metadata service, and sends its heartbeats.
//!
//! Invariant: only a new data directory adds a member, or takes the name of a running process. A
//! node that was removed or replaced therefore stays out, however often it is restarted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::NodeId;
use pagelayer_rpc::protocol::metadata::{
    DrainStorageNode, GetReport, MetadataError, RegisterStorageNode, ReportStorageNode,
};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::directory::FileName;
use crate::options::NodeOptions;
use crate::service::Service;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a heartbeat, the metadata leader marks the node as down.
const DISCONNECTION_TIME: Duration = Duration::from_millis(1500);

/// Registers a node whose data directory has never been a member's.
pub async fn register_new_node(
    service: &Service,
    cluster: &Cluster,
    options: &NodeOptions,
) -> anyhow::Result<NodeId> {
    let node_id = send_registration(service, cluster, options).await?;
    let disk = service.disk.clone();
    let remove_marker = move || {
        disk.remove(&FileName::Unregistered.to_string())?;
        disk.sync_directory()
    };
    (service.environment.run_blocking(remove_marker).await)
        .context("cannot record the registration in the data directory")?;
    Ok(node_id)
}

/// Registers a node whose data directory has been a member's, unless it was removed or replaced.
pub async fn register_known_node(
    service: &Service,
    cluster: &Cluster,
    options: &NodeOptions,
) -> anyhow::Result<NodeId> {
    let name = &options.name;
    let describe_removal = || {
        format!(
            "storage node {name} was removed from the cluster: to add it again, start it with an empty --data-dir"
        )
    };
    let view = retry_registration(name, || cluster.refresh_view()).await?;
    let mut nodes = view.storage_nodes.iter();
    let (&node_id, node) =
        (nodes.find(|(_, node)| node.name == *name)).with_context(describe_removal)?;
    if node.address != options.address {
        let reply = cluster
            .call_node(node_id, &GetReport, HEARTBEAT_TIMEOUT)
            .await;
        ensure!(
            !reply.is_ok_and(|(boot_id, _)| boot_id != service.boot_id),
            "another process runs as storage node {name} at {}: stop this one, or that one first",
            node.address
        );
    }
    if send_registration(service, cluster, options).await? != node_id {
        // The removal came after the view was read, so the registration has added a member.
        let request = DrainStorageNode {
            name: name.clone(),
            is_draining: true,
        };
        retry_registration(name, || cluster.call(request.clone())).await?;
        bail!(describe_removal());
    }
    Ok(node_id)
}

async fn send_registration(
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
    retry_registration(&options.name, || cluster.call(request.clone())).await
}

/// Repeats a step of the registration until the metadata service accepts or refuses it.
async fn retry_registration<T, F>(name: &str, call: impl Fn() -> F) -> anyhow::Result<T>
where
    F: Future<Output = Result<T, ClientError>>,
{
    loop {
        match call().await {
            Ok(value) => return Ok(value),
            Err(error) if error.is_retryable() => tracing::warn!(%error, "cannot register yet"),
            Err(error) => bail!("cannot register storage node {name}: {error}"),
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
            report: service.create_report().await,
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
                if let Err(error) = register_known_node(&service, &cluster, options).await {
                    return error;
                }
            }
            Err(error) => tracing::debug!(%error, "heartbeat failed"),
        }
    }
}
