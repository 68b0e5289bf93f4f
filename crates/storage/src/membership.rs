//! Registers the node with the metadata service, and sends its heartbeats.
//!
//! Invariant: only a new data directory adds a member, or takes a name from another address. A
//! node that was removed or replaced therefore stays out, however often it is restarted. A
//! directory stores each boot id that it registers, so of two copies only the one that has
//! registered last holds the boot id of the cluster view.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::{BootId, NodeId};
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
/// A node whose disk has not finished a write for this long sends no heartbeat, so it counts as down.
const DISK_TIMEOUT: Duration = Duration::from_secs(15);

/// The node was removed or replaced, so a restart is refused too.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotMemberError(String);

impl NotMemberError {
    pub const EXIT_STATUS: u8 = 3;
}

/// Registers a node whose data directory has never been a member's.
pub async fn register_new_node(
    service: &Service,
    cluster: &Cluster,
    options: &NodeOptions,
) -> anyhow::Result<NodeId> {
    let node_id = send_registration(service, cluster, options).await?;
    (replace_member_files(service).await)
        .context("cannot record the registration in the data directory")?;
    Ok(node_id)
}

/// Registers a node whose data directory has been a member's, unless it was removed or replaced.
pub async fn register_known_node(
    service: &Service,
    cluster: &Cluster,
    options: &NodeOptions,
    member_boot_ids: &[BootId],
) -> anyhow::Result<NodeId> {
    let name = &options.name;
    let create_removal_error = || {
        NotMemberError(format!(
            "storage node {name} was removed from the cluster: to add it again, start it with an empty --data-dir"
        ))
    };
    // A full disk must not prevent a start.
    let warn_on_failure = |result: std::io::Result<()>| {
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store the boot id in the data directory");
        }
    };
    let view = retry_registration(name, || cluster.refresh_view()).await?;
    let mut nodes = view.storage_nodes.iter();
    let (&node_id, node) =
        (nodes.find(|(_, node)| node.name == *name)).ok_or_else(create_removal_error)?;
    // At the node's own address, an operator has put an earlier disk back.
    if node.address != options.address {
        let create_replacement_error = || {
            NotMemberError(format!(
                "another data directory has replaced this one as storage node {name}, at {}: to use this one instead, stop that node and delete the files member-* of this one",
                node.address
            ))
        };
        if !member_boot_ids.is_empty() && !member_boot_ids.contains(&node.boot_id) {
            bail!(create_replacement_error());
        }
        let reply = (cluster.call_node(node_id, &GetReport, HEARTBEAT_TIMEOUT)).await;
        if reply.is_ok_and(|(boot_id, _)| boot_id != service.boot_id) {
            // This directory lacks that process's writes, so it stays refused while that one is down.
            warn_on_failure(replace_member_files(service).await);
            bail!(create_replacement_error());
        }
    }
    // The earlier files stay until the reply, because a crash leaves either boot id in the view.
    if !member_boot_ids.is_empty() {
        warn_on_failure(add_member_file(service).await);
    }
    if send_registration(service, cluster, options).await? != node_id {
        // The removal came after the view was read, so the registration has added a member.
        let request = DrainStorageNode {
            name: name.clone(),
            is_draining: true,
        };
        retry_registration(name, || cluster.call(request.clone())).await?;
        bail!(create_removal_error());
    }
    warn_on_failure(replace_member_files(service).await);
    Ok(node_id)
}

async fn add_member_file(service: &Service) -> std::io::Result<()> {
    let (disk, file) = (service.disk.clone(), FileName::Member(service.boot_id));
    let create_file = move || {
        disk.open(&file.to_string())?;
        disk.sync_directory()
    };
    service.environment.run_blocking(create_file).await
}

/// Leaves only the `Member` file of this process. It renames the others, which needs no free space.
async fn replace_member_files(service: &Service) -> std::io::Result<()> {
    let disk = service.disk.clone();
    let own_name = FileName::Member(service.boot_id).to_string();
    let rename_files = move || {
        for name in disk.list()? {
            if let Some(FileName::Unregistered | FileName::Member(_)) = FileName::parse(&name)
                && name != own_name
            {
                disk.rename(&name, &own_name)?;
            }
        }
        disk.open(&own_name)?;
        disk.sync_directory()
    };
    service.environment.run_blocking(rename_files).await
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
    let mut was_disk_hung = false;
    loop {
        ticks.tick().await;
        if acknowledged_at.elapsed() > DISCONNECTION_TIME {
            let mut status = service.status.lock();
            status.disconnected_at = Some(Instant::now());
            status.missing_page_count = None;
        }
        let is_disk_hung = service.pages.get_write_duration() > DISK_TIMEOUT;
        if is_disk_hung && !was_disk_hung {
            tracing::error!(
                "a disk write has not finished within {DISK_TIMEOUT:?}: this node counts as down until it does"
            );
        }
        was_disk_hung = is_disk_hung;
        if is_disk_hung {
            continue;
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
                    return NotMemberError(format!(
                        "this process is no longer a member of the cluster: {error}"
                    ))
                    .into();
                }
                // This process holds the address, so the other one is dead.
                tracing::warn!("a predecessor's registration arrived late: registering again");
                if let Err(error) =
                    register_known_node(&service, &cluster, options, &[service.boot_id]).await
                {
                    return error;
                }
            }
            Err(error) => tracing::debug!(%error, "heartbeat failed"),
        }
    }
}
