//! Tells the metadata leader up to which time the database's seals are committed, so that a lookup
//! by a recent time need not wait for the longest possible seal.

use std::time::Duration;

use pagelayer_client::{ClientError, Cluster};
use pagelayer_core::DatabaseId;
use pagelayer_rpc::protocol::metadata::ReportSealProgress;
use tokio::time::sleep;

use crate::sequencer::Sequencer;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub(super) async fn report_seal_progress(
    cluster: Cluster,
    database_id: DatabaseId,
    sequencer: Sequencer,
) -> Result<(), ClientError> {
    loop {
        if let Some(next_cut_time) = sequencer.get_next_cut_time() {
            let report = ReportSealProgress {
                database_id,
                epoch: sequencer.get_epoch(),
                next_cut_time,
            };
            // A lost report only delays lookups.
            drop(cluster.call_with_timeout(report, REPORT_TIMEOUT).await);
        }
        sleep(REPORT_INTERVAL).await;
    }
}
