//! Has a template's other owner run its query too. That owner then copies the partial results,
//! maintains them and warms their tables, so that losing this service costs no first view.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::SnapshotId;
use pagelayer_reuse::Template;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::call::call_owner;
use super::peers::Peers;
use super::protocol::{Refusal, RunQuery};
use super::routing::{MIN_OWNER_COUNT, RoutingKey};

/// Shorter than the time for which a service maintains a template after its last request.
const INTERVAL: Duration = Duration::from_secs(3600);
/// Shorter than the time for which a service warms a query after its last request.
const FREQUENT_INTERVAL: Duration = Duration::from_secs(240);
/// A template is frequent once it has had this many requests since its last replication.
const MIN_FREQUENT_REQUEST_COUNT: u32 = 8;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Of one template.
#[derive(Default)]
pub struct ReplicationState {
    is_queued: bool,
    started_at: Option<Instant>,
    /// The owners that have run the query since `started_at`, and the requests in that time.
    addresses: Vec<Arc<str>>,
    request_count: u32,
}

impl ReplicationState {
    /// Returns whether the template is to be queued.
    fn record_request(&mut self, owners: &[Arc<str>], now: Instant) -> bool {
        self.request_count = self.request_count.saturating_add(1);
        let interval = match self.request_count < MIN_FREQUENT_REQUEST_COUNT {
            true => INTERVAL,
            false => FREQUENT_INTERVAL,
        };
        if self.started_at.is_none_or(|time| now - time > interval) {
            (self.started_at, self.addresses, self.request_count) = (Some(now), Vec::new(), 0);
        }
        !self.is_queued && owners.iter().any(|owner| !self.addresses.contains(owner))
    }
}

pub struct Replication {
    pub template: Arc<Template>,
    pub state: Arc<Mutex<ReplicationState>>,
    pub key: RoutingKey,
    pub request: RunQuery,
}

impl Replication {
    fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.request.sql.len() + self.request.parameters.len()
    }
}

/// Runs one replication at a time, so that the panels of a dashboard cause no second burst.
pub struct Replicator {
    peers: Arc<Peers>,
    /// With the size of its items.
    queue: Mutex<(VecDeque<Replication>, usize)>,
}

impl Replicator {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self {
            peers,
            queue: Mutex::default(),
        }
    }

    fn list_other_owners(&self, key: RoutingKey) -> Vec<Arc<str>> {
        let mut owners = self.peers.find_route(key).addresses;
        owners.truncate(MIN_OWNER_COUNT);
        owners.retain(|address| !self.peers.is_own_address(address));
        owners
    }

    pub fn record_request(&self, replication: Replication) {
        let owners = self.list_other_owners(replication.key);
        let state = replication.state.clone();
        let mut state = state.lock();
        if state.record_request(&owners, Instant::now()) {
            state.is_queued = self.push_replication(replication);
        }
    }

    /// Returns false if the queue is full.
    fn push_replication(&self, replication: Replication) -> bool {
        let (queue, size_bytes) = &mut *self.queue.lock();
        let has_space = *size_bytes + replication.get_size_bytes() <= MAX_QUEUED_BYTES;
        if has_space {
            *size_bytes += replication.get_size_bytes();
            queue.push_back(replication);
        }
        has_space
    }

    /// Never returns.
    pub async fn run_replications(&self, get_latest_id: impl Fn() -> Option<SnapshotId>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let (replications, _) = std::mem::take(&mut *self.queue.lock());
            for replication in replications {
                let is_finished = match get_latest_id() {
                    Some(snapshot_id) => self.replicate_template(&replication, snapshot_id).await,
                    None => true,
                };
                let state = replication.state.clone();
                let mut state = state.lock();
                state.is_queued = !is_finished && self.push_replication(replication);
            }
        }
    }

    /// Returns false while the template is being filled, or an owner is too busy.
    async fn replicate_template(&self, replication: &Replication, snapshot_id: SnapshotId) -> bool {
        {
            let demand = replication.template.demand.lock();
            let is_active = demand.is_maintained(Instant::now().into_std());
            if !is_active || demand.is_incomplete {
                return !is_active;
            }
        }
        let (state, mut is_finished) = (&replication.state, true);
        for address in self.list_other_owners(replication.key) {
            if state.lock().addresses.contains(&address) {
                continue;
            }
            let request = RunQuery {
                snapshot_id,
                ..replication.request.clone()
            };
            match call_owner(&self.peers, &address, request, &Notify::new()).await {
                Ok(_) => metrics::counter!("pagelayer_query_replications_total").increment(1),
                Err(Refusal::Busy { .. } | Refusal::Overloaded(_) | Refusal::Unavailable(_)) => {
                    is_finished = false;
                    sleep(POLL_INTERVAL / 10).await;
                    continue;
                }
                Err(_) => {}
            }
            state.lock().addresses.push(address);
        }
        is_finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_replications(request_interval: Duration, owners: &[Arc<str>]) -> usize {
        let (mut state, start) = (ReplicationState::default(), Instant::now());
        let times = (0..).map(|index| request_interval * index);
        let is_queued = |time: &Duration| {
            let is_queued = state.record_request(owners, start + *time);
            state.addresses = owners.to_vec();
            is_queued
        };
        times
            .take_while(|time| *time < INTERVAL)
            .filter(is_queued)
            .count()
    }

    #[test]
    fn only_a_frequent_template_is_replicated_every_few_minutes() {
        let owners = [Arc::from("other")];
        assert_eq!(count_replications(Duration::from_secs(600), &owners), 1);
        assert_eq!(count_replications(Duration::from_secs(1), &owners), 15);
        assert_eq!(count_replications(Duration::from_secs(1), &[]), 0);
    }
}
