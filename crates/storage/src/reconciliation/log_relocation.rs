//! Moves log replicas off nodes that are draining or lost, also for a database without a gateway.
//!
//! The node that will take a replica closes the segment if no gateway does, copies it, and only then
//! names itself in Raft.
//!
//! Once two replicas of an open segment have restarted, closing it needs all three (I8). So a restarted
//! node also closes an open segment that no gateway owns, before a replica can be lost. So does any
//! replica once the database has had no gateway for a while, before a power loss can restart them all.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::{ClientError, Cluster, close_log};
use pagelayer_core::{DatabaseId, NodeId};
use pagelayer_rpc::protocol::metadata::{
    AcquireGateway, Acquisition, ClusterView, GatewayInfo, GetActiveGateway, GetGatewaySilence,
    GetStatus, LogSegment, MoveLogReplica, ReleaseGateway, StorageNodeState, StorageReport,
};
use tokio::time::{Instant, sleep, timeout};

use super::log::{find_open_end, list_segments, repair_segment};
use super::peers::Peers;
use super::{RootsReceiver, wait_for_roots};
use crate::rate_limiter::RateLimiter;
use crate::service::Service;

/// The lease is not renewed, so a gateway that starts meanwhile takes over.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// After a restart of the whole cluster, the gateways get this long to recover their own logs.
const GATEWAY_START_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub async fn run_relocation(
    service: Arc<Service>,
    peers: Arc<Peers>,
    limiter: Arc<RateLimiter>,
    mut receiver: RootsReceiver,
) {
    let started_at = Instant::now();
    let mut idle_check_at = started_at + IDLE_CHECK_INTERVAL;
    while let Some(roots) = wait_for_roots(&mut receiver).await {
        let mut has_failed = false;
        let checks_idleness = Instant::now() >= idle_check_at;
        if checks_idleness {
            idle_check_at = Instant::now() + IDLE_CHECK_INTERVAL;
        }
        for segment in list_segments(&roots) {
            let close = close_if_due(&service, &peers, segment, started_at, checks_idleness);
            if let Err(error) = close.await {
                let segment_id = segment.header.segment_id;
                tracing::warn!(%segment_id, %error, "cannot close a log segment without a gateway");
                has_failed = true;
            }
            if let Err(error) = relocate_replica(&service, &peers, &limiter, segment).await {
                let segment_id = segment.header.segment_id;
                tracing::warn!(%segment_id, %error, "cannot move a log replica to this node");
                has_failed = true;
            }
        }
        if has_failed {
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn close_if_due(
    service: &Service,
    peers: &Peers,
    segment: &LogSegment,
    started_at: Instant,
    checks_idleness: bool,
) -> Result<(), ClientError> {
    let (cluster, database_id) = (&peers.cluster, segment.header.database_id);
    let view = cluster.view();
    let restarted_ids = Vec::from_iter(segment.replicas.iter().filter_map(|(node_id, boot_id)| {
        (view.storage_nodes.get(node_id)?.boot_id != *boot_id).then_some(*node_id)
    }));
    let is_replica = (segment.replicas.iter()).any(|(node_id, _)| *node_id == peers.local_id);
    let is_due = segment.end_position.is_none()
        && if restarted_ids.contains(&peers.local_id) {
            restarted_ids.len() == 1 || started_at.elapsed() >= GATEWAY_START_TIMEOUT
        } else {
            is_replica
                && checks_idleness
                && (cluster.call(GetGatewaySilence { database_id }).await)
                    .is_ok_and(|silence| silence >= GATEWAY_START_TIMEOUT)
        };
    // A close that has to wait for a replica would keep the lease from a gateway.
    if !is_due
        || (cluster.call(GetActiveGateway { database_id }).await?).is_some()
        || !find_open_end(service, peers, segment).await.1
    {
        return Ok(());
    }
    close_unowned_log(
        cluster,
        database_id,
        &view.storage_nodes[&peers.local_id].name,
    )
    .await
}

async fn relocate_replica(
    service: &Service,
    peers: &Peers,
    limiter: &RateLimiter,
    segment: &LogSegment,
) -> Result<(), ClientError> {
    let (cluster, header) = (&peers.cluster, segment.header);
    let view = cluster.view();
    let Some((source_node_id, target_ids)) =
        plan_move(&view, segment).filter(|(_, target_ids)| target_ids.contains(&peers.local_id))
    else {
        return Ok(());
    };
    let reports = cluster.call(GetStatus).await?.storage_reports;
    let is_full = |node_id: &NodeId| {
        reports
            .get(node_id)
            .is_some_and(StorageReport::is_disk_full)
    };
    if target_ids.into_iter().min_by_key(is_full) != Some(peers.local_id) {
        return Ok(());
    }
    let Some(end_position) = segment.end_position else {
        let node_name = &view.storage_nodes[&peers.local_id].name;
        return close_unowned_log(cluster, header.database_id, node_name).await;
    };
    let extent = service.log.list_segments().remove(&header.segment_id);
    let position = extent.map_or(header.first_position, |extent| extent.durable_end);
    if !repair_segment(service, peers, limiter, segment, position..end_position).await {
        return Err(ClientError::Unavailable(format!(
            "no reachable node holds the records up to position {end_position}"
        )));
    }
    let request = MoveLogReplica {
        database_id: header.database_id,
        segment_id: header.segment_id,
        expected_replicas: segment.replicas.clone(),
        source_node_id,
        target: (peers.local_id, service.boot_id),
    };
    cluster.call(request).await
}

/// Returns a replica whose node is draining or lost, and the nodes that may replace it.
fn plan_move(view: &ClusterView, segment: &LogSegment) -> Option<(NodeId, Vec<NodeId>)> {
    let replicas = (segment.replicas.iter())
        .filter_map(|(node_id, _)| view.storage_nodes.get_key_value(node_id));
    // A node that is down loses its placement groups after the re-replication delay.
    let (source_id, _) = replicas.clone().find(|(node_id, node)| {
        node.state == StorageNodeState::Draining
            || !(node.is_up || view.placement.iter().any(|group| group.contains(node_id)))
    })?;
    let targets = view.storage_nodes.iter().filter(|(_, target)| {
        target.is_up
            && target.state == StorageNodeState::Active
            && (replicas.clone())
                .all(|(id, node)| id == source_id || node.failure_domain != target.failure_domain)
    });
    Some((*source_id, targets.map(|(id, _)| *id).collect()))
}

/// Does nothing if the database has a gateway, which starts its next segment on other nodes.
async fn close_unowned_log(
    cluster: &Cluster,
    database_id: DatabaseId,
    node_name: &str,
) -> Result<(), ClientError> {
    if (cluster.call(GetActiveGateway { database_id }).await?).is_some() {
        return Ok(());
    }
    let request = AcquireGateway {
        database_id,
        // No gateway can have this name, so the request replaces no live lease.
        gateway: GatewayInfo {
            name: format!("log repair on {node_name}"),
            rpc_address: String::new(),
            flight_uri: String::new(),
            http_uri: String::new(),
        },
        request_id: cluster.context().environment.random_u64(),
    };
    let Acquisition::Granted(grant) = cluster.call(request).await? else {
        return Ok(());
    };
    let result = timeout(CLOSE_TIMEOUT, close_log(cluster, database_id, &grant)).await;
    let epoch = grant.epoch;
    cluster.call(ReleaseGateway { database_id, epoch }).await?;
    result.map_err(|_| {
        ClientError::Unavailable(format!("the log was not closed within {CLOSE_TIMEOUT:?}"))
    })?
}
