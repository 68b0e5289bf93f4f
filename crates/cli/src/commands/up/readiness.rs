//! Decides when `up` reports its cluster as ready.

use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode, Uri, header};
use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::{Config, Token};
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::http::connect_http2;
use pagelayer_rpc::protocol::gateway::Seal;
use pagelayer_rpc::protocol::metadata::{
    CheckStorageNodeFilled, ClusterStatus, GetStatus, MetadataError,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::layout::{ClusterLayout, MIN_STORAGE_NODE_COUNT};
use crate::commands::seal::SEAL_TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Waits until every process has joined and has the cluster's tokens, the placement exists, and each
/// mount shows every acknowledged write. `removed_names` gains each storage node that exits as no member.
pub async fn wait_until_ready(
    layout: &ClusterLayout,
    removed_names: &Mutex<Vec<String>>,
) -> anyhow::Result<()> {
    let cluster = Cluster::connect(&ProcessContext::from_config(Config::load(&layout.config)?)?);
    let status = loop {
        match cluster.call(GetStatus).await {
            Ok(status) if has_joined(layout, &status, removed_names.lock().len()) => {
                break status;
            }
            Err(error) if !error.is_retryable() => return Err(error.into()),
            _ => sleep(POLL_INTERVAL).await,
        }
    };
    if layout.is_new {
        wait_for_balanced_placement(&cluster, &status).await?;
    }
    let database_id = cluster.find_database(&layout.database).await?;
    match cluster.call_gateway(database_id, Seal, SEAL_TIMEOUT).await {
        // The gateway is halted. Readers and `recover` need the cluster to stay up.
        Err(ClientError::Rejected(reason)) => eprintln!("warning: {reason}"),
        result => drop(result?),
    }
    for mount_point in &layout.mounts {
        let latest_path = mount_point.join(&layout.database).join("latest");
        while tokio::fs::read_link(&latest_path).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    }
    for service in &layout.query_services {
        let address = service.http_uri.trim_start_matches("http://");
        while tokio::net::TcpStream::connect(address).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    }
    for process in &layout.processes {
        let uri = process.metrics_uri.parse()?;
        while !removed_names.lock().contains(&process.name)
            && !has_tokens(&cluster, &uri, &layout.reader_token).await
        {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn has_joined(layout: &ClusterLayout, status: &ClusterStatus, removed_count: usize) -> bool {
    let storage_nodes = (layout.processes.iter()).filter(|process| process.role == "storage");
    let has_gateways = status.databases.iter().any(|database| {
        database.name == layout.database
            && database.active_gateway.is_some()
            && database.gateways.len() >= layout.gateways.len()
    });
    has_gateways
        && status.unreachable_metadata_nodes.is_empty()
        && status.storage_reports.len() >= storage_nodes.count() - removed_count
        && !status.view.tokens.is_empty()
        && !status.view.placement.is_empty()
}

/// The first three nodes get every placement group if a gateway starts before the others register.
async fn wait_for_balanced_placement(
    cluster: &Cluster,
    status: &ClusterStatus,
) -> anyhow::Result<()> {
    let Some(node) = (status.view.storage_nodes.values()).nth(MIN_STORAGE_NODE_COUNT) else {
        return Ok(());
    };
    loop {
        let name = node.name.clone();
        match cluster.call(CheckStorageNodeFilled { name }).await {
            Err(ClientError::Metadata(MetadataError::Conflict(_))) => sleep(POLL_INTERVAL).await,
            result => return Ok(result?),
        }
    }
}

/// A process answers 503 to a token that it does not know until it has loaded the cluster's tokens.
async fn has_tokens(cluster: &Cluster, metrics_uri: &Uri, token: &Token) -> bool {
    let fetch_status = async {
        let address = metrics_uri.authority()?.as_str();
        let mut sender = connect_http2(&cluster.context().tls, address).await.ok()?;
        let authorization = format!("Bearer {}", token.expose_secret());
        let request = Request::get(metrics_uri).header(header::AUTHORIZATION, authorization);
        let response = sender.send_request(request.body(Body::empty()).ok()?).await;
        Some(response.ok()?.status())
    };
    (fetch_status.await).is_some_and(|status| status != StatusCode::SERVICE_UNAVAILABLE)
}
