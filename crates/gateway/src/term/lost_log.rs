//! Finds log segments that have lost records on more than one replica.

use std::time::Duration;

use pagelayer_client::{Cluster, inspect_log};
use pagelayer_rpc::protocol::metadata::LogSegment;
use tokio::time::sleep;

pub(super) const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn wait_for_lost_log(cluster: &Cluster, segments: &[LogSegment]) -> LostLog {
    loop {
        sleep(LOG_CHECK_INTERVAL).await;
        if let Some(error) = find_lost_log(cluster, segments).await {
            return error;
        }
    }
}

pub(super) async fn find_lost_log(cluster: &Cluster, segments: &[LogSegment]) -> Option<LostLog> {
    let mut segments = (inspect_log(cluster, segments, LOG_CHECK_INTERVAL).await).into_iter();
    (segments.find(|health| health.is_lost)).map(|health| LostLog(health.readable_end.0))
}

#[derive(Debug, thiserror::Error)]
#[error("more than one replica has lost log records from position {0} on")]
pub(super) struct LostLog(pub u64);
