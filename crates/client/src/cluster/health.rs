//! Chooses the storage node to read from, and when to hedge. It affects latency, never results.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_core::NodeId;
use pagelayer_rpc::protocol::metadata::ClusterView;
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The latency that a failed request counts as.
const FAILURE_LATENCY_SECONDS: f64 = 1.0;
/// A node's latency estimate halves in this time without samples, so a slow node is tried again.
const HALF_LIFE_SECONDS: f64 = 0.5;
/// Added to every estimate, so that among fast nodes the one with the fewest requests is chosen.
const BASE_LATENCY_SECONDS: f64 = 0.001;

#[derive(Default)]
pub(crate) struct NodeHealth(Mutex<LatencyStatistics>);

#[derive(Default)]
struct LatencyStatistics {
    nodes: BTreeMap<NodeId, NodeLoad>,
    latencies: BTreeMap<ReadPriority, LatencyEstimate>,
}

#[derive(Default)]
struct NodeLoad {
    outstanding_count: u32,
    latency_seconds: f64,
    sampled_at: Option<Instant>,
}

impl NodeLoad {
    fn get_latency_seconds(&self, now: Instant) -> f64 {
        let age = self.sampled_at.map_or(Duration::ZERO, |time| now - time);
        self.latency_seconds * (-age.as_secs_f64() / HALF_LIFE_SECONDS).exp2()
    }
}

/// A smoothed mean and deviation, as in TCP's retransmission timer.
#[derive(Default)]
struct LatencyEstimate {
    mean_seconds: f64,
    deviation_seconds: f64,
}

impl NodeHealth {
    /// Sorts `nodes` by expected latency. Equal nodes keep their order.
    pub fn sort_nodes(&self, view: &ClusterView, nodes: &mut [NodeId]) {
        let (state, now) = (self.0.lock(), Instant::now());
        nodes.sort_by_cached_key(|node_id| {
            let is_up = view
                .storage_nodes
                .get(node_id)
                .is_some_and(|node| node.is_up);
            let cost_seconds = state
                .nodes
                .get(node_id)
                .map_or(BASE_LATENCY_SECONDS, |load| {
                    (BASE_LATENCY_SECONDS + load.get_latency_seconds(now))
                        * f64::from(load.outstanding_count + 1)
                });
            (!is_up, (cost_seconds * 1e6) as u64)
        });
    }

    /// Whether the node is up, and its recent reads would not have needed a hedge.
    pub fn is_responsive(
        &self,
        view: &ClusterView,
        node_id: NodeId,
        hedge_delay: Duration,
    ) -> bool {
        let is_fast = |load: &NodeLoad| {
            load.get_latency_seconds(Instant::now()) < hedge_delay.as_secs_f64() / 2.0
        };
        view.storage_nodes
            .get(&node_id)
            .is_some_and(|node| node.is_up)
            && self.0.lock().nodes.get(&node_id).is_none_or(is_fast)
    }

    /// How long a read waits for one node before it also asks the next.
    pub fn get_hedge_delay(&self, priority: ReadPriority) -> Duration {
        let (min_seconds, max_seconds) = match priority {
            ReadPriority::Demand => (0.01, 0.25),
            ReadPriority::Prefetch => (0.05, 1.0),
            ReadPriority::Background => (0.5, 2.0),
        };
        let mut state = self.0.lock();
        let estimate = state.latencies.entry(priority).or_default();
        let seconds = 2.0 * estimate.mean_seconds + 4.0 * estimate.deviation_seconds;
        Duration::from_secs_f64(seconds.clamp(min_seconds, max_seconds))
    }

    pub fn start_request(&self, node_id: NodeId, priority: ReadPriority) -> TrackedRequest<'_> {
        let mut state = self.0.lock();
        state.nodes.entry(node_id).or_default().outstanding_count += 1;
        TrackedRequest {
            health: self,
            node_id,
            priority,
            started_at: Instant::now(),
            has_succeeded: None,
        }
    }
}

/// Records a latency sample when dropped. An abandoned request counts with its age.
pub(crate) struct TrackedRequest<'a> {
    health: &'a NodeHealth,
    node_id: NodeId,
    priority: ReadPriority,
    started_at: Instant,
    has_succeeded: Option<bool>,
}

impl TrackedRequest<'_> {
    pub fn finish(mut self, has_succeeded: bool) {
        self.has_succeeded = Some(has_succeeded);
    }
}

impl Drop for TrackedRequest<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let seconds = (now - self.started_at).as_secs_f64();
        let mut state = self.health.0.lock();
        let load = state.nodes.entry(self.node_id).or_default();
        let previous_seconds = load.get_latency_seconds(now);
        load.outstanding_count -= 1;
        load.sampled_at = Some(now);
        load.latency_seconds = match self.has_succeeded {
            Some(true) => previous_seconds + (seconds - previous_seconds) / 4.0,
            Some(false) => FAILURE_LATENCY_SECONDS,
            None => previous_seconds.max(seconds),
        };
        if self.has_succeeded == Some(true) {
            let estimate = state.latencies.entry(self.priority).or_default();
            let error_seconds = seconds - estimate.mean_seconds;
            estimate.mean_seconds += error_seconds / 8.0;
            estimate.deviation_seconds += (error_seconds.abs() - estimate.deviation_seconds) / 4.0;
        }
    }
}

/// Asks `nodes` in order until one succeeds. The next node is asked when an attempt fails or
/// `hedge_delay` passes. Returns every failure if none succeeds.
pub(crate) async fn race_nodes<T, E, F>(
    nodes: Vec<NodeId>,
    hedge_delay: Duration,
    mut attempt: impl FnMut(NodeId) -> F,
) -> Result<(NodeId, T), Vec<E>>
where
    F: Future<Output = Result<T, E>>,
{
    let mut remaining_nodes = nodes.into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        if let Some(node_id) = remaining_nodes.next() {
            let result = attempt(node_id);
            attempts.push(async move { (node_id, result.await) });
        }
        tokio::select! {
            biased;
            outcome = attempts.next() => match outcome {
                Some((node_id, Ok(value))) => return Ok((node_id, value)),
                Some((_, Err(failure))) => failures.push(failure),
                None => return Err(failures),
            },
            () = sleep(hedge_delay), if remaining_nodes.len() > 0 => {
                metrics::counter!("pagelayer_client_hedged_reads_total").increment(1);
            }
        }
    }
}
