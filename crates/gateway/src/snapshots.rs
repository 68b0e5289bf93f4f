//! The metadata calls that seals and replacements share. Both retry until they are dropped.

use std::time::Duration;

use pagelayer_client::{ClientError, Cluster, compact_database};
use pagelayer_core::{DatabaseId, SnapshotId};
use pagelayer_rpc::Request;
use pagelayer_rpc::protocol::metadata::{MetadataError, MetadataResult, WatchDatabase};

use crate::term_signal::retry_operation;

const WATCH_DURATION: Duration = Duration::from_secs(5);
const COMPACTION_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Sends a request that adds a layer, and compacts while the chain is at its depth limit (I10).
pub(crate) async fn commit_layer<R: Request<Response = MetadataResult<()>> + Clone>(
    cluster: &Cluster,
    database_id: DatabaseId,
    request: R,
) -> Result<(), ClientError> {
    loop {
        match retry_operation(R::METHOD, || cluster.call(request.clone())).await {
            Err(ClientError::Metadata(MetadataError::ChainTooDeep)) => {}
            result => return result,
        }
        match compact_database(cluster, database_id).await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "compaction at the depth limit failed"),
        }
        tokio::time::sleep(COMPACTION_RETRY_INTERVAL).await;
    }
}

pub(crate) async fn wait_until_published(
    cluster: &Cluster,
    database_id: DatabaseId,
    snapshot_id: SnapshotId,
) -> Result<(), ClientError> {
    let mut known_version = None;
    loop {
        let request = WatchDatabase {
            database_id,
            known_version,
            max_wait: WATCH_DURATION,
        };
        let watch = || cluster.call_long_poll(request.clone(), WATCH_DURATION);
        let view = retry_operation("wait for publication", watch).await?;
        if view.latest.is_some_and(|latest| latest.id >= snapshot_id) {
            return Ok(());
        }
        known_version = Some(view.version);
    }
}
