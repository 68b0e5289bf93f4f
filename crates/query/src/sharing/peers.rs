//! The other query services of this one's group: who they are, and which have failed.

use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::Timestamp;
use pagelayer_rpc::ProcessContext;
use pagelayer_rpc::protocol::metadata::{
    ANNOUNCEMENT_INTERVAL, AnnounceQueryService, KeyCosts, QueryPeer,
};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::sleep;

use super::protocol::{CheckHealth, MAX_CLOCK_DIFFERENCE, RELEASE};
use super::routing::{Route, RoutingKey, RoutingTable};

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_millis(200);
pub const READMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// First views must not outweigh the refreshes that follow them.
const MAX_QUERY_COST: Duration = Duration::from_millis(200);
/// At each announcement, so costs halve in about 30 s.
const COST_DECAY_FACTOR: f32 = 0.95;
const MIN_KEY_COST_SECONDS: f32 = 0.001;
const MAX_COST_KEY_COUNT: usize = 32_768;

#[derive(Default)]
struct Costs {
    total: f32,
    by_key: FxHashMap<u64, f32>,
}

pub struct Peers {
    cluster: Cluster,
    database_name: String,
    name: String,
    /// `None` if this service works alone.
    pub own_address: Option<String>,
    routing_table: Mutex<RoutingTable>,
    excluded_addresses: Mutex<FxHashSet<Arc<str>>>,
    costs: Mutex<Costs>,
}

impl Peers {
    pub fn new(
        cluster: Cluster,
        database_name: String,
        name: String,
        own_address: Option<String>,
    ) -> Self {
        Self {
            cluster,
            database_name,
            name,
            own_address,
            routing_table: Mutex::default(),
            excluded_addresses: Mutex::default(),
            costs: Mutex::default(),
        }
    }

    pub fn get_context(&self) -> &ProcessContext {
        self.cluster.context()
    }

    /// Waits until this host's clock has reached a time that a peer's clock has shown.
    pub(super) async fn wait_for_peer_time(&self, time: Timestamp) {
        let lag_microseconds = time.0 - self.get_context().environment.wall_time().0;
        if lag_microseconds > 0 {
            sleep(Duration::from_micros(lag_microseconds as u64).min(MAX_CLOCK_DIFFERENCE)).await;
        }
    }

    pub fn has_peers(&self) -> bool {
        self.routing_table.lock().count_members() > 1
    }

    pub fn is_own_address(&self, address: &str) -> bool {
        self.own_address.as_deref() == Some(address)
    }

    pub(super) fn is_available(&self, address: &str) -> bool {
        self.routing_table.lock().is_member(address)
            && !self.excluded_addresses.lock().contains(address)
    }

    /// The next services replace the excluded ones.
    pub(super) fn find_route(&self, key: RoutingKey) -> Route {
        let mut route = self.routing_table.lock().find_route(key);
        let excluded_addresses = self.excluded_addresses.lock();
        route
            .addresses
            .retain(|address| !excluded_addresses.contains(address));
        route
    }

    pub(super) fn record_cost(&self, key: RoutingKey, duration: Duration) {
        let (mut costs, cost) = (
            self.costs.lock(),
            duration.min(MAX_QUERY_COST).as_secs_f32(),
        );
        costs.total += cost;
        for hash in [key.table_hash, key.template_hash] {
            if costs.by_key.len() < MAX_COST_KEY_COUNT || costs.by_key.contains_key(&hash) {
                *costs.by_key.entry(hash).or_default() += cost;
            }
        }
    }

    fn decay_costs(&self) -> KeyCosts {
        let mut costs = self.costs.lock();
        costs.total *= COST_DECAY_FACTOR;
        costs.by_key.retain(|_, cost| {
            *cost *= COST_DECAY_FACTOR;
            *cost >= MIN_KEY_COST_SECONDS
        });
        // On a nearly idle service, a few queries must not count as a large share.
        let idle_total = 0.1 * ANNOUNCEMENT_INTERVAL.as_secs_f32() / (1.0 - COST_DECAY_FACTOR);
        KeyCosts::new(costs.total.max(idle_total), costs.by_key.clone())
    }

    /// Keeps the group current. Leaves it and returns once the process is stopping.
    pub async fn follow_cluster(&self) {
        let shutdown = &self.get_context().shutdown;
        let announce_periodically = async {
            loop {
                sleep(ANNOUNCEMENT_INTERVAL).await;
                self.announce_service().await;
            }
        };
        shutdown.run_until_cancelled(announce_periodically).await;
        self.announce_service().await;
    }

    /// Keeps the known group if there is no leader, or if its release lacks the method.
    pub async fn announce_service(&self) {
        let database_id = self
            .cluster
            .view()
            .databases
            .get(&self.database_name)
            .copied();
        let Some((database_id, address)) = database_id.zip(self.own_address.clone()) else {
            return;
        };
        let request = AnnounceQueryService {
            database_id,
            release: RELEASE.to_owned(),
            peer: QueryPeer {
                name: self.name.clone(),
                address,
            },
            costs: self.decay_costs(),
            is_leaving: self.get_context().shutdown.is_cancelled(),
        };
        match self
            .cluster
            .call_with_timeout(request, ANNOUNCEMENT_TIMEOUT)
            .await
        {
            Ok(group) => {
                let mut table = self.routing_table.lock();
                table.apply_group(group);
                metrics::gauge!("pagelayer_query_peers")
                    .set(table.count_members().saturating_sub(1) as f64);
            }
            Err(error) => tracing::debug!(%error, "cannot list the other query services"),
        }
    }

    /// Leaves the peer out for `min_duration`, and then until it is healthy.
    pub(super) fn exclude_peer(
        self: &Arc<Self>,
        address: &Arc<str>,
        reason: &str,
        min_duration: Duration,
    ) {
        if !self.excluded_addresses.lock().insert(address.clone()) {
            return;
        }
        tracing::info!(%address, reason, "bypassing a query service");
        metrics::counter!("pagelayer_query_peer_errors_total").increment(1);
        let (peers, address) = (self.clone(), address.clone());
        tokio::spawn(async move {
            sleep(min_duration).await;
            let rpc = &peers.get_context().rpc;
            while peers.routing_table.lock().is_member(&address)
                && rpc.call(&address, &CheckHealth, HEALTH_CHECK_TIMEOUT).await != Ok(true)
            {
                sleep(READMISSION_INTERVAL).await;
            }
            peers.excluded_addresses.lock().remove(&address);
        });
    }
}
