//! Decides when a request copies partial results.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use pagelayer_analysis::TimeRange;
use pagelayer_core::Timestamp;
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_reuse::{TableVersion, Template};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout};

use super::copy::TemplateCopy;
use super::peers::Peers;
use super::protocol::{Compatibility, RegisterHolder};
use super::replication::ReplicationState;
use super::routing::RoutingKey;
use crate::execute::SharedWork;

const MAX_TEMPLATE_COUNT: usize = 32_768;
const MAX_HOLDER_COUNT: usize = 8;
/// I26: between these bounds, a request waits for a copy as long as its fastest scan would take.
const MIN_COPY_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_COPY_TIMEOUT: Duration = Duration::from_secs(2);
const SCAN_NANOSECONDS_PER_ROW: u64 = 10;
/// Multiplies `--reuse-min-rows`.
const LAG_FACTOR: u64 = 40;
const MIN_COPY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Transfers {
    /// Locked during a copy, so that concurrent requests wait for the same one.
    copied_at: tokio::sync::Mutex<Option<Instant>>,
    /// If this service is the template's directory, the services that have asked for it, oldest first.
    holders: Mutex<Vec<String>>,
    pub(super) replication: Arc<Mutex<ReplicationState>>,
}

/// By template digest.
pub struct TransferTable(Cache<Fingerprint, Arc<Transfers>>);

impl Default for TransferTable {
    fn default() -> Self {
        Self(Cache::new(MAX_TEMPLATE_COUNT))
    }
}

impl TransferTable {
    fn get_transfers(&self, digest: Fingerprint) -> Arc<Transfers> {
        let Ok(transfers) =
            (self.0).get_or_insert_with(&digest, || Ok::<_, Infallible>(Arc::default()));
        transfers
    }

    pub fn register_holder(&self, request: &RegisterHolder) -> Vec<String> {
        let transfers = self.get_transfers(Fingerprint(request.template_digest));
        let mut holders = transfers.holders.lock();
        holders.retain(|address| *address != request.address);
        let others = holders.clone();
        if holders.len() == MAX_HOLDER_COUNT {
            holders.remove(0);
        }
        holders.push(request.address.clone());
        others
    }
}

/// The shared work of one request.
pub struct PartialCopier {
    pub peers: Arc<Peers>,
    pub transfers: Arc<TransferTable>,
    pub compatibility: Compatibility,
    pub key: RoutingKey,
    pub forwarding_time: Option<Timestamp>,
    pub reads_clock: AtomicBool,
    pub replication_source: Option<Arc<str>>,
    /// Up to this many missing rows are scanned instead.
    pub min_row_count: u64,
    /// The first template that the request has used.
    pub used_template: OnceLock<(Arc<Template>, Arc<Transfers>)>,
}

#[async_trait]
impl SharedWork for PartialCopier {
    fn get_forwarding_time(&self) -> Option<Timestamp> {
        self.forwarding_time
    }

    async fn prepare_clock_read(&self) {
        self.reads_clock.store(true, Ordering::Relaxed);
        if let Some(time) = self.forwarding_time {
            self.peers.wait_for_peer_time(time).await;
        }
    }

    async fn copy_partials(
        &self,
        template: &Arc<Template>,
        tables: &[TableVersion],
        times: TimeRange,
    ) {
        if (template
            .demand
            .lock()
            .check_suspension(Instant::now().into_std()))
        .is_err()
        {
            return;
        }
        let transfers = self.transfers.get_transfers(template.digest);
        let missing_row_count = template.cells.count_missing_rows(tables, times);
        self.used_template
            .get_or_init(|| (template.clone(), transfers.clone()));
        // Maintenance lets a template lag, so after a first copy only a large gap is worth another.
        let mut max_missing_row_count = self.min_row_count;
        if template.cells.has_partials() {
            max_missing_row_count *= LAG_FACTOR;
        }
        if missing_row_count <= max_missing_row_count {
            return;
        }
        let copy = TemplateCopy {
            peers: self.peers.clone(),
            compatibility: self.compatibility.clone(),
            template: template.clone(),
            tables: tables.to_vec(),
            times,
            max_missing_row_count: self.min_row_count * LAG_FACTOR,
        };
        let (table, replication_source) = (self.transfers.clone(), self.replication_source.clone());
        let owners = self.peers.find_route(self.key).addresses;
        // It continues after the timeout, because the fill that it replaces costs far more.
        let task = tokio::spawn(async move {
            let mut copied_at = transfers.copied_at.lock().await;
            if copied_at.is_none_or(|time| time.elapsed() > MIN_COPY_INTERVAL) {
                let holders = copy
                    .find_holders(|request| table.register_holder(request))
                    .await;
                copy.copy_from_peers(replication_source.into_iter().chain(holders).chain(owners))
                    .await;
                *copied_at = Some(Instant::now());
            }
        });
        let scan_time =
            Duration::from_nanos(missing_row_count.saturating_mul(SCAN_NANOSECONDS_PER_ROW));
        let _ = timeout(scan_time.clamp(MIN_COPY_TIMEOUT, MAX_COPY_TIMEOUT), task).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holder_learns_of_the_most_recent_others() {
        let table = TransferTable::default();
        let register = |digest_byte, index: usize| {
            table.register_holder(&RegisterHolder {
                template_digest: [digest_byte; 16],
                address: index.to_string(),
            })
        };
        assert!(
            register(1, 0).is_empty() && register(1, 0).is_empty() && register(2, 1).is_empty()
        );
        assert_eq!(register(1, 1), ["0"]);
        assert_eq!(register(1, 2), ["0", "1"]);
        (3..100).for_each(|index| drop(register(1, index)));
        let holders = register(1, 99);
        assert_eq!((holders.len(), &*holders[0]), (MAX_HOLDER_COUNT - 1, "92"));
    }
}
