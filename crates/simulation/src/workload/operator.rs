//! The operator: seals, tags, clones and replaces nodes during the run, and audits the cluster after it.

use std::time::Duration;

use anyhow::{Context, bail};
use futures::TryStreamExt;
use pagelayer_client::{ClientError, Cluster, SnapshotReader};
use pagelayer_core::{DatabaseId, PageRef, SnapshotId, SnapshotRecord, SnapshotSelector};
use pagelayer_rpc::protocol::gateway::Seal;
use pagelayer_rpc::protocol::metadata::*;
use pagelayer_rpc::protocol::storage::{CopyState, VerifyPages};
use tokio::time::sleep;

use super::readers::read_snapshot;
use super::{Client, DATABASE_ID};
use crate::history::LatestAnswer;

const SEAL_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the snapshots that must be readable at the end.
pub async fn run_operator(client: &Client, cluster: &Cluster) -> Vec<(DatabaseId, SnapshotId)> {
    let mut kept_snapshots = Vec::new();
    loop {
        sleep(Duration::from_millis(client.random.draw_in(0..4000))).await;
        if client.is_finishing() {
            return kept_snapshots;
        }
        let Ok(record) = seal_now(client, cluster).await else {
            continue;
        };
        let (snapshot_id, name) = (record.id, format!("kept{}", client.random.draw_u64()));
        let database_id = match client.random.draw_in(0..8) {
            0 => {
                let request = TagSnapshot {
                    database_id: DATABASE_ID,
                    snapshot_id,
                    name,
                };
                cluster.call(request).await.map(|()| DATABASE_ID)
            }
            1 => {
                let request = CloneDatabase {
                    source_database_id: DATABASE_ID,
                    snapshot_id,
                    name,
                    request_id: 0,
                };
                cluster.call(request).await
            }
            _ => continue,
        };
        kept_snapshots.extend(database_id.map(|database_id| (database_id, snapshot_id)));
    }
}

/// Drains and removes storage nodes, one at a time. Each is erased, and returns as a new node.
pub async fn replace_storage_nodes(client: &Client, cluster: &Cluster) {
    while client.scenario.replaces_storage_nodes && !client.is_finishing() {
        sleep(Duration::from_millis(client.random.draw_in(0..4000))).await;
        let name = format!("storage-{}", client.random.draw_in(0..4));
        let request = DrainStorageNode {
            name: name.clone(),
            is_draining: true,
        };
        if cluster.call(request).await.is_err() {
            continue;
        }
        while !client.is_finishing() {
            if (cluster.call(RemoveStorageNode { name: name.clone() }).await).is_ok() {
                client.history.lock().removed_nodes.push(name);
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

async fn seal_now(client: &Client, cluster: &Cluster) -> Result<SnapshotRecord, ClientError> {
    let started_ms = client.clock.get_time_ms();
    let record = cluster
        .call_gateway(DATABASE_ID, Seal, SEAL_TIMEOUT)
        .await?;
    let mut events = client.history.lock();
    events.explicit_seals.push((started_ms, record));
    // The seal returns a published snapshot, so no later answer may be older. It may itself have
    // been superseded at any time.
    events.latest_answers.push(LatestAnswer {
        started_ms: 0,
        finished_ms: client.clock.get_time_ms(),
        valid_until_ms: 0,
        snapshot_id: Some(record.id),
    });
    Ok(record)
}

/// Runs once the faults have ended and every write is acknowledged.
pub async fn audit_cluster(
    client: &Client,
    cluster: &Cluster,
    mut kept_snapshots: Vec<(DatabaseId, SnapshotId)>,
) -> anyhow::Result<()> {
    client.set_stage("the final seal");
    let record = loop {
        match seal_now(client, cluster).await {
            Ok(record) => break record,
            Err(error) if error.is_retryable() => sleep(POLL_INTERVAL).await,
            Err(error) => bail!("the final seal failed: {error}"),
        }
    };
    client.set_stage("the final reads");
    let (database_id, selector) = (DATABASE_ID, SnapshotSelector::Latest);
    let request = GetSnapshot {
        database_id,
        selector,
        allow_staged: false,
    };
    let latest_id = cluster.call(request).await?.record.id;
    anyhow::ensure!(
        latest_id >= record.id,
        "P3: the final seal is not published"
    );
    let name = "final".to_owned();
    cluster
        .call(TagSnapshot {
            database_id,
            snapshot_id: latest_id,
            name,
        })
        .await?;
    kept_snapshots.push((database_id, latest_id));
    for (database_id, snapshot_id) in &kept_snapshots {
        (read_snapshot(client, *database_id, *snapshot_id, 1).await?)
            .with_context(|| format!("P4: snapshot {snapshot_id} of database {database_id}"))?;
    }
    if client.scenario.waits_for_repair {
        client.set_stage("the repair of every replica");
        for (database_id, snapshot_id) in kept_snapshots {
            while !is_fully_replicated(cluster, database_id, snapshot_id).await? {
                sleep(POLL_INTERVAL).await;
            }
        }
    }
    Ok(())
}

async fn is_fully_replicated(
    cluster: &Cluster,
    database_id: DatabaseId,
    snapshot_id: SnapshotId,
) -> anyhow::Result<bool> {
    let selector = SnapshotSelector::Id(snapshot_id);
    let reader = SnapshotReader::open(cluster, database_id, selector).await?;
    let pages: Vec<_> = reader.stream_pages().try_collect().await?;
    let view = cluster.refresh_view().await?;
    for node_id in view.storage_nodes.keys() {
        let is_assigned = |page: &PageRef| {
            view.get_replicas(page.id)
                .is_some_and(|nodes| nodes.contains(node_id))
        };
        let pages = pages
            .iter()
            .map(|(_, page)| *page)
            .filter(is_assigned)
            .collect();
        let reply = (cluster.call_node(*node_id, &VerifyPages { pages }, SEAL_TIMEOUT)).await;
        if !matches!(reply, Ok(Ok(states)) if states.iter().all(|state| *state == CopyState::Valid))
        {
            return Ok(false);
        }
    }
    Ok(true)
}
